"""Shared by the reuse benchmarks: one simulated scan, solved exactly and through the cache."""

import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Executor, ProcessPoolExecutor
from dataclasses import dataclass, replace
from os import environ, sched_getaffinity
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import numpy as np
from threadpoolctl import threadpool_limits

import nearhit
from benchmarks.reuse.one_node import iterate, one_node
from benchmarks.truth import Case as PreparedScan
from nearhit.cache.policy.gates import DEFAULT_TOLERANCE
from nearhit.cache.split.group import Alone
from nearhit.lamino.simulation import phantoms, projector
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.solver import serial, survey
from nearhit.recon.job.error_limits import is_too_noisy, starts_narrow
from nearhit.recon.job.run_report import Tally
from nearhit.recon.job.spec import Problem
from nearhit.scans.volumes.drift import (
    CONTRAST_LIMIT,
    DRIFT_LIMIT,
    SAMPLE_DRIFT_LIMIT,
    measure_drift,
)

Result = TypeVar("Result")
_MARKERS_ATTENUATION = 2.5


@dataclass(frozen=True)
class Case:
    phantom: str = "chip"
    size: int = 128
    tilt: float = 20.0
    weighting: float = survey.DEFAULT_WEIGHTING
    tv: float = 1.0  # times the default weight
    dose: float = 1e4
    width: float | None = None  # of the sample, in detector widths
    contrast: float = 1.0  # of the structure, against the plate that holds it
    plate: float = 1.0  # the plate's thickness, in that of the structure; 1.25 fills the slab
    bright: float = 0.0  # the density of a few markers, in that of the plate
    markers: int = 1
    marker_radius: float = 0.03  # in detector widths
    substrate: float = 0.0  # the density of a patterned layer at the bottom, likewise
    angles: int = 0
    arc: float = 360.0
    slices: int = 0
    iterations: int = 80
    nonnegative: bool = True
    seed: int = 0

    def __str__(self) -> str:
        usual = vars(Case())
        odd = [f"{k}={v:g}" for k, v in vars(self).items() if k != "phantom" and v != usual[k]]
        return " ".join([self.phantom, *odd])


class Outcome(NamedTuple):
    hits: float
    drift: float
    sample_drift: float  # over the sample alone, with its mean removed
    contrast: float  # the largest relative change of a faint feature's contrast
    seconds: float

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
            f"contrast {self.contrast:5.1%}  {self.seconds:6.2f} s"
        )


def head_file() -> Path | None:
    folder = environ.get("NEARHIT_TEST_DATA")
    return Path(folder) / "head.mha" if folder else None


def _head(size: int) -> phantoms.Phantom:
    volume = np.fromfile(head_file(), "<u2", offset=332).reshape(93, 64, 64)
    across = 0.7 * size / 64
    spacing = (across, across, 0.2 * size / 93)
    return phantoms.volume_phantom(projector.voxel_shapes(volume, spacing=spacing))


def simulator_of(case: Case) -> Simulator:
    head = case.phantom == "head"
    simulation = Simulation(
        phantom="chip" if head else case.phantom,
        size=case.size,
        tilt=case.tilt,
        dose=case.dose,
        sample_width=case.width,
        angles=case.angles,
        arc=case.arc,
        slices=case.slices,
        seed=case.seed,
    )
    if head:
        return Simulator(simulation, _head(case.size))
    phantom = Simulator(simulation).phantom
    shapes = phantom.shapes.copy()
    shapes[1:, projector.DENSITY] *= case.contrast
    shapes[0, projector.HALF][2] *= case.plate
    simulator = Simulator(simulation, replace(phantom, shapes=shapes))
    if case.bright:
        simulator.phantom = _with_markers(simulator.phantom, case)
    if case.substrate:
        simulator.phantom = _on_a_substrate(simulator.phantom, case)
    return simulator


def _on_a_substrate(phantom: phantoms.Phantom, case: Case) -> phantoms.Phantom:
    rng, half = np.random.default_rng([case.seed, 2]), phantom.thickness / 9
    density, z = case.substrate * phantom.shapes[0, projector.DENSITY], half - phantom.thickness / 2
    size = [phantom.radius, phantom.radius, half]
    layer = projector.shapes(projector.Kind.CYLINDER, [0, 0, z], size, density)
    centres = np.c_[phantom.radius * rng.uniform(-0.67, 0.67, (200, 2)), np.full(200, z)]
    sizes = np.c_[rng.uniform(1, 2.5, (200, 2)), np.full(200, 0.75 * half)]
    densities = density * rng.uniform(-0.5, 0.7, 200)
    pattern = projector.shapes(projector.Kind.BOX, centres, sizes, densities)
    shapes = np.concatenate([phantom.shapes, layer, pattern])
    shapes[:, projector.DENSITY] *= 3 / case.substrate
    return replace(phantom, shapes=shapes)


def _with_markers(phantom: phantoms.Phantom, case: Case) -> phantoms.Phantom:
    """Dense balls clear of the faint features. All is then thinned until the beam gets through."""
    radius, reach = case.marker_radius * case.size, min(phantom.radius, case.size / 2)
    rng, taken = np.random.default_rng([case.seed, 1]), phantom.faint * [1, 1, 1, 2]
    for centre in rng.uniform(-1, 1, (5000, 3)) * [reach, reach, phantom.thickness / 2 - radius]:
        gaps = np.linalg.norm(taken[:, :3] - centre, axis=1) - taken[:, 3]
        if np.hypot(*centre[:2]) < reach - radius and (gaps > radius + 1).all():
            taken = np.vstack([taken, [*centre, radius]])
    centres = taken[len(phantom.faint) :][: case.markers, :3]
    density = case.bright * phantom.shapes[0, projector.DENSITY]
    markers = projector.shapes(projector.Kind.ELLIPSOID, centres, radius, density)
    shapes = np.concatenate([phantom.shapes, markers])
    thickest = 2 * radius * density * case.markers ** (1 / 3)
    shapes[:, projector.DENSITY] *= min(_MARKERS_ATTENUATION / thickest, 1.0)
    return replace(phantom, shapes=shapes)


class Trial:
    """A case set up as `recon` would, and its exact volume."""

    def __init__(self, case: Case, pool: Executor | None = None) -> None:
        self.case, self.pool = case, pool
        self.simulator = simulator = simulator_of(case)
        scan = PreparedScan(simulator, pool)
        self.truth, self.geometry = scan.truth, scan.geometry(case.weighting)
        self.survey = scan.survey
        self.operator = serial.Operator(self.geometry, pool)
        self.data_term = self.operator.backproject(scan.padded(self.geometry))
        self.operator.normal(self.data_term)  # makes the kernels, so that no solve is charged
        weight = case.tv * survey.DEFAULT_TV_WEIGHT
        self.threshold = survey.tv_threshold(
            self.geometry, scan.survey, self.operator.planes.lipschitz, weight
        )
        self.true_contrasts = simulator.phantom.contrasts(self.truth.volume.swapaxes(0, 1))
        self.exact, self.exact_seconds = self.solve(None)

    def solver(self, stage: serial.PlaneStage | None, tv: float = 1.0) -> serial.Solver:
        threshold = tv * self.threshold
        return serial.Solver(self.operator, self.data_term, threshold, self.case.nonnegative, stage)

    def output(self, solver: serial.Solver) -> np.ndarray:
        crop = self.geometry.crop
        return solver.x[crop, :, crop].swapaxes(0, 1).copy()

    def solve(self, stage: serial.PlaneStage | None, tv: float = 1.0) -> tuple[np.ndarray, float]:
        solver, started = self.solver(stage, tv), time.perf_counter()
        solver.run(self.case.iterations)
        self.shortening = solver.shortening
        return self.output(solver), time.perf_counter() - started

    def connect(self, streams: int = 1, blend: bool = False, **options: Any) -> tuple[Any, Any]:
        """A cache of this process, and its split operator for the planes."""
        n, planes = self.geometry.n, self.geometry.planes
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
            norm=self.operator.planes.norm,
            streams=streams,
            blend=blend,
            solver="plain-fista",
            watch=False,
        )
        return cache, split

    def stage(self, cache: Any, split: Any, stream: int = 0) -> serial.PlaneStage:
        def through_cache(v: np.ndarray, out: np.ndarray, compute: serial.Compute) -> None:
            keys = split.keys(v, self.operator.z.of_row, self.pool)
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
        hits = float(np.mean(stats["streams"][0]["hits"]))
        return self.judge(volume, hits, seconds), stats

    def problem(self, tolerance: float | None = DEFAULT_TOLERANCE) -> Problem:
        case = self.case
        return Problem(self.geometry, (case.tv,), case.iterations, case.nonnegative, tolerance)

    def in_recon(
        self, tolerance: float | None = DEFAULT_TOLERANCE, **options: Any
    ) -> tuple[Outcome, Tally, bool]:
        """Through `recon`'s solver, with the options of `one_node`. Says if it stayed narrow."""
        started, crop = time.perf_counter(), self.geometry.crop
        with one_node(self.problem(tolerance), self.survey, self.data_term, **options) as solver:
            tally = iterate(solver, self.case.iterations)
            volume = solver.volumes[0].floats(crop)[..., crop].swapaxes(0, 1)
            seconds = time.perf_counter() - started
            return self.judge(volume, tally.hit_rate, seconds), tally, solver.narrow

    def on_both_routes(self) -> list[Outcome]:
        """Through `recon`'s solver, with misses stacked and streamed."""
        return [self.in_recon(streamed=each)[0] for each in (False, True)]

    def judge(
        self, volume: np.ndarray, hits: float, seconds: float, exact: np.ndarray | None = None
    ) -> Outcome:
        exact = self.exact if exact is None else exact
        return Outcome(
            hits, *drifts(volume, exact, self.simulator.phantom, self.true_contrasts), seconds
        )


def drifts(
    volume: np.ndarray, exact: np.ndarray, phantom: phantoms.Phantom, true_contrasts: np.ndarray
) -> tuple[float, float, float]:
    """The three measures that are limited, in the order of `Outcome`."""
    drift, wanted = measure_drift(volume, exact), phantom.contrasts(exact)
    # The exact solve may itself smooth a feature away, and leave nothing to divide by.
    yardstick = np.maximum(np.abs(wanted), 0.25 * np.abs(true_contrasts))
    change = np.abs(phantom.contrasts(volume) - wanted) / yardstick
    return drift.whole, drift.sample, float(change.max(initial=0))


def note_on(case: Case, found: survey.Survey, widened: bool, late: float) -> str:
    """The width of a solve's state, and the share of its lookups that were answered late."""
    narrow = starts_narrow(DEFAULT_TOLERANCE, [case.tv]) and not is_too_noisy(found, [case.tv])
    return f"{'wide' if not narrow else 'widened' if widened else 'narrow':7} {late:3.0%} late"


def on_each_core(work: Callable[[Any], Result], items: Iterable[Any]) -> Iterator[Result]:
    """`map`, in one single-threaded process for each core."""
    cores = len(sched_getaffinity(0))
    with ProcessPoolExecutor(cores, initializer=threadpool_limits, initargs=(1,)) as pool:
        yield from pool.map(work, items)
