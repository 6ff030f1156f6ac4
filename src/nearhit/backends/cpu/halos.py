"""Swapping boundary rows with the two neighbouring nodes, for TV.

With the cache, a row travels as a few bits of difference from the last one. Both nodes add the same
differences to their copies of it, and both use the sum in place of the row. So they agree on TV
across their boundary, and what rounding leaves out is part of the next difference.
"""

from concurrent.futures import Executor, Future

import numpy as np

from nearhit.backends.cpu.fista import AFTER, BEFORE, Fista
from nearhit.backends.host.state import State, in_memory
from nearhit.cache.local.codes import WHOLE, Codes, Table, code_bytes, pass_rows
from nearhit.lamino.scratch import scratch
from nearhit.team.mesh import Mesh

_WIDTHS, _EXTRA_BITS = (8, 10, 12, 16), 3


def halo_bits(plane_bits: int) -> int:
    """A halo's errors all fall on two rows. With only the planes' bits they show as a seam.

    See journal/decisions/iteration/on-many-machines.md.
    """
    enough = (bits for bits in _WIDTHS if bits >= plane_bits + _EXTRA_BITS)
    return next(enough, WHOLE)


class _HeldRow:
    """One row `[1, z, x]` that two nodes hold alike."""

    def __init__(self, state: State) -> None:
        self.table = Table(1, state.shape[2], WHOLE)
        self.kept = np.empty((1, state.shape[1], self.table.row_bytes), np.uint8)


class Halos:
    """One solve's `fista.Halos`. Making it is collective, and gives the solve its `before`."""

    def __init__(self, mesh: Mesh, couriers: Executor, solve: Fista) -> None:
        self._mesh, self._couriers, self._solve = mesh, couriers, solve
        self.sides = [side for side in (BEFORE, AFTER) if 0 <= mesh.rank + side < mesh.size]
        self._own = {side: _HeldRow(solve.state) for side in self.sides}
        self._other = {side: _HeldRow(solve.state) for side in self.sides}
        self._sending: list[Future[None]] = []
        self._copy_dual()

    def begin(self, bits: int) -> None:
        """Collective. Before each step."""
        self._tag, self._bits = ("halo", self._mesh.next_call(), 0), bits
        shape = 1, *self._solve.state.shape[1:]
        self._rows = {
            side: self._couriers.submit(self._take, side, scratch(f"halo{side}", shape))
            for side in self.sides
        }

    def send(self, side: int, row: np.ndarray) -> None:
        message = row
        if self._bits != WHOLE:
            held, n = self._own[side], row.shape[2]
            message = np.empty((*row.shape[:2], code_bytes(n, self._bits)), np.uint8)
            update = held.table.update()
            pass_rows(row, update.sender(held.kept, Codes(message, n, self._bits)), write=True)
            update.check("a boundary row")
        self._sending.append(self._mesh.post(self._mesh.rank + side, self._tag, message))

    def receive(self, side: int) -> np.ndarray:
        return self._rows[side].result()

    def end(self) -> None:
        """After each step. The rows that were sent may then be overwritten."""
        while self._sending:
            self._sending.pop().result()

    def _take(self, side: int, row: np.ndarray) -> np.ndarray:
        message = self._mesh.receive(self._mesh.rank + side, self._tag)
        if self._bits == WHOLE:
            return message.view(np.float32).reshape(row.shape)
        held, codes = self._other[side], message.reshape(*row.shape[:2], -1)
        update = held.table.update()
        reader = Codes(codes, row.shape[2], self._bits).reader()
        pass_rows(row, reader, update.adder(held.kept), write=True)
        update.check("a boundary row")
        return row

    def _copy_dual(self) -> None:
        """An empty message stands for zeros."""
        mesh, state = self._mesh, self._solve.state
        tag = ("halo", mesh.next_call(), 0)
        if AFTER in self.sides:
            with self._solve.domain.store.pager.using([state.dual[-1:]]):
                row = state.dual[-1:].copy()
            mesh.post(mesh.rank + AFTER, tag, row if row.any() else row[:0])
        if BEFORE in self.sides:
            self._solve.before = before = State((1, *state.shape[1:]), in_memory)
            if len(message := mesh.receive(mesh.rank + BEFORE, tag)):
                before.dual[...] = message.view(before.dual.dtype).reshape(before.dual.shape)
