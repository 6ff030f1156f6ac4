---
topic: Bugs
summary: Where a name could be that of darks or of a sample, its frames decide
---

# Darks of an odd name were passed over

- **Found by:** an independent test of reading scans, which a model ran.
- **How it showed:** With `overnight_darks` beside the scan, the darks counted as zero, and the density was too low.
- **Cause:** Only names were read, and every word had to be known. [Letting one word suffice](bug-darks-read-as-flats.md) had stopped scans beside `dark_chocolate`, or beside their own volume.
  A scan that was itself called `dark_chocolate` also hid `darks.tif`.
- **Fix:** If a scan has no darks, four frames are read of each neighbour whose name hints at them, and of folders that hold only darks and flats. The run stops if they have the projections' shape, are
  dimmer, and show nothing that moves. Another scan, a volume and an unreadable file pass.
- **Flats** need no such search: without any, the run always stops.
- **Undone:** Taking `background`, `offset` and the like as hints. A retest by a model found that a mask or a test radiograph then stopped a sound scan.
- **Limits:** A lone dim frame with `dark` in its name stops the run, whatever it shows. A format that nearhit can't read, such as EDF, is still judged by its name alone.
- **Tests:** `tests/scans/test_unused_darks.py`.
