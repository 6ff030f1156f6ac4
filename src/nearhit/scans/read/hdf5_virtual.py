"""What the mappings of a virtual dataset cover, and what they take from their sources."""

import math
import re
from collections.abc import Iterator
from dataclasses import dataclass

import h5py
import numpy as np
from h5py import h5s


@dataclass(frozen=True)
class Mapping:
    """`target` is the part of the virtual dataset that `source`, in `path` of `file`, fills."""

    file: str
    path: str
    target: h5s.SpaceID
    source: h5s.SpaceID
    unlimited_axis: int | None = None
    """That of the target, along which it takes as much as the source has."""

    @property
    def bounds(self) -> tuple[tuple[int, ...], tuple[int, ...]]:
        """The target's first and last index on each axis."""
        return self.target.get_select_bounds() or ((), ())

    def span(self, axis: int) -> slice:
        first, last = self.bounds
        return slice(first[axis], last[axis] + 1)

    @property
    def first_line(self) -> tuple[slice, ...]:
        """A few values that this source alone fills."""
        first, last = self.bounds
        if self.target.get_select_type() == h5s.SEL_HYPERSLABS:
            first, last = self.target.get_select_hyper_blocklist()[0].tolist()
        ends = [*first[:-1], *last[-1:]]
        return tuple(slice(start, end + 1) for start, end in zip(first, ends, strict=True))

    def overruns(self, shape: tuple[int, ...]) -> bool:
        """Whether a source of this shape holds less than is taken, along axes that have an end."""
        if self.source.get_select_type() != h5s.SEL_HYPERSLABS:
            return bool(math.prod(shape) < self.target.get_select_npoints())
        if len(shape) != self.source.get_simple_extent_ndims():
            return True
        if (endless := _unlimited_axis(self.source)) is None:
            return bool((np.array(self.source.get_select_bounds()[1]) >= shape).any())
        return any(
            start + stride * (count - 1) + block > shape[axis]
            for axis, (start, stride, count, block) in enumerate(_pattern(self.source))
            if axis != endless
        )

    def taken(self, length: int) -> np.ndarray | slice:
        """The indices that are taken along the first axis of a source of this length."""
        if self.source.get_select_type() != h5s.SEL_HYPERSLABS:
            return slice(None)
        return _indices(self.source, 0, length)

    def lacking(self, shape: tuple[int, ...]) -> np.ndarray:
        """The indices along `unlimited_axis` that a source of this shape doesn't reach."""
        if (axis := self.unlimited_axis) is None or (own := _unlimited_axis(self.source)) is None:
            return np.empty(0, int)
        held = len(_indices(self.source, own, shape[own]))
        return _indices(self.target, axis, self.target.shape[axis])[held:]


@dataclass(frozen=True)
class Series:
    """Sources with `%b` for their number, the first `length` of which lie within the dataset."""

    file: str
    path: str
    length: int

    def names(self, number: int) -> tuple[str, str]:
        return _spelt(self.file, number), _spelt(self.path, number)


def mappings(dataset: h5py.Dataset) -> Iterator[Mapping]:
    """Those that fill some of the dataset. Each source of a numbered series has its own."""
    for file, path, target, source in _declared(dataset):
        axis = _unlimited_axis(target)
        if axis is not None and _is_numbered(file, path):
            for number in range(_blocks(target, axis, dataset.shape)):
                block = _within(target, dataset.shape, (axis, number))
                yield Mapping(_spelt(file, number), _spelt(path, number), block, source)
        elif (part := _within(target, dataset.shape)).get_select_npoints():
            yield Mapping(_spelt(file, 0), _spelt(path, 0), part, source, axis)


def series(dataset: h5py.Dataset) -> Iterator[Series]:
    for file, path, target, _ in _declared(dataset):
        if (axis := _unlimited_axis(target)) is not None and _is_numbered(file, path):
            yield Series(file, path, _blocks(target, axis, dataset.shape))


def mapped_along(dataset: h5py.Dataset, axis: int) -> np.ndarray:
    """For each index along an axis, whether a source is mapped onto all of it."""
    mapped = np.ones(dataset.shape[axis], bool)
    rest = h5s.create_simple(dataset.shape)
    rest.select_hyperslab((0,) * dataset.ndim, (1,) * dataset.ndim, block=dataset.shape)
    for _, _, target, _ in _declared(dataset):
        if target.get_select_type() == h5s.SEL_ALL:
            return mapped
        _take_away(rest, target, dataset.shape)
        if not rest.get_select_npoints():
            return mapped
    for first, last in rest.get_select_hyper_blocklist()[:, :, axis].tolist():
        mapped[first : last + 1] = False
    return mapped


def _declared(dataset: h5py.Dataset) -> Iterator[tuple[str, str, h5s.SpaceID, h5s.SpaceID]]:
    properties = dataset.id.get_create_plist()
    for index in range(properties.get_virtual_count()):
        target = properties.get_virtual_vspace(index)
        if target.get_select_type() != h5s.SEL_NONE:
            file = properties.get_virtual_filename(index)
            path = properties.get_virtual_dsetname(index)
            yield file, path, target, properties.get_virtual_srcspace(index)


def _is_numbered(*names: str) -> bool:
    return any("%b" in name.replace("%%", "") for name in names)


def _spelt(name: str, number: int) -> str:
    return re.sub("%[%b]", lambda code: "%" if code[0] == "%%" else str(number), name)


def _pattern(space: h5s.SpaceID) -> list[tuple[int, int, int, int]]:
    """A regular selection's start, stride, count and block on each axis."""
    return list(zip(*space.get_regular_hyperslab(), strict=True))


def _unlimited_axis(space: h5s.SpaceID) -> int | None:
    if space.get_select_type() != h5s.SEL_HYPERSLABS or not space.is_regular_hyperslab():
        return None
    return next((at for at, sizes in enumerate(_pattern(space)) if h5s.UNLIMITED in sizes), None)


def _blocks(space: h5s.SpaceID, axis: int, shape: tuple[int, ...]) -> int:
    start, stride, _, _ = _pattern(space)[axis]
    return len(range(start, shape[axis], stride))


def _within(
    space: h5s.SpaceID, shape: tuple[int, ...], only: tuple[int, int] | None = None
) -> h5s.SpaceID:
    """A selection cut to a shape, or `only` its block of some number along some axis."""
    if _unlimited_axis(space) is None:
        return space
    pattern = [
        (start, stride, min(count, length), min(block, length))
        for (start, stride, count, block), length in zip(_pattern(space), shape, strict=True)
    ]
    if only:
        axis, number = only
        start, stride, _, block = pattern[axis]
        pattern[axis] = start + number * stride, 1, 1, block
    starts, strides, counts, blocks = zip(*pattern, strict=True)
    part = h5s.create_simple(shape)
    part.select_hyperslab(starts, counts, strides, blocks)
    part.select_hyperslab((0,) * len(shape), (1,) * len(shape), None, shape, h5s.SELECT_AND)
    return part


def _indices(space: h5s.SpaceID, axis: int, length: int) -> np.ndarray:
    """Those below `length` that a selection has along an axis."""
    chosen = np.zeros(length, bool)
    if space.is_regular_hyperslab():
        start, stride, count, block = _pattern(space)[axis]
        spans = [(first, first + block) for first in range(start, length, stride)[:count]]
    else:
        spans = (space.get_select_hyper_blocklist()[:, :, axis].astype(int) + np.arange(2)).tolist()
    for first, stop in spans:
        chosen[first : min(stop, length)] = True
    return np.flatnonzero(chosen)


def _take_away(rest: h5s.SpaceID, space: h5s.SpaceID, shape: tuple[int, ...]) -> None:
    if not space.is_regular_hyperslab():
        for first, last in space.get_select_hyper_blocklist().tolist():
            block = tuple(end - start + 1 for start, end in zip(first, last, strict=True))
            rest.select_hyperslab(tuple(first), (1,) * len(shape), None, block, h5s.SELECT_NOTB)
        return
    start, stride, count, block = space.get_regular_hyperslab()
    count, block = (tuple(map(min, sizes, shape)) for sizes in (count, block))  # may be unlimited
    rest.select_hyperslab(start, count, stride, block, h5s.SELECT_NOTB)
