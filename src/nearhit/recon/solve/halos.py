"""Swapping boundary rows with the two neighbouring nodes, for TV."""

import numpy as np

from nearhit.lamino.solver.fista import AFTER, BEFORE, Fista
from nearhit.recon.solve.workspace import Workspace


class HaloSwap:
    """One iteration's `fista.Halos`. Collective.

    The first one of an epoch, or after a reset, also gives the solve its copy of the dual's row.
    """

    def __init__(self, workspace: Workspace, solve: Fista) -> None:
        self._mesh = mesh = workspace.mesh
        self.sides = [side for side in (BEFORE, AFTER) if mesh.rank + side in mesh.peers]
        self._tag = ("halo", mesh.next_call(), 0)
        if not solve.has_stepped:
            if AFTER in self.sides:
                with workspace.pager.using([solve.dual[-1:]]):
                    row = solve.dual[-1:].copy()
                self.send(AFTER, row if row.any() else row[:0])
            if BEFORE in self.sides:
                solve.dual_before = self._take(BEFORE, solve.dual[:1])
            self._tag = ("halo", mesh.next_call(), 0)
        self._rows = {
            side: workspace.couriers.submit(self._take, side, solve.ahead[:1])
            for side in self.sides
        }

    def send(self, side: int, row: np.ndarray) -> np.ndarray:
        self._mesh.post(self._mesh.rank + side, self._tag, row)
        return row

    def is_late(self, side: int) -> bool:
        return side in self._rows and not self._rows[side].done()

    def receive(self, side: int) -> np.ndarray:
        return self._rows[side].result()

    def _take(self, side: int, like: np.ndarray) -> np.ndarray:
        """The neighbour's row. An empty message stands for zeros."""
        message = self._mesh.receive(self._mesh.rank + side, self._tag)
        return message.view(like.dtype).reshape(like.shape) if len(message) else np.zeros_like(like)
