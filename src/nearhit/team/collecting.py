"""Putting an array that is split over all nodes together on a few of them."""

from collections.abc import Sequence

import numpy as np

from nearhit.spans import length, shifted
from nearhit.team.mesh import Mesh, Tag


def collect_at(
    mesh: Mesh, tag: Tag, mine: np.ndarray, shares: Sequence[slice], ranks: range
) -> np.ndarray:
    """Collective. The whole array at `ranks`, and none of it elsewhere.

    In a team of several groups, the last node of each first collects the group's `shares`.
    """
    senders = dict(enumerate(shares))
    if len(groups := mesh.groups.all) > 1:
        own = mesh.groups.own
        in_group = f"{tag[0]} in group", *tag[1:]
        mine = _collect(mesh, in_group, mine, {rank: shares[rank] for rank in own}, own[-1:])
        senders = {g[-1]: slice(shares[g[0]].start, shares[g[-1]].stop) for g in groups}
    return _collect(mesh, tag, mine, senders, ranks)


def _collect(
    mesh: Mesh, tag: Tag, mine: np.ndarray, senders: dict[int, slice], ranks: range
) -> np.ndarray:
    for rank in ranks:
        if rank != mesh.rank and len(mine):
            mesh.post(rank, tag, mine.reshape(-1))
    if mesh.rank not in ranks:
        return mine[:0]
    whole = np.empty((sum(map(length, senders.values())), *mine.shape[1:]), mine.dtype)
    first = min(share.start for share in senders.values())
    for rank, share in senders.items():
        if length(share):
            part = mine if rank == mesh.rank else mesh.receive(rank, tag).view(mine.dtype)
            whole[shifted(share, -first)] = part.reshape(-1, *mine.shape[1:])
    return whole
