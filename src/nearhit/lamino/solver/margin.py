"""Projections of a sample that reaches past the detector, made fit for the padded detector.

Planes are independent only if the data is the whole shadow of what lies in the grid. A coarse solve
that knows the detector's true extent supplies both corrections: it adds the unmeasured margin of
the grid's shadow, and takes away the shadow of whatever lies outside the grid.
"""

import math
from concurrent.futures import Executor
from typing import NamedTuple, Protocol

import numpy as np
from msgspec.structs import replace

from nearhit.lamino.geometry import Geometry, default_slices, field_width
from nearhit.lamino.solver.beam_fit import KnownBeam, ViewMeans, fit_means
from nearhit.lamino.solver.coarse import Cells, Projector, fit
from nearhit.lamino.solver.dense_parts import separate
from nearhit.lamino.solver.outline import place_outline
from nearhit.parallel import parallel_map

_MOST_MISSING = 0.3  # of a coarse pixel that still counts
_LEAST_RISE = 0.25  # layers, over the reach: rays that rise less count as level
_SPARE_ROWS = 2  # coarse ones, on which cubic interpolation draws
_SLIGHT_TILT = math.radians(5)  # under which a pillar that passes the frame keeps its density
_NEARLY_LEVEL = math.radians(10)  # from this tilt on, dense parts no longer mislead the fit


class Group(Protocol):
    """The ranks that share the projections."""

    def allreduce(self, array: np.ndarray, /) -> np.ndarray: ...


class Projections(Protocol):
    """An array, or something that reads the few projections that are asked for."""

    def __getitem__(self, index: int, /) -> np.ndarray: ...


class Effort(NamedTuple):
    """The size of the coarse problem, which does not grow with the scan."""

    columns: int = 32
    most_layers: int = 48
    views: int = 49  # odd: untilted, opposite views are the same view
    iterations: int = 40
    reach: float = 1.5  # detector widths from the axis, beyond which the cells widen
    fade: float = 4.0  # coarse columns over which the misfit at the detector's edge dies away


class _Axis:
    """The rows or the columns of the real, the padded and the coarse detector."""

    def __init__(self, real: np.ndarray, offset: int, padded: int, cell: float, fade: float):
        position = np.arange(padded) - offset
        nearest = position.clip(0, len(real) - 1)
        beyond = abs(position - nearest)
        self.measured = Cells.covering(real[0] - 0.5, real[-1] + 0.5, cell)
        self.binning = self.measured.overlap(real, 1).astype(np.float32)
        self.cells = self.measured.extended(real[0] + position[0], real[0] + position[-1])
        self.to_padded = self.cells.interpolation(real[0] + position)
        self.to_real = self.cells.interpolation(real)
        first, last = np.flatnonzero(beyond <= beyond.min() + fade)[[0, -1]]
        self.near = slice(first, last + 1)
        self.nearest = nearest[self.near]
        self.to_nearest = self.cells.interpolation(real[self.nearest])
        self.fade = np.cos(np.pi / 2 * np.minimum(beyond[self.near] / fade, 1), dtype="f4") ** 2


class Coarse(NamedTuple):
    """A coarse volume, and the part of it that lies inside the solved grid."""

    inside: np.ndarray
    whole: np.ndarray
    projector: Projector
    rows: _Axis
    cols: _Axis
    fitted: np.ndarray
    """`whole`, before its outside was smoothed."""
    steady: ViewMeans | None = None
    """If the beam was fitted: the means to give the frames before they are filled."""


def _extent(g: Geometry, effort: Effort) -> tuple[float, float, float, float]:
    """A cell's width and height, how far such cells reach, and how far wider ones do, if any."""
    sin, cos = abs(math.sin(g.tilt)), math.cos(g.tilt)
    field = max(g.width, field_width(g.width, g.axis, g.offset_scan or g.far_side))
    cell = max(field / effort.columns, 1)
    layer = max(cell / 2, g.nz / effort.most_layers, 1)
    u = max(g.axis, g.width - 1 - g.axis)
    v = max(g.centre_row, g.height - 1 - g.centre_row)
    lit = math.hypot(u, (v + g.nz * cos / 2) / max(sin, 1e-3))
    reach = max(min(lit, effort.reach * field), g.n / 2) + cell
    # Material that has no cell is piled into some layers. Level rays can't show how far it goes.
    return cell, layer, reach, lit if g.wide and reach * sin >= _LEAST_RISE * layer else 0


def _depth(g: Geometry, slab: Cells, rows: Cells, effort: Effort) -> Cells:
    """The coarse layers. They pass the slab where nothing says that the sample ends with it."""
    if not g.tilt:  # a row that straddled the last layer would make that too dense
        first = max(math.floor((slab.start - rows.start) / rows.size) - _SPARE_ROWS, 0)
        stop = min(math.ceil((slab.stop - rows.start) / rows.size) + _SPARE_ROWS, rows.count)
        if first < stop and (rows.start < slab.start or rows.stop > slab.stop):
            start = rows.start + first * rows.size
            return Cells(start, start + (stop - first) * rows.size, stop - first)
    is_whole_depth = g.nz - 2 * g.rim == default_slices(g.height, math.degrees(g.tilt))
    if g.wide and g.outline and is_whole_depth and abs(g.tilt) < _SLIGHT_TILT:
        rise = min(max(g.outline) * abs(math.tan(g.tilt)), effort.most_layers * slab.size)
        return slab.extended(slab.start - rise, slab.stop + rise)
    return slab


def solve_coarse(
    geometry: Geometry,
    projections: Projections,
    angles: slice = slice(None),
    group: Group | None = None,
    pool: Executor | None = None,
    effort: Effort = Effort(),  # noqa: B008
    missing: np.ndarray | None = None,
    beam: KnownBeam | None = None,
) -> Coarse:
    """Collective: each rank passes its own range of the angles, and all get the same answer.

    `missing` marks the detector's pixels that measured nothing. With the known `beam` of some
    views, that of the others is fitted first.
    """
    g, row_offset = geometry, geometry.row_offset
    if g.is_part:
        g = replace(g, nz=default_slices(g.height, math.degrees(g.tilt)), z_offset=0)
    u = np.arange(g.width) - g.axis
    v = np.arange(g.height) - g.centre_row
    cell, layer, reach, far = _extent(g, effort)
    cols = _Axis(u, g.column_offset, g.padded_width, cell, effort.fade * cell)
    rows = _Axis(v, row_offset, g.padded_height, layer, effort.fade * cell)
    lateral = Cells.covering(-reach, reach, cell)
    slab = Cells.covering(-(g.nz // 2) - 0.5, g.nz - g.nz // 2 - 0.5, layer)
    depth = _depth(g, slab, rows.measured, effort)

    every = np.array(g.angles)
    count = min(effort.views, len(every))
    chosen = np.argsort(every % (2 * np.pi), kind="stable")[np.arange(count) * len(every) // count]
    chosen = np.r_[chosen, beam] if beam else chosen
    mine = range(len(every))[angles]
    views = np.zeros((len(chosen), cols.measured.count, rows.measured.count), np.float32)

    def shrink(view: int) -> None:
        views[view] = cols.binning @ projections[chosen[view] - mine.start].T @ rows.binning.T

    parallel_map(shrink, np.flatnonzero(np.isin(chosen, mine)).tolist(), pool)
    if group:
        views = group.allreduce(views)

    def separated(projector: Projector) -> tuple[np.ndarray, np.ndarray | float]:
        """Unlike the margin, a gap may hide a dense part."""
        is_misled = g.wide and missing is None and abs(g.tilt) < _NEARLY_LEVEL
        if not is_misled:
            return views[:count], 0.0
        return separate(projector, every[chosen[:count]], views[:count])

    cells = lateral, depth, cols.measured, rows.measured
    counted = True if missing is None else cols.binning @ missing.T @ rows.binning.T < _MOST_MISSING
    outline = None  # under more tilt, the rays' own rise shows enough
    if g.wide and g.outline and abs(g.tilt) < _NEARLY_LEVEL:
        roomy = Projector(*cells, g.tilt, max(g.outline))
        body = every[chosen[:count]], separated(roomy)[0], counted
        outline = place_outline(g.outline, roomy, g.tilt, *body)
        far = min(far, outline.reach) if far and depth == slab else outline.reach
    measuring = Projector(*cells, g.tilt, far)
    steady = fit_means(measuring, every[chosen], views, beam) if beam else None
    views, chosen = views[:count], chosen[:count]
    if steady:
        steady.restore(views, every[chosen])
    light, parts = separated(measuring)
    cover = outline.cover(measuring) if outline else None
    bulk = fit(measuring, every[chosen], light, effort.iterations, pool, counted, far > 0, cover)
    fitted = parts + bulk
    edge = np.clip((g.n / 2 - 1 - abs(measuring.centres)) / lateral.size - 0.5, 0, 1).astype("f4")
    window = np.outer(edge, edge).reshape(-1, 1)
    if g.tilt:  # level rays keep the layers beyond the slab to rows of their own
        window = window * ((depth.centres > slab.start) & (depth.centres < slab.stop))
    inside = fitted * window
    # Few rays cross the outside, so the fit uses it to mimic detail that lies inside. Taking that
    # from the data would harm the volume. But a dense part, smoothed over the wider cells, would
    # shade many rays that miss it.
    is_wider = measuring.widths > lateral.size
    sharp = parts * np.logical_or.outer(is_wider, is_wider).reshape(-1, 1).astype(np.float32)
    smooth = _blurred(fitted - sharp, len(edge))
    if cover is not None:  # a known outline stays sharp too
        within = cover[:, None] / np.maximum(_blurred(cover[:, None], len(edge)), 1e-6)
        smooth += _blurred(bulk, len(edge)) * (within - 1)
    whole = inside + (smooth + sharp) * (1 - window)
    projector = Projector(lateral, depth, cols.cells, rows.cells, g.tilt, far)
    return Coarse(inside, whole, projector, rows, cols, fitted, steady)


def shadow(coarse: Coarse, angle: float) -> np.ndarray:
    """The fitted volume's view on the real detector."""
    view = coarse.projector.forward(coarse.projector.turn(np.array([angle])), coarse.fitted)[0]
    return coarse.rows.to_real @ (view.T @ coarse.cols.to_real.T)


def _blurred(volume: np.ndarray, n: int) -> np.ndarray:
    """Each slice of a coarse volume, smoothed by a Gaussian of one cell."""
    bell = np.exp(-0.5 * np.subtract.outer(np.arange(n), np.arange(n)) ** 2)
    bell = np.where(bell > 1e-4, bell / bell.sum(axis=1, keepdims=True), 0).astype(np.float32)
    return (bell @ (bell @ volume.reshape(n, -1)).reshape(n, n, -1)).reshape(volume.shape)


def fill(
    geometry: Geometry, coarse: Coarse, projections: np.ndarray, angles: slice = slice(None)
) -> np.ndarray:
    """Padded `[angle, row, col]` projections for a range of the angles. Thread-safe."""
    inside, whole, projector, rows, cols, *_ = coarse
    padded = np.empty((len(projections), geometry.padded_height, geometry.padded_width), np.float32)
    for out, measured, angle in zip(padded, projections, geometry.angles[angles], strict=True):
        turn = projector.turn(np.array([angle]))
        np.matmul(rows.to_padded, projector.forward(turn, inside)[0].T @ cols.to_padded.T, out=out)
        misfit = measured.take(rows.nearest, axis=0).take(cols.nearest, axis=1)
        misfit -= rows.to_nearest @ (projector.forward(turn, whole)[0].T @ cols.to_nearest.T)
        misfit *= rows.fade[:, None]
        misfit *= cols.fade
        out[rows.near, cols.near] += misfit
    return padded
