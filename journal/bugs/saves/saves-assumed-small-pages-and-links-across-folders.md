---
summary: Direct I/O and hard links each fall back in one place
status: fixed
release: 0.4.0
---
# Saves assumed 4 KiB pages, and links across folders

- **Found by:** a model's study of other projects' bug reports, with a preloaded library that imitates the file system. Neither Lustre nor BeeGFS was run.
- **How it showed:** Where direct I/O needs 64 KiB, a job made no save. Where links across folders fail with `EPERM`, a job couldn't resume on fewer ranks.
- **Cause:** Packs and offloaded state fell back to the page cache only if `open` failed. One user of links copied only for `EXDEV`, and the other never.
- **Fix:** `cluster/disk/direct.py` clears `O_DIRECT` on a file at its first refused transfer, for packs, offloaded state, reserved space and the volume. `link_or_copy` serves both users of links.
- **Rejected:** aligning packs to the kernel's page. Packs move between machines, and the stored ones must still be read, so the fallback is needed anyway.
- **Cost:** On such a system saves go through the page cache, which takes more CPU time.
- **Tests:** `tests/state/test_file_systems.py`.
