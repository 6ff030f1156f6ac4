---
summary: A truly declared FISTA drifted by 2 to 4% beside dense markers, and by 15% on a bright background
status: replaced
release: 0.3.0
replaced: By [capping-the-results-error](../../decisions/reuse/capping-the-results-error.md)
---

# A truly declared FISTA drifted by 2 to 4% beside dense markers, and by 15% on a bright background

**Found by** the independent test of the clients, run by a model.

**Cause.** As in `recon`, the cap followed a norm that the markers set. But there was a second cause.
The cap was `T/t` times higher in iteration `t`, since errors fade under `recon`'s TV. A user's FISTA
may have no regulariser, and then momentum carries an error on for about `t` iterations. A random
search (`python -m benchmarks.reuse.bright_parts`) put even plain samples at 1.1% in long solves.

**Fix.** For every declared solver the cap is multiplied by `bulk_share`. For `"plain-fista"` it is
`20/t` times the usual cap, and the share for faint contrast is squared.

| Of 160 solves, through `wrap` and split | Off course | Hits on plain samples |
|---|---|---|
| `recon`'s rule for bright parts alone | 50 of 320 | 44%, 32% |
| No higher cap early on | 27 | 42%, 28% |
| `min(1, 20/t)` | 3 | 41%, 20% |
| `min(1, 5/t)` | 1 | 21%, 3% |
| `min(2, 40/t)`, shares squared | 3 | 44%, 31% |
| `20/t`, shares squared | 1 | 42%, 20% |

The cube of `bulk_share`, as in `recon`, took nearly all hits from inputs with a power-law spectrum,
and its square mended nothing more than the share itself.

Fresh seeds then put two split solves 5 and 8% off over the sample with no hits at all: differences
were rounded before the bright part showed. So a declared FISTA's misses travel whole for ten
iterations, and whenever its share of the cap is under 0.15.

**Cost.** `examples/pyproximal_fista.py` keeps its 81 hits of 150, and `mpi_split.py` goes from 496
to 404 of 1200. Faint samples on bright backgrounds get almost none. These floors in tests followed:
declared FISTA over five kinds of problem, from 45% to 30% (it gets 31%); inputs with a power-law
spectrum under `"fixed-step"`, from 40% to 30% and 25% (32%, 29%); an unmarked loop, from 30% to 25%
(29%); a split FISTA, from 10% to 7% (8%). `test_split.py`'s unsettled solve now gets no hits in
place, so its tests of faults ask for the former cap. A falsely declared solver on the blur problem
no longer restarts, so the test that a restart is noticed uses tomography.

A large bright part needed more: see `bug-a-large-dense-part-passed-for-the-bulk.md`.

**Test.** `tests/cache/test_bright_parts.py`.
