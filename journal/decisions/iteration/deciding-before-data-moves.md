---
summary: Decide on hits from sketches, before any plane is made
status: stands
release: 0.1.0
replaced: Its routes, by [one-path](one-path.md)
---

# Deciding before data moves

## The problem

In the plain design a plane's owner looks the whole plane up. By then the z transform and the first
exchange are paid for, and the second follows. At the [baseline](../solver/baseline.md) those were three quarters
of the job, and the cache made it slower.

## The two designs

**Plain** (`experiments/iteration/plain_design.py`): exchange, then `op.wrap` around the convolution.

**Split**: the key is a real linear sketch indexed by global (y, x), so it commutes with the z
transform. Each node sketches its own rows, one small sum decides every plane, and each node keeps its
own rows of every result. All nodes verify their pieces and vote.

`python -m experiments.iteration.plain_design SCAN 128 8 0`: a 512²×128 chip, plain least squares, 8 nodes on an
idle 32-core AMD EPYC (Zen 3) virtual machine. Seconds, three runs each, without starting the nodes:

| Exchange | Exact | Plain | Split |
|---|---|---|---|
| Shared memory | 8.6, 8.2, 7.6 | 10.0, 9.6, 9.3 | 6.1, 6.5, 6.1 |
| Loopback sockets | 13.3, 12.0, 12.0 | 14.3, 13.9, 15.2 | 8.6, 8.9, 10.5 |

Split had 69% hits and 0.34% drift. Plain had 1 to 2%: a key, a copy and a blend of a whole plane cost
about what its convolution does, so the cost rule stepped aside. Its extra time includes a norm and
a copy of each plane that the experiment adds. We didn't run it between machines, where a hit would
still skip none of the traffic.

Split won. Between 8 machines it gave 2.4×, since traffic falls with the misses. It costs two things
that the plain design had:

- No hit crosses nodes in `recon`, because every node already holds its own piece.
- Pieces are cut by the team's rows, so they are of no use after a recovery.

## Updating the adjoint from the misses alone

A hit leaves its plane unchanged ([hits left in place](hits-left-in-place.md)), so the gradient could
be kept and updated by the missed planes' changes. That needs another volume and a copy of the old
planes. `experiments/iteration/incremental_adjoint.py`, nanoseconds a voxel on one core of a busy machine, best of 9:

| Volume | FFT of all planes | Update, 20% missed | 35% missed |
|---|---|---|---|
| 512²×128 | 2.6 | 2.3 | 3.8 |
| 1024²×256 | 2.7 | 3.5 | 5.6 |
| 2048³ | 2.4 | 12 | 20 |

The idea assumed that the z transform is a matrix product. It became an FFT, whose cost hardly depends
on the planes, so the update lost.

## Balancing the misses

Misses bunch in the low planes. Planes that the busiest of 8 nodes computes in an iteration, from the
hits of a 512²×128 run:

| Planes dealt out | Busiest node |
|---|---|
| In blocks | 12.8 |
| Interleaved | 7.2 |
| Evenly among the misses | 5.6 |

On one machine the kernels are shared, so misses are dealt evenly. Between machines a plane would have
to take its kernel along, which adds half of its size or more, so owners stay interleaved.

## Why the ratio on one machine is so far from 2×

We expected hits to be the lever, and made the exact path fast first, as the rule is. That took away
most of what a hit can skip. In a plain least-squares run at 512²×128, the exact job took 8.9 s, of
which 5.1 s were the forward transform and the convolutions. With 70% hits those fell to 1.9 s, and
keys, checksums and votes added 1.2 s. The other 3.8 s (starting, set-up, the gradient step, TV,
writing) is the same in both. Even free hits would give 1.6× at that hit rate, and FISTA's stability
[bounds the hit rate](../reuse/why-hits-stop-near-two-thirds.md).

For the same reason a sweep of four weights takes 3.3 to 3.5 times one: only the set-up is shared, and
it is small.
