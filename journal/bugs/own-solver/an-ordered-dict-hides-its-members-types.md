---
summary: Arguments that differ only by a tuple or a list inside an OrderedDict or defaultdict share results
status: fixed
release: 0.5.0
---

# An ordered dict hides its members' types

- **Found by:** an independent test, which a model ran.
- **How it showed:** a call with the index `[0, 1]` among its options got the result for `(0, 1)`, six times of six. 0.4.0 does the same. A plain dict is right.
- **Cause:** `described` keeps types apart only within lists, tuples, dicts and records.
- **Fix:** their members are described like a plain dict's.
- **Test:** `test_an_ordered_dict_tells_a_tuple_from_a_list` in `tests/cache/test_unusual_programs.py`.
