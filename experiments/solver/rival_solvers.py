"""Uncached solvers that might beat the default job to its own error from the truth.

    python -m experiments.solver.rival_solvers --size 256 --phantom chip

All are built from nearhit's operators and run in one process. Every iteration applies the normal
operator once. Each rival runs until it matches the errors of 80 default iterations (see
`benchmarks.truth.Errors.matches`), at the best of a few TV weights, chosen with hindsight.
Seconds leave out set-up and judging.

It runs at commit a86eac3, as `experiments/rival_solvers.py`.
"""

import math
import os
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import cache, partial
from itertools import count, islice

import msgspec
import numpy as np
import typer
from threadpoolctl import threadpool_limits

import nearhit
from benchmarks.truth import Case, Errors
from nearhit.cache.policy.gates import DEFAULT_TOLERANCE
from nearhit.cache.split.group import Alone
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.solver import fista, serial, survey, tv

Iterates = Iterator[np.ndarray]


class Problem:
    def __init__(self, case: Case) -> None:
        self.case = case
        self.system = cache(self._system)

    def _system(self, weighting: float, subset: int = 0, subsets: int = 1):
        """The operator, the data term and the default TV threshold, for every `subsets`th angle."""
        whole = self.case.geometry(weighting)
        geometry = msgspec.structs.replace(whole, angles=whole.angles[subset::subsets])
        operator = serial.Operator(geometry, self.case.pool)
        data_term = operator.backproject(self.case.padded(whole)[subset::subsets])
        operator.normal(data_term)  # makes the kernels
        lipschitz = operator.planes.lipschitz
        return (
            operator,
            data_term,
            survey.tv_threshold(whole, self.case.survey, subsets * lipschitz, 1),
        )


@contextmanager
def plane_stage(operator: serial.Operator, cached: bool) -> Iterator[Callable[[np.ndarray], None]]:
    """What fills `operator.work` from a volume, exactly or through a cache of this process."""
    if not cached:
        yield lambda v: operator.convolve(v, operator.every_plane)
        return
    n, planes = operator.geometry.n, operator.geometry.planes
    options = {"tolerance": DEFAULT_TOLERANCE, "iterations": 80, "memory": 4 * operator.work.nbytes}
    with nearhit.connect(None, job="rivals", geometry={}, **options) as store:
        shape = {"locations": planes, "rows": (0, n), "shape": (n, 2, n)}
        split = store.split_operator(
            "planes",
            Alone(),
            norm=operator.planes.norm,
            solver="plain-fista",
            channels=None,
            **shape,
        )

        def stage(v: np.ndarray) -> None:
            keys = split.keys(v, operator.z.matrix, operator.pool)
            split.apply(keys, operator.work, partial(operator.convolve, v), operator.pool)
            store.next_iteration()

        yield stage


def momentum_method(
    problem: Problem,
    weight: float,
    weighting: float = survey.DEFAULT_WEIGHTING,
    subsets: int = 1,
    boost: float = 0.0,
    stride: float = 1.0,
    cached: bool = False,
) -> Iterates:
    """FISTA, with a TV weight that starts `1 + boost` times too large and steps `stride` / L."""
    systems = [problem.system(weighting, subset, subsets) for subset in range(subsets)]
    x, v = np.zeros_like(systems[0][1]), np.zeros_like(systems[0][1])
    dual, pool = np.zeros(tv.dual_shape(*x.shape), tv.DUAL_DTYPE), problem.case.pool
    with ExitStack() as stack:
        stages = [stack.enter_context(plane_stage(system[0], cached)) for system in systems]
        yield x
        for k in count():
            operator, data_term, threshold = systems[k % subsets]
            stages[k % subsets](v)

            def descend(y: int, operator=operator, data_term=data_term) -> None:
                rows, step = slice(y, y + 8), stride / operator.planes.lipschitz
                operator.z.descend(operator.work[:, rows], data_term[rows], v[rows], step)

            list(pool.map(descend, range(0, len(v), 8)))
            threshold *= stride * weight * (1 + boost * math.exp(-((k / 12) ** 2)))
            tv.prox_step(v, x, dual, None, None, threshold, fista.momentum(k), True, pool)
            yield x


def conjugate_gradient(problem: Problem, weight: float, weighting: float) -> Iterates:
    """Polak-Ribière on smoothed TV, one pass an iteration; negative values are cut at the end."""
    operator, data_term, threshold = problem.system(weighting)
    strength = weight * threshold * operator.planes.lipschitz
    x, residual = np.zeros_like(data_term), -data_term
    smoothing = 0.05 * problem.case.survey.peak / len(x)
    direction = previous = None
    yield x

    def differences(volume: np.ndarray) -> np.ndarray:
        return np.array([np.diff(volume, axis=a, append=volume.take([-1], a)) for a in range(3)])

    def stiffness(slopes: np.ndarray) -> np.ndarray:
        return strength / np.sqrt(np.einsum("ayzx,ayzx->yzx", slopes, slopes) + smoothing**2)

    def dot(a: np.ndarray, b: np.ndarray) -> float:
        return float(np.einsum("...x,...x->...", a, b).sum(dtype=np.float64))

    while True:
        slopes = differences(x)
        flux = slopes * stiffness(slopes)
        gradient = residual - sum(np.diff(flux[a], axis=a, prepend=np.float32(0)) for a in range(3))
        if previous is None:
            direction = -gradient
        else:
            beta = dot(gradient, gradient - previous) / dot(previous, previous)
            direction = max(beta, 0) * direction - gradient
        previous, image, along = gradient, operator.normal(direction), differences(direction)
        slope, curvature, length = dot(residual, direction), dot(direction, image), 0.0
        for _ in range(3):  # a majorising line search, which needs no more passes
            moved = slopes + length * along
            pull = along * stiffness(moved)
            length -= (slope + length * curvature + dot(pull, moved)) / (
                curvature + dot(pull, along)
            )
        x, residual = x + length * direction, residual + length * image
        yield np.maximum(x, 0)


def race(iterates: Iterates, case: Case, goal: Errors, most: int) -> tuple[float, float, Errors]:
    """Iterations and seconds to match `goal` (infinite after `most`), and the last errors."""
    errors, seconds, began = case.truth.errors(next(iterates)), 0.0, time.perf_counter()
    for passes, x in enumerate(islice(iterates, most), 1):
        seconds += time.perf_counter() - began
        if passes % 2 == 0:
            errors = case.truth.errors(x)
            if errors.matches(goal):
                return passes, seconds, errors
        began = time.perf_counter()
    return math.inf, math.inf, errors


def default_job(problem: Problem, cached: bool) -> tuple[float, float, Errors]:
    """The iterations, the seconds and the errors of the default solve."""
    iterates = momentum_method(problem, 1, cached=cached)
    next(iterates)
    began = time.perf_counter()
    *_, x = islice(iterates, 80)
    return 80, time.perf_counter() - began, problem.case.truth.errors(x)


RIVALS = {
    "early": momentum_method,
    "early-cached": partial(momentum_method, cached=True),
    "continuation": partial(momentum_method, boost=8, stride=1.3),
    "continuation-cached": partial(momentum_method, boost=8, stride=1.3, cached=True),
    "full-ramp": partial(momentum_method, weighting=1.0),
    "2-subsets": partial(momentum_method, subsets=2),
    "4-subsets": partial(momentum_method, subsets=4),
    "cg": partial(conjugate_gradient, weighting=survey.DEFAULT_WEIGHTING),
    "cg-full-ramp": partial(conjugate_gradient, weighting=1.0),
}


def main(
    size: int = 256,
    phantom: str = "chip",
    sample_width: float | None = None,
    seed: int = 2,
    rivals: str = ",".join(RIVALS),
    tv_weights: str = "1,1.25",
) -> None:
    threadpool_limits(1)
    simulation = Simulation(phantom=phantom, size=size, sample_width=sample_width, seed=seed)
    case = Case(Simulator(simulation), ThreadPoolExecutor(len(os.sched_getaffinity(0))))
    problem = Problem(case)

    def show(name: str, passes: float, seconds: float, errors: Errors) -> Errors:
        print(
            "{:26}{:6.0f} {:8.1f}   {:.3f}   {:.3f}  {:4.0%}".format(name, passes, seconds, *errors)
        )
        return errors

    print(f"{'':26} iter.  seconds   whole  detail  faint")
    goal = show("80 iterations", *default_job(problem, cached=False))
    show("80 iterations, cached", *default_job(problem, cached=True))
    for name in rivals.split(","):
        best = math.inf, math.inf, Errors(math.inf, math.inf, 0)
        for weight in map(float, tv_weights.split(",")):
            best = min(best, race(RIVALS[name](problem, weight), case, goal, int(min(best[0], 80))))
        show(name, *best)


if __name__ == "__main__":
    typer.run(main)
