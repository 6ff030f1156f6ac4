---
summary: Between machines the whole stream travels as AES-GCM records, cached results too
status: stands
release: 0.4.0
---

# Encrypt the stream in records, not each message

## The problem

Messages between machines were signed with SHA-256 and an HMAC, but anyone on the network could read a sample. SHA-256 was also the slowest part of a transfer.

## Options

One core of a busy machine, `cryptography` 51. Both ways of calling AES-GCM release the interpreter's lock.

| Call | 64 B | 16 KiB | 256 KiB |
|---|---|---|---|
| SHA-256 | 0.7 µs | 1.0 GB/s | 1.1 GB/s |
| AES-GCM through `Cipher`, in parts | 10.3 µs | 1.3 GB/s | 6.1 GB/s |
| **`AESGCM.encrypt_into`** | 1.4 µs | 4.6 GB/s | 7.1 GB/s |

| Design | Outcome |
|---|---|
| One tag for each message, in place of the mark | Not built. The mark comes first, so every queued plane would need an encrypted copy, which `--memory` doesn't plan for |
| Decrypting in the array that received the bytes | Tried: the library refuses buffers that overlap |
| TLS | Not built. Python 3.11's `ssl` has no pre-shared keys, so every cluster would need certificates |
| **Records of up to 256 KiB beneath the frames** | Memory is bounded, heads are hidden too, and no unverified byte is used |

There are five users of a connection: blocking, coroutines, an event loop's protocol, the workers' links and the cache's links. A seal now has `send` and `receive` with the
meaning of `sendmsg` and `recvmsg_into`, so their loops stayed as they were. A record's bytes count as sent only once all of it has gone.

## Result

`python -m benchmarks.wire`, as between machines, one run each on a busy machine:

| | Signed | Encrypted |
|---|---|---|
| CPU time of a 512 KiB message, both ends | 1.52 ms | 0.62 ms |
| Of 4 MiB | 11.1 ms | 3.8 ms |
| A remote hit of 16 KiB | 1.10 ms | 1.28 ms |
| Of 512 KiB | 1.51 ms | 2.25 ms |
| Of 4 MiB | 3.97 ms | 4.30 ms |

Cached results had no digest before, so they alone became slower. They are encrypted all the same: they are the user's data, and the medians stay within the deadline.
A hit that comes late is a miss, as always.

Connections on one machine keep their digests and need no copy. Nodes there don't import the library either, which takes 8 MB a process, 6 of them shared. The cache's client imports it as it connects, or its first
lookup would pay for that. Importing it with the client's module put it into every worker, and three tests of the least memory failed.
