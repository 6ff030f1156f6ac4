"""A step that is too long is found and shortened, the same way in every kind of run."""

from contextlib import contextmanager

import h5py
import numpy as np
import pytest

import nearhit
from nearhit.backends.alone import engine_alone
from nearhit.engine.problem import Problem
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.operators import spectra
from nearhit.lamino.operators.lipschitz import is_doubtful
from nearhit.lamino.operators.planes import Planes
from nearhit.lamino.operators.whole import Operator
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.solver.survey import Survey, tv_threshold
from tests.recon.jobs import TILT, distance, read, simulate


def small_problem(**fields):
    simulator = Simulator(Simulation(size=48, slices=12, **fields))
    shape = simulator.height, simulator.width, simulator.axis, simulator.slices
    geometry = make_geometry(simulator.angles, simulator.simulation.tilt, *shape, 0.5)
    operator = Operator(geometry)
    return operator, operator.backproject(spectra.pad(geometry, simulator.attenuation()))


@contextmanager
def engine_for(operator, data_term, nonnegative=True):
    """With a weight of 0.05 on TV."""
    g, found = operator.geometry, Survey(None, noise=1, peak=1)
    problem = Problem(g, (0.05 / tv_threshold(g, found, 1, 1),), 60, nonnegative, None)
    with engine_alone(problem, found) as (engine, backend):
        backend.data_term[...] = data_term
        yield engine


def power_iteration(operator, volume):
    for _ in range(150):
        volume = operator.normal(volume / np.linalg.norm(volume))
    return np.linalg.norm(volume)


@pytest.mark.parametrize("fields", [{}, {"angles": 5}, {"tilt": 0}, {"tilt": 60, "arc": 90}])
def test_the_measured_norm_is_the_operators(fields):
    operator, data_term = small_problem(**fields)
    with engine_for(operator, data_term) as engine:
        engine.backend.prepare(cached=False)
        measured = engine.backend.measure_norm()
    assert measured == pytest.approx(power_iteration(operator, data_term), rel=0.02)


# Non-negativity pins the air, which makes somewhat longer steps stable.
@pytest.mark.parametrize(
    ("share", "nonnegative"), [(0.02, True), (0.3, True), (0.6, True), (0.3, False), (0.7, False)]
)
def test_any_estimate_that_is_too_low_gives_the_same_volume(share, nonnegative, monkeypatch):
    operator, data_term = small_problem()
    norm = power_iteration(operator, data_term)

    def solve(estimate):
        monkeypatch.setattr(Planes, "lipschitz", estimate)
        with engine_for(operator, data_term, nonnegative) as engine:
            shortening = engine.run().shortening
            return engine.backend.volumes[0], shortening

    right, untouched = solve(norm / 1.2)
    volume, shortening = solve(share * norm)
    assert untouched in (None, 1.0)
    assert shortening == pytest.approx(1.2 * share, rel=0.02)
    assert distance(volume, right) < 2e-3


@pytest.mark.parametrize("tilt", [0, 20, 45])
@pytest.mark.parametrize(("size", "count"), [(64, 5), (128, 3000), (1024, 1500), (2048, 7200)])
def test_ordinary_angles_cost_no_measurement(size, count, tilt):
    even, uneven = np.arange(count) / count, np.random.default_rng(0).random(count)
    for turns in even, even / 2, uneven:
        assert not is_doubtful(make_geometry(2 * np.pi * turns, tilt, size, size, slices=size // 8))


def test_repeated_angles_give_the_sample_with_and_without_the_cache(tmp_path):
    scan = tmp_path / "scan.h5"
    truth = simulate(scan, size=96, angles=10, slices=8).truth()
    with h5py.File(scan, "r+") as file:
        for name in ("/exchange/data", "/exchange/theta"):
            repeated = np.repeat(file[name][()], 10, 0)
            del file[name]
            file[name] = repeated
        file["/exchange/theta"].attrs["units"] = "degrees"
    ways = [{"no_cache": True, "nodes": 1}, {"no_cache": True, "nodes": 3}, {"nodes": 2}]
    runs = [
        nearhit.reconstruct(scan, out=tmp_path / f"{n}.h5", lamino_angle=TILT, slices=8, **way)
        for n, way in enumerate(ways)
    ]
    one, three, cached = (read(run.volumes[0]) for run in runs)
    assert runs[0].shortening == runs[1].shortening == runs[2].shortening < 0.9
    assert all(len(run.change) == 80 + run.discarded == 81 for run in runs)
    assert distance(one, truth) < 0.6
    assert distance(three, one) < 1e-4
    assert distance(cached, one) < 0.01
