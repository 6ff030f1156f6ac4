---
summary: --align gave a steady wide mesh a false wobble, because the frame's corners saw sample outside its grid
status: fixed
release: 0.4.0
---
# `--align` gave a steady mesh a wobble

**Found by** an independent test, run by a model. **Partly mended.** On a wide mesh of wires with random vias, 192 columns, `--align` raised a steady scan's error from 0.112 to 0.149.
The false shifts repeated 2, 6, 10 and 14 times a turn.

**Cause.** A lattice leaves some patterns of shifts almost free, so a small error of the model moves them far. The grid was 1.25 detector widths, and the frame's corners saw 1.67.

| Tried | False shifts of steady meshes, in pixels | Error of those found on a shaky stage |
|---|---|---|
| Before | 0.12 to 0.22 | 0.16 to 0.24 |
| Four rounds before any shift moves, or smoothing before binning | 0 to 0.22 | 0.14 to 0.26 |
| Ignoring rays that leave the grid | 0, but one didn't settle | 0.07 to 0.11 |
| Fading more of the detector's edge | 0.07 to 0.13 | 0.08 to 0.15, and some stops |
| **A grid that holds what is in view, up to 5/3 widths** | 0 on all four | 0.07 to 0.10 |

The search takes about a fifth longer. A board's shifts improve from 0.023 to 0.013 pixels.

**What that left.** With 128 views of 128 columns, a steady mesh keeps 0.1 pixels (before, 0.3 to 0.4), and under 2 pixels of jitter a few views end over a pixel off.
[Both were mended later](../../decisions/instruments/aligning-meshes-and-noise.md).
