"""Putting a scan together from the files that the user named."""

from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

import numpy as np

from nearhit import waits
from nearhit.errors import NearhitError
from nearhit.scans import signed_counts, unwritten_angles
from nearhit.scans.frames import Frames, LevelStack, Stack
from nearhit.scans.read import angle_rows, flat_dates, hdf5, hdf5_layout
from nearhit.scans.read.angle_text import read_angles
from nearhit.scans.read.hdf5_stack import Hdf5Stack
from nearhit.scans.read.layout import NO_DARKS, Layout
from nearhit.scans.scan import Scan
from nearhit.scans.source import ScanSource


@waits.on(waits.SCAN)
def open_files(source: ScanSource) -> Scan:
    source = source.checked()
    for name in source.files:
        try:
            Path(name).stat()
        except (FileNotFoundError, NotADirectoryError):
            raise NearhitError(f"{name} does not exist") from None
        except OSError as error:
            raise NearhitError(f"cannot read {name}: {error.strerror}") from None
    with ExitStack() as files:
        layout = _layout(source, files)
        if source.flat_file_name:
            layout = replace(layout, flats=_references(source, "flat", layout, files))
        if source.dark_file_name:
            if source.dark_path == NO_DARKS:
                raise NearhitError(f"pass either --dark-file-name or --dark-path {NO_DARKS}")
            layout = replace(layout, darks=_references(source, "dark", layout, files))
        _check_flipped_alike(layout)
        _check_axes(layout)
        layout = _as_the_user_says(_with_flats_dated(_with_levels_spread(layout)), source)
        scan = Scan(source, signed_counts.unwrapped(layout, source))
        unwritten_angles.check(scan)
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
        layout = tiff.read_layout(path, source, first_angles)
    else:
        with hdf5.explaining(path):
            layout = hdf5_layout.read_layout(files.enter_context(hdf5.open_file(path)), source)
    if angles and source.skip_angles is None:
        angle_rows.check_order(angles, layout.projections.stack.paths)
    return replace(layout, angles=angles) if angles else layout


def _references(
    source: ScanSource, role: hdf5_layout.Role, layout: Layout, files: ExitStack
) -> Frames:
    path = Path(getattr(source, f"{role}_file_name"))
    if _is_tiff(path):
        from nearhit.scans.read import tiff

        return tiff.read_references(path, role, source)
    file = files.enter_context(hdf5.open_file(path))
    with hdf5.explaining(path):
        frames = hdf5_layout.read_references(file, role, source, layout.flips)
    if frames.stack.flips != layout.flips:
        raise _flipped_unlike(frames.stack, layout.projections.stack)
    return frames


def _check_flipped_alike(layout: Layout) -> None:
    """Flats and darks are used as they are stored, so their headers must not say otherwise."""
    own = layout.projections.stack
    for stack in (frames.stack for frames in (layout.flats, layout.darks) if frames):
        untagged = not any(stack.flips) and not (any(own.flips) and type(stack) is type(own))
        if not untagged and stack.flips != layout.flips:
            raise _flipped_unlike(stack, own)


def _flipped_unlike(stack: Stack, own: Stack) -> NearhitError:
    return NearhitError(
        f"{stack.name} and {own.name} declare different orientations; save them alike or, "
        "if they are stored alike, pass --flip none, left-right, up-down or both"
    )


def _check_axes(layout: Layout) -> None:
    """Square flats and darks without `axes` may be stored like the frames, or in the usual way."""
    own = layout.projections.stack
    if not (isinstance(own, Hdf5Stack) and own.is_transposed and own.shape[1] == own.shape[2]):
        return
    for stack in (frames.stack for frames in (layout.flats, layout.darks) if frames):
        if isinstance(stack, Hdf5Stack) and stack.is_transposed is None:
            raise NearhitError(
                f"the `axes` of {own.name} put its columns before its rows, but {stack.name} has "
                "no `axes`; give it that attribute, such as theta:x:y or theta:y:x"
            )


def _with_levels_spread(layout: Layout) -> Layout:
    """Flats or darks that are one number become a frame of the projections' shape."""
    notes = list(layout.notes)

    def spread(frames: Frames | None, role: str) -> Frames | None:
        if frames is None or not isinstance(stack := frames.stack, LevelStack):
            return frames
        notes.append(f"took the {role} as {stack.level:g} in every pixel, from {stack.name}")
        return Frames.of(LevelStack(stack.name, stack.level, layout.projections.stack.shape[1:]))

    flats, darks = spread(layout.flats, "flat"), spread(layout.darks, "dark")
    return replace(layout, flats=flats, darks=darks, notes=tuple(notes))


def _with_flats_dated(layout: Layout) -> Layout:
    """By their places in the projections' stack, or in their series of files."""
    own, flats = layout.projections, layout.flats
    if flats is None or flats.dates is not None:
        return layout
    dates = None
    if flats.stack is own.stack:
        dates = np.searchsorted(own.indices, np.arange(own.stack.shape[0]))
    elif all(len(each.stack.paths) == each.stack.shape[0] > 1 for each in (own, flats)):
        darks = layout.darks.stack.paths if layout.darks else ()
        if layout.format == "TIFF":
            dates = flat_dates.by_counter(own.stack.paths, flats.stack.paths, darks)
    if dates is None and layout.format == "TIFF":
        from nearhit.scans.read.tiff_stack import TiffStack

        if isinstance(own.stack, TiffStack) and isinstance(flats.stack, TiffStack):
            dates = flat_dates.by_words(own.stack.frame_paths, flats.stack.frame_paths)
    return replace(layout, flats=replace(flats, dates=dates))


def _as_the_user_says(layout: Layout, source: ScanSource) -> Layout:
    """`--flip` and `--bright-ratio` replace what the files declare."""
    if flip := source.flip:
        layout = replace(
            layout, flips=(flip in ("up-down", "both"), flip in ("left-right", "both"))
        )
    if source.bright_ratio and layout.flats:
        projections = layout.projections
        if (times := projections.exposures) is None:
            times = np.ones(projections.stack.shape[0])
        flat_time = source.bright_ratio * np.nanmean(times[projections.indices])
        flat_times = np.full(layout.flats.stack.shape[0], flat_time)
        layout = replace(
            layout,
            projections=replace(projections, exposures=times),
            flats=replace(layout.flats, exposures=flat_times),
        )
    return layout
