---
summary: Clean frames without harming the sample
status: stands
release: 0.1.0
---

# Cleaning frames without harming them

## Silent zeros

The fault that users knew of was a virtual dataset with a missing source. Testing the whole kind of
fault found more. HDF5 also returns zeros for a source that is too short and for a chunk that was
never written. In projections, a check for blank frames catches that. In compressed flats nothing
did: a test with one of four flats unwritten raised no error, and such a mean flat is a quarter too
low. So chunks are counted, for every stack.

## Bad pixels

Clipping before the log keeps values finite, but turns one dead pixel into an attenuation of 10 or
more and a streak through the volume. A median filter over every frame blurs real detail and costs
far more than the rest of the preparation. So a frame's minimum and maximum decide whether it needs
a closer look, and only suspects are compared with their neighbours.

Two first guesses were wrong:

- "Hot means well above the neighbours' median" also describes a phase fringe one pixel wide. The
  test uses the second-brightest neighbour, which a line has and a pair of hot pixels hasn't.
- "Bad means at or below the dark" misses a pixel that drops out and reads a count or two above the
  dark, as read noise makes it do half the time. Such pixels are now found from their neighbours.

## The reach of stripe filters

With algotom's default strength, Titarenko's filter left a 256-wide test sinogram further from the
truth than the stripes had (10.8 against 6.4): it took the sample's mean profile for stripes. The
table has the error left in a simulated sinogram, ramp-weighted, over that of the stripes alone
(`experiments/scans/stripe_filters.py`).

| Filter | Chip, 256 | Wide tissue, 256 | Tissue, 1024 | Wide chip, 1024 |
|---|---|---|---|---|
| `ti`, alpha 0.0005 (algotom's) | 1.74 | 0.50 | 0.18 | 0.43 |
| alpha 0.005 | 1.56 | 0.44 | 0.17 | 0.35 |
| alpha 0.05 | 1.13 | 0.39 | 0.26 | 0.29 |
| `fw`, 2 levels | 0.81 | 0.38 | 0.31 | 0.33 |
| 3 levels | 1.68 | 0.47 | 0.21 | 0.26 |
| 5 levels | 1.68 | 0.47 | 0.19 | 0.48 |
| `vo-all` | 2.19 | 0.56 | 0.23 | 0.64 |

No fixed setting suits both widths, so each filter's reach follows the frame's width. On the chip
that fits the detector nearly every filter does harm, because the rim of a centred disc is a
stripe. That is why no filter is on by default.

`vo-all` is 23 to 60 times slower than the other two on 32 threads. Most of one row's time is
SciPy's median filter, and thousands of short calls around it fight over Python's lock. Helper
processes would scale, but each would import Numba outside the node's memory limit, so it stays as
algotom has it.
