"""`linear` and split operators, where the inputs hide the function's strongest modes."""

import time
from contextlib import ExitStack

import numpy as np
import pytest

import nearhit
from benchmarks.reuse import hidden_modes
from nearhit.cache.linear import norms
from tests.cache.split_nodes import NX, NY, PLANES, distance, on_nodes

SIZE = 2048


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 10.0)


@pytest.mark.parametrize("seed", [237, 259, 306, 375, 464, 491, 576])  # which once burst
def test_every_iterate_stays_on_course(seed):
    setting = hidden_modes.Setting.drawn(seed)
    outcome = hidden_modes.measure(setting)
    assert outcome.on_course, outcome
    assert outcome.hits > 0.1 or setting.falloff < 1


def test_a_mode_that_only_one_node_holds_shortens_the_lives_of_all():
    gains = np.full((NY, NX), 0.03, np.float32)
    gains[-1, -1] = 1
    truth = np.random.default_rng(0).random((PLANES, NY, NX), np.float32)
    truth[:, -1, -1] = 1e-6
    strengths = np.float32([1, 0.1, 0.1] * 3)[:, None, None]

    def iterates(normal, data):
        xs = [0 * data]
        for _ in range(80):
            xs.append(xs[-1] - np.float32(1.9) * (normal(xs[-1]) - data))
        return np.array(xs[1:])

    def node(group, rows):
        options = {"tolerance": 0.1, "iterations": 80, "cost_rule": False, "memory": "16M"}
        with nearhit.connect(None, job="j", geometry={}, **options) as cache:
            split = cache.split_operator("n", group, step=1.9, momentum=False, detail=1, spread=1)
            found = iterates(split.wrap(lambda x, p: strengths[p] * gains * x), data[:, rows])
            assert cache.stats()["hits_local"] > 0.3 * 80 * PLANES
        return found

    data = strengths * gains * truth
    found = np.concatenate(on_nodes(node), 2)
    exact = iterates(lambda x: strengths * gains * x, data)
    assert max(map(distance, found, exact)) < 0.01
    assert np.abs(found - exact)[..., -1, -1].max() < 1e-6


@pytest.mark.parametrize("is_symmetric", [True, False])
@pytest.mark.parametrize("bulk", [0, 1e-3, 0.1, 0.5, 1])
def test_a_norm_lies_between_its_bounds(bulk, is_symmetric):
    """One eigenvalue is 1, and the others are up to the `bulk`."""
    random, probes = np.random.default_rng(0), []
    spectrum = np.append(1, bulk * random.random(SIZE - 1)).astype("f")

    def apply(which, vectors):
        probes.extend(which)
        return [
            spectrum * x + (not is_symmetric) * np.append(spectrum[1:] * x[1:] / 2, 0).astype("f")
            for x in vectors
        ]

    starts = [norms.random_like(spectrum, [seed]) for seed in range(200)]
    found = norms.bounds(starts, apply, lambda rows: rows, lambda _, most: most < 1.2)
    least, most = np.transpose(found)
    assert np.mean(most < 0.999) <= 0.02 and np.all(most > 0.9 * bulk)
    assert not is_symmetric or (least.max() < 1.001 and np.median(most) < 1.3)
    assert bulk > 0.1 or len(probes) < 7 * len(starts)


def test_a_function_that_gives_nan_for_other_inputs_gets_no_lives():
    start, heading = 1 + np.random.default_rng(0).random((2, SIZE))
    with nearhit.connect(None, job="j", geometry={}, tolerance=0.1, cost_rule=False) as cache:
        told = {"step": 1, "momentum": False, "detail": 1}
        normal = cache.linear(lambda x: np.where(x > 0, x / 100, np.nan), **told)
        for x in (start + 1e-3 * i * heading for i in range(30)):
            np.testing.assert_array_equal(normal(x), x / 100)


@pytest.mark.parametrize("one_by_one", [False, True])
@pytest.mark.parametrize("stiff", [32, 8])
def test_measuring_costs_little_where_it_is_in_vain_and_starts_with_the_weak(
    stiff, one_by_one, monkeypatch
):
    """On a clock that only the function moves. The first locations hide a strong mode."""
    clock = [0.0]
    gains = np.linspace(0.05, 0.02, 32)[:, None].repeat(SIZE, 1)
    gains[:stiff, 0] = 1
    data = gains * np.random.default_rng(0).random(gains.shape) * (np.arange(SIZE) > 0)

    def normal(x, p):
        clock[0] += 0.01
        return gains[p] * x

    monkeypatch.setattr(time, "monotonic", lambda: clock[0])
    with nearhit.connect(None, job="j", geometry={}, tolerance=0.1, iterations=80) as cache:
        cached, x = cache.linear(normal, step=1, momentum=False, detail=10), 0 * data
        for _ in range(80):
            x = x - (list(map(cached, x, range(32))) if one_by_one else cached.many(x)) + data
    exact_seconds, stats = 0.01 * 32 * 80, cached.stats()
    assert clock[0] < exact_seconds * (1.03 if stiff == 32 else 0.8)
    assert stats["seconds_saved"] == pytest.approx(exact_seconds - clock[0])
    assert stiff < 32 or not stats["hits_local"]


UNSEEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no client sees the sum")


@pytest.mark.parametrize("clients", [1, pytest.param(4, marks=UNSEEN)])
def test_a_hidden_mode_of_a_sum_of_operators_does_not_grow(clients):
    """The four terms share that mode, and no other."""
    gains = 0.01 * (np.arange(SIZE) % 4 == np.arange(4)[:, None])
    gains[:, 0] = 0.12
    data = gains.sum(0) * np.append(0, np.random.default_rng(0).random(SIZE - 1))
    options = {"job": "j", "geometry": {}, "tolerance": 0.1, "cost_rule": False, "memory": "8M"}
    options["iterations"] = 80
    with ExitStack() as stack:
        caches = [stack.enter_context(nearhit.connect(None, **options)) for _ in range(clients)]
        told = {"step": 1.9, "momentum": False, "detail": 10, "spread": 1}
        terms = [caches[i % clients].linear(gains[i].__mul__, **told) for i in range(4)]
        x = 0.98 * data / gains.sum(0)
        for noise in np.random.default_rng(1).normal(0, 1e-9, 80):
            x = x - 1.9 * (sum(term(x) for term in terms) - data)
            x[0] += noise  # as a prox's rounding would
            assert abs(x[0]) < 1e-5
