"""A node's piece of a stack of planes, in memory or on disk.

A stack is worked on in two ways: by each node alone, a *band* of its rows at a time, and by the
exchange, a *group* of planes at a time. In memory a band is a view, and there is one group.
"""

from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor

import numpy as np

from nearhit.parallel import parallel_map
from nearhit.recon.comm.exchange import Spread
from nearhit.recon.partition import batches, length, shifted
from nearhit.state.offload.banded import Banded

_BRIEF_COPY = 256 << 10
"""Bytes that take less time to copy than to hand the GIL to another thread, as NumPy would."""

Group = dict[int, int]
"""Planes in rising order, each with its place in the room that the exchange works on."""


class InMemory:
    """A stack whose bands are views of one array."""

    def __init__(self, spread: Spread, cuts: Sequence[slice]) -> None:
        self.spread, self.cuts = spread, cuts
        self.count = len(spread.local)

    def bands(
        self, *, read: bool, write: bool, only: Sequence[int] | None = None
    ) -> Iterator[np.ndarray]:
        return (self.spread.local[:, band] for band in self.cuts)


class OnDisk:
    """Groups are copied to and from `room`. Each band on disk is one or more whole `cuts`."""

    def __init__(self, array: Banded, cuts: Sequence[slice], room: Spread, pool: Executor) -> None:
        self._array, self.room, self._pool, self.cuts = array, room, pool, cuts
        self.count, self.most = array.shape[0], len(room.local)

    def bands(
        self, *, read: bool, write: bool, only: Sequence[int] | None = None
    ) -> Iterator[np.ndarray]:
        """With `only`, the caller uses no other planes."""
        for number, band in enumerate(self._array.bands(read=read, write=write, only=only)):
            yield from self._cut(number, band, self.cuts)

    def longer_cuts(self, most: int) -> list[slice]:
        """Ranges of up to `most` rows, for a pass that has room for more than `cuts`."""
        bands = self._array.cuts
        return [shifted(part, band.start) for band in bands for part in batches(length(band), most)]

    def fill(self, cuts: Sequence[slice], only: Sequence[int] | None) -> Iterator[np.ndarray]:
        """As `bands` that only writes, in these `longer_cuts`."""
        for number, band in enumerate(self._array.bands(read=False, write=True, only=only)):
            yield from self._cut(number, band, cuts)

    def groups(self, groups: Sequence[Group], *, read: bool, write: bool) -> Iterator[Spread]:
        def each(copy: Callable[..., None]) -> None:
            rooms = [self.room.local[place] for place in group.values()]
            planes = zip(group, pieces, rooms, strict=True)
            parallel_map(lambda plane: copy(*plane), planes, self._pool)

        layers = self._array.layers([list(group) for group in groups], read=read, write=write)
        for pieces, group in zip(layers, groups, strict=True):  # noqa: B007
            if read:
                each(self._load)
            yield self.room
            if write:
                each(self._store)

    def _cut(self, number: int, band: np.ndarray, cuts: Sequence[slice]) -> list[np.ndarray]:
        rows = self._array.cuts[number]
        inside = (cut for cut in cuts if rows.start <= cut.start < rows.stop)
        return [band[:, shifted(cut, -rows.start)] for cut in inside]

    def _load(self, plane: int, pieces: list[np.ndarray], room: np.ndarray) -> None:
        for rows, piece in zip(self._array.cuts, pieces, strict=True):
            _copy(room[rows], piece)

    def _store(self, plane: int, pieces: list[np.ndarray], room: np.ndarray) -> None:
        for rows, piece in zip(self._array.cuts, pieces, strict=True):
            _copy(piece, room[rows])


def _copy(target: np.ndarray, source: np.ndarray) -> None:
    """Both are contiguous."""
    if target.nbytes < _BRIEF_COPY:
        target.reshape(-1).view(np.uint8).data[:] = source.reshape(-1).view(np.uint8).data
    else:
        target[...] = source


Stack = InMemory | OnDisk
