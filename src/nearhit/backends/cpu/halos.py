"""Swapping boundary rows with the two neighbouring nodes, for TV.

With the cache, a row travels as stepped codes of its difference from the last one. Both nodes add
the same differences to their copies of it, and both use the sum in place of the row. So they agree
on TV across their boundary, and what rounding leaves out is part of the next difference.
"""

import math
from concurrent.futures import Executor, Future

import numpy as np

from nearhit.backends.cpu.fista import AFTER, BEFORE, Fista
from nearhit.backends.host.state import State, in_memory
from nearhit.cache.local.codes import (
    TREND,
    WHOLE,
    Codes,
    Table,
    Update,
    code_bytes,
    pass_rows,
    spread,
    squeeze,
)
from nearhit.cache.turns.planner import Plan
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.scratch import scratch
from nearhit.team.mesh import Mesh

_ROOM = 16  # bits
_TREND_FACTORS = np.array([[0.95, 0.95, 0.8]], np.float32)
_SHARE_OF_ERROR = 0.12
"""Of what the answers' rounding adds to each voxel. A halo's errors all fall on two rows, and with
as much they show as a seam. See journal/decisions/iteration/stepped-codes.md."""


def halo_unit(plans: list[Plan], geometry: Geometry) -> float:
    """The step for the boundary rows of an iteration with these plans. Zero keeps them whole."""
    errors = (plan.errors[1, 0] for plan in plans if plan.errors is not None)
    return unit_for(next(errors, 0.0), geometry)


def unit_for(error: float, geometry: Geometry) -> float:
    """The same if each plane's answer may lose this norm."""
    voxels = geometry.n**2 * geometry.nz
    return _SHARE_OF_ERROR * float(error) * math.sqrt(12 * geometry.convolved_planes / voxels)


class _HeldRow:
    """One row `[1, z, x]` that two nodes hold alike, with the trend of its changes."""

    def __init__(self, state: State) -> None:
        _, nz, self._width = state.shape
        self._tables = Table(1, self._width, WHOLE), Table(1, self._width, TREND)
        self.kept, self.trend = (np.empty((1, nz, each.row_bytes), "u1") for each in self._tables)

    def send(self, row: np.ndarray, unit: float) -> np.ndarray:
        """Also changes the row to what the other node will have."""
        codes, update, _ = self._begin(unit)
        pass_rows(row, update.sender(self.kept, codes), write=True)
        update.check("a boundary row")
        return codes.array if codes.bits == WHOLE else squeeze([codes.array], _ROOM, self._width)

    def take(self, message: np.ndarray, unit: float, row: np.ndarray) -> None:
        codes, update, trend = self._begin(unit)
        if codes.bits == WHOLE:
            codes.array.reshape(-1)[:] = message
        else:
            spread(message, [codes.array], _ROOM, self._width)
        pass_rows(row, codes.reader(), update.adder(self.kept), write=True)
        for each in filter(None, (update, trend)):
            each.check("a boundary row")

    def _begin(self, unit: float) -> tuple[Codes, Update, Update | None]:
        """The first difference is the whole row, which no room for steps would hold."""
        rows, trends = self._tables
        bits = _ROOM if rows.versions.any() else WHOLE
        array = np.empty((*self.kept.shape[:2], code_bytes(self._width, bits)), np.uint8)
        if bits == WHOLE:
            return Codes(array, self._width, bits), rows.update(), None
        units, update = np.array([unit], np.float32), trends.update()
        trend = update.trend(self.trend, _TREND_FACTORS, (0, 0))
        return Codes(array, self._width, bits, units=units, trend=trend), rows.update(), update


class Halos:
    """One solve's `fista.Halos`. Making it is collective, and gives the solve its `before`."""

    def __init__(self, mesh: Mesh, couriers: Executor, solve: Fista) -> None:
        self._mesh, self._couriers, self._solve = mesh, couriers, solve
        self.sides = [side for side in (BEFORE, AFTER) if 0 <= mesh.rank + side < mesh.size]
        self._own = {side: _HeldRow(solve.state) for side in self.sides}
        self._other = {side: _HeldRow(solve.state) for side in self.sides}
        self._sending: list[Future[None]] = []
        self._copy_dual()

    def begin(self, unit: float) -> None:
        """Collective. Before each step, whose rows are rounded to this `unit`, unless it is 0."""
        self._tag, self._unit = ("halo", self._mesh.next_call(), 0), unit
        shape = 1, *self._solve.state.shape[1:]
        self._rows = {
            side: self._couriers.submit(self._take, side, scratch(f"halo{side}", shape))
            for side in self.sides
        }

    def send(self, side: int, row: np.ndarray) -> None:
        message = self._own[side].send(row, self._unit) if self._unit else row
        self._sending.append(self._mesh.post(self._mesh.rank + side, self._tag, message))

    def receive(self, side: int) -> np.ndarray:
        return self._rows[side].result()

    def end(self) -> None:
        """After each step. The rows that were sent may then be overwritten."""
        while self._sending:
            self._sending.pop().result()

    def _take(self, side: int, row: np.ndarray) -> np.ndarray:
        message = self._mesh.receive(self._mesh.rank + side, self._tag)
        if not self._unit:
            return message.view(np.float32).reshape(row.shape)
        self._other[side].take(message, self._unit, row)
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
