"""Near hits need a declared solver, through `wrap`, `lookup` and split operators alike."""

from contextlib import suppress

import numpy as np
import pytest
from scipy.ndimage import gaussian_filter, median_filter

import nearhit
from benchmarks.reuse.families import Setting, measure
from benchmarks.reuse.problems import problem
from tests.cache.solvers import COARSE, declared_as

SHAPE = 2, 8, 256
GAINS = (1 / (1 + np.arange(2048) / 4)).reshape(SHAPE[1:]).astype(np.float32)
DATA = GAINS**1.75 * np.random.default_rng(0).random(SHAPE, np.float32)
WAYS = ["wrap", "lookup", "split"]


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    for module in ("operator_entries", "split.stream"):
        monkeypatch.setattr(f"nearhit.cache.{module}.DEADLINE", 10.0)


def connect(**options):
    options = {"tolerance": 0.1, "cost_rule": False, "memory": 1 << 24} | options
    return nearhit.connect(None, job="j", geometry={}, **options)


def exact(x, _=None):
    return GAINS * x


def through(cache, way, solver, **options):
    if way == "split":
        return cache.split_operator("n", None, **declared_as(solver), blend=True).wrap(exact)
    op = cache.operator("n", **declared_as(solver), **{"linear": True} | options)

    def look_up(x, location):
        if (y := op.lookup(x, location)) is None:
            op.put(x, y := exact(x), location)
        return y

    one = op.wrap(exact) if way == "wrap" else look_up
    return lambda xs: np.array([one(x, location=p) for p, x in enumerate(xs)])


def descend(apply, tick=lambda: None, momentum=0.0, iterations=150):
    x = last = np.zeros_like(DATA)
    for _ in range(iterations):
        x, last = x - apply(x) + DATA + np.float32(momentum) * (x - last), x
        tick()
    return x


def accelerate(apply, tick):
    x = ahead = np.zeros_like(DATA)
    for i in range(80):
        new = ahead - apply(ahead) + DATA
        x, ahead = new, new + np.float32(i / (i + 3)) * (new - x)
        tick()
    return x


def drift(x, other):
    return np.linalg.norm(x - other) / np.linalg.norm(other)


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("told", [False, True])
def test_without_a_declaration_the_solve_is_exact_and_one_warning_says_why(way, told, caplog):
    with connect(iterations=150 if told else None) as cache:
        x = descend(through(cache, way, None), cache.next_iteration if told else lambda: None)
        assert cache.stats()["hits_local"] == cache.stats()["near_misses"] == 0
    np.testing.assert_array_equal(x, descend(exact))
    (warning,) = caplog.messages
    assert all(name in warning for name in ("fixed-step", "plain-fista", "unchecked"))


@pytest.mark.parametrize("way", WAYS)
def test_without_a_declaration_an_identical_input_hits_but_not_one_with_the_same_key(way, caplog):
    x = DATA.copy()
    x[:, -1, -1] = 0
    with connect() as cache:
        apply = through(cache, way, None)
        apply(x), apply(x.copy())
        assert cache.stats()["hits_local"] == 2 and not caplog.messages
        x[0, -1, -1] = 1e-20
        np.testing.assert_array_equal(apply(x), exact(x))
        assert cache.stats()["hits_local"] == 3


@pytest.mark.parametrize("way", WAYS)
def test_a_declared_loop_is_gated_although_it_never_names_its_iterations(way, caplog):
    with connect() as cache:
        x = descend(through(cache, way, "fixed-step"))
        assert cache.stats()["hits_local"] > 0.25 * cache.stats()["lookups"]
    assert drift(x, descend(exact)) < 1e-3 and not caplog.messages


@pytest.mark.parametrize("way", ["lookup", "split"])
def test_for_an_unchecked_solver_the_tolerance_is_the_only_gate(way):
    with connect() as cache:
        apply = through(cache, way, "unchecked")
        first = apply(DATA)
        np.testing.assert_array_equal(apply(1.02 * DATA), first)
        np.testing.assert_array_equal(apply(1.2 * DATA), exact(1.2 * DATA))


@pytest.mark.parametrize("solver", [None, "fixed-step", "plain-fista"])
@pytest.mark.parametrize("way", ["wrap", "lookup"])
def test_an_operator_that_is_not_linear_hits_only_on_identical_inputs(way, solver, caplog):
    with connect(iterations=60) as cache:
        apply = through(cache, way, solver, linear=False, per_location=False)
        for i in range(60):
            x = np.float32(1 + 1e-3 * i) * DATA[0] + np.float32([0, 1e-7])[:, None, None]
            np.testing.assert_array_equal(apply(x), exact(x))
            cache.next_iteration()
    assert "linear" in caplog.text


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("solver", ["fixed-step", "plain-fista"])
def test_momentum_that_was_not_declared_does_no_harm(way, solver):
    with connect(iterations=150) as cache:
        x = descend(through(cache, way, solver), cache.next_iteration, 0.97)
    np.testing.assert_array_equal(x, descend(exact, momentum=0.97))


@pytest.mark.parametrize("kind", ["undersampled", "background"])
@pytest.mark.parametrize("family", ["Primal-dual", "ADMM, inner gradient steps", "Linearized ADMM"])
def test_the_swings_of_a_fixed_step_solver_keep_their_course(family, kind):
    assert measure(Setting(family, kind, 3, 0.1, True, False)).on_course


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("declared_at", [0, 40])
def test_an_operator_that_is_first_used_in_mid_solve_knows_the_iteration(way, declared_at):
    x = ahead = np.zeros_like(DATA)
    with connect(iterations=80) as cache:
        for i in range(80):
            if i == declared_at:
                apply = through(cache, way, "plain-fista")
            new = ahead - (apply if i >= 40 else exact)(ahead) + DATA
            x, ahead = new, new + np.float32(i / (i + 3)) * (new - x)
            cache.next_iteration()
        assert cache.stats()["hits_local"] > 10


def as_plain_fista(cache, way, normal):
    if way != "wrap":
        options = {"solver": "plain-fista", "detail": COARSE, "blend": way == "split"}
        return cache.split_operator("n", None, **options).wrap(normal)
    return cache.operator("n", linear=True, solver="plain-fista", detail=COARSE).wrap(normal)


def closes_quietly(way, gains, data, high=np.inf, told=True):
    """Plain FISTA with a diagonal operator, or one of low rank. Closing raises on a false alarm."""
    x = ahead = np.zeros((1, 1, len(data)), np.float32)

    def normal(x, _=None):
        return (x @ gains if gains.ndim == 2 else x * gains).astype(np.float32)

    with connect(iterations=80) as cache:
        apply = as_plain_fista(cache, way, normal)
        for i in range(80):
            new = np.minimum(ahead - apply(ahead) + normal(data), high).astype(np.float32)
            x, ahead = new, new + np.float32(i / (i + 3)) * (new - x)
            if told:
                cache.next_iteration()
        return cache.stats()["hits_local"] + cache.stats()["near_misses"]


@pytest.mark.parametrize("high", [np.inf, 0.6])
def test_plain_fista_on_a_few_unknowns_gets_no_closing_error(high):
    weakest = np.geomspace(1e-3, 0.1, 12)
    assert sum(closes_quietly("wrap", np.array([1, w]), np.ones(2), high) for w in weakest)


@pytest.mark.parametrize("way", ["wrap", "split"])
def test_the_end_of_a_swing_of_plain_fista_is_not_taken_for_a_restart(way):
    basis = np.linalg.qr(np.random.default_rng(0).standard_normal((256, 2)))[0]
    weakest = np.geomspace(1e-3, 0.1, 12)
    assert sum(closes_quietly(way, basis * [1, w] @ basis.T, basis.sum(1)) for w in weakest)


@pytest.mark.parametrize("told", [True, False])
def test_plain_fista_whose_values_all_meet_their_bound_at_once_gets_no_closing_error(told):
    data = np.r_[np.random.default_rng(0).random(128) / 3, np.ones(128)]
    for way, weak in [("wrap", 1e-3), ("split", 1e-3), ("split", 3e-3)]:
        closes_quietly(way, np.repeat([1, weak], 128), data, 0.4, told)


def test_plain_fista_of_low_rank_whose_values_stop_together_gets_no_closing_error():
    for seed in 0, 82, 215, 276:
        rng = np.random.default_rng(seed)
        basis = np.linalg.qr(rng.standard_normal((512, 3)))[0]
        gains = basis * np.r_[1, 10 ** rng.uniform(-3, 0, 2)] @ basis.T
        closes_quietly("split", gains, 10 * basis @ rng.standard_normal(3), 0.4)


def within_a_ball(way, seed):
    """Plain FISTA of low rank, whose answer has half the norm that the data ask for."""
    rng = np.random.default_rng(seed)
    basis = np.linalg.qr(rng.standard_normal((256, 3)))[0]
    gains = np.float32(basis * np.r_[1, 10 ** rng.uniform(-3, 0, 2)] @ basis.T)
    truth = np.float32(basis @ rng.standard_normal(3))[None, None]
    x, ahead, radius = 0 * truth, 0 * truth, np.linalg.norm(truth) / 2
    with connect(iterations=60) as cache:
        apply = as_plain_fista(cache, way, lambda x, _=None: x @ gains)
        for i in range(60):
            new = ahead - (apply(ahead) - truth @ gains) / 10
            new *= radius / max(radius, np.linalg.norm(new))
            x, ahead = new, new + np.float32(i / (i + 3)) * (new - x)


def test_a_stop_at_a_norm_ball_is_not_blamed_on_a_later_hit():
    for seed in 50, 142, 212, 283, 287, 339, 429, 537:
        within_a_ball("wrap", seed)


def test_a_stop_at_a_norm_ball_is_not_blamed_on_an_earlier_inexact_result():
    for seed in 212, 298, 339, 429:
        within_a_ball("split", seed)


def grains(rng, side):
    return gaussian_filter(rng.standard_normal((1, side, side)), 2) > 0


@pytest.mark.parametrize("seed", [1, 2, 3, 4])
def test_plain_fista_whose_steps_fall_fast_behind_stale_results_gets_no_closing_error(seed):
    blur = 1 / (1 + 24 * np.hypot(np.fft.fftfreq(128)[:, None], np.fft.rfftfreq(128)))

    def normal(x):
        return np.fft.irfft2(blur * np.fft.rfft2(x)).astype(np.float32)

    rng = np.random.default_rng(seed)
    data = normal(1 + 0.05 * grains(rng, 128) + 0.1 * rng.standard_normal((128, 128)))
    x = ahead = np.zeros_like(data)
    with connect(iterations=80) as cache:
        apply = as_plain_fista(cache, "wrap", normal)
        for i in range(80):
            new = ahead - apply(ahead) + data
            x, ahead = new, new + np.float32(i / (i + 3)) * (new - x)
            cache.next_iteration()
        assert cache.stats()["hits_local"]


@pytest.mark.parametrize("way", ["wrap", "split"])
@pytest.mark.parametrize("remedy", ["steps back", "steps back once", "restarts"])
@pytest.mark.parametrize("seed", [0, 1, 5, 8, 12, 19])
def test_fista_that_guards_its_objective_ends_on_course_or_in_an_error(way, remedy, seed):
    """It makes one call in each iteration, and solved exactly it hardly needs its remedy."""

    def normal(x, _=None):
        return gaussian_filter(x, 1 + seed % 3)

    data = normal(np.float32(0.1 + grains(np.random.default_rng(seed), 64)))

    def solve(apply, tick=lambda: None):
        x = ahead = good = np.zeros_like(data)
        step, best, k = 1.0, np.inf, 0
        for _ in range(80):
            y = apply(ahead)
            tick()
            if (value := np.vdot(ahead.astype(float), y / 2 - data)) > best:
                if remedy != "restarts":
                    step, ahead = step / 2, (ahead + good) / 2
                    best = best if remedy == "steps back" else np.inf
                    continue
                k = 0
            best, good, last, x = value, ahead, x, np.maximum(ahead - step * (y - data), 0)
            ahead, k = x + k / (k + 3) * (x - last), k + 1
        return x

    with connect(iterations=80) as cache:
        x = solve(as_plain_fista(cache, way, normal), cache.next_iteration)
        try:
            cache.close()
        except nearhit.NearhitError as error:
            assert ("restarted" if remedy == "restarts" else "line search") in str(error)
        else:
            assert drift(x, solve(normal)) < 0.01


@pytest.mark.parametrize("way", ["wrap", "split"])
@pytest.mark.parametrize("seed", [0, 1, 5])
@pytest.mark.parametrize("rejects", [True, False])
def test_fista_that_halves_its_step_ends_on_course_or_in_an_error(way, seed, rejects, noise=0.0):
    """It goes back to its last good input, or else keeps its momentum."""

    def normal(x, _=None):
        return gaussian_filter(x, 1 + seed % 3)

    rng = np.random.default_rng(seed)
    data = normal(np.float32(0.1 + grains(rng, 64) + rng.normal(0, noise, (64, 64))))

    def solve(apply, tick=lambda: None):
        x = ahead = good = np.zeros_like(data)
        step, best, k = 1.0, np.inf, 0
        for _ in range(60):
            y = apply(ahead)
            tick()
            if (value := np.vdot(ahead.astype(float), y / 2 - data)) > best:
                step /= 2
                if rejects:
                    x, ahead, best, k = good, good, np.inf, 0
                    continue
            best, good, last, x = value, ahead, x, ahead - step * (y - data)
            ahead, k = x + k / (k + 3) * (x - last), k + 1
        return x

    with connect(iterations=60) as cache:
        x = solve(as_plain_fista(cache, way, normal), cache.next_iteration)
        try:
            cache.close()
        except nearhit.NearhitError as error:
            assert "line search" in str(error)
        else:
            assert drift(x, solve(normal)) < 0.01


def test_fista_that_halves_its_step_on_noisy_data_ends_on_course_or_in_an_error():
    for seed in range(96):
        test_fista_that_halves_its_step_ends_on_course_or_in_an_error("wrap", seed, False, 1.0)


def test_fista_of_short_steps_that_returns_to_its_iterate_ends_on_course_or_in_an_error():
    def normal(x, _=None):
        return gaussian_filter(x, 2)

    def solve(apply, data, tick=lambda: None):
        x = ahead = data
        step, best, k = 0.1, np.inf, 0
        for _ in range(80):
            y = apply(ahead)
            tick()
            if (value := np.vdot(ahead.astype(float), y / 2 - data)) > best:
                ahead, step, best, k = x, step / 2, np.inf, 0
                continue
            best, last, x = value, x, ahead - step * (y - data)
            ahead, k = x + k / (k + 3) * (x - last), k + 1
        return x

    for rng in map(np.random.default_rng, range(12)):
        data = normal(np.float32(1 + grains(rng, 96) + 0.2 * rng.standard_normal((96, 96))))
        with suppress(nearhit.NearhitError):
            with connect(iterations=80) as cache:
                x = solve(as_plain_fista(cache, "wrap", normal), data, cache.next_iteration)
            assert drift(x, solve(normal, data)) < 0.01


def denoised_fista(p, apply):
    x = ahead = np.zeros_like(p.data_term)
    for i in range(300):
        new = ahead - apply(ahead) + p.data_term
        denoised = median_filter(new.reshape(p.n, p.n), 3).ravel()
        new = np.maximum(new + 0.1 * (denoised - new), 0)
        x, ahead = new, new + np.float32(i / (i + 3)) * (new - x)
    return x


def test_fista_with_a_denoiser_ends_on_course_or_in_an_error():
    drifts = [0.0]
    for seed in range(6):
        p = problem("blur", seed)
        with suppress(nearhit.NearhitError):
            with connect(iterations=300) as cache:
                x = denoised_fista(p, as_plain_fista(cache, "wrap", p.normal))
            drifts.append(drift(x, denoised_fista(p, p.normal)))
    assert max(drifts) < 0.01, drifts


@pytest.mark.parametrize("way", ["wrap", "split"])
def test_fista_with_a_denoiser_that_swings_only_late_ends_on_course_or_in_an_error(way):
    p = problem("blur", 9001)
    with suppress(nearhit.NearhitError):
        with connect(iterations=300) as cache:
            apply = as_plain_fista(
                cache, way, lambda x, _: p.normal(x.ravel()).reshape(x.shape).astype("f")
            )
            x = denoised_fista(p, lambda x: apply(x.reshape(1, p.n, p.n).astype("f")).ravel())
        assert drift(x, denoised_fista(p, p.normal)) < 0.01


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize(("marked", "calls"), [(True, 1), (True, 2), (False, 1)])
@pytest.mark.parametrize("iterations", [80, None])
def test_plain_fista_may_evaluate_its_answer_after_the_last_iteration(
    iterations, marked, calls, way
):
    with connect(iterations=iterations) as cache:
        apply = through(cache, way, "plain-fista")
        x = accelerate(apply, cache.next_iteration if marked else lambda: None)
        for _ in range(calls):
            assert drift(apply(x), exact(x)) < 0.01
        assert cache.stats()["hits_local"] > 10 or not iterations


@pytest.mark.parametrize("marked", [False, True])
@pytest.mark.parametrize("kind", ["blur", "tomography"])
def test_a_solver_that_restarts_when_its_objective_rises_ends_on_course_or_in_an_error(
    kind, marked
):
    """A hit seems to raise the objective, and the restart's short step meets the stopping rule."""
    p = problem(kind, 900)

    def solve(normal, tick):
        x = ahead = np.zeros_like(p.data_term)
        since, objective = 0, np.inf
        for _ in range(300):
            result = normal(ahead)
            last, x = x, np.maximum(ahead - result + p.data_term, 0)
            before, objective = objective, ahead @ (result / 2 - p.data_term)
            since = 0 if objective > before else since + 1
            ahead = x + since / (since + 3) * (x - last)
            if drift(last, x) < 1e-3:
                break
            tick()
        return x

    with suppress(nearhit.NearhitError):
        with connect(iterations=300) as cache:
            tick = cache.next_iteration if marked else lambda: None
            x = solve(as_plain_fista(cache, "wrap", p.normal), tick)
        assert drift(x, solve(p.normal, lambda: None)) < 0.01


@pytest.mark.parametrize(("seed", "told"), [(302, True), (302, False), (20, False)])
def test_fista_with_restarts_that_is_declared_plain_ends_on_course_or_in_an_error(seed, told):
    setting = Setting("FISTA with restarts", "ramp-weighted", seed, 0.1, True, told)
    outcome = measure(setting, "plain-fista")
    assert outcome.on_course or outcome.refused, outcome


@pytest.mark.parametrize(("kind", "split"), [("blur", 0), ("tomography", 0), ("tomography", 1)])
def test_undeclared_momentum_with_short_steps_keeps_its_course(kind, split):
    outcome = measure(Setting("Heavy ball, short steps", kind, 3), "fixed-step", split)
    assert outcome.on_course and not outcome.refused, outcome


def test_a_repeated_call_that_is_late_gets_the_same_answer(monkeypatch):
    def apply(x):
        if not np.array_equal(y := wrapped(x), exact(x)):
            monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", -1.0)
            np.testing.assert_array_equal(wrapped(x), y)
        return y

    with connect(iterations=150) as cache:
        wrapped = through(cache, "wrap", "fixed-step")
        descend(apply, cache.next_iteration)


@pytest.mark.parametrize("between", [0, 2])
def test_a_split_operator_repeats_its_answer_within_an_iteration(between):
    calls, approximate = iter(range(150)), []

    def apply(x):
        y = wrapped(x)
        if next(calls) % 29 == 28:
            others = [wrapped((2 + i) * x) for i in range(between)]
            np.testing.assert_array_equal(wrapped(x), y)
            for i, other in enumerate(others):
                np.testing.assert_array_equal(wrapped((2 + i) * x), other)
            approximate.append(not np.array_equal(y, exact(x)))
        return y

    with connect(iterations=150) as cache:
        wrapped = cache.split_operator(
            "n", None, solver="fixed-step", detail=COARSE, blend=True
        ).wrap(exact)
        assert drift(descend(apply, cache.next_iteration), descend(exact)) < 1e-3
    assert any(approximate)


@pytest.mark.parametrize("memory", [1 << 25, 1 << 22], ids=["room for all", "room for 33"])
def test_a_split_operator_repeats_any_answer_of_an_iteration(memory):
    with connect(memory=memory) as cache:
        split = cache.split_operator("n", None, solver="fixed-step", detail=COARSE, blend=True)
        wrapped, calls = split.wrap(exact), []
        cache.next_iteration()
        descend(lambda x: calls.append((x, y := wrapped(x))) or y)
        assert all(np.array_equal(wrapped(x), y) for x, y in calls)
        approximate = sum(not np.array_equal(y, exact(x)) for x, y in calls)
        assert 2 < approximate <= 1 + memory // 2 // (1 << 16)
        cache.next_iteration()
        assert cache._context.store.room_for_records == memory // 2
