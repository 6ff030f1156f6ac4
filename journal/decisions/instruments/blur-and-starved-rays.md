---
summary: The detector's blur is a factor in each plane's kernel, and starved rays are refilled from a rough solve, so both keep the convolution and the cache
status: stands
release: 0.4.0
---

# Blur, starved rays, and the noise behind a scintillator

## Blur

A Gaussian is a factor for each plane times one for each column frequency, so it goes into `Planes`, and the misfit and the refills follow. On a wide board with a blur of 1 pixel:

| Solve | Error |
|---|---|
| Without it | 0.597 |
| With it | 0.322 |
| TV at half, a quarter and twice its weight | 0.311, 0.337, 0.377 |
| A step twice as long | 0.318 |
| Weighting 0.75 or 1, at half the weight | 0.309, 0.335 |

On a second board, whose noise is blurred too, half the weight was worse (0.182 against 0.167). So the defaults stay.

## Starved rays

Weights would end the convolution, and with it the cache. Errors are those of the layers below solder balls that darken 8% of the rays beyond e⁻⁶.

| Treatment | Error |
|---|---|
| Clipping the darkest rays | 0.59 |
| Smoothing each frame where it has under 10 or 100 photons | 0.42, 0.38, but the balls blur: 0.22 and 0.28 overall, against 0.20 |
| Refilling `1 - weight` of each ray from a solve of 20 iterations, twice, with full weight from 300 or 1,500 photons | 0.33, 0.32 |
| The same in eight warm rounds of 8 | 0.30, 0.29 |

Two rounds were chosen, because the detector's gaps are refilled in just that way, and each round projects and backprojects the whole scan. The limit hardly matters, so it is a sixth of
the median ray's photons, which needs no knowledge of the detector's gain. Through `recon` the error falls from 0.76 to 0.34.

## The noise behind a scintillator

TV follows the noise between neighbouring pixels, which a blur of 0.7 or 1.5 pixels makes 3.6 or 15 times too low. We expected that TV should grow by as much. **It should not.**
On chips and tissue at 100 and 3,000 photons, with and without `--detector-blur`, weight 1 was within 1% of the best of 1, 2, 4, 8 and 16 in all 16 solves. Weight 4 was 2 to 26% worse.
A larger weight gives a smoother volume, but not a truer one, so the estimate stays.
