"""An array on disk that is passed over along either of its first two axes.

Paging such an array by mapping it would move it in small pages, at five times the CPU time. So it
is stored as *bands*, ranges of the second axis, each holding its part of every *layer*, an index of
the first axis. A band is one long read. A group of layers is a few short reads from each band.
"""

import math
import os
import weakref
from bisect import bisect_right
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor, Future
from contextlib import suppress
from functools import partial
from itertools import accumulate

import numpy as np
from numpy.typing import DTypeLike

from nearhit.errors import NearhitError
from nearhit.state.offload.copies import ArrayCopies, Moving, Piece, pieces_of
from nearhit.state.offload.mapping import HUGE_PAGE
from nearhit.state.offload.transfers import MOST_AT_ONCE, Transfer, transfer
from nearhit.state.packs import aligned_buffer, whole_pages

_TASK_BYTES = 4 << 20


class Banded:
    """An array that is partly on disk, and is worked on in passes over its bands or its groups.

    `Pager.banded` makes it. It is for one thread, and one pass at a time.

    A pass reads only if `read`, and keeps changes only if `write`. Without `read`, the caller must
    fill what it is given. It holds two steps in memory, or three if it both reads and writes.
    A pass that writes must be run to its end.
    """

    def __init__(
        self,
        shape: tuple[int, ...],
        dtype: DTypeLike,
        bands: Sequence[slice],
        most_resident: int,
        open_file: Callable[[int], int],
        disk: Executor,
        copies: ArrayCopies,
    ) -> None:
        self.shape, self.dtype, self.cuts = shape, np.dtype(dtype), bands
        self._disk, self.copies = disk, copies
        row = math.prod(shape[2:]) * self.dtype.itemsize
        self._pitches = [whole_pages((band.stop - band.start) * row) for band in bands]
        self._starts = [0, *accumulate(pitch * shape[0] for pitch in self._pitches)]
        self._kept = max(n for n, start in enumerate(self._starts) if start <= most_resident)
        self.resident = self._starts[self._kept]
        self._memory = aligned_buffer(max(self.resident, 1))
        self._file = open_file(self._starts[-1] - self.resident)
        weakref.finalize(self, os.close, self._file)

    def bands(
        self, *, read: bool, write: bool, only: Sequence[int] | None = None, first: int = 0
    ) -> Iterator[np.ndarray]:
        """`array[:, band]` for each band from the `first` on, valid until the next.

        With `only`, a rising list, no other layers are moved, and the caller must leave them alone.
        """
        count, chosen = self.shape[0], range(first, len(self.cuts))
        runs = [(0, 0, count)] if only is None else [(p, p, n) for p, _, n in _runs(only)]
        steps = [self._transfers(band, runs, 0) for band in chosen]
        size = count * max(self._pitches[self._kept :], default=0)
        for buffer, band in zip(self._pass(steps, size, read, write), chosen, strict=True):
            yield self._view(band, count, buffer)

    def layers(
        self, groups: Sequence[Sequence[int]], *, read: bool, write: bool
    ) -> Iterator[list[list[np.ndarray]]]:
        """For each group, a rising list of layers: each layer's piece of each band."""
        on_disk = range(self._kept, len(self.cuts))
        before = [0, *accumulate(self._pitches[self._kept :])]
        steps = [
            [
                part
                for band, pitches in zip(on_disk, before, strict=False)
                for part in self._transfers(band, _runs(group), len(group) * pitches)
            ]
            for group in groups
        ]
        size = before[-1] * max(map(len, groups), default=0)
        kept = [self._view(band, self.shape[0], self._memory) for band in range(self._kept)]
        for buffer, group in zip(self._pass(steps, size, read, write), groups, strict=True):
            moved = [
                self._view(band, len(group), buffer[len(group) * pitches :])
                for band, pitches in zip(on_disk, before, strict=False)
            ]
            yield [
                [band[layer] for band in kept] + [band[index] for band in moved]
                for index, layer in enumerate(group)
            ]

    def _transfers(self, band: int, runs: list[tuple[int, int, int]], at: int) -> list[Transfer]:
        if band < self._kept:
            return []
        start, pitch = self._starts[band] - self.resident, self._pitches[band]
        return [(start + layer * pitch, at + place * pitch, n * pitch) for layer, place, n in runs]

    def _view(self, band: int, layers: int, buffer: memoryview) -> np.ndarray:
        """A band that stays in memory ignores the buffer."""
        memory = self._memory[self._starts[band] :] if band < self._kept else buffer
        shape = (self.cuts[band].stop - self.cuts[band].start, *self.shape[2:])
        padded = np.frombuffer(memory[: layers * self._pitches[band]], self.dtype)
        return padded.reshape(layers, -1)[:, : math.prod(shape)].reshape(layers, *shape)

    def _pass(
        self, steps: list[list[Transfer]], size: int, read: bool, write: bool
    ) -> Iterator[memoryview]:
        if size > HUGE_PAGE:  # or its ends would be small pages, each a segment for the disk
            size += -size % HUGE_PAGE
        buffers = [aligned_buffer(max(size, 1)) for _ in range(1 + read + write)]
        busy: list[list[Future[None] | Moving]] = [[] for _ in buffers]

        def settle(slot: int) -> None:
            while busy[slot]:
                busy[slot].pop().result()

        def start(step: int, writing: bool) -> None:
            slot = step % len(buffers)
            settle(slot)
            busy[slot] += self._start(buffers[slot], steps[step], writing)

        try:
            for step in range(len(steps)):
                for ahead in (0, 1) if step == 0 else (step + 1,):
                    if read and ahead < len(steps):
                        start(ahead, writing=False)
                settle(step % len(buffers))
                yield buffers[step % len(buffers)]
                if write:
                    start(step, writing=True)
            for slot in range(len(buffers)):
                settle(slot)
        finally:  # a pass that was left must not go on to make copies of what the next one changes
            for moving in (each for some in busy for each in some if isinstance(each, Moving)):
                with suppress(NearhitError):
                    moving.result()

    def _start(
        self, buffer: memoryview, transfers: list[Transfer], write: bool
    ) -> list[Future[None] | Moving]:
        """What to wait for, from the last to the first: the copies' deadlines follow the disk."""

        def on_disk(some: list[Transfer]) -> list[Future[None]]:
            return [self._disk.submit(self._move, buffer, task, write) for task in _tasks(some)]

        copies = self.copies
        if not copies.in_use:
            return [*on_disk(transfers)]
        pieces = [piece for each in transfers for piece in self._pieces(*each)]
        if write:
            return [copies.put(buffer, pieces), *on_disk(transfers)]
        held, others = list[Piece](), list[Piece]()
        for piece in pieces:
            (held if copies.holds(piece) else others).append(piece)
        fetching = copies.get(buffer, held, partial(self._move, buffer, write=False))
        reads = on_disk([piece.transfer for piece in others] if held else transfers)
        new = [piece for piece in others if copies.covers(piece.layer)]
        return [copies.put(buffer, new, after=reads), fetching, *reads]

    def _pieces(self, offset: int, at: int, size: int) -> Iterator[Piece]:
        band = bisect_right(self._starts, offset + self.resident) - 1
        pitch = self._pitches[band]
        first = (offset + self.resident - self._starts[band]) // pitch
        for n in range(size // pitch):
            yield from pieces_of(first + n, offset + n * pitch, at + n * pitch, pitch)

    def _move(self, buffer: memoryview, task: list[Transfer], write: bool) -> None:
        try:
            transfer(self._file, buffer, task, write)
        except OSError as error:
            raise NearhitError(f"the disk of offloaded state failed: {error.strerror}") from None


def _runs(layers: Sequence[int]) -> list[tuple[int, int, int]]:
    """Each run of consecutive layers: its first, that one's place in the list, and its length."""
    starts = [i for i, layer in enumerate(layers) if i == 0 or layer != layers[i - 1] + 1]
    ends = [*starts[1:], len(layers)]
    return [(layers[i], i, end - i) for i, end in zip(starts, ends, strict=False)]


def _tasks(transfers: list[Transfer]) -> Iterator[list[Transfer]]:
    """Work for one thread at a time: long transfers are cut, and short ones share a task."""
    task: list[Transfer] = []
    room = _TASK_BYTES
    for offset, at, size in transfers:
        while size:
            part = min(size, room)
            task.append((offset, at, part))
            offset, at, size, room = offset + part, at + part, size - part, room - part
            if not room or len(task) == MOST_AT_ONCE:
                yield task
                task, room = [], _TASK_BYTES
    if task:
        yield task
