"""What an HDF5 file declares about its frames: exposure times, the beam monitor, and flats or darks
that are only a level.

The places in Data Exchange files are those that APS's tomoscan writes, and that tomocupy and
dxchange read.
"""

import posixpath
import re
from dataclasses import replace

import h5py
import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.frames import Frames, check_shape
from nearhit.scans.read import hdf5, hdf5_values
from nearhit.scans.read.hdf5_storage import Storage
from nearhit.scans.source import ScanSource

_SECONDS = dict.fromkeys(["ms", "msec", "millisec", "millisecond"], 1e-3)
_SECONDS |= dict.fromkeys(["us", "µs", "μs", "usec", "microsec", "microsecond"], 1e-6)
_SECONDS |= {"ns": 1e-9, "nanosecond": 1e-9, "min": 60.0, "minute": 60.0}
_DETECTOR = "/measurement/instrument/detector"
_FLAT_FIELDS = "/process/acquisition/flat_fields"
_TIME = f"{_DETECTOR}/exposure_time"
_FLAT_TIMES = (
    f"{_DETECTOR}/exposure_time_flat",
    f"{_FLAT_FIELDS}/flat_exposure_time",
    f"{_DETECTOR}/brightfield_exposure_time",
)
_SWITCHES = (f"{_DETECTOR}/different_flat_exposure", f"{_FLAT_FIELDS}/different_flat_exposure")
_RATE = re.compile(r"[munpµμ]?A|(milli|micro|nano|pico)?amperes?|[kM]?Hz|cps|.*/ ?s(ec|econd)?")
_SAME = ("same", "0", "no", "false")
_REMEDY = (
    "pass --bright-ratio with the flats' exposure over the projections', or 1 if they are equal"
)


def entry_of(data_path: str) -> str:
    """The NeXus entry that holds a dataset."""
    if "/instrument/" in data_path:
        return data_path.partition("/instrument/")[0]
    return posixpath.dirname(posixpath.dirname(data_path))


def detectors(file: h5py.File, data_path: str, key_path: str | None) -> list[str]:
    """The groups that may describe the detector of these frames, the likeliest first.

    Links may put the frames into several groups, and any one of those may hold a declaration.
    """
    data, own = file[data_path], posixpath.dirname(data_path)
    holders = [own] if file.get(f"{own}/data", data) == data else []
    holders += [
        posixpath.dirname(path)
        for path in hdf5.paths(file)
        if path.endswith("/data") and any(found == data for _, found in hdf5.datasets(file, [path]))
    ]
    instrument = f"{entry_of(data_path).rstrip('/')}/instrument"
    holders.sort(key=lambda group: ("/instrument/" not in group, not group.startswith(instrument)))
    if not any("/instrument/" in group for group in holders) and key_path:
        usual = posixpath.dirname(key_path) if "/instrument/" in key_path else None
        holders[:0] = [group for group in (usual, f"{instrument}/detector") if group]
    elif key_path and not _holds_other_frames(file, posixpath.dirname(key_path), data):
        holders.append(posixpath.dirname(key_path))
    elif holders and not key_path and not _holds_other_frames(file, f"{instrument}/detector", data):
        holders.append(f"{instrument}/detector")
    return list(dict.fromkeys(holders))


def _holds_other_frames(file: h5py.File, group: str, data: h5py.Dataset) -> bool:
    return any(found != data for _, found in hdf5.datasets(file, [f"{group}/data"]))


def with_count_time(
    frames: Frames, file: h5py.File, detectors: list[str], source: ScanSource
) -> Frames:
    """The frames of a NeXus detector, with their exposure times."""
    for path in (f"{detector}/count_time" for detector in detectors):
        _check_links(file, (path,), source)
        if _seconds(file, path) is not None:
            return replace(frames, exposures=_exposures(frames, file, path, source))
    return frames


def with_monitor(
    frames: Frames, file: h5py.File, detectors: list[str], source: ScanSource
) -> Frames:
    """The frames of an NXtomo stack, with the monitor's readings."""
    for entry in dict.fromkeys(entry_of(f"{detector}/data") for detector in detectors):
        for path in () if source.beam or source.normalised else ("control", "control/data"):
            hdf5.check_link(file, f"{entry}/{path}", "pass --beam to do without the monitor")
        if (readings := hdf5_values.optional_numbers(file, f"{entry}/control/data")) is not None:
            each = _for_each_frame(readings, frames)
            is_rate = _RATE.fullmatch(hdf5.units(file[f"{entry}/control/data"]))
            return replace(frames, monitor=each, monitor_is_rate=bool(is_rate))
    return frames


def _check_links(file: h5py.File, paths: tuple[str, ...], source: ScanSource) -> None:
    for path in () if source.bright_ratio or source.normalised else paths:
        hdf5.check_link(file, path, _REMEDY)


def with_exchange_exposure(
    frames: Frames, file: h5py.File, source: ScanSource, flats: bool
) -> Frames:
    """The projections or flats of a Data Exchange file, with their exposure time."""
    if flats and source.bright_ratio:
        return frames
    _check_links(file, (*_FLAT_TIMES, *_SWITCHES) if flats else (_TIME,), source)
    own = _flats_own_time(file) if flats else None
    if flats and own is None:
        times = _seconds(file, _TIME)  # which may have a value for each projection
        usual = None if times is None else np.full(frames.stack.shape[0], np.nanmedian(times))
        return replace(frames, exposures=usual)
    return replace(frames, exposures=_exposures(frames, file, own or _TIME, source))


def in_terms_of(counted: np.ndarray, flats: Frames, file: h5py.File) -> Frames:
    """Data Exchange's fields give only the flats' ratio to projections that have a `count_time`.

    One may be as set and the other as read back, or they may differ in their unstated units.
    """
    if flats.exposures is None or (times := _seconds(file, _TIME)) is None:
        return flats
    return replace(flats, exposures=flats.exposures / np.nanmedian(times) * np.nanmedian(counted))


def times_flats_apart(file: h5py.File, source: ScanSource) -> bool:
    """Whether a Data Exchange file gives its flats an exposure time of their own."""
    return not source.bright_ratio and _flats_own_time(file) is not None


def _flats_own_time(file: h5py.File) -> str | None:
    """Where the flats' exposure time is, or None if they share the projections'."""
    switches = {path: word for path in _SWITCHES if (word := hdf5_values.optional_word(file, path))}
    same = [word in _SAME for word in switches.values()]
    if same and all(same):
        return None  # a time for the flats is then left over from another scan
    times = {
        path: float(np.nanmedian(found))
        for path in (*_FLAT_TIMES, _TIME)
        if (found := _seconds(file, path)) is not None
    }
    own = [path for path in _FLAT_TIMES if path in times]
    if not own and (not same or any(same)):
        return None
    if own and _TIME in times:
        choices = [times[path] for path in own] + [times[_TIME]] * any(same)
        if np.allclose(choices, choices[0], rtol=1e-3, atol=0):
            return own[0]
    stated = [f"{path} is {word!r}" for path, word in switches.items()]
    stated += [f"{path} is {time:g} s" for path, time in times.items()]
    raise NearhitError(
        f"{file.filename} doesn't settle how long its flats were exposed against its projections: "
        f"{', '.join(stated)}; {_REMEDY}"
    )


def _exposures(frames: Frames, file: h5py.File, path: str, source: ScanSource) -> np.ndarray | None:
    if (times := _seconds(file, path)) is None:
        return None
    each = _for_each_frame(times, frames)
    if each is None and not source.bright_ratio:
        raise NearhitError(
            f"{file.filename}:{path} has {len(times)} exposure times, from {np.nanmin(times):g} to "
            f"{np.nanmax(times):g} s, for {frames.stack.shape[0]} frames; {_REMEDY}"
        )
    return each


def _for_each_frame(values: np.ndarray, frames: Frames) -> np.ndarray | None:
    """A value for each frame of the stack, from a list for all, for the chosen, or of one value."""
    count = frames.stack.shape[0]
    if len(values) == count:
        return values
    if len(values) == len(frames):
        return np.interp(np.arange(count), frames.indices, values)
    usual = np.nanmedian(values)
    return None if (np.abs(values - usual) > usual / 200).any() else np.full(count, usual)


def _seconds(file: h5py.File, path: str) -> np.ndarray | None:
    """Exposure times. Those that were not recorded are NaN, or if all were not, None."""
    times = hdf5_values.optional_numbers(file, path)
    if times is None or not (recorded := np.isfinite(times) & (times > 0)).any():
        return None
    units = hdf5.units(file[path]).lower()
    scale = _SECONDS.get(units) or _SECONDS.get(units.removesuffix("s"), 1.0)
    return np.where(recorded, times * scale, np.nan)


def level_in_place_of(frames: h5py.Dataset | None, file: h5py.File, role: str) -> str | None:
    """Where the level of flats or darks is, if none were taken.

    Their dataset is then absent, or is one frame of zeros, which the writer made in any case.
    """
    group = f"/process/acquisition/{role}_fields"
    places = f"{group}/value", f"{group}/{role}_field_value", f"{_DETECTOR}/{role}_field_value"
    for path in places if frames is None else ():
        hdf5.check_link(file, path, f"pass --{role}-file-name")
    levels = {
        path: float(found[0])
        for path in places
        if (found := hdf5_values.optional_numbers(file, path)) is not None and len(found) == 1
    }
    positive = [path for path, level in levels.items() if 0 < level < np.inf]
    if frames is None or not frames.size:
        return next(iter(positive), None)
    count = len(frames) if frames.ndim == 3 else 1
    if not (positive or (levels and role == "dark" and count == 1)) or not _is_blank(frames):
        return None
    modes = (hdf5_values.optional_word(file, f"{group}/{n}") for n in ("mode", "dark_field_mode"))
    if count > 1 and role == "dark" and "none" not in modes:
        raise NearhitError(
            f"the {count} darks in {hdf5.describe(frames)} are zero, but {positive[0]} is "
            f"{levels[positive[0]]:g}; pass --dark-path with the one that is right"
        )
    return (positive or list(levels))[0]


def _is_blank(frames: h5py.Dataset) -> bool:
    if frames.ndim not in (2, 3) or frames.dtype.kind not in "uif":
        return False
    check_shape(hdf5.describe(frames), *(1, *frames.shape)[-3:])
    if hdf5.was_never_written(frames):
        return True
    storage = Storage(frames)
    ends = [(slice(at, at + 1),) for at in (0, len(frames) - 1)] if frames.ndim == 3 else [()]
    return not any(storage.read(box).any() for box in ends)
