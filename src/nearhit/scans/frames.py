"""Stacks of frames, whatever holds them, and selections from them."""

import os
import threading
from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from itertools import pairwise
from typing import TypeVar

import numpy as np
import xxhash

from nearhit import waits
from nearhit.errors import NearhitError
from nearhit.parallel import parallel_map

BATCH_BYTES = 4 << 20
MOST_FRAMES = 1_000_000
MOST_PIXELS = 1 << 28
_MOST_THREADS = 16
_PIXELS_PER_THREAD = 1 << 15
_SPARSE = 24  # rows from one that is wanted to the next

T = TypeVar("T")
_from_page_cache = threading.Lock()


class Stack(ABC):
    """Frames `[index, row, col]` that several threads may read at once."""

    name: str
    shape: tuple[int, int, int]
    dtype: np.dtype
    paths: Sequence[str] = ()
    """The files that hold the frames."""
    flips: tuple[bool, bool] = (False, False)
    """Whether the frames' own headers say that their rows are reversed, and their columns."""
    decoded_together: tuple[int, int] | None = None
    """For compressed storage, the frames and rows that reading one pixel decodes."""
    decoding_bytes = 0
    """The memory that a process needs to read any frame, beyond that of a batch of frames."""

    @abstractmethod
    def read_into(self, out: np.ndarray, first: int, first_row: int) -> None:
        """Fill the contiguous `out` with consecutive frames, from `first_row` on."""

    def read_rows(self, out: np.ndarray, index: int, rows: range) -> None:
        """Fill the contiguous `out` with evenly spaced rows of one frame."""
        band = np.empty((1, rows[-1] + 1 - rows.start, self.shape[2]), self.dtype)
        self.read_into(band, index, rows.start)
        out[:] = band[0, :: rows.step]

    @property
    def has_stored_digest(self) -> bool:
        """If so, its frames may be dear to read one by one."""
        return False

    def stored_digest(self) -> bytes | None:
        """A digest of all content, if the stack can make one faster than by reading frames."""
        return None

    def stored_sizes(self) -> np.ndarray | None:
        """The bytes that each frame takes, if it is compressed."""
        return None


class LevelStack(Stack):
    """One frame with the same value in every pixel, for a flat or dark that is only a number."""

    def __init__(self, name: str, level: float, frame_shape: tuple[int, int] = (1, 1)) -> None:
        self.name, self.level = name, level
        self.shape, self.dtype = (1, *frame_shape), np.dtype(np.float32)

    def read_into(self, out: np.ndarray, first: int, first_row: int) -> None:
        out[:] = self.level


def check_shape(
    name: str, count: int, rows: int, columns: int, most_pixels: int = MOST_PIXELS
) -> None:
    """Refuse a stack that no detector made, before anything is allocated for it."""
    if count > MOST_FRAMES or rows * columns > most_pixels:
        raise NearhitError(
            f"{name} declares {count:,} frames of {rows:,}×{columns:,} pixels; the limits are "
            f"{MOST_FRAMES:,} frames and {most_pixels:,} pixels a frame"
        )


@waits.on(waits.SCAN)
@dataclass(frozen=True)
class Frames:
    """Chosen frames and rows of a stack.

    Where the files state them, `exposures` (seconds) and `monitor` (the beam's strength) have a
    value for every frame of the stack. So have flats' `dates`: the projections taken before each.
    """

    stack: Stack
    indices: np.ndarray
    rows: range
    exposures: np.ndarray | None = None
    monitor: np.ndarray | None = None
    monitor_is_rate: bool = False
    """Whether its units say that it doesn't count over the exposure."""
    dates: np.ndarray | None = None

    @classmethod
    def of(cls, stack: Stack, indices: np.ndarray | None = None) -> "Frames":
        everything = np.arange(stack.shape[0])
        return cls(stack, everything if indices is None else indices, range(stack.shape[1]))

    def __len__(self) -> int:
        return len(self.indices)

    def only(self, chosen: slice | np.ndarray) -> "Frames":
        return replace(self, indices=self.indices[chosen])

    @property
    def frame_shape(self) -> tuple[int, int]:
        return len(self.rows), self.stack.shape[2]

    def read(self, start: int, stop: int) -> np.ndarray:
        indices = self.indices[start:stop]
        out = np.empty((len(indices), *self.frame_shape), self.stack.dtype)
        if len(indices):
            edges = [0, *(np.flatnonzero(np.diff(indices) != 1) + 1).tolist(), len(indices)]
            for begin, end in pairwise(edges):
                self.stack.read_into(out[begin:end], int(indices[begin]), self.rows.start)
        return out

    def reads_sparsely(self, step: int) -> bool:
        return step >= _SPARSE and not (self.stack.decoded_together or self.stack.has_stored_digest)

    def read_every(self, step: int, start: int, stop: int) -> np.ndarray:
        """`read(start, stop)[:, ::step]`, without reading the other rows where that is quicker."""
        if not self.reads_sparsely(step):
            return self.read(start, stop)[:, ::step]
        indices, rows = self.indices[start:stop].tolist(), self.rows[::step]
        out = np.empty((len(indices), len(rows), self.stack.shape[2]), self.stack.dtype)
        for frame, index in zip(out, indices, strict=True):
            self.stack.read_rows(frame, index, rows)
        return out

    def batches(self) -> list[tuple[int, int]]:
        """Ranges of frames that are small enough to stay in a processor's cache."""
        rows, columns = self.frame_shape
        step = max(1, BATCH_BYTES // (rows * columns * self.stack.dtype.itemsize))
        return [(start, min(start + step, len(self))) for start in range(0, len(self), step)]

    def digest(self, visit: Callable[[int, np.ndarray], None] | None = None) -> bytes:
        """If that takes reading the frames, `visit` sees each batch and its first's number."""

        def read_and_hash(batch: tuple[int, int]) -> bytes:
            frames = self.read(*batch)
            if visit:
                visit(batch[0], frames)
            return xxhash.xxh3_128_digest(frames.data)

        digest = xxhash.xxh3_128(f"{self.stack.dtype.str} {self.frame_shape}".encode())
        if stored := self.stack.stored_digest():
            digest.update(stored + self.indices.tobytes() + str(self.rows).encode())
        else:
            for part in in_threads(read_and_hash, self.batches()):
                digest.update(part)
        return digest.digest()


def thread_count() -> int:
    return min(_MOST_THREADS, len(os.sched_getaffinity(0)))


def in_threads(work: Callable[..., T], items: list, pixels: int | None = None) -> list[T]:
    """`parallel_map` on this process's cores.

    Work of many NumPy calls on so few `pixels` gets fewer, or they would queue for the interpreter.
    """
    most = thread_count() if pixels is None else min(thread_count(), pixels // _PIXELS_PER_THREAD)
    return parallel_map(work, items, most)


def read_at(descriptor: int, out: np.ndarray, offset: int, name: str) -> None:
    """Fill a contiguous array from a file, without moving the file's position."""
    if offset < 0:  # to the system, -1 means the file's position
        raise NearhitError(f"cannot tell where the frames of {name} are stored")
    view = out.reshape(-1).view(np.uint8).data
    while view:
        try:
            count = os.preadv(descriptor, [view], offset)
        except OSError as error:
            raise NearhitError(f"cannot read {name}: {error.strerror}") from None
        if count == 0:
            raise NearhitError(f"{name} is cut short: it ends at byte {offset}")
        view, offset = view[count:], offset + count


def read_lines(descriptor: int, out: np.ndarray, offsets: Sequence[int], name: str) -> None:
    """Fill each short line of `out` from its offset.

    Threads that make many quick calls hand Python's lock to and fro, and eight are eight times
    slower than one. So they take turns to read what is in memory, and wait together for the rest.
    """
    missing = []
    with _from_page_cache:
        for line, offset in zip(out, offsets, strict=True):
            try:
                count = os.preadv(descriptor, [line], offset, os.RWF_NOWAIT)
            except (OSError, AttributeError):  # it is on the disk, or this system can't tell
                count = 0
            if count < line.nbytes:
                missing.append((line, offset))
    for line, offset in missing:
        read_at(descriptor, line, offset, name)
