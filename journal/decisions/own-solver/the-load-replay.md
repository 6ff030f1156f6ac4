---
summary: A workload that is hard to flatter
status: stands
release: 0.1.0
---

# What the load replay showed

## The workload

It had to be hard to flatter. Inputs are as large as results, so encoding is paid in full. The
recompute is 2 ms of CPU time, not a sleep, so hits cannot hide behind idle cores. Each result is
marked throughout with the input that it came from, and the uncached run does the same checking. The
skew, the drift rates and the share of chunks that move were fixed before the first run.

## Surprises

- **The first run on a quiet machine was slower with the cache** (0.60×). Part of that was the checksum
  on AVX2 (`arena-and-checksum.md`). With that fixed, results of up to 512 KB ran 2.15 times faster,
  but results of up to 4 MB hardly moved (0.62×, and 0.70× with less memory to touch).
- **Large results need a machine for each few clients.** With results of up to 4 MB the gain was 2.5×
  for 4 clients, 1.6× for 16 and 0.95× for 64 once warm, each doing the same work. One core copies 10 GB/s
  there and 32 copy 44 GB/s in all, so memory bandwidth is the likely limit; it was not measured with
  counters. A recompute of 2 ms for 4 MB is itself little more than a copy. The target of 1.5× is
  missed for this mix on one machine.
- **`op.lookup` with `op.put` touches all the memory that it is given**, because nothing says that an old
  version is dead until space runs out. Freeing such entries early was rejected: someone who puts a
  result with memory to spare expects to find it. `op.wrap` does say, and reuses its pages.
- **`op.wrap` stays well below `op.lookup`** (1.34× against 2.15×). Its gates refuse a fifth of what the
  tolerance accepts, and it spends more on each call. Its first cost rule also gave up during the first
  iteration, which is all misses, and bypassed 87% of calls.
- **Two clients a core cost 4–7% of lookups as late**, against 0.1% with a core for each.
- **Full garbage collections** paused puts for 20–35 ms, although entries are invisible to the collector.
  The cause was a memo of scopes, whose keys were not. It is now small.
