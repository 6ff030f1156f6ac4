"""The one way in which a pass moves its data: a ring of buffers, read ahead and written behind."""

import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Executor
from typing import NamedTuple, Self

from nearhit.parallel import split
from nearhit.state.errors import TransferFailed
from nearhit.state.offload.checked_file import CheckedFile
from nearhit.state.offload.transfers import AT, SIZE, Pieces
from nearhit.state.packs import aligned_buffer

HUGE_PAGE = 2 << 20
_TASK_BYTES = 8 << 20
"""About the most that one thread moves at a time."""

Allocate = Callable[[int], memoryview]
"""Gives so many bytes, aligned to a page."""
Part = tuple[CheckedFile, Pieces]
"""What one file holds of one step."""


class Disk(NamedTuple):
    """The threads that wait for a disk."""

    reads: Executor
    writes: Executor


def in_huge_pages(size: int) -> memoryview:
    """The usual `Allocate`. Each small page would be a segment of its own for the disk."""
    return aligned_buffer(size + -size % HUGE_PAGE if size > HUGE_PAGE else size)


class Pipeline:
    """One pass of `count` steps, each of which is taken once and given back once. Thread-safe.

    `parts_of` a step lie in one of `slots` buffers of `size` bytes. Every buffer that is neither
    taken nor being written is used to read a coming step, unless the pass doesn't `read`. So the
    reads get further ahead whenever the writes keep up. Steps may be taken in any order: one that
    finds no buffer, and no write to wait for, gets memory of its own. So does one that is larger.

    The `with` block ends once every transfer has. A failed one raises `TransferFailed`.
    """

    def __init__(
        self,
        disk: Disk,
        count: int,
        parts_of: Callable[[int], list[Part]],
        size: int,
        slots: int,
        read: bool = True,
        allocate: Allocate = in_huge_pages,
    ) -> None:
        self._disk, self._parts_of, self._size, self._read = disk, parts_of, size, read
        slots = min(slots, count) if size else 0
        ring = allocate(slots * size) if slots else memoryview(b"")
        self._free = [ring[slot * size :][:size] for slot in range(slots)]
        self._slots, self._count, self._next = slots, count, 0
        self._begun = set[int]()
        self._buffers: dict[int, memoryview] = {}
        self._tasks_left: dict[int, int] = {}  # of the steps that are being read or written
        self._writing = set[int]()
        self._changed = threading.Condition()
        self._error: BaseException | None = None
        with self._changed:
            self._read_ahead()

    def take(self, step: int) -> memoryview:
        """The step's buffer, once that has been read and verified."""
        with self._changed:
            self._changed.wait_for(lambda: step in self._begun or not self._writing)
            if step not in self._begun:
                self._begin(step, self._parts_of(step))
            self._changed.wait_for(lambda: step not in self._tasks_left)
            self._check()
            return self._buffers.get(step, memoryview(b""))

    def give(self, step: int, changed: Sequence[Part] = ()) -> None:
        """Give its buffer back, to be used again once the `changed` parts have been written."""
        with self._changed:
            self._check()
            if step in self._buffers:
                self._writing.add(step)
                self._start(step, changed, write=True)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: type | None, *_: object) -> None:
        if kind is GeneratorExit:  # the collector may be running in a thread that holds any lock
            self._next = self._count
            return
        with self._changed:
            self._next = self._count
            self._changed.wait_for(lambda: not self._tasks_left)
            self._free, self._buffers = [], {}
        if kind is None:
            self._check()

    def _read_ahead(self) -> None:
        while self._next < self._count and not self._error:
            if (step := self._next) not in self._begun:
                if not self._free:
                    return
                self._begin(step, self._parts_of(step))
            self._next = max(self._next, step + 1)

    def _begin(self, step: int, parts: list[Part]) -> None:
        self._begun.add(step)
        if parts:
            size = max(self._size, *(int(each[-1, AT] + each[-1, SIZE]) for _, each in parts))
            in_ring = self._free and size == self._size
            self._buffers[step] = self._free.pop() if in_ring else in_huge_pages(size)[:size]
            self._start(step, parts if self._read else [], write=False)

    def _start(self, step: int, parts: Sequence[Part], write: bool) -> None:
        pool = self._disk.writes if write else self._disk.reads
        self._tasks_left[step] = 1
        try:
            for file, pieces in parts:
                for task in _tasks(pieces):
                    pool.submit(self._move, step, file.write if write else file.read, task)
                    self._tasks_left[step] += 1
        except RuntimeError as error:  # the pager has been closed
            self._error = self._error or error
        self._end_task(step)

    def _move(self, step: int, move: Callable[[memoryview, Pieces], None], task: Pieces) -> None:
        try:
            if not self._error:
                move(self._buffers[step], task)
        except OSError as error:
            self._error = TransferFailed(f"the disk of offloaded state failed: {error.strerror}")
        except BaseException as error:
            self._error = error
        with self._changed:
            self._end_task(step)

    def _end_task(self, step: int) -> None:
        self._tasks_left[step] -= 1
        if self._tasks_left[step]:
            return
        del self._tasks_left[step]
        self._changed.notify_all()
        if step in self._writing:
            self._writing.remove(step)
            buffer = self._buffers.pop(step)
            if len(buffer) == self._size and len(self._free) + len(self._buffers) < self._slots:
                self._free.append(buffer)
            self._read_ahead()

    def _check(self) -> None:
        if self._error:
            raise self._error


def _tasks(pieces: Pieces) -> list[Pieces]:
    """Work for one thread at a time. Short pieces share a task."""
    count = min(-(-int(pieces[:, SIZE].sum()) // _TASK_BYTES), len(pieces))
    return [pieces[part] for part in split(len(pieces), max(count, 1))]
