"""Passes over an offloaded array that no longer changes, from its copies where it has them.

It runs at a86eac3, in `nearhit.state.offload`.
"""

from collections.abc import Iterator, Sequence
from contextlib import ExitStack

import numpy as np

from nearhit.state.offload.copies import Moving, Piece, pieces_of
from nearhit.state.offload.pager import Pager
from nearhit.state.offload.transfers import Transfer
from nearhit.state.packs import aligned_buffer


class ConstantRows:
    """One of a pager's arrays, read in `cuts` of rows. Indexing it gives the same as the array.

    A pass has the pager stream what `paged` gives for each cut, and takes a step of `turns`.
    """

    def __init__(self, array: np.ndarray, cuts: Sequence[slice], pager: Pager) -> None:
        self._array, self._cuts, self._pager = array, cuts, pager
        self._copies = pager.copies.of_array()
        self._held: set[int] = set()  # the first rows of the cuts that this pass fetches
        self._fetched = slice(0, 0), array[:0]

    def __getitem__(self, rows: slice) -> np.ndarray:
        cut, values = self._fetched
        if cut.start <= rows.start and rows.stop <= cut.stop:
            return values[rows.start - cut.start : rows.stop - cut.start]
        return self._array[rows]

    def paged(self, cut: slice) -> np.ndarray:
        return self._array[:0] if cut.start in self._held else self._array[cut]

    def turns(self) -> Iterator[None]:
        """Begins a pass. Each step lasts for one cut, while the next is fetched."""
        pieces = [self._pieces(number) for number in range(len(self._cuts))]
        self._held = {
            cut.start
            for cut, some in zip(self._cuts, pieces, strict=True)
            if some and all(map(self._copies.holds, some))
        }
        return self._turns(pieces)

    def _turns(self, pieces: list[list[Piece]]) -> Iterator[None]:
        sizes = [self._array[cut].nbytes for cut in self._cuts if cut.start in self._held]
        buffers = [aligned_buffer(max(sizes)) for _ in range(2 if sizes else 0)]
        fetches: dict[int, tuple[Moving, list[list[Transfer]]]] = {}
        for number, cut in enumerate(self._cuts):
            for n in range(number, min(number + 2, len(pieces))):
                if self._cuts[n].start in self._held and n not in fetches:
                    failed: list[list[Transfer]] = []
                    fetches[n] = self._copies.get(buffers[n % 2], pieces[n], failed.append), failed
            rows = self._array[cut]
            with ExitStack() as stack:
                if number in fetches:
                    moving, failed = fetches.pop(number)
                    moving.result()
                    if failed:
                        stack.enter_context(self._pager.using([rows]))
                    else:
                        values = np.frombuffer(buffers[number % 2], rows.dtype, rows.size)
                        self._fetched = cut, values.reshape(rows.shape)
                elif new := [piece for piece in pieces[number] if not self._copies.holds(piece)]:
                    stack.enter_context(self._pager.using([rows]))  # for as long as it is sent
                    stack.callback(self._copies.put(rows.data.cast("B"), new).result)
                yield
                self._fetched = slice(0, 0), self._array[:0]

    def _pieces(self, number: int) -> list[Piece]:
        cut = self._cuts[number]
        rows = self._array[cut]
        if not (self._copies.covers(number) and self._pager.is_offloaded(rows)):
            return []
        return pieces_of(number, cut.start * rows[0].nbytes, 0, rows.nbytes)
