"""An array on disk that is passed over along either of its first two axes.

Paging such an array by mapping it would move it in small pages, at five times the CPU time. So it
is stored as *bands*, ranges of the second axis, each holding its part of every *layer*, an index of
the first axis. A band is one long read. A group of layers is one shorter read from each band.
"""

import errno
import math
import os
import weakref
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor, Future
from functools import partial
from itertools import accumulate

import numpy as np
from numpy.typing import DTypeLike

from nearhit.errors import NearhitError
from nearhit.parallel import parallel_map
from nearhit.state.packs import aligned_buffer, whole_pages

BUFFERS = 3  # one being read, one in use, one being written
_TRANSFER = 8 << 20

_Extents = list[tuple[int, int]]
"""Offsets and sizes in the file, which lie one after another in a buffer."""
_Task = list[tuple[int, memoryview]]


class Banded:
    """An array that is partly on disk, and is worked on in passes over its bands or its groups.

    `Pager.banded` makes it. It is for one thread, and one pass at a time.

    A pass reads only if `read`, and keeps changes only if `write`. Without `read`, the caller must
    fill what it is given. A pass must be run to its end.
    """

    def __init__(
        self,
        shape: tuple[int, ...],
        dtype: DTypeLike,
        bands: Sequence[slice],
        most_resident: int,
        open_file: Callable[[int], int],
        disk: Executor,
    ) -> None:
        self.shape, self.dtype, self.cuts = shape, np.dtype(dtype), bands
        self._disk = disk
        row = math.prod(shape[2:]) * self.dtype.itemsize
        self._pitches = [whole_pages((band.stop - band.start) * row) for band in bands]
        self._starts = [0, *accumulate(pitch * shape[0] for pitch in self._pitches)]
        self._kept = max(n for n, start in enumerate(self._starts) if start <= most_resident)
        self.resident = self._starts[self._kept]
        self._memory = aligned_buffer(max(self.resident, 1))
        self._file = open_file(self._starts[-1] - self.resident)
        weakref.finalize(self, os.close, self._file)

    def bands(self, *, read: bool, write: bool) -> Iterator[np.ndarray]:
        """`array[:, band]` for each band in turn, valid until the next."""
        every = range(self.shape[0])
        steps = [self._extents([band], every) for band in range(len(self.cuts))]
        for band, buffer in enumerate(self._pass(steps, read, write)):
            yield from self._views([band], every, buffer)

    def layers(
        self, groups: Sequence[range], room: np.ndarray, pool: Executor, *, read: bool, write: bool
    ) -> Iterator[np.ndarray]:
        """A copy of `array[group]` at the start of `room`, for each group in turn."""

        def copy(parts: list[np.ndarray], into_room: bool, index: int) -> None:
            pair = room[: len(parts[index]), self.cuts[index]], parts[index]
            np.copyto(*pair if into_room else pair[::-1])

        every = range(len(self.cuts))
        steps = [self._extents(every, group) for group in groups]
        for buffer, group in zip(self._pass(steps, read, write), groups, strict=True):
            parts = list(self._views(every, group, buffer))
            if read:
                parallel_map(partial(copy, parts, True), every, pool)
            yield room[: len(group)]
            if write:
                parallel_map(partial(copy, parts, False), every, pool)

    def _place(self, band: int, layers: range) -> tuple[int, int]:
        pitch = self._pitches[band]
        return self._starts[band] + layers.start * pitch, len(layers) * pitch

    def _extents(self, bands: Sequence[int], layers: range) -> _Extents:
        places = (self._place(band, layers) for band in bands if band >= self._kept)
        return [(start - self.resident, size) for start, size in places]

    def _views(
        self, bands: Sequence[int], layers: range, buffer: memoryview
    ) -> Iterator[np.ndarray]:
        for band in bands:
            start, size = self._place(band, layers)
            if band < self._kept:
                memory = self._memory[start : start + size]
            else:
                memory, buffer = buffer[:size], buffer[size:]
            shape = (self.cuts[band].stop - self.cuts[band].start, *self.shape[2:])
            padded = np.frombuffer(memory, self.dtype).reshape(len(layers), -1)
            yield padded[:, : math.prod(shape)].reshape(len(layers), *shape)

    def _pass(self, steps: list[_Extents], read: bool, write: bool) -> Iterator[memoryview]:
        largest = max((sum(size for _, size in step) for step in steps), default=0)
        buffers = [aligned_buffer(max(largest, 1)) for _ in range(BUFFERS)]
        busy: list[list[Future[None]]] = [[] for _ in buffers]

        def settle(slot: int) -> None:
            while busy[slot]:
                busy[slot].pop().result()

        def start(move: Callable[..., int], step: int) -> None:
            slot = step % BUFFERS
            settle(slot)
            for task in _tasks(steps[step], buffers[slot]):
                busy[slot].append(self._disk.submit(self._move, move, task))

        for step in range(len(steps)):
            for ahead in (0, 1) if step == 0 else (step + 1,):
                if read and ahead < len(steps):
                    start(os.preadv, ahead)
            settle(step % BUFFERS)
            yield buffers[step % BUFFERS]
            if write:
                start(os.pwritev, step)
        for slot in range(BUFFERS):
            settle(slot)

    def _move(self, move: Callable[..., int], task: _Task) -> None:
        try:
            for offset, part in task:
                if move(self._file, [part], offset) != len(part):
                    raise OSError(errno.EIO, "a transfer was cut short")
        except OSError as error:
            raise NearhitError(f"the disk of offloaded state failed: {error.strerror}") from None


def _tasks(extents: _Extents, buffer: memoryview) -> Iterator[_Task]:
    """Transfers of `_TRANSFER` bytes each: long extents are cut, and short ones share a task."""
    task: _Task = []
    room = _TRANSFER
    for offset, size in extents:
        while size:
            part = min(size, room)
            task.append((offset, buffer[:part]))
            buffer, offset, size, room = buffer[part:], offset + part, size - part, room - part
            if not room:
                yield task
                task, room = [], _TRANSFER
    if task:
        yield task
