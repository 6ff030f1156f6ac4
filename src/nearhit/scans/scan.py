"""An open scan: the chosen projections with their angles, flats and darks."""

import math
from contextlib import ExitStack
from dataclasses import replace
from typing import Self

import msgspec
import numpy as np
import xxhash

from nearhit.errors import NearhitError
from nearhit.scans import stripes
from nearhit.scans.angles import projection_angles
from nearhit.scans.frames import Frames
from nearhit.scans.layout import Layout
from nearhit.scans.references import References, measure_references
from nearhit.scans.source import ScanSource, selected_range


class Scan:
    """Threads may share one. `height` and `width` are those of prepared frames.

    `angles` are in radians, and `pixel_size` is a prepared pixel's in micrometres, or None.
    """

    def __init__(self, source: ScanSource, layout: Layout) -> None:
        self.source = source
        self.layout = layout
        self.open_files = ExitStack()
        _, full_height, self.raw_width = layout.projections.stack.shape
        factor = source.bin_factor
        rows = selected_range(source.start_row, source.end_row, full_height, "--{}-row", "rows")
        self.height, self.width = len(rows) // factor, self.raw_width // factor
        if self.height < 1 or self.width < 2:
            raise NearhitError(
                f"frames of {len(rows)} rows and {self.raw_width} columns are too small "
                f"for --binning {source.binning}"
            )
        self._rows = rows[: self.height * factor]
        chosen = selected_range(
            source.start_proj, source.end_proj, len(layout.projections), "--{}-proj", "projections"
        )
        indices = layout.projections.indices[chosen.start : chosen.stop]
        self.projections = Frames(layout.projections.stack, indices, self._rows)
        self.flats, self.darks = self._cropped(layout.flats), self._cropped(layout.darks)
        if self.flats is None and source.normalised is None:
            raise NearhitError(
                f"found no flats for {source.path}; pass --flat-file-name or --flat-path, or, if "
                "the frames are already corrected, --normalised transmission "
                "(or attenuation, if the logarithm has been taken too)"
            )
        angles = projection_angles(layout.angles, layout.projections, chosen, source)
        self.angles, self.angles_origin = angles.values, angles.origin
        raw_pixel_size = source.pixel_size or layout.pixel_size
        self.pixel_size = raw_pixel_size * factor if raw_pixel_size else None
        stripes.check_usable(source.remove_stripe_method, len(self.angles), self.width)

    def _cropped(self, frames: Frames | None) -> Frames | None:
        if frames is None or self.source.normalised:
            return None
        own, wanted = frames.stack, self.layout.projections.stack
        if own.shape[1:] != wanted.shape[1:]:
            raise NearhitError(
                f"the frames of {own.name} are {own.shape[1]}×{own.shape[2]}, "
                f"but the projections are {wanted.shape[1]}×{wanted.shape[2]}"
            )
        return replace(frames, rows=self._rows)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self.open_files.close()

    def axis(self, unbinned_column: float | None = None) -> float:
        """The rotation axis as a column of prepared frames. None means the detector's middle."""
        column = self.raw_width / 2 if unbinned_column is None else unbinned_column
        if not (math.isfinite(column) and 0 <= column <= self.raw_width - 1):
            raise NearhitError(
                f"--rotation-axis {column:g} is outside the detector's {self.raw_width} columns"
            )
        return (column + 0.5) / self.source.bin_factor - 0.5

    def band(self, rows: range) -> "Scan":
        """The same scan with only these prepared rows. It is open for as long as this one."""
        start, factor = self._rows.start, self.source.bin_factor
        narrowed = msgspec.structs.replace(
            self.source, start_row=start + rows.start * factor, end_row=start + rows.stop * factor
        )
        return Scan(narrowed, self.layout)

    def read_raw(self, start: int, stop: int) -> np.ndarray:
        """The chosen projections `start` to `stop`, as stored but for the choice of rows."""
        return self.projections.read(start, stop)

    def references(self) -> References:
        return measure_references(self.flats, self.darks)

    def fingerprint(self) -> str:
        """A digest of all that decides the prepared projections, but not of paths or dates."""
        source = self.source
        options = (source.normalised, source.binning, source.remove_stripe_method)
        digest = xxhash.xxh3_128(repr(options).encode() + self.angles.tobytes())
        for frames in (self.projections, self.flats, self.darks):
            digest.update(b"none" if frames is None else frames.digest())
        return digest.hexdigest()
