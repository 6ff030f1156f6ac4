"""An array on disk that is passed over along either of its first two axes.

Paging such an array by mapping it would move it in small pages, at five times the CPU time. So it
is stored as *blocks*, ranges of the second axis, each holding its part of every *layer*, an index
of the first axis. A block is one long read. A group of layers is a few short reads from each block.

Its users work on *bands*, which may be much thinner than a disk likes. So a block is several bands.
The blocks that stay in memory are spread evenly among the others, which keeps a pass's disk busy.
"""

import math
import mmap
from collections.abc import Callable, Container, Iterable, Iterator, Sequence
from contextlib import contextmanager
from itertools import accumulate, groupby

import numpy as np
from numpy.typing import DTypeLike

from nearhit.libc import advise
from nearhit.spans import length, shifted
from nearhit.state.offload.checked_file import CheckedFile
from nearhit.state.offload.pipeline import Disk, Part, Pipeline
from nearhit.state.offload.transfers import AT, OFFSET
from nearhit.state.packs import aligned_buffer, whole_pages

_SKEW, _LEAST_SKEWED = 5 * 64, 4 << 20
"""Bytes between the layers of a large array in memory, so that the same place in each falls in a
different set of the CPU's cache. Only a disk needs whole pages."""
_CACHE_LINE, _LONGEST_PIECE = 64, 4 << 20
_ALL = slice(None)

Copy = Callable[[int, np.ndarray], None]
"""Copies between the group of this number and the first layers of an array. Groups go in order."""


class _File:
    """Some blocks on disk: `layers` of each of these pitches, which are whole pages."""

    def __init__(
        self, open_file: Callable[[int], CheckedFile], pitches: dict[int, int], layers: int
    ) -> None:
        self.pitches, self.pitch = pitches, sum(pitches.values())
        self.file = open_file(layers * self.pitch)
        self.before = dict(zip(pitches, accumulate(pitches.values(), initial=0), strict=False))
        """For each block, the pitches of the earlier ones together."""
        first, strides = list[tuple[int, ...]](), []  # layer 0's pieces, and the next layer's less
        self._pieces_of = {}
        for block, pitch in pitches.items():
            starts, before = range(0, pitch, _LONGEST_PIECE), self.before[block]
            self._pieces_of[block] = slice(len(first), len(first) + len(starts))
            for start in starts:
                size = min(_LONGEST_PIECE, pitch - start)
                first.append((layers * before + start, start, size, layers * len(first), before))
                strides.append((pitch, 0, 0, 1))
        table, self._strides = np.array(first, np.int64), np.array(strides, np.int64)
        self._first, self._before = table[:, :4], table[:, 4]
        self.file.cut(layers * len(first))

    def of_block(self, block: int, layers: np.ndarray) -> Part:
        """These first layers of one block."""
        return self.file, self._pieces(self._pieces_of[block], layers, layers).reshape(-1, 4)

    def of_group(self, layers: np.ndarray) -> Part:
        """These layers of every block, for a buffer that has them side by side, block by block."""
        pieces = self._pieces(slice(None), layers, np.arange(len(layers)))
        pieces[..., AT] += len(layers) * self._before[:, None]
        return self.file, pieces.reshape(-1, 4)

    def _pieces(self, which: slice, layers: np.ndarray, places: np.ndarray) -> np.ndarray:
        strides = self._strides[which, None]
        pieces: np.ndarray = self._first[which, None] + strides * layers[:, None]
        pieces[..., AT] += strides[..., OFFSET] * places
        return pieces


class Banded:
    """An array that is partly on disk, and is worked on in passes over its bands or its groups.

    `Pager.banded` makes it. Bands share a block of up to `block_bytes`, except for the last, which
    a pass may take first. What a pass reads is verified, or it raises `DiskFailed`.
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
        overlaps: bool,
    ) -> None:
        self.shape, self.dtype, self.cuts = shape, np.dtype(dtype), bands
        self._open_file, self._disk, self._overlaps = open_file, disk, overlaps
        row = math.prod(shape[2:]) * self.dtype.itemsize
        self._strides = np.empty((1, *shape[2:]), dtype).strides
        self._blocks, self._block_of = _blocks(bands, block_bytes // max(shape[0] * row, 1))
        used = [length(block) * row for block in self._blocks]
        self._pitches = [size + -size % _CACHE_LINE for size in used]  # in memory
        if (
            len(bands) == 1
            and _LEAST_SKEWED <= (self._pitches[0] + _SKEW) * shape[0] <= most_resident
        ):
            self._pitches[0] += _SKEW
        sizes = [whole_pages(pitch * shape[0]) for pitch in self._pitches]
        kept = _spread_out(sizes, most_resident)
        starts = [0, *accumulate(sizes[block] for block in kept)]
        self.resident, self.memory = starts[-1], aligned_buffer(max(starts[-1], 1))
        self._kept = {block: self.memory[starts[i] : starts[i + 1]] for i, block in enumerate(kept)}
        pitches = {i: whole_pages(size) for i, size in enumerate(used) if i not in self._kept}
        self._file = _File(open_file, pitches, shape[0]) if pitches else None
        self._retired: _File | None = None  # each block is one layer of it, without any gaps
        self._to_keep: Container[int] | None = None

    def retire(self, kept_bands: Iterable[int]) -> None:
        """The next pass over the bands frees their memory as it goes, if there are several.

        Later passes may read only the `kept_bands`, which that one moves to the disk.
        """
        if len(self.cuts) > 1:
            self._to_keep = {self._block_of[band] for band in kept_bands}

    def bands(
        self, *, read: bool, write: bool, order: Sequence[int] | None = None
    ) -> Iterator[np.ndarray]:
        """`array[:, band]` for each band, or for those in this `order`, valid until the next.

        It reads only if `read`, and keeps changes only if `write`. Without `read`, the caller must
        fill what it is given. It holds two blocks in memory, or three if it both reads and writes.
        Without `overlaps` it holds one. A pass that writes must be run to its end.
        """
        layers, slots = np.arange(self.shape[0]), 1 + (read + write) * self._overlaps
        chosen = range(len(self.cuts)) if order is None else order
        visits = [(block, [*bands]) for block, bands in groupby(chosen, self._block_of.__getitem__)]
        changes = write or self._to_keep is not None
        assert not changes or len(dict(visits)) == len(visits), "a block can change only once"
        count, first = len(layers), np.arange(1)
        file, retired = self._file, self._retired
        on_disk, moved = (each.pitches if each else {} for each in (file, retired))
        size = max(count * max(on_disk.values(), default=0), max(moved.values(), default=0))

        def parts_of(visit: int) -> list[Part]:
            block = visits[visit][0]
            if retired and block in moved:
                return [retired.of_block(block, first)]
            if file and block in on_disk and count:
                return [file.of_block(block, layers)]
            return []

        with (
            Pipeline(self._disk, len(visits), parts_of, size, slots, read) as pipeline,
            self._retiring([block for block, _ in visits]) as retire,
        ):
            for visit, (block, bands) in enumerate(visits):
                memory = self._kept.get(block, pipeline.take(visit))
                pitch, start = on_disk.get(block, self._pitches[block]), self._blocks[block].start
                if block in moved:
                    view = np.ndarray(self._shape_of(block, count), self.dtype, memory)
                else:
                    view = self._view(block, count, memory, pitch)
                for band in bands:
                    yield view[:, shifted(self.cuts[band], -start)]
                pipeline.give(visit, parts_of(visit) if write else [])
                retire(block)

    @contextmanager
    def layers(self, groups: Sequence[np.ndarray], *, write: bool) -> Iterator[Copy]:
        """Read or `write` these groups, each of rising layers, with a buffer for one.

        A pass that writes may follow behind one that reads. If what it writes is shorter along
        the last axis, so is the array from then on.
        """
        file, width = self._file, self.shape[-1]
        on_disk = [(i, file.before[i], pitch) for i, pitch in file.pitches.items()] if file else []
        kept = [
            (self._blocks[block], self._view(block, self.shape[0], memory, self._pitches[block]))
            for block, memory in self._kept.items()
        ]

        def parts_of(number: int) -> list[Part]:
            return [file.of_group(groups[number])] if file else []

        def copy(number: int, array: np.ndarray) -> None:
            nonlocal width
            buffer, group, width = pipeline.take(number), groups[number], array.shape[-1]
            count, low, high = len(group), int(group[0]), int(group[-1])
            layers = slice(low, high + 1) if high - low < count else group  # a view copies once
            parts = [(rows, view, layers) for rows, view in kept]
            for block, before, pitch in on_disk:
                view = self._view(block, count, buffer[count * before :], pitch)
                parts.append((self._blocks[block], view, _ALL))
            for rows, view, chosen in parts:
                if write:
                    view[chosen, ..., : array.shape[-1]] = array[:count, rows]
                else:
                    array[:count, rows] = view[chosen]
            pipeline.give(number, parts_of(number) if write else [])

        size = file.pitch * max(map(len, groups), default=0) if file else 0
        with Pipeline(self._disk, len(groups), parts_of, size, 1, not write) as pipeline:
            yield copy
        self.shape = *self.shape[:-1], width

    @contextmanager
    def _retiring(self, order: list[int]) -> Iterator[Callable[[int], None]]:
        """A function to call after each block of a pass. It does what `retire` has asked for."""
        to_keep, self._to_keep = self._to_keep, None
        if to_keep is None:
            yield lambda _: None
            return
        count = self.shape[0]
        shapes = {i: self._shape_of(i, count) for i in order if i in self._kept and i in to_keep}
        sizes = {i: whole_pages(math.prod(s) * self.dtype.itemsize) for i, s in shapes.items()}
        file, first = _File(self._open_file, sizes, 1) if sizes else None, np.arange(1)
        parts = [[file.of_block(block, first)] for block in sizes] if file else []
        steps, size = iter(range(len(parts))), max(sizes.values(), default=0)

        def retire(block: int) -> None:
            if (memory := self._kept.pop(block, None)) is None:
                return
            if block in shapes:
                copy = np.ndarray(shapes[block], self.dtype, writes.take(step := next(steps)))
                copy[...] = self._view(block, count, memory, self._pitches[block])
                writes.give(step, parts[step])
            advise(np.frombuffer(memory, np.uint8).ctypes.data, len(memory), mmap.MADV_DONTNEED)

        with Pipeline(self._disk, len(parts), parts.__getitem__, size, 2, False) as writes:
            yield retire
        self._retired = file

    def _shape_of(self, block: int, layers: int) -> tuple[int, ...]:
        return layers, length(self._blocks[block]), *self.shape[2:]

    def _view(self, block: int, layers: int, memory: memoryview, pitch: int) -> np.ndarray:
        shape = self._shape_of(block, layers)
        return np.ndarray(shape, self.dtype, memory, 0, (pitch, *self._strides))


def _spread_out(sizes: list[int], room: int) -> list[int]:
    """Those of these blocks to keep in so much `room`. No first few get more than their share."""
    total, taken, chosen = sum(sizes), 0, []
    for block, so_far in enumerate(accumulate(sizes)):
        if (taken + sizes[block]) * total <= room * so_far:
            taken += sizes[block]
            chosen.append(block)
    return chosen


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
