---
summary: A node that encrypts could exceed its least memory by chance
status: fixed
release: 0.7.0
---

# A node that encrypts could exceed its least memory by chance

**Found by** a run of all tests. `test_nodes_that_encrypt_count_the_cipher` was over its limit by 51 KiB, once in three runs.

**Cause.** At the least memory such a node had only 4.5 to 6.8 MiB to spare in four quiet runs, which is within the scatter of its peak. The next tightest test has 22 MiB. What raised that one peak was not traced.

**Fix.** The plan counts 35 MiB for the cipher, and not 27. The test is unchanged.

**Cost.** Nodes that talk to other machines need 8 MiB more.
