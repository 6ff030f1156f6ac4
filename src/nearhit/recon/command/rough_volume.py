"""A short solve of a few small frames, in the command's own process."""

import math

import numpy as np

from nearhit.backends.alone import engine_alone
from nearhit.backends.host.data_term import DataTerm
from nearhit.blas import one_blas_thread
from nearhit.engine.problem import Problem
from nearhit.lamino.geometry import default_slices
from nearhit.lamino.solver.grid import solved_geometry
from nearhit.lamino.solver.survey import DEFAULT_WEIGHTING, survey, views_to_survey
from nearhit.stages.chain import Chain

_ITERATIONS, _TV_WEIGHT = 40, 1.0


class _Views:
    def __init__(self, frames: np.ndarray) -> None:
        self._frames, self.raw_pixels = frames, math.prod(frames.shape[1:])
        self.detector = frames.shape[1], frames.shape[2]

    def read(self, batch: slice) -> np.ndarray:
        return self._frames[batch]

    def upright(self, frames: np.ndarray, span: slice) -> np.ndarray:
        return frames

    def __getitem__(self, index: int) -> np.ndarray:
        return np.asarray(self._frames[index])


def rough_volume(
    frames: np.ndarray, angles: np.ndarray, tilt: float, axis: float, roll: float, cores: int
) -> np.ndarray:
    """`[z, y, x]` of their whole depth. `angles` are in radians, the tilt and roll in degrees."""
    _, height, width = frames.shape
    frames = Chain().rolled(axis, math.radians(roll)).place(frames, 0)
    found, slab = survey(frames[views_to_survey(angles)], tilt), (default_slices(height, tilt), 0)
    g = solved_geometry(found, angles, tilt, (height, width), axis, slab, DEFAULT_WEIGHTING)
    problem = Problem(g, (_TV_WEIGHT,), _ITERATIONS, nonnegative=True, tolerance=None)
    with one_blas_thread(), engine_alone(problem, found, cores) as (engine, backend):
        term = DataTerm(backend)
        term.transform(_Views(frames))
        engine.sharpen(term.backproject())
        engine.run()
        return backend.volumes[0][g.crop, :, g.crop].swapaxes(0, 1).copy()
