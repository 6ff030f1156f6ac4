---
summary: Timeouts in the kernel, and a handshake of one round trip
status: stands
release: 0.1.0
---

# The transport: kernel timeouts, and a handshake of one round trip

## Timeouts in the kernel

Exchanges and saves move buffers of many megabytes while other threads compute. A Python socket with
a timeout is non-blocking underneath: each call returns what happens to have arrived, and the thread
needs the interpreter lock again for the next piece. `Connection` keeps the socket blocking, receives
with `MSG_WAITALL`, and sets the timeout with `SO_RCVTIMEO`, so a buffer is one call.

| Receiving 32 MB buffers | Alone | Beside a busy Python thread |
|---|---|---|
| Python's timeout | 2.85 GB/s | 0.50 GB/s |
| **The kernel's** | 2.81 GB/s | 0.99 GB/s |

`experiments/cluster/socket_timeouts.py`, over loopback on 32 quiet cores. Alone it makes no difference.

The kernel's timeout has the resolution of its tick, so the cache's 5 ms deadline cannot use it. The
frame format and the handshake are therefore free of I/O, and serve blocking sockets, the event loop
and the cache's own non-blocking links alike.

## The handshake

TLS with a pre-shared key reaches Python only in 3.13, and encryption would rule out `sendfile` and
receiving straight into arrays. So connections are authenticated and not encrypted, and the manual
says so. The client speaks first, which lets its proof travel just ahead of its first frame: one round
trip. The price is that a stranger can obtain the server's proof for nonces it half chose and guess
secrets offline, so generated secrets have 256 bits and given ones at least 16 characters.

## Fuzzing

20,000 damaged and random inputs against each of the two servers ended in answers or a hang-up, never
another exception. The worry had been MessagePack itself: five bytes can announce an array of two
thousand million items. The decoder refuses that without allocating, and a test keeps it so.
