"""A node's piece of a stack of planes, in memory or on disk.

A stack is worked on in two ways: by each node alone, a *band* of its rows at a time, and by the
exchange, a *group* of planes at a time. In memory these are just views.
"""

from collections.abc import Iterator, Sequence
from concurrent.futures import Executor

import numpy as np

from nearhit.recon.comm.exchange import Spread
from nearhit.state.offload.banded import Banded


class InMemory:
    """A stack whose bands and groups are views of one array."""

    def __init__(self, spread: Spread, cuts: Sequence[slice]) -> None:
        self.spread, self.cuts = spread, cuts
        self.count = self.most = len(spread.local)

    def bands(self, *, read: bool, write: bool) -> Iterator[np.ndarray]:
        return (self.spread.local[:, band] for band in self.cuts)

    def groups(self, groups: Sequence[range], *, read: bool, write: bool) -> Iterator[Spread]:
        return (_part(self.spread, slice(group.start, group.stop)) for group in groups)


class OnDisk:
    """Groups are copied to and from `room`, so none may have more planes than it."""

    def __init__(self, array: Banded, room: Spread, pool: Executor) -> None:
        self._array, self._room, self._pool, self.cuts = array, room, pool, array.cuts
        self.count, self.most = array.shape[0], len(room.local)

    def bands(self, *, read: bool, write: bool) -> Iterator[np.ndarray]:
        yield from self._array.bands(read=read, write=write)

    def groups(self, groups: Sequence[range], *, read: bool, write: bool) -> Iterator[Spread]:
        room = self._room.local
        for copy in self._array.layers(groups, room, self._pool, read=read, write=write):
            yield _part(self._room, slice(len(copy)))


Stack = InMemory | OnDisk


def _part(spread: Spread, planes: slice) -> Spread:
    whole = None if spread.whole is None else spread.whole[planes]
    return Spread(spread.local[planes], spread.spans, whole)
