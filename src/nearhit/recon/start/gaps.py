"""Filling a detector's wide gaps from a small solve that leaves them out.

Under a tilt, or over a full turn, other views saw what lies behind a gap. The fill is the small
volume's shadow, plus its misfit on both sides interpolated across the gap.
"""

import math
from concurrent.futures import Executor

import numpy as np

from nearhit.errors import NearhitError
from nearhit.lamino.checks.roll import upright
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.solver import margin
from nearhit.scans.mends import numbered

_LEAST_SHARE = 0.01  # of the pixels; interpolation does for less
_EFFORT = margin.Effort(columns=96, most_layers=32, views=95, iterations=60, reach=1.0)
_WIDE_EFFORT = _EFFORT._replace(columns=64)
_FINE = 128  # columns
_WHOLE_LINE = 0.9
_AIR = 0.1  # of the peak
_MOST_UNSEEN = 0.07  # of the columns
_MOST_UNSEEN_DISC = 0.07  # its diameter, in detector widths
_SMALL_DISC, _SMALL_SHARE = 16, 0.16  # pixels, and widths: this much does no harm either


class Gaps:
    """The rows and the columns of the prepared frames that measured (almost) nothing."""

    def __init__(self, rows: np.ndarray, columns: np.ndarray) -> None:
        """From the share of each row and of each column that is missing."""
        self.rows, self.columns = rows > _WHOLE_LINE, columns > _WHOLE_LINE
        self.mask = self.rows[:, None] | self.columns

    @property
    def wide(self) -> bool:
        """Whether interpolation would lose too much."""
        thick = any((lines[1:] & lines[:-1]).any() for lines in (self.rows, self.columns))
        return thick and _LEAST_SHARE < self.mask.mean() < 1

    @property
    def needs_refill(self) -> bool:
        """Whether the detector is much finer than the small solve."""
        return len(self.columns) > _FINE

    def solve(
        self,
        geometry: Geometry,
        projections: margin.Projections,
        angles: slice = slice(None),
        group: margin.Group | None = None,
        pool: Executor | None = None,
    ) -> margin.Coarse:
        """Collective, like `margin.solve_coarse`."""
        effort = _WIDE_EFFORT if geometry.wide else _EFFORT._replace(reach=0)
        missing = upright(self.mask[None].astype(np.float32), geometry.axis, geometry.roll)[0]
        return margin.solve_coarse(geometry, projections, angles, group, pool, effort, missing)

    def fill(
        self, geometry: Geometry, coarse: margin.Coarse, frames: np.ndarray, angles: slice
    ) -> None:
        """Replace the gaps in these `[angle, row, col]` frames. Thread-safe."""
        for frame, angle in zip(frames, geometry.angles[angles], strict=True):
            shadow = upright(margin.shadow(coarse, angle)[None], geometry.axis, -geometry.roll)[0]
            misfit = frame - shadow
            _bridge(misfit, self.rows)
            _bridge(misfit.T, self.columns)
            np.copyto(frame, shadow + misfit, where=self.mask)

    def check(self, geometry: Geometry, coarse: margin.Coarse, path: str) -> None:
        """Stop if a gap hides a part of the sample that no other view makes up for."""
        g = geometry
        turn = np.sort(np.mod(g.angles, 2 * math.pi))
        shadows = [margin.shadow(coarse, angle) for angle in turn[:: max(len(turn) // 8, 1)]]
        depth = np.abs(shadows).max(axis=0)
        sample = depth > _AIR * depth.max()
        beside = np.convolve(sample.any(axis=1), [1, 1, 1])[1:-1] > 0
        # Voxels near the axis move up and down too little to leave a gap between rows.
        disc = max(_MOST_UNSEEN_DISC * g.width, min(_SMALL_DISC, _SMALL_SHARE * g.width))
        thickest = max(disc * abs(math.sin(g.tilt)), 1)
        for run in np.split(np.arange(g.height), np.flatnonzero(np.diff(self.rows)) + 1):
            inner = not g.tilt or (run[0] > 0 and run[-1] < g.height - 1)
            if self.rows[run[0]] and inner and len(run) > thickest and beside[run].any():
                raise NearhitError(
                    f"prepared {numbered('row', run.tolist())} of {path} lie in a detector gap, "
                    "and no view measured the part of the sample behind it. Scan again with the "
                    "sample clear of the gap"
                    + ("" if g.tilt else ", or choose other rows with --start-row and --end-row")
                )
        mirror = np.rint(2 * g.axis - np.arange(g.width)).astype(int)
        seen = (mirror >= 0) & (mirror < g.width) & ~self.columns[mirror.clip(0, g.width - 1)]
        full = np.diff(turn, append=turn[0] + 2 * math.pi).max() < math.pi / 2
        measured = np.flatnonzero(~self.columns)
        hidden = self.columns & ~(seen & full) & sample.any(axis=0)
        hidden[: measured[0]] = hidden[measured[-1] :] = False  # that is only a narrower detector
        if hidden.mean() > _MOST_UNSEEN:
            raise NearhitError(
                f"prepared {numbered('column', np.flatnonzero(hidden).tolist())} of {path} lie in "
                "a detector gap, and no opposite view measured those rays. Scan a full turn, with "
                "the axis placed so that no gap lies on it or mirrors another"
            )


def _bridge(frame: np.ndarray, missing: np.ndarray) -> None:
    """Interpolate the missing rows linearly, in place."""
    good = np.flatnonzero(~missing)
    at = np.interp(np.flatnonzero(missing), good, np.arange(len(good)))
    low, share = at.astype(int), (at % 1)[:, None]
    frame[missing] = (1 - share) * frame[good[low]] + share * frame[good[np.ceil(at).astype(int)]]
