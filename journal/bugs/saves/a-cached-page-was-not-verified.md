---
summary: Damage to offloaded state was accepted if another reader had brought its page into the page cache
status: fixed
release: 0.4.0
---
# A cached page was not verified

- **Found by:** an independent test, run by a model. Of 42 damaged jobs, one gave a volume 1.5e-4 off and two stopped being finite. That this was their cause is inferred; a small script showed the fault itself.
- **Cause:** A page in the page cache was taken for one that the process might have changed, so its checksum was renewed and not checked. 3bf9bc0 has the same rule.
- **Fix:** Only a page in this process's own page table counts. Where that table can't be read, every page is verified.
- **Tests:** `tests/state/test_offload_damage.py`.

The same test found that the disk check counted one stack of planes, where each cached solve now holds several, and too little padding for thin bands.
`scratch_disk` counts both (`tests/engine/test_replays.py`).
