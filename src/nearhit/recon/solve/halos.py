"""Swapping boundary rows with the two neighbouring nodes, for TV."""

from concurrent.futures import Future

from nearhit.lamino.solver import tv
from nearhit.lamino.solver.fista import Fista
from nearhit.recon.solve.workspace import Workspace

_AHEAD, _VOLUME, _DUAL = _PARTS = range(3)


class HaloSwap:
    """One iteration's swap. Collective.

    The rows that the gradient step won't change are sent at once, and travel while planes are made.
    """

    def __init__(self, workspace: Workspace, solve: Fista) -> None:
        self._workspace, self._solve = workspace, solve
        self._call = workspace.mesh.next_call()
        self._sending = self._send(_VOLUME, _DUAL)

    def __call__(self) -> tuple[tv.Halo | None, tv.Halo | None]:
        sending = self._sending + self._send(_AHEAD)
        before, after = (self._receive(self._workspace.mesh.rank + side) for side in (-1, 1))
        for send in sending:
            send.result()
        return before, after

    def _send(self, *parts: int) -> list[Future[None]]:
        workspace, solve, rank = self._workspace, self._solve, self._workspace.mesh.rank

        def send(peer: int, edge: tv.Halo) -> None:
            with workspace.pager.using([edge[part] for part in parts]):
                for part in parts:
                    workspace.mesh.trickle(peer, ("halo", self._call, part), edge[part])

        edges = {rank - 1: solve.halo_after(0), rank + 1: solve.halo_before(len(solve.ahead))}
        return [
            workspace.couriers.submit(send, p, edges[p]) for p in edges if p in workspace.mesh.peers
        ]

    def _receive(self, peer: int) -> tv.Halo | None:
        mesh = self._workspace.mesh
        if peer not in mesh.peers:
            return None
        return tuple(
            mesh.receive_trickle(peer, ("halo", self._call, part))
            .view(like.dtype)
            .reshape(-1, *like.shape[1:])
            for part, like in zip(_PARTS, self._solve.arrays().values(), strict=True)
        )
