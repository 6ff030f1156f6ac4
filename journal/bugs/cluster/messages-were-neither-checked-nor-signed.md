---
summary: Messages between processes had no checksum and no signature, and ranks listened on every interface
status: fixed
release: 0.3.0
replaced: Signing between machines, by [encrypted-records](../../decisions/cluster/encrypted-records.md)
---

# Messages between processes had no checksum and no signature, and ranks listened on every interface

**Found by** the independent review of the manual and the code, run by a model. A bit that passed TCP's weak sum changed planes, frames or voxels in silence.

**Cause.** Only the handshake was protected.

**Fix.** `wire/seal.py`: every head is followed by a digest of its payload and an HMAC over both and the message's number, with a key for each connection and direction.
The digest is SHA-256 between machines and XXH3 on one. It comes before the payload, so that a worker's one read still ends a message and fetches the next head.
A keyed XXH3 would have been faster between machines, but is no signature. The bytes of cached results go without a digest: they are sent from memory that may
be reused meanwhile, and their producer's checksum comes in a signed head. Ranks listen on the address that they chose.

`Connection.send_file` had no caller, and went with its test. The tests that feed a server any bytes now seal them, so that they still reach the parser.

**Cost.** One pass of the digest at each end. SHA-256 does about 1.7 GB/s on a core, and one thread receives a worker's planes, so links above about
10 Gbit/s are no longer filled. The protocol's version is now 2.

**Tests.** `tests/wire/test_damage.py`, and `test_ranks_use_the_fastest_network_or_the_named_one` in `tests/cluster/test_ranks.py`.
