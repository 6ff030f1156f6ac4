"""`--tv-weight auto`: a small copy of the scan is solved at several weights without some of its
views, to see which volume predicts those best. See journal/decisions/job/automatic-settings.md.
"""

import math
from collections.abc import Callable
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from nearhit.backends.alone import engine_alone
from nearhit.backends.host.data_term import DataTerm
from nearhit.blas import one_blas_thread
from nearhit.checks.geometry.sampling import around_the_arc, binned_by
from nearhit.cluster.resources import machine_cores
from nearhit.engine.budget import Budget
from nearhit.engine.problem import Problem
from nearhit.engine.store import BandStore
from nearhit.errors import NearhitError
from nearhit.lamino.geometry import Geometry, make_geometry
from nearhit.lamino.operators.spectra import unpad
from nearhit.lamino.operators.whole import Operator
from nearhit.lamino.solver.grid import solved_geometry
from nearhit.lamino.solver.misfit import spread
from nearhit.lamino.solver.survey import Survey, survey, views_to_survey
from nearhit.parallel import parallel_map

_TRIED = (0.25, 0.5, 1.0, 2.0, 4.0)
_LIMITS = (1.0, 6.0)  # wide samples would choose less, and be worse for it
_ITERATIONS = 30
_HELD_OUT = slice(3, None, 6)
_VIEWS = (12, 48, 256)  # the fewest in a scan; the fewest and the most to leave in its copy
_FEWEST_COLUMNS, _MOST_VOXELS, _MOST_THREADS = 64, 1 << 21, 8
_LEAN = 0.02
"""Misfits are multiplied by their weight to this power. Where a sample is nearly plain, all strong
weights predict alike, and the weakest of them keeps the most."""
_GAIN, _MOST_FELT_BINNING = 1.4, 4
"""Views don't see the missing cone, where TV helps most, and binning lowers their noise. So the
scan's best weight is the copy's, times that gain and the root of the binning."""

StoreFor = Callable[[Problem, Survey], BandStore]


@dataclass
class _Copy:
    """Binned frames, as `Views`."""

    frames: np.ndarray
    detector: tuple[int, int]
    raw_pixels: int = 0

    def read(self, batch: slice) -> np.ndarray:
        return self.frames[batch].copy()

    def upright(self, frames: np.ndarray, span: slice) -> np.ndarray:
        return frames

    def __getitem__(self, index: int) -> np.ndarray:
        return np.asarray(self.frames[index])


def choose_weight(
    view: Callable[[int], np.ndarray],
    g: Geometry,
    nonnegative: bool,
    store_for: StoreFor | None = None,
) -> float:
    """The TV weight for a scan whose upright frames `view` gives. It has two digits.

    The copy is solved in the store that `store_for` makes, or else in memory.
    """
    least, fewest, most = _VIEWS
    if len(g.angles) < least:
        raise NearhitError(f"--tv-weight auto needs at least {least} views; give a number")
    factor = max(math.ceil(math.cbrt(g.n**2 * g.nz / _MOST_VOXELS)), 2)
    factor = max(min(factor, g.width // _FEWEST_COLUMNS, g.height), 1)
    order, threads = around_the_arc(np.array(g.angles))[0], min(machine_cores(), _MOST_THREADS)
    views = order[spread(len(order), min(max(len(order) // factor, fewest), most))]
    with one_blas_thread():
        frames = parallel_map(lambda i: binned_by(view(i), factor), views.tolist(), threads)
        copy, angles = np.array(frames, np.float32), np.array(g.angles)[views]
        del frames
        misfits = _held_out_misfits(copy, angles, g, factor, nonnegative, threads, store_for)
    weight = _lowest([misfit * tried**_LEAN for misfit, tried in zip(misfits, _TRIED, strict=True)])
    weight *= _GAIN * math.sqrt(min(factor, _MOST_FELT_BINNING))
    return float(f"{np.clip(weight, *_LIMITS):.2g}")


def _held_out_misfits(
    copy: np.ndarray,
    angles: np.ndarray,
    g: Geometry,
    factor: int,
    nonnegative: bool,
    threads: int,
    store_for: StoreFor | None,
) -> list[float]:
    """For each weight that is tried. The ramp filter weighs them, since TV acts on fine detail."""
    tilt, (_, rows, columns) = math.degrees(g.tilt), copy.shape
    axis = max((g.axis + 0.5) / factor - 0.5, 0)
    z_offset = round(((g.centre_row + 0.5) / factor - 0.5 - rows // 2) / math.cos(g.tilt))
    slab = math.ceil(g.nz / factor) + 2 if tilt else min(max(g.nz // factor, 1), rows), z_offset
    found, kept = survey(copy[views_to_survey(angles)], tilt), np.delete(angles, _HELD_OUT)
    small = solved_geometry(found, kept, tilt, (rows, columns), axis, slab, g.weighting)
    small = replace(small, outline=tuple(side / factor for side in g.outline))
    held = make_geometry(
        angles[_HELD_OUT], tilt, rows, columns, axis, small.nz, 0, small.n, z_offset, unfolded=True
    )
    problem, operator = Problem(small, _TRIED, _ITERATIONS, nonnegative, None), Operator(held)
    store = store_for(problem, found) if store_for else BandStore(Budget.unlimited(threads), Path())

    def misfit_of(volume: np.ndarray) -> float:
        with store.pager.using([volume]):
            shadows = unpad(held, operator.project(volume))
        powers = np.abs(np.fft.rfft((shadows - copy[_HELD_OUT]).astype(float))) ** 2
        return float(np.mean(powers * np.fft.rfftfreq(columns)))

    with closing(store), engine_alone(problem, found, threads, store) as (engine, backend):
        term = DataTerm(backend)
        term.transform(_Copy(np.delete(copy, _HELD_OUT, axis=0), (rows, columns)))
        refills = term.backproject()
        del term  # it holds the spectra
        engine.sharpen(refills)
        engine.run()
        return [misfit_of(volume) for volume in backend.volumes]


def _lowest(misfits: list[float]) -> float:
    """The weight at the bottom of a parabola through the lowest misfit and its neighbours."""
    best = int(np.argmin(misfits))
    if best in (0, len(misfits) - 1) or not misfits[best]:
        return _TRIED[best]
    before, at, after = np.log(misfits[best - 1 : best + 2])
    return float(_TRIED[best] * 2 ** ((before - after) / 2 / (before - 2 * at + after)))
