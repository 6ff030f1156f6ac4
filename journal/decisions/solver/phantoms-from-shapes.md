---
summary: Simulate scans from exact chords, not with the solver's operator
status: stands
release: 0.1.0
---

# Simulating scans from analytic shapes

## The problem

The solver must be judged on data that its own operator did not make, and benchmarks need large scans
again and again. A 2048³ scan must be made in place, each machine computing only its own frames.

## Options

| Option | One frame of 2048³ | Trouble |
|---|---|---|
| March rays through a voxel volume (not built) | about 10¹⁰ samples | every machine needs the 34 GB volume |
| A NUFFT of a finer grid (not built) | needs all planes first | the solver's own mathematics |
| **Chords through boxes, cylinders and ellipsoids, in C** | 0.1 to 0.5 s for 21,000 to 58,000 shapes | mostly piecewise constant, which flatters TV |

A pixel averages four rays, and the truth is each voxel's mean, so the data holds detail that no voxel
volume explains: projecting the true voxels misses by 0.3% (tissue) to 1.5% (chip). Tissue has smooth
blobs so that not everything suits TV, and a measured volume can be used as one box for each voxel.

We expected the rays to be the cost. At 512² they take 1 to 2 ms a frame, and the noise 9 to 12 ms.

## A wrong turn that the phantoms invited

Every phantom is a disc about the axis. A margin fill that assumed so scored best on all of them and
was twice as wrong on a strip; see `samples-wider-than-the-detector.md`.
