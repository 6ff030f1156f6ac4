---
summary: One loss budget and one probe schedule decide which calls use the cache
status: stands
release: 0.2.0
---

# Cheap calls, and stepping aside by location

This replaces [stepping-aside.md](stepping-aside.md), the budgets of [probing-together.md](probing-together.md), and
"One cost model" in [solvers-we-know-nothing-about.md](../reuse/solvers-we-know-nothing-about.md).

## The problem

The cache was meant for 4 MB results that take 2 ms. On that load `wrap` got no hits, and was right not to: a forced hit took 2.7 ms.
Of that, 0.54 was the key, 0.88 a blend, 0.48 the policy, 0.54 Python and 0.4 a correction that only symmetric operators need.
Three rounds of tuning had grown the cost rule to 404 lines, and it could still only switch a whole operator off.

## What was built

| Change | Why |
|---|---|
| One driver for `wrap` and for `lookup` in a solve, and one key a call | A miss was keyed for its lookup and again for its put. `lookup` had no gates, and sent 144 of 144 small solves off course |
| A large result is stored only once its location's steps are short enough to hit | Until then a trial costs only a key. Only a stored or audited result gets its short key, which the gain gate needs |
| A result replaces its location's oldest, in the same memory | 16 MB of live results had held 1 GB, and fresh memory costs more than the copy |
| The symmetric correction waits for products that show symmetry | An FFT paid for it in every hit |
| One entry, unblended, for a chunk that hardly moves | See below |
| A private result that its caller has let go of is verified and given out again | It saves the copy. The checksum also shows whether the caller wrote to it |
| One loss budget an operator, and one probe schedule a location | Chunks that jump about bypass the cache while the others gain |
| Notes that follow a location to its next owner | See below |

Speed against no cache, in three alternating runs with a86eac3 on 32 AMD EPYC cores. The changes were not timed one by one, except where this entry says so.

| Load | Before | After | Aim |
|---|---|---|---|
| 4 clients, 4 MB FFTs | 0.97–0.98 (two runs) | 1.15–1.17 | 1.35 |
| The same with `copy=False` | 0.99 | 1.18–1.26 | 1.5 |
| The 16-client replay | 0.98–1.12 | 1.39–1.43 | 1.3 |
| A declared MPI FISTA, alone | 1.25–1.45 | 1.33–1.53 | 1.3 |
| The same through a cluster | 1.27–1.39 | 1.39–1.61 | 1.3 |
| Moving chunks: a cluster against private caches | 1.03–1.21 | 1.51–1.83 | 1.2 |

The FISTA that stays put gained little that the spread doesn't cover. It had been reported at 0.98, with a solver that is not in the repository.

## Why the 4 MB load stops at 1.2

`benchmarks.cache.floor` makes only the passes over memory, with 80% hits from the first iteration. On a busy machine, free hits ran at 2.22 times the uncached speed,
a key and a checksum in place at 1.84, a copy at 1.53, and a blend of two at 1.30. A profile of the real load with `copy=False`, in processor time on that machine:

| Calls | Share | The cache's time in each |
|---|---|---|
| Hits | 73% | 0.87 ms: key 0.43, checksum 0.31, Python 0.13 |
| Misses through the cache: trials, first results and renewals | 8% | 1.78 ms, with the first touch of their memory |
| Bypassed | 19% | 0.05 ms |

Of a mean step of 2.2 ms, Python in hits is 4%, and the cache's part of misses 6%. The transforms of the 7% of calls that an oracle would have reused are 8%. No one remedy is worth a tenth, so none was built.
The key and the checksum are 24%. Dropping the first needs the caller's word for how far it has moved, and dropping the second breaks the promise of intact hits.

## One entry for a slow chunk

It has since been [removed](../../bugs/own-solver/a-hard-threshold-amplifies-a-fixed-steps-errors.md#a-chunk-that-hardly-moves), since its errors could tip a hard threshold.

An unknown solver may compare successive results, which is why it got only blends. One stale result is harmless if its lag is a tenth of the step of all chunks,
and if its path is so straight that results can hardly be steering it. `families --beside --quick` puts every solver beside a chunk that jumps about, which is the
worst case for the first condition. `experiments/cache_designs/bent_slow_chunks.py` widens the second:

| Limits on straightness | Solves off course, of 480 |
|---|---|
| **As shipped** | 0, and 0 of 1,440 on other seeds |
| Twice as wide | 6, all line searches |
| Four times | 30 |
| None | 192, by up to 36% |

We had guessed that moving little beside the rest was enough. It is not: nothing says that the chunks belong to one unknown.
So a slow chunk on a bent path still gets blends, and with large, cheap results it gains nothing.

## Lockstep

A job waits for its slowest client, so a client's own gain is the wrong measure. `experiments/cache_designs/renewing_together.py` replays each client alone, and takes the
slowest in each iteration. Renewing early, in every fourth iteration, what the gates would soon refuse:

| Load | Renewing together | Each when it must |
|---|---|---|
| 30 chunks of 5 ms a client; 4, 16 and 128 clients | **1.49, 1.45, 1.28** | 1.32, 1.27, 1.15 |
| 200 calls of 2 ms; 16 clients | 1.27 | 1.28 |
| 470 calls of 2 ms; 16 clients | 1.15 | 1.21 |

It stays, since few chunks a client is the case of large clusters. With hundreds, the misses even out by themselves, and it costs up to 5%.

## Trials that went wrong

- **Short trials of a declared solver were wasted.** A declaration is believed only after a dozen calls in a row, and the advance was gone by then. One location is now followed from the start.
- **That rule then held the replay at 1.13.** Its gain comes first from inputs that repeat within an iteration. Four of 16 clients saw none in their few first trials, and waited
  for iteration 4 or 8 with their whole budget unspent. Trials now go on once any location has come twice, which alone took it to 1.41.
- **A first call that lost its core** used up the advance before the cost of a trial was known, and nothing was tried again. Such a call is now charged half its work at most.

## Where nothing can be gained

Time over no cache, in three alternating runs. The aim was 1.03, and is met only in the first row.

| Load | Clients | Before | After |
|---|---|---|---|
| Inputs never repeat | 10 | 1.01–1.04 | 1.01–1.03 |
| | 64, on 32 cores | 1.05–1.12 | 1.04–1.05 |
| Every chunk moves, and half the nodes are slow | 10 | 1.04–1.05 | 1.03–1.05 |
| | 64 | 1.04–1.05 | 1.06, then 1.03–1.04 |
| Every chunk moves, and all nodes are slow | 10 | 1.03–1.07 | 1.02–1.05 |

A bypassed call costs 1% of a 2 ms call, and the budget allows each client 1.5%. The rest is lockstep. Where chunks move, all clients try the same locations, so that a trial survives a move.
The number that land on one client then varies, and the job waits for the client with the most. That made one row worse, until notes were kept for chunks of over 5 ms in place of 1 ms.
Only that row was timed again. Moving chunks of 1 to 5 ms now get no notes, and whether they could have gained was not measured.

## Chunks that move

The gates judge an input by the path that led to it, so another client's entries gave a new owner few hits.

| Design | Result |
|---|---|
| Publish every entry, and search for it | 0 to 12% remote hits where every chunk moves. In the replay, 1.13 and 1.16 times the uncached speed, against 1.19 and 1.22 without (`switches.py`) |
| Prefetch along the cycle | 1.08 against 1.13 (`prefetch_along_the_cycle.py`) |
| **A note after each call, with the path, the lessons and the entries** | 53 to 57% remote hits, over shared memory or sockets |

A hit through a note took up to 1.8 ms, so notes are left only while the share of moving calls times the compute time exceeds 5 ms. The 16-client replay, where a fifth of the chunks move, is under it.
Clients give up on notes together if none arrives for three iterations.

## Blends in split operators stay

`recon` can't select them, so they had to gain for users. ISTA in `examples/mpi_split.py` ran 1.52 to 1.66 times as fast with `blend=True`, with 58% hits. Without blends an undeclared solver gets no hits.

## Ties

Two solves outside the standard 3,840 ended off course, and neither is new.

- FISTA with restarts, through a split operator with no hits, ended 4.6% off (`--split`, blur, seed 1). With no cache, noise of 1e-7 in its results also takes it from 443 iterations to 600.
- ISTA whose backtracking never fails when exact ended 1.8% off once, on an overloaded machine, and did not do so again. Its step is exactly at the limit, and late hits change which results are exact.
  With 10 to 50% of its reads failing at random, the worst of 150 solves was 0.72% off, both here and at a86eac3. The cache can't see the margin of a solver's test, so this is listed as a risk.
