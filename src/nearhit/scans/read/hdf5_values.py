"""Lists of numbers and settings in an HDF5 file."""

import h5py
import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.frames import MOST_FRAMES
from nearhit.scans.read import hdf5
from nearhit.scans.read.hdf5_storage import Storage


def is_list(dataset: h5py.Dataset) -> bool:
    return dataset.shape is not None and sum(length != 1 for length in dataset.shape) <= 1


def numbers(dataset: h5py.Dataset) -> np.ndarray:
    """A list with at most one number for each frame, as float64. NaN where none was written."""
    if dataset.dtype.kind not in "buif" or not is_list(dataset):
        raise NearhitError(f"{hdf5.describe(dataset)} is not a list of numbers")
    if dataset.size > MOST_FRAMES:
        raise NearhitError(
            f"{hdf5.describe(dataset)} declares {dataset.size:,} values; "
            f"the limit is {MOST_FRAMES:,}"
        )
    storage = Storage(dataset)
    values = np.array(_read(storage), np.float64).ravel()
    if dataset.ndim and dataset.size:
        written = storage.written_along(int(np.argmax(dataset.shape)))
        if dataset.is_virtual and not written.all():
            raise NearhitError(
                f"nothing is mapped to part of the virtual dataset {hdf5.describe(dataset)}"
            )
        values[~written] = np.nan
    return values


def optional_numbers(file: h5py.File, path: str) -> np.ndarray | None:
    """The list of numbers at a place that a file need not have."""
    dataset = hdf5.child(file, path)
    if not isinstance(dataset, h5py.Dataset) or dataset.dtype.kind not in "buif":
        return None
    return numbers(dataset) if dataset.size and is_list(dataset) else None


def optional_word(file: h5py.File, path: str) -> str:
    """A setting in lower case, or "". EPICS stores text as rows of character codes."""
    dataset = file.get(path)
    if not isinstance(dataset, h5py.Dataset) or not 0 < (dataset.size or 0) <= MOST_FRAMES:
        return ""
    values = np.ravel(dataset[()] if hdf5.was_never_written(dataset) else _read(Storage(dataset)))
    if values.dtype.kind in "ui" and values.itemsize == 1 and values[0] >= ord("A"):
        return hdf5.text(values.tobytes().partition(b"\0")[0]).lower()
    if values.dtype.kind in "buif":
        return f"{float(values[0]):g}"
    return hdf5.text(values[0]).partition("\0")[0].lower()


def _read(storage: Storage) -> np.ndarray:
    try:
        return storage.read(())
    except OSError as error:
        raise NearhitError(f"cannot read {hdf5.describe(storage.dataset)}: {error}") from None
