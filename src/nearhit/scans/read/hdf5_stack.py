"""Frames in an HDF5 dataset.

h5py lets one thread in at a time, so frames that are stored plainly are read by offset instead.
"""

import math
import re
from functools import cached_property

import h5py
import numpy as np
import xxhash

from nearhit import waits
from nearhit.errors import NearhitError
from nearhit.scans.frames import (
    BATCH_BYTES,
    MOST_PIXELS,
    Stack,
    check_shape,
    in_threads,
    read_at,
    read_lines,
)
from nearhit.scans.read import hdf5
from nearhit.scans.read.hdf5_storage import Storage

_USUAL_ORDER = (0, 1, 2)
_DECODING = 3  # copies of a chunk: as stored, decoded, and a filter's scratch
_OPEN_SOURCE = 640 << 10  # HDF5 keeps each file of a virtual dataset open once it has read from it


def _declared_order(dataset: h5py.Dataset) -> tuple[int, ...] | None:
    """The dataset's axes of frames, rows and columns, by an attribute such as `y:theta:x`."""
    labels = ":".join(map(hdf5.text, np.ravel(dataset.attrs.get("axes", ()))))
    names = [name.strip() for name in re.split("[:,]", labels.lower())]
    if dataset.ndim == 2:  # which may have kept the labels of the stack that it is the mean of
        names = ["frame", *(name for name in names if name in ("y", "x"))]
    if len(names) != 3 or (names.count("y"), names.count("x")) != (1, 1):
        return None
    rows, columns = names.index("y"), names.index("x")
    return 3 - rows - columns, rows, columns


@waits.on(waits.SCAN)
class Hdf5Stack(Stack):
    """A dataset of one frame or many. `reordered` says that it is not `[frame, row, col]`."""

    def __init__(
        self, dataset: h5py.Dataset, may_be_complex: bool = False, most_pixels: int = MOST_PIXELS
    ) -> None:
        self.name, kinds = hdf5.describe(dataset), "uifc" if may_be_complex else "uif"
        if dataset.ndim not in (2, 3) or dataset.dtype.kind not in kinds or not dataset.size:
            raise NearhitError(
                f"{self.name} is not a stack of real frames: "
                f"its shape is {dataset.shape} and its type {dataset.dtype}"
                + ". Complex projections need --normalised complex"
                * (dataset.dtype.kind == "c")
            )
        order = _declared_order(dataset)
        self.is_transposed = None if order is None else order[1] > order[2]
        """Whether its columns are stored before its rows. None if it has no `axes`."""
        self._order = order or _USUAL_ORDER
        self.reordered = self._order != _USUAL_ORDER
        self.shape = self._in_order(dataset.shape)
        check_shape(self.name, *self.shape, most_pixels)
        self._storage = Storage(dataset)
        self.paths = self._storage.paths
        if self._storage.largest_chunk > BATCH_BYTES:
            self.decoding_bytes = _DECODING * self._storage.largest_chunk
        if (sources := dataset.is_virtual * len(set(self.paths)) * _OPEN_SOURCE) > BATCH_BYTES:
            self.decoding_bytes += sources
        self.dtype = (
            np.dtype("c8") if dataset.dtype.kind == "c" else dataset.dtype.newbyteorder("=")
        )
        self._dataset = dataset
        self._file = dataset.file
        self._descriptor = self._file.id.get_vfd_handle()
        self._filtered = dataset.id.get_create_plist().get_nfilters() > 0
        # HDF5 releases disagree on whether the offsets of chunks count a user block.
        self._by_offset = self._file.userblock_size == 0 and not dataset.is_virtual
        if self._filtered:
            self.decoded_together = self._in_order(dataset.chunks)[:2]

    def _in_order(self, sizes: tuple[int, ...]) -> tuple[int, int, int]:
        frames, rows, columns = ((1, *sizes)[-3:][axis] for axis in self._order)
        return frames, rows, columns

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
        if not self._by_offset or self._filtered or self.reordered or not native:
            return None
        frame_bytes = self.shape[1] * self.shape[2] * self.dtype.itemsize
        if (start := dataset.id.get_offset()) is not None:
            return start + frame_bytes * np.arange(self.shape[0])
        if dataset.chunks is None or dataset.chunks[1:] != self.shape[1:]:
            return None
        if any(any(chunk.chunk_offset[1:]) for chunk in self._chunks):
            return None  # HDF5 misplaces the chunks of a dataset that grows along a later axis
        offsets = np.full(self.shape[0], -1)
        for chunk in self._chunks:
            held = offsets[chunk.chunk_offset[0] :][: dataset.chunks[0]]
            held[:] = chunk.byte_offset + frame_bytes * np.arange(len(held))
        return offsets

    @cached_property
    def _written(self) -> np.ndarray:
        """Which frames are wholly stored or mapped. HDF5 reads the others as its fill value."""
        written = self._storage.written_along(self._order[0])
        return written if self._dataset.ndim == 3 else np.array([written.all()])

    def _sum_over_chunks(self, values: np.ndarray) -> np.ndarray:
        """For each frame, the sum of the values of the chunks that hold it."""
        axis = self._order[0]
        depth = self._dataset.chunks[axis]
        layers = np.array([chunk.chunk_offset[axis] // depth for chunk in self._chunks], int)
        sums = np.bincount(layers, values, minlength=math.ceil(self.shape[0] / depth))
        return sums[np.arange(self.shape[0]) // depth]

    def stored_sizes(self) -> np.ndarray | None:
        if not self._filtered or self._dataset.ndim == 2:
            return None
        if any(
            np.greater_equal(chunk.chunk_offset, self._dataset.shape).any()
            for chunk in self._chunks[-1:]
        ):
            return None  # misplaced, as in `_frame_offsets`
        sizes = np.array([chunk.size for chunk in self._chunks], float)
        return self._sum_over_chunks(sizes) / self._dataset.chunks[self._order[0]]

    def _check_frames(self, first: int, count: int) -> None:
        if not self._dataset.id.valid:  # its descriptor may by now be another file's
            raise ValueError(f"{self.name} has been closed")
        if not (written := self._written[first : first + count]).all():
            virtual, index = self._dataset.is_virtual, first + int(written.argmin())
            fault = "is not wholly mapped to a source" if virtual else "was never written"
            if short := self._storage.short_source(index):
                fault = f"lies past the end of {short}"
            raise NearhitError(
                f"frame {index} of {self.name} {fault}; "
                "if it is a projection, leave it out with --start-proj or --end-proj"
            )

    def read_into(self, out: np.ndarray, first: int, first_row: int) -> None:
        self._check_frames(first, len(out))
        if self._frame_offsets is None:
            self._read_through_library(out, first, slice(first_row, first_row + out.shape[1]))
            return
        offsets = self._frame_offsets[first : first + len(out)]
        skipped = first_row * self.shape[2] * self.dtype.itemsize
        if (np.diff(offsets) == out[0].nbytes).all():
            read_at(self._descriptor, out, int(offsets[0]) + skipped, self.name)
            return
        for frame, offset in zip(out, offsets.tolist(), strict=True):
            read_at(self._descriptor, frame, offset + skipped, self.name)

    def read_rows(self, out: np.ndarray, index: int, rows: range) -> None:
        self._check_frames(index, 1)
        if self._frame_offsets is None:
            self._read_through_library(out[None], index, slice(rows.start, rows.stop, rows.step))
            return
        start = int(self._frame_offsets[index])
        read_lines(self._descriptor, out, [start + row * out[0].nbytes for row in rows], self.name)

    def _read_through_library(self, out: np.ndarray, first: int, rows: slice) -> None:
        try:
            if self._dataset.ndim == 2 and self.reordered:
                out[0] = self._storage.read((slice(None), rows)).T
            elif self._dataset.ndim == 2:
                self._storage.read((rows,), out[0])
            elif self.reordered:
                box = (slice(first, first + len(out)), rows, slice(None))
                stored = self._storage.read(tuple(box[self._order.index(at)] for at in range(3)))
                out[...] = stored.transpose(self._order)
            else:
                self._storage.read(np.s_[first : first + len(out), rows], out)
        except OSError as error:
            raise NearhitError(
                f"cannot read frames {first} to {first + len(out) - 1} of {self.name}: {error}"
            ) from None

    @property
    def has_stored_digest(self) -> bool:
        return self._by_offset and self._frame_offsets is None and bool(self._chunks)

    def stored_digest(self) -> bytes | None:
        return self._stored_digest

    @cached_property
    def _stored_digest(self) -> bytes | None:
        """Hashes chunks as they are stored, which spares decompressing the whole scan."""
        if not self.has_stored_digest:
            return None
        chunks = self._chunks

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
        order = bytes(self._order) if self.reordered else b""
        return xxhash.xxh3_128_digest(b"".join(in_threads(digest, groups)) + order)
