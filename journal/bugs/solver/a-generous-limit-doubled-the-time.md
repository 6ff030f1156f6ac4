---
summary: Any --memory, however large, sent the planes through sockets and doubled the time of an exact solve on one machine
status: fixed
release: 0.6.0
---

# A generous limit doubled the time

**Found by** a model's timing of a 384²×96 exact solve that needs 510 MiB a node: 12 to 15 s with `--memory 3G`, and 7 s without.

**Cause.** A limit changes three things: the allocator returns freed arrays, threads are renewed between phases, and planes cross sockets in place of shared memory, whose pages belong to no one node.
Our first guess was the allocator, since a team of one was as slow as two. But a team of one also used the exchange for sockets, which copies every plane.

Seconds for an iteration on four cores of a busy machine, where runs differ by a third:

| | Two nodes | One node |
|---|---|---|
| No limit | 0.10 to 0.19 | 0.12 to 0.21 |
| No limit, with sockets | 0.24 | |
| `--memory 3G`, before | 0.27 | 0.22 to 0.27 |
| `--memory 3G`, now | 0.14 | 0.16 to 0.19 |

The allocator's part remains: about 1 s more in the kernel, of 23 s of cores.

**Fix.** A node shares memory if its limit has room for all that it then maps, which is the whole team's planes, spectra and tables. So the limit still holds for its resident size. A team of one always does.
The test is against the node's limit and not the job's reservation, since mapping takes no more of the machine.

**What remains.** Between the memory for full speed and that limit, one machine still uses sockets. `plan` names the limit.

**Tests.** `tests/recon/room/test_memory.py` compares the bytes that are sent, and measures the peak at exactly that limit.
