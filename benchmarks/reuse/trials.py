"""Shared by the reuse benchmarks: one simulated scan, solved exactly and through the cache."""

import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Executor, ProcessPoolExecutor
from functools import cached_property
from os import sched_getaffinity
from typing import Any, NamedTuple, TypeVar

import msgspec
import numpy as np
from scipy.ndimage import uniform_filter
from threadpoolctl import threadpool_limits

import nearhit
from benchmarks.reuse.one_node import one_node
from benchmarks.reuse.samples import Case, simulator_of
from benchmarks.reuse.staged import Compute, PlaneStage, use_stages
from benchmarks.truth import Case as PreparedScan
from nearhit.backends.alone import engine_alone
from nearhit.backends.host.levelling import fit_levels
from nearhit.cache.policy.gates import DEFAULT_TOLERANCE
from nearhit.cache.split.group import Alone
from nearhit.engine.error_limits import default_tolerance
from nearhit.engine.problem import Problem
from nearhit.engine.tally import Tally
from nearhit.lamino.operators.whole import Operator
from nearhit.lamino.simulation import phantoms
from nearhit.parallel import threads_of
from nearhit.scans.volumes.drift import (
    CONTRAST_LIMIT,
    DRIFT_LIMIT,
    SAMPLE_DRIFT_LIMIT,
    measure_drift,
)
from tests.engine.repacked import solves_operator

Result = TypeVar("Result")


class Outcome(NamedTuple):
    hits: float
    drift: float
    sample_drift: float  # over the sample alone, with its mean removed
    contrast: float  # the largest relative change of a faint feature's contrast
    seconds: float
    local: float  # see `local_change`

    @property
    def on_course(self) -> bool:
        return (
            self.drift <= DRIFT_LIMIT
            and self.sample_drift <= SAMPLE_DRIFT_LIMIT
            and self.contrast <= CONTRAST_LIMIT
        )

    def __str__(self) -> str:
        return (
            f"hits {self.hits:4.0%}  drift {self.drift:6.2%}  sample {self.sample_drift:6.2%}  "
            f"contrast {self.contrast:5.1%}  local {self.local:.1e}  {self.seconds:6.2f} s"
        )


class Trial:
    """A case set up as `recon` would, and its exact volume."""

    def __init__(self, case: Case, pool: Executor | None = None) -> None:
        self.case, self.pool = case, pool
        self.simulator = simulator = simulator_of(case)
        scan = PreparedScan(simulator, pool)
        self.truth, self.geometry = scan.truth, scan.geometry(case.weighting)
        self.survey = scan.survey
        self.operator = Operator(self.geometry, pool)
        self.data_term = self.operator.backproject(scan.padded(self.geometry))
        self.operator.normal(self.data_term)  # makes the kernels, so that no solve is charged
        self.true_contrasts = simulator.phantom.contrasts(self.truth.volume.swapaxes(0, 1))
        self.exact, self.exact_seconds = self.solve(None)

    def solve_all(
        self, weights: Sequence[float], stages: Sequence[PlaneStage] = ()
    ) -> tuple[list[np.ndarray], float]:
        """The uncropped `[y, z, x]` volumes for these multiples of the case's TV, and the seconds.

        Without `stages` they are exact.
        """
        weights = tuple(self.case.tv * weight for weight in weights)
        problem = msgspec.structs.replace(self.problem(None), tv_weights=weights)
        with engine_alone(problem, self.survey, threads_of(self.pool)) as (engine, backend):
            backend.data_term[...] = self.data_term
            if stages:
                use_stages(backend, self._convolver, stages)
            backend.prepare(cached=False)
            started = time.perf_counter()
            self.shortening = engine.run().shortening
            return backend.volumes, time.perf_counter() - started

    @cached_property
    def _convolver(self) -> Operator:
        return solves_operator(self.geometry)

    def output(self, volume: np.ndarray) -> np.ndarray:
        """What a user gets of a solved volume: cropped, and with its levels fitted."""
        g, problem = self.geometry, self.problem(None)
        with engine_alone(problem, self.survey, threads_of(self.pool)) as (_, backend):
            backend.data_term[...], backend.volumes[0][...] = self.data_term, volume
            levels = fit_levels(backend, problem, backend.volumes[0])
        kept = g.crop, slice(g.rim, g.nz - g.rim), g.crop
        volume = levels.added_to(volume[kept], *kept) if levels else volume[kept]
        return volume.swapaxes(0, 1).copy()

    def solve(self, stage: PlaneStage | None, tv: float = 1.0) -> tuple[np.ndarray, float]:
        (volume,), seconds = self.solve_all([tv], [stage] if stage else [])
        return self.output(volume), seconds

    def connect(
        self, streams: int = 1, blend: bool = True, detail: float = 0.0, **options: Any
    ) -> tuple[Any, Any]:
        """A cache of this process, and its split operator for the planes.

        The `detail` is by default the contrast of the faintest feature.
        """
        n, planes = self.geometry.n, self.geometry.convolved_planes
        defaults = {
            "tolerance": DEFAULT_TOLERANCE,
            "iterations": self.case.iterations,
            "cost_rule": False,
            "memory": 10 * streams * self.operator.work.nbytes + (1 << 24),
        }
        cache = nearhit.connect(None, job="trial", geometry=str(self.case), **defaults | options)
        split = cache.split_operator(
            "planes",
            Alone(),
            locations=planes,
            rows=(0, n),
            shape=(n, 2, n),
            streams=streams,
            blend=blend,
            solver="plain-fista",
            detail=detail or np.abs(self.true_contrasts).min(),
        )
        return cache, split

    def stage(self, cache: Any, split: Any, stream: int = 0) -> PlaneStage:
        def through_cache(v: np.ndarray, out: np.ndarray, compute: Compute) -> None:
            keys = split.keys(v, self._convolver.z.of_row, self.pool)
            split.apply(keys, out, compute, self.pool, stream)
            if stream == 0:
                cache.next_iteration()

        return through_cache

    def cached(self, **options: Any) -> tuple[Outcome, dict[str, Any]]:
        """Solve through a user's split operator, with these options of `connect`."""
        cache, split = self.connect(**options)
        with cache:
            volume, seconds = self.solve(self.stage(cache, split))
            stats = split.stats()
        hits = stats["hits_local"] / (stats["lookups"] + stats["bypassed"])
        return self.judge(volume, hits, seconds), stats

    def problem(self, tolerance: float | None = DEFAULT_TOLERANCE, auto: bool = False) -> Problem:
        """With `auto`, one machine takes increments in place of hits, as it does by default."""
        case = self.case
        settings = (case.tv,), case.iterations, case.nonnegative, tolerance, auto
        return Problem(self.geometry, *settings)

    def in_recon(
        self, tolerance: float | None = DEFAULT_TOLERANCE, **options: Any
    ) -> tuple[Outcome, Tally]:
        """Through `recon`'s solver, with the options of `one_node`."""
        started = time.perf_counter()
        with one_node(self.problem(tolerance), self.survey, self.data_term, **options) as engine:
            tally = engine.run()
            volume = self.output(engine.backend.volumes[0])
            seconds = time.perf_counter() - started
            return self.judge(volume, tally.hit_rate, seconds), tally

    def on_both_routes(self) -> list[Outcome]:
        """Through `recon`'s solver, with misses stacked and streamed."""
        tolerance = default_tolerance(self.case.iterations)
        return [self.in_recon(tolerance, streamed=each)[0] for each in (False, True)]

    def judge(
        self, volume: np.ndarray, hits: float, seconds: float, exact: np.ndarray | None = None
    ) -> Outcome:
        exact = self.exact if exact is None else exact
        measures = drifts(volume, exact, self.simulator.phantom, self.true_contrasts)
        return Outcome(hits, *measures, seconds, local_change(volume, exact))


def local_change(volume: np.ndarray, exact: np.ndarray) -> float:
    """The largest change of any mean of 3³ voxels, over the exact volume's 99th percentile."""
    return float(np.abs(uniform_filter(volume - exact, 3)).max() / np.quantile(exact, 0.99))


def drifts(
    volume: np.ndarray, exact: np.ndarray, phantom: phantoms.Phantom, true_contrasts: np.ndarray
) -> tuple[float, float, float]:
    """The three measures that are limited, in the order of `Outcome`."""
    drift, wanted = measure_drift(volume, exact), phantom.contrasts(exact)
    # The exact solve may itself smooth a feature away, and leave nothing to divide by.
    yardstick = np.maximum(np.abs(wanted), 0.25 * np.abs(true_contrasts))
    change = np.abs(phantom.contrasts(volume) - wanted) / yardstick
    return drift.whole, drift.sample, float(change.max(initial=0))


def on_each_core(
    work: Callable[[Any], Result], items: Iterable[Any], at_once: int | None = None
) -> Iterator[Result]:
    """`map`, in one single-threaded process for each core, or in so many `at_once`."""
    cores = at_once or len(sched_getaffinity(0))
    with ProcessPoolExecutor(cores, initializer=threadpool_limits, initargs=(1,)) as pool:
        yield from pool.map(work, items)
