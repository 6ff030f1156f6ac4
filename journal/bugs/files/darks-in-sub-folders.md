---
summary: Darks in a TIFF scan's folder were silently taken as zero
status: fixed
release: 0.3.0
---

# Darks in a TIFF scan's folder were silently taken as zero

- **Found by:** the independent test of files, run by a model.
- **How it showed:** Darks in `darkframes/`, `calibration/`, `darks/Pos0/` or `0.5s_darks/` were not found, and the
  volume was 14% off.
- **Cause:** Only whole words in a folder's own name counted, and `recon` never said that it had no darks.
- **Fix:** If no darks are found, but something up to three folders down is named like them, the run stops and names
  `--dark-file-name`. Using them was rejected as a guess: they may be of another exposure. Otherwise a note says that
  darks count as zero.
- **Cost and limits:** None.
- **Test:** `tests/scans/test_tiff_names.py`.
