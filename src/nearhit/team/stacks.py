"""A node's piece of a stack of layers, in memory or on disk.

A stack is worked on in two ways: by each node alone, a *band* of its rows at a time, and by the
exchange, a *group* of layers at a time. In memory a band is a view, and there is one group.
"""

from collections.abc import Iterable, Iterator, Sequence

import numpy as np

from nearhit.state.offload.banded import Banded
from nearhit.team.exchange import Spread
from nearhit.team.routes import Layout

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

    def retire(self, kept_bands: Iterable[int]) -> None:
        """It keeps its memory."""


class OnDisk:
    """A stack whose `share` on disk, padding included, is alike on every node. See `Banded`."""

    def __init__(self, array: Banded, layout: Layout, share: float) -> None:
        self.layout, self.share, self.count, self.cuts = layout, share, array.shape[0], array.cuts
        self.bands, self.layers, self.retire = array.bands, array.layers, array.retire
        self._array = array

    def in_its_place(self, layout: Layout) -> "OnDisk":
        """An exchange's target, given this as its source. Its last axis may be shorter."""
        return self if layout == self.layout else OnDisk(self._array, layout, self.share)


Stack = InMemory | OnDisk
