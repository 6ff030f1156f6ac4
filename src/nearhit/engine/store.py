"""Where one node keeps a solve's arrays."""

from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import TypeVar

import numpy as np
from numpy.typing import DTypeLike

from nearhit.engine.budget import WINDOWS_AHEAD, Budget
from nearhit.spans import batches, length, shifted
from nearhit.state.offload.pager import Pager

Item = TypeVar("Item")


class BandStore:
    """Holds arrays in memory as far as the budget allows, and the rest in files in `folder`.

    A pass goes through them a *band* of rows at a time. In memory there is one band.
    """

    def __init__(self, budget: Budget, folder: Path) -> None:
        self.budget, self.pager = budget, Pager(folder, budget.arrays)
        self.on_widening: Callable[[Budget], None] = lambda budget: None
        """Is given the wide budget before that is spent, to free what it has no room for."""

    @property
    def is_on_disk(self) -> bool:
        """Whether the state is, at least in part."""
        return bool(self.budget.window)

    def array(self, name: str, shape: tuple[int, ...], dtype: DTypeLike) -> np.ndarray:
        """A zeroed array. Those that the budget names have their own share of the memory."""
        own = {"data": self.budget.data, "kernels": self.budget.kernels, "notes": 1 << 62}
        return self.pager.array(name, shape, dtype, own.get(name))

    def cold_array(self, name: str, shape: tuple[int, ...], dtype: DTypeLike) -> np.ndarray:
        """One that no iteration reads, and so gets no memory while the state lacks some."""
        return self.pager.array(name, shape, dtype, 0 if self.is_on_disk else None)

    def bands(self, rows: int, before: bool, after: bool) -> list[slice]:
        """The bands of so many rows. A row with a neighbour `before` or `after` it is one alone.

        In memory, bands cost more than their overlap gains. See journal/bands.md.
        """
        first, stop = int(before), rows - after
        inner = batches(stop - first, self.budget.band_rows) if self.is_on_disk else []
        if not inner:
            return [slice(0, rows)]
        cuts = [slice(0, first), *(shifted(band, first) for band in inner), slice(stop, rows)]
        return [cut for cut in cuts if length(cut)]

    def windows(self, count: int, each: int) -> list[slice]:
        """Ranges of `count` things of `each` bytes, to be worked on one range at a time."""
        window = self.budget.window
        return batches(count, window // each if window else count)

    def stream(
        self, items: Sequence[Item], views_of: Callable[[Item], list[np.ndarray]]
    ) -> Iterator[Item]:
        """Each item in turn, with its views of the arrays in memory and the next being read."""
        return self.pager.stream(items, views_of, WINDOWS_AHEAD)

    def widen(self) -> None:
        """Go over to the budget for a wide state."""
        assert self.budget.wide
        self.on_widening(self.budget.wide)
        self.budget = self.budget.wide
        self.pager.budget = self.budget.arrays

    def close(self) -> None:
        self.pager.close()
