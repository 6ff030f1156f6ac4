"""Darks that lie in or beside a scan's files, but that neither its format nor an option names.

Without them the volume is wrong, and a name alone doesn't prove that they are this scan's.
"""

import os
from collections.abc import Sequence
from pathlib import Path

import h5py

from nearhit.checks.screening.unlit_files import holds_darks
from nearhit.errors import NearhitError
from nearhit.scans.frames import Frames
from nearhit.scans.read import hdf5, hdf5_layout, tiff
from nearhit.scans.read.angles import words_in
from nearhit.scans.read.layout import NO_DARKS, Layout
from nearhit.scans.source import ScanSource

_FILLERS = {"field", "frame", "image", "img", "pre", "post", "before", "after", "current", "stack"}
_FILLERS |= {"avg", "average", "mean", "med", "median", "master", "", "m", "u", "sec"}  # s, ms, us


def check(layout: Layout, source: ScanSource) -> None:
    """Stop if the scan has no darks, but something that is named or marked like them."""
    if not layout.flats or source.normalised or source.dark_path or source.dark_file_name:
        return
    # Writers leave one frame of zeros where no darks were taken with the scan.
    if layout.darks and (len(layout.darks) > 1 or layout.darks.read(0, 1).any()):
        return
    named = [Path(name) for name in (source.path, source.flat_file_name) if name]
    stacks = [each.stack for each in (layout.projections, layout.flats, layout.darks) if each]
    used = [Path(name) for stack in stacks for name in stack.paths]
    frames = layout.projections, layout.flats
    for path in named:
        if path.is_dir():
            found = tiff.unused_darks(path, used) or _beside(path, used)
        else:
            holds_the_zeros = layout.darks and path == named[0]
            if path.suffix.lower() not in tiff.SUFFIXES and not holds_the_zeros:
                _check_datasets(path, layout.projections.stack.shape[1:], source)
            found = _beside(path, used)
        if found := found or _among(layout.flats.stack.paths) or _unlit(path, used, *frames):
            raise _error(
                source, found, "--dark-file-name with their TIFF or HDF5 file or TIFF folder"
            )


def _among(flats: Sequence[str]) -> Path | None:
    """A file of the flats that a word like `dark` sets apart from the others."""
    words = {path: tiff.name_words(path) for path in map(Path, flats)}
    marked = [path for path, own in words.items() if any(map(tiff.names_darks, own))]
    is_tiff = marked and marked[0].suffix.lower() in tiff.SUFFIXES
    return marked[0] if is_tiff and len(marked) < len(words) else None


def _check_datasets(path: Path, shape: tuple[int, int], source: ScanSource) -> None:
    with hdf5.explaining(path), hdf5.open_file(path) as file:
        found = [*_named_like_darks(file, shape), *hdf5_layout.stacks_with_darks(file, shape)]
    if found:
        other_file = f"--dark-file-name {path} " * (str(path) != source.path)
        raise _error(source, f"{path}:{found[0]}", f"{other_file}--dark-path {found[0]}")


def _named_like_darks(file: h5py.File, shape: tuple[int, int]) -> list[str]:
    """Datasets with frames of this shape, unless all such have the word, as a sample's name."""
    words = {
        path: set(words_in(path))
        for path, data in hdf5.datasets(file, hdf5.paths(file))
        if data.ndim in (2, 3) and data.shape[-2:] == shape
        if data.size and not hdf5.was_never_written(data)
    }
    shared = set.intersection(*words.values()) if words else set()
    return [path for path, own in words.items() if any(map(tiff.names_darks, own - shared))]


def _beside(path: Path, used: list[Path]) -> Path | None:
    """A file or folder such as `darks.tif` or `rock_dark.h5` beside `rock.h5`."""
    if not os.access(path.parent, os.R_OK):
        return None
    own = tiff.name_words(path)
    for other in sorted(set(path.parent.iterdir()) - {path, *used}):
        words = tiff.name_words(other) - own - _FILLERS
        if words and all(map(tiff.names_darks, words)) and tiff.may_hold_frames(other):
            return other
    return None


def _unlit(path: Path, used: list[Path], projections: Frames, flats: Frames) -> Path | None:
    """Something in or beside `path` whose name only hints at darks, but whose frames are such."""
    folders = [each for each in (path, path.parent) if each.is_dir() and os.access(each, os.R_OK)]
    others = {other for folder in folders for other in folder.iterdir()} - {path, *used}
    others -= {file.parent for file in used}
    return next((other for other in sorted(others) if holds_darks(other, projections, flats)), None)


def _error(source: ScanSource, found: object, options: str) -> NearhitError:
    return NearhitError(
        f"found no darks for {source.path}, but {found} is named or marked like them; "
        f"pass {options}, or --dark-path {NO_DARKS} to take the darks as zero"
    )
