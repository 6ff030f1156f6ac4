"""Giving every node a long message of the leader's, without more work for a larger team."""

import numpy as np

from nearhit.spans import batches
from nearhit.team import tree
from nearhit.team.mesh import Mesh

_PART_BYTES = 512 << 10


def share_long(mesh: Mesh, message: bytes) -> np.ndarray:
    """Collective. It flows down a binary tree in parts, so every level is busy at once."""
    call, size = mesh.next_call(), mesh.share(len(message), int)
    whole = np.empty(size, np.uint8) if mesh.rank else np.frombuffer(message, np.uint8)
    sending = []
    for part in batches(size, _PART_BYTES):
        tag = "part", call, part.start
        if mesh.rank:
            whole[part] = mesh.receive((mesh.rank - 1) // 2, tag)
        children = tree.children(mesh.rank, mesh.size, fan_out=2)
        sending += [mesh.post(child, tag, whole[part]) for child in children]
    for future in sending:
        future.result()
    return whole
