"""Floors on the hits of a declared FISTA."""

import numpy as np
import pytest
from scipy import fft

import nearhit
from benchmarks.reuse.trials import Case, Trial
from tests.cache.solvers import COARSE

N, ITERATIONS = 256, 80
FISTA = {"solver": "plain-fista", "detail": COARSE}


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    for module in ("operator_entries", "split.stream"):
        monkeypatch.setattr(f"nearhit.cache.{module}.DEADLINE", 10.0)


def hits_on_course(way, normal, data, low=-np.inf):
    """The share of hits in a solve of the chunks `data[k]`."""

    def solve(apply, tick=lambda: None):
        x = ahead = np.zeros_like(data)
        for i in range(ITERATIONS):
            new = np.maximum(ahead - np.array(apply(ahead)) + data, low)
            x, ahead = new, new + i / (i + 3) * (new - x)
            tick()
        return x

    options = {"tolerance": 0.1, "iterations": ITERATIONS, "cost_rule": False}
    with nearhit.connect(None, job="j", geometry={}, **options) as cache:
        if way == "wrap":
            one = cache.operator("n", linear=True, **FISTA).wrap(normal)
            x = solve(
                lambda xs: [one(x, location=k) for k, x in enumerate(xs)], cache.next_iteration
            )
        else:
            blend = {"blend": False} if way == "split" else {}
            split = cache.split_operator("n", None, **blend, **FISTA)
            x = solve(split.wrap(lambda x, _: normal(x)), cache.next_iteration)
        hits = cache.stats()["hits_local"] / (ITERATIONS * len(data))
    exact = solve(lambda xs: list(map(normal, xs)))
    assert np.linalg.norm(x - exact) < 0.002 * np.linalg.norm(exact)
    return hits


@pytest.mark.parametrize("way", ["wrap", "default"])
@pytest.mark.parametrize("noise", [0, 0.1])
def test_discs_in_air_keep_their_course(way, noise):
    radii = 2 * N * np.hypot(fft.fftfreq(2 * N)[:, None], fft.rfftfreq(2 * N))
    response = np.float32(0.25 / np.hypot(0.25, radii))

    def normal(x):
        return fft.irfft2(fft.rfft2(x, (2 * N, 2 * N)) * response)[:N, :N].copy()

    def discs(random):
        table, (y, x) = (
            random.uniform((0.25, 0.25, 0.02), (0.75, 0.75, 0.2), (12, 3)),
            np.indices((N, N)) / N,
        )
        image = sum(np.hypot(y - a, x - b) < radius for a, b, radius in table)
        return np.float32(image + random.normal(0, noise, (N, N)))

    data = np.array([normal(discs(np.random.default_rng(seed))) for seed in range(6)])
    hits_on_course(way, normal, data, low=0)


@pytest.fixture(scope="module")
def chip():
    """The normal operator and the data term of a laminography scan."""
    trial = Trial(Case("chip", 64, iterations=1))
    probe = np.random.default_rng(0).random(trial.data_term.shape, np.float32)
    for _ in range(15):
        probe = trial.operator.normal(probe / np.linalg.norm(probe))
    step = 0.95 / np.linalg.norm(probe)
    return lambda x: step * trial.operator.normal(x), step * trial.data_term[None]


@pytest.mark.parametrize(("way", "least"), [("wrap", 0.1), ("default", 0.1), ("split", 0)])
def test_a_chip_in_laminography(chip, way, least):
    assert hits_on_course(way, *chip) >= least
    hits_on_course(way, *chip, low=0)
