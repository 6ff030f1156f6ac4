"""Where a dataset's values are stored, and whether they are all there.

HDF5 reads as the fill value whatever was never written, is not mapped, lies past the end of a
source or a raw file, or is in a source that it can't open at that moment. It reports none of them.
"""

import contextlib
import math
import os
import resource
from dataclasses import dataclass
from pathlib import Path

import h5py
import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.frames import MOST_PIXELS
from nearhit.scans.read import hdf5, hdf5_virtual
from nearhit.scans.read.hdf5_raw import RawFiles
from nearhit.scans.read.hdf5_virtual import Mapping

_SPARE_DESCRIPTORS = 256
_LONGEST_HOLE = 200  # in a numbered series of sources


@dataclass
class _Source:
    """The file behind one mapping."""

    mapping: Mapping
    file: str
    is_virtual: bool
    lacking: np.ndarray
    """The indices along the mapping's unlimited axis that it doesn't reach."""


class Storage:
    """Making one refuses a dataset that has lost a part. `paths` are the files that hold it."""

    def __init__(self, dataset: h5py.Dataset, depth: int = 0) -> None:
        self.dataset, self._depth = dataset, depth
        self._name, self._own = hdf5.describe(dataset), dataset.file.filename
        self.paths: list[str] = [self._own]
        self._sources: list[_Source] = []
        if depth > hdf5.DEEPEST_LINK:
            raise NearhitError(f"the virtual dataset {self._name} is made from itself")
        if max(dataset.shape or (), default=0) > MOST_PIXELS:
            raise NearhitError(f"{self._name} declares the shape {dataset.shape}, past any limit")
        if hdf5.was_never_written(dataset):
            raise NearhitError(f"{self._name} was created but never written")
        properties = dataset.id.get_create_plist()
        for index in range(properties.get_nfilters()):
            _load_filter(properties.get_filter(index)[0], self._name)
        self.largest_chunk = 0
        """The bytes of the largest that is decoded whole, also in the sources."""
        if properties.get_nfilters():
            self.largest_chunk = math.prod(dataset.chunks) * dataset.dtype.itemsize
        self._raw = RawFiles(dataset, by_library=depth > 0) if dataset.external else None
        self.paths += self._raw.paths if self._raw else ()
        if dataset.is_virtual:
            self._add_sources()
        self._boxes = np.array([source.mapping.bounds for source in self._sources], int)
        self._closed = np.ones(len(self._sources), bool)

    def _add_sources(self) -> None:
        mappings: dict[tuple[str, str], list[Mapping]] = {}
        for mapping in hdf5_virtual.mappings(self.dataset):
            mappings.setdefault((mapping.file, mapping.path), []).append(mapping)
        _allow_open_files(len({name for name, _ in mappings}), self._name)
        for (name, path), alike in mappings.items():
            with hdf5.open_file(self._source_file(name)) as file:
                self._add_source(file, path, alike)
        _allow_open_files(len(set(self.paths)), self._name)
        for series in hdf5_virtual.series(self.dataset):
            self._check_ends(series)

    def _add_source(self, file: h5py.File, path: str, mappings: list[Mapping]) -> None:
        found = hdf5.find(file, path)
        if found is None or any(mapping.overruns(found.shape or ()) for mapping in mappings):
            raise NearhitError(
                f"the virtual dataset {self._name} needs {path} in {file.filename}, "
                f"which is {'missing' if found is None else 'too short'}"
            )
        inner = Storage(found, self._depth + 1)
        written = inner.written_along(0) if found.ndim else np.ones(1, bool)
        for mapping in mappings:
            if not written[mapping.taken(len(written))].all():
                fault = "nothing is mapped to part of the virtual dataset {}"
                fault = fault if found.is_virtual else "part of {} was never written"
                raise NearhitError(fault.format(hdf5.describe(found)))
            lacking = mapping.lacking(found.shape)
            self._sources.append(_Source(mapping, file.filename, found.is_virtual, lacking))
        self.paths += inner.paths
        self.largest_chunk = max(self.largest_chunk, inner.largest_chunk)

    def _check_ends(self, series: hdf5_virtual.Series) -> None:
        """HDF5 ends a numbered series at its first missing source, whatever follows that."""
        end = series.length
        for number in range(end + 1, end + _LONGEST_HOLE):
            name, path = series.names(number)
            if place := self._search(name):
                with hdf5.open_file(place) as file:
                    if path in file:
                        lost, path = series.names(end)
                        raise NearhitError(
                            f"the virtual dataset {self._name} needs {path} in {lost}, which is "
                            f"missing or unreadable, though the series goes on in {place}"
                        )

    def _search(self, name: str) -> Path | None:
        """Where HDF5 will look for a source, in its order."""
        own = Path(self._own)
        if name == ".":
            return own
        wanted = Path(name)
        relative = Path(wanted.name) if wanted.is_absolute() else wanted
        prefixes = os.environ.get("HDF5_VDS_PREFIX", "").replace("${ORIGIN}", str(own.parent))
        places = [wanted] if wanted.is_absolute() else []
        places += [Path(prefix) / relative for prefix in prefixes.split(":") if prefix]
        places += [own.parent / relative, relative, own.resolve().parent / relative]
        return next(filter(os.path.isfile, places), None)

    def _source_file(self, name: str) -> Path:
        if (place := self._search(name)) is None:
            raise NearhitError(
                f"the virtual dataset {self._name} needs the file "
                f"{Path(self._own).parent / name}, which is missing"
            )
        return place

    def written_along(self, axis: int) -> np.ndarray:
        """For each index along an axis, whether all of it is stored or mapped."""
        dataset = self.dataset
        if dataset.is_virtual:
            mapped = hdf5_virtual.mapped_along(dataset, axis)
            for source in self._sources:
                if len(source.lacking):
                    along = source.mapping.unlimited_axis == axis
                    mapped[source.lacking if along else source.mapping.span(axis)] = False
            return mapped
        counts = np.ceil(np.divide(dataset.shape, dataset.chunks or dataset.shape)).astype(int)
        if dataset.chunks is None or dataset.id.get_num_chunks() >= counts.prod():
            return np.ones(dataset.shape[axis], bool)
        depth, layers = dataset.chunks[axis], list[int]()
        if dataset.maxshape.count(None) == 1 and dataset.maxshape[0] is not None:
            # HDF5 misplaces the chunks when it lists those of such a dataset.
            places = (np.multiply(at, dataset.chunks).tolist() for at in np.ndindex(*counts))
            layers = [place[axis] // depth for place in places if _has_chunk(dataset, place)]
        else:
            dataset.id.chunk_iter(lambda chunk: layers.append(chunk.chunk_offset[axis] // depth))
        whole = np.bincount(layers, minlength=counts[axis]) == counts.prod() // counts[axis]
        return whole[np.arange(dataset.shape[axis]) // depth]

    def short_source(self, index: int) -> str | None:
        """The file that ends before this index of an unlimited mapping."""
        return next((source.file for source in self._sources if index in source.lacking), None)

    def read(self, box: tuple[slice, ...], out: np.ndarray | None = None) -> np.ndarray:
        """The values in a box, whose later axes may be left out. `out` must be contiguous."""
        if self._raw:
            values = self._raw.read(box)
        else:
            self._open_sources(box)
            if out is not None:
                self.dataset.read_direct(out, box)
                return out
            values = self.dataset[box]
        if out is not None:
            out[...] = values
        return values

    def _open_sources(self, box: tuple[slice, ...]) -> None:
        """Make sure that HDF5 has opened the sources of a box. It then keeps them open."""
        if not self._closed.any():
            return
        wanted = self._closed.copy()
        for axis, part in enumerate(box):
            start, stop, _ = part.indices(self.dataset.shape[axis])
            wanted &= (self._boxes[:, 0, axis] < stop) & (self._boxes[:, 1, axis] >= start)
        for index in np.flatnonzero(wanted).tolist():
            self._open_source(self._sources[index])
            self._closed[index] = False

    def _open_source(self, source: _Source) -> None:
        mapping = source.mapping
        if source.is_virtual:
            # While we hold the inner dataset, HDF5 shares it, and its open sources, with the outer.
            with hdf5.open_file(source.file) as file:
                inner = Storage(file[mapping.path], self._depth + 1)
                inner._open_sources(())
                line = self.dataset[mapping.first_line]
        else:
            line = self.dataset[mapping.first_line]
        fill = np.full_like(line, self.dataset.fillvalue)
        if line.tobytes() == fill.tobytes() and not _is_open(source.file):
            raise NearhitError(
                f"the virtual dataset {self._name} needs the file {source.file}, which has gone "
                "or cannot be opened; restore it, and run the command again"
            )


def _has_chunk(dataset: h5py.Dataset, place: list[int]) -> bool:
    try:
        dataset.id.read_direct_chunk(tuple(place))
    except (RuntimeError, OSError):
        return False
    return True


def _is_open(path: str) -> bool:
    """Whether this process has the file open, and could open it again."""
    try:
        with open(path, "rb") as file:
            wanted = os.fstat(file.fileno())
        descriptors = os.listdir("/dev/fd")
    except OSError:
        return False
    for descriptor in reversed(descriptors):
        with contextlib.suppress(OSError):
            if os.path.samestat(os.fstat(int(descriptor)), wanted):
                return True
    return False


def _allow_open_files(count: int, name: str) -> None:
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    if count + _SPARE_DESCRIPTORS > hard > 0 and count > hard // 2:
        raise NearhitError(
            f"the virtual dataset {name} keeps {count:,} files open, but this process may open "
            f"only {hard:,}; raise `ulimit -Hn`, or copy the frames into one file"
        )
    if 4 * count > soft > 0:  # the flats and darks may have as many
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))


def _load_filter(code: int, name: str) -> None:
    if not h5py.h5z.filter_avail(code):
        with contextlib.suppress(ImportError):
            import hdf5plugin  # noqa: F401  (importing it registers its filters)
    if not h5py.h5z.filter_avail(code):
        raise NearhitError(
            f"{name} is compressed with HDF5 filter {code}, which is not installed; "
            "Bitshuffle, Blosc, LZ4 and Zstd need `pip install hdf5plugin`"
        )
