"""Finding frames, angles and pixel size in Data Exchange and NXtomo files."""

import posixpath
from dataclasses import replace
from pathlib import Path
from typing import Literal

import h5py
import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.frames import Frames, LevelStack
from nearhit.scans.read import flat_dates, hdf5, hdf5_declared, hdf5_flips, hdf5_values, masks
from nearhit.scans.read.angles import names_a_count, units_named
from nearhit.scans.read.hdf5_frame_numbers import frame_numbers
from nearhit.scans.read.hdf5_instrument import MICROMETRES, read_instrument
from nearhit.scans.read.hdf5_stack import Hdf5Stack
from nearhit.scans.read.layout import NO_DARKS, AngleList, Layout, Mask
from nearhit.scans.source import ScanSource

Role = Literal["flat", "dark"]

_EXCHANGE_DATA = "/exchange/data"
_EXCHANGE_NAMES = {"flat": "data_white", "dark": "data_dark"}
_IMAGE_KEYS = {"projection": 0, "flat": 1, "dark": 2, "invalid": 3, "alignment": -1}
_OBLONG = 0.01


def read_layout(file: h5py.File, source: ScanSource) -> Layout:
    data_path, key_path = _locate(file, _rooted(source.data_path), _rooted(source.image_key_path))
    stack = Hdf5Stack(hdf5.require(file, data_path, "--data-path"), source.normalised == "complex")
    keys = _image_keys(file, key_path, stack) if key_path else None
    projections = Frames.of(stack, None if keys is None else np.flatnonzero(keys == 0))
    if not len(projections):
        raise NearhitError(f"{key_path} marks none of the frames in {stack.name} as a projection")
    detectors = hdf5_declared.detectors(file, data_path, key_path)
    projections = hdf5_declared.with_count_time(projections, file, detectors, source)
    counted = projections.exposures
    if in_exchange := counted is None:
        projections = hdf5_declared.with_exchange_exposure(projections, file, source, flats=False)
    if keys is not None:
        projections = hdf5_declared.with_monitor(projections, file, detectors, source)

    def references(role: Role, other_file: str | None, path: str | None) -> Frames | None:
        if other_file or source.normalised or (role, path) == ("dark", NO_DARKS):
            return None
        if path:
            return _named_references(file, role, path, source, counted)
        if keys is None or (keyed := _keyed_references(role, projections, keys)) is None:
            return _exchange_references(file, role, data_path, source, counted)
        if role == "flat" and in_exchange and hdf5_declared.times_flats_apart(file, source):
            return hdf5_declared.with_exchange_exposure(keyed, file, source, flats=True)
        return keyed

    def read_mask() -> Mask | None:
        homes = [*detectors, "/measurement/instrument/detector"]
        with hdf5.explaining(Path(file.filename)):
            return masks.declared(file, homes, stack.shape[1:], bool(stack.is_transposed))

    own_angles = source.angles_file is None and source.angle_step is None
    angles = _angles(file, source, data_path, stack) if own_angles else None
    notes = ["read the frames in the order that their `axes` declares"] * stack.reordered
    if angles and angles.negated:
        notes.append("negated the angles, since their `vector` points down")
    flats = references("flat", source.flat_file_name, source.flat_path)
    if flats and keys is None and flats.stack.name.endswith(f"/{_EXCHANGE_NAMES['flat']}"):
        dates = flat_dates.by_angle(file, data_path, len(projections), flats.stack.shape[0])
        flats = replace(flats, dates=dates)
    return Layout(
        format="Data Exchange" if keys is None else "NXtomo",
        projections=projections,
        flats=flats,
        darks=references("dark", source.dark_file_name, source.dark_path),
        angles=angles,
        pixel_size=None if source.pixel_size else _pixel_size(file, data_path, detectors),
        flips=(False, False) if source.flip else hdf5_flips.flips(file, detectors),
        invalid=() if keys is None else np.flatnonzero(keys == _IMAGE_KEYS["invalid"]).tolist(),
        frame_numbers=frame_numbers(file, data_path, stack.shape[0], _references_among(keys)),
        instrument=read_instrument(file, data_path, detectors, projections),
        read_mask=read_mask,
        notes=tuple(notes),
    )


def _references_among(keys: np.ndarray | None) -> list[int]:
    marks = _IMAGE_KEYS["flat"], _IMAGE_KEYS["dark"]
    return [] if keys is None else np.flatnonzero(np.isin(keys, marks)).tolist()


def _rooted(path: str | None) -> str | None:
    return path and "/" + path.strip("/")


def read_references(
    file: h5py.File, role: Role, source: ScanSource, flips: tuple[bool, bool]
) -> Frames:
    """Those of a file that was named as holding them. Unless it says, it has the scan's `flips`."""
    path = _rooted(getattr(source, f"{role}_path"))
    data_path, key_path = path or f"/exchange/{_EXCHANGE_NAMES[role]}", None
    if path:
        frames: Frames | None = _named_references(file, role, path, source)
        key_path = _key_of(file, file[path])
    else:
        frames = _exchange_references(file, role, _EXCHANGE_DATA, source)
    if frames is None and _keyed_stacks(file):
        data_path, key_path = _locate(file, None, None)
        stack = Hdf5Stack(hdf5.require(file, data_path, f"--{role}-path"))
        if key_path:
            whole = _with_beam(Frames.of(stack), file, data_path, key_path, source)
            frames = _keyed_references(role, whole, _image_keys(file, key_path, stack))
    if frames is None:
        raise NearhitError(
            f"found no {role}s in {file.filename}; name their dataset with --{role}-path"
            + _suggest(file, dimensions=3)
        )
    if isinstance(frames.stack, Hdf5Stack) and not source.flip:
        flips = hdf5_flips.flips(file, hdf5_declared.detectors(file, data_path, key_path), flips)
    frames.stack.flips = flips
    return frames


def _keyed_references(role: Role, keyed: Frames, keys: np.ndarray) -> Frames | None:
    chosen = np.flatnonzero(keys == _IMAGE_KEYS[role])
    return replace(keyed, indices=chosen) if len(chosen) else None


def _exchange_references(
    file: h5py.File,
    role: Role,
    data_path: str,
    source: ScanSource,
    counted: np.ndarray | None = None,
) -> Frames | None:
    path = posixpath.join(posixpath.dirname(data_path), _EXCHANGE_NAMES[role])
    dataset = hdf5.find(file, path)
    if level_path := hdf5_declared.level_in_place_of(dataset, file, role):
        return _named_references(file, role, level_path, source)
    if dataset is None or not dataset.size:
        return None
    return _named_references(file, role, path, source, counted)


def _named_references(
    file: h5py.File, role: Role, path: str, source: ScanSource, counted: np.ndarray | None = None
) -> Frames:
    """`counted` has the `count_time` of this file's projections, if they are timed by that."""
    dataset = hdf5.require(file, path, f"--{role}-path")
    if dataset.size == 1 and dataset.ndim < 2:
        level = float(hdf5_values.numbers(dataset)[0])
        return Frames.of(LevelStack(hdf5.describe(dataset), level))
    stack, path = Hdf5Stack(dataset), "/" + path.strip("/")
    key_path = _key_of(file, dataset)
    frames = _with_beam(Frames.of(stack), file, path, key_path, source)
    if key_path:
        # Those that were taken as a scan of their own are marked as projections.
        keys = _image_keys(file, key_path, stack)
        marked = [np.flatnonzero(keys == _IMAGE_KEYS[kind]) for kind in (role, "projection")]
        frames = frames.only(next(filter(len, marked), slice(None)))
    if role == "dark" or frames.exposures is not None:
        return frames
    # Flats that were taken as a scan of their own have the exposure of its projections.
    as_flats = dataset != file.get(_EXCHANGE_DATA)
    frames = hdf5_declared.with_exchange_exposure(frames, file, source, as_flats)
    return frames if counted is None else hdf5_declared.in_terms_of(counted, frames, file)


def _with_beam(
    frames: Frames, file: h5py.File, path: str, key_path: str | None, source: ScanSource
) -> Frames:
    detectors = hdf5_declared.detectors(file, path, key_path)
    frames = hdf5_declared.with_count_time(frames, file, detectors, source)
    return hdf5_declared.with_monitor(frames, file, detectors, source) if key_path else frames


def _key_of(file: h5py.File, frames: h5py.Dataset) -> str | None:
    """The image key that lies beside these frames, and has an entry for each."""
    for path, key in _keyed_stacks(file).items():
        if file.get(path) == frames and getattr(file.get(key), "size", None) == len(frames):
            return key
    return None


def _locate(file: h5py.File, data_path: str | None, key_path: str | None) -> tuple[str, str | None]:
    """The paths of the frames and, if they mix projections with flats, of their image key."""
    if data_path and key_path:
        return data_path, key_path
    if data_path is None and (frames := hdf5.find(file, _EXCHANGE_DATA)) is not None:
        if key_path is None and frames.ndim == 3 and (key_path := _key_of(file, frames)):
            mixed = hdf5_values.numbers(file[key_path]).any()
            key_path = key_path if mixed else None
        return _EXCHANGE_DATA, key_path
    keyed = _keyed_stacks(file)
    if data_path:
        named = hdf5.require(file, data_path, "--data-path")
        matches = [key for path, key in keyed.items() if file.get(path) == named]
        if not matches and (loose := _image_key_paths(file, length=len(named))):
            raise NearhitError(
                f"{data_path} may mix projections with flats and darks; "
                f"pass --image-key-path with one of {', '.join(loose)}"
            )
        return data_path, matches[0] if matches else None
    present = {path: key for path, key in keyed.items() if _holds_frames(file, path)}
    if keyed and not present:
        raise NearhitError("; ".join(_why_no_frames(file, path) for path in keyed))
    keyed = present
    if len(keyed) == 1:
        [(found, found_key)] = keyed.items()
        return found, key_path or found_key
    if keyed:
        raise NearhitError(
            f"{file.filename} holds {len(keyed)} scans; "
            f"pass --data-path with one of {', '.join(keyed)}"
        )
    raise NearhitError(
        f"{file.filename} has neither {_EXCHANGE_DATA} nor an NXtomo stack; "
        "name the frames with --data-path" + _suggest(file, dimensions=3)
    )


def _holds_frames(file: h5py.File, path: str) -> bool:
    dataset = file.get(path)
    return isinstance(dataset, h5py.Dataset) and dataset.ndim == 3


def _why_no_frames(file: h5py.File, path: str) -> str:
    try:
        hdf5.find(file, path)
    except NearhitError as error:
        return str(error)
    return f"{file.filename}:{path} is not a stack of frames"


def _image_key_paths(file: h5py.File, length: int) -> list[str]:
    named = [path for path in hdf5.paths(file) if posixpath.basename(path) == "image_key"]
    return [path for path, key in hdf5.datasets(file, named) if key.shape == (length,)]


def _keyed_stacks(file: h5py.File) -> dict[str, str]:
    """Each `data` that has an `image_key` beside it, with that key's path, once for each entry."""
    paths = hdf5.paths(file)
    known = set(paths)
    groups = [posixpath.dirname(path) for path in paths if path.endswith("/image_key")]
    groups = [group for group in groups if posixpath.join(group, "data") in known]
    detectors = {group.split("/")[1] for group in groups if "/instrument/" in group}
    stacks = {}
    for group in groups:
        if "/instrument/" in group or group.split("/")[1] not in detectors:
            control = posixpath.join(group, "image_key_control")  # alone in marking alignment
            key = control if control in known else posixpath.join(group, "image_key")
            stacks[posixpath.join(group, "data")] = key
    return stacks


def _suggest(file: h5py.File, dimensions: int) -> str:
    found = [
        path for path, data in hdf5.datasets(file, hdf5.paths(file)) if data.ndim == dimensions
    ]
    return f" (it has {', '.join(found[:8])})" if found else ""


def _image_keys(file: h5py.File, path: str, stack: Hdf5Stack) -> np.ndarray:
    keys = hdf5_values.numbers(hdf5.require(file, path, "--image-key-path"))
    if len(keys) != stack.shape[0]:
        raise NearhitError(
            f"{path} has {len(keys)} image keys for the {stack.shape[0]} frames of {stack.name}; "
            "name another with --image-key-path"
        )
    if np.isnan(keys).any():
        raise NearhitError(
            f"the image key of frame {np.isnan(keys).argmax()} in {path} was never written; "
            "name another with --image-key-path"
        )
    if len(unknown := np.setdiff1d(keys, list(_IMAGE_KEYS.values()))):
        raise NearhitError(
            f"{path} holds the image key {unknown[0]:g}, which NXtomo doesn't define"
        )
    return keys


def _angles(
    file: h5py.File, source: ScanSource, data_path: str, stack: Hdf5Stack
) -> AngleList | None:
    if source.angles_path:
        dataset = hdf5.require(file, source.angles_path, "--angles-path")
    elif (dataset := _find_angles(file, data_path, stack.shape[0])) is None:
        return None
    stated = hdf5.units(dataset)
    units = units_named(stated)
    origin = hdf5.describe(dataset)
    if stated and units is None and source.angle_units is None:
        raise NearhitError(f"the units of {origin} are {stated!r}; pass --angle-units")
    values, fill = hdf5_values.numbers(dataset), float(dataset.fillvalue)
    if negated := _points_down(dataset):
        values, fill = 0 - values, -fill
    return AngleList(values, units, origin, path=dataset.file.filename, fill=fill, negated=negated)


def _points_down(angles: h5py.Dataset) -> bool:
    """Whether a NeXus rotation is about the reverse of the usual axis: y, or in older files z."""
    vector = np.ravel(angles.attrs.get("vector", ()))
    if vector.dtype.kind not in "if" or len(vector) != 3:
        return False
    _, y, z = vector.tolist()
    detector = f"{hdf5_declared.entry_of(angles.name)}/instrument/detector"
    up, other = (z, y) if hdf5_flips.z_is_up(angles.file, detector) else (y, z)
    return bool((up if abs(up) > abs(other) / 20 else other) < -np.abs(vector).max() / 20)


def _find_angles(file: h5py.File, data_path: str, frames: int) -> h5py.Dataset | None:
    """Look in the standard places, then for a lone rotation axis that shares the frames' group."""
    group = posixpath.dirname(data_path)
    for path in (f"{group}/theta", f"{hdf5_declared.entry_of(data_path)}/sample/rotation_angle"):
        if (dataset := hdf5.find(file, path)) is not None:
            return dataset
    paths, data = hdf5.paths(file), file[data_path]
    homes = {posixpath.dirname(p) for p in paths if p.endswith("/data") and file.get(p) == data}
    named = [
        path
        for path in paths
        if posixpath.dirname(path) in homes
        and any(word in posixpath.basename(path).lower() for word in ("theta", "angle"))
        and not names_a_count(posixpath.basename(path))
    ]
    found = {path: axis for path, axis in hdf5.datasets(file, named) if axis.shape == (frames,)}
    if len(found) > 1:
        raise NearhitError(f"pass --angles-path with one of {', '.join(found)}")
    return next(iter(found.values()), None)


def _pixel_size(file: h5py.File, data_path: str, detectors: list[str]) -> float | None:
    """The pixel's size at the sample, if the first place that states one has known units."""
    own = posixpath.dirname(data_path)
    entries = dict.fromkeys(hdf5_declared.entry_of(f"{group}/data") for group in (own, *detectors))
    places = [f"{entry}/sample/{{axis}}_pixel_size" for entry in entries]
    places += [f"{group}/{{axis}}_magnified_pixel_size" for group in (own, *detectors)]
    # Writers differ on which of these two is the camera's, but optics only magnify.
    pair = f"{own}/{{axis}}_pixel_size", f"{own}/real_{{axis}}_pixel_size"
    places += sorted(pair, key=lambda at: _micrometres(file, at.replace("{axis}", "x")) or 0)
    places += ["/measurement/instrument/detection_system/objective/resolution"]
    places += ["/measurement/instrument/detector/actual_pixel_size_{axis}"]
    places += [f"{group}/{{axis}}_pixel_size" for group in detectors]
    for place in places:
        width, height = (_micrometres(file, place.replace("{axis}", axis)) for axis in "xy")
        if width and height and abs(height / width - 1) > _OBLONG:
            raise NearhitError(
                f"{file.filename} declares pixels {width:g} µm wide and {height:g} µm high, but "
                "they must be square; resample the frames, or pass --pixel-size if that is wrong"
            )
        if width and height:
            break  # optics may have made the camera's pixels square
    stated = (_micrometres(file, place.replace("{axis}", "x")) for place in places)
    return next((width for width in stated if width is not None), None) or None


def _micrometres(file: h5py.File, path: str) -> float | None:
    """None if no size is stated, and 0 if its units are unknown."""
    hdf5.check_link(file, path, "pass --pixel-size")
    sizes = hdf5_values.optional_numbers(file, path)
    if sizes is None or not len(sizes := sizes[(sizes > 0) & np.isfinite(sizes)]):
        return None
    if sizes.max() / sizes.min() - 1 > _OBLONG:
        raise NearhitError(
            f"{file.filename}:{path} runs from {sizes.min():g} to {sizes.max():g}, but the frames "
            "must share one pixel size; resample them, or pass --pixel-size if that is wrong"
        )
    scale = MICROMETRES.get(hdf5.units(file[path]).lower().removesuffix("s"), 0.0)
    return float(f"{np.median(sizes) * scale:.7g}")
