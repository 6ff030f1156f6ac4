"""Reading masks of the detector's bad pixels: a NeXus detector's own, or a file of the user's."""

import posixpath
import re
from pathlib import Path

import h5py
import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.read import hdf5
from nearhit.scans.read.hdf5_storage import Storage
from nearhit.scans.read.layout import Mask

Shape = tuple[int, ...]

_NEXUS_NAME = re.compile("pixel_mask(_[0-9]+)?")
_REJECTING_BITS = 0xFFFF  # NeXus's higher bits only tag a pixel
_REMEDY = "pass another with --mask, or --mask none"


def declared(file: h5py.File, detectors: list[str], shape: Shape, turned: bool) -> Mask | None:
    """The `pixel_mask`s of the first of these groups that has any.

    `shape` is a frame's. If the frames are stored `turned`, with columns before rows, so is this.
    """
    homes = [home for each in detectors for home in (each, f"{each}/detectorSpecific")]
    for home in homes:
        group = hdf5.child(file, home)
        names = filter(_NEXUS_NAME.fullmatch, group) if isinstance(group, h5py.Group) else ()
        found = []
        for path in (f"{home}/{name}" for name in names):
            hdf5.check_link(file, path, _REMEDY)
            if isinstance(dataset := hdf5.child(file, path), h5py.Dataset) and dataset.ndim > 1:
                found.append(_of_dataset(dataset, shape[::-1] if turned else shape))
        if found:
            marks = np.any(found, axis=0)
            return Mask(marks.T if turned else marks, f"{file.filename}:{home}/pixel_mask")
    return None


def from_file(path: Path, shape: Shape, flips: tuple[bool, bool]) -> Mask:
    """A TIFF, NumPy or HDF5 file of one frame, in which bad pixels are not 0.

    It is used as it is stored, so it must not declare other `flips` than the frames have.
    """
    suffix = path.suffix.lower()
    is_image = suffix in (".tif", ".tiff", ".npy")
    if not (path.is_file() and (is_image or h5py.is_hdf5(path))):
        raise NearhitError(f"the mask {path} is no TIFF, NumPy (.npy) or HDF5 file; save it as one")
    if not is_image:
        with hdf5.explaining(path), hdf5.open_file(path) as file:
            return Mask(_of_dataset(_only_mask_in(file), shape), str(path))
    try:
        if suffix == ".npy":
            values: np.ndarray = np.lib.format.open_memmap(path, "r")
            _check(str(path), values.shape, values.dtype, shape)
        else:
            import tifffile

            from nearhit.scans.read.tiff_stack import FLIPS

            with tifffile.TiffFile(path) as tiff:
                _check(str(path), tiff.series[0].shape, tiff.series[0].dtype, shape)
                values = tiff.series[0].asarray()
                orientation = int(tiff.series[0].keyframe.tags.valueof("Orientation", 1)) or 1
            if orientation != 1 and FLIPS.get(orientation) != flips:
                raise NearhitError(
                    f"the mask {path} has the Orientation {orientation}, unlike the projections; "
                    "save it as they are stored, with their Orientation or none"
                )
    except NearhitError:
        raise
    except Exception as error:  # decoders raise errors of many kinds
        raise NearhitError(f"cannot read the mask {path}: {error}") from None
    return Mask((np.reshape(values, (-1, *shape)) != 0).any(axis=0), str(path))


def _only_mask_in(file: h5py.File) -> h5py.Dataset:
    frames = {path: each for path, each in hdf5.datasets(file, hdf5.paths(file)) if each.ndim > 1}
    named = [path for path in frames if "mask" in posixpath.basename(path).lower()]
    if len(found := named or list(frames)) != 1:
        raise NearhitError(
            f"the mask {file.filename} must hold one image, or one with `mask` in its name, but it "
            f"has {', '.join(found[:8]) or 'none'}"
        )
    return frames[found[0]]


def _of_dataset(dataset: h5py.Dataset, shape: Shape) -> np.ndarray:
    """A pixel that is bad in any of several frames is bad in all."""
    _check(hdf5.describe(dataset), dataset.shape, dataset.dtype, shape)
    is_nexus = _NEXUS_NAME.fullmatch(posixpath.basename(dataset.name))
    marks = np.zeros(shape, bool)
    if hdf5.was_never_written(dataset):
        return marks
    storage = Storage(dataset)
    for box in [(slice(at, at + 1),) for at in range(len(dataset))] if dataset.ndim > 2 else [()]:
        values = storage.read(box).reshape(shape)
        if is_nexus and values.dtype.kind in "ui":
            values = values.astype(np.int64) & _REJECTING_BITS
        marks |= values != 0
    return marks


def _check(name: str, own: Shape, dtype: np.dtype, shape: Shape) -> None:
    if dtype.kind not in "buif":
        raise NearhitError(f"the mask {name} holds {dtype}, not numbers; {_REMEDY}")
    if len(own) > 3 or tuple(own[-2:]) != tuple(shape) or 0 in own:
        raise NearhitError(
            f"the mask {name} is {'×'.join(map(str, own)) or 'one value'}, but the frames are "
            f"{shape[0]}×{shape[1]} as they are stored; {_REMEDY}"
        )
