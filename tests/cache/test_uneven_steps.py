"""A fixed step may differ by pixel, as in SIRT, or by frequency. It then multiplies some errors."""

import numpy as np
import pytest
from scipy.ndimage import gaussian_filter

import nearhit
from benchmarks.reuse.problems import projection
from tests.cache.solvers import COARSE

N, ITERATIONS = 48, 60
RADIUS = np.hypot(*np.indices((1, N, N))[1:] - (N - 1) / 2) / (N / 2)
GRAINS = gaussian_filter(np.random.default_rng(0).standard_normal(RADIUS.shape), 1.5)
TRUTH = 0.2 + (0.3 + (GRAINS > 0)) * (RADIUS < 0.9)
SCAN = projection(N, np.radians(np.arange(0, 180, 3)), ramp=False)


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    for module in ("operator_entries", "split.stream"):
        monkeypatch.setattr(f"nearhit.cache.{module}.DEADLINE", 10.0)


@pytest.mark.parametrize("falloff", [30, 1000])
@pytest.mark.parametrize("solver", ["fixed-step", "plain-fista"])
@pytest.mark.parametrize("way", ["wrap", "split", "blend"])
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
            operator = cache.operator("normal", linear=True, solver=solver, detail=COARSE)
        else:
            operator = cache.split_operator(
                "normal", None, solver=solver, detail=COARSE, blend=way == "blend"
            )
        x, stats = solve(operator.wrap(normal), cache.next_iteration), cache.stats()
    exact = solve(normal, lambda: None)
    assert np.std(x - exact) < 0.01 * np.std(exact)
    assert stats["hits_local"] or way == "split" or solver == "plain-fista"


def worst_pixel(seed):
    """ISTA's hits on a half-hidden blurred image, and its largest error in units of the detail."""
    rng, shape, detail = np.random.default_rng(seed), (32, 32), 0.003
    truth = np.where(gaussian_filter(rng.normal(size=shape), 3) > 0.1, 1, detail)
    seen = rng.random(shape) < 0.5
    steps = np.exp(8 * gaussian_filter(rng.normal(size=shape), 2))

    def normal(x):
        return gaussian_filter(seen * gaussian_filter(x, 0.7), 0.7)

    def solve(apply, tick):
        x = np.zeros(shape)
        for _ in range(150):
            x = np.maximum(x - steps * (apply(x) - data), 0)
            tick()
        return x

    data, strongest = normal(truth), np.ones(shape)
    for _ in range(50):
        strongest = steps * normal(strongest / np.linalg.norm(strongest))
    steps *= 1.7 / np.linalg.norm(strongest)
    options = {"tolerance": 0.1, "iterations": 150, "cost_rule": False}
    with nearhit.connect(None, job="j", geometry={}, **options) as cache:
        operator = cache.operator("normal", linear=True, solver="fixed-step", detail=detail)
        x, hits = solve(operator.wrap(normal), cache.next_iteration), cache.stats()["hits_local"]
    return hits, abs(x - solve(normal, lambda: None)).max() / detail


@pytest.mark.parametrize("seed", [39, 81, 91, 1007, 1075])  # of 344, the worst under a higher cap
def test_no_single_pixel_moves_by_much_of_the_detail_under_steps_that_differ_by_pixel(seed):
    hits, error = worst_pixel(seed)
    assert error < 0.08 and hits > 5


def split_drift(normal, step, truth):
    """Of FISTA through a split operator, with the mean removed."""

    def solve(apply, tick):
        x = ahead = np.zeros_like(data)
        for i in range(ITERATIONS):
            last, x = x, (ahead - step(apply(ahead) - data)).astype("f")
            ahead = x + i / (i + 3) * (x - last)
            tick()
        return x

    data = normal(truth)
    options = {"tolerance": 0.1, "iterations": ITERATIONS, "cost_rule": False}
    with nearhit.connect(None, job="j", geometry={}, **options) as cache:
        operator = cache.split_operator("normal", None, solver="plain-fista", detail=COARSE)
        x = solve(operator.wrap(normal), cache.next_iteration)
    exact = solve(normal, lambda: None)
    return np.std(x - exact) / np.std(exact)


COLUMNS = np.indices((N, N))[1]
WEAK = {"beam stop": RADIUS[0] < 0.09, "one column": COLUMNS == 20, "interleaved": COLUMNS % 2 == 1}


@pytest.mark.parametrize("weakness", [1e-2, 1e-4, 0])
@pytest.mark.parametrize("where", WEAK)
def test_a_few_or_interleaved_weak_pixels_keep_their_course(where, weakness):
    gain = np.where(WEAK[where], weakness, 1)

    def normal(x, *_):
        return (gain * gaussian_filter(gain * x, 1, axes=(-2, -1))).astype("f")

    steps = 1 / np.maximum(normal(np.ones_like(TRUTH)), 1e-12)
    assert split_drift(normal, steps.__mul__, TRUTH) < 0.01


@pytest.mark.parametrize("floor", [1e-2, 1e-3])
def test_a_step_that_differs_by_frequency_keeps_its_course(floor):
    blur = np.exp(-64 * (np.fft.fftfreq(N)[:, None] ** 2 + np.fft.rfftfreq(N) ** 2))

    def filtered(by):
        return lambda x, *_: np.fft.irfft2(by * np.fft.rfft2(x)).astype("f")

    assert split_drift(filtered(blur), filtered(1 / (blur + floor)), TRUTH) < 0.01
