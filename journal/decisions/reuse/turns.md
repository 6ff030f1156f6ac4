---
summary: Even and odd planes take turns to hit, and a ledger for each plane repays the errors of its hits, which keeps faint features beside beads
status: stands
release: 0.6.0
---

# Turns, and a ledger for each plane

## The problem

Version 0.5.0 held a result for one iteration if its lag was under an absolute limit, and never made good the error. Momentum carries such an error on for the rest of the solve.
[Faint features beside beads changed by up to 29%](../../bugs/reuse/slight-tilts-moved-faint-features.md). The only limit that held them left 3% of hits, and a chip of sharp, regular cells got 3% under the usual one.

Two prototypes by a model, in NumPy and in one process, left that curve. On 60 bead plates of 192²×64 with features of 300 millionths:

| | Hits | Median local change, millionths | Plates with a feature over 10% off |
|---|---|---|---|
| 0.5.0 | 25% | 65 | 8 |
| Neighbours take turns, with a ledger for each plane | 36% | 36 | 0 |
| Strict parity, with the ledgers as volumes | a parity rests in 84% of iterations | 35 | 0 |

They also found that planes which rest together diverge, that lives of three fail 20 of 120 plates, and that an error left unrepaid in iteration 60 ends 8 times as large as a repaid one.

## Where the ledger lives

We took strict parity from the second, and the ledger for each plane from the first. That was decided by counting, and the ledger of volumes was not built.
Bytes are for each voxel of a slab with 2.1 plane values a voxel.

| Ledger | Kept, one machine | Kept, with rounding | Forward transforms | Catch |
|---|---|---|---|---|
| 0.5.0's entries | 12.7 | 12.7 | 1 | |
| Volumes for each parity | 12 | 20 | 2: the parity and the stiff planes | Rounding is by plane, so it needs a second, carried table, and the stiff planes a third. One ringing plane stops its whole parity |
| Each plane, settled in every iteration | 15 | 19 | 1 | Needs the last input as a volume, and a hit reads and writes its ledger |
| **Each plane, catching up after a rest** | **12.8** | **17.2** | **2: the input and its momentum** | Grows with the planes, so thin slabs pay more |

The last has one mechanism for every plane and every route, a hit touches nothing, and what is rounded away enters the debt. The input before the rest follows from the state and one stored mark.
The entry stays in floats and moves by exactly what is sent, so a byte each is enough for the debt and the mark.

We tried to drop the mark, by leading with the volume's step in place of the input's. With the same gains the mean local change on seven plates and cubes rose from 33 to 146. Nine trials of a search reached 46, with one feature 23% off.

## Cubes

With the prototypes' constants, 1 of 7 cubes of 128³ failed (11.6%), and local changes reached 159. From five waves and without a gate, cubes diverged.

We first guessed that their planes were stiffer. They are softer: 0.39 of the norm at eight waves, against 0.45 to 0.75 in slabs.
The cause is the period. Even planes alone span the slab only if the period is twice its thickness. A cube's is 1.25 times, so some patterns show only in one parity, and nothing offsets their rests.
A linear model of one pattern gives the largest stable eigenvalue:

| Gains on gap, step, debt; transient | Seen by both parities | Seen by one | Mean local change, 7 cubes; 4 deep plates |
|---|---|---|---|
| 0.60, 0.96, 0.80; 0.15 (the prototypes') | 0.66 | 0.34 | 29; 25 |
| 0.60, 0.80, 0.80; 0.15 | 0.79 | 0.40 | 52; 36 |
| 0.63, 0.57, 0.93; 0.22 | 0.90 | 0.46 | 85; 58 |
| 0.56, 0.70, 0.76; 0.13 | 1.00 | 0.51 | 96; 64 |

So the stablest gains were the worst. They leave a mean error while the input moves steadily. That is zero if `2 (1 + t) = a (1.5 + t) + b + c (0.5 + t) / (1 + β)`, for gains a, b and c and the transient t,
and the errors above follow their distance from this surface. On it, six more settings gave 30 to 50 on the small cubes, and 48 to 86 on two of 256³.
We chose 0.53, 0.98, 0.92 and 0.08. That lowered the error by 4 to 18% on four kinds of plate.

The gate did more. Each change is by itself, on 7 cubes, from a mean local change of 54 at 34% of hits:

| Change | Hits | Mean local change | Kept |
|---|---|---|---|
| Limit of roughness 0.6% for 1.2% | 33% | 29 | 0.3% in cubes, and at first 0.5% in slabs |
| First lead in iteration 18; 24, for 14 | 32%; 29% | 28; 25 | No: the gate delays only the scans that need it |
| Stiff up to 14; 24 waves, for 8 | 31%; 24% | 36; 30 | No |
| No rule for ringing; 1.6 times the median for 2.5 | 35%; 32% | 62; 57 | 2.5 |
| At a limit of 0.6%, no hits in the last 4 iterations | 31% | 26 | No |
| At that limit, stiff up to 4 waves | 34% | 32 | 5 waves |

Bead plates have a roughness of 0.5 to 1.2% until iteration 22, where most ordinary scans have under 0.45%. On 28 cubes, a limit of 0.3% for 0.6% took the worst contrast from 9.1% to 4.6%, and the hits from 33% to 27%.
Little more is to be had: with only 6% of hits the local change was still 22, and the data term's last bit gives 3 to 10.

A level limit of 0.5% cost a chip and a chip of regular cells, both of 512 pixels at 20°, all hits in iterations 22 to 33, where their roughness rises to 0.9%. They had 31% and 28%, at local changes of 3 to 11.
So in slabs the limit rises to 1% between iterations 20 and 24.

At first one limit served for leads and for rests. In cubes some plane hovered at it, and 27 to 36 of 80 early plans were called off in part, each for another pass over the state.
With half as much again for a plane that has led already, 1 to 3 were. The mean local change of 15 cubes was then 22.

## On fresh seeds

`benchmarks/reuse/bead_plates.py`, whole and rounded, with the worse figures of the two. By the prototypes' count, 0.5.0 had local changes of 42 and 62 on such plates, and failed 10 of 400 and 5 of 120.

| Plates | Scans | Hits | Local change: median (most) | Worst change of contrast | Over 10% |
|---|---|---|---|---|---|
| 128²×24 | 400 | 30% | 10 (32) | 5.5% | 0 |
| 192²×64 | 120 | 30% | 20 (50) | 6.3% | 0 |
| 128³ | 42 | 29% | 18 (35) | 5.9% | 0 |

On 19 families at 256²×48, those that may hit had 30 to 36% of hits, against 14 to 32%. Every family sent as many bytes as 0.5.0 or up to 14% fewer.
A chip of 2048²×512 on 16 machines, in one run, had 31% of hits against 26%, and sent 505 GB against 529. Its path was too rough until iteration 28, and we have not found out why.

## What it costs

Milliseconds for an iteration on a busy machine, with half of the planes hitting and nothing rounded:

| | Forward | Planes | Descend | TV and keys | All | The exact iteration |
|---|---|---|---|---|---|---|
| 512²×128, one core | 154, for 38 | 272, for 451 | 76, for 69 | 93, for 82 | 597 | 638 |
| 1024²×256, seven cores | 257, for 59 | 351, for 580 | 127, for 105 | 165, for 128 | 932 | 873 |

So on one machine the hits only pay for the ledger. The forward pass has two full transforms, of which the momentum's needs only one parity, and the ledger's two checksums are nearly half of its own time.
Building a ledger's piece in aligned memory, and codes of 16 bits for the stack, each changed less than the machine's noise. The first was kept.

## Resumes

Ledgers are not saved. Dropping the debts once, in iteration 20 or 50, gave mean local changes of 28 and 29, against 33 undisturbed. It costs the hits of about four iterations, in which the keys' history builds up again.

## Scans that get no hits

Short solves, dense markers, very light parts, slight tilts and weak TV had a lower limit in 0.5.0, and the prototypes did worse than that on them: 378 to 1,336 millionths against 74 beside dense markers.
So they now get no hits, where some had 2 to 15%. A scan of grains then sent 28.8% of the exact solve's bytes, against 26.8%.
An independent tester, a model, then put features at the worst plain spot of a first run. At a TV weight of 0.3, which still had the full limit, they changed by 12% in a porous cube and 13% in a light pocket.
The limit now shrinks with the weight. That left those two within 4% at weights of 0.36 to 1, but the pocket's local change at 0.36 was 67, against 19 to 34 above. So under 0.5 nothing hits.
A solve without hits repays an input's rounding in its very next miss. Rounding those 2.5 times as coarsely saved 1 to 8% of the bytes on six such scans. Five had local changes of 0.9 to 5.5, against 0.8 to 4.5, and dense markers 306 against 293.

## Hits only in the middle of a solve

The figures above are of a first lead in iteration 14, hits up to the end, and limits of roughness of 0.5 to 1% (0.3% in cubes).
Under those, the tester's features of 300 millionths, [placed at the worst spots](../../bugs/reuse/slight-tilts-moved-faint-features.md), changed by 10 to 28% in eight scans at the default weight.
Seven are small: porous cubes, light pockets and beads, of 96 to 160 pixels. The deep one is a pocket of 256²×100 at 12°, without a floor. Each run is a single one, in memory, with the features left where they were.

| Change, by itself | Small: hits | Worst contrast | Largest local change | Deep: hits | Contrast | Local change |
|---|---|---|---|---|---|---|
| None | 10 to 30% | 28% | 167 | 34% | 25% | 44 |
| First lead in 20 | 10 to 28% | 28% | 167 | | | |
| In 24 | 10 to 28% | 31% | 167 | 30% | 20% | 40 |
| In 28 | 10 to 26% | 11% | 167 | 28% | 18% | 46 |
| In 32 | 10 to 24% | 11% | 167 | 26% | 22% | 48 |
| In 48 | 8 to 16% | 7.8% | 142 | 17% | 16% | 32 |
| In 74 | | | | 3% | 9.4% | 17 |
| Stiff up to 8 waves, and 40% of a thin slab's | 9 to 28% | 18% | 158 | | | |
| 10 waves, and half | 9 to 27% | 12% | 151 | 32% | 19% | 32 |
| Half the roughness | 7 to 28% | 8.2% | 27 | 34% | 24% | 41 |
| A quarter | 0 to 23% | 3.0% | 12 | | | |
| No hits in the last 8 iterations (five small ones) | 21 to 27% | 16% | 27 | 30% | 12% | 31 |
| In the last 20 | 5 to 21% | 16% | 161 | 23% | 7.9% | 20 |
| Rounding alone, under a limit on memory | 0 | 0.9% | 5 | | | |
| **Together: first lead in 24, none in the last 24, and 0.7% (0.2% in cubes)** | **2 to 15%** | **6.8%** | **23** | **17%** | **4.4%** | **16** |

We expected early hits and stiff planes to be the cause. That holds for the steep scans: a first lead in 24 took one at 45° from 16% to 1.4%, and the outlier with a weighting of 1 from a local change of 110 to 15. So no weighting is refused.
But in the deep pocket, four iterations of hits at the very end did a third of the harm, and stopping early did more than any later start. We take it that turns leave ringing which needs exact steps to die down.
An arc with ray weights, whose local change was 167, needed the lower limit of roughness. With the three together, ten stiff waves added little, so they stay at five.

With the features moved to the new worst spots, the eight changed by at most 7.9%. Of 24 fresh beads, pockets and foams, 18 had hits, with a median of 14%. Their worst was 8.9% with such features, and the largest local change 14.
Ordinary families of 128 pixels have 14 to 15% of hits. Bytes and times were not measured again.
With the smaller errors, a chip's boundary rows stood out at 1.27 times the others' error, though that was only 2e-7 of its peak. Three extra bits for halos, in place of two, gave 0.94, for 9% more of their bytes.

**It is not a full cure.** The deep pocket with a floor, which we tried afterwards, went only from 19% to 14%, at 10% of hits. No hits in the last 32 gave 9.8% at 8% of hits, half the roughness 8.7% at 4%, and 12 stiff waves 11%.
None of those has a margin. [A budget](a-budget-for-hits.md) has since replaced this gate.

## What else changed

- Planes were dealt to owners by their number modulo the nodes. With an even team, half of it would idle in every iteration. Each round of the deal now starts one node later.
- Planes that stay in one machine's memory are not rounded, so their owners owe nothing. Until a plane can lead, those steps are exact ones.
- A card has one cached route, through the host. The route that kept results in place would have needed a second ledger kernel.
