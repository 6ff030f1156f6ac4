---
summary: A batch of lookups among 10,000 inputs with a common part took up to 460 ms
status: fixed
release: 0.7.0
---

# A search among like inputs took half a second

**Found by** an independent test, which a model ran. The inputs were patches of a transmission image, without locations.

**Cause.** The heads of such keys rule none out, and the search compared them all.

**Fix.** A search compares 1,024 keys whole, shared among its inputs, and then looks only for equal ones. A count needs no deadline, so shards and mirrors have the same bound. The batch now takes 4 ms.

**Cost.** Among that many like inputs a near one may be missed. The pass over the heads still grows with a bucket, by about a millisecond for a million keys, by count.

**Test.** `tests/cache/test_limits_of_lookups.py`.
