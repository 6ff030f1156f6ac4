---
summary: A native ramp filter, only the chosen slices in `fbp`, and one read of each column for all of a trial's axes
status: stands
release: 0.4.0
---

# Faster `fbp` and `try`

Users run these two again and again before a solve. They were 17 and 13 times from their rooflines. Figures are for
`simulate --size 1024 --slices 256`, on three cores of a busy machine, so they are rough.

## Each change by itself

| Change | Core time before | After | Result |
|---|---|---|---|
| The ramp filter on the solver's FFT, two rows in a lane: `fbp` | 14.5 s | 1.8 s | The same, to rounding |
| The same in `try`, for 96 frames | 2.2 s | 0.2 s | The same |
| `try` reads each column once: 88 frames, 201 axes | 4.5 s | 2.2 s | The same |
| Scoring 201 slices in two native passes | 8% of the whole | 3% of the new whole | The same |
| `fbp` computes only the chosen slices | The whole depth, 630 | Those 4 | 0.3% apart, at 384 pixels |

The filter's length is now one that the native FFT has, which moves the far padding a little at some widths.

A few slices still need a band of rows as high as the width times the tilt's sine, so four of them take 9.7 s where 256
take 14 to 18. The fill of a wide sample's margin, or of a gap, needs the whole sample. So `Geometry.is_part` has the coarse solve
model the whole depth. The other option was to keep the whole backprojection for such scans, but most real plates are wide.

## The trial's backprojection

It took 16 axes a whole pixel apart in a vector, with two unaligned loads, and the half pixels in runs of their own.

| Option | Time against the old loop |
|---|---|
| Runs of up to 128 axes, and the right neighbour's share summed apart | 0.8. The compiler still loaded each column twice |
| Summing the frames by parts, so that each load has one use | 0.7, and a third of that waited for the slices' memory |
| Fetching those ahead | 0.6 |
| Tiles of 16 or 32 pixels, or 16 frames at once | 0.67 to 0.8. We had guessed that the nearest cache was the limit |
| **A third sum, from which the half pixels follow exactly** | **0.5** |
| Half pixels interpolated between whole slices | Not built: it changes the slices, and could bias their scores |
| Gridding in Fourier space | Not built: under a tilt each axis needs all rows, which by count is more work |

A run of under 15 axes now takes 1.6 times as long in this loop. The filter more than repays that.

## The whole commands

3bf9bc0 and this, in turn, in seconds from command to exit:

| Command | 3bf9bc0 | Now |
|---|---|---|
| `try` | 37.3, 29.1, 33.3 | 20.9, 16.9, 19.9 |
| `fbp` | 28.4, 31.0, 34.8 | 44.8, 18.8, 14.7 |
| `try` on 32 cores of an AMD EPYC | 20.1, 11.4, 10.1 | 7.5, 7.2, 6.0 |
| `fbp` there, of which screening gains 4 s | 11.3, 10.8, 8.9 | 4.2, 4.5, 3.5 |

In the first new `fbp`, writing took 9 s and 19 s more passed after the report, while other work loaded the disk.
What is left of `try` is two thirds backprojection. Of `fbp`, a third is gridding and a fifth the transforms.
