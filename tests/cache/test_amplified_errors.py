"""Priors, long steps and tests of the objective can each make much of a FISTA's small errors."""

from contextlib import contextmanager, suppress

import numpy as np
import pytest
from scipy import fft
from scipy.ndimage import gaussian_filter

import nearhit
from benchmarks.reuse.problems import projection

pytestmark = pytest.mark.usefixtures("one_blas_thread")
each_way = pytest.mark.parametrize("way", ["wrap", "split", "unblended"])
N = 32
FAINT = 0.01  # the contrast in the faint half


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    for module in ("operator_entries", "split.stream"):
        monkeypatch.setattr(f"nearhit.cache.{module}.DEADLINE", 10.0)


def fista(normal, data, iterations, prior=lambda x: x, step=1):
    x = ahead = np.zeros_like(data)
    for k in range(iterations):
        last, x = x, prior(ahead - step * (normal(ahead) - data))
        ahead = x + k / (k + 3) * (x - last)
    return x


@contextmanager
def client(way, normal, iterations, detail=1.0):
    options = {"tolerance": 0.1, "iterations": iterations, "cost_rule": False}
    declared = {"solver": "plain-fista", "detail": detail}
    with nearhit.connect(None, job="j", geometry={}, memory="16M", **options) as cache:
        if way == "wrap":
            yield cache.operator("n", linear=True, **declared).wrap(normal)
        else:
            split = cache.split_operator("n", None, blend=way == "split", **declared)
            yield split.wrap(lambda x, _: normal(x))


def cached(way, normal, data, iterations, told=True, detail=1.0, **how):
    """The answer, and each call's input and result."""
    calls = []
    with client(way, normal, iterations if told else None, detail) as apply:
        return fista(
            lambda x: calls.append((x, y := apply(x))) or y, data, iterations, **how
        ), calls


def grains(seed, noise=0.0):
    rng = np.random.default_rng(seed)
    smooth, rough = rng.normal(size=(2, 1, N, N))
    return np.float32(1 + (gaussian_filter(smooth, 2) > 0) + noise * rough)


def blur(x):
    return gaussian_filter(x, 1.5)


def drift_of_a_faint_half(solve, faint=FAINT):
    """Under a threshold about a known background. `solve` takes the arguments of `fista`."""
    scan = projection(N, np.arange(12) * np.pi / 12, ramp=False)

    def normal(x):
        return np.float32(scan.rmatvec(scan.matvec(x.ravel())) / (13 * N)).reshape(x.shape)

    def prior(x):
        return x - np.clip(x - 1, -1e-4, 1e-4)

    for seed in range(6):
        data = normal(1 + (grains(seed) - 1) * np.repeat([faint, 1], N // 2))
        found, exact = (each(normal, data, 300, prior=prior)[..., :14] for each in (solve, fista))
        yield (found - exact).std() / exact.std()


@pytest.mark.parametrize("way", ["wrap", "split"])
@pytest.mark.parametrize("told", [True, False])
def test_a_faint_half_keeps_its_course_under_a_threshold_about_a_known_background(way, told):
    assert (
        max(drift_of_a_faint_half(lambda *of, **how: cached(way, *of, told, FAINT, **how)[0]))
        < 0.02
    )


@pytest.mark.parametrize("way", ["wrap", "split"])
def test_one_that_goes_on_far_beyond_its_length_ends_on_course_or_in_an_error(way):
    def too_long(normal, data, iterations, prior):
        with suppress(nearhit.NearhitError):
            with client(way, normal, 50, FAINT) as apply:
                found = fista(apply, data, iterations, prior)
            return found
        return fista(normal, data, iterations, prior)

    assert max(drift_of_a_faint_half(too_long)) < 0.02


@each_way
@pytest.mark.parametrize("calls_before", [0, 1])
def test_a_long_second_solve_is_not_taken_for_that(way, calls_before):
    data = blur(grains(0, 1))
    with client(way, blur, 40) as apply:
        for iterations in calls_before, 40, 60:
            fista(apply, data, iterations)


@pytest.mark.parametrize("split", [False, True])
def test_nor_are_the_iterations_of_a_later_stage(split):
    options = {"tolerance": 0.1, "iterations": 40, "cost_rule": False}
    declared = {"solver": "plain-fista", "detail": 1.0}
    with nearhit.connect(None, job="j", geometry={}, **options) as cache:
        make = cache.split_operator if split else cache.operator
        apply = make("n", None if split else True, **declared).wrap(lambda x, _=None: blur(x))
        fista(lambda x: (apply(x), cache.next_iteration())[0], blur(grains(0, 1)), 41)
        for _ in range(60):
            cache.next_iteration()
        apply(blur(grains(0, 1)))  # as for a last residual
        assert cache.stats()["hits_local"]


AS_A_LAST_BIT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a change in a last bit moves it as far"
)


@pytest.mark.parametrize("faint", [FAINT, pytest.param(3 * FAINT, marks=AS_A_LAST_BIT)])
def test_a_faint_half_stays_on_course_if_each_leg_is_announced_by_itself(faint):
    def in_legs(normal, data, iterations, prior):
        with (
            client("wrap", normal, 50, faint) as first,
            client("wrap", normal, range(50, 300), faint) as rest,
        ):
            each = iter([first] * 50 + [rest] * 250)
            return fista(lambda x: next(each)(x), data, iterations, prior)

    assert all(drift < 0.02 for drift in drift_of_a_faint_half(in_legs, faint))


@pytest.mark.parametrize("way", ["wrap", "split"])
def test_only_the_last_fifty_results_may_be_inexact(way):
    _, calls = cached(way, blur, blur(grains(0, 1)), 120)
    assert min(k for k, (x, y) in enumerate(calls) if not np.array_equal(y, blur(x))) >= 70


@each_way
def test_without_its_length_a_fista_is_exact_and_one_warning_says_why(way, caplog):
    found, _ = cached(way, blur, data := blur(grains(0, 1)), 80, told=False)
    np.testing.assert_array_equal(found, fista(blur, data, 80))
    (warning,) = caplog.messages
    assert "needs the number of `iterations=`" in warning


@pytest.mark.parametrize("way", ["wrap", "split"])
@pytest.mark.parametrize(("more", "warnings"), [(1, 0), (20, 1)])
def test_a_second_solve_on_one_client_is_told_why_it_is_exact(way, more, warnings, caplog):
    data = blur(grains(0, 1))
    with client(way, blur, 40) as apply:
        fista(apply, data, 40)
        np.testing.assert_array_equal(fista(apply, data, more), fista(blur, data, more))
    assert sum("a client of its own" in each for each in caplog.messages) == warnings


@pytest.mark.parametrize("way", ["wrap", "split"])
def test_no_blend_makes_the_objective_seem_to_grow(way):
    for seed in range(12):
        _, calls = cached(way, blur, data := blur(grains(seed, 1)), 80)
        objectives = [np.vdot(x.astype(float), y / 2 - data) for x, y in calls]
        assert np.diff(objectives)[30:].max() < 0


@each_way
@pytest.mark.parametrize("iterations", [60, 200])
@pytest.mark.parametrize("weakest", [1e-5, 1e-6])
def test_a_step_that_makes_up_for_weak_pixels_keeps_its_course(way, weakest, iterations):
    response = np.float32(np.exp(-20 * np.hypot(fft.fftfreq(N)[:, None], fft.rfftfreq(N)) ** 2))
    beam = np.float32(weakest ** (2 * np.square(np.indices((N, N)) / N - 0.5).sum(0)))
    step = 0.5 / gaussian_filter(beam, 1.5, mode="wrap")

    def spread(x):
        return fft.irfft2(fft.rfft2(x) * response)

    def normal(x):
        return spread(beam * spread(x))

    for seed in range(3):
        found, _ = cached(way, normal, data := normal(grains(seed, 0.3)), iterations, step=step)
        exact = fista(normal, data, iterations, step=step)
        assert (found - exact).std() < 0.02 * exact.std()


def test_a_lasso_with_one_dominant_direction_gets_no_closing_error():
    for rng in map(np.random.default_rng, range(30)):
        patterns = 1 + rng.normal(size=(80, 256))
        matrix = patterns.T @ patterns / (1.05 * np.linalg.norm(patterns, 2) ** 2)
        data = matrix @ (1 + 0.3 * rng.normal(size=256))
        weight = 0.01 * data.max()
        cached("wrap", matrix.__matmul__, data, 200, prior=lambda x, w=weight: x - x.clip(-w, w))


def test_chunks_without_locations_or_marks_do_not_bring_the_last_iterations_forward():
    data = np.array([blur(grains(seed, 1)) * (-2) ** seed for seed in range(3)])
    options = {"tolerance": 0.1, "iterations": 150, "cost_rule": False}
    with nearhit.connect(None, job="j", geometry={}, **options) as cache:
        apply = cache.operator("n", True, solver="plain-fista", detail=1.0).wrap(blur)
        found = fista(lambda xs: np.array([*map(apply, xs)]), data, 99)
    np.testing.assert_array_equal(found, fista(lambda xs: np.array([*map(blur, xs)]), data, 99))


def test_not_even_a_first_near_miss_passes_where_results_are_very_weak():
    weights = np.float32(np.repeat([1, 1e-6], N // 2))

    def normal(x):
        return weights * blur(x)

    _, calls = cached("unblended", normal, normal(grains(0, 1)), 50, step=1 / weights)
    assert all(np.array_equal(y, normal(x)) for x, y in calls)


def drift_under_a_hard_threshold(seed):
    rng, place = np.random.default_rng(seed), np.linspace(-0.5, 0.5, N)
    beam = np.exp(-10 * np.add.outer(place**2, place**2))
    truth = 1.0 + (gaussian_filter(rng.normal(size=(N, N)), 3, mode="wrap") > 0)

    def normal(x):
        return gaussian_filter(beam * gaussian_filter(x, 1, mode="wrap"), 1, mode="wrap")

    def ista(apply):
        x, data = np.zeros((N, N)), normal(truth)
        for _ in range(120):
            terms = fft.dctn(x - apply(x) + data, norm="ortho")
            x = fft.idctn(np.where(abs(terms) > 0.01, terms, 0), norm="ortho")
        return x

    options = {"tolerance": 0.1, "iterations": 120, "cost_rule": False, "memory": "16M"}
    with nearhit.connect(None, job="j", geometry={}, **options) as cache:
        answer = ista(
            cache.operator("n", linear=True, solver="fixed-step", detail=1.0).wrap(normal)
        )
    return np.std(answer - (exact := ista(normal))) / np.std(exact)


def test_a_fixed_step_keeps_its_course_under_a_hard_threshold():
    assert max(map(drift_under_a_hard_threshold, (175, 189, 220, 232))) < 0.02
