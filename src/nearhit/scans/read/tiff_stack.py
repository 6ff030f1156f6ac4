"""Frames in TIFF files.

A file need not have a page for each frame. ImageJ above 4 GB, MetaMorph, and tifffile on request
write one page, with the other frames' bytes after its own.
"""

import json
import math
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np
import tifffile

from nearhit import waits
from nearhit.errors import NearhitError
from nearhit.scans.frames import MOST_PIXELS, Stack, check_shape, read_at
from nearhit.scans.read.layout import FrameNumbers

# Each file is read by itself: with these, tifffile would open all that its metadata names.
_ALONE = {"is_ome": False, "is_mmstack": False, "is_ndtiff": False}
FLIPS = {1: (False, False), 2: (False, True), 3: (True, True), 4: (True, False)}
_UNIQUE_ID = 65001  # the tag in which areaDetector numbers its frames
FLIP_REMEDY = "pass --flip none, left-right, up-down or both"


class Held(NamedTuple):
    """The frames in one file. With a `start`, they lie one after another from that byte on."""

    count: int  # type: ignore[assignment]
    shape: tuple[int, int]
    stored: np.dtype
    start: int | None
    pages: tuple[int, ...] = (0,)
    """Those that are no thumbnails."""
    orientation: int = 1


@waits.on(waits.SCAN)
class TiffStack(Stack):
    """One frame from each of many files, or every frame of a few.

    If `oriented`, all must have the same Orientation tag, which `flips` then stands for.
    """

    def __init__(
        self, files: list[Path], name: str, oriented: bool = False, most_pixels: int = MOST_PIXELS
    ) -> None:
        self.name, self.paths = name, list(map(str, files))
        first = inspect(files[0], in_series=len(files) > 1)
        self._held = {files[0]: first}
        self._orientation = first.orientation if oriented else None
        if oriented and first.orientation not in FLIPS:
            raise NearhitError(
                f"{files[0]} has the Orientation {first.orientation}, which is no flip of rows or "
                f"columns; save the frames upright, or {FLIP_REMEDY}"
            )
        self.flips = FLIPS[self._orientation or 1]
        if first.count > 1:
            self._held |= {file: inspect(file) for file in files[1:]}
        counts = [self._held.get(file, first).count for file in files]
        check_shape(name, sum(counts), *first.shape, most_pixels)
        self._pages = [
            (file, page) for file, count in zip(files, counts, strict=True) for page in range(count)
        ]
        self.shape, self.dtype = (len(self._pages), *first.shape), first.stored.newbyteorder("=")

    @property
    def frame_paths(self) -> list[str]:
        return [str(file) for file, _ in self._pages]

    def read_into(self, out: np.ndarray, first: int, first_row: int) -> None:
        for frame, (file, page) in zip(out, self._pages[first:], strict=False):
            self._read(frame, file, page, range(first_row, first_row + len(frame)))

    def read_rows(self, out: np.ndarray, index: int, rows: range) -> None:
        self._read(out, *self._pages[index], rows)

    def _read(self, out: np.ndarray, file: Path, page: int, rows: range) -> None:
        with _opened(file) as tiff:
            if (held := self._held.get(file)) is None:
                held = _held(tiff, file, in_series=True)
                if held.count > 1:
                    raise NearhitError(f"{file} holds several frames, unlike the files before it")
            self._check_like_the_first(file, held.shape, held.stored.newbyteorder("="))
            self._check_orientation(file, held.orientation)
            if held.start is None:
                if len(held.pages) < held.count:  # the frames are the planes of one page
                    frame = tiff.pages[held.pages[0]].asarray(maxworkers=1)[page]
                else:
                    stored = tiff.pages[held.pages[page]]
                    self._check_like_the_first(file, stored.shape, stored.dtype)
                    frame = stored.asarray(maxworkers=1)
                out[:] = frame[rows.start : rows.stop : rows.step]
                return
            descriptor, first = tiff.filehandle.fileno(), page * self.shape[1]
            for part, row in zip([out] if rows.step == 1 else out, rows, strict=False):
                read_at(descriptor, part, held.start + (first + row) * out[0].nbytes, str(file))
            if not held.stored.isnative:
                out.byteswap(inplace=True)

    def _check_orientation(self, file: Path, orientation: int) -> None:
        if self._orientation not in (None, orientation):
            raise NearhitError(
                f"{file} has the Orientation {orientation}, but {self.paths[0]} has "
                f"{self._orientation}; save them alike or, if they are stored alike, {FLIP_REMEDY}"
            )

    def _check_like_the_first(self, file: Path, shape: tuple[int, ...], dtype: object) -> None:
        if shape != self.shape[1:] or dtype != self.dtype:
            raise NearhitError(
                f"{file} holds a {shape} frame of {dtype}, "
                f"but the frames before it are {self.shape[1:]} of {self.dtype}"
            )


def inspect(file: Path, in_series: bool = False) -> Held:
    with _opened(file) as tiff:
        return _held(tiff, file, in_series)


def frame_numbers(files: list[Path], references: list[Path]) -> FrameNumbers | None:
    """The camera's numbers for files of one frame each. Unless some are skipped, two are read."""

    def number(file: Path) -> float:
        with suppress(NearhitError), _opened(file) as tiff:  # a damaged file may not be chosen
            value = tiff.pages.first.tags.valueof(_UNIQUE_ID) if tiff.is_epics else None
            if isinstance(value, int):
                return value
        return math.nan

    first, last = number(files[0]), number(files[-1])
    if math.isnan(first) and math.isnan(last):
        return None
    if last - first == len(files) - 1:
        return FrameNumbers(np.arange(first, last + 1.0))
    own, others = np.array([*map(number, files)], float), np.sort([*map(number, references)])
    if np.isin(others, own).any():  # the flats and darks were counted apart
        return FrameNumbers(own)
    return FrameNumbers(own, np.flatnonzero(np.diff(np.searchsorted(others, own)) > 0).tolist())


@contextmanager
def _opened(file: Path) -> Iterator[tifffile.TiffFile]:
    try:
        with tifffile.TiffFile(file, **_ALONE) as tiff:  # type: ignore[arg-type]
            yield tiff
    except NearhitError:
        raise
    except Exception as error:  # each codec has errors of its own
        raise NearhitError(f"cannot read {file} as TIFF: {error}") from None


def _held(tiff: tifffile.TiffFile, file: Path, in_series: bool) -> Held:
    """In a series, a file with no room for a second frame is one, whatever it was split from."""
    full = _full_pages(tiff)
    page, pages = tiff.pages[full[0]].aspage(), len(full)
    # tifffile writes three or four frames as the planes of a page, unless it is told otherwise.
    planes = pages == 1 and not in_series and page.axes == "SYX" and page.shaped_description
    if not (len(page.shape) == 2 or planes) or page.dtype is None or page.dtype.kind not in "uif":
        raise NearhitError(
            f"{file} is not a greyscale image: its pages have the shape {page.shape}; "
            "save each frame as a greyscale page or file"
        )
    shape, stored = (page.shape[-2], page.shape[-1]), page.dtype.newbyteorder(tiff.byteorder)
    orientation = int(page.tags.valueof("Orientation", 1)) or 1
    if planes:
        return Held(page.shape[0], shape, stored, None, full, orientation)
    start = page.dataoffsets[0] if page.is_final else None
    if in_series and pages == 1 and tiff.filehandle.size < 2 * sum(page.databytecounts):
        return Held(1, shape, stored, start, full, orientation)
    if _is_cut_off(tiff):
        raise NearhitError(f"{file} is cut short after page {pages}; copy or save it again")
    alike = [series for series in tiff.series if series.keyframe.shape == shape]
    count = max(pages, sum(series.size for series in alike) // page.size, _declared(tiff))
    whole = len(alike) == 1 and alike[0].size == count * page.size
    if count > 1:
        start = alike[0].dataoffset if whole and page.is_final else None
    if count > pages and (start is None or start + count * page.nbytes > tiff.filehandle.size):
        raise NearhitError(
            f"{file} declares {count} frames, but only {pages} can be found in it; "
            "copy it again if it was cut short, or save it with a page or a file for each frame"
        )
    return Held(count, shape, stored, start, full, orientation)


def _full_pages(tiff: tifffile.TiffFile) -> tuple[int, ...]:
    """The pages that are not marked as reduced copies. Those come first, second or last."""
    every = tuple(range(len(tiff.pages)))
    ends = {*every[:2], every[-1]}
    if len(every) == 1 or not any(tiff.pages[at].aspage().is_reduced for at in ends):
        return every
    return tuple(at for at in every if not tiff.pages[at].aspage().is_reduced) or every


def _declared(tiff: tifffile.TiffFile) -> int:
    """The frames that the file's description counts. `series` drops one that it finds untrue."""
    page = tiff.pages.first
    if (description := page.shaped_description) and description.startswith("{"):
        return int(math.prod(json.loads(description)["shape"]) // page.size)
    return int((tiff.imagej_metadata or {}).get("images", 0))


def _is_cut_off(tiff: tifffile.TiffFile) -> bool:
    """Whether the last page that can be read points to a further one. tifffile only logs that."""
    if (pointer := tiff.pages.next_page_offset) is None:
        return False
    tiff.filehandle.seek(pointer)
    return any(tiff.filehandle.read(tiff.tiff.offsetsize))
