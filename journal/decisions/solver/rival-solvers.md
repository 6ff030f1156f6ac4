---
summary: FISTA, after a race with uncached solvers
status: stands
release: 0.1.0
---

# Would a better solver beat the cache?

## The problem

FISTA was chosen because it gives hits. If another method reached the same image in a third of the
passes, the cache would be speeding up the wrong solver. `experiments/solver/rival_solvers.py` races others,
built from the same operators, to the errors and the faint contrast of 80 default iterations.

## Iterations to get there

A dash means not within 80.

| Solver | Chip 256² | Tissue 256² | Wide tissue 256² | Chip 512² | Tissue 512² |
|---|---|---|---|---|---|
| FISTA, stopped early | 76 | 32 | 22 | 78 | 46 |
| the same, 1.25 times the TV if better | | | | 60 | 34 |
| TV falling from 9 times, step 1.3/L | 44 | 30 | 20 | 50 | 46 |
| the same, 1.25 times the TV if better | | | | 40 | 34 |
| Full ramp weighting (at 512², either TV) | – | – | – | 58 | – |
| 2 or 4 ordered subsets | – | – | – | | |
| Conjugate gradient on smoothed TV, either weighting | – | – | – | | |

- **Ordered subsets cannot win here.** A plane's convolution costs the same for any number of angles,
  so a subset is a noisier gradient at full price.
- **Conjugate gradient** has no non-negativity, which does much to fill the missing cone. It ends at
  0.201 on the chip against 0.179. It did win once, on tissue at 128²: 10 passes against FISTA's 16.
- **Stronger weighting** does not speed up the slow part. That is the cone, which no data term sees.
- **A falling TV weight** does, since TV is what fills it. It helps the chip and not tissue.

## Result

A rival wins. At 512²×128 on 4 shared cores the best uncached runs took 7.3 s (chip), 8.0 s (tissue)
and 4.1 s (wide), against 8.8, 9.9 and 9.5 s for 80 cached iterations. We had expected the threat to
come from Krylov methods. It comes from stopping: a noise-limited scan is as near the truth at 25 to
45 iterations as at 80, although its volume is still changing by more than the drift limit.

The winner is still FISTA, so the cache applies to it: at the default TV weight it went from 9.8,
9.4 and 4.1 s to 6.5, 5.4 and 2.9 s. That is the figure to beat.

The default stays as it is. The rival is stopped by looking at the truth, and at a fixed 80
iterations a falling weight saves no time. A step of 1.3/L leaves no room for error in the estimate of
L. A stopping rule that needs no truth would be worth more than any further hits.

## Tuning the FINUFFT baseline

Seconds an iteration at 512²×128 on 4 busy cores:

| Setting | Seconds |
|---|---|
| Oversampling 2, accuracy 1e-3 | 6.1 |
| Oversampling 1.5 | 3.6 |
| **Oversampling 1.25** | **2.2** |
| The same at accuracy 1e-2 (0.5% from the exact volume at 256², against 0.05%) | 2.2 |
| A convolution on SciPy's FFT instead of the pair (`--toeplitz`) | 1.2 |

Over four fifths of a pair is spreading and interpolation, so FFTW's planning and the sorting options
changed nothing that stood out of the noise. The wheel uses 4-lane vectors; a build for the processor
at hand should be faster, and was not tried.
