"""Where one node keeps a solve's arrays."""

from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import TypeVar

import numpy as np

from nearhit.engine.budget import WINDOWS_AHEAD, Budget
from nearhit.spans import batches
from nearhit.state.offload.pager import Pager
from nearhit.state.offload.pipeline import Allocate, in_huge_pages
from nearhit.state.offload.rows import RowPipeline

Item = TypeVar("Item")


class BandStore:
    """Its `pager` holds arrays in memory as far as the budget allows, and the rest in `folder`.

    A pass goes through them a *band* of rows at a time. In memory there is one band.
    """

    def __init__(self, budget: Budget, folder: Path) -> None:
        self.budget, self.pager = budget, Pager(folder, budget.arrays)

    @property
    def is_on_disk(self) -> bool:
        """Whether the state is, at least in part."""
        return bool(self.budget.window)

    def bands(self, rows: int) -> list[slice]:
        """The bands of so many rows. If there are several, the last has two rows.

        In memory, bands cost more than their overlap gains.
        See journal/decisions/iteration/bands.md.
        """
        if not self.is_on_disk or rows <= 2:
            return [slice(0, rows)]
        return [*batches(rows - 2, self.budget.band_rows), slice(rows - 2, rows)]

    def pipeline(
        self,
        steps: Sequence[Sequence[np.ndarray]],
        slots: int | None = None,
        allocate: Allocate = in_huge_pages,
    ) -> RowPipeline:
        """Begin an iteration's pass over whole rows of these arrays, by default in bands."""
        return self.pager.pipeline(steps, slots or self.budget.slots, allocate)

    def windows(self, count: int, each: int) -> list[slice]:
        """Ranges of `count` things of `each` bytes, to be worked on one range at a time."""
        window = self.budget.window
        return batches(count, window // each if window else count)

    def stream(
        self, items: Sequence[Item], views_of: Callable[[Item], list[np.ndarray]]
    ) -> Iterator[Item]:
        """Each item in turn, with its views of the arrays in memory and the next being read."""
        return self.pager.stream(items, views_of, WINDOWS_AHEAD)

    def close(self) -> None:
        self.pager.close()
