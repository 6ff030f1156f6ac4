"""Opening HDF5 files and datasets, with errors that name whatever is missing."""

import contextlib
import os
import posixpath
from collections.abc import Iterator
from pathlib import Path

import h5py
import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.frames import MOST_FRAMES
from nearhit.scans.read.hdf5_virtual import mapped_along

_DEEPEST_LINK = 16


def open_file(path: str | Path) -> h5py.File:
    try:
        return h5py.File(path, "r")
    except OSError as error:
        if not os.path.exists(path):
            raise NearhitError(f"{path} does not exist") from None
        raise NearhitError(f"cannot read {path} as HDF5: {error}") from None


def text(value: object) -> str:
    """An attribute or scalar that holds text, in any of the ways that HDF5 writers store it."""
    if isinstance(value, np.ndarray) and value.size == 1:
        value = value.item()
    return (value.decode(errors="replace") if isinstance(value, bytes) else str(value)).strip()


def units(dataset: h5py.Dataset) -> str:
    return text(dataset.attrs.get("units", dataset.attrs.get("unit", "")))


def describe(dataset: h5py.Dataset) -> str:
    return f"{dataset.file.filename}:{dataset.name}"


def find(file: h5py.File, path: str) -> h5py.Dataset | None:
    """The dataset, or None if nothing has that name. A link that leads nowhere is an error."""
    node = file
    for part in filter(None, path.split("/")):
        link = node.get(part, getlink=True) if isinstance(node, h5py.Group) else None
        if link is None:
            return None
        child = node.get(part)
        if child is None:
            raise NearhitError(f"{file.filename}:{path} {_dangling(node, link)}")
        node = child
    if not isinstance(node, h5py.Dataset):
        raise NearhitError(f"{file.filename}:{path} is a group, not a dataset")
    return node


def require(file: h5py.File, path: str, option: str) -> h5py.Dataset:
    dataset = find(file, path)
    if dataset is None:
        raise NearhitError(f"{file.filename} has no dataset {path}; name another with {option}")
    return dataset


def datasets(file: h5py.File, paths: list[str]) -> Iterator[tuple[str, h5py.Dataset]]:
    """Those of the paths that lead to a dataset, each dataset once."""
    seen = []
    for path in paths:
        dataset = file.get(path)
        if isinstance(dataset, h5py.Dataset) and dataset not in seen:
            seen.append(dataset)
            yield path, dataset


def _dangling(group: h5py.Group, link: h5py.SoftLink | h5py.ExternalLink) -> str:
    for _ in range(_DEEPEST_LINK):
        if isinstance(link, h5py.ExternalLink):
            return f"links to {link.path} in {link.filename}, which is missing or unreadable"
        parent = group.get(posixpath.dirname(link.path) or ".")
        onward = parent.get(posixpath.basename(link.path), getlink=True) if parent else None
        if onward is None:
            break
        group, link = parent, onward
    return f"links to {link.path}, which is missing"


def is_list(dataset: h5py.Dataset) -> bool:
    return dataset.shape is not None and sum(length != 1 for length in dataset.shape) <= 1


def numbers(dataset: h5py.Dataset) -> np.ndarray:
    """A list with at most one number for each frame, as float64."""
    if dataset.dtype.kind not in "buif" or not is_list(dataset):
        raise NearhitError(f"{describe(dataset)} is not a list of numbers")
    if dataset.size > MOST_FRAMES:
        raise NearhitError(
            f"{describe(dataset)} declares {dataset.size:,} values; the limit is {MOST_FRAMES:,}"
        )
    check_readable(dataset)
    _check_mapped(dataset)
    return np.asarray(dataset[()], np.float64).ravel()


def optional_numbers(file: h5py.File, path: str) -> np.ndarray | None:
    """The list of numbers at a place that a file need not have."""
    dataset = file.get(path)
    if not isinstance(dataset, h5py.Dataset) or dataset.dtype.kind not in "buif":
        return None
    return numbers(dataset) if dataset.size and is_list(dataset) else None


def optional_word(file: h5py.File, path: str) -> str:
    """A setting in lower case, or "". EPICS stores text as rows of character codes."""
    dataset = file.get(path)
    if not isinstance(dataset, h5py.Dataset) or not 0 < (dataset.size or 0) <= MOST_FRAMES:
        return ""
    values = np.ravel(dataset[()])
    if values.dtype.kind in "ui" and values.itemsize == 1 and values[0] >= ord("A"):
        return text(values.tobytes().partition(b"\0")[0]).lower()
    if values.dtype.kind in "buif":
        return f"{float(values[0]):g}"
    return text(values[0]).partition("\0")[0].lower()


def _check_mapped(dataset: h5py.Dataset) -> None:
    if not (dataset.is_virtual and dataset.ndim and dataset.size):
        return
    if len(dataset) > MOST_FRAMES or not mapped_along(dataset, 0).all():
        raise NearhitError(f"nothing is mapped to part of the virtual dataset {describe(dataset)}")


def check_readable(dataset: h5py.Dataset, depth: int = 0) -> list[str]:
    """Refuse a dataset that HDF5 would fail on later, or would silently read as zeros.

    Returns the files that hold it.
    """
    if depth > _DEEPEST_LINK:
        raise NearhitError(f"the virtual dataset {describe(dataset)} is made from itself")
    if dataset.is_virtual:
        sources = _check_virtual_sources(dataset, depth)
        if depth:
            _check_mapped(dataset)
        return [dataset.file.filename, *sources]
    properties = dataset.id.get_create_plist()
    for index in range(properties.get_nfilters()):
        _load_filter(properties.get_filter(index)[0], dataset)
    if was_never_written(dataset):
        raise NearhitError(f"{describe(dataset)} was created but never written")
    if depth and not has_every_chunk(dataset):
        raise NearhitError(f"part of {describe(dataset)} was never written")
    return [dataset.file.filename, *(name for name, _, _ in dataset.external or ())]


def was_never_written(dataset: h5py.Dataset) -> bool:
    elsewhere = dataset.is_virtual or dataset.external
    return bool(dataset.size and not elsewhere and dataset.id.get_storage_size() == 0)


def has_every_chunk(dataset: h5py.Dataset) -> bool:
    if dataset.chunks is None:
        return True
    return bool(
        dataset.id.get_num_chunks() >= np.ceil(np.divide(dataset.shape, dataset.chunks)).prod()
    )


def _load_filter(code: int, dataset: h5py.Dataset) -> None:
    if not h5py.h5z.filter_avail(code):
        with contextlib.suppress(ImportError):
            import hdf5plugin  # noqa: F401  (importing it registers its filters)
    if not h5py.h5z.filter_avail(code):
        raise NearhitError(
            f"{describe(dataset)} is compressed with HDF5 filter {code}, which is not installed; "
            "Bitshuffle, Blosc, LZ4 and Zstd need `pip install hdf5plugin`"
        )


def _check_virtual_sources(dataset: h5py.Dataset, depth: int) -> list[str]:
    properties, paths = dataset.id.get_create_plist(), []
    sources: dict[tuple[str, str], list[int]] = {}
    for index in range(properties.get_virtual_count()):
        source = properties.get_virtual_filename(index), properties.get_virtual_dsetname(index)
        sources.setdefault(source, []).append(index)
    for (name, path), mappings in sources.items():
        if "%b" in name + path:  # a numbered series, which HDF5 ends at the first missing file
            continue
        with open_file(_source_file(dataset, name.replace("%%", "%"))) as file:
            found = find(file, path.replace("%%", "%"))
            if found is None or any(_is_short(found, properties, index) for index in mappings):
                raise NearhitError(
                    f"the virtual dataset {describe(dataset)} needs {path} in {file.filename}, "
                    f"which is {'missing' if found is None else 'too short'}"
                )
            paths += check_readable(found, depth + 1)
    return paths


def _is_short(source: h5py.Dataset, properties: h5py.h5p.PropDCID, index: int) -> bool:
    """Whether a source holds less than a mapping takes. An unlimited one takes all there is."""
    space = properties.get_virtual_srcspace(index)
    if space.get_select_type() == h5py.h5s.SEL_ALL:
        return bool((source.size or 0) < properties.get_virtual_vspace(index).get_select_npoints())
    if space.get_select_type() != h5py.h5s.SEL_HYPERSLABS:
        return False
    if space.is_regular_hyperslab():
        _, _, count, block = space.get_regular_hyperslab()
        if h5py.h5s.UNLIMITED in (*count, *block):
            return False
    return bool(source.shape) and source.shape[0] <= int(space.get_select_bounds()[1][0])


def _source_file(dataset: h5py.Dataset, name: str) -> Path:
    """Where HDF5 will look for a virtual dataset's source, in its order."""
    own = Path(dataset.file.filename)
    if name == ".":
        return own
    wanted = Path(name)
    relative = Path(wanted.name) if wanted.is_absolute() else wanted
    prefixes = os.environ.get("HDF5_VDS_PREFIX", "").replace("${ORIGIN}", str(own.parent))
    places = [wanted] if wanted.is_absolute() else []
    places += [Path(prefix) / relative for prefix in prefixes.split(":") if prefix]
    places += [own.parent / relative, relative, own.resolve().parent / relative]
    for place in places:
        if place.is_file():
            return place
    raise NearhitError(
        f"the virtual dataset {describe(dataset)} needs the file {own.parent / wanted}, "
        "which is missing"
    )
