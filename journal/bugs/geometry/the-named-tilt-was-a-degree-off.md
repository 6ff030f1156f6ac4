---
summary: On a full turn, the command measures the tilt that a stop names again, from two half volumes
status: open
release: 0.5.0
---

# The tilt that a stop named was a degree off

**Found by** our own tests, and counted as wrong advice in an independent review, run by a model. Mended for full turns.

**How it showed.** A foil at 25 photons was told a tilt that was 1.06° off, and passing that stopped nothing.

**Cause.** The value is where pairs of views agree best, which noise and plain outlines move.

**Fix.** The command compares [two half volumes](../../decisions/geometry/tilt-from-two-halves.md) within 2.5° of that value, as a trial does. It keeps the first value if they are unsure, or if the axis is near the edge.
They need too much memory for a node's examination, so `jobs list` shows the first value.

| Scans that were given a tilt 3° to 8° off | Named over 0.3° off, before | Now |
|---|---|---|
| 110 textured ones, about their true axis | 4, at worst 1.06° | 1, at 0.33° |
| 154 with plain shapes, arcs and rolls, about the found axis | 19 | 15 |
| 123 fresh full turns of those kinds | 5 | 3 |

Among the fresh ones, eight gained and one cone lost, from 0.13° to 0.56°. A plain step at 25 photons stays 14° off.

**What failed.** Arcs. Four of the 154 got worse, all arcs, by up to 0.7°. So arcs keep the first value, which for a plain shape can be 6° off. [Small solves](../../decisions/geometry/asking-about-arcs.md) had failed before.

**Cost.** Such a stop comes about 2 s later, and at most 9 s. The command takes up to a few hundred MB for it.

**Tests.** `tests/recon/test_closer_tilt.py`, and an expected failure in `tests/lamino/test_second_look.py`.
