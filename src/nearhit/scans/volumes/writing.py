"""Writing the voxels of a draft, from any number of processes and in any order."""

import math
import os
import sys
import threading
from collections.abc import Callable, Iterable, Sequence
from contextlib import AbstractContextManager, ExitStack, nullcontext
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import numpy as np

from nearhit import waits
from nearhit.cluster.disk.direct import is_direct, open_direct, write_at
from nearhit.errors import NearhitError
from nearhit.scans.frames import in_threads, read_at
from nearhit.scans.volumes import checksums, claims, draft_files, pyramid, staging
from nearhit.scans.volumes.formats import levels_of, slice_place
from nearhit.scans.volumes.reading import Volume, open_volume
from nearhit.scans.volumes.spec import VolumeSpec, format_for
from nearhit.scans.volumes.staging import Draft, explained

__all__ = ["Block", "Volume", "VolumeSpec", "Writer", "finish", "format_for", "open_volume"]

_PAGE = 4096
_LONG_WRITE = 64 << 10
"""Shorter ones are left to the page cache, which joins them."""
_DIRECT_FROM = 256 << 20
"""Bytes of a volume. A smaller one is as quickly written through the page cache."""


class Block(NamedTuple):
    """`values[y, z, x]` from the volume's row `y0` and slice `z0` on, as they are stored."""

    y0: int
    z0: int
    values: np.ndarray


def slices_together(spec: VolumeSpec) -> int:
    """Within the slab, blocks must begin and end on multiples of this, for a pyramid's sake."""
    return 2 ** (len(levels_of(spec)) - 1)


@waits.on(waits.VOLUME)
class Writer:
    """One process's access to a draft that has been begun. Thread-safe."""

    connections = 0

    def __init__(self, draft: Draft) -> None:
        self._draft, self._root, self._volume = draft, draft.root, draft.volume
        with explained(draft.spec):
            layout = draft.layout()
        self._spec, self._offset, self._levels = layout.spec, layout.offset, levels_of(layout.spec)
        self._takes_checksums = bool(layout.solve)
        self._checksums: dict[int, set[checksums.Checksum]] = {}
        """By the first row of their blocks."""
        self._slab = layout.spec.written_slices
        self._dtype, self._size = layout.spec.dtype, layout.spec.voxel_bytes
        self._unsynced: set[Path] = set()
        self._committing, self._syncs_begun = threading.Lock(), 0
        self._failure: OSError | None = None
        # Writes of both kinds wait for each other, so nearly all must be able to go direct.
        lines_fit = self._size * layout.spec.shape[2] % 512 == 0 and layout.offset % _PAGE == 0
        self._direct = lines_fit and self._size * math.prod(layout.spec.shape) >= _DIRECT_FROM
        self._one_file = threading.Lock() if layout.spec.format == "h5" else nullcontext()
        """Threads that write one file through the page cache would only spin on its lock."""

    def write(self, block: Block) -> None:
        y0, z0, values = block
        (_, height, width), (rows, count, _) = self._spec.shape, values.shape
        inside = 0 <= y0 <= height - rows and self._slab.start <= z0 <= self._slab.stop - count
        if not inside or values.shape[2] != width:
            raise ValueError(f"{values.shape} at y = {y0}, z = {z0} don't fit {self._spec.shape}")
        slices = values.swapaxes(0, 1)
        if (
            values.dtype != self._dtype
            or not slices.flags.c_contiguous
            or slices.ctypes.data % _PAGE
        ):
            np.copyto(slices := page_aligned(slices.shape, self._dtype), values.swapaxes(0, 1))
        part = pyramid.Rows(y0, z0, slices.swapaxes(0, 1))
        with explained(self._spec):
            for level in range(len(self._levels)):
                part = pyramid.halve(part, self._levels[level - 1]) if level else part
                if not len(part.values):
                    break
                self._write_level(level, part)
                if self._takes_checksums:
                    taken = checksums.of_strips(level, part.z0, part.y0, part.values.swapaxes(0, 1))
                    self._checksums.setdefault(y0, set()).add(taken)

    def commit(self, cuts: Sequence[int]) -> None:
        """Put on disk the rows that this writer has written, in blocks that end at `cuts`.

        A command commits for every node, so all that wait meanwhile share the next sync.
        """
        syncs_before = self._syncs_begun
        with explained(self._spec), self._committing:
            if self._failure:  # the system reports a lost write once, and it may be any node's
                raise self._failure
            if self._syncs_begun == syncs_before:
                self._syncs_begun += 1
                paths = list(self._unsynced.copy())
                self._unsynced.difference_update(paths)
                try:
                    in_threads(_sync, paths)
                except OSError as error:
                    self._failure = error
                    raise
            for start, stop in pairwise(cuts):
                blocks = (self._checksums.get(y0, set()).copy() for y0 in range(start, stop))
                self._draft.commit(start, stop, [each for block in blocks for each in block])

    def _place(self, level: int, z: int) -> tuple[Path, int]:
        return slice_place(self._spec, self._volume, self._offset, level, z)

    def _opened(
        self, path: Path, opener: Callable[..., int] = os.open
    ) -> AbstractContextManager[int]:
        """Write-only, because a network file system may send back whole pages that it has read."""
        return draft_files.opened(self._root, path, os.O_WRONLY, opener)

    def _write_level(self, level: int, rows: pyramid.Rows) -> None:
        strips, (_, height, width) = rows.values.swapaxes(0, 1), self._levels[level]
        if self._spec.format != "h5":
            files = [strips[z : z + 1] for z in range(len(strips))]
        else:
            files = [strips[None] if len(rows.values) == height else strips]
        for z, runs in enumerate(files, rows.z0):
            path, first = self._place(level, z)
            line = self._size * width
            offsets = range(first + rows.y0 * line, sys.maxsize, height * line)
            if level or not self._write_direct(path, runs, offsets):
                self._write_through_cache(path, runs, offsets)
            self._unsynced.add(path)

    def _write_direct(self, path: Path, runs: np.ndarray, offsets: range) -> bool:
        """False if it can't be. Threads then share no lock, and fill no fresh memory."""
        size = runs[0].nbytes
        if not self._direct or size < _LONG_WRITE or (offsets.start | offsets.step | size) % _PAGE:
            return False
        with self._opened(path, open_direct) as file:
            for run, offset in zip(runs, offsets, strict=False):
                _write_at(file, run, offset)
            self._direct = is_direct(file)
        return True

    def _write_through_cache(self, path: Path, runs: np.ndarray, offsets: range) -> None:
        with self._opened(path) as file:
            with self._one_file:
                for run, offset in zip(runs, offsets, strict=False):
                    _write_at(file, run, offset)
            if (size := runs[0].nbytes) >= _LONG_WRITE:
                for offset in offsets[: len(runs)]:  # starts the write-back, so the disk works too
                    os.posix_fadvise(file, offset, size, os.POSIX_FADV_DONTNEED)

    def complete(self) -> None:
        """Raise unless all rows are committed. Then make those of a pyramid that no writer could,
        and any compressed copy."""
        written, seams = np.zeros(self._spec.shape[1], bool), set()
        for start, stop in self._draft.committed():
            written[start:stop] = True
            seams |= {start, stop}
        if not written.all():
            raise NearhitError(
                f"{np.count_nonzero(~written)} rows of {self._spec.path} were never written, "
                f"from y = {written.argmin()} on"
            )
        for level, (depth, _, _) in enumerate(self._levels):
            if rows := pyramid.rows_across(seams - {0, len(written)}, level):
                in_threads(partial(self._write_across_seams, level, rows), list(range(depth)))
        if self._spec.is_compressed:
            staging.compress(self._draft)

    def _write_across_seams(self, level: int, rows: Iterable[int], z: int) -> None:
        depth, height, width = finer = self._levels[level - 1]
        paths = [self._place(level - 1, at)[0] for at in range(depth)[2 * z :][:2]]
        with ExitStack() as stack:
            sources = [stack.enter_context(path.open("rb", buffering=0)) for path in paths]
            file = stack.enter_context(self._opened(self._place(level, z)[0]))
            for y in rows:
                block = np.empty((len(paths), min(2, height - 2 * y), width), self._dtype)
                for source, into in zip(sources, block, strict=True):
                    read_at(source.fileno(), into, 2 * y * into[0].nbytes, source.name)
                row = pyramid.halve(pyramid.Rows(2 * y, 2 * z, block.swapaxes(0, 1)), finer).values
                _write_at(file, row, y * row.nbytes)
            os.fdatasync(file)


@waits.on(waits.VOLUME)
def finish(draft: Draft, is_doubtful: bool = False) -> str:
    """Give the volume its name, once every row is committed. Harmless if that has been done.

    Returns its path, which is not the one asked for if it is doubtful.
    """
    if not (path := staging.published_path(draft.spec, draft.run)):
        try:
            with explained(draft.spec):
                claims.withdraw_all(draft.folder)
                Writer(draft).complete()
                path = staging.publish(draft, is_doubtful)
        except NearhitError:
            if not (path := staging.published_path(draft.spec, draft.run)) or draft.folder.exists():
                raise  # or else another command has finished it meanwhile
    staging.abandon(draft.spec, draft.run)
    return path


def page_aligned(shape: tuple[int, ...], dtype: str) -> np.ndarray:
    """An empty array that direct I/O accepts."""
    size = np.dtype(dtype).itemsize * math.prod(shape)
    memory = np.empty(size + _PAGE, np.uint8)
    return memory[-memory.ctypes.data % _PAGE :][:size].view(dtype).reshape(shape)


def _write_at(file: int, block: np.ndarray, offset: int) -> None:
    write_at(file, np.ascontiguousarray(block).view(np.uint8).data.cast("B"), offset)


@waits.on(waits.VOLUME)
def _sync(path: Path) -> None:
    file = os.open(path, os.O_WRONLY)
    try:
        os.fdatasync(file)
    finally:
        os.close(file)
