---
summary: Each block of a pack has Reed-Solomon parity from PyECLib, which mends any four bad pages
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
So the library gets one page of each shard at a time. It holds the interpreter's lock, which is given up between those calls.

Calling the wheel's ISA-L through `ctypes` would avoid the copies and the lock. It was not built, since where that file lies is no part of PyECLib's interface.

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
| Reed-Solomon, beside the disk's write | 0.64 | 0.52 |
| The same on a busy machine, where XOR took 0.6 to 0.7 | 1.1 to 1.8 | 0.7 |
| Encoding after the write, also on the busy machine | 1.2 to 1.4 | 0.6 |

So the parity is not free: one writer is held to 1.5 GB/s, and a save takes 0.9 ns more of a core for each byte of its two copies. Between our machines
[the network takes 11 ns](less-to-redo.md) and carries at most 215 MB/s. On one machine we estimate 0.6% of a job of 80 iterations for each save.
Sending the parity to the partner would halve that, for a change of protocol and memory to hold it.

Packs of earlier releases load as before, but no longer mend themselves: their XOR page is ignored. The scrub reads only tiles, so rot in the parity goes unnoticed until the pack is replaced.
