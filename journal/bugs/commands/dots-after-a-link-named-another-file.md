---
summary: LINK/.. in an input's path starts where the link leads
status: fixed
release: 0.5.0
---
# Dots after a link named another file

**Found by** an independent test of parameter files, batches and warm starts, which a model ran.

**How it showed.** `raw/../corrected/scan.h5`, with `raw` a link, solved a namesake beside the link: 78% off.

**Cause.** `os.path.abspath` removes `..` as text.

**Fix.** `scans.source.absolute` resolves a path up to each `..`, and leaves other links alone, so stored jobs keep their paths. Scans, references, batches, `--initial` and HDF5's external raw files use it.

**Tests.** `tests/recon/command/test_input_paths.py`.
