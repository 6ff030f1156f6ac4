---
summary: Calls that differed in one member of a dict of 20 settings shared a location, and lost all their hits
status: fixed
release: 0.5.0
---
# A long dict merged locations

- **Found by:** an independent test, run by a model, of [the fix for long lists](a-long-list-slowed-every-call.md): 0 of 600 calls hit, against about 180 in 0.4.0.
- **Cause:** A container of over 16 members named its location by four or five of them. The chunks replaced one another's entries.
- **Fix:** Up to 8,192 numbers and texts all count, through one call of `marshal`, and up to 64 other members. Only longer containers are sampled, as large arrays are.
- **Cost:** Too little to measure on the load with 3,000 angles: 1.10 times its uncached time, against 1.11. Calls that differ only outside a longer container's sample still need `location=`.
- **Test:** `test_one_member_of_a_long_container_tells_locations_apart` in `tests/cache/test_large_arguments.py`.
