"""A node's piece of a stack of layers, in memory or on disk.

A stack is worked on in two ways: by each node alone, a *band* of its rows at a time, and by the
exchange, a *group* of layers at a time. In memory a band is a view, and there is one group.
"""

from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor

import numpy as np

from nearhit.parallel import parallel_map
from nearhit.state.offload.banded import Banded
from nearhit.team.exchange import Spread

_BRIEF_COPY = 256 << 10
"""Bytes that take less time to copy than to hand the GIL to another thread, as NumPy would."""


class InMemory:
    """A stack whose bands are views of one array."""

    def __init__(self, spread: Spread, cuts: Sequence[slice]) -> None:
        self.spread, self.cuts = spread, cuts
        self.count = len(spread.local)

    def bands(
        self, *, read: bool, write: bool, order: Sequence[int] | None = None
    ) -> Iterator[np.ndarray]:
        cuts = self.cuts if order is None else [self.cuts[band] for band in order]
        return (self.spread.local[:, rows] for rows in cuts)


class OnDisk:
    """A stack whose groups are copied to and from `room`, which the exchange works on."""

    def __init__(self, array: Banded, room: Spread, pool: Executor) -> None:
        self._array, self.room, self._pool = array, room, pool
        self.count, self.cuts, self.bands = array.shape[0], array.cuts, array.bands

    def groups(self, groups: Sequence[np.ndarray], *, read: bool, write: bool) -> Iterator[Spread]:
        """Each group, a rising list of layers, in the first layers of the room."""

        def each(copy: Callable[[np.ndarray, np.ndarray], None]) -> None:
            def copy_layer(place: int) -> None:
                rows = self.room.local[place]
                for piece in pieces[place]:
                    copy(rows[: len(piece)], piece)
                    rows = rows[len(piece) :]

            parallel_map(copy_layer, range(len(pieces)), self._pool)

        for pieces in self._array.layers([g.tolist() for g in groups], read=read, write=write):  # noqa: B007
            if read:
                each(_copy)
            yield self.room
            if write:
                each(lambda room, piece: _copy(piece, room))


def _copy(target: np.ndarray, source: np.ndarray) -> None:
    """Both are contiguous."""
    if target.nbytes < _BRIEF_COPY:
        target.reshape(-1).view(np.uint8).data[:] = source.reshape(-1).view(np.uint8).data
    else:
        target[...] = source


Stack = InMemory | OnDisk
