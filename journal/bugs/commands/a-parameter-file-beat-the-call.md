---
summary: A file's options give way to a call's arrays, and to every typed option that they can't go with
status: fixed
release: 0.5.0
---
# A parameter file beat the call

**Found by** an independent test of parameter files, batches and warm starts, which a model ran.

**How it showed.** `reconstruct(frames, flats=…, angles=…, config=FILE)` used the file's `flat-file-name` and `angle-step`, and the volumes were 22% and 72% off. Five other pairs, such as a file's `tv-weight` with a typed `fbp`, stopped the run.

**Cause.** The arrays never reached the code that merges the two, and its table listed only a few of the pairs that are refused elsewhere.

**Fix.** `recon/job/giving_way.py` sees the arrays, and takes the refused pairs from `modes.py` itself, in both directions. An array together with a keyword that would replace it is refused.

**Tests.** `tests/cli/test_config.py`.

**A second independent test** objected that a file's `angle-units` no longer applies to a call's `angles=`. That stays: those are documented as degrees, and the call can pass `angle_units` itself.

**A third** found that a file's `angle-units = "radians"`, meant for the scan's own angles, turned a typed `--angle-step DEG` into radians. The checks stopped that run. The units now give way, unless the file has a step of its own.
