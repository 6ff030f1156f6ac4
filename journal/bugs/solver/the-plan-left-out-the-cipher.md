---
summary: Between machines a node could exceed `--memory` by the cipher's library
status: fixed
release: 0.4.0
---
# The plan left out the cipher

**Symptom.** Two nodes that encrypt, under the least `--memory` of a 160-column scan (186 MiB), reached 196 MiB of summed resident memory.

**Cause.** `cryptography` adds 8.4 MiB to each of a node's three processes, and the plan had been measured without it.

**Fix.** `MemoryNeeds.with_encryption` adds 27 MiB, for any team with a node that has another address than 127.0.0.1. `plan --nodes` can't know the addresses, and assumes it.
Adding it everywhere was simpler, but would refuse limits that work on one machine.

**Test.** `test_nodes_that_encrypt_count_the_cipher` in `tests/recon/room/test_memory.py`. The tests that take their limit from `plan --nodes` now run encrypted.
