"""Swapping boundary rows with the two neighbouring nodes, for TV."""

from concurrent.futures import Executor

import numpy as np

from nearhit.lamino.solver.fista import AFTER, BEFORE, Fista
from nearhit.recon.comm.detours import Detours
from nearhit.recon.comm.mesh import Mesh, Tag
from nearhit.recon.solve.seam import Seam, halo_bits


class Neighbours:
    """A node's halos for one epoch, and the seams that it holds for each solve."""

    def __init__(self, mesh: Mesh, couriers: Executor) -> None:
        self.mesh, self.couriers = mesh, couriers
        self.sides = [side for side in (BEFORE, AFTER) if mesh.rank + side in mesh.peers]
        self.seams: dict[int, dict[int, Seam]] = {}
        """By the solve's number, then by side."""
        self.detours = Detours(mesh, couriers)
        self._has_chosen = mesh.shortcut is not None  # nodes that share memory have no slow pairs
        mesh.on("damaged halo", self._send_whole)

    def swap(self, solve: Fista, number: int, plane_bits: int | None) -> "HaloSwap":
        """Collective. For the solve's next step. Rows travel as differences if planes do.

        The first of an epoch, or after a reset, also gives the solve its copy of the dual's row.
        """
        shape, bits = solve.ahead.shape[1:], halo_bits(plane_bits)
        if not solve.has_stepped:
            self._copy_dual(solve)
        elif not (bits or self._has_chosen):  # a first step is never rounded, so it tells nothing
            with solve.domain.timed("halo"):
                self.detours.choose(solve.ahead[0].nbytes)
            self._has_chosen = True
        if not (bits and solve.has_stepped):
            self.seams.pop(number, None)
        if bits and number not in self.seams:
            self.seams[number] = {side: Seam(side, *shape) for side in self.sides}
        return HaloSwap(self, number, shape, bits)

    def _copy_dual(self, solve: Fista) -> None:
        """An empty message stands for zeros."""
        mesh = self.mesh
        tag = ("halo", mesh.next_call(), 0)
        if AFTER in self.sides:
            with solve.domain.holding([solve.dual[-1:]]):
                row = solve.dual[-1:].copy()
            mesh.post(mesh.rank + AFTER, tag, row if row.any() else row[:0])
        if BEFORE in self.sides:
            solve.dual_before = np.zeros_like(solve.dual[:1])
            if len(message := mesh.receive(mesh.rank + BEFORE, tag)):
                solve.dual_before = message.view(solve.dual.dtype).reshape(solve.dual_before.shape)

    def _send_whole(self, peer: int, tag: Tag) -> None:
        """The row stays as it is until the peer has finished its step, as a sum ends each one."""
        row = self.seams[tag[2]][peer - self.mesh.rank].own.values
        self.mesh.post(peer, ("halo", tag[1], 1), row)


class HaloSwap:
    """One step's `fista.Halos`."""

    def __init__(
        self, neighbours: Neighbours, number: int, shape: tuple[int, ...], bits: int
    ) -> None:
        self._mesh, self._detours, self.sides = (
            neighbours.mesh,
            neighbours.detours,
            neighbours.sides,
        )
        self._call, self._number = self._mesh.next_call(), number
        self._shape, self._seams, self._bits = shape, neighbours.seams.get(number, {}), bits
        self._rows = {side: neighbours.couriers.submit(self._take, side) for side in self.sides}

    def send(self, side: int, row: np.ndarray) -> np.ndarray:
        message = row
        if seam := self._seams.get(side):
            message, row = seam.own.follow(row, self._bits), seam.own.values
        self._detours.post(self._mesh.rank + side, self._call, message)
        return row

    def is_late(self, side: int) -> bool:
        return side in self._rows and not self._rows[side].done()

    def receive(self, side: int) -> np.ndarray:
        return self._rows[side].result()

    def _take(self, side: int) -> np.ndarray:
        mesh, peer = self._mesh, self._mesh.rank + side
        message = self._detours.receive(peer, self._call)
        if not (seam := self._seams.get(side)):
            return message.view(np.float32).reshape(1, *self._shape)
        if not seam.other.take(message, self._bits):
            mesh.post(peer, ("damaged halo", self._call, self._number))
            seam.other.take(mesh.receive(peer, ("halo", self._call, 1)), self._bits)
        return seam.rows
