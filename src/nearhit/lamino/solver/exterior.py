"""Projections of a region alone, made from those of the whole sample and a coarse volume of it.

    region's view = coarse region's shadow + (measured view - coarse volume's shadow)

So the measured view loses the shadow of the coarse exterior, and what the detector did not see of
the region is filled from the coarse volume.
"""

import math
from typing import NamedTuple

import numpy as np

from nearhit.lamino.geometry import Geometry
from nearhit.lamino.solver.zoom import Zoom
from nearhit.spans import batches, shifted

_LOBES = 4  # of the Lanczos filter between the two scales
_BLOCK = 24  # pixels that one small matrix makes; one matrix for all would be mostly zeros
_TAPER = 1.0  # coarse voxels between the coarse region's soft edge and the fine grid's face


class _Resampler:
    """Gives lines of `count` pixels at other places, which are `step` pixels apart."""

    def __init__(self, count: int, places: np.ndarray, step: float) -> None:
        width, places = max(step, 1), places.clip(0, count - 1)[:, None]
        reach = math.ceil(_LOBES * width)
        taps = np.floor(places).astype(int) + np.arange(1 - reach, reach + 1)
        apart = ((taps - places) / width).clip(-_LOBES, _LOBES)
        weights = np.sinc(apart) * np.sinc(apart / _LOBES)
        self._taps = taps.clip(0, count - 1)
        self._matrix = np.zeros((len(places), count), np.float32)
        at = np.arange(len(places))[:, None], self._taps
        np.add.at(self._matrix, at, weights / weights.sum(axis=1, keepdims=True))
        self.everywhere = slice(0, len(places))

    def source(self, span: slice) -> slice:
        """The pixels from which these places are made."""
        return slice(self._taps[span.start, 0], self._taps[span.stop - 1, -1] + 1)

    def apply(self, lines: np.ndarray, span: slice) -> np.ndarray:
        """`lines` has the `source(span)` along its first axis, and the result that `span`."""
        out = np.empty((span.stop - span.start, lines.shape[1]), np.float32)
        first = self.source(span).start
        for block in batches(len(out), _BLOCK * max(len(out) // len(lines), 1)):
            source = self.source(places := shifted(block, span.start))
            np.matmul(self._matrix[places, source], lines[shifted(source, -first)], out=out[block])
        return out


class _Scaling(NamedTuple):
    rows: _Resampler
    columns: _Resampler

    @classmethod
    def between(cls, source: Geometry, target: Geometry, step: float, lift: float) -> "_Scaling":
        """A target's pixel is `step` of the source's, whose slab's centre is `lift` rows lower."""
        rows = (np.arange(target.height) - target.centre_row) * step + source.centre_row + lift
        columns = (np.arange(target.width) - target.axis) * step + source.axis
        return cls(_Resampler(source.height, rows, step), _Resampler(source.width, columns, step))

    def apply(self, frame: np.ndarray, part: tuple[slice, slice] | None = None) -> np.ndarray:
        rows, columns = part or (self.rows.everywhere, self.columns.everywhere)
        frame = frame[self.rows.source(rows), self.columns.source(columns)]
        return self.rows.apply(self.columns.apply(frame.T, columns).T, rows)


class Exterior:
    """Takes frames and planes between the whole geometry and the two of a zoom. Thread-safe."""

    def __init__(self, whole: Geometry, zoom: Zoom) -> None:
        self.whole, self.zoom, self.box = whole, zoom, zoom.box
        coarse, fine, factor = zoom.coarse, zoom.fine, zoom.factor
        lift = (factor * (coarse.nz // 2 + 0.5) - whole.nz // 2 - 0.5) * math.cos(whole.tilt)
        self._shrinking = _Scaling.between(whole, coarse, factor, lift)
        self._growing = _Scaling.between(coarse, whole, 1 / factor, -lift / factor)
        self._growing_box = _Scaling.between(self.box, fine, 1 / factor, -lift / factor)
        x, y = (each / factor for each in zoom.centre(whole))
        self._off_centre = x - round(x), y - round(y)
        spare = (coarse.n - self.box.n) // 2
        self._corner = spare - round(y), spare + round(x)
        centres = self._shadow_of(*zoom.centre(whole))
        corners = centres + np.subtract(
            (whole.axis, whole.centre_row), (fine.axis, fine.centre_row)
        )
        self._corners = np.rint(corners).astype(int)
        self.fractions = corners - self._corners
        """For each view, the columns and rows by which a `cut` frame is off the fine detector."""

    def shrink(self, frame: np.ndarray) -> np.ndarray:
        """A whole frame on the coarse detector."""
        return self._shrinking.apply(frame)

    def cut(self, frame: np.ndarray, view: int) -> np.ndarray:
        """The pixels of a whole frame that lie nearest to the fine detector's, or else zeros."""
        out = np.zeros((self.zoom.fine.height, self.zoom.fine.width), np.float32)
        real, placed = self._overlap(view)
        out[placed] = frame[real]
        return out

    def unexplained(self, cut: np.ndarray, view: int, shadow: np.ndarray) -> np.ndarray:
        """A `cut` frame, less the coarse volume's `shadow` on the coarse detector."""
        out, (real, placed) = cut.copy(), self._overlap(view)
        if out[placed].size:
            out[placed] -= self._growing.apply(shadow, real)
        return out

    def grow(self, shadow: np.ndarray) -> np.ndarray:
        """A frame of the `box` on the fine detector."""
        return self._growing_box.apply(shadow)

    def inside(self, plane: np.ndarray) -> np.ndarray:
        """The `box` of a coarse plane `[y, 2, x]`, without what lies outside the fine grid."""
        (x, y), steps, n = self._off_centre, np.arange(self.box.n), len(plane)
        reach = self.zoom.fine.n / 2 / self.zoom.factor - _TAPER
        rows, columns = (first + steps for first in self._corner)
        along = steps - self.box.n // 2 + 0.5 / self.zoom.factor
        down = (reach + 0.5 - abs(along[::-1] - y)).clip(0, 1) * (rows >= 0) * (rows < n)
        across = (reach + 0.5 - abs(along - x)).clip(0, 1) * (columns >= 0) * (columns < n)
        box = plane.take(rows, 0, mode="clip").take(columns, 2, mode="clip")
        box *= np.outer(down, across)[:, None]
        return box

    @property
    def box_shifts(self) -> np.ndarray:
        """For each view, the columns and rows by which the `box`'s frame is off a `cut` one."""
        return np.asarray(self._shadow_of(*self._off_centre) - self.fractions / self.zoom.factor)

    def _shadow_of(self, x: float, y: float) -> np.ndarray:
        cos, sin = np.cos(self.whole.angles), np.sin(self.whole.angles)
        return np.stack([x * cos + y * sin, (y * cos - x * sin) * math.sin(self.whole.tilt)], 1)

    def _overlap(self, view: int) -> tuple[tuple[slice, slice], tuple[slice, slice]]:
        """The rows and columns that both have: on the real detector, and on the fine one."""
        (left, top), g, fine = self._corners[view].tolist(), self.whole, self.zoom.fine

        def common(first: int, count: int, real: int) -> slice:
            return slice(max(first, 0), max(first, 0, min(first + count, real)))

        rows, columns = common(top, fine.height, g.height), common(left, fine.width, g.width)
        return (rows, columns), (shifted(rows, -top), shifted(columns, -left))
