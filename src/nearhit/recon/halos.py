"""Swapping boundary rows with the two neighbouring nodes, for TV."""

from concurrent.futures import Future

from nearhit.lamino import tv
from nearhit.lamino.fista import Fista
from nearhit.recon.share import Share

_AHEAD, _VOLUME, _DUAL = _PARTS = range(3)


class HaloSwap:
    """One iteration's swap. Collective.

    The rows that the gradient step won't change are sent at once, and travel while planes are made.
    """

    def __init__(self, share: Share, solve: Fista) -> None:
        self._share, self._solve = share, solve
        self._call = share.mesh.next_call()
        self._sending = self._send(_VOLUME, _DUAL)

    def __call__(self) -> tuple[tv.Halo | None, tv.Halo | None]:
        sending = self._sending + self._send(_AHEAD)
        before, after = (self._receive(self._share.mesh.rank + side) for side in (-1, 1))
        for send in sending:
            send.result()
        return before, after

    def _send(self, *parts: int) -> list[Future[None]]:
        share, solve, rank = self._share, self._solve, self._share.mesh.rank

        def send(peer: int, edge: tv.Halo) -> None:
            with share.pager.using([edge[part] for part in parts]):
                for part in parts:
                    share.mesh.trickle(peer, ("halo", self._call, part), edge[part])

        edges = {rank - 1: solve.halo_after(0), rank + 1: solve.halo_before(len(solve.ahead))}
        return [share.couriers.submit(send, p, edges[p]) for p in edges if p in share.mesh.peers]

    def _receive(self, peer: int) -> tv.Halo | None:
        mesh = self._share.mesh
        if peer not in mesh.peers:
            return None
        return tuple(
            mesh.receive_trickle(peer, ("halo", self._call, part))
            .view(like.dtype)
            .reshape(-1, *like.shape[1:])
            for part, like in zip(_PARTS, self._solve.arrays().values(), strict=True)
        )
