"""A chunk that hardly moves beside the rest gets results that follow it, as any other does."""

import numpy as np
import pytest
from scipy import fft
from scipy.ndimage import gaussian_filter

import nearhit
from tests.cache.solvers import COARSE

START, HEADING, SIDE = np.random.default_rng(0).standard_normal((3, 1 << 16))


@pytest.fixture
def beside_another(monkeypatch):
    """Wraps a function, each of whose calls is followed by one whose input jumps about."""
    monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 10.0)
    options = {"tolerance": 0.1, "iterations": 150, "cost_rule": False}
    with nearhit.connect(None, job="j", geometry={}, **options) as cache:

        def wrap(function):
            wrapped = cache.operator("f", linear=True, solver="fixed-step", detail=COARSE).wrap(
                function
            )
            rng = np.random.default_rng(0)

            def call(x):
                y = wrapped(x, location="slow")
                wrapped(rng.standard_normal(x.shape), location="wild")
                cache.next_iteration()
                return y

            return call

        yield wrap
        assert cache.stats()["hits_local"] > 20


@pytest.mark.parametrize("bend", [0, 1e-6])
def test_no_result_lags_by_a_step(beside_another, bend):
    call = beside_another(lambda x: 2 * np.roll(x, 1))
    for i in range(60):
        x = START + 1e-4 * i * HEADING + bend * i * i * SIDE
        assert np.linalg.norm(call(x) - 2 * np.roll(x, 1)) < np.linalg.norm(2e-4 * HEADING)


@pytest.mark.parametrize("seed", [14, 15, 65])
def test_it_keeps_its_course_under_a_hard_threshold(beside_another, seed):
    noise = np.random.default_rng(seed).normal(size=(2, 16, 16))
    truth = 1.0 + (gaussian_filter(noise[0], 1, mode="wrap") > 0)

    def normal(x):
        return 0.003 * gaussian_filter(x, 1, mode="wrap")

    def ista(apply):
        x, data = truth + 0.3 * noise[1], normal(truth)
        for _ in range(150):
            terms = fft.dctn(x - apply(x) + data, norm="ortho")
            x = fft.idctn(np.where(abs(terms) > 0.3, terms, 0), norm="ortho")
        return x

    assert np.std(ista(beside_another(normal)) - (exact := ista(normal))) < 0.02 * np.std(exact)
