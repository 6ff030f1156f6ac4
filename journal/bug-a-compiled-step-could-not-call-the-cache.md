---
topic: Bugs
summary: A step under torch.compile crashed in the cache, whose lookups had patched bytecode
---
# A compiled step could not call the cache

- **Found by:** an independent test, run by a model. PyTorch 2.13 raised an `AssertionError`.
- **Cause:** Its compiler traced into the cache, and met a first instruction that had been [rewritten to keep other threads out](bug-a-hit-can-be-late-before-the-first-look.md).
- **Fix:** No bytecode is patched any more. Each entry point asks whether it is being traced, and then has itself run eagerly (`cache/untraced.py`). PyTorch is never imported for that.
- **Cost:** Python may again run another thread as a lookup is entered, before its first line reads the clock. By the caller's clock, that made 31 of 264,904 hits late beside a thread that always wants the interpreter.
  The same can happen between the caller's own look at the clock and its call. `test_a_lookup_that_loses_the_interpreter_as_it_is_entered_is_a_miss` is now expected to fail.
- **Test:** `tests/cache/test_compiled.py`.
