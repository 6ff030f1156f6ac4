"""A fixed step may differ by pixel, as in SIRT. It then multiplies errors in faint results."""

import numpy as np
import pytest
from scipy.ndimage import gaussian_filter

import nearhit
from benchmarks.reuse.problems import projection

N, ITERATIONS = 48, 60
RADIUS = np.hypot(*np.indices((1, N, N))[1:] - (N - 1) / 2) / (N / 2)
GRAINS = gaussian_filter(np.random.default_rng(0).standard_normal(RADIUS.shape), 1.5)
TRUTH = 0.2 + (0.3 + (GRAINS > 0)) * (RADIUS < 0.9)
SCAN = projection(N, np.radians(np.arange(0, 180, 3)), ramp=False)


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    for module in ("operator_entries", "reader", "split.results"):
        monkeypatch.setattr(f"nearhit.cache.{module}.DEADLINE", 10.0)


@pytest.mark.parametrize("falloff", [30, 1000])
@pytest.mark.parametrize("solver", ["fixed-step", "plain-fista"])
@pytest.mark.parametrize("way", ["wrap", "split"])
def test_a_solver_with_longer_steps_at_the_edge_of_a_beam_keeps_its_course(way, solver, falloff):
    beam = falloff ** -(RADIUS[0] ** 2)

    def normal(x, *_):
        return (beam * SCAN.rmatvec(SCAN.matvec((beam * x).ravel())).reshape(x.shape)).astype("f")

    def solve(apply, tick):
        x = ahead = np.zeros_like(data)
        for i in range(ITERATIONS):
            last, x = x, np.maximum(ahead - steps * (apply(ahead) - data), 0)
            ahead = x + (solver == "plain-fista") * i / (i + 3) * (x - last)
            tick()
        return x

    steps, data = 1 / normal(np.ones_like(TRUTH)), normal(TRUTH)
    options = {"tolerance": 0.1, "iterations": ITERATIONS, "cost_rule": False}
    with nearhit.connect(None, job="j", geometry={}, **options) as cache:
        if way == "wrap":
            operator = cache.operator("normal", linear=True, solver=solver)
        else:
            operator = cache.split_operator("normal", None, solver=solver)
        x, stats = solve(operator.wrap(normal), cache.next_iteration), cache.stats()
    exact = solve(normal, lambda: None)
    assert np.std(x - exact) < 0.01 * np.std(exact), stats["near_misses"]
    assert stats["hits_local"] or way == "split"
