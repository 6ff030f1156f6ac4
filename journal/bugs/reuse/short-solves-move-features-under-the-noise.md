---
summary: Short cached solves moved features under the noise by up to 83%, so their default tolerance and their limits fall with the length
status: fixed
release: 0.4.0
---
# Short solves and features under the noise

**Found by** an independent test, run by a model, on untilted solves of 20 iterations. All figures are the worst change of contrast among the 132 features of
`Case("beads", 128, contrast=0.003, bright=10, dose=3e3, slices=24)`.

## Three causes

Each alone breaks the limit of 10%. Over seeds 2 and 4:

| Tilt | Iterations | All | Only hits | Only rounding | Only the narrow state | None of them |
|---|---|---|---|---|---|---|
| 0° | 10 | 31% | No hits | 31% | Wide | 0.2% |
| 0° | 20 | 83% | 73% | 36% | Wide | 0.5% |
| 0° | 40 | 22% | 30% | 5.3% | Wide | 0.3% |
| 0° | 80 | 8.0% | 5.5% | 2.2% | Wide | 0.2% |
| 20° | 10 | 62% | No hits | 1.6% | 59% | 0.1% |
| 20° | 20 | 36% | 41% | 1.5% | 15% | 0.1% |
| 20° | 40 | 26% | 15% | 1.9% | 3.8% | 0.1% |
| 20° | 80 | 19% | 12% | 1.3% | 3.0% | 0.1% |

## Options

| Option | Result |
|---|---|
| A quarter of the hits' limit | 37% at 30 iterations, with 19% of hits |
| A sixteenth | Under 8%, but at most 3% of hits up to 30 iterations, and 16% at 40 |
| No hits in the first twelve iterations | No better |
| None in the last twelve | 23% at 40 iterations |
| The exact solve everywhere | Right, but between machines it gives up rounding too |
| **No hits, a wide state and a 32nd of the rounding's limit** | At most 1.0% on 30 scans of 5 to 59 iterations, stacked and streamed |

In such solves a graded limit is safe only where it leaves too few hits to pay, so the last was chosen. It is the default tolerance of a solve under 60 iterations, since the
tolerance already sets the hits and the state's width, and is stored with the job. Both limits now follow it too. On one machine such a job is solved exactly.
`--tolerance 0.1` still gives a short solve its hits, and their errors.

The usual tolerance left 12 to 15% at 60 iterations, but no hits up to 80 made such a solve slower than a longer one. So between them it goes with the fifth power
of the length. Over eight seeds, both tilts and both routes, that leaves 6.7% at 60 iterations and 11% at 70, which is less than at 80 (below). Three ordinary tilted
scans keep 30 to 42% of hits at 60. At 50 it left the beads at most 10% of hits.

## It was not only short solves

The table's last row fails too. Over twelve fresh seeds at 80 iterations, on both routes:

| Scan | Before | At 0.15 of the hits' limit and 0.28 of the rounding's | Hits |
|---|---|---|---|
| Untilted | 16% | 5.1% | 34 → 29% |
| Tilted | 29%; ten scans over 10% | 15%; three | 46 → 40% |

Those limits now hold for every untilted scan, and where small features cast more than the body's faintest shade. Lowering only the hits' limit left 15% untilted.
A tilted scan that is left only a few percent of hits now gets none, which took one beside markers of 10,000 times from 13% to about 1%.

**Still open:** tilted plain parts beside strong features. The views' median spot doesn't tell such a body from a board or a matrix with inclusions, and a limit
low enough for all of them would cost ordinary scans much of their hits. A tenth of the limit and a wide state still left 15% on 0.05% features in a plain layer.

## The graded tolerance was taken back

The tolerance that gave 60 to 79 iterations some hits left one scan 11% off at 70. Its scaling also ended all hits at a tolerance of 0.004, which a test holds. So solves of under 80 iterations get no hits by default.

## Graded again

The tolerance now falls with the cube of the length, and scales the limits only in a short solve. The state is wide under 64 iterations, since at 40 it alone moved one scan's beads by 8%.
That holds a short solve's errors near those of a full one, whose [own fault](../../decisions/reuse/errors-in-plain-parts.md) it shares. Twelve fresh seeds, stacked, with that entry's E:

| Iterations | 30 | 40 | 50 | 60 | 70 | 80 |
|---|---|---|---|---|---|---|
| Beads: hits | 0% | 0% | 13% | 30% | 35% | 39% |
| E | 0.0 | 0.0 | 1.0 | 2.2 | 2.8 | 3.0 |
| Worst feature, on either route | 0.2% | 0.6% | 4.8% | 6.8% | 16% | 16% |
| Layers with features of 0.3%: hits | 1% | 26% | 36% | 44% | 48% | 51% |
| E | 0.2 | 2.2 | 4.8 | 7.3 | 6.1 | 4.9 |
| Worst feature | 0.2% | 2.0% | 5.1% | 5.0% | 6.6% | 3.1% |

A matrix of 320 pixels gets 8, 29 and 48% at 30, 40 and 60 iterations. The fourth power cost 10 points at 40, and gained a tenth of the error at 60.
