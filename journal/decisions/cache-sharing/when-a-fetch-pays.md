---
summary: Ask another node only if that beats recomputing
status: stands
release: 0.1.0
replaced: Its rules, by [not-waiting-for-the-network](not-waiting-for-the-network.md). Prefetching was retired
---

# When asking another node pays, and what prefetching adds

Round trips and background work have since got rules of their own: `not-waiting-for-the-network.md`.

## The problem

A search and a fetch can take longer than the 2 ms that they are meant to save. Between two virtual
machines a search took 1.2–2.0 ms, and a fetch 2.3 ms for 64 KB and 22 ms for 4 MB. The plain design
searches on every local miss and fetches every match. With 4 ms added to the answers of some nodes,
and every chunk moving in every iteration, its time over the uncached time was:

| | Plain | With the rules below |
|---|---|---|
| 20% of nodes slow | 1.73 | 0.97 |
| 50% | 3.13 | 1.03 |
| 100% | 3.39 | 1.03 |
| No input ever repeats | 1.76 | 1.02 |

One run each, 4 clients on 4 cores of a shared machine. With 10 clients on a quiet one, and a later
version of the rule in `op.wrap`, the slow cases took 1.09, which misses the aim of 1.05: clients try
the cache at different times, and in lockstep everyone waits for each of them.

    python -m benchmarks.cache.replay --clients 4 --nodes 10 --lookups 400 --iterations 40 --zipf 0 \
        --slow 0.2 --moves 1 --largest 512K --ways none wrap wrap=experiments.cache_designs.plain:plain

## The rules

**Fetches** are timed for each node and size. A match whose fetch is expected to take longer than
recomputing, or than the deadline, is passed over. Each time that happens the estimate fades by 0.5%,
so it is tested again now and then. An untried node is assumed typical, or a thousand slow nodes would
each have to be learned.

**Searches** have an account for each operator. Time spent on other nodes is charged to it, a hit from
another node pays in the recompute time, and every lookup adds 1% of that time. Nothing is asked
while it is overdrawn. An estimate of hit rate times gain was the alternative. The account was chosen
because it bounds the loss whatever the traffic, and reopens by itself: one hit pays for about ten
more searches.

Whether to encode and store at all is decided above this, by `op.wrap`. `op.lookup` applies none of
these rules, so on a slow network it can lose: it took 1.7 times the uncached time in one such run.

## Prefetching

At the start of an iteration each location's key is extrapolated from its last two. Those with no
match here are searched for in the background, and what is found is staged.

| Case | Without | With |
|---|---|---|
| Slow network, a second solve one iteration behind the first (`--follow --slow 1`): hits | 39% | 45% |
| The same: speed-up over no cache | 1.13 | 1.08 |

So it brings hits that the deadline forbids, but here it saved no time: in lockstep the leading solve,
which has nobody to follow, sets the pace. In the main replay on one machine it answers 27% of
lookups without a round trip. It rests for up to 16 iterations when what it stages goes unused.

## What failed

- **Prefetching near the last key.** The nearest entry is the one that was just used.
- **Crediting prefetched hits to the account.** They then paid for searches in the foreground that
  could never succeed.
- **Connecting on first use.** Between machines the handshake alone outlasts the deadline, and those
  late lookups emptied the account: 64 KB results that took 20 ms to recompute were never fetched.
  A client of a small cluster now connects in the background, and the advance grows with the
  recompute time. That change has not been measured between machines.
- **Withdrawing entries whose arena a node didn't know.** A restarted cache process hears of its arenas
  within a quarter of a second, and readers in that gap removed good entries from the index for good.
