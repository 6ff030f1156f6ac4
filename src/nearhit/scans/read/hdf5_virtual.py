"""Finding the parts of a virtual dataset that nothing maps. HDF5 reads them as its fill value."""

import h5py
import numpy as np
from h5py import h5s


def mapped_along(dataset: h5py.Dataset, axis: int) -> np.ndarray:
    """For each index along an axis, whether a source is mapped onto all of it."""
    mapped = np.ones(dataset.shape[axis], bool)
    rest = h5s.create_simple(dataset.shape)
    rest.select_hyperslab((0,) * dataset.ndim, (1,) * dataset.ndim, block=dataset.shape)
    properties = dataset.id.get_create_plist()
    for index in range(properties.get_virtual_count()):
        space = properties.get_virtual_vspace(index)
        if space.get_select_type() == h5s.SEL_ALL:
            return mapped
        if space.get_select_type() == h5s.SEL_HYPERSLABS:
            _take_away(rest, space, dataset.shape)
        if not rest.get_select_npoints():
            return mapped
    for first, last in rest.get_select_hyper_blocklist()[:, :, axis].tolist():
        mapped[first : last + 1] = False
    return mapped


def _take_away(rest: h5s.SpaceID, space: h5s.SpaceID, shape: tuple[int, ...]) -> None:
    if not space.is_regular_hyperslab():
        for first, last in space.get_select_hyper_blocklist().tolist():
            block = tuple(end - start + 1 for start, end in zip(first, last, strict=True))
            rest.select_hyperslab(tuple(first), (1,) * len(shape), None, block, h5s.SELECT_NOTB)
        return
    start, stride, count, block = space.get_regular_hyperslab()
    count, block = (tuple(map(min, sizes, shape)) for sizes in (count, block))  # may be unlimited
    rest.select_hyperslab(start, count, stride, block, h5s.SELECT_NOTB)
