"""An array on disk that is passed over along either of its first two axes.

Paging such an array by mapping it would move it in small pages, at five times the CPU time. So it
is stored as *bands*, ranges of the second axis, each holding its part of every *layer*, an index of
the first axis. A band is one long read. A group of layers is a few short reads from each band.
"""

import math
import os
import weakref
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Executor, Future
from itertools import accumulate, repeat

import numpy as np
import xxhash
from numpy.typing import DTypeLike

from nearhit.state.errors import DiskFailed
from nearhit.state.offload.mapping import HUGE_PAGE, fail
from nearhit.state.offload.transfers import MOST_AT_ONCE, Transfer, transfer
from nearhit.state.packs import aligned_buffer, whole_pages

_TASK_BYTES = 4 << 20


class Banded:
    """An array that is partly on disk, and is worked on in passes over its bands or its groups.

    `Pager.banded` makes it. It is for one thread, and one pass at a time.

    A pass reads only if `read`, and keeps changes only if `write`. Without `read`, the caller must
    fill what it is given. It holds two steps in memory, or three if it both reads and writes.
    A pass that writes must be run to its end. What it reads is verified, or it raises `DiskFailed`.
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
        self.on_damage: Callable[[], None] = fail
        self._checksums: dict[int, int] = {}  # of each piece that was written, by its offset
        row = math.prod(shape[2:]) * self.dtype.itemsize
        self._pitches = [whole_pages((band.stop - band.start) * row) for band in bands]
        self._starts = [0, *accumulate(pitch * shape[0] for pitch in self._pitches)]
        self._kept = max(n for n, start in enumerate(self._starts) if start <= most_resident)
        self.resident = self._starts[self._kept]
        self.memory = aligned_buffer(max(self.resident, 1))
        if self.resident < self._starts[-1]:
            self._file = open_file(self._starts[-1] - self.resident)
            weakref.finalize(self, os.close, self._file)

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
        places = [(layer, layer) for layer in (range(count) if only is None else only)]
        steps = [self._pieces(band, places, 0) for band in chosen]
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
                for part in self._pieces(band, enumerate(group), len(group) * pitches)
            ]
            for group in groups
        ]
        size = before[-1] * max(map(len, groups), default=0)
        kept = [self._view(band, self.shape[0], self.memory) for band in range(self._kept)]
        for buffer, group in zip(self._pass(steps, size, read, write), groups, strict=True):
            moved = [
                self._view(band, len(group), buffer[len(group) * pitches :])
                for band, pitches in zip(on_disk, before, strict=False)
            ]
            yield [
                [band[layer] for band in kept] + [band[index] for band in moved]
                for index, layer in enumerate(group)
            ]

    def _pieces(self, band: int, places: Iterable[tuple[int, int]], at: int) -> list[Transfer]:
        """For each place in the buffer and its layer. Every pass cuts a layer in the same way."""
        if band < self._kept:
            return []
        start, pitch = self._starts[band] - self.resident, self._pitches[band]
        parts = [(part, min(_TASK_BYTES, pitch - part)) for part in range(0, pitch, _TASK_BYTES)]
        return [
            (start + layer * pitch + part, at + place * pitch + part, size)
            for place, layer in places
            for part, size in parts
        ]

    def _view(self, band: int, layers: int, buffer: memoryview) -> np.ndarray:
        """A band that stays in memory ignores the buffer."""
        memory = self.memory[self._starts[band] :] if band < self._kept else buffer
        shape = (self.cuts[band].stop - self.cuts[band].start, *self.shape[2:])
        padded = np.frombuffer(memory[: layers * self._pitches[band]], self.dtype)
        return padded.reshape(layers, -1)[:, : math.prod(shape)].reshape(layers, *shape)

    def _pass(
        self, steps: list[list[Transfer]], size: int, read: bool, write: bool
    ) -> Iterator[memoryview]:
        if not size:
            yield from repeat(self.memory[:0], len(steps))
            return
        if size > HUGE_PAGE:  # or its ends would be small pages, each a segment for the disk
            size += -size % HUGE_PAGE
        buffers = [aligned_buffer(size) for _ in range(1 + read + write)]
        busy: list[list[Future[None]]] = [[] for _ in buffers]

        def settle(slot: int) -> None:
            while busy[slot]:
                busy[slot].pop().result()

        def start(step: int, writing: bool) -> None:
            slot = step % len(buffers)
            settle(slot)
            for task in _tasks(steps[step]):
                busy[slot].append(self._disk.submit(self._move, buffers[slot], task, writing))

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

    def _move(self, buffer: memoryview, task: list[Transfer], write: bool) -> None:
        def checksums() -> dict[int, int]:
            return {at: xxhash.xxh3_64_intdigest(buffer[p : p + size]) for at, p, size in task}

        try:
            if write:
                self._checksums.update(checksums())
            joined = _joined(task)
            for first in range(0, len(joined), MOST_AT_ONCE):
                transfer(self._file, buffer, joined[first : first + MOST_AT_ONCE], write)
            if not write and any(self._checksums.get(at, c) != c for at, c in checksums().items()):
                self.on_damage()
        except OSError as error:
            raise DiskFailed(f"the disk of offloaded state failed: {error.strerror}") from None


def _tasks(pieces: list[Transfer]) -> Iterator[list[Transfer]]:
    """Work for one thread at a time. Short pieces share a task."""
    task: list[Transfer] = []
    room = _TASK_BYTES
    for piece in pieces:
        if piece[2] > room:
            yield task
            task, room = [], _TASK_BYTES
        task.append(piece)
        room -= piece[2]
    if task:
        yield task


def _joined(pieces: list[Transfer]) -> list[Transfer]:
    """Pieces that follow one another, in the file and in the buffer, as one transfer."""
    joined = pieces[:1]
    for offset, at, size in pieces[1:]:
        last_offset, last_at, last_size = joined[-1]
        if (offset, at) == (last_offset + last_size, last_at + last_size):
            joined[-1] = last_offset, last_at, last_size + size
        else:
            joined.append((offset, at, size))
    return joined
