"""Filling a detector's wide gaps from a small solve that leaves them out.

Under a tilt, or over a full turn, other views saw what lies behind a gap. The fill is the small
volume's shadow, plus its misfit on both sides interpolated across the gap.
"""

import math
from concurrent.futures import Executor
from functools import cached_property

import numpy as np
from numpy.typing import ArrayLike

from nearhit.errors import NearhitError
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.solver import margin
from nearhit.lamino.solver.beam_fit import KnownBeam
from nearhit.scans.corrections import numbered
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.prepare.repair import fill_across
from nearhit.scans.scan import Scan
from nearhit.stages.chain import Chain

_LEAST_SHARE = 0.01  # of the pixels; interpolation does for less
_EFFORT = margin.Effort(columns=96, most_layers=32, views=47, iterations=60, reach=1.0)
_WIDE_EFFORT = _EFFORT._replace(columns=64)
_FINE = 128  # columns
_WHOLE_LINE = 0.9
_THICK = 3  # pixels
_AIR, _SURE = 0.1, 6  # of the peak, and standard errors
_MOST_UNSEEN = 0.07  # of the columns
_MOST_UNSEEN_DISC = 0.07  # its diameter, in detector widths
_SMALL_DISC, _SMALL_SHARE = 16, 0.16  # pixels, and widths: this much does no harm either


class Gaps:
    """The rows, columns and blocks of the prepared frames that measured (almost) nothing."""

    def __init__(
        self,
        missing: np.ndarray,
        corners: np.ndarray | None = None,
        spare_rows: int = 0,
        downs: ArrayLike = (),
    ) -> None:
        """`corners` are those of `corners_to_fill`, in the upright frame.

        A band has `spare_rows` on each side, into which each view has moved by its `downs`.
        """
        self.corners, self._missing, self._spare = corners, missing, spare_rows
        self._downs = np.rint(downs).clip(-spare_rows, spare_rows).astype(int).tolist()
        self.rows, self.columns = (missing.mean(axis=axis) > _WHOLE_LINE for axis in (1, 0))
        self.lines = self.rows[:, None] | self.columns
        self._blocks = _thick(missing & ~self.lines)
        self.has_blocks = bool(self._blocks.any())
        # Corners, such as those of a round scintillator, are only a smaller detector.
        inner = self.has_blocks and _between(~missing) | _between(~missing.T).T
        self._filled = self._blocks & inner
        self.mask = self.lines | self._filled

    def in_band(self) -> "Gaps":
        """Those of the chosen rows, where most views put them. These make up for the rest."""
        return Gaps(self._missing[self._band(round(np.median(self._downs or 0)))])

    def _band(self, move: int) -> slice:
        """The rows that show the chosen ones, once their image has moved so far."""
        return slice(self._spare + move, len(self.rows) - self._spare + move)

    @cached_property
    def wide(self) -> bool:
        """Whether interpolation would lose too much."""
        return self.thick and _LEAST_SHARE < self.mask.mean() < 1

    @property
    def thick(self) -> bool:
        """Whether they are more than single lines and pixels, and so may hide something."""
        lines = any((lines[1:] & lines[:-1]).any() for lines in (self.rows, self.columns))
        return (lines or self.has_blocks) and not self.mask.all()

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
        beam: KnownBeam | None = None,
    ) -> margin.Coarse:
        """Collective, like `margin.solve_coarse`."""
        effort = _WIDE_EFFORT if geometry.wide else _EFFORT._replace(reach=0)
        missing = self._on_average(geometry)
        return margin.solve_coarse(
            geometry, projections, angles, group, pool, effort, missing, beam
        )

    def placed_mask(self, chain: Chain, view: int = 0) -> np.ndarray:
        """The share of each pixel of a placed frame that is filled."""
        filled = self.mask[None].astype(np.float32) * self.wide
        missing = chain.place(filled, view)[0]
        return missing if self.corners is None else np.where(self.corners, np.float32(1), missing)

    def _on_average(self, geometry: Geometry) -> np.ndarray:
        unshifted = Chain().shifted((), self._spare)
        return self.placed_mask(unshifted.rolled(geometry.axis, geometry.roll))

    def ever_filled(self, geometry: Geometry, shifts: np.ndarray) -> np.ndarray:
        """The pixels of a placed frame that may be filled, under any of these shifts."""
        mask = self._on_average(geometry) > 0.5
        if self._spare:  # a gap beside the band may reach any of its rows
            return np.ones_like(mask)
        if not shifts.any():
            return mask
        from scipy.ndimage import maximum_filter  # slow to import, and seldom needed

        return np.asarray(maximum_filter(mask, 1 + 2 * math.ceil(np.hypot(*shifts.T).max())))

    def fill_corners(
        self,
        geometry: Geometry,
        chain: Chain,
        coarse: margin.Coarse,
        frames: np.ndarray,
        angles: slice,
    ) -> None:
        """In upright frames, whose corners repeat the nearest pixel. Thread-safe."""
        if self.corners is None:
            return
        for view, frame in enumerate(frames, angles.start):
            shadow = margin.shadow(coarse, geometry.angles[view])[None]
            repeated = chain.place(chain.on_detector(shadow, view), view)
            frame[self.corners] += (shadow - repeated)[0, self.corners]

    def fill(
        self,
        geometry: Geometry,
        chain: Chain,
        coarse: margin.Coarse,
        frames: np.ndarray,
        angles: slice,
    ) -> None:
        """Replace the gaps in these `[angle, row, col]` frames. Thread-safe."""
        if not self.wide:
            return
        for view, frame in enumerate(frames, angles.start):
            [shadow] = chain.on_detector(margin.shadow(coarse, geometry.angles[view])[None], view)
            band = self._band(self._downs[view] if self._downs else 0)
            band = slice(None) if self.rows[band].all() else band  # only there is the shadow known
            misfit = frame[band] - shadow[band]
            if (filled := self._filled[band]).any():
                misfit[filled] = np.nan
                fill_across(misfit, *np.nonzero(filled))
            _bridge(misfit, self.rows[band])
            _bridge(misfit.T, self.columns)
            np.copyto(frame[band], shadow[band] + misfit, where=self.mask[band])

    def check(self, geometry: Geometry, sample: np.ndarray, path: str) -> None:
        """Stop if a gap hides a part of the `sample`'s pixels that no other view makes up for."""
        g = geometry
        turn = np.sort(np.mod(g.angles, 2 * math.pi))
        beside = np.convolve(sample.any(axis=1), [1, 1, 1])[1:-1] > 0
        # Voxels near the axis move up and down too little to leave a gap between rows.
        disc = max(_MOST_UNSEEN_DISC * g.width, min(_SMALL_DISC, _SMALL_SHARE * g.width))
        thickest = max(disc * abs(math.sin(g.tilt)), 1)
        mirror = np.rint(2 * g.axis - np.arange(g.width)).astype(int)
        full = np.diff(turn, append=turn[0] + 2 * math.pi).max() < math.pi / 2
        missing = self.mask | self._blocks
        opposite = (mirror >= 0) & (mirror < g.width) & ~missing[:, mirror.clip(0, g.width - 1)]
        inside = _between(~missing) | (np.abs(np.arange(g.width) - g.axis) < g.width / 4)
        lost = missing & ~(opposite & full) & inside & sample
        blind = self.rows | ((lost.mean(axis=1) > _MOST_UNSEEN) & (lost & self._blocks).any(axis=1))
        for run in np.split(np.arange(g.height), np.flatnonzero(np.diff(blind)) + 1):
            inner = run[0] > 0 and run[-1] < g.height - 1
            inner |= not g.tilt and (self.wide or not self.rows[run].all())
            inner |= bool(self._filled[run].any())
            if blind[run[0]] and inner and len(run) > thickest and beside[run].any():
                raise NearhitError(
                    f"prepared {numbered('row', run.tolist())} of {path} cross a detector gap, "
                    "and no view measured the part of the sample behind it. Scan again with the "
                    "sample clear of the gap"
                    + ("" if g.tilt else ", or choose other rows with --start-row and --end-row")
                )
        seen = (mirror >= 0) & (mirror < g.width) & ~self.columns[mirror.clip(0, g.width - 1)]
        measured = np.flatnonzero(~self.columns)
        hidden = self.columns & ~(seen & full) & sample.any(axis=0)
        hidden[: measured[0]] = hidden[measured[-1] :] = False  # that is only a narrower detector
        if hidden.mean() > _MOST_UNSEEN:
            raise NearhitError(
                f"prepared {numbered('column', np.flatnonzero(hidden).tolist())} of {path} lie in "
                "a detector gap, and no opposite view measured those rays. Scan a full turn, with "
                "the axis placed so that no gap lies on it or mirrors another"
            )


def wide_share(scan: Scan, preparer: Preparer) -> float:
    """How much of the detector the nodes may fill. They also look at other views than the first."""
    gaps = Gaps(preparer.missing(scan.read_raw(0, 1)[0]))
    return float(gaps.mask.mean()) if gaps.wide else 0.0


def spread_views(geometry: Geometry) -> list[int]:
    """The numbers of a few views around the turn."""
    order = np.argsort(np.mod(geometry.angles, 2 * math.pi), kind="stable")
    return order[:: max(len(order) // 8, 1)].tolist()


def sample_in_solve(geometry: Geometry, coarse: margin.Coarse) -> np.ndarray:
    """The pixels on which the small solve casts a shadow."""
    angles = np.array(geometry.angles)[spread_views(geometry)]
    depth = np.abs([margin.shadow(coarse, angle) for angle in angles]).max(axis=0)
    return depth > _AIR * depth.max()


def sample_in_views(total: np.ndarray) -> np.ndarray:
    """The same from the sum of the `spread_views`, with their gaps interpolated."""
    from scipy.ndimage import uniform_filter  # slow to import, and seldom needed

    depth = np.abs(uniform_filter(total, (_THICK, 3 * _THICK)))
    noise = np.median(np.abs(np.diff(total))) / (3 * _THICK**2) ** 0.5
    return depth > max(_AIR * depth.max(), _SURE * noise)


def _thick(marks: np.ndarray) -> np.ndarray:
    """The marks that lie in full rectangles of two rows and some columns."""
    if not (marks[1:, 1:] & marks[:-1, :-1]).any():
        return np.zeros_like(marks)
    from scipy.ndimage import binary_opening  # slow to import, and seldom needed

    return binary_opening(marks, np.ones((2, _THICK + 1), bool))


def _between(marks: np.ndarray) -> np.ndarray:
    """The pixels that have marked ones on both sides in their row."""
    after = np.logical_or.accumulate(marks, axis=1)
    return after & np.logical_or.accumulate(marks[:, ::-1], axis=1)[:, ::-1]


def _bridge(frame: np.ndarray, missing: np.ndarray) -> None:
    """Interpolate the missing rows linearly, in place."""
    good = np.flatnonzero(~missing)
    at = np.interp(np.flatnonzero(missing), good, np.arange(len(good)))
    low, share = at.astype(int), (at % 1)[:, None]
    frame[missing] = (1 - share) * frame[good[low]] + share * frame[good[np.ceil(at).astype(int)]]
