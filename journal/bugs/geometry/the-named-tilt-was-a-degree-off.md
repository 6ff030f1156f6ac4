---
summary: A stop names only a tilt that two half volumes of a full turn confirm, or the given one in another convention
status: fixed
release: 0.5.0
---

# The tilt that a stop named was a degree off

**Found by** our own tests, and counted as wrong advice in an independent review, run by a model.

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

## Naming only what is confirmed

The first value was still named wherever the halves could not tell, and the command found it by parsing the error's text. Now the nodes ask for the instrument's tilt and name none,
unless the given one fits within 0.5° with the other sign or from the beam, or 0 does. The command fills in a value if the halves confirm one.

Fresh scans were given a tilt 3° to 8° off, and 47 stopped for it:

| | Scans | The views' value: over 0.3° off | Named now | Of those, over 0.3° off |
|---|---|---|---|---|
| Full turns | 32 | 3, at worst 0.83° | 32 | 0, at worst 0.19° |
| Arcs | 15 | 7, at worst 24.5° | 0 | |

**What failed.** Naming an arc's tilt if the halves and the views agree within 0.3°. That named six, of which two were 0.4° and 1.0° off: one outline misleads both.

**Tests.** `tests/recon/volumes/test_named_tilt.py`.
