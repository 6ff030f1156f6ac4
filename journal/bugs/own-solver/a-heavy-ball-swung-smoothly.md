---
summary: A heavy ball with a momentum of 0.97 or more swung against a bound without ringing, and amplified its hits' errors
status: fixed
release: 0.6.0
---

# A heavy ball swung smoothly

The manual listed a fault of heavy-ball solvers whose cause was not known. [The sweep](../../decisions/own-solver/lives-under-momentum.md) that no longer showed it had only a momentum of 0.9.
With 0.5, 0.9, 0.97 and 0.99 in turn, 4 of 2,400 solves ended off course without an error: by a drift of 1.0 to 1.2%, or a value that moved by 12% of the detail.

## The cause

All four had a momentum of 0.97 or more, and a floor. They still moved by 1.2 to 4% of their norm in their last step, and were chaotic: without a cache, noise of 1e-4 on the results moved them by 0.5 to 1.7%.
Their swings were slow, so the path bent by only a fifth to a half of a step, and passed for one that settles.

## The cure

A solver that approaches its answer travels no further than about that answer's norm. So the steps since the first life are added up, over the largest norm since then. These solves all had hits and no error:

| Solves | Length of the path: median | Most |
|---|---|---|
| 473 FISTAs, with and without restarts | 0.17 | 0.99 |
| 497 heavy balls, most with 0.97 or 0.99 | 0.98 | 11.5 |
| The five of those that were off course | 2.3 | The least was 1.56 |

Over 1.3, closing now raises. Of the solves under that, the worst used 53% of a limit.
The last step's size does not separate them: FISTAs reached 6.6% of the norm, and a bad solve had 1.3%. Nor does the path before the first life, which was 0.7 for a bad one, so the hits can't be refused in time.

On 800 fresh seeds each (`python -m benchmarks.reuse.momentum --solves 800 --seed 70000 --heavy-ball 0.99`), none was off course in silence. 27 ended in an error with a momentum of 0.9, and 108 with 0.99.

An independent test, run by a model, found false alarms. Four of eight FISTAs that began ten times as large as their answer, under a very coarse detail, travelled 1.30 to 1.47 norms with a drift of only 0.3%. The limit stays, since a bad solve had 1.56.
