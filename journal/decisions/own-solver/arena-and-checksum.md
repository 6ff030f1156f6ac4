---
summary: Each client owns its memory, and verifies as it copies
status: stands
release: 0.1.0
---

# Who owns the arena, and one pass to verify and blend

## The problem

Every hit moves a whole payload, so its cost is memory traffic plus first touches. Three things had
to hold at once: a paused or killed cache process may hold nobody up, a `SIGKILL` may leak no
memory, and the bytes that were verified must be the bytes that are returned.

## Who owns the memory

| Option | Why not |
|---|---|
| One arena for each node, allocated by the cache process | a put would wait for that process |
| One arena for each node, allocated by its clients under a shared lock | a paused client would hold the lock |
| **One nameless file (`memfd`) for each client; the cache process maps it read-only** | chosen |

The first two were ruled out by promise 3 and not built. With the third nobody shares a lock, and
the kernel frees the file when its last holder ends. The price is that a node's memory has to be
divided among its clients, which is done by quotas (`sharing-a-node-among-jobs.md`).

## First touch

Making 256 MB resident, on a 4-core share of a virtual machine (Zen 4), once the host had the pages:

| Memory | Touch | Free |
|---|---|---|
| Shared, small pages | 180 ms | 64 ms |
| Private, huge pages | 13 ms | 1 ms |
| **Shared, one small page touched and then `MADV_COLLAPSE`** | 26 ms | 1–2 ms |

Shared memory gets no huge pages by default (`shmem_enabled=never`), but collapsing works anyway,
provided that the mapping is aligned to 2 MB. The first attempt used Python's unaligned mapping and
got `EINVAL`. Pages that the host has yet to supply cost 1–4 ms/MB whichever way they come, so the
arena is not pre-faulted whole: a thread keeps a little ahead of use, `reserve` asks for more, and
freed space is handed out before fresh space.

Payloads may be scattered over several extents. So any evicted entry makes room for any other, with
no size classes to strand memory in.

## The checksum

xxh3 followed by a blend reads the slot twice, which promise 1 forbids; copying first costs a
further pass. So the checksum is computed from the same registers that are blended. It is built like
xxh3's inner loop (a plain sum, and a sum of products under a changing mask), and the tests flip
every bit of a payload and swap words, stripes, pages and pieces.

**A wrong guess that cost a factor of ten.** The loop was first written once, with 64-byte generic
vectors and `target_clones`. It ran well where it was written. On a machine without AVX-512 a local
4 MB hit took 1.75 ms instead of 0.3, because GCC 12 lowers over-wide vectors through the stack:

| GB/s on one core, from the CPU's cache | Verify | Copy | Blend |
|---|---|---|---|
| 64-byte vectors, AVX-512 | 23 | 23 | 21 |
| 64-byte vectors, AVX2 | 2.6 | 2.3 | 2.3 |
| **Compiled for each width: AVX2** | 43 | 35 | 24 |
| The same, SSE2 | 29 | 26 | 14 |

Stores that bypass the CPU's caches took a blend of 600 pairs of 256 KB from 59 to 46 ms on one busy
core and from 21 to 16 ms on four; on a quiet machine the gain was 5%. They are used for puts, and
for batches of over 16 MB.

## Other arenas on the same machine

They were first read with `pread`, which keeps other clients' pages out of a process's resident
size. But 64 readers of one 512 KB payload then took 4.4 ms each (p50), and the copy had to be
verified in a second pass. Mapping the arena allows the single pass. Together with the faster
checksum and with prefetching, which changed at the same time, that case now takes 0.43 ms.
