---
summary: Behind blurring optics, a small dense sample's true tilt is stopped, and a lower one is named
status: open
release: 0.3.0
---

# Behind blurring optics, a small dense sample's true tilt is stopped, and a lower one is named

**Found by** an independent test, run by a model. **Open.** A disc at 10°, blurred by 2 of 128 columns, is told 9.09°, and `try_lamino` suggests 9.03° with no warning.
With 256 columns and a blur of 4 it is solved.

**Cause.** Optics blur the counts, and not their logarithm. That shifts each grain by the blur's variance times the slope of the shadow around it,
which is about a pixel in a dense disc's. So the views do fit another tilt better:

| The same disc | The views agree best at | Stops |
|---|---|---|
| Blurred counts | 8.9° | yes |
| The same, with a quarter of the density | 9.4° | no |
| Blurred line integrals | 9.8° | no |

**What failed.** A [small solve](the-views-agreement-was-too-blunt.md) is misled too: its misfit is 0.038 at 9° and 0.039 at 10°, with its least at 9.4°.
Undoing the shift needs the blur, which no file declares. The same blur can also stop a true, tight slab on 64 columns.

Even with the true blur, adding half its variance times the squared slope to each view mends little. It lifted all three false stops among five discs, but their views still agreed best at
9.5°, 9.1° and 8.2° for 10°, against 8.9°, 8.8° and 8.1°. Half as much again did worse. So measuring the blur from the flats' noise was not built.

**Tests.** Expected failures in `tests/lamino/test_open_geometry_mistakes.py` and `test_second_look.py`.
