"""One node's rows of one FISTA solve, and the step that advances them."""

import numpy as np

from nearhit.lamino import fista, tv
from nearhit.lamino.survey import tv_threshold
from nearhit.recon.partition import batches, length
from nearhit.recon.share import Share

_WINDOW_SHARE = 16
"""Under a memory limit, TV works on rows that take about this fraction of it."""


class Iterate:
    def __init__(self, share: Share, number: int) -> None:
        self._share, self._number = share, number
        geometry, spec = share.geometry, share.spec
        self.ahead = share.volume(f"ahead{number}")
        """The extrapolated volume, at which the gradient is taken."""
        self.volume = share.volume(f"volume{number}")
        shape = tv.dual_shape(length(share.rows), geometry.nz, geometry.n)
        self.dual = share.pager.array(f"dual{number}", shape, tv.DUAL_DTYPE)
        self._threshold = tv_threshold(
            geometry, spec.survey, share.operator.lipschitz, spec.problem.tv_weights[number]
        )
        most = length(share.rows)
        if share.node.memory:
            row = sum(array[0].nbytes for array in self.arrays().values())
            most = max(share.node.memory // _WINDOW_SHARE // row, 2 * tv.HALO)
        self._windows = batches(length(share.rows), most)

    def arrays(self) -> dict[str, np.ndarray]:
        named = {"ahead": self.ahead, "volume": self.volume, "dual": self.dual}
        return {f"{name}{self._number}": array for name, array in named.items()}

    def step(self, iteration: int, planes: np.ndarray, data_term: np.ndarray) -> np.ndarray:
        """Collective. Takes the planes that `Normal` gave, and returns |step|² and |volume|²."""
        share = self._share
        size = 1 / share.operator.lipschitz
        with share.timed("descend"):
            share.each_tile(
                lambda part, data, rows: share.z.descend(part.swapaxes(0, 1), data, rows, size),
                [planes.swapaxes(0, 1), data_term],
                [self.ahead],
            )
        with share.timed("halo"):
            before, beyond = self._swap_halos()
        sums = np.zeros(2)
        with share.timed("tv"):
            for rows in self._windows:
                last = rows is self._windows[-1]
                after = beyond if last else self._copy(rows.stop)
                following = None if last else self._copy(rows.stop - tv.HALO)
                views = [self.ahead[rows], self.volume[rows], self.dual[rows]]
                with share.pager.using(views, written=views):
                    sums += tv.prox_step(
                        views[0],
                        views[1],
                        views[2],
                        before,
                        after,
                        self._threshold,
                        fista.momentum(iteration),
                        share.spec.problem.nonnegative,
                        share.pool,
                    )
                before = following
        return sums

    def _edge(self, first: int) -> list[np.ndarray]:
        return [array[first : first + tv.HALO] for array in self.arrays().values()]

    def _copy(self, first: int) -> tv.Halo:
        edge = self._edge(first)
        with self._share.pager.using(edge):
            return tuple(part.copy() for part in edge)

    def _swap_halos(self) -> tuple[tv.Halo | None, tv.Halo | None]:
        mesh = self._share.mesh
        call = mesh.next_call()
        edges = {mesh.rank - 1: self._edge(0), mesh.rank + 1: self._edge(len(self.ahead) - tv.HALO)}
        edges = {peer: edge for peer, edge in edges.items() if peer in mesh.peers}
        for peer, edge in edges.items():
            with self._share.pager.using(edge):
                for part, array in enumerate(edge):
                    mesh.send(peer, ("halo", call, part), array)

        def receive(peer: int, part: int) -> np.ndarray:
            like = edges[peer][part]
            return mesh.receive(peer, ("halo", call, part)).view(like.dtype).reshape(like.shape)

        halos = {peer: tuple(receive(peer, part) for part in range(3)) for peer in edges}
        return halos.get(mesh.rank - 1), halos.get(mesh.rank + 1)
