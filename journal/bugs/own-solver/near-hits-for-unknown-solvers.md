---
summary: Solvers of which nothing was declared got near hits, and some ended 2 to 6% off.
status: fixed
release: 0.3.0
---

# Solvers of which nothing was declared got near hits, and some ended 2 to 6% off.

Our own benchmarks had shown near ties that flip, and bare `lookup` loops with no gate. The independent test of clients, run by a model, added Polyak's momentum, and a nonlinear operator that hit on another location's input.

Noise of 1e-7 flips a tie, so no gate suits every solver. Now only identical inputs hit without `solver=`, through `wrap`, `lookup` and split operators. Equal keys don't prove that, so a split operator adds a digest to its keys. The old gates are `"fixed-step"`, and apply to bare loops too. Undeclared solvers lose all near hits. Declared ones keep theirs: 25 to 39%, and 50% for FISTA, in `benchmarks.reuse.families`.

## Momentum under a false declaration

Growing steps alone don't show it: those of ADMM grow by a third in each outer iteration, and those of primal-dual methods sevenfold at first. Momentum shows as a swing: the step shortens, lengthens again and points back, having lost under 5% for each step. One swing gave false alarms for primal-dual on undersampled data, so swings must last six steps in all. No true solver of the benchmark then trips it.

Of 400 random solves with Polyak's, Nesterov's or Adam's momentum, declared `"fixed-step"` and without the cost rule, 2 still ended over 1% off. One was 7% off from two hits before its first swing. So a solver that doubles its speed now waits four times as long as that took: 0 of 400, and 0.8% at worst. The same 400 showed us that fault, so they are no held-out test.

Bounds can keep momentum from ever swinging. But from rest it gathers speed for long: in 80 of 80 solves with short steps, 9 or more steps in a row grew, to over twice the first. In 240 true solves it was at most 5. So a run of 8 in the first 24 iterations ends near hits at that location. It does not end them at others, since a chunk that its neighbours set in motion can do the same. The cost is the hits of such a chunk, or of a primal-dual method whose dual step is so short that it acts as momentum.

Swings are not seen while the cache has stepped aside or chunks move between clients. One location is followed for 24 iterations, but only on half of the loss budget.

## Restarts that no call shows

FISTA with restarts makes exactly the calls of plain FISTA until its first restart. If hits keep its criterion from ever being met, the whole cached run is, call for call, that of a plain FISTA on the same problem. No rule that sees only calls can then treat the two differently, and the plain one must get its hits and no error. So a false `"plain-fista"` can still end 16% off in silence: 2 of 240 solves with restarts or a line search, as before.

The same holds for momentum that neither swings nor gathers speed: where a bound keeps it from turning back, its inputs move steadily one way, as those of a preconditioned fixed-step solver may. It then only goes unnoticed. We have no such solve that ends off course.

Giving `"plain-fista"` the gates of `"fixed-step"` would leave only near ties. We measured its cost: plain tomography falls from 44% of hits to 8%, and from 22% to none through a split operator. That would end the gain of every true declaration to protect false ones, so we kept the gates.

Tests: `tests/cache/test_declarations.py`, which keeps that case as an expected failure.
