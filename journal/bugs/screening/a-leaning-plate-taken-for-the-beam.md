---
summary: A wide plate that was not level was "corrected" as a changing beam
status: replaced
release: 0.3.0
replaced: By [fitting-the-beam](../../decisions/reading/fitting-the-beam.md)
---

# A wide plate that was not level was "corrected" as a changing beam

**Found by** independent testing of the core, by a model. With a lean of 0.3 to 3°, a full turn's density was 31% low to 25% high. 0.2.0 has it too.

**Cause.** Screening took a sample's mean attenuation to repeat every half turn. Under a tilt, the path through a leaning plate is 1 / (1 + e cos θ), which repeats only every turn.

**Fix.** That path, alone or with a decay, is now fitted too, and wins if it fits about as well as any beam (`_behind_leaning_plate`). Over 200° or less, it must fit clearly better.
Over a full turn, flats and monitors are also judged without it.

900 fresh simulated plates. These had their beam over 1% wrong:

| Scans | Count | Before | After |
|---|---|---|---|
| Leaning, steady beam, 270° or 360° | 126 | 70 | 0 |
| Leaning, steady beam, 180° | 27 | 16 | 8 |
| Leaning, decay, 270° or 360° | 139 | 95 | 22 |
| Leaning, any other change of beam | 148 | 114 | 118 |
| Level, sag, 270° | 8 | 1 | 5 |
| Level, all others | 452 | 45 | 46 |

**Cost.** A sag without air is much like a lean: see [the regression](a-sagging-beam-taken-for-a-lean.md) that this caused. A stored job that had a false correction starts afresh.

**Still open.** Over half a turn, or with a beam that sags or is refilled, the lean can still go into the beam. `--beam steady` helps if the beam was steady.

**Tests.** tests/scans/test_leaning_plates.py, where a decay over half a turn is expected to fail.
