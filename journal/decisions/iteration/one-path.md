---
summary: Two routes over one table, one codec and one exchange
status: stands
release: 0.2.0
---

# One path through an iteration

This replaces `solving-on-a-guess.md`, `entries-on-disk.md` and `entries-on-other-nodes.md`, and the routes in
`near-misses.md`, `bytes-in-memory.md` and `deciding-before-data-moves.md`.

## The problem

An iteration had 28 routes, 13 of them through the plane stage. Each had been added for one measured gain on one kind of
machine, and none had been removed. The price showed where they met: near misses, the largest gain of all, had never
reached the offloaded routes. So the cube took 159 s in memory and 854 s with `--memory 2G`, and sent five times the bytes.

## Options

| Option | For | Against |
|---|---|---|
| Port near misses to the offloaded routes | A small change | 28 routes become about 40, and the small state and early plans must then be written into each |
| One route, always through a stack of planes | The least code | No answer can be late, and nothing is sent before the sum. `deciding-early.md` has the timings |
| One route, always streamed | The same | It needs about 4 copies of the misses in memory. The first iterations miss everything, and an offloaded job has no room for that. On one machine, shared memory needs no copies |
| **Two routes over one table, one codec and one exchange** | Each is the other's fallback, iteration by iteration | Two to test |

## What was built

- **One table** of entries, in pieces of 128 values with a checksum each. The pager decides whether its bytes are in
  memory. No code above it knows.
- **One codec**, as *ports* that the native transforms read from and write to. A difference is taken, rounded and added
  to the held input as the z transform's output leaves the registers, and the convolution decodes as it loads. Whole planes
  never reach memory on either side.
- **One sum an iteration**, where there were four. It carries the step's own sums, the keys' distances, the audits,
  and the votes on saving and on slow nodes.
- **No cost rule in `recon`.** The rule was the cause of 6% hits in one run and 61% in the next. Without it, 256²×64
  gets 61% in every run. We thought that the cached path would then win at every size. It doesn't at the smallest:
  planning costs 1 to 3 ms an iteration, which is all that hits save there.

## What was retired

All are in `experiments/retired_routes`.

| Mechanism | Why |
|---|---|
| Solving on a guess while the scan is examined | It needed a second solver state and a rollback, for about 3 s |
| Detours around a slow link; rows shared out by a probe of speed | No gain was ever established. See `slow-machines.md` |
| Entries on disk as a table of their own; 16-bit planes in shared memory | The one table and the codec do both |
| Copies on cache-only nodes | They could stand in only for reads of held inputs, about 6% of an offloaded iteration's bytes by count. That can't gain a tenth, so it was not built again or timed. Cache-only nodes remain for `connect` |

## What it gains

Seconds, in turn with a86eac3 on the same machines. The real machines' figures are single runs.

| Job | a86eac3 | Now |
|---|---|---|
| The slab on 64 machines | 189, 185 | 72, 89, 68 |
| Its iterations alone | 71, 73 | 38, 47, 39 |
| Its writing (`the-commands-link.md`) | 78, 74 | 12, 10, 6 |
| The cube on 64 | 183 | 142, and 146 on other machines |
| The slab on 16, `--memory 2G` | 660 | 250 |
| 1024²×256 on one machine | 35.2, 31.2, 30.6 | 25.3, 24.5, 25.2 |
| 256²×64 on 8 nodes | 2.97, 2.76, 3.02 | 2.58, 2.47, 2.54 |

The slab's first run had one band by a patch, before that was committed, so the manual leaves it out.
Over half of the slab's gain is the writing. On one machine the gradient step, TV and the cache's work fell from 13.7 s to 7.2,
but the forward transform rose from 2.2 s to 3.2 and the planes from 7.7 to 8.2, since both now code differences.

## What failed, and wrong guesses

- **A reference cycle held every iteration's planes.** The streamed planes and their trip referred to each other, so
  they waited for Python's cycle collector, which counts objects and not bytes. Small tests never noticed. The exact slab
  ran out of memory on 16 machines. A test now runs with the collector off.
- **Touching fresh memory at a low priority** was meant to use idle cores. On a machine with other work, the thread
  that yielded held the interpreter's lock, and one iteration took a minute.
- **Keeping freed arrays on the heap** cut the mesh's CPU time by 15% in a benchmark of the mesh alone. In the job it
  gained nothing that we could measure, though that run still had the leak above.
- **Users' rows of under 64 values** became larger as codes than as floats, because of the 128-value pieces. They now
  travel whole.
- We expected the native loops to be near their limit. Starting narrow lines on a cache line and fetching them ahead
  took 25% off the forward z transform, 17% off the adjoint and 10% off TV.
