"""One node's rows of one FISTA solve, and the step that advances them."""

from concurrent.futures import Future

import numpy as np

from nearhit.lamino import fista, tv
from nearhit.lamino.survey import tv_threshold
from nearhit.recon.partition import length
from nearhit.recon.share import Share
from nearhit.recon.stacks import Stack

_AHEAD, _VOLUME, _DUAL = _PARTS = range(3)


class Iterate:
    def __init__(self, share: Share, number: int) -> None:
        self._share, self._number = share, number
        geometry, spec = share.geometry, share.spec
        self.ahead = share.volume(f"ahead{number}", offload=not share.budget.cached)
        """The extrapolated volume, at which the gradient is taken."""
        self.volume = share.volume(f"volume{number}")
        shape = tv.dual_shape(length(share.rows), geometry.nz, geometry.n)
        self.dual = share.pager.array(f"dual{number}", shape, tv.DUAL_DTYPE)
        self._threshold = tv_threshold(
            geometry, spec.survey, share.operator.lipschitz, spec.problem.tv_weights[number]
        )

    def arrays(self) -> dict[str, np.ndarray]:
        named = {"ahead": self.ahead, "volume": self.volume, "dual": self.dual}
        return {f"{name}{self._number}": array for name, array in named.items()}

    def begin(self) -> None:
        """Collective. Send the halos that won't change, to travel while the planes are made."""
        self._call = self._share.mesh.next_call()
        self._sending = self._send(_VOLUME, _DUAL)

    def step(self, iteration: int, planes: Stack, data_term: np.ndarray) -> np.ndarray:
        """Collective. Takes the planes that `Normal` gave, and returns |step|² and |volume|²."""
        share = self._share
        size = 1 / share.operator.lipschitz
        with share.timed("descend"):
            share.each_tile(
                lambda part, data, rows: share.z.descend(part, data, rows, size),
                planes,
                [data_term, self.ahead],
                write=False,
            )
        with share.timed("halo"):
            sending = self._sending + self._send(_AHEAD)
            before, beyond = (self._receive(share.mesh.rank + side) for side in (-1, 1))
            for send in sending:
                send.result()
        sums = np.zeros(2)
        with share.timed("tv"):
            for rows in share.pager.stream(share.cuts, self._rows):
                last = rows is share.cuts[-1]
                # The next window needs these rows as they were before this one's step.
                following = None if last else tuple(map(np.copy, self._before(rows.stop)))
                ahead, volume, dual = self._rows(rows)
                sums += tv.prox_step(
                    ahead,
                    volume,
                    dual,
                    before,
                    beyond if last else self._after(rows.stop),
                    self._threshold,
                    fista.momentum(iteration),
                    share.spec.problem.nonnegative,
                    share.pool,
                )
                before = following
        return sums

    def _rows(self, rows: slice) -> list[np.ndarray]:
        return [array[rows] for array in self.arrays().values()]

    def _before(self, row: int) -> tv.Halo:
        return tv.halo_before(*self._rows(slice(row)))

    def _after(self, row: int) -> tv.Halo:
        return tv.halo_after(*self._rows(slice(row, None)))

    def _edges(self) -> dict[int, tv.Halo]:
        """What each neighbour needs of this node's rows."""
        mesh = self._share.mesh
        edges = {mesh.rank - 1: self._after(0), mesh.rank + 1: self._before(len(self.ahead))}
        return {peer: edge for peer, edge in edges.items() if peer in mesh.peers}

    def _send(self, *parts: int) -> list[Future[None]]:
        share, call = self._share, self._call

        def send(peer: int, edge: tv.Halo) -> None:
            with share.pager.using([edge[part] for part in parts]):
                for part in parts:
                    share.mesh.trickle(peer, ("halo", call, part), edge[part])

        return [share.couriers.submit(send, *each) for each in self._edges().items()]

    def _receive(self, peer: int) -> tv.Halo | None:
        mesh = self._share.mesh
        if peer not in mesh.peers:
            return None
        return tuple(
            mesh.receive_trickle(peer, ("halo", self._call, part))
            .view(like.dtype)
            .reshape(-1, *like.shape[1:])
            for part, like in zip(_PARTS, self.arrays().values(), strict=True)
        )
