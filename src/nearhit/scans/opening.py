"""Putting a scan together from the files that the user named."""

from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.frames import Frames
from nearhit.scans.read import hdf5, hdf5_layout
from nearhit.scans.read.angle_text import read_angles
from nearhit.scans.read.layout import Layout
from nearhit.scans.scan import Scan
from nearhit.scans.source import ScanSource


def open_files(source: ScanSource) -> Scan:
    source = source.checked()
    for name in source.files:
        if not Path(name).exists():
            raise NearhitError(f"{name} does not exist")
    with ExitStack() as files:
        layout = _layout(source, files)
        if source.flat_file_name:
            flats = _references(Path(source.flat_file_name), "flat", source.flat_path, files)
            layout = replace(layout, flats=flats)
        if source.dark_file_name:
            darks = _references(Path(source.dark_file_name), "dark", source.dark_path, files)
            layout = replace(layout, darks=darks)
        scan = Scan(source, layout)
        scan.open_files.push(files.pop_all())
        return scan


def _is_tiff(path: Path) -> bool:
    return path.is_dir() or path.suffix.lower() in (".tif", ".tiff")


def _layout(source: ScanSource, files: ExitStack) -> Layout:
    path = Path(source.path)
    angles_file = Path(source.angles_file) if source.angles_file else None
    if _is_tiff(path):
        from nearhit.scans.read import tiff

        if angles_file is None and source.angle_step is None and path.is_dir():
            angles_file = tiff.angles_file_in(path)
    angles = read_angles(angles_file, source.angles_column) if angles_file else None

    def first_angles(count: int) -> np.ndarray | None:
        if source.angle_step is not None:
            return source.angle_step * np.arange(count)
        return angles.values[source.skip_angles or 0 :][:count] if angles else None

    if _is_tiff(path):
        layout = tiff.read_layout(path, first_angles)
    else:
        layout = hdf5_layout.read_layout(files.enter_context(hdf5.open_file(path)), source)
    return replace(layout, angles=angles) if angles else layout


def _references(
    path: Path, role: hdf5_layout.Role, dataset: str | None, files: ExitStack
) -> Frames:
    if _is_tiff(path):
        from nearhit.scans.read import tiff

        return tiff.read_references(path, role)
    return hdf5_layout.read_references(files.enter_context(hdf5.open_file(path)), role, dataset)
