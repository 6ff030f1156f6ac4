"""The plane stage of an iteration: the z transform, the exchange and each plane's normal operator.

The planes that are computed for an iteration take one of two routes:

- **Streamed.** They are planned early and sent by the step that makes them, before its sum, and
  answers are taken in as they come. This is for cached solves over sockets that have the room.
- **Stacked.** They are made in a stack in memory or on disk, which goes through the exchange in
  groups after that sum. An offloaded solve fills it within the step, to read its state only once.

`Misses` are whole planes in the exact solve and `CodedMisses` with the cache.
"""

import math
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor, Future
from contextlib import AbstractContextManager, nullcontext, suppress
from functools import partial
from typing import Any

import numpy as np

from nearhit.backends.cpu.entries import Entries
from nearhit.backends.cpu.stream_room import Limits, StreamRoom
from nearhit.backends.cpu.trends import ANSWERS, INPUTS, Guesses
from nearhit.backends.host.node_planes import NodePlanes
from nearhit.backends.host.node_rows import NodeRows
from nearhit.cache.local.codes import Codes, Damaged, Port, code_bytes, slots_of, spread, squeeze
from nearhit.cache.policy.rounding import Bits
from nearhit.cache.split import owed
from nearhit.cache.turns.planner import Plan
from nearhit.engine.budget import PLANE_SLOTS, STREAMED_COPIES
from nearhit.lamino.operators.planes import from_pieces, piece_width, to_pieces
from nearhit.lamino.scratch import scratch
from nearhit.parallel import threads_of
from nearhit.spans import length
from nearhit.state.offload.rows import Visits
from nearhit.team.exchange import Spread
from nearhit.team.groups import MOST_UNGROUPED
from nearhit.team.packing import Packing
from nearhit.team.socket_exchange import SocketExchange, at
from nearhit.team.stacks import InMemory, OnDisk, Stack
from nearhit.team.trip import Layout, Waves

_LEAST_MESSAGE = 128 << 10
_SAMPLED_ROWS = 8  # a plane's peak is sought in one of so many, which differ from plane to plane
_SMALL_BITS = 8
_SMALL_FROM_MOMENTUM = 0.8
"""Such answers are convolved in 16 bits, which loses less than floats do of a whole plane."""

Lines = Callable[[slice], Any]
"""Gives some rows of the input as the z transform takes them."""


def rice(bits: int, width: int) -> Packing:
    """For stepped codes in rows of `width` values."""
    return Packing(
        partial(squeeze, bits=bits, width=width), partial(spread, bits=bits, width=width)
    )


class Misses:
    """Some planes of one input, on their way to their owners and back."""

    def __init__(
        self,
        local: NodeRows,
        node: NodePlanes,
        planes: np.ndarray | None = None,
        owing: dict[int, np.ndarray] | None = None,
    ) -> None:
        g = local.geometry
        self._local, self._node, self.trip = local, node, None
        self.planes = np.arange(g.convolved_planes) if planes is None else planes
        self._owners = local.partition.owner_of(self.planes)
        self._sent = self._answered = Layout(local.partition.rows, (2, g.n), np.float32)
        self._unsent: list[tuple[slice, np.ndarray]] = []
        self._limits: Limits | None = None
        self._leaving = deque[tuple[int, list[Future[None]]]]()  # bytes of rows, and their messages
        self._blocks: Iterator[np.ndarray] = iter(())
        self._rows: np.ndarray | None = None  # of a stream, if its answers will take their place
        self.memory = np.empty(0, np.uint8)
        """The bytes of those rows."""
        self.has_begun = self.needs_volume = False
        own = self.planes[self._owners == local.team.rank].tolist()
        self._tables = [table for table in (node.kernels, owing) if table]
        steps = {plane: [table[plane] for table in self._tables] for plane in own}
        is_offloaded = local.store.pager.is_offloaded
        self._on_disk = [plane for plane in own if any(map(is_offloaded, steps[plane]))]
        slots = PLANE_SLOTS * threads_of(node.pool)
        pipeline = partial(local.store.pipeline, [steps[plane] for plane in self._on_disk], slots)
        self._visits = Visits(pipeline, len(self._on_disk))

    answers: Stack
    needs_volume: bool
    """Whether the lines that it is given must have the volume beside `ahead`."""
    trip: Waves | None
    """If they are streamed."""

    @property
    def size(self) -> int:
        """The bytes of the answers, on the node that has the most rows."""
        return self._size_of(self._answered)

    def fit_into(self, room: StreamRoom) -> None:
        """Keep a stream within an offloaded solve's room."""
        sent, threads = self._size_of(self._sent), self._local.store.budget.threads.planes
        owned = int(np.bincount(self._owners).max()) * self._sent.nbytes
        arriving = owned + sent * (self._local.team.size > MOST_UNGROUPED)
        results = 2 * threads * self._answered.nbytes * (self._answered != self._sent)
        self._limits = room.limits(arriving, self.size, results)

    def can_stream(self, room: int) -> bool:
        """Within `room` bytes. It is the same on every node."""
        if self._limits:
            return self._node.is_streaming and self._limits.fits
        copies = STREAMED_COPIES
        copies += self._local.team.size > MOST_UNGROUPED  # one is at the relays
        return self._node.is_streaming and copies * self.size <= room

    def stream(self, spare: Sequence[np.ndarray] = ()) -> None:
        """Collective. Begin to stream. The step then calls `make` for each band in turn.

        The `spare` memory of earlier streams must be free by the time that it does.
        """
        exchange, back, store = self._node.exchange, self._answered, self._local.store
        assert isinstance(exchange, SocketExchange)
        empty = exchange.recycler.empty if store.budget.roomy else np.empty
        shape = len(self.planes), length(self._local.rows)
        if store.is_on_disk or len(self._local.cuts) > 1:
            local = empty((*shape, *back.tail), back.dtype)
        else:
            size = math.prod(shape) * max(self._sent.row_bytes, back.row_bytes)
            fitting = [each for each in spare if len(each) >= size]
            self.memory = fitting[0] if fitting else empty((size,), np.uint8)
            layers = self.memory[:size].reshape(shape[0], size // max(shape[0], 1))
            self._rows, local = (
                layers[:, : shape[1] * way.row_bytes].view(way.dtype).reshape(*shape, *way.tail)
                for way in (self._sent, back)
            )
        self.answers = InMemory(Spread(local, back.spans), self._local.cuts)
        work, target = partial(at, self.planes, self._work), None if back == self._sent else back
        paced = bool(self._limits and self._limits.paced and target)
        self.trip = exchange.start_waves(
            self._owners, self._sent, work, target, list(local), paced, empty
        )
        self._begin()

    def begin_stack(self, room: int) -> None:
        """The same for the stacked route, with `room` bytes in memory. `exchange` then ends it."""
        self.answers = self._new_stack(room)
        self._blocks = self.answers.bands(read=False, write=True)
        self._begin()

    def make(self, rows: slice, lines: Lines, pool: Executor | None) -> None:
        """Thin bands are sent together, since a message costs as much as many kilobytes."""
        shape, dtype = (len(self.planes), length(rows), *self._sent.tail), self._sent.dtype
        block = self._rows if self.trip else next(self._blocks)
        block = np.empty(shape, dtype) if block is None else block
        self._make(rows, lines, block, pool)
        self._rows_left -= length(rows)
        if self.trip:
            self._unsent.append((rows, block))
            waiting = sum(block.nbytes for _, block in self._unsent)
            is_enough = waiting >= _LEAST_MESSAGE * self._local.team.size
            if is_enough if self._rows_left else not self._local.store.is_on_disk:
                self.send_the_rest()
        if not self._rows_left:  # let it finish writing
            next(self._blocks, None)

    def send_the_rest(self) -> None:
        """Call it after an offloaded step, whose bands' memory the owners' work then takes over."""
        if not (self.trip and self._unsent):
            return
        blocks, self._unsent = self._unsent, []
        messages = self.trip.send(blocks)
        if self._limits and self._rows_left:
            self._leaving.append((sum(block.nbytes for _, block in blocks), messages))
            while sum(size for size, _ in self._leaving) > self._limits.backlog:
                for message in self._leaving.popleft()[1]:
                    message.result()

    def exchange(self) -> None:
        """Collective. Once every band of the stack has been made."""
        stack, room = self.answers, self._local.store.budget.exchanges.planes
        target = stack.in_its_place(self._answered) if isinstance(stack, OnDisk) else stack
        with self._local.timed("planes"):
            self._node.stacks.each_plane(stack, self._work, target, self.planes, room)
            self._node.make_way_for_bands()

    def stack(self, lines: Lines, views: Callable[[slice], list[np.ndarray]]) -> Stack:
        """Collective. The whole stacked route. `views` gives what must be in memory for `lines`."""
        self.begin_stack(self._local.store.budget.stack)
        with self._local.timed("forward"):
            for rows in self._local.stream(self._local.cuts, views):
                self.make(rows, lines, self._local.pool)
        self.exchange()
        return self.answers

    def results(self, rows: slice, block: np.ndarray, earlier: Any) -> Any:
        """What the z transform takes, given these rows of the `answers`."""
        return block

    def check(self) -> None:
        """Raises `Damaged` if the `results` were wrong."""

    def _size_of(self, layout: Layout) -> int:
        return len(self.planes) * max(map(length, layout.spans)) * layout.row_bytes

    def _new_stack(self, room: int) -> Stack:
        return self._node.stacks.of_rows(len(self.planes), *self._sent[1:], room)

    def _begin(self) -> None:
        self._rows_left, self.has_begun = length(self._local.rows), True

    def _make(self, rows: slice, lines: Lines, block: np.ndarray, pool: Executor | None) -> None:
        self._local.z.forward(lines(rows), self.planes, block, pool)

    def _work(self, plane: int, source: np.ndarray, target: np.ndarray) -> None:
        if plane not in self._on_disk:
            return self._operate(plane, source, target, [table[plane] for table in self._tables])
        with self._visits.visit(self._on_disk.index(plane), changed=[False, True]) as tables:
            self._operate(plane, source, target, tables)

    def _operate(
        self, plane: int, source: np.ndarray, target: np.ndarray, tables: list[np.ndarray]
    ) -> None:
        """`tables` are the plane's kernel and, with the cache, what its owner owes."""
        self._node.operator.apply(tables[0], source, pool=self._node.pool)


class CodedMisses(Misses):
    """Planes that travel as codes. With `stepped` errors, as in `Plan`, the bits are only room."""

    def __init__(
        self,
        local: NodeRows,
        node: NodePlanes,
        planes: np.ndarray | None,
        owing: dict[int, np.ndarray],
        bits: Bits,
        stepped: np.ndarray | None,
    ) -> None:
        super().__init__(local, node, planes, owing)
        g = local.geometry
        self._width, self._slots = piece_width(g.n), slots_of(self.planes, g.convolved_planes)
        self._units = None if stepped is None else (stepped * math.sqrt(6) / g.n).astype("f4")
        self._use_bits(bits)
        self.squares = np.zeros((4, g.convolved_planes))
        """For each plane that this node has answered, as `Planner.measure` takes them."""

    def stream(self, spare: Sequence[np.ndarray] = ()) -> None:
        with self._packed():
            super().stream(spare)

    def exchange(self) -> None:
        with self._packed():
            super().exchange()

    def results(self, rows: slice, block: np.ndarray, earlier: Any) -> Port:
        return self._of_rows(ANSWERS, block, rows).reader(earlier)

    def _packed(self) -> AbstractContextManager[None]:
        """Over sockets, the codes' slack stays behind."""
        exchange = self._node.exchange
        if self._units is None or not isinstance(exchange, SocketExchange):
            return nullcontext()
        return exchange.packed(*(rice(bits, self._width) for bits in self._bits))

    def _use_bits(self, bits: Bits) -> None:
        self._bits = bits
        self._sent, self._answered = (
            Layout(self._sent.spans, (code_bytes(self._width, each),), np.uint8) for each in bits
        )

    def _of_rows(self, way: int, block: np.ndarray, rows: slice) -> Codes:
        """The `INPUTS` or `ANSWERS` in some rows of every plane."""
        units = None if self._units is None else self._units[way]
        return Codes(block, self._width, self._bits[way], self._slots, units)

    def _of_plane(self, way: int, array: np.ndarray, plane: int) -> Codes:
        units = None if self._units is None else self._units[way, plane : plane + 1]
        return Codes(array[None], self._width, self._bits[way], units=units)

    def _answer(
        self,
        plane: int,
        source: np.ndarray,
        target: np.ndarray,
        tables: list[np.ndarray],
        *more: Any,
        is_small: bool = False,
    ) -> None:
        """As `owed.answer`, whose arguments from the notes on are the `more`."""
        operator, (kernel, *owing) = self._node.operator, tables

        def convolve(difference: Port, reply: Port) -> None:
            operator.convolve(kernel, (difference, reply), self._node.pool, is_small)

        def apply(pieces: np.ndarray) -> None:
            operator.apply(kernel, whole := from_pieces(pieces))
            to_pieces(whole, pieces)

        operate: owed.Operate = convolve
        if not operator.convolves:
            operate = owed.on_array(apply, scratch("pieces", (len(source), self._width)))
        codes = self._of_plane(INPUTS, source, plane), self._of_plane(ANSWERS, target, plane)
        rows = slice(plane % _SAMPLED_ROWS, None, _SAMPLED_ROWS)
        sent = codes[INPUTS].peak(rows)  # before the answer takes its place
        squares = owed.answer(operate, *codes, owing[0] if owing else None, *more)
        peaks = np.array([sent, codes[ANSWERS].peak(rows)]) * self._local.geometry.n
        self.squares[:, plane] = *squares, *peaks**2 / 6


class NearMisses(CodedMisses):
    """Planes that travel as the changes to their entries, which their ledgers call for."""

    def __init__(self, local: NodeRows, node: NodePlanes, plan: Plan, entries: Entries) -> None:
        super().__init__(local, node, plan.missed, entries.owed, plan.bits, plan.stepped)
        assert plan.turn
        self.plan, self._entries, self._terms = plan, entries, plan.turn.terms()
        self.transient = plan.turn.transient
        self.needs_volume = bool(plan.turn.needs_push[plan.missed].any())
        self._update = entries.held.update(plan.missed, plan.fresh)
        self._dues = entries.dues.update(plan.missed, plan.fresh)
        entries.dues.forget(plan.missed[~plan.turn.keeps_dues[plan.missed]])
        self._turn, self._guesses = plan.turn, None
        if entries.trends and plan.fresh:
            entries.trends.forget()
        if entries.trends and plan.stepped is not None:
            self._guesses = Guesses(entries.trends, plan)
        self.when_busy: list[Callable[[], None]] = []
        """Each plane that this node begins to work on calls one of these, while they last."""

    def begin_stack(self, room: int) -> None:
        self._use_bits(Bits(*[max(self._bits)] * 2))  # the answers take the inputs' place
        super().begin_stack(room)

    def check(self) -> None:
        if self._guesses:
            self._guesses.check()

    def _of_rows(self, way: int, block: np.ndarray, rows: slice) -> Codes:
        codes = super()._of_rows(way, block, rows)
        return self._guesses.of_rows(way, codes, rows) if self._guesses else codes

    def _of_plane(self, way: int, array: np.ndarray, plane: int) -> Codes:
        codes = super()._of_plane(way, array, plane)
        return self._guesses.of_plane(way, codes, plane) if self._guesses else codes

    def _make(self, rows: slice, lines: Lines, block: np.ndarray, pool: Executor | None) -> None:
        entries, origin, codes = self._entries, (0, rows.start), self._of_rows(INPUTS, block, rows)
        dues = self._dues.part(entries.dues_rows[:, rows], origin)
        port: Any = self._update.payer(
            entries.held_rows[:, rows], codes, self._terms, self.needs_volume, origin, dues=dues
        )
        super()._make(rows, lines, port, pool)
        if self._update.damaged.any() or self._dues.damaged.any():
            entries.met_damage = True

    def _operate(
        self, plane: int, source: np.ndarray, target: np.ndarray, tables: list[np.ndarray]
    ) -> None:
        with suppress(IndexError):
            self.when_busy.pop()()
        more = self._entries.notes[plane], self.plan.fresh, self._turn.repayment(plane)
        is_small = self._bits.answers <= _SMALL_BITS and not self.plan.fresh
        is_small &= self._turn.momenta.now >= _SMALL_FROM_MOMENTUM
        try:
            self._answer(plane, source, target, tables, *more, is_small=is_small)
        except Damaged:  # the answer lacks only what an earlier one's rounding lost
            self._entries.met_damage = True
        self.check()
