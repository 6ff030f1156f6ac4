---
summary: A stranger got the server's proof before proving anything, and could guess a short secret offline
status: fixed
release: 0.3.0
---

# A stranger got the server's proof before proving anything, and could guess a short secret offline

**Found by** the independent review of the code, run by a model.

**Cause.** The server proved first, to save a round trip.

**Fix.** The caller proves first, and a refused one gets zeros, from which it can still name the cause. Whoever poses as a server gets a caller's proof, so a secret under 32 bytes is stretched
with scrypt for the wire. The secret that seals records and names folders is unchanged.

**Cost.** One more round trip for each connection, and 50 ms for each process of a cluster with a short secret.

**Tests.** `test_a_stranger_gets_at_most_a_challenge` in `tests/wire/test_hostile.py`, and `tests/wire/test_damage.py`.
