---
summary: The new checks of holes, angle tables and unwritten angles refused some sound files
status: fixed
release: 0.3.0
---

# The new checks of holes, angle tables and unwritten angles refused some sound files

**Found by** the independent test of the fixes to reading, run by a model. 0.2.0 had read them all.

| Refused | Cause | Fix |
|---|---|---|
| TIFF names with a time that has a fraction, or with rounded angles | Any field with a fraction was an angle, and a longer step a hole | A field that follows `--angle-step` to its last digit has no hole. A time is no angle, nor is a field whose steps aren't multiples of one |
| Decimal commas under a title with a comma | The title was taken for two headings | It is one column if the fractions even out the steps |
| `theta` beside a trembling `phi`; `lamino_rot [rad]` | Both columns were angles; in radians every turn counted as still | A column that only trembles gives way, and stillness is judged in degrees |
| A true 0° at which a square pillar faces the beam | Frames change least at a symmetry, so a step of twice the median seemed not to have been made | A jump must be over 2.5 times both the usual and the next step |

**Left as they are.** A title such as `angles in degrees, tilt 20` over a list of many turns still asks for `--angle-units`, and `proj_0000.tif - 1.0` is refused, since the dash may be a sign.

**Cost.** One unwritten angle within 2.5 steps of its true value passes.

**Tests.** The last of `tests/scans/test_tiff_names.py`, `test_angle_doubts.py` and `test_unwritten_angles.py`.
