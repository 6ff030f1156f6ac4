---
summary: Where a name could be that of darks or of a sample, its frames decide
status: open
release: 0.5.0
---

# Darks of an odd name were passed over

- **Found by:** an independent test of reading scans, which a model ran.
- **How it showed:** With `overnight_darks` beside the scan, the darks counted as zero, and the density was too low.
- **Cause:** Only names were read, and every word had to be known. [Letting one word suffice](darks-read-as-flats.md) had stopped scans beside `dark_chocolate`, or beside their own volume.
  A scan that was itself called `dark_chocolate` also hid `darks.tif`.
- **Fix:** If a scan has no darks, four frames are read of each neighbour whose name hints at them, and of folders that hold only darks and flats. The run stops if they have the projections' shape, are
  dimmer, and show nothing that moves. Another scan, a volume and an unreadable file pass.
- **Flats** need no such search: without any, the run always stops.
- **Vaguer names.** `drk` and `beam off` count like `dark`; an independent test by a model found such a scan 9% off. `offset`, `bias`, `background` and the like once did too, but a mask or a test radiograph then
  stopped a sound scan. Under those, a frame must also have over two values, show no detail beside its rows' and columns' levels, lack the flats' pattern, and lie under the projections' shadows.
  All of 32 darks do, two of them measured, and none of those scans' own radiographs. Demanding even noise passed fewer dim radiographs, but missed a camera with two amplifiers, as a retest by a model found.
- **Neighbours that aren't plain files.** A pipe called `live.tif` in such a folder held the run for ever; only regular files are opened now. Locked and half-written files, and 970 cut-off ones, did no harm.
- **Limits:** A lone dim frame with `dark` in its name stops the run, whatever it shows. So can a vaguely named radiograph that was exposed less: 15 of 32 did at a tenth. Vaguely named darks with a bright glow in one place are missed. A format that nearhit can't read, such as EDF, is still judged by its name alone.
- **Tests:** `tests/scans/test_unused_darks.py`.
