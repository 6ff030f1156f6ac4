---
topic: The solver
summary: A region is solved inside one job, after a coarse solve whose voxels are at most three fine ones wide
---

# Solving a region

Cropping the frames by hand left a region 24% from the whole volume, since every ray through it also crosses the rest of the sample.
