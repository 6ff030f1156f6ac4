"""The exact solve in this process, for measurements that choose their own grid and margin."""

from collections.abc import Callable
from concurrent.futures import Executor

import numpy as np

from nearhit.backends.alone import engine_alone
from nearhit.engine.problem import Problem
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.operators.whole import Operator
from nearhit.lamino.solver.survey import DEFAULT_TV_WEIGHT, Survey
from nearhit.parallel import threads_of


def solve_padded(
    geometry: Geometry,
    padded: np.ndarray,
    survey: Survey,
    tv_weight: float = DEFAULT_TV_WEIGHT,
    iterations: int = 80,
    pool: Executor | None = None,
    each: Callable[[int, np.ndarray], object] = lambda iteration, volume: None,
) -> np.ndarray:
    """The uncropped `[y, z, x]` volume. `each` is shown it after every iteration."""
    problem = Problem(geometry, (tv_weight,), iterations, True, None)
    with engine_alone(problem, survey, threads_of(pool)) as (engine, backend):
        backend.data_term[...] = Operator(geometry, pool).backproject(padded)
        volume = backend.volumes[0]
        engine.run(lambda iteration: each(iteration, volume))
        return volume
