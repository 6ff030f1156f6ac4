"""An open scan: the chosen projections with their angles, flats and darks."""

import math
import os
from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import replace
from functools import cached_property
from typing import Self

import msgspec
import numpy as np
import xxhash

from nearhit import waits
from nearhit.errors import NearhitError
from nearhit.scans.corrections import Corrections, Kind
from nearhit.scans.exclusions import parse_projections
from nearhit.scans.frames import Frames
from nearhit.scans.phase_filter import phase_filter
from nearhit.scans.prepare import stripes
from nearhit.scans.prepare.foreign_rows import without_foreign_rows
from nearhit.scans.prepare.phase_frames import UNWRAPPING_BYTES
from nearhit.scans.prepare.pixel_values import why_no_flats
from nearhit.scans.prepare.references import (
    References,
    Strays,
    level_weights,
    measure_references,
    with_more_rows,
)
from nearhit.scans.read.angles import projection_angles
from nearhit.scans.read.layout import Layout, Mask
from nearhit.scans.source import ScanSource, absolute, selected_range
from nearhit.scans.told_pixels import as_blocks, told_mask
from nearhit.stages.phase import Paganin

LARGE_SCAN = 1 << 30
"""Bytes of projections from which on one process should not read them all before a job starts."""
_VIEWS_BESIDE = 8  # in which the rows beside a band are compared with it


@waits.on(waits.SCAN)
class Scan:
    """Threads may share one. `height` and `width` are those of prepared frames.

    `angles` are in radians, and `pixel_size` is a prepared pixel's in micrometres, or None.
    `numbers` gives each projection's number in the files. The frames that `source.corrections`
    leaves out are in none of these, but in the `chosen` range of numbers.
    The user's rows and columns count in frames as they are stored.
    """

    def __init__(self, source: ScanSource, layout: Layout) -> None:
        self.source = source
        self.layout = layout
        self.open_files = ExitStack()
        _, full_height, self.raw_width = layout.projections.stack.shape
        factor = source.bin_factor
        rows = selected_range(source.start_row, source.end_row, full_height, "--{}-row", "rows")
        self.unbinned_height = len(rows)
        self.height, self.width = len(rows) // factor, self.raw_width // factor
        if self.height < 1 or self.width < 2:
            raise NearhitError(
                f"frames of {len(rows)} rows and {self.raw_width} columns are too small "
                f"for --binning {source.binning}"
            )
        self._rows = rows[: self.height * factor]
        down, across = (slice(None, None, -1 if flip else 1) for flip in layout.flips)
        self._view = down, across
        self._corrections = source.corrections or Corrections()
        self._content: bytes | None = None
        self._references: References | None = None
        self.chosen = chosen = selected_range(
            source.start_proj, source.end_proj, len(layout.projections), "--{}-proj", "projections"
        )
        unused = self._corrections.dropped("projection") + _skipped(source, chosen, layout)
        self.numbers = np.setdiff1d(np.array(chosen), unused)
        self.projections = replace(layout.projections.only(self.numbers), rows=self._rows)
        self.rows_read = self._rows_in_reach()
        self._read = replace(self.projections, rows=self.rows_read)
        self.flats = self._cropped(layout.flats, "flat")
        self.darks = self._cropped(layout.darks, "dark")
        if self.flats is None and source.normalised is None:
            raise NearhitError(why_no_flats(source.path, self.projections))
        if source.normalised == "complex" and self.projections.stack.dtype.kind != "c":
            raise NearhitError(
                f"{self.projections.stack.name} holds real numbers. Pass --normalised phase if "
                "they are radians, or an HDF5 dataset of complex ones"
            )
        angles = projection_angles(layout, chosen, source)
        self._chosen_angles, self.angles_origin = angles.values, angles.origin
        self.angles = angles.values[self.numbers - chosen.start]
        size = (
            len(chosen) * len(self._rows) * self.raw_width * self.projections.stack.dtype.itemsize
        )
        self.is_large = size >= LARGE_SCAN and layout.format != "recipe"
        raw_pixel_size = source.pixel_size or layout.pixel_size
        self.pixel_size = raw_pixel_size * factor if raw_pixel_size else None
        stripes.check_usable(source.remove_stripe_method, len(self.angles), self.width)

    def _phase_length(self) -> float:
        with suppress(NearhitError):  # whoever asks for the filter is told
            return phase_filter(self.source, self.layout)[0]
        return 0.0

    def _rows_in_reach(self) -> range:
        """The chosen rows, and the whole bins beside them that a filter or a shift draws on."""
        rows, factor = self._rows, self.source.bin_factor
        bins = Paganin(self._phase_length() / factor).reach
        bins += self._corrections.spare_rows
        spare = rows.start, self.projections.stack.shape[1] - rows.stop
        before, after = (factor * min(bins, count // factor) for count in spare)
        return range(rows.start - before, rows.stop + after)

    def _cropped(self, frames: Frames | None, kind: Kind) -> Frames | None:
        if frames is None or self.source.normalised:
            return None
        own, wanted = frames.stack, self.layout.projections.stack
        if own.shape[1:] != wanted.shape[1:]:
            raise NearhitError(
                f"the frames of {own.name} are {own.shape[1]}×{own.shape[2]}, "
                f"but the projections are {wanted.shape[1]}×{wanted.shape[2]}"
            )
        kept = np.setdiff1d(np.arange(len(frames)), self._corrections.dropped(kind))
        return replace(frames.only(kept), rows=self._rows)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self.open_files.close()

    def paths(self) -> list[str]:
        """Every file that the scan is read from, each once."""
        layout = self.layout
        found = list(filter(os.path.isfile, self.source.files))
        for frames in (layout.projections, layout.flats, layout.darks):
            found += frames.stack.paths if frames else ()
        found += [layout.angles.path] if layout.angles and layout.angles.path else []
        return list(dict.fromkeys(map(absolute, found)))

    @property
    def decoding_bytes(self) -> int:
        """For its stacks, and for unwrapping. HDF5 decodes one chunk at a time."""
        unwrapping = UNWRAPPING_BYTES * math.prod(self._read.frame_shape) * self.source.holds_phase
        parts = self.projections, self.flats, self.darks
        return unwrapping + max(frames.stack.decoding_bytes for frames in parts if frames)

    def axis(self, unbinned_column: float | None = None) -> float:
        """The rotation axis as a column of prepared frames. None means the detector's middle."""
        column = self.raw_width / 2 if unbinned_column is None else unbinned_column
        if not (math.isfinite(column) and 0 <= column <= self.raw_width - 1):
            raise NearhitError(
                f"--rotation-axis {column:g} is outside the detector's {self.raw_width} columns"
            )
        if self.layout.flips[1] and unbinned_column is not None:
            column = self.raw_width - 1 - column
        return (column + 0.5) / self.source.bin_factor - 0.5

    def column(self, axis: float) -> float:
        """The `--rotation-axis` that stands for this column of prepared frames."""
        column = (axis + 0.5) * self.source.bin_factor - 0.5
        return self.raw_width - 1 - column if self.layout.flips[1] else column

    def band(self, rows: range) -> "Scan":
        """The same scan with only these prepared rows. It is open for as long as this one."""
        start, factor = self._rows.start, self.source.bin_factor
        if self.layout.flips[0]:
            rows = range(self.height - rows.stop, self.height - rows.start)
        narrowed = msgspec.structs.replace(
            self.source, start_row=start + rows.start * factor, end_row=start + rows.stop * factor
        )
        return Scan(narrowed, self.layout)

    def with_corrections(self, corrections: Corrections) -> "Scan":
        """The same scan with these corrections. It is open for as long as this one."""
        scan = Scan(msgspec.structs.replace(self.source, corrections=corrections), self.layout)
        scan._content = self._content
        if scan._basis_of_references() == self._basis_of_references():
            scan._references = self._references
        return scan

    def _basis_of_references(self) -> tuple[object, ...]:
        corrections = self._corrections
        return (
            self.rows_read,
            corrections.left_out,
            corrections.dead,
            corrections.masked,
            corrections.spotted_references,
            corrections.levelling,
        )

    @cached_property
    def mask(self) -> Mask | None:
        """The pixels that the options or the file say are bad."""
        return told_mask(self.source, self.layout)

    def masked_pixels(self) -> np.ndarray:
        """Marks those in the chosen rows, as they are stored."""
        if not self.mask:
            return np.zeros(self.projections.frame_shape, bool)
        return self.mask.marks[self._rows.start : self._rows.stop]

    def read_raw(self, start: int, stop: int) -> np.ndarray:
        """The chosen projections `start` to `stop`, unflipped, in the rows of `references`."""
        return self._read.read(start, stop)[:, *self._view]

    def references(self) -> References:
        """Those of the chosen rows, and of any others that are read."""
        if self._references is None:
            frames = self.projections, self.flats, self.darks
            dead = self._corrections.dead
            if self._corrections.masked and self.mask:
                dead += as_blocks(self.mask.marks)
            strays: Strays = "all" if self._corrections.spotted_references else "largest"
            found = measure_references(*frames, self._view, dead, strays)
            if self.rows_read != self._rows:
                found = with_more_rows(found, self.rows_read, *frames, self._view, dead, strays)
                if length := self._phase_length():
                    spread = np.linspace(0, len(self.numbers) - 1, _VIEWS_BESIDE).astype(int)
                    views = (self.read_raw(at, at + 1)[0] for at in spread.tolist())
                    found = without_foreign_rows(found, views, Paganin(length))
                found = found.in_whole_bins(self.source.bin_factor)
            if levelling := self._corrections.levelling:
                weights = level_weights(levelling, self._read)[self._view]
                found = msgspec.structs.replace(
                    found, shape=weights.shape, level_weights=weights.tobytes()
                )
            self._references = found
        return self._references

    def fingerprint(self, visit: Callable[[int, np.ndarray], None] | None = None) -> str:
        """A digest of all that decides the prepared projections, but not of paths or dates.

        The first call may read every chosen projection, and shows them to `visit` as stored.
        """
        return self._digest(self.stored_digest(visit))

    def stored_digest(self, visit: Callable[[int, np.ndarray], None] | None = None) -> bytes:
        """Of the chosen frames as they are stored. Saved jobs are known by it."""
        if self._content is None:
            whole = Scan(msgspec.structs.replace(self.source, corrections=None), self.layout)
            references = [f.digest() if f else b"none" for f in (whole.flats, whole.darks)]
            self._content = b"".join([whole.projections.digest(visit), *references])
        return self._content

    def _digest(self, content: bytes) -> str:
        source, corrections = self.source, self._corrections
        options = (source.normalised, source.binning, source.remove_stripe_method)
        digest = xxhash.xxh3_128(repr(options).encode() + self._chosen_angles.tobytes())
        digest.update(content)
        changes = (
            corrections.left_out,
            corrections.beam,
            corrections.gap_values,
            *self.layout.flips,
        )
        if corrections.dark_light:
            digest.update(repr(corrections.dark_light).encode())
        if corrections.dead:
            digest.update(repr(corrections.dead).encode())
        if corrections.masked and self.mask:
            digest.update(np.packbits(self.mask.marks).data)
        if corrections.spots or corrections.spotted_references:
            digest.update(repr((corrections.spots, corrections.spotted_references)).encode())
        if corrections.levelling:
            digest.update(repr(corrections.levelling).encode())
        if any(changes):
            digest.update(msgspec.msgpack.encode(changes))
        return digest.hexdigest()


def _skipped(source: ScanSource, chosen: range, layout: Layout) -> list[int]:
    count = len(layout.projections)
    if (last := max((own[-1] for own in parse_projections(source.skip_proj)), default=0)) >= count:
        raise NearhitError(
            f"--skip-proj names projection {last}, but those of {source.path} are numbered from 0 "
            f"to {count - 1}"
        )
    if len(skipped := source.skipped(chosen)) == len(chosen):
        raise NearhitError(f"--skip-proj leaves none of the chosen projections of {source.path}")
    return skipped
