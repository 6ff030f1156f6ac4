---
summary: A scan of counts without darks asks for them, in place of a search for files that look like darks
status: fixed
release: 0.6.0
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

## The search is gone

- **Found by** a model that read files as beamlines write them today. APS's `dark_fields/value` was not read, so the frame of zeros beside it stood for the darks: 18% too light, without a note.
  A lone dark of zeros and darks in a folder `di` passed likewise. The glowing `bias` above was still open.
- **The common cause:** zero was the default, and each rule only looked for one more reason to doubt it. The counts can't tell an offset from light, and no list of names is complete.
- **Fix:** Counts without darks always ask, and so does one frame of zeros or a level of 0, which writers leave when nothing was set. `--dark-path none` answers once for a beamtime.
  That deleted the search: 270 lines. Today's names (`value` and `mode`, for flats too) and a folder `di` are read, so those scans aren't asked. The APS scan's error is 0.068 again.
- **Not chosen:** `di` as a word of any name, since `di_water` is a sample. Asking about a whole stack of zeros, which is what a photon counter measures; a camera's stack that was written but never filled therefore still passes.
  Keeping the search as a hint in the question, which would have kept all of its code.
- **Cost:** One more option for detectors without darks. Under `--no-checks` there is only the note.
- **Tests:** `tests/scans/test_missing_darks.py` and `tests/scans/test_levels.py`.

**A camera's stack of zeros** is now asked about too. The flats tell it from a photon counter's: only there is the variance the mean, within 5%. A lone flat can't show that, and so asks. Flats without noise don't.
A camera with a gain of exactly 1 and an offset under 5% of the beam passed until [every constant dark was asked about](a-dummy-dark-was-believed.md).
