"""Telling whether a draft that was left on a disk still holds what was written to it."""

import math
import os
import stat
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np
import xxhash

from nearhit import waits
from nearhit.scans.frames import BATCH_BYTES, in_threads
from nearhit.scans.volumes.formats import levels_of, slice_place
from nearhit.scans.volumes.spec import VolumeSpec


class Checksum(NamedTuple):
    """Of some rows of some slices of one level, as they are stored."""

    level: int
    z0: int
    y0: int
    slices: int
    rows: int
    value: int


def of_strips(level: int, z0: int, y0: int, strips: np.ndarray) -> Checksum:
    """`strips` is `[z, y, x]`."""
    value = xxhash.xxh3_64_intdigest(np.ascontiguousarray(strips).view(np.uint8).data)
    return Checksum(level, z0, y0, strips.shape[0], strips.shape[1], value)


@waits.on(waits.VOLUME)
class StoredVolume:
    """An uncompressed volume whose voxels start at `offset` in each of its files."""

    def __init__(self, spec: VolumeSpec, volume: Path, offset: int) -> None:
        self._spec, self._volume, self._offset = spec, volume, offset
        self._levels = levels_of(spec)

    def frame(self) -> str:
        """A digest of all but the voxels, which no write changes. A link of any kind changes it."""
        voxels: dict[Path, tuple[int, int]] = {}
        for level, (depth, *sides) in enumerate(self._levels):
            for path, start in (self._place(level, z) for z in range(depth)):
                stop = start + self._spec.voxel_bytes * math.prod(sides)
                voxels[path] = voxels.get(path, (start,))[0], stop

        def described(path: Path) -> bytes:
            found, name = path.lstat(), os.fsencode(path.relative_to(self._volume))
            if not stat.S_ISREG(found.st_mode) or found.st_nlink > 1:
                return name * stat.S_ISDIR(found.st_mode)
            start, stop = voxels.get(path, (0, 0))
            rest = b"".join((*_read(path, 0, start), *_read(path, stop, found.st_size)))
            return xxhash.xxh3_64_digest(name + rest, seed=found.st_size)

        paths = sorted([self._volume, *self._volume.rglob("*")])
        return xxhash.xxh3_64_hexdigest(b"/".join(in_threads(described, paths)))

    def holds(self, frame: str, checksums: Iterable[Checksum]) -> bool:
        """Also that the slices which nobody writes are still zero."""
        with suppress(OSError):
            return (
                self.frame() == frame
                and all(in_threads(self._is_zero, list(self._unwritten_slices())))
                and all(in_threads(self._has, list(checksums)))
            )
        return False

    def _place(self, level: int, z: int) -> tuple[Path, int]:
        return slice_place(self._spec, self._volume, self._offset, level, z)

    def _unwritten_slices(self) -> Iterator[tuple[int, int]]:
        slab = self._spec.written_slices
        for level, (depth, _, _) in enumerate(self._levels):
            written = range(slab.start >> level, -(-slab.stop >> level))
            yield from ((level, z) for z in range(depth) if z not in written)

    def _is_zero(self, place: tuple[int, int]) -> bool:
        level, z = place
        pieces = self._rows(level, z, 0, self._levels[level][1])
        return not any(np.frombuffer(piece, np.uint8).any() for piece in pieces)

    def _has(self, checksum: Checksum) -> bool:
        level, z0, y0, slices, rows, value = checksum
        found = xxhash.xxh3_64()
        for z in range(z0, z0 + slices):
            for piece in self._rows(level, z, y0, rows):
                found.update(piece)
        return found.intdigest() == value

    def _rows(self, level: int, z: int, y0: int, count: int) -> Iterator[bytes]:
        (path, first), line = self._place(level, z), self._spec.voxel_bytes * self._levels[level][2]
        return _read(path, first + y0 * line, first + (y0 + count) * line)


def _read(path: Path, start: int, stop: int) -> Iterator[bytes]:
    if start < stop:
        with path.open("rb", buffering=0) as file:
            for at in range(start, stop, BATCH_BYTES):
                yield os.pread(file.fileno(), min(BATCH_BYTES, stop - at), at)
