---
summary: --overwrite replaced later volumes in a mosaic, in a batch, from the same command, and while they were open
status: fixed
release: 0.7.0
---
# Overwrite held for other volumes

**Found by** an independent test, which a model ran.

**How it showed.** Each of these destroyed a finished volume, with status 0: a mosaic replaced one that came while its tiles were solved; a job that had been left at `cluster down` replaced a longer solve of the same command; and a queued job replaced a later volume that h5py had open with `r+`.

**Cause.** A mosaic never noted what was there, and a batch did so only at each scan's turn. The check exempted every run of the same job, and any file without a readable run, which a locked file was taken for.

**Fix.** `target.present_at` notes the volumes as a command, batch or mosaic starts, and `check_replaceable` alone compares them. A volume counts by its run, and anything else by its size and date. Labels are read without HDF5's lock, so an open volume is known for whose it is. A batch fails a scan whose volume is open for writing.

**Tried.** Refusing to replace any volume that is open for writing. That broke programs which overwrite a volume that they still have open, and they have asked for it.

**Cost.** A batch with `--overwrite` reads each volume's labels at its start.

**Tests.** `tests/scans/test_publishing.py`, `test_overwrite_is_not_for_a_volume_that_came_before_a_scans_turn` and `test_a_mosaic_spares_a_volume_that_came_while_its_tiles_were_solved`.
