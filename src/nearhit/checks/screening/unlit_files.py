"""Whether a file or folder holds darks, where its name could also be a sample's.

`overnight_darks` and `dark_chocolate` differ only in their frames. Darks have the shape of the
scan's projections and are dimmer, and nothing in them moves. Under a name such as `offset` or
`background`, which masks and test radiographs have too, they must also show nothing but noise.
"""

import os
import re
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.frames import Frames
from nearhit.scans.prepare.pixel_values import few_of
from nearhit.scans.read import hdf5, tiff
from nearhit.scans.read.hdf5_stack import Hdf5Stack
from nearhit.scans.read.tiff_stack import TiffStack

_UNLIT = re.compile(
    r"(?<![a-z])(drks?|no[\W_]?beam|beam[\W_]?off|shutter[\W_]?closed)(?![a-z])", re.I
)
_VAGUE = {"black", "offset", "bia", "background", "bg", "bkg"}  # without a last s
_DIMMER = 0.001, 0.9  # of the projections' bright parts; a lower dark does no harm
_ALIKE = 0.3  # a correlation with neighbouring pixels or with a flat; noise has none
_SHADOWS = 0.25  # a quantile of the projections, which a dark lies under


def holds_darks(path: Path, projections: Frames, flats: Frames) -> bool:
    """Not if it is another scan, whose darks are its own, or if it can't be read."""
    with suppress(NearhitError, OSError), np.errstate(all="ignore"):
        if path.name.startswith(".") or not (_hints_at_darks(path.name) or _only_references(path)):
            return False
        stacks = dict(_few_frames(path, projections.stack.shape[1:]))
        if all(_hints_at_darks(name) or _names_flats(name) for name in stacks):
            only_flats = {name for name in stacks if not _hints_at_darks(name)}
            stacks = {name: stacks[name] for name in stacks.keys() - only_flats}
        if not stacks:
            return False
        views, is_named = few_of(projections, 3), any(map(_names_darks, [path.name, *stacks]))
        share = max(map(_brightness, stacks.values())) / _brightness(views)
        if _DIMMER[0] < share < _DIMMER[1] and not any(map(_moves, stacks.values())):
            return is_named or all(_is_unlit(each[0], views, flats) for each in stacks.values())
    return False


def _hints_at_darks(name: str) -> bool:
    return _names_darks(name) or not _VAGUE.isdisjoint(tiff.singular_words(name))


def _names_darks(name: str) -> bool:
    return any(map(tiff.names_darks, tiff.singular_words(name))) or bool(_UNLIT.search(name))


def _names_flats(name: str) -> bool:
    return any(map(tiff.names_flats, tiff.singular_words(name)))


def _only_references(path: Path) -> bool:
    """Whether a folder has darks and no projections. The first of those ends the search."""
    if not path.is_dir():
        return False
    has_darks = False
    with os.scandir(path) as entries:
        for name in (each.name for each in entries if each.name.lower().endswith(tiff.SUFFIXES)):
            if not (_hints_at_darks(name) or _names_flats(name)):
                return False
            has_darks |= _hints_at_darks(name)
    return has_darks


def _few_frames(path: Path, shape: tuple[int, int]) -> Iterator[tuple[str, np.ndarray]]:
    """Of each series or dataset of this shape, with its name."""
    if path.is_dir() or (path.is_file() and path.suffix.lower() in tiff.SUFFIXES):
        for files in tiff.series_under(path):
            if (stack := TiffStack(files, str(files[0]))).shape[1:] == shape:
                yield str(files[0].relative_to(path)), few_of(Frames.of(stack), 4)
    elif path.is_file() and tiff.may_hold_frames(path):
        with hdf5.explaining(path), hdf5.open_file(path) as file:
            for name, data in hdf5.datasets(file, hdf5.paths(file)):
                if data.ndim in (2, 3) and data.shape[-2:] == shape and data.size:
                    with suppress(NearhitError):  # writers leave datasets unwritten
                        yield name, few_of(Frames.of(Hdf5Stack(data)), 4)


def _brightness(frames: np.ndarray) -> np.float64:
    return np.float64(max(np.quantile(np.nan_to_num(frame), 0.8) for frame in frames))


def _moves(frames: np.ndarray) -> bool:
    return _has_detail(frames[len(frames) // 2].astype(np.float32) - frames[0])


def _has_detail(frame: np.ndarray) -> bool:
    """A camera's offset may differ along whole rows and columns."""
    rest = np.nan_to_num(frame.astype(np.float32))
    for axis in (0, 1):
        rest -= rest.mean(axis=axis, keepdims=True)
    return bool((rest[1:, 1:] * rest[:-1, :-1]).sum() > _ALIKE * np.square(rest).sum())


def _is_unlit(frame: np.ndarray, views: np.ndarray, flats: Frames) -> bool:
    """A mask has two values, a shadow has detail, and a lit frame has the flats' pattern."""
    flat = flats.read(0, 1)[0]
    if flat.shape != frame.shape or len(np.unique(frame)) <= 2 or _has_detail(frame):
        return False
    return bool(
        not np.corrcoef(frame.flat, flat.flat)[0, 1] > _ALIKE
        and np.median(frame) < np.quantile(views, _SHADOWS)
    )
