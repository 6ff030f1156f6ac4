---
summary: A step under torch.compile crashed in the cache, whose lookups had patched bytecode
status: fixed
release: 0.5.0
---
# A compiled step could not call the cache

- **Found by:** an independent test, run by a model. PyTorch 2.13 raised an `AssertionError`.
- **Cause:** Its compiler traced into the cache, and met a first instruction that had been [rewritten to keep other threads out](a-hit-can-be-late-before-the-first-look.md).
- **Fix:** No bytecode is patched any more. Each entry point asks whether it is being traced, and then has itself run eagerly (`cache/untraced.py`). PyTorch is never imported for that.
- **Cost:** Python could again run another thread as a lookup was entered, before its first line read the clock. [That was fixed in another way](hits-were-late-again-beside-a-thread.md).
- **Test:** `tests/cache/test_compiled.py`.
