---
summary: Keep a stable subset, where LRU would keep nothing useful
status: stands
release: 0.1.0
---

# Eviction: keep a stable subset, and notice when the cycle has moved on

## The problem

A solver visits its locations in a cycle. Once they don't all fit, LRU evicts each entry just before
it is needed. The benchmark shows it: no hits at all, with memory for 75% of the working set.

## Options

Hits as a share of the offline optimum's (Belady's rule, free to refuse admission), through
`op.lookup` and `op.put`, with memory for 25 / 50 / 75% of the working set:

    python -m benchmarks.cache.eviction --locations 500 --seed 7 --policies \
        nearhit.cache.local.eviction:CyclePolicy experiments.cache_designs.policies:{Lru,S3Fifo}

| Trace | LRU | S3-FIFO | **Cycle** |
|---|---|---|---|
| The same order every time | 0 / 0 / 0 | 0 / 0 / 74 | 100 / 100 / 100 |
| A new order every time | 14 / 31 / 54 | 67 / 38 / 59 | 99 / 99 / 100 |
| Working set replaced half way | 0 / 0 / 0 | 0 / 0 / 37 | 100 / 100 / 100 |
| Half of it replaced | 0 / 0 / 0 | 0 / 0 / 61 | 99 / 99 / 100 |
| A cycle plus Zipf repeats | 50 / 62 / 68 | 65 / 97 / 93 | 87 / 100 / 100 |
| Inputs that drift out of tolerance | 0 / 0 / 0 | 0 / 0 / 48 | 89 / 89 / 87 |

S3-FIFO admits everything on probation, and a cycle is longer than its probation and its ghosts.

The cycle policy values an entry by recompute time saved for each byte and access. A newcomer must be
worth 1.5 times its victim, so equals don't displace each other. An entry whose location is overdue,
by that location's own usual gap, is worth almost nothing: that is how a new working set gets in
during its first iteration. Waiting for a whole unused iteration would lose one iteration of hits.

## Where it falls short of 90%

The optimum knows which use is an entry's last, and lends the slot to another location in between.
The best fixed set of locations, chosen with hindsight, reaches only 88% on the skewed trace at 25%,
and 95 / 92 / 89% on the drifting one. So at most six points are left for a policy that keeps a
subset. Short runs learn less: over 12 iterations the drifting trace gets about 80%.

## What failed

- **A smaller advantage for residents.** At 1.2 instead of 1.5, noise in the gaps displaced equals:
  the shuffled trace fell from 97 to 74% at a quarter of the memory. At 1.1 it fell to 63%.
- **Sampling 32 victims instead of 12** changed nothing.
- **A history indexed by hash alone.** A collision made a live entry look superseded. That cost 1–3
  points with 600 locations, and grows with their number. Rows now carry the site's name.
- **One history for each scope.** Unrelated inputs at one location would fade each other out. In a
  crowded bucket the site is now a small cell around the key (`--one-scope` runs that case).
- **Trimming the arena in a thread.** When tiny entries replace large ones, their keys take memory
  that the arena still holds. A background thread was starved of the interpreter by a caller in a
  tight loop and never caught up. Each put now does a small step of it.
