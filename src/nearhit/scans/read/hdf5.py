"""Opening HDF5 files and datasets, with errors that name whatever is missing."""

import errno
import os
import posixpath
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import h5py
import numpy as np

from nearhit.errors import NearhitError

DEEPEST_LINK = 16
_DEEPEST_FILE = 2


def open_file(path: str | Path) -> h5py.File:
    try:
        return h5py.File(path, "r")
    except OSError as error:
        if not os.path.exists(path):
            raise NearhitError(f"{path} does not exist") from None
        raise _unreadable(path, error) from None


class _Locked(NearhitError):
    """HDF5 could not take its lock on a file."""


def _unreadable(path: str | Path, error: Exception) -> NearhitError:
    text = f"cannot read {path} as HDF5: {error}"
    if "unable to lock" not in str(error):
        return NearhitError(text)
    if getattr(error, "errno", None) == errno.EAGAIN:
        return _Locked(f"{text}. Another program has it open for writing; close it there first")
    return _Locked(
        f"{text}. Its disk has no file locks: set HDF5_USE_FILE_LOCKING=FALSE in the environment "
        "of this command, and of any nodes that are already running"
    )


@contextmanager
def explaining(path: Path) -> Iterator[None]:
    """h5py reports a damaged file with any of these errors."""
    try:
        yield
    except (OSError, RuntimeError, KeyError, ValueError, TypeError) as error:
        raise _unreadable(path, error) from error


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
        found = child(node, part)
        if found is None:
            raise NearhitError(f"{file.filename}:{path} {_dangling(node, link)}")
        node = found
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
        dataset = child(file, path)
        if isinstance(dataset, h5py.Dataset) and dataset not in seen:
            seen.append(dataset)
            yield path, dataset


def child(group: h5py.Group, name: str) -> h5py.HLObject | None:
    try:
        found = group.get(name)
    except RuntimeError:  # the links go round in a loop
        return None
    if isinstance(found, h5py.Dataset) and found.is_virtual:
        # Each source would get a cache of chunks, and keep it. Only a first handle can say no.
        del found
        access = h5py.h5p.create(h5py.h5p.DATASET_ACCESS)
        access.set_chunk_cache(1, 0, 1.0)
        return h5py.Dataset(h5py.h5d.open(group.id, name.encode(), access), readonly=True)
    return found


def _dangling(group: h5py.Group, link: h5py.SoftLink | h5py.ExternalLink) -> str:
    for _ in range(DEEPEST_LINK):
        if isinstance(link, h5py.ExternalLink):
            try:
                open_file(Path(group.file.filename).parent / link.filename).close()
            except NearhitError as error:
                if isinstance(error, _Locked):
                    return f"links to another file: {error}"
            return f"links to {link.path} in {link.filename}, which is missing or unreadable"
        parent = group.get(posixpath.dirname(link.path) or ".")
        onward = parent.get(posixpath.basename(link.path), getlink=True) if parent else None
        if onward is None:
            break
        group, link = parent, onward
    return f"links to {link.path}, which is missing"


def check_link(file: h5py.File, path: str, remedy: str) -> None:
    """Refuse an optional field that is declared, but by a link that leads nowhere."""
    group, name = child(file, posixpath.dirname(path) or "/"), posixpath.basename(path)
    link = group.get(name, getlink=True) if isinstance(group, h5py.Group) else None
    if link is not None and child(group, name) is None:
        raise NearhitError(
            f"{file.filename}:{path} {_dangling(group, link)}; restore that, or {remedy}"
        )


def paths(group: h5py.Group, depth: int = 0) -> list[str]:
    """Every link below a group, also in groups that are linked from other files."""
    links: list[tuple[bytes, int]] = []
    group.id.links.visit(lambda name, info: links.append((name, info.type)), info=True)
    found = []
    for stored, kind in links:
        name = stored.decode(errors="replace")
        if name.encode() != stored:
            continue  # no field that we look for has such a name
        found.append(f"/{name}")
        if kind == h5py.h5l.TYPE_EXTERNAL and depth < _DEEPEST_FILE:
            inner = child(group, name)
            if isinstance(inner, h5py.Group):
                found += [f"/{name}{path}" for path in paths(inner, depth + 1)]
    return found


def was_never_written(dataset: h5py.Dataset) -> bool:
    elsewhere = dataset.is_virtual or dataset.external
    return bool(dataset.size and not elsewhere and dataset.id.get_storage_size() == 0)
