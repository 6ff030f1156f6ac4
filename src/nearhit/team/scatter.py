"""Giving every node a long message of the leader's, without more work for a larger team."""

import numpy as np

from nearhit.spans import batches
from nearhit.team import tree
from nearhit.team.mesh import Mesh

_PART_BYTES = 512 << 10


def share_long(mesh: Mesh, message: bytes, turn: int) -> np.ndarray:
    """Collective. It flows down a binary tree in parts, so every level is busy at once.

    The number of this `turn` frees it from the order of the team's other calls.
    """
    size = mesh.share(len(message), int, ("long size", turn, 0))
    whole = np.empty(size, np.uint8) if mesh.rank else np.frombuffer(message, np.uint8)
    sending = []
    for part in batches(size, _PART_BYTES):
        tag = "part", turn, part.start
        if mesh.rank:
            whole[part] = mesh.receive((mesh.rank - 1) // 2, tag)
        children = tree.children(mesh.rank, mesh.size, fan_out=2)
        sending += [mesh.post(child, tag, whole[part]) for child in children]
    for future in sending:
        future.result()
    return whole
