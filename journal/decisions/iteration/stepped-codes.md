---
summary: Planes cross links as multiples of a scheduled step, less a guess from their trend, in Rice's code, which halves their bytes
status: stands
release: 0.6.0
replaced: Its coder, checksum and first steps, by [a-cheaper-codec](a-cheaper-codec.md), and its probe of the links, by [one-form-for-each-epoch](../reuse/one-form-for-each-epoch.md)
---

# Stepped codes

## The problem

On [16 machines](where-the-time-goes.md) the slab's planes took 5.9 bits for each value, iteration and direction: 505 GB, or 18% of the exact solve's. Those links carry 450 MB/s and cost 7 core-seconds a GB.
So **one bit is worth 0.9 ns of a core** in each direction, and 0.15 s of the link in each iteration. A way to save a bit pays only if it costs less.

A model's prototype, in NumPy, reached 1.2 to 2.0 bits with a schedule of steps, repaid answers, prediction, a DCT, Huffman's code and *bands* of neighbouring planes. Without bands it took 1.6 times as many.
It had twice to three times the error that faint features allow, and nothing in it was timed.

*Local* is the largest change of a mean of 3³ voxels, in millionths of the volume's 99th percentile. The *6-norm* is a smoother measure of the same means.
*Worst spot* is the predicted change of a feature of 300 millionths at the worst plain place. Bits are means over both directions and 80 iterations. Runs are single ones on simulated scans.

## What each part gains

A chip of 512²×128 without hits. The values of one solve were recorded and coded in each way, with the same errors. Bits are entropies.

| | Inputs | Answers | Both |
|---|---|---|---|
| One step for all pieces, by the schedule, with repaid answers | 5.32 | 3.60 | 4.46 |
| With a DCT of 4 along x | 4.87 | 3.43 | 4.15 |
| **With a trend instead** | 3.27 | 2.71 | **2.99** |
| With both | 3.06 | 2.61 | 2.84 |
| With a DCT of 8 | 3.03 | 2.60 | 2.82 |
| With the DCT of 4, and 30% of each message acting only once | 3.11 | 2.53 | 2.82 |
| With the DCT of 4, and each piece choosing whether to guess | 3.06 | 2.61 | 2.84 |

The prototype had found prediction worth 0.15 bit, and we nearly left it out. That was at a far coarser step. Here it is the largest gain.
Beside it the DCT gains 0.15 bit on this chip and 0.2 on a bead plate. By count, its four passes would cost more than that is worth, so it was not built.

The trend could be shared by both directions, since the operator is linear. It must then be exact: 8 bytes a value in floats, and a resting plane would move by itself.
A trend at each end of each direction changes only the codes, so a byte does: 4 bytes a value.

From iteration 30 on, answers stay at about 2.2 bits whatever the step. The codes are then mostly the third difference of their own rounding.
So halving every step costs only 0.5 bit, and doubling it saves less.

## The steps

Ten scans of 96 to 192 pixels without hits: porous cubes, light pockets, bead plates and a chip. The codes before took 6.58 bits, with a 6-norm of 1.1 and a local change of 4.6 (at most 7.9).
Each change is by itself, from the prototype's schedule:

| Change | Bits | 6-norm | Local (most) | Kept |
|---|---|---|---|---|
| None | 2.83 | 2.64 | 15 (28) | |
| Every step halved | 3.35 | 1.48 | 9 (24) | |
| Halved around iteration 10; 25; 50; 72 | 2.95; 2.94; 2.95; 2.94 | 1.98; 2.40; 2.56; 2.57 | | A flatter schedule |
| The same step for all planes, in place of up to twice for soft ones | 2.99 | 1.89 | 10 (25) | Yes |
| Inputs 4; 9 times as coarse as answers, for 6 | 2.97; 2.75 | 2.46; 3.15 | | 4.5 |
| Answers repay half; all of their debt, for 0.75 | 2.79; 2.89 | 3.05; 2.46 | | All at first, then 0.75 |

From the row with the same step for all planes:

| Change | Bits | 6-norm | Kept |
|---|---|---|---|
| The debt fades a third as fast as the momentum; not at all | 2.99; 3.00 | 1.75; 1.84 | A third |
| Inputs repay their rounding too | 3.21 | 1.71 | No: a finer step does as much, without the dues |
| Steps that fall or rise with a plane's waves, either way | 2.96 to 3.02 | 1.85 to 1.95 | No |

An answer's error moves the end of a solve in proportion to its iteration. So the debt should fade as k / (k + 1), and not as the momentum's (k − 1) / (k + 2).
With hits, steps 0.7 or 1.4 times as large for planes in turns were no better.

**The step follows the volume's 99th percentile.** It was first a share of the mean density along the densest ray, and two tests of faint features failed.
That mean is 0.36 of the percentile in a chip and 2.9 in a plate of dense beads, and the errors were in proportion to it: 6-norms of 0.7 and 4.1.
We had guessed that thin slabs pass more of an input's error, since their operator's mean eigenvalue is 0.14 of its norm, against 0.04 at 1024 pixels. But the error for a given step was the same from 0.05 to 0.15.
With the percentile, which is measured after 2, 8 and 32 iterations, nine scans had 6-norms of 0.7 to 1.3, local changes of 3 to 8 and worst spots under 3%, at 3.3 bits.

On 40 fresh scans of eight kinds without hits, features were put at the worst spots of a first run. They changed by at most 2.1%, and the local change was 3.5 (at most 11).
That is more error than before on chips, whose 6-norm went from 0.3 to 0.75, and about as much on bead plates and foams.

**We then made the steps finer,** by 0.6 from iteration 50 on and by 0.8 up to 25. A wide sample with a light half has features of about 100 millionths.
Over 24 runs with steps a few percent apart, they had changed by 1 to 12%. Over 16 with the finer steps they changed by at most 4.9%. A chip of 192 pixels went from 3.37 to 3.67 bits, and its 6-norm from 0.69 to 0.45.
A limit of 1.2% of the solver's own step, for 11%, did not help that sample. On 84 more plates and cubes, resumed or not, contrasts were then within 2.0%.
Through the command, with the set-up, the ordinary families of 256 pixels sent 14 to 16% of the exact solve's bytes, and grains 20%. All other figures of this entry are of the coarser steps.

Beyond 80 iterations the step first fell with the root of the iteration. An independent tester, a model, then found a feature 14% off after 400, at a local change of 36.
On a small plate, the powers 0.5, 1, 1.5 and 2 gave local changes of 19, 11, 5 and 4, at 2.52, 2.52, 2.58 and 2.72 bits. Finer inputs or finer early steps did nothing. With the square, the tester's scan has 7.

On fresh seeds, 88 bead plates and cubes had local changes of at most 13, and contrasts within 1.9%. Resumed twice, they had 25 and 2.4%.
That was before a fresh start kept its dues. The 48 scans of six faint families were within 4.6%.

On a disk the same allowance took the scaled codes of four scans from 9.9 to 7.1 bits.

## The coder

Nanoseconds for each value on one busy core of a Xeon, with AVX2, for normal integers.

| Their entropy | zstd's Huffman on packed bytes: bits | Coding + decoding, without the packing | Rice's code: bits | Coding + decoding |
|---|---|---|---|---|
| 1.46 | 1.47 | 0.57 + 0.32 | 1.72 | 0.75 + 0.30 |
| 2.23 | 2.26 | 1.15 + 0.46 | 2.45 | 0.76 + 0.37 |
| 3.06 | 3.10 | 1.40 + 0.85 | 3.27 | 0.80 + 0.53 |
| 5.05 | 5.11 | 2.35 + 1.07 | 5.22 | 0.85 + 0.56 |

Huffman's code would also need the values sorted into classes and packed, and a table for each class in each message. At 3 bits it saves 0.17 bit, worth 0.15 ns, for a nanosecond more.
So the coder is our own, in portable C. It needs no table, and serves a message of one piece as well as one of thousands.

Keeping a piece in registers, and bytes in any order, then took another fifth off the coding and a quarter off the decoding.

## What it costs, and fast links

A chip of 512²×128 on four nodes of one busy Xeon, over sockets. Times are those of the whole iteration.

| Codes | Bits, with boundary rows | Of the exact solve's | Core-nanoseconds a value |
|---|---|---|---|
| **Stepped, with trends** | 3.03 | 9.5% | 18.9 |
| Stepped, without | 4.04 | 12.6% | 17.9 |
| **Scaled, as on a disk** | 6.51 | 20% | 13.7 |

The goals were 6% of the bytes, and less processor time than before. **Both were missed,** unless the links' own processor time is counted.
On two such nodes, over 40 iterations and before the coder's last change, the ports and the coder took 7.0 ns for the earlier codes' 4.6, and sent 4.1 bits for 8.8. The forward pass alone took a fifth less.
A chip of 2048²×512 on 16 Zen 4 machines, in one run of the first version, sent 305 GB and took 389 s. Version 0.5.0 took 381 s there. In iterations 12 to 19 the codes took 21% of the cores' time, and the transforms and TV 27%.
Its codes had room for 16 bits in most iterations. With trends they now have 8 from about the seventeenth, which changed no figure of accuracy.

Scaled codes cost 3.5 bits more in each direction, which on those machines is about the processor time that they save, and more of the links' time.
On four imitation machines of one core, in single runs of a 384²×96 chip on a very busy host, the iterations took these seconds. Only the first column is outside the noise.

| Links, MB/s for each core | 50 | 112 | 300 | 1,250 |
|---|---|---|---|---|
| Stepped, 1.9 GB | 18.3 | 13.2 | 18.1 | 12.8 |
| Scaled, 3.4 GB | 22.7 | 15.0 | 15.0 | 19.8 |

Scaled codes are used where a link has 300 MB/s for each core, nearly three times as much, and within one machine. That limit rests on the count and on the processor times above.

## Bands, the rival

`experiments/iteration/bands.py` gives each owner neighbouring planes, and rotates them so that half of the mixes lie in the padding. It has the product's steps, trends and coder, and no hits. A chip of 192²×48:

| Planes in a band | Bits | Local | Its four rotations by BLAS with AVX2, ns a value |
|---|---|---|---|
| 1: the product without hits | 3.09 | 5.9 | |
| 4 | 2.83 | 6.4 | 2.2 |
| 16 | 2.45 | 4.9 | 5.3 |
| 32 | 2.30 | 6.9 | 7.7 |

Bands of 16 save 0.64 bit in each direction. On the 16 machines that is worth 1.1 ns, and 0.1 s of the link. They cost 5.3 ns, and the hits.
Even where only the link counts they would spare 18% of the time, since hits save 3% of the bytes and bands 21%. So they were not built into the product, and were not raced on shaped links.
A coder that goes under a bit for nearly empty mixes would raise their gain somewhat.

## Boundary rows

They had three bits more than the planes, in the scaled codes. They now use the same stepped codes and a trend. *Seam* is the error beside a boundary over that three rows further in, on four nodes.

| Step, over that of an answer in one voxel | Bits, beads of 128 pixels | Seam: chip, tissue, beads |
|---|---|---|
| 0.06 | 9.1 | 1.04, 1.04, 1.02 |
| **0.12** | **8.1** | 1.04, 1.04, 1.05 |
| 0.25 | 7.1 | 1.22, 1.22, 1.29 |
| 0.5 | 6.1 | 1.70, 1.89, 1.97 |

The chip and the tissue, whose 64 pixels fill only half of a piece, take 14 and 15 bits. They took over 20.

## What else changed

- A plane that takes no turns touches only its entry: 4 bytes for 6, in memory and on a disk, and one largest value for three. We kept the second transform for turns. Settling every plane in every iteration would, by count, cost as much.
- A checksum is four CRCs side by side. The ledger's three had been joined so that like errors in two thirds cancelled. Odd factors now join them.
- A card rounded a ledger's dues to half floats, and the CPU to bytes. So their answers' norms differed by up to 3e-3. Both now use bytes, and agree to 2e-4.
- Python's `Py_MAX` evaluates its arguments twice, and bytes that are widened in their natural order cost a shuffle each. Mending both took a reader with a trend from 1.3 to 0.7 ns a value.
