---
summary: The codec is built for each vector width and codes each row against the one above. Six percent of the bytes is out of reach at this accuracy
status: stands
release: 0.6.0
---

# A cheaper codec

## The problem

With [stepped codes](stepped-codes.md), the slab's 16 machines spent 13.5% of their cores' time on ledgers, trends and rounding, 4.9% on Rice's code and 14.5% on their links, beside 28% on FFTs and TV.
Iterations 2 to 10 took 49 s, where nine later ones take 23. They sent 400 MB a machine and more, for a later 165, and their cores were idle for half of the time.

`benchmarks/socket_team.py` measures a team of processes over encrypted sockets, and `benchmarks/codes.py` each stage by itself.
All times here are from a busy Zen 5 machine, whose cores are shared threads. Bits are for each plane value, iteration and direction.

## Instructions

A value's journey moves about 40 bytes. We expected memory to be the limit, and meant to fuse Rice's code into the ports.
But the stages were nearly as slow in the cache as out of it. They were bound by instructions: pieces went through the stack between small loops, and every checksum was 16 to 64 scalar CRCs.

So the codec is now written in vectors of any width and built three times, as the transforms are. Nanoseconds for each value, in the cache, with a copy to or from the port:

| | Ledger | With dues | Answer | Read (twice) | Add | Verify | Rice: write; read (twice) |
|---|---|---|---|---|---|---|---|
| Before, AVX-512 | 0.72 | 1.07 | 0.71 | 0.31 | 0.28 | 0.12 | 0.41; 0.24 |
| **Now, AVX-512** | 0.45 | 0.85 | 0.54 | 0.26 | 0.19 | 0.09 | 0.19; 0.15, and 0.22; 0.16 with the row above |
| Now, AVX2 | 0.71 | 1.47 | 0.94 | 0.35 | 0.28 | 0.10 | 0.32; 0.26 |

- **A piece stays in registers** from its ledger to its codes. Its fit in the room is tested by one branch, in place of finding its largest value.
- **The checksum is a weighted sum** of a piece's 16-bit halves, in 16 columns that are then scrambled. That takes two instructions for 64 bytes. A change of one half always shows, and no like errors cancel within a column.
  A plain weighted sum would miss two sign flips once in 65,536 times, which is why the columns are scrambled.
- **Rice's code works on vectors of bytes.** Low bits leave as masks, and 16 integers' unary bits in one store. With AVX-512 the reader finds all of a piece's ones in six instructions.
  A first version had only that store and a loop over single integers. Real codes are uneven, and the loop took a fifth of the coder's time, so eights come between.

On 16 Zen 3 machines, with AVX2, that first version still took 20% of the cores' time, beside 29% for FFTs and TV. The ledger took twice the answer's time there, though it has fewer instructions.
We take it that the lines which the transform asks for ahead, 0.8 MB for 513 planes, don't stay in a cache of 512 KB. So ports now also ask for the plane after next. With a cache of 1 MB that gains about 5% of the forward pass, which is within the noise. It has not run on those machines.
Finishing each vector before the next spared AVX2 a seventh of a reader's time, and nothing of a writer's. Listing ones without a branch for each byte took a fifth off Rice's reader.

What remains with AVX-512 is about 2,500 instructions for a piece's whole journey, of which half is overhead for each piece: addresses, two checksums for each table, and a largest value for each trend.

## Memory and copies

| Change | Gain |
|---|---|
| A stream's answers land where its rows were, and the next stream uses the same buffer. The first input is streamed too | The kernel's time in iterations 2 and 3 fell from 19 to 30 ns a value to 7 to 9, on a chip of 512²×128. A steady iteration has under 20 page faults, as before |
| Rows are unpacked straight into their planes | One copy of a byte a value, which is within the noise |
| From the twelfth iteration on, answers that fit 8 bits are convolved with [a work array of 16 bits](the-convolution.md) | 7 to 17% of a convolution of 2048², in three runs |

The last adds an error that nothing repays: by count, about 1e-8 of the volume in an iteration, where the first iteration's floats leave 1e-7.

## Bytes

The codes of three scans were recorded, and predictors fitted to them by least squares. Bits in Rice's code for the chip, as inputs and answers:

| Iteration | 5 | 12 | 30 | 60 | Built |
|---|---|---|---|---|---|
| The trend as it was | 8.40, 7.69 | 5.00, 4.36 | 3.17, 2.79 | 2.90, 2.46 | |
| The last change alone, with the best factor | 8.28, 7.38 | 4.89, 4.08 | 3.15, 2.81 | 2.99, 2.64 | Its early factors |
| The last eight changes | 8.27, 7.36 | 4.73, 3.95 | 2.97, 2.56 | 2.55, 2.21 | No: a table at each end for each |
| Those and the other direction's last four, fitted for each plane | 8.14, 6.88 | 4.59, 3.40 | 2.88, 2.34 | 2.45, 2.06 | No |
| The same, by a perfect coder | 8.00, 6.70 | 4.45, 3.21 | 2.70, 2.13 | 2.26, 1.86 | No |

And what neighbours save of the first row's bits:

| Iteration | 5 | 12 | 45 | Built |
|---|---|---|---|---|
| Half of the row above | 0.32, 0.35 | 0.25, 0.26 | 0.22, 0.03 | |
| **A share of it, chosen for each row** | 0.41, 0.57 | 0.33, 0.49 | 0.27, 0.18 | Yes |
| Chosen for each piece | 0.44, 0.60 | 0.35, 0.50 | 0.31, 0.19 | No: two more sums for each piece |
| Four values of the two rows above, and the one on the left | 0.66, 0.99 | 0.48, 0.74 | 0.41, 0.21 | No: a reader could not work in vectors |
| A code that suits normal integers, where it is shorter | 0.02, 0.04 | 0.03, 0.04 | 0.05, 0.06 | No |

A wrong guess: one share for all planes had looked worth 0.15 bit, like the DCT. But the low planes are smooth and the high ones white, so the share must adapt.
It is taken off the integers inside the coder, so it changes no error, needs no table, and works on a relay's parcels too.

The trend had been trusted in proportion to the momentum's square. In fact the first steps go nearly straight on, and factors of 0.9 save 0.5 to 1.6 bits in iterations 3 to 5.
Together these took the chip from **3.55 to 3.23 bits**, and its iteration 3 from 9.4 to 6.9.

No recorded piece of any scan was all zeros, so skipping those would gain nothing.

### Coarser first iterations

Eight scans of 64 to 128 pixels, without hits. *6-norm* and *local* are as in [stepped codes](stepped-codes.md), and steps 1% apart move them by a tenth.

| Steps, in octaves over the schedule | Bits | 6-norm | Local |
|---|---|---|---|
| None | 3.63 | 0.57 | 3.0 |
| Far finer throughout: −6 | 9.05 | 0.27 | 1.2 |
| 5; 7 in iteration 2 | 3.58; 3.56 | 0.70; 2.09 | 3.8; 12.4 |
| 2 for inputs in 6 to 10; 11 to 20; 21 to 40; 41 to 60; from 61 on | 3.58; 3.56; 3.59; 3.60; 3.59 | 0.60; 0.75; 0.79; 0.70; 1.05 | 2.9; 4.0; 3.9; 3.4; 4.7 |
| 3 in iterations 2 and 3, falling to none by 11 | 3.51 | 0.58 | 3.0 |
| **2, likewise** | **3.56** | **0.58** | **3.1** |

We took 3 at first, and a test of a wide sample with a light half failed. Over 16 runs with steps up to 4% apart, its local change had grown from 2.9 to 3.7. With 2 it is 3.1.
That sample's contrast changes by 0.4 to 4.7% even when all steps after the tenth are 6 to 10 times finer. At TV weight 3, where only the test uses the cache, 5 of 104 runs with coarser first steps reached its 7%.
None of 28 with the old steps did, but one reached 6%. So that test can fail by chance after a change of rounding.

## What was not built, or not kept

| Idea | Why |
|---|---|
| Sending a node's first rows while it makes the rest | Built. Four nodes on a link of 55 MB/s each took 1.23 to 1.25 s an iteration with and without it, of which the link needed 1.11. Nodes drift apart, which keeps the link busy anyway |
| One trend for both directions, kept as a gradient's trend by the holder | A third of the instructions, by count. But it would move resting planes too, so the turns would have to be found anew, and it needs 6 bytes a value for 4 |
| Trends in 16-bit integers | By count, a sixth fewer instructions in four stages |
| No second transform for turns | The momentum's planes are all of one parity, so half of that transform could go. That is about 0.02 s of the slab's iteration, in under half of them |
| No trend for answers | It would save 2% of the cores' time, and the bit that it costs 3% |

## Bands, raced

`experiments/iteration/bands.py` now finds that bands of 8, 16 and 32 planes take 2.57, 2.36 and 2.17 bits for 2.90, on a chip of 256²×64, and 2.6 to 7.3 ns a value for their rotations.
`bands_race.py` beside it gives them every advantage: the product without hits, on a link that is a third faster, with free rotations. Seconds for 80 iterations of 512²×128 on four nodes, in single runs:

| Link, MB/s for each core | The product | Bands at best |
|---|---|---|
| 15 | 57.4 | 44.9 |
| 60 | 21.5 | 20.8 |

So they could just win a fifth on a link of 15 MB/s a core, if their rotations were free. Those would take 10 s of each core here, and an owner could start no plane before its whole band had come.
The slab's machines have 50 MB/s for each of their slower cores. Bands stay an experiment.

## All together

That chip on four nodes of one core, before and after, in turn, three runs each. Times are core-nanoseconds for each value and iteration.

| | Own time | The kernel's | Bits | With links at 7 s a GB | Iterations 2 and 3, likewise |
|---|---|---|---|---|---|
| Before | 17.4 to 17.8 | 1.4 to 1.5 | 3.55 | 25.0 to 25.4 | 116 to 128 |
| After | 14.0 to 15.2 | 0.9 to 1.1 | 3.15 | 20.7 to 21.8 | 70 to 82 |

The codec's own time fell by 31%.

## The goals, and what stops them

| Goal | Measured | The limit |
|---|---|---|
| No faint feature over 10% off | **Met** on fresh seeds: at most 2.0% on 540 bead plates and cubes, 2.9% in 216 scans of six families, 2.1% at the worst spots, and 1.1% in four scans of 1024²×48. [All figures](../../../docs/performance/reuse.md#faint-features) | |
| 35% of hits | 19% on the slab, and 0 to 15% on those scans | 30% of hits [move features at the worst spots](../reuse/a-budget-for-hits.md#the-limit-on-hits) by up to 40% |
| 6% of the exact solve's bytes, which is 1.9 bits | 9.8% on the chip. The slab sent 10.6%, with its set-up and a move of rows | Every predictor above with a perfect coder would reach about 1.9 bits only in the last iterations, and 6 in the first ten. Steps 4 times as large from iteration 21 on save about 0.4 bit on those eight scans, for several times the error |
| The slab in 100 s on 16 machines, and in 55 on 64 | See [where the time goes](where-the-time-goes.md) | FFTs and TV alone take 0.75 to 1 s an iteration on the 16, and the links' own work half as much. That is 90 to 120 s, before any codec, reading or writing |
