---
summary: Each stream of a split operator has its own checksums, and keeps its answer when another takes its array
status: fixed
release: 0.5.0
---

# A repeated call got another stream's result

- **Found by:** an independent test of 0.4.0, which a model ran.
- **How it showed:** two blending streams of a split operator shared one array as `out`. A repeated call of the first was left with the second's result, 139% off. With separate arrays, the repeat of a blended answer differed from it.
- **Cause:** the streams shared their entries, and with those the checksums of "the last answer". The array matched them, so it was taken to hold this stream's answer.
- **Fix:** `Stored.for_one_stream` gives each stream its own checksums. An approximate answer is copied before another stream overwrites its array in the same iteration.
- **Cost:** that copy, only where streams share an array. It does not count in `memory`.
- **Test:** `test_a_repeated_call_gets_its_own_streams_answer` in `tests/cache/test_split.py`.
