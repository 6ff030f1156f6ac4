"""The numbers that the camera gave to the frames of an HDF5 file."""

import posixpath

import h5py
import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.read import hdf5, hdf5_values
from nearhit.scans.read.layout import FrameNumbers

_NUMBERS = ("NDArrayUniqueId", "sequence_number")  # areaDetector's name, and NeXus's
_DESTINATIONS = ("HDF5FrameLocation", "SaveDest")


def frame_numbers(
    file: h5py.File, data_path: str, count: int, references: list[int]
) -> FrameNumbers | None:
    """The camera's number for each of the `count` frames in a dataset, if they are recorded.

    `references` lists the flats and darks among those frames.
    """
    data, unreadable = file[data_path], None
    for home, path in dict.fromkeys([(file, data_path), (data.file, data.name)]):
        roots = "/defaults/", f"/{path.split('/')[1]}/"
        for place in hdf5.paths(home):
            if posixpath.basename(place) not in _NUMBERS or not place.startswith(roots):
                continue
            if _is_anothers(home, place, data):
                continue
            try:
                hdf5.find(home, place)
                numbers = _sent_to(path, home, place)
            except NearhitError as error:
                numbers, unreadable = None, FrameNumbers(np.empty(0), fault=str(error))
            if numbers is not None and len(numbers.values) == count:
                return FrameNumbers(numbers.values, sorted([*numbers.pauses, *references]))
    return unreadable


def _is_anothers(file: h5py.File, place: str, data: h5py.Dataset) -> bool:
    """Whether it lies within another of the instrument's detectors."""
    entry, _, within = place.partition("/instrument/")
    frames = hdf5.child(file, f"{entry}/instrument/{within.split('/')[0]}/data") if within else None
    return isinstance(frames, h5py.Dataset) and frames != data and not data.is_virtual


def _sent_to(data_path: str, file: h5py.File, place: str) -> FrameNumbers | None:
    """The numbers at `place`, less those of frames that went to other datasets, such as flats."""
    if (numbers := hdf5_values.optional_numbers(file, place)) is None:
        return None
    beside = [posixpath.join(posixpath.dirname(place), name) for name in _DESTINATIONS]
    for _, destinations in hdf5.datasets(file, beside):
        if destinations.size == len(numbers):
            texts = (hdf5.text(each).partition("\0")[0] for each in np.ravel(destinations[()]))
            if any(own := [text.strip("/") == data_path.strip("/") for text in texts]):
                pauses = np.flatnonzero(np.diff(np.flatnonzero(own)) > 1)
                return FrameNumbers(numbers[own], pauses.tolist())
    return FrameNumbers(numbers)
