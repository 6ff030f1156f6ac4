"""The engine's `OffloadedPasses`: one pass over the disk, and one over the planes, an iteration.

The pass reads the state and the gradient, and adds the answers to that. TV takes the gradient step
on its way, and leaves each band's step in the cache, from where its rounded planes are made.
"""

import weakref
from collections.abc import Iterator
from concurrent.futures import Executor
from functools import partial
from typing import Any

import numpy as np
import xxhash

from nearhit.backends.cpu.fista import Fista, Steps
from nearhit.backends.cpu.halos import unit_for
from nearhit.backends.cpu.misses import CodedMisses, Lines
from nearhit.backends.cpu.passes import Stepper, results_of
from nearhit.backends.cpu.stream_room import StreamRoom
from nearhit.backends.cpu.sweep import Band, Gradient
from nearhit.backends.cpu.trends import INPUTS
from nearhit.backends.host.arrays import SolveArrays
from nearhit.backends.host.node_planes import NodePlanes
from nearhit.backends.host.node_rows import NodeRows
from nearhit.cache.local.codes import TREND, Damaged, Table, slots_of
from nearhit.cache.policy.rounding import WHOLE, Bits
from nearhit.engine.backend import Rounding, Sums
from nearhit.engine.budget import ANY_ROOM, REMAINDER_SLOTS
from nearhit.engine.form import Form
from nearhit.lamino.operators.planes import piece_width
from nearhit.lamino.scratch import scratch
from nearhit.parallel import parallel_map
from nearhit.spans import shifted
from nearhit.team.exchange import turns_of
from nearhit.team.stacks import Stack


class Offloaded:
    """`room` is the memory for streamed planes, and `stack` for stacked ones."""

    def __init__(self, stepper: Stepper, room: int, stack: int) -> None:
        self._stepper, self._local, self._planes = stepper, stepper.local, stepper.planes
        self._room, self._stack, self._stream_room = room, stack, StreamRoom(room)
        declared, table = SolveArrays(self._local.geometry), self._planes.exchange.table
        local, planes = self._local, self._planes
        self.crosses_links = planes.is_streaming and not planes.has_fast_links
        self.carries = local.store.budget.form is Form.CARRIED_STEPS
        self.notes = table(declared.notes, ANY_ROOM)
        self.gradient = local.allocate(declared.offloaded_gradient)
        self._checksums = [0] * local.store.pager.rows_in_memory(self.gradient)
        """Of the gradient's rows in memory, as the last step left them. The pager has the rest."""
        self.lost = Table(
            count := local.geometry.convolved_planes, piece_width(local.geometry.n), TREND
        )
        self.remainders = [local.allocate(declared.remainders)] if self.carries else []
        self.owed = table(declared.owed) if self.carries else {}
        self.met_damage, self._squares = False, np.zeros((4, count))
        note = partial(setattr, weakref.proxy(self), "met_damage", True)
        local.store.pager.forgive([*self.remainders, *self.owed.values()], note)
        self._made: _Planes | None = None  # by the last step
        self._used: _Planes | None = None  # by the coming one

    def convolve(self) -> None:
        self._stepper.await_turn()
        made, self._made = self._made, None
        self._used = made or self._new(Rounding(Bits(WHOLE, WHOLE)))
        if not made:
            self._stepper.compute(self._used, self._stack)
        elif made.trip:
            self._stepper.finish(made)
            self._planes.make_way_for_bands()
        else:
            made.exchange()
        self._squares = self._used.squares

    def is_sound(self) -> bool:
        return all(parallel_map(self._is_sound, range(len(self._checksums)), self._local.pool))

    def refresh(self) -> None:
        self._used = None
        self.drain()
        self.convolve()

    def step(self, done: int, shortening: float, coming: Rounding | None) -> Sums:
        stepper, used, self._used = self._stepper, self._used, None
        is_change = used and not used.rounding.is_refresh
        gradient = Gradient(
            partial(self._results, [used] if used else [], bool(is_change)),
            None if is_change else stepper.data_term,
            self.gradient,
            kept_bytes=used.size if used and coming else None,  # the last step had better write
            retire=used.answers.retire if used else None,
        )
        unit = unit_for(used.rounding.allowed, self._local.geometry) if used else 0.0
        made = self._made = self._begin(coming, used) if coming else None
        steps = Steps(made.room_for, 1.0, partial(made.follow, stepper.fista)) if made else None
        sums = stepper.step(done, shortening, gradient, unit, None, steps)
        if made:
            made.send_the_rest()
        return sums

    def measure(self) -> tuple[np.ndarray, bool]:
        found, self.met_damage = self.met_damage, False
        return self._squares, found

    def drain(self) -> None:
        self._stepper.finish(self._made)
        self._stepper.fista.catch_up()

    def note_checksums(self, band: Band) -> None:
        """Once the step has added to its rows of the gradient."""
        assert band.total is not None
        for number, row in zip(self._in_memory(band.rows), band.total, strict=False):
            self._checksums[number] = xxhash.xxh3_64_intdigest(row.data)

    def _in_memory(self, rows: slice) -> range:
        return range(len(self._checksums))[rows]

    def _is_sound(self, row: int) -> bool:
        return xxhash.xxh3_64_intdigest(self.gradient[row].data) == self._checksums[row]

    def _results(self, used: list["_Planes"], is_change: bool, order: list[int]) -> Iterator[Any]:
        for band, results in zip(order, results_of(self._local, used, order), strict=True):
            if is_change and not all(map(self._is_sound, self._in_memory(self._local.cuts[band]))):
                raise Damaged("the total of the planes' results did not match its checksum")
            yield results

    def _new(self, rounding: Rounding) -> "_Planes":
        return _Planes(self._local, self._planes, rounding, weakref.proxy(self))

    def _begin(self, rounding: Rounding, used: "_Planes | None") -> "_Planes":
        made = self._new(rounding)
        self._stream_room.note_step(0 if not used else used.size if used.trip else self._stack)
        made.fit_into(self._stream_room)
        if made.can_stream(self._room):
            self._planes.stacks.release()  # the memory plan has room for a stack or a stream
            made.stream()
        else:
            made.begin_stack(self._stack)
        return made


class _Planes(CodedMisses):
    """All planes of a step, or for a refresh those of `ahead`."""

    def __init__(
        self, local: NodeRows, node: NodePlanes, rounding: Rounding, solve: Offloaded
    ) -> None:
        bits = Bits(max(rounding.bits), rounding.bits.answers)  # those must fit their inputs' place
        super().__init__(local, node, None, solve.owed, bits, rounding.stepped)
        self.rounding, self._solve = rounding, solve
        self._update, self._remainders = solve.lost.update(), None
        if rounding.is_refresh:
            solve.lost.forget()
        elif solve.remainders:
            self._remainders = _each_band(local, solve.remainders[0])

    def room_for(self, band: Band) -> np.ndarray | None:
        return None if self.rounding.is_refresh else scratch("steps", band.state.shape)

    def follow(self, fista: Fista, band: Band, steps: np.ndarray | None) -> None:
        self._solve.note_checksums(band)
        values = band.state.ahead if steps is None else steps
        for part in band.parts or [band]:
            self.make(
                part.rows,
                lambda rows: values[shifted(rows, -band.rows.start)],
                fista.pool_for(band),
            )

    def _new_stack(self, room: int) -> Stack:
        order = np.argsort(turns_of(self._owners), kind="stable")  # so a group is one range
        self.planes, self._owners = self.planes[order], self._owners[order]
        self._slots = slots_of(self.planes, len(self.planes))
        return self._node.stacks.rolling(len(self.planes), *self._sent[1:], room)

    def _make(self, rows: slice, lines: Lines, block: np.ndarray, pool: Executor | None) -> None:
        codes = self._of_rows(INPUTS, block, rows)
        port: Any = codes.writer()
        if self._remainders:
            port = self._update.sender(next(self._remainders), codes, (0, rows.start))
        super()._make(rows, lines, port, pool)
        if self._update.damaged.any():
            self._solve.met_damage = True
        if self._remainders and rows == self._local.cuts[-1]:
            next(self._remainders, None)  # lets it finish writing

    def _operate(
        self, plane: int, source: np.ndarray, target: np.ndarray, tables: list[np.ndarray]
    ) -> None:
        more = self._solve.notes[plane], self.rounding.is_refresh, self.rounding.repayment
        try:
            self._answer(plane, source, target, tables, *more)
        except Damaged:  # the answer lacks only what an earlier one's rounding lost
            self._solve.met_damage = True


def _each_band(local: NodeRows, remainders: np.ndarray) -> Iterator[np.ndarray]:
    """Each band's, to be changed, with the planes on the first axis."""
    with local.store.pipeline([[remainders[cut]] for cut in local.cuts], REMAINDER_SLOTS) as bands:
        for number in range(len(local.cuts)):
            yield bands.take(number)[0].swapaxes(0, 1)
            bands.give(number, [True])
