"""An array on disk that is passed over along either of its first two axes.

Paging such an array by mapping it would move it in small pages, at five times the CPU time. So it
is stored as *blocks*, ranges of the second axis, each holding its part of every *layer*, an index
of the first axis. A block is one long read. A group of layers is a few short reads from each block.

Its users work on *bands*, which may be much thinner than a disk likes. So a block is several bands.
"""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import accumulate, groupby

import numpy as np
from numpy.typing import DTypeLike

from nearhit.spans import length, shifted
from nearhit.state.offload.checked_file import BlockChecksums, CheckedFile
from nearhit.state.offload.pipeline import TASK_BYTES, Disk, Part, Pipeline
from nearhit.state.offload.transfers import Transfer
from nearhit.state.packs import aligned_buffer, whole_pages

_SKEW, _LEAST_SKEWED = 5 * 64, 4 << 20
"""Bytes between the layers of a large array in memory, so that the same place in each falls in a
different set of the CPU's cache. Only a disk needs whole pages."""


class Banded:
    """An array that is partly on disk, and is worked on in passes over its bands or its groups.

    `Pager.banded` makes it. It is for one pass at a time. Bands share a block of up to
    `block_bytes`, except for the last, which a pass may take first.

    A pass reads only if `read`, and keeps changes only if `write`. Without `read`, the caller must
    fill what it is given. It holds two blocks or groups in memory, or three if it both reads and
    writes. A pass that writes must be run to its end. What it reads is verified, or it raises
    `DiskFailed`.
    """

    def __init__(
        self,
        shape: tuple[int, ...],
        dtype: DTypeLike,
        bands: Sequence[slice],
        block_bytes: int,
        most_resident: int,
        open_file: Callable[[int], CheckedFile],
        disk: Disk,
    ) -> None:
        self.shape, self.dtype, self.cuts, self._disk = shape, np.dtype(dtype), bands, disk
        row = math.prod(shape[2:]) * self.dtype.itemsize
        self._blocks, self._block_of = _blocks(bands, block_bytes // max(shape[0] * row, 1))
        self._pitches = [whole_pages(length(block) * row) for block in self._blocks]
        if (
            len(bands) == 1
            and _LEAST_SKEWED <= (self._pitches[0] + _SKEW) * shape[0] <= most_resident
        ):
            self._pitches[0] += _SKEW
        self._starts = [0, *accumulate(pitch * shape[0] for pitch in self._pitches)]
        self._kept = max(n for n, start in enumerate(self._starts) if start <= most_resident)
        self.resident = self._starts[self._kept]
        self.memory = aligned_buffer(max(self.resident, 1))
        on_disk = self._starts[-1] - self.resident
        self._file = open_file(on_disk) if on_disk else None
        if self._file:
            self._file.checksums = BlockChecksums(self._pitches[self._kept :], shape[0], TASK_BYTES)

    def forgive(self, on_damage: Callable[[], None]) -> None:
        """Call this, instead of failing, before damage is used."""
        if self._file:
            self._file.on_damage = on_damage

    def bands(
        self,
        *,
        read: bool,
        write: bool,
        only: Sequence[int] | None = None,
        order: Sequence[int] | None = None,
    ) -> Iterator[np.ndarray]:
        """`array[:, band]` for each band, or for those in this `order`, valid until the next.

        With `only`, a rising list, no other layers are moved, and the caller must leave them alone.
        """
        count, chosen = self.shape[0], range(len(self.cuts)) if order is None else order
        visits = [(block, [*bands]) for block, bands in groupby(chosen, self._block_of.__getitem__)]
        assert not write or len(dict(visits)) == len(visits), "a block can be written only once"
        places = [(layer, layer) for layer in (range(count) if only is None else only)]
        size = count * max(self._pitches[self._kept :], default=0)

        def pieces_of(visit: int) -> list[Transfer]:
            return self._pieces(visits[visit][0], places, 0)

        buffers = self._pass(len(visits), pieces_of, size, read, write)
        for buffer, (block, bands) in zip(buffers, visits, strict=True):
            view, first = self._view(block, count, buffer), self._blocks[block].start
            for band in bands:
                yield view[:, shifted(self.cuts[band], -first)]

    def layers(
        self, groups: Sequence[Sequence[int]], *, read: bool, write: bool
    ) -> Iterator[list[list[np.ndarray]]]:
        """For each group, a rising list of layers: each layer in pieces of consecutive rows."""
        on_disk = range(self._kept, len(self._blocks))
        before = [0, *accumulate(self._pitches[self._kept :])]

        def pieces_of(number: int) -> list[Transfer]:
            group = groups[number]
            return [
                piece
                for block, pitches in zip(on_disk, before, strict=False)
                for piece in self._pieces(block, enumerate(group), len(group) * pitches)
            ]

        size = before[-1] * max(map(len, groups), default=0)
        kept = [self._view(block, self.shape[0], self.memory) for block in range(self._kept)]
        buffers = self._pass(len(groups), pieces_of, size, read, write)
        for buffer, group in zip(buffers, groups, strict=True):
            moved = [
                self._view(block, len(group), buffer[len(group) * pitches :])
                for block, pitches in zip(on_disk, before, strict=False)
            ]
            yield [
                [block[layer] for block in kept] + [block[index] for block in moved]
                for index, layer in enumerate(group)
            ]

    def _pieces(self, block: int, places: Iterable[tuple[int, int]], at: int) -> list[Transfer]:
        """For each place in the buffer and its layer. Every pass cuts a layer in the same way."""
        if block < self._kept:
            return []
        start, pitch = self._starts[block] - self.resident, self._pitches[block]
        parts = [(part, min(TASK_BYTES, pitch - part)) for part in range(0, pitch, TASK_BYTES)]
        return [
            (start + layer * pitch + part, at + place * pitch + part, size)
            for place, layer in places
            for part, size in parts
        ]

    def _view(self, block: int, layers: int, buffer: memoryview) -> np.ndarray:
        """A block that stays in memory ignores the buffer."""
        memory = self.memory[self._starts[block] :] if block < self._kept else buffer
        shape = (length(self._blocks[block]), *self.shape[2:])
        padded = np.frombuffer(memory[: layers * self._pitches[block]], self.dtype)
        return padded.reshape(layers, -1)[:, : math.prod(shape)].reshape(layers, *shape)

    def _pass(
        self,
        count: int,
        pieces_of: Callable[[int], list[Transfer]],
        size: int,
        read: bool,
        write: bool,
    ) -> Iterator[memoryview]:
        def parts_of(step: int) -> list[Part]:
            return [(self._file, pieces)] if self._file and (pieces := pieces_of(step)) else []

        with Pipeline(self._disk, count, parts_of, size, 1 + read + write, read) as pipeline:
            for step in range(count):
                yield pipeline.take(step)
                pipeline.give(step, parts_of(step) if write else [])


def _blocks(bands: Sequence[slice], most_rows: int) -> tuple[list[slice], list[int]]:
    """The blocks' rows, and each band's block."""
    blocks: list[slice] = []
    block_of = []
    for number, band in enumerate(bands):
        if blocks and number < len(bands) - 1 and band.stop - blocks[-1].start <= most_rows:
            blocks[-1] = slice(blocks[-1].start, band.stop)
        else:
            blocks.append(band)
        block_of.append(len(blocks) - 1)
    return blocks, block_of
