---
summary: Each block of a pack has Reed-Solomon parity from ISA-L and PyECLib, which mends any four bad pages
status: stands
release: 0.6.0
---

# Reed-Solomon parity

## The problem

One page of XOR mended one page of a pack, however large. [Two rotten bytes and a lost disk](../../bugs/saves/rot-showed-only-at-a-recovery.md) lost a save.

## The library

Encoding, in GB for each second of one core of a Xeon with AVX-512, with the copies that each library needs. `k+m` is data and parity shards.

| Library | 4 MiB at a time, 128+4 | 512 KiB, 128+4 | 512 KiB, 64+2 | Notes |
|---|---|---|---|---|
| **PyECLib 1.8, on ISA-L** | 0.7 | 2.9 | 3.6 | OpenStack's, BSD. One wheel for every Python, which holds ISA-L. It adds 1 MB to a process, and needs no NumPy, which agents lack |
| reed-solomon-leopard 0.2.1 | 2.1 | 2.3 | 3.3 | Last released in 2024, with a wheel for each Python |
| zfec 1.6 | 0.2 (wall time) | | | GPL |
| The XOR that it replaces | 20 | | | |

We had expected the arithmetic to be the cost. It is the copies: halving the parity gains only a fifth, and 4 MiB at a time is four times as slow as 512 KiB.
So we first gave it one page of each shard at a time. It holds the interpreter's lock throughout, and [that stalled real jobs](#the-cost).

Encoding now calls the ISA-L that PyECLib has loaded, through `ctypes`: one call for each block, with no copy and without the lock. Mending still uses PyECLib, so every test of it checks that the two agree.
Where that file lies is no part of PyECLib's interface, so it is found among the process's mappings.

## The layout

A block of at most 4 MiB is cut into 128 shards, and gets four more. The code mends only shards that are known to be bad, so an index page has a checksum of each.
With one index, it and one page of tiles would be two pages that lose the block, so each parity shard has its own copy. The indexes name their block and are found by searching the end of the file,
so mending needs neither the first page nor the blocks in which the pack was written. The holder mends, which also covers sectors that can't be read. The tiles' checksums still have the last word.

A large pack grows by 3.5%, and the smallest by 32 KiB. `plan` allows 4.7%, which blocks of 2 MiB would need.

## The cost

One thread writes and syncs a pack of 512 MiB, on a disk that takes 2.6 GB/s:

| | Seconds for each GB | Of a core |
|---|---|---|
| XOR | 0.38 | 0.05 |
| Through PyECLib, beside the disk's write | 0.64 | 0.52 |
| The same on a busy machine, where XOR took 0.6 to 0.7 | 1.1 to 1.8 | 0.7 |
| Encoding after the write, also on the busy machine | 1.2 to 1.4 | 0.6 |

We estimated 0.6% of a job for each save, counting only cores, and that was wrong. On 16 real machines with four cores and 1.9 GB of state each, the two iterations after each save took 6 to 8 s in place of 2.1.
With XOR they took 3 to 5 (one run each, which differed in other code too). Our reading is that the worker writes its own copy in those seconds, holding the lock for nearly all of them, while the exchange's threads need it all the time.

Seconds of a core to encode a GB that is not in the cache, on a busy machine whose figures vary by half:

| | Of a core | Of that, holding the lock |
|---|---|---|
| XOR, by the first table | 0.05 | None |
| Through PyECLib | 0.6 to 0.9 | All |
| **One call of ISA-L for each block** | 0.35 to 0.5 | 0.1, for the shards' checksums |
| The same with shards of nine pages, which fall in different sets of the cache | 0.3 to 0.43 | 0.1 |
| The checksums after the call | About 0.15 more | |
| A call for each shard, with its checksum | 0.25 | Less |

The last was not taken, since it must win the lock back 128 times for each block, and a busy solver could then hold a save to a few MB/s. Nine pages would take more disk.
With the one call, a writer was as fast as with XOR on the busy machine's disk: 0.8 to 1.3 s for each GB against 1.0 to 1.2, with one run of 2.3. It has not been run on real machines.

So the parity is still not free. Each of a save's two copies takes 0.3 ns more of a core for each byte, where [the network takes 7 to 11](less-to-redo.md).
Sending the parity to the partner would halve that, for a change of protocol and memory to hold it.

At first the XOR page of 0.5.0's packs was ignored, which was wrong. An independent test, which a model ran, gave such a save one rotten page and took its other disk away: 0.5.0 resumed it, and the new code refused it.
So `state/xor_page.py` still mends one page of such a pack, in memory, and only if the manifest's checksum then matches. It imports NumPy only on meeting one, so other agents stay without it.

At first [scrubs read only the tiles](../../bugs/saves/rot-showed-only-at-a-recovery.md), so the parity could rot unseen.
