"""What an HDF5 file declares about its frames: flips, exposure times and the beam monitor."""

import posixpath
from dataclasses import replace

import h5py
import numpy as np

from nearhit.scans.frames import Frames
from nearhit.scans.read import hdf5

_SECONDS = {"ms": 1e-3, "msec": 1e-3, "millisecond": 1e-3, "milliseconds": 1e-3}
_SECONDS |= dict.fromkeys(["us", "µs", "μs", "microsecond", "microseconds"], 1e-6)
_EXCHANGE_DETECTOR = "/measurement/instrument/detector"


def entry_of(data_path: str) -> str:
    """The NeXus entry that holds a dataset."""
    if "/instrument/" in data_path:
        return data_path.partition("/instrument/")[0]
    return posixpath.dirname(posixpath.dirname(data_path))


def flips(file: h5py.File, data_path: str, key_path: str | None) -> tuple[bool, bool]:
    """Whether frames are stored upside down, and whether left to right."""
    detector = _detector(data_path, key_path)
    declared = file.get(f"{detector}/transformations")
    if not isinstance(declared, h5py.Group):
        old = [_values(file, f"{detector}/{axis}_flipped") for axis in "yx"]
        rows, columns = (flag is not None and bool(flag.any()) for flag in old)
        return rows, columns
    # NeXus has x across and y up. Before version 3, the nxtomo package had y across and z up: its
    # files are those with a `gravity` axis that name no coordinate system.
    system = file[entry_of(detector + "/data") or "/"].attrs.get("NeXus_Coordinate_System", "")
    across, up = (1, 2) if "gravity" in declared and hdf5.text(system) != "McStas" else (0, 1)
    rows = columns = False
    for name in declared:
        if (axis := _half_turn_axis(file, f"{detector}/transformations/{name}")) is not None:
            rows ^= axis != up
            columns ^= axis != across
    return rows, columns


def _half_turn_axis(file: h5py.File, path: str) -> int | None:
    angles = _values(file, path)
    if angles is None:
        return None
    attributes = file[path].attrs
    vector = np.ravel(attributes.get("vector", ()))
    if hdf5.text(attributes.get("transformation_type", "")) != "rotation" or len(vector) != 3:
        return None
    if hdf5.text(attributes.get("units", attributes.get("unit", ""))).startswith("rad"):
        angles = np.rad2deg(angles)
    turned = np.allclose(angles % 360, 180, atol=0.01) and np.count_nonzero(vector) == 1
    return int(np.flatnonzero(vector)[0]) if turned else None


def with_beam(frames: Frames, file: h5py.File, data_path: str, key_path: str | None) -> Frames:
    """The frames of an NXtomo stack, with their exposure times and the monitor's readings."""
    count, detector = frames.stack.shape[0], _detector(data_path, key_path)
    times = _seconds(file, f"{detector}/count_time")
    if times is not None and len(times) in (1, count):
        frames = replace(frames, exposures=np.broadcast_to(times, count))
    readings = _values(file, f"{entry_of(detector + '/data')}/control/data")
    if readings is not None and len(readings) == count:
        frames = replace(frames, monitor=readings)
    elif readings is not None and len(readings) == len(frames):
        frames = replace(frames, monitor=np.interp(np.arange(count), frames.indices, readings))
    return frames


def with_exchange_exposure(frames: Frames, file: h5py.File, flats: bool) -> Frames:
    """The projections or flats of a Data Exchange file, with their exposure time."""
    names = ["exposure_time"]
    choice = file.get("/process/acquisition/flat_fields/different_flat_exposure")
    same = isinstance(choice, h5py.Dataset) and choice.size == 1 and hdf5.text(choice[()]) == "Same"
    if flats and not same:
        names = ["exposure_time_flat", "brightfield_exposure_time", *names]
    count = frames.stack.shape[0]
    for name in names:
        times = _seconds(file, f"{_EXCHANGE_DETECTOR}/{name}")
        if times is not None and len(times) in (1, count) and (times > 0).all():
            return replace(frames, exposures=np.broadcast_to(times, count))
    return frames


def _detector(data_path: str, key_path: str | None) -> str:
    return posixpath.dirname(key_path if key_path and "/instrument/" in key_path else data_path)


def _seconds(file: h5py.File, path: str) -> np.ndarray | None:
    if (times := _values(file, path)) is None:
        return None
    attributes = file[path].attrs
    units = hdf5.text(attributes.get("units", attributes.get("unit", ""))).lower()
    return times * _SECONDS.get(units, 1.0)


def _values(file: h5py.File, path: str) -> np.ndarray | None:
    """The numbers at an optional place."""
    dataset = file.get(path)
    if not isinstance(dataset, h5py.Dataset) or dataset.dtype.kind not in "buif":
        return None
    return hdf5.numbers(dataset) if dataset.size and hdf5.is_list(dataset) else None
