"""For how long each node's link has kept messages on their way, and how much of them it has lost.

See journal/decisions/iteration/slow-machines.md.

A slow link makes other nodes late too, but only its own connections are slow. The kernel counts
their time, so a worker that lacks a core doesn't pass for one.
"""

from collections.abc import Mapping

import numpy as np

from nearhit.team.mesh import Mesh


class Transit:
    """One node's measurements, which are to be summed over the team."""

    def __init__(self, mesh: Mesh) -> None:
        self._mesh, self._before = mesh, dict[int, np.ndarray]()
        self.take()

    def take(self) -> np.ndarray:
        """Since the last call: `[seconds or share of bytes lost, sending or receiving, node]`."""
        mesh, seconds, lost = self._mesh, {}, {}
        for peer in mesh.groups.partners:
            if box := mesh.bulk.outboxes.get(peer):
                now = np.array([box.seconds_in_transit(), *box.bytes_and_repeats()])
                seconds[peer], *counts = now - self._before.get(peer, 0)
                self._before[peer], lost[peer] = now, share_lost(*counts)
        return np.array([share_out(each, mesh.rank, mesh.size) for each in (seconds, lost)])


def share_lost(repeats: float, sent: float, repeated: float, needless: float) -> float:
    """Of the bytes `sent`. A peer that is late to acknowledge gets `needless` repeats."""
    return repeated / max(sent, 1) * max(1 - needless / max(repeats, 1), 0)


def time_links(mesh: Mesh, size: int) -> np.ndarray:
    """Collective. Each node's seconds to swap `size` bytes with each of its two neighbours."""
    tag, sides = ("link test", mesh.next_call(), 0), [(mesh.rank + n) % mesh.size for n in (-1, 1)]
    boxes, seconds = [mesh.bulk.open_outbox(peer) for peer in sides], np.zeros((2, mesh.size))
    before = [box.seconds_in_transit() for box in boxes]
    mesh.barrier()
    for peer in sides:
        mesh.post(peer, tag, np.zeros(size, np.uint8))
    for peer in sides:
        mesh.receive(peer, tag)
    mesh.barrier()
    seconds[:, mesh.rank] = np.subtract([box.seconds_in_transit() for box in boxes], before)
    down, up = mesh.allreduce(seconds)
    sending, receiving = np.minimum(down, up), np.minimum(np.roll(down, -1), np.roll(up, 1))
    return np.asarray(np.maximum(sending, receiving))


def share_out(seconds: Mapping[int, float], rank: int, nodes: int) -> np.ndarray:
    """Whose links took the `seconds` of this rank's connections: `[sending or receiving, node]`.

    What most of them took is due to its own link, and the rest to each peer's. A peer has about as
    many partners as this node, so the sum over them is their mean.
    """
    shares = np.zeros((2, nodes))
    if seconds:
        each = np.array([*seconds.values()])
        shares[0, rank] = own = np.sort(each)[(len(each) - 1) // 2]
        shares[1, list(seconds)] = (each - own).clip(0) / len(each)
    return shares
