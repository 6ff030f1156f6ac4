"""For how long each node's link has kept messages on their way.

See journal/decisions/iteration/slow-machines.md.

Relays pass a slow link's lateness on to other nodes. But only its own connections are slow.
"""

from collections.abc import Mapping

import numpy as np

from nearhit.team.mesh import Mesh


class Transit:
    """One node's measurements, which are to be summed over the team."""

    def __init__(self, mesh: Mesh) -> None:
        self._mesh, self._before = mesh, dict[int, float]()
        self.take()

    def take(self) -> np.ndarray:
        """Each rank's seconds since the last call."""
        mesh, boxes = self._mesh, self._mesh.bulk.outboxes
        now = {p: boxes[p].seconds_in_transit() for p in mesh.groups.partners if p in boxes}
        added = {peer: total - self._before.get(peer, 0.0) for peer, total in now.items()}
        self._before = now
        return share_out(added, mesh.rank, mesh.size)


def share_out(seconds: Mapping[int, float], rank: int, nodes: int) -> np.ndarray:
    """Whose links took the `seconds` of this rank's connections: `[sending or receiving, node]`.

    What most of them took is due to its own link, and the rest to each peer's. A peer has about as
    many partners as this node, so the sum over them is their mean.
    """
    shares = np.zeros((2, nodes))
    if seconds:
        each = np.array([*seconds.values()])
        shares[0, rank] = own = np.median(each)
        shares[1, list(seconds)] = (each - own).clip(0) / len(each)
    return shares
