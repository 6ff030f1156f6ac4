"""Truly declared solvers keep a light part on course. See `benchmarks/reuse/light_parts.py`."""

import time
from contextlib import ExitStack
from functools import partial

import numpy as np
import pytest
from scipy import fft
from scipy.ndimage import gaussian_filter

import nearhit
from benchmarks.reuse.light_parts import LAYOUTS, Setting, Solve

pytestmark = pytest.mark.usefixtures("one_blas_thread")
FILLED = {"radius": 1.0, "prior": "none"}
CASES = {
    "through keys": Setting("quarter", operator="blur", way="keys", radius=1.0),
    "without a watch": Setting("image", way="unwatched", **FILLED),
    "a faint channel without momentum": Setting(
        "image", 1e5, solver="primal-dual", layout="interleaved", dtype="d"
    ),
    "a very faint imaginary part": Setting("image", 1e5, layout="complex", radius=0.52, dtype="d"),
    "a strip without a bound": Setting("quarter", operator="blur", way="unblended", **FILLED),
    "cross-talk": Setting("image", 50, layout="interleaved", radius=0.52, cross_talk=0.3),
    "a pocket": Setting("pocket", operator="halo", radius=1.0),
    "a thin strip": Setting("strip", operator="blur", layout="flat", radius=1.0),
    "a plain part": Setting("plain", operator="halo", radius=1.0),
    "a sparse slice": Setting("sparse", layout="last", radius=1.0),
}


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    for module in ("operator_entries", "split.stream"):
        monkeypatch.setattr(f"nearhit.cache.{module}.DEADLINE", 10.0)


@pytest.mark.parametrize("case", CASES)
def test_a_light_part_keeps_its_course(case):
    for seed in range(4):
        assert (outcome := Solve(CASES[case]._replace(seed=seed)).outcome()).on_course, outcome


@pytest.mark.parametrize("first", range(0, 120, 20))
def test_drawn_solves_keep_their_course(first):
    for setting in map(Setting.drawn, range(first, first + 20)):
        assert (outcome := Solve(setting).outcome()).on_course, (setting, outcome)


@pytest.mark.parametrize(
    ("way", "layout"),
    [("wrap", each) for each in LAYOUTS]
    + [(way, "first") for way in ("locations", "split", "keys", "unwatched")],
)
@pytest.mark.parametrize(
    ("solver", "radius", "least"), [("FISTA", 1, 0.17), ("FISTA", 0.45, 0.01), ("ISTA", 0.45, 0.06)]
)
def test_an_ordinary_sample_still_hits(way, layout, solver, radius, least):
    outcome = Solve(Setting(solver=solver, way=way, layout=layout, radius=radius)).outcome()
    assert outcome.on_course and outcome.hits > least, outcome


@pytest.mark.parametrize("way", ["wrap", "split"])
def test_a_step_that_amplifies_the_rounding_of_results_keeps_its_course(way):
    n, iterations = 96, 200
    gains = np.exp(-((3 * np.pi * np.hypot(fft.fftfreq(n)[:, None], fft.rfftfreq(n))) ** 2))

    def filtered(by):
        return lambda x, *_: fft.irfft2(fft.rfft2(x) * by.astype("f"))

    def solve(apply):
        x = ahead = np.zeros_like(data)
        for k in range(iterations):
            last, x = x, ahead - step(apply(ahead) - data)
            ahead = x + k / (k + 3) * (x - last)
        return x

    normal, step = filtered(gains), filtered(0.95 / (gains + 0.001))
    noise = np.random.default_rng(0).normal(size=(1, n, n))
    data = normal(np.float32(1 + (gaussian_filter(noise, 2) > 0)))
    options = {"tolerance": 0.1, "iterations": iterations, "cost_rule": False}
    declared = {"solver": "plain-fista", "detail": 1.0}
    with nearhit.connect(None, job="j", geometry={}, **options) as cache:
        if way == "wrap":
            found = solve(cache.operator("n", linear=True, **declared).wrap(normal))
        else:
            found = solve(cache.split_operator("n", None, **declared).wrap(normal))
    exact = solve(normal)
    assert np.std(found - exact) < 0.01 * np.std(exact)


def test_a_part_that_rounding_alone_can_move_keeps_its_course():
    for iterations in 300, 301, 302:
        assert Solve(Setting.drawn(500228)._replace(iterations=iterations)).outcome().on_course


@pytest.mark.parametrize("way", ["wrap", "locations", "split"])
def test_a_light_slice_keeps_its_course_if_the_cache_sees_only_mixtures(monkeypatch, way):
    through, turn = Solve._through, np.float32([[0.6, 0.8], [0.8, -0.6]])

    def mixed(solve, cache):
        apply = through(solve, cache)
        return lambda x: np.tensordot(turn, apply(np.tensordot(turn, x, 1)), 1)

    monkeypatch.setattr(Solve, "_through", mixed)
    for seed in range(6):
        setting = Setting("image", 3000, way=way, seed=seed, **FILLED)
        assert Solve(setting).outcome().on_course


@pytest.mark.parametrize("way", ["wrap", "with an argument", "lookup", "an operator each"])
def test_so_does_one_while_most_planes_bypass_the_cache(monkeypatch, way):
    now, noise = [0.0], np.random.default_rng(0).normal(size=(2, 16, 32, 32))

    def clock():
        now[0] += 1e-4
        return now[0]

    def normal(x, location=None, width=1.5):
        now[0] += 0.005
        return gaussian_filter(x, width)

    def asking(x, location):
        if (y := operator.lookup(x, location)) is None:
            operator.put(x, y := normal(x), location)
        return y

    def solve(apply, tick=lambda: None):
        x = ahead = np.zeros_like(data)
        for k in range(60):
            planes = [apply(p, location=z) for z, p in enumerate(fft.dct(ahead, axis=0))]
            last, x = x, ahead - fft.idct(planes, axis=0) + data
            ahead = x + k / (k + 3) * (x - last)
            tick()
        return x[3]

    truth = np.float32(1 + (gaussian_filter(noise[0], (0, 2, 2)) > 0) + 0.3 * noise[1])
    truth[3] /= 10_000
    data = np.array([*map(normal, truth)])
    monkeypatch.setattr(time, "perf_counter", clock)
    with nearhit.connect(None, job="j", geometry={}, tolerance=0.1, iterations=60) as cache:
        declared = {"linear": True, "solver": "plain-fista", "detail": 0.5 / 10_000}
        operator = cache.operator("n", **declared)
        wrapped = operator.wrap(normal)
        ways = {"wrap": wrapped, "lookup": asking, "with an argument": partial(wrapped, width=1.5)}
        if way not in ways:
            each = [cache.operator(f"{z}", **declared).wrap(normal) for z in range(len(data))]
            ways[way] = lambda x, location: each[location](x)
        found = solve(ways[way], cache.next_iteration)
        assert cache.stats()["bypassed"] > cache.stats()["lookups"] * (way != "an operator each")
    assert np.std(found - (exact := solve(normal))) < 0.02 * np.std(exact)


def as_chunks(planes, apply):
    chunks = np.array_split(planes.T, 4, axis=2)  # the last has one plane
    return np.concatenate([apply(each, location=z) for z, each in enumerate(chunks)], axis=2).T


def as_pairs(planes, apply):
    pairs = [apply((each.real, each.imag), location=z) for z, each in enumerate(planes)]
    return np.array([real + 1j * imaginary for real, imaginary in pairs])


PLANES = {
    "one by one": lambda planes, apply: [apply(p, location=z) for z, p in enumerate(planes)],
    "whole": lambda planes, apply: apply(planes.T).T,
    "in chunks": as_chunks,
    "as pairs": as_pairs,
}


@pytest.mark.parametrize("ratio", [1, 10_000])
@pytest.mark.parametrize("layout", PLANES)
def test_so_does_one_in_half_a_spectrum_however_its_planes_are_passed(layout, ratio):
    def blur(x, location=None):
        return tuple(map(blur, x)) if type(x) is tuple else gaussian_filter(x, 1.5, axes=(0, 1))

    def solve(apply, tick=lambda: None):
        x = ahead = np.zeros_like(data)
        for k in range(60):
            result = fft.irfft(PLANES[layout](fft.rfft(ahead, axis=0), apply), axis=0)
            last, x = x, ahead - result + data
            ahead = x + k / (k + 3) * (x - last)
            tick()
        return x[3]

    noise = np.random.default_rng(1).normal(size=(2, 12, 32, 32))
    truth = np.float32(1 + (gaussian_filter(noise[0], (0, 2, 2)) > 0) + 0.3 * noise[1])
    truth[3] /= ratio
    data = np.array([*map(blur, truth)])
    options = {"tolerance": 0.1, "iterations": 60, "cost_rule": False, "memory": "16M"}
    with nearhit.connect(None, job="j", geometry={}, **options) as cache:
        operator = cache.operator("n", True, solver="plain-fista", detail=0.5 / ratio)
        found = solve(operator.wrap(blur), cache.next_iteration)
        assert operator.stats()["hits_local"] or ratio > 1
    assert np.std(found - (exact := solve(blur))) < 0.02 * np.std(exact)


def test_so_does_one_whose_mixtures_go_through_different_clients(monkeypatch):
    def through(solve, cache):
        other = clients.enter_context(nearhit.connect(None, job="j", geometry={}, **options))
        operators = [
            c.operator("n", True, solver="plain-fista", detail=solve.detail) for c in (cache, other)
        ]
        first, second = (each.wrap(solve._on_image) for each in operators)
        return lambda x: np.array([first(x[0]), second(x[1])])

    options = {"tolerance": 0.1, "iterations": 80, "cost_rule": False, "memory": "16M"}
    monkeypatch.setattr(Solve, "_through", through)
    with ExitStack() as clients:
        test_a_light_slice_keeps_its_course_if_the_cache_sees_only_mixtures(monkeypatch, "wrap")


def test_so_does_one_whose_planes_go_through_two_split_operators():
    def blur(x, _=None):
        return gaussian_filter(x, 1.5, axes=(-2, -1))

    def solve(one, other):
        x = ahead = np.zeros_like(data)
        for k in range(60):
            planes = fft.dct(ahead, axis=0)
            last, x = x, ahead - fft.idct([*one(planes[:6]), *other(planes[6:])], axis=0) + data
            ahead = x + k / (k + 3) * (x - last)
        return x[3]

    truth = 1 + np.random.default_rng(1).random((12, 32, 32), np.float32)
    truth[3] /= 10_000
    data, declared = blur(truth), {"solver": "plain-fista", "detail": truth[3].std()}
    options = {"tolerance": 0.1, "iterations": 60, "cost_rule": False, "memory": "16M"}
    with nearhit.connect(None, job="j", geometry={}, **options) as cache:
        found = solve(*[cache.split_operator(name, None, **declared).wrap(blur) for name in "ab"])
    assert np.std(found - (exact := solve(blur, blur))) < 0.02 * np.std(exact)
