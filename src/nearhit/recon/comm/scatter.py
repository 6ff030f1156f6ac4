"""Giving every node a long message of the leader's, without more work for a larger team."""

import numpy as np

from nearhit.recon.comm.mesh import Mesh
from nearhit.recon.partition import split


def share_long(mesh: Mesh, message: bytes) -> np.ndarray:
    """Collective. Rank 0 sends each rank a part of its bytes, which that rank sends to the rest."""
    call, size = mesh.next_call(), mesh.share(len(message), int)
    parts = split(size, mesh.size)
    whole = np.empty(size, np.uint8) if mesh.rank else np.frombuffer(message, np.uint8)
    others = sorted(mesh.peers, key=lambda peer: (peer - mesh.rank) % mesh.size)
    if mesh.rank:
        whole[parts[mesh.rank]] = mesh.receive(0, ("part", call, mesh.rank))
    else:
        for peer in others:
            mesh.post(peer, ("part", call, peer), whole[parts[peer]])
    for peer in filter(None, others):
        mesh.post(peer, ("part", call, mesh.rank), whole[parts[mesh.rank]])
    for peer in others if mesh.rank else ():
        whole[parts[peer]] = mesh.receive(peer, ("part", call, peer))
    return whole
