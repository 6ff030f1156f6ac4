"""A wide sample's outline, whose size the user gives and whose place the views show.

Nearly level rays fit a narrow, dense sample as well as a wide, light one. The outline's size
settles that. Its place and turn only have to explain how the rays' lengths vary.
"""

import math
from typing import NamedTuple

import numpy as np

from nearhit.lamino.solver.coarse import Projector
from nearhit.lamino.solver.misfit import spread

_TURNS = 6  # of a rectangle over half a turn, from which the search starts
_EVALUATIONS = 30  # from each
_MOST_ROWS = 8
_LIGHTEST_ROW = 0.05  # of the darkest
_SCATTER = 0.05  # of the mean attenuation: a larger misfit is a part's shadow, and counts less
_POINTS = 8  # along each side of a cell
_PULL = 1e-3  # of the misfit, towards the axis: it holds what the views leave open


class Outline(NamedTuple):
    """A disc or a rectangle in the slices' plane, in pixels."""

    sides: tuple[float, ...]
    """A disc's diameter, or a rectangle's two sides."""
    centre: complex = 0j
    """X + iY."""
    turn: float = 0.0
    """Radians from X to the first side."""

    def crossing(self, angles: np.ndarray, columns: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """`[view, column]`: where along the beam each level ray enters and leaves."""
        if len(self.sides) == 1:
            centre = (self.centre * np.exp(-1j * angles))[:, None]
            half = np.sqrt(np.maximum((self.sides[0] / 2) ** 2 - (columns - centre.real) ** 2, 0))
            return centre.imag - half, centre.imag + half
        across = np.exp(1j * (angles - self.turn))[:, None]
        start, along = columns * across - self.centre * np.exp(-1j * self.turn), 1j * across
        ends = []
        for side, part in zip(self.sides, (np.real, np.imag), strict=True):
            pace = np.where(abs(part(along)) < 1e-9, 1e-9, part(along))
            ends.append(np.sort([(sign * side / 2 - part(start)) / pace for sign in (-1, 1)], 0))
        return np.maximum(ends[0][0], ends[1][0]), np.minimum(ends[0][1], ends[1][1])

    @property
    def reach(self) -> float:
        """The furthest that it can be from the axis."""
        return abs(self.centre) + math.hypot(*self.sides) / 2

    def cover(self, projector: Projector) -> np.ndarray:
        """`[y * x]`: the share of each of the projector's cells that lies inside."""
        parts = (np.arange(_POINTS) + 0.5) / _POINTS - 0.5
        points = (projector.centres[:, None] + np.outer(projector.widths, parts)).ravel()
        own = (np.add.outer(1j * points, points) - self.centre) * np.exp(-1j * self.turn)
        if len(self.sides) == 1:
            inside = abs(own) < self.sides[0] / 2
        else:
            inside = (abs(own.real) < self.sides[0] / 2) & (abs(own.imag) < self.sides[1] / 2)
        cells = inside.reshape(len(projector.centres), _POINTS, -1, _POINTS)
        return np.asarray(cells.mean(axis=(1, 3), dtype=np.float32).ravel())


def place_outline(
    sides: tuple[float, ...],
    projector: Projector,
    tilt: float,
    angles: np.ndarray,
    views: np.ndarray,
    counted: np.ndarray | bool = True,
) -> Outline:
    """Where a uniform body of these `sides` best explains the projector's `[view, col, row]`.

    Each row may have its own density. Only the `counted` `[col, row]` are fitted.
    """
    from scipy.optimize import least_squares  # slow to import

    weights = np.broadcast_to(counted, views.shape[1:])
    faces = np.array([projector.depth.start, projector.depth.stop]) * math.cos(tilt)
    apart = abs(projector.rows.centres - faces.mean()) - np.ptp(faces) / 2
    is_lit = apart < max(sides) / 2 * abs(math.sin(tilt))
    shades = abs((views * weights).sum(axis=(0, 1))) * is_lit
    rows = np.flatnonzero(shades >= _LIGHTEST_ROW * shades.max())
    rows = rows[spread(len(rows), _MOST_ROWS)]
    weights, seen = weights[:, rows], views[..., rows].astype(np.float64)
    seen = seen * weights / (np.abs(seen * weights).mean() or 1)
    # Where along the beam the rays of each row cross the slab's faces.
    rises = projector.rows.centres[rows] - faces[:, None]
    first, last = np.sort(rises / (math.sin(tilt) or 1e-9), axis=0)
    scale = max(sides)

    def outline(values: np.ndarray) -> Outline:
        return Outline(sides, complex(*values[:2]) * scale, float(values[2]))

    def misfit(values: np.ndarray) -> np.ndarray:
        enters, leaves = outline(values).crossing(angles, projector.cols.centres)
        inside = np.minimum(leaves[..., None], last) - np.maximum(enters[..., None], first)
        lengths = np.maximum(inside, 0) * weights
        density = seen.sum(axis=(0, 1)) / np.maximum(lengths.sum(axis=(0, 1)), 1e-9)
        pull = _PULL * math.sqrt(seen.size) * values[:2]
        return np.r_[(lengths * density - seen).ravel(), pull]

    turns = np.arange(_TURNS) * np.pi / _TURNS if len(sides) > 1 else [0.0]
    fits = [
        least_squares(misfit, [0, 0, turn], loss="cauchy", f_scale=_SCATTER, max_nfev=_EVALUATIONS)
        for turn in turns
    ]
    return outline(min(fits, key=lambda fit: fit.cost).x)
