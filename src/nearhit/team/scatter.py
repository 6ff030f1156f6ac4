"""Giving every node a long message of the leader's, without more work for a larger team."""

from collections.abc import Sequence

import numpy as np

from nearhit.spans import batches
from nearhit.team.mesh import Mesh

_PART_BYTES = 512 << 10


def share_long(mesh: Mesh, message: bytes, turn: int) -> np.ndarray:
    """Collective. It flows down a binary tree in parts, so every level is busy at once.

    It enters each group of the team once, at that group's first rank.
    The number of this `turn` frees it from the order of the team's other calls.
    """
    size = mesh.share(len(message), int, ("long size", turn, 0))
    whole = np.empty(size, np.uint8) if mesh.rank else np.frombuffer(message, np.uint8)
    own, sending = mesh.groups.own, []
    source, children = _place_among(own, mesh.rank)
    if mesh.rank == own.start:
        source, firsts = _place_among([group.start for group in mesh.groups.all], mesh.rank)
        children = firsts + children
    for part in batches(size, _PART_BYTES):
        tag = "part", turn, part.start
        if mesh.rank:
            whole[part] = mesh.receive(source, tag)
        sending += [mesh.post(child, tag, whole[part]) for child in children]
    for future in sending:
        future.result()
    return whole


def _place_among(ranks: Sequence[int], rank: int) -> tuple[int, list[int]]:
    """The parent and the children of a rank, in a binary tree of these."""
    place = ranks.index(rank)
    return ranks[(place - 1) // 2], [*ranks[2 * place + 1 : 2 * place + 3]]
