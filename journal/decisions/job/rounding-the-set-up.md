---
summary: Between machines a cached job's spectra and backprojected planes travel in about 22 bits a float, which moves the volume about as much as float32's own rounding
status: stands
release: 0.6.0
---
# Rounding the set-up's two trips

**The problem.** On 16 machines the slab's reading and backprojection took 10 to 14 s, with the frames already on the nodes. Each node sends 0.84 GB of spectra and 1.14 GB of planes as floats,
at 150 to 200 MB/s and 6.5 core-seconds a GB. So bytes set the pace.

[Sixteen bits with a scale for each line](set-up-between-machines.md#what-was-rejected) had moved a faint tissue by up to 1.8%. But a float has bits that carry nothing: a transform's error is about the same
in every coefficient, whatever its size. So one step for all values loses far less than a scale for each line.

The largest change of a mean of 3³ voxels after 80 exact iterations, in millionths of the high density (`experiments/job_ends/rounded_set_up.py`):

| Sample | A twentieth of today's steps | **Today's** | Four times |
|---|---|---|---|
| Chip, 256 | 0.7 | **1.1** | 2.9 |
| Chip, 512 | 0.8 | **1.5** | 4.2 |
| Particles, 192 | 0.5 | **0.9** | 2.0 |
| Wide tissue of 0.2% contrast, 192 | 0.7 | **0.7** | 0.7 |
| Solder under a TV weight of 0.3, 192 | 1.2 | **2.1** | 7.4 |
| The chip of 512: bits of a spectrum's float, and of a plane's | 22.5, 23.9 | **18.0, 19.5** | 16.0, 17.5 |

The first column is the floor: any change of the last bits moves the volume so much. Today's steps stay under twice that, and save 41% of the bytes. The tissue gets finer steps, as it does in its iterations, and saves 31%.
A feature of 300 millionths may change by 30. Rounded alone, a step eight times as large cost the planes 13 to 48 millionths, since no view corrects an error in the missing cone.

| Code | Bits for the chip's spectra and planes at like steps | Nanoseconds a float, both ways |
|---|---|---|
| Differences, planes of bytes and Zstandard, as on [the command's link](the-commands-link.md) | About 18.3 and 19 | About 6 |
| **128 floats in the width of their largest count** | 18.0 and 19.5 | 1.0 to 1.5 |

We had expected a fixed width to cost over a bit. It follows the spectrum's level from block to block, which makes up for that.

An exact job keeps every bit. So do jobs on fast links, and those that keep their spectra for a refill or on disk.

**Those steps were too coarse beside dense parts.** They followed the densest shade. An independent tester, a model, put thin pins in light plates at 30 to 45°, and features changed by up to 30% in 5 of 21 scans.
No benchmark that fills the data term in its own process could show it. The steps now follow the faintest shade, which took one such scan from 17.6% to 4.2%. On a chip they are nine times finer than in the table, for three more bits a float.

## The kernels

Their two trips carry 1.1 GB a node. We expected the lags to be small away from the origin, and so cheap. But an error in the operator acts on the whole volume in every iteration:

| Bits of a lag, for the chip of 512 | **24.7** | 21.7 | 19.7 | 16.7 |
|---|---|---|---|---|
| That chip's largest change, in millionths | **1.6** | 5.5 | 19 | 258 |
| The other four samples' | **0.4 to 1.7** | 0.9 to 5.0 | 6 to 22 | 40 to 119 |

So only the first step is safe, and it saves 23%. It applies to the kernels that are made beside the examination, which took 8 to 13 s on 16 machines.

## What it gains

Three imitation machines of one busy core at 0.25 Gbit/s, and a chip of 512²×128. Three runs each, in turn:

| Seconds | Whole floats | Rounded |
|---|---|---|
| Examination and kernels | 5.3, 5.4, 5.3 | 4.3, 4.5, 4.4 |
| Reading | 2.3, 2.2, 2.0 | 1.4, 1.7, 1.7 |
| Backprojection | 1.7, 1.8, 1.9 | 1.1, 1.0, 0.9 |

On 16 real machines the reading and the backprojection took 12.0 s with it, and 14.3 s on other machines without. They were then short of cores, which [were touching memory](touching-memory-ahead.md#the-touchers-held-up-every-other-thread).
