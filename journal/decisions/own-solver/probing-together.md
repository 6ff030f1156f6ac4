---
summary: Clients in lockstep probe in the same rounds
status: stands
release: 0.1.0
replaced: Its budgets, by [cheap-calls](cheap-calls.md)
---

# Probing together

Its budgets were replaced by those of [cheap-calls.md](cheap-calls.md).

## The problem

Each client kept its own losses to 1.5%, yet ten of them in lockstep took 1.04 to 1.09 times the
uncached time. A round lasts as long as its slowest client. Clients probed the same share of their
locations, but a share of 3% is one location at one client and seven at another, so the job paid the
largest number in every round.

The opposite fault showed in an mpi4py FISTA with 8 chunks a rank. It spent its whole advance in
the first two iterations, when no input is near another, and gained nothing (0.95 times).

## Decision

- Probes take 6 iterations of every 18, at three times the share. Which ones follows from the job
  and the iteration, counting those in which a client is idle or that came before it resumed.
- Within a probing round, a client stops once it has lost 1.2 times the round's budget. That, more
  than the common rounds, is what bounds the slowest client.
- Where a round has many calls, all budgets are 60% of those for a single location. With the whole
  advance, a simulated job of 64 clients and known length took 1.028 times before any cost of bypassing.
- The advance waits until 128 sampled values of an input show steps near the gates' cap. It stops
  after 8 lookups in a row that found nothing near, since a sample can miss all that changes.

## What failed

| Version | What happened |
|---|---|
| A budget of 0.8% for a single location too | In simulation, reuse that began at round 100 of 400 took 0.77 of the time, against 0.69 |
| Start the advance once steps are within the tolerance | FISTA was within it at iteration 6, but first hit at 13, or at 28 without `iterations` |
| Close after one round that lost time | FISTA hits in about every other round; a solve that could hit 44% got 11% |
| Let a first probe take twice the advance | The simulated worst case rose from 1.023 to 1.052, and it did not help. The real cause was that the mean step across bypassed calls looked like a sharp bend, which shut the gates for the whole probe. |

A wrong guess: that this FISTA's lack of hits was all the cost rule's doing. With a true image of
flat zeros and ones it has none even without that rule, because the contrast rule takes flat areas for a
bright background. With texture it hits 44%. The contrast rule was left alone: a faint feature on a
flat area is what it protects.

A call that bypasses the cache is not free. Its Python runs with cold caches, and took 16 µs at best
and 100 µs on an overloaded machine, which is 0.8 to 5% of a 2 ms computation.

## Aiming at 1.03

| Change | Before | After |
|---|---|---|
| A bypassed call, as a short method that skips sorting the arguments | 43 µs | 28 µs |
| The same inside the wrapper, leaving a note that is counted later | 28 µs | 9 µs (20 after 4 MB) |
| Split operator: whole-round probes held to 2%, and a warm-up that ends when a step turns back | 1.074 | 1.027, 1.033 |
| 3 clients, all chunks moving, 20 ms: budgets of 40% in place of 60%, and a cheap position for a new location | 1.04 to 1.06 | 1.015, one run |

With cold caches each Python function costs about 3 µs, so the number of functions mattered, not their work.
Background ticks now fall at moments that a job's clients share. That gain was not measured by itself.

It was not enough: on a quiet machine, 10 and 64 clients took 1.02 to 1.08, mostly 1.05, with uncached
runs up to 8% apart. In a 3-client trace before the last change, probes took 2% and the client's other
threads 0.8%, probably touching the arena. Lockstep then pays for the slowest. Not built: charging that
thread to the probes, and closing without waiting (77 ms with connecting, at a round trip of 20 ms).

The mpi4py FISTA had lost all its gain (0.91 to 0.94 on a busy machine). A declared solver is believed
after six smooth steps at one location, and probes changed location every six rounds. Now the first
locations stay in use through the opening, the advance is spread over 20 rounds, and its first gain buys
a second advance. Hits start at iteration 12 or 13, as without the cost rule. Four ranks gain 1.26 alone
and 1.28 through a cluster, short of 1.4. Granting the second advance at any time cost 1.5% on one stray hit.

## A dear cache, warmed in turn

With 4 MB results that take 2 ms, four clients ran at 0.79 to 0.92 times the uncached speed, though most
calls bypassed the cache. Two runs without it differed by 1 to 3%. Each client's rounds were logged, with
the model's figures beside the thread's and the process's processor time:

| Cause | In a round of 680 ms |
|---|---|
| A client that found a gain opened with no limit on its loss. Each did so in another round, and the job waited for each. A client's later gains were of no use while another still computed everything. | Up to 140 ms |
| The thread that touches the arena ahead of need was not counted. | 20 to 400 ms while a client warmed up |
| Calls that bypass | 7 ms, or 15 when the loss limit sent them the slow way |
| Page faults outside the cache's calls, probably the allocator regrowing 4 MB blocks | Up to 100 ms, now and then |
| The first two calls, which the model forgives | 30 ms, once |

Where using the cache costs over half a recompute, a round's loss limit now holds while reuse pays too.
Cold locations stop at half of it, and in debt they wait for the round to gain. The arena's thread is
charged to the operator that put last. Calls past the limit take the short way. The last two causes remain.

Time over the uncached time in `skewed_lockstep` of `tests/cache/test_costs.py`, seeds 1 and 2:

| A miss, a hit, in recomputes | 10 rounds, before | After | 40 rounds, before | After |
|---|---|---|---|---|
| 0.45, 0.3 | 0.84, 0.92 | the same | 0.56, 0.56 | the same |
| 0.7, 0.3 | 1.10, 1.13 | 1.02, 1.02 | 0.59, 1.03 | 0.75, 1.01 |
| 1.0, 0.4 | 1.28, 1.22 | 1.02, 1.02 | 0.76, 1.07 | 1.02, 1.02 |
| 1.5, 0.6 | 1.15, 1.11 | 1.02, 1.02 | 1.09, 1.13 | 1.02, 1.02 |

So a long solve gives up a gain that it sometimes had. Clients that agreed on when to warm up could
have both; that was not built.

The limit alone still gave 0.86 times the uncached speed, because of the arena's thread. Counting that
gave 0.94, and holding cold locations back in debt 0.94 to 0.99. Those versions limited cheap caches
too, whose hits fell from 59-68% to 36-41% while the machine's load was rising; hence the threshold. The
final version ran only on an overloaded machine, where results of up to 512 KB had 51% hits against 49% before.
