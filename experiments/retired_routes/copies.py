"""Copies of offloaded pieces in other nodes' memory, so that reads need not use the disk.

The disk still gets every write. A copy that is late, lost or changed therefore costs one read of
the disk, and an array's content never depends on another node.

It runs at a86eac3, in `nearhit.state.offload`.
"""

import threading
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from functools import partial
from itertools import count
from typing import NamedTuple, Protocol

from nearhit.state.offload.transfers import MOST_AT_ONCE, Transfer

PIECE_BYTES = 4 << 20
"""The most that has one name, and that one request moves."""
_THREADS = 4
_GOLDEN = 0.6180339887498949
_ARRAY_BITS = 50

_Task = Callable[[threading.Event], None]


class Lender(Protocol):
    """Memory elsewhere that holds named bytes, and may lose them at any time."""

    deadline: float
    """Seconds to wait for each `PIECE_BYTES`, from when they are needed."""

    def holds(self, name: int) -> bool: ...

    def forget(self, names: Iterable[int]) -> None: ...

    def forget_all(self) -> None: ...

    def put(self, payloads: Mapping[int, memoryview], give_up: threading.Event) -> None: ...

    def get(self, buffers: Mapping[int, memoryview], give_up: threading.Event) -> set[int]:
        """The names whose buffers now hold what was last put."""


class Piece(NamedTuple):
    """Bytes of an array that are always moved whole. A layer's pieces all have copies, or none."""

    layer: int
    transfer: Transfer


class Moving:
    """Pieces on their way to or from their copies."""

    def __init__(self, network: ThreadPoolExecutor, tasks: list[_Task], allowance: float) -> None:
        self._give_up, self._allowance = threading.Event(), allowance
        self._futures = [network.submit(task, self._give_up) for task in tasks]

    def result(self) -> None:
        """Wait for them. Those that are late are left to the disk."""
        wait(self._futures, self._allowance)
        self._give_up.set()
        for future in self._futures:
            future.result()


class Copies:
    """Once there is a `lender`, this `share` of the layers of a node's arrays have copies."""

    lender: Lender

    def __init__(self) -> None:
        self.share = 0.0
        self.network = ThreadPoolExecutor(_THREADS, "copies")
        self._arrays = count()

    def set_share(self, share: float) -> None:
        """Only between passes."""
        self.share = share
        if not share:  # writes no longer come by, to say which copies are out of date
            self.lender.forget_all()

    def of_array(self) -> "ArrayCopies":
        return ArrayCopies(self, next(self._arrays) << _ARRAY_BITS)


class ArrayCopies:
    """One array's part of `Copies`. `fetched` counts each layer's bytes that copies supplied."""

    def __init__(self, copies: Copies, first_name: int) -> None:
        self.fetched = Counter[int]()
        self._copies, self._first_name = copies, first_name
        self._lock = threading.Lock()

    @property
    def in_use(self) -> bool:
        """If not, reads and writes needn't come here."""
        return self._copies.share > 0

    def covers(self, layer: int) -> bool:
        return (layer + 0.5) * _GOLDEN % 1 < self._copies.share

    def holds(self, piece: Piece) -> bool:
        return self.covers(piece.layer) and self._copies.lender.holds(self._name(piece))

    def put(
        self, buffer: memoryview, pieces: Sequence[Piece], after: Sequence[Future[None]] = ()
    ) -> Moving:
        """Start replacing the pieces' copies, `after` the reads that fill the buffer."""
        lender = self._copies.lender
        lender.forget(map(self._name, pieces))

        def put(some: list[Piece], give_up: threading.Event) -> None:
            if not any(read.exception() for read in after):
                lender.put(self._views(buffer, some), give_up)

        return self._start([piece for piece in pieces if self.covers(piece.layer)], put)

    def get(
        self,
        buffer: memoryview,
        pieces: Sequence[Piece],
        otherwise: Callable[[list[Transfer]], None],
    ) -> Moving:
        """Start reading the pieces' copies. `otherwise` is called with those that fail."""

        def get(some: list[Piece], give_up: threading.Event) -> None:
            found = self._copies.lender.get(self._views(buffer, some), give_up)
            with self._lock:
                for piece in some:
                    self.fetched[piece.layer] += piece.transfer[2] * (self._name(piece) in found)
            if absent := [piece.transfer for piece in some if self._name(piece) not in found]:
                otherwise(absent)

        return self._start(pieces, get)

    def _start(
        self, pieces: Sequence[Piece], move: Callable[[list[Piece], threading.Event], None]
    ) -> Moving:
        tasks: list[_Task] = [partial(move, some) for some in _requests(pieces)]
        size = sum(piece.transfer[2] for piece in pieces)
        allowance = self._copies.lender.deadline * -(-size // PIECE_BYTES)
        return Moving(self._copies.network, tasks, allowance)

    def _name(self, piece: Piece) -> int:
        return self._first_name + piece.transfer[0]

    def _views(self, buffer: memoryview, pieces: list[Piece]) -> dict[int, memoryview]:
        return {self._name(p): buffer[p.transfer[1] :][: p.transfer[2]] for p in pieces}


def pieces_of(layer: int, offset: int, at: int, size: int) -> list[Piece]:
    """Those of a stretch of one layer, which is at `offset` in the array and `at` in a buffer."""
    return [
        Piece(layer, (offset + done, at + done, min(PIECE_BYTES, size - done)))
        for done in range(0, size, PIECE_BYTES)
    ]


def _requests(pieces: Sequence[Piece]) -> Iterator[list[Piece]]:
    some: list[Piece] = []
    size = 0
    for piece in pieces:
        size += piece.transfer[2]
        if some and (size > PIECE_BYTES or len(some) == MOST_AT_ONCE):
            yield some
            some, size = [], piece.transfer[2]
        some.append(piece)
    if some:
        yield some
