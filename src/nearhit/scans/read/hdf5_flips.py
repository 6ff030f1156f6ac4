"""The flips that a NeXus file declares for its detector.

A file may hold the flags `x_flipped` and `y_flipped`, half turns among the detector's
transformations, or both. Where both speak of one direction, they must agree.
"""

import posixpath
import re
from collections.abc import Iterator

import h5py
import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.read import hdf5, hdf5_values
from nearhit.scans.read.hdf5_declared import entry_of
from nearhit.scans.read.hdf5_transformations import in_groups, on_chain

_FLAGS = {"up-down": "y_flipped", "left-right": "x_flipped"}
_TRUTH = {"true": True, "yes": True, "1": True, "false": False, "no": False, "0": False}
_FLIP_NAME = re.compile("r[xyz]|.*flip.*")  # as the nxtomo package names them, even at 0°
_REMEDY = "pass --flip none, left-right, up-down or both"


def flips(
    file: h5py.File, detectors: list[str], unsaid: tuple[bool, bool] = (False, False)
) -> tuple[bool, bool]:
    """Whether frames are stored upside down, and whether left to right."""
    found: dict[str, tuple[bool, str]] = {}
    for detector in detectors:
        for way, flipped in _declared(file, detector).items():
            earlier, other = found.setdefault(way, (flipped, detector))
            if earlier != flipped:
                raise NearhitError(
                    f"{file.filename}:{other} and {detector} disagree on whether the frames have "
                    f"a {way} flip; {_REMEDY}"
                )
    return found.get("up-down", unsaid)[0], found.get("left-right", unsaid[1:])[0]


def _declared(file: h5py.File, detector: str) -> dict[str, bool]:
    for name in ("transformations", *_FLAGS.values()):
        hdf5.check_link(file, f"{detector}/{name}", _REMEDY)
    found = _turned(file, detector)
    for way, name in _FLAGS.items():
        if not (word := hdf5_values.optional_word(file, f"{detector}/{name}")):
            continue
        place = f"{file.filename}:{detector}/{name}"
        if word not in _TRUTH:
            raise NearhitError(f"{place} is {word[:40]!r}, neither true nor false; {_REMEDY}")
        if found.setdefault(way, _TRUTH[word]) != _TRUTH[word]:
            raise NearhitError(
                f"{place} is {str(_TRUTH[word]).lower()}, but the detector's transformations hold "
                f"{'a' if found[way] else 'no'} {way} flip; {_REMEDY}"
            )
    return found


def z_is_up(file: h5py.File, detector: str) -> bool:
    """NeXus has x across and y up. Before version 3, the nxtomo package had y across and z up.

    Its files are those with a `gravity` axis that name no coordinate system.
    """
    if f"{detector}/transformations/gravity" not in file:
        return False
    entry = file[entry_of(detector + "/data") or "/"]
    return hdf5.text(entry.attrs.get("NeXus_Coordinate_System", "")) != "McStas"


def _turned(file: h5py.File, detector: str) -> dict[str, bool]:
    """For each direction that the transformations speak of, whether they flip it."""
    across, up = (1, 2) if z_is_up(file, detector) else (0, 1)
    found: dict[str, bool] = {}
    for name, dataset in _transformations(file, detector):
        kind = hdf5.text(dataset.attrs.get("transformation_type", "rotation")).lower()
        vector = np.ravel(dataset.attrs.get("vector", ()))
        if kind != "rotation" or vector.dtype.kind not in "uif" or len(vector) != 3:
            continue
        axes = np.flatnonzero(np.abs(vector) > np.abs(vector).max() / 1000).tolist()
        if _is_half_turn(dataset):
            if len(axes) != 1:
                raise NearhitError(
                    f"{hdf5.describe(dataset)} is a half turn about {vector.tolist()}, which is "
                    f"no flip of rows or columns; {_REMEDY}"
                )
            found["up-down"] = found.get("up-down", False) ^ (axes != [up])
            found["left-right"] = found.get("left-right", False) ^ (axes != [across])
        elif _FLIP_NAME.fullmatch(name) and axes in ([up], [across]):
            found.setdefault("left-right" if axes == [up] else "up-down", False)
    return found


def _is_half_turn(dataset: h5py.Dataset) -> bool:
    if dataset.dtype.kind not in "uif" or not dataset.size or not hdf5_values.is_list(dataset):
        return False
    angles, units = hdf5_values.numbers(dataset), hdf5.units(dataset).lower()
    readings = {"deg": angles, "°": angles, "rad": np.rad2deg(angles)}
    return any(
        np.allclose(degrees % 360, 180, atol=0.1)
        for named, degrees in readings.items()
        if not units or units.startswith(named)
    )


def _transformations(file: h5py.File, detector: str) -> Iterator[tuple[str, h5py.Dataset]]:
    """Those in the detector's groups of transformations, and on its `depends_on` chain, once."""
    paths = in_groups(file, detector) + on_chain(file, detector)
    for path in paths:
        if _FLIP_NAME.fullmatch(posixpath.basename(path)):
            hdf5.check_link(file, path, _REMEDY)
    for path, dataset in hdf5.datasets(file, paths):
        yield posixpath.basename(path), dataset
