"""How a trip's rows reach their owners, and the answers come back: the direct way.

A message of rows starts with the range of each of its blocks. Then come the blocks, each with one
layer after another.
"""

import math
import struct
from collections.abc import Iterator, Sequence
from concurrent.futures import Executor, Future
from typing import Any, NamedTuple, Protocol

import numpy as np
from numpy.typing import DTypeLike

from nearhit.parallel import with_help
from nearhit.team.mesh import Mesh
from nearhit.team.packing import NO_HEAD, Packing, packed

ROWS, ANSWER = "rows", "answer"

Block = tuple[slice, Any]
"""A range of a layer's rows, counted from the team's first, and `block[layer]` for those."""


class Layout(NamedTuple):
    """The shape of a layer, and the range of its rows that each node holds."""

    spans: Sequence[slice]
    tail: tuple[int, ...]
    dtype: DTypeLike

    @property
    def shape(self) -> tuple[int, ...]:
        return self.spans[-1].stop, *self.tail

    @property
    def row_bytes(self) -> int:
        return math.prod(self.tail) * np.dtype(self.dtype).itemsize

    @property
    def nbytes(self) -> int:
        return self.spans[-1].stop * self.row_bytes


class Itinerary(NamedTuple):
    """What every node knows of a trip."""

    call: int
    layers: dict[int, list[int]]
    """Of each owner, in the order in which it works on them."""
    sent: Layout
    answered: Layout
    rows_packing: Packing | None
    answers_packing: Packing | None
    packers: Executor | None
    """The threads that help to pack and unpack, if any."""


class Arrivals(NamedTuple):
    """What has reached its end on this node."""

    rows: Sequence[Block] = ()
    """Of this node's own layers, which are numbered from its first."""
    answers: Sequence[tuple[int, np.ndarray]] = ()
    """Layers, each with this node's piece of its result."""


class Route(Protocol):
    """One node's messages in one trip. Any thread may call it, and it never blocks."""

    def send_rows(self, blocks: Sequence[Block]) -> tuple[list[Future[None]], Arrivals]:
        """The blocks are free once the futures are done and the arrivals have been copied."""

    def send_answer(self, layer: int, result: np.ndarray) -> tuple[list[Future[None]], Arrivals]:
        """The `result` of one of this node's layers must stay as it is."""

    def take(self, peer: int, kind: str, number: int, message: np.ndarray) -> Arrivals:
        """Take in a peer's message."""


class DirectRoute:
    """Every node sends to every owner, and every owner answers every node."""

    def __init__(self, mesh: Mesh, trip: Itinerary) -> None:
        self._mesh, self._trip, self._own = mesh, trip, trip.layers.get(mesh.rank, [])
        self._order = in_turn(mesh, mesh.peers)

    def send_rows(self, blocks: Sequence[Block]) -> tuple[list[Future[None]], Arrivals]:
        mesh, trip = self._mesh, self._trip
        head, tag = ranges_of(blocks), (ROWS, trip.call, len(blocks))
        peers, sent = iter([peer for peer in self._order if peer in trip.layers]), []

        def post() -> None:
            for peer in peers:
                pieces = [block[i] for _, block in blocks for i in trip.layers[peer]]
                sent.append(mesh.post(peer, tag, *packed(trip.rows_packing, head, pieces)))

        with_help(post, trip.rows_packing and trip.packers, len(trip.layers) - bool(self._own))
        if not self._own:
            return sent, Arrivals()
        return sent, Arrivals([(rows, [block[i] for i in self._own]) for rows, block in blocks])

    def send_answer(self, layer: int, result: np.ndarray) -> tuple[list[Future[None]], Arrivals]:
        mesh, spans, tag = self._mesh, self._trip.answered.spans, (ANSWER, self._trip.call, layer)
        sent = [
            mesh.post(
                peer, tag, *packed(self._trip.answers_packing, NO_HEAD, [result[spans[peer]]])
            )
            for peer in self._order
        ]
        return sent, self.take(mesh.rank, ANSWER, layer, result[spans[mesh.rank]])

    def take(self, peer: int, kind: str, number: int, message: np.ndarray) -> Arrivals:
        if kind == ANSWER:
            return Arrivals(answers=[(number, message)])
        return Arrivals(list(blocks_in(message, number, len(self._own))))


def in_turn(mesh: Mesh, ranks: Sequence[int]) -> list[int]:
    """Each node starts with the rank after its own, so that they don't all send to one first."""
    return sorted(ranks, key=lambda rank: (rank - mesh.rank - 1) % mesh.size)


def ranges_of(blocks: Sequence[Block]) -> np.ndarray:
    """The start of a message of these blocks."""
    return np.array([end for rows, _ in blocks for end in (rows.start, rows.stop)], np.int64)


def blocks_in(message: np.ndarray, count: int, layers: int) -> Iterator[Block]:
    """The `count` blocks of a message, as `[layer, byte]`."""
    ends, offset = struct.unpack_from(f"{2 * count}q", message.data), 16 * count
    starts, stops = ends[::2], ends[1::2]
    row_bytes = (len(message) - offset) // (sum(stops) - sum(starts))
    for start, stop in zip(starts, stops, strict=True):
        size = (stop - start) * row_bytes
        yield slice(start, stop), message[offset : offset + size].reshape(layers, -1)
        offset += size
