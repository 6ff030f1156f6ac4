---
topic: Bugs
summary: Open. A cached solve of 40 iterations or fewer can move a feature far under the noise by over a tenth
---
# Short solves and features under the noise

**Found by** an independent test, run by a model, on untilted solves of 20 iterations. It is wider than that. These are the worst changes of contrast on
`Case("beads", 128, contrast=0.003, bright=10, dose=3e3, slices=24)`, over seeds 2, 4 and 6:

| Tilt | Iterations | As it is | Without hits | And a quarter of the detail | A sixteenth |
|---|---|---|---|---|---|
| 0° | 10 | 37% | 2.4% | 1.1% | 0.2% |
| 0° | 20 | 83% | 9.3% | 3.6% | 1.0% |
| 0° | 30 | 68% | 1.5% | 1.6% | 0.7% |
| 0° | 40 | 22% | 1.4% | 0.7% | 0.3% |
| 0° | 60 | 8.6% | 0.4% | 0.2% | 0.2% |
| 0° | 80 | 8.0% | 1.0% | 0.2% | 0.2% |
| 20° | 20 | 36% | 25% | 9.8% | 15% |

Untilted, the hits cause most of it. Tilted, a rest stays that the allowance doesn't govern, probably the narrow state's.

**Not mended.** Taking the hits and the narrow state from short solves goes against the tests' floors on hits. Solving them exactly would end rounding too, so that
between machines 20 iterations would take about as long as 80 do now.
