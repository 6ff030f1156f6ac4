"""One node's rows of one FISTA solve, and the step that advances them."""

import numpy as np

from nearhit.lamino import fista, tv
from nearhit.lamino.survey import tv_threshold
from nearhit.recon.partition import length
from nearhit.recon.share import Share
from nearhit.recon.stacks import Stack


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
            before, beyond = self._swap_halos()
        sums = np.zeros(2)
        with share.timed("tv"):
            for rows in share.pager.stream(share.cuts, self._rows):
                last = rows is share.cuts[-1]
                # The next window needs these rows as they were before this one's step.
                following = None if last else tuple(map(np.copy, self._edge(rows.stop - tv.HALO)))
                ahead, volume, dual = self._rows(rows)
                sums += tv.prox_step(
                    ahead,
                    volume,
                    dual,
                    before,
                    beyond if last else tuple(self._edge(rows.stop)),
                    self._threshold,
                    fista.momentum(iteration),
                    share.spec.problem.nonnegative,
                    share.pool,
                )
                before = following
        return sums

    def _rows(self, rows: slice) -> list[np.ndarray]:
        return [array[rows] for array in self.arrays().values()]

    def _edge(self, first: int) -> list[np.ndarray]:
        return self._rows(slice(first, first + tv.HALO))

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
