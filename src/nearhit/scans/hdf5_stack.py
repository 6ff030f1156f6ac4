"""Frames in an HDF5 dataset.

h5py lets one thread in at a time, so frames that are stored plainly are read by offset instead.
"""

import math
from functools import cached_property

import h5py
import numpy as np
import xxhash

from nearhit.errors import NearhitError
from nearhit.scans import hdf5
from nearhit.scans.frames import BATCH_BYTES, Stack, in_threads, read_at


class Hdf5Stack(Stack):
    def __init__(self, dataset: h5py.Dataset) -> None:
        self.name = hdf5.describe(dataset)
        if dataset.ndim not in (2, 3) or dataset.dtype.kind not in "uif" or not dataset.size:
            raise NearhitError(
                f"{self.name} is not a stack of real frames: "
                f"its shape is {dataset.shape} and its type {dataset.dtype}"
            )
        hdf5.check_readable(dataset)
        self.shape = (math.prod(dataset.shape[:-2]), dataset.shape[-2], dataset.shape[-1])
        self.dtype = dataset.dtype.newbyteorder("=")
        self._dataset = dataset
        self._file = dataset.file
        self._descriptor = self._file.id.get_vfd_handle()
        self._filtered = dataset.id.get_create_plist().get_nfilters() > 0
        # HDF5 releases disagree on whether the offsets of chunks count a user block.
        self._by_offset = self._file.userblock_size == 0 and not dataset.is_virtual

    @cached_property
    def _chunks(self) -> list[h5py.h5d.StoreInfo]:
        chunks: list[h5py.h5d.StoreInfo] = []
        if self._dataset.chunks:
            self._dataset.id.chunk_iter(chunks.append)
        return chunks

    @cached_property
    def _frame_offsets(self) -> np.ndarray | None:
        """Where each frame starts in the file, if frames lie there whole."""
        dataset = self._dataset
        native = dataset.dtype.isnative and dataset.id.get_type() == h5py.h5t.py_create(self.dtype)
        if not self._by_offset or self._filtered or not native:
            return None
        frame_bytes = self.shape[1] * self.shape[2] * self.dtype.itemsize
        if (start := dataset.id.get_offset()) is not None:
            return start + frame_bytes * np.arange(self.shape[0])
        if dataset.chunks is None or dataset.chunks[1:] != self.shape[1:]:
            return None
        offsets = np.full(self.shape[0], -1)
        for chunk in self._chunks:
            held = offsets[chunk.chunk_offset[0] :][: dataset.chunks[0]]
            held[:] = chunk.byte_offset + frame_bytes * np.arange(len(held))
        return offsets

    @cached_property
    def _written(self) -> np.ndarray:
        """Which frames have all their chunks. HDF5 would read the others as its fill value."""
        chunk_shape = self._dataset.chunks
        if (whole := hdf5.has_every_chunk(self._dataset)) or len(chunk_shape) == 2:
            return np.full(self.shape[0], whole)
        grid = np.ceil(np.divide(self.shape, chunk_shape)).astype(int)
        layers = [chunk.chunk_offset[0] // chunk_shape[0] for chunk in self._chunks]
        complete = np.bincount(layers, minlength=grid[0]) == grid[1:].prod()
        return complete.repeat(chunk_shape[0])

    def read_into(self, out: np.ndarray, first: int, first_row: int) -> None:
        if not self._dataset.id.valid:  # its descriptor may by now be another file's
            raise ValueError(f"{self.name} has been closed")
        if not (written := self._written[first : first + len(out)]).all():
            raise NearhitError(
                f"frame {first + int(written.argmin())} of {self.name} was never written; "
                "if it is a projection, leave it out with --start-proj or --end-proj"
            )
        if self._frame_offsets is None:
            self._read_through_library(out, first, first_row)
            return
        offsets = self._frame_offsets[first : first + len(out)]
        skipped = first_row * self.shape[2] * self.dtype.itemsize
        if (np.diff(offsets) == out[0].nbytes).all():
            read_at(self._descriptor, out, int(offsets[0]) + skipped, self.name)
            return
        for frame, offset in zip(out, offsets.tolist(), strict=True):
            read_at(self._descriptor, frame, offset + skipped, self.name)

    def _read_through_library(self, out: np.ndarray, first: int, first_row: int) -> None:
        rows = slice(first_row, first_row + out.shape[1])
        try:
            if self._dataset.ndim == 2:
                self._dataset.read_direct(out[0], np.s_[rows])
            else:
                self._dataset.read_direct(out, np.s_[first : first + len(out), rows])
        except OSError as error:
            raise NearhitError(
                f"cannot read frames {first} to {first + len(out) - 1} of {self.name}: {error}"
            ) from None

    def stored_digest(self) -> bytes | None:
        return self._stored_digest

    @cached_property
    def _stored_digest(self) -> bytes | None:
        """Hashes chunks as they are stored, which spares decompressing the whole scan."""
        if not self._by_offset or self._frame_offsets is not None or not (chunks := self._chunks):
            return None

        def digest(group: list[h5py.h5d.StoreInfo]) -> bytes:
            hasher = xxhash.xxh3_128()
            for chunk in group:
                stored = np.empty(chunk.size, np.uint8)
                read_at(self._descriptor, stored, chunk.byte_offset, self.name)
                hasher.update(f"{chunk.chunk_offset} {chunk.filter_mask}".encode())
                hasher.update(stored.data)
            return hasher.digest()

        step = math.ceil(BATCH_BYTES / (math.prod(self._dataset.chunks) * self.dtype.itemsize))
        groups = [chunks[start : start + step] for start in range(0, len(chunks), step)]
        return xxhash.xxh3_128_digest(b"".join(in_threads(digest, groups)))
