"""`Cache.linear` in one client. `benchmarks/reuse/planned.py` has many more solves."""

import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count

import numpy as np
import pytest

import nearhit
from benchmarks.reuse import details, planned
from nearhit.cache.keys.key import Sketch
from nearhit.cache.linear.places import Places
from nearhit.cache.operator_entries import OperatorEntries
from nearhit.cache.turns.lives import LONGEST
from tests.cache.chunks import CHUNKS, DECLARED, ITERATIONS, SIZE, TRUTH, exactly, normal, solve
from tests.cache.solvers import COARSE, drift

START, HEADING = np.random.default_rng(1).standard_normal((2, SIZE), np.float32)


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 10.0)


def connect(**options):
    options = {"tolerance": 0.1, "cost_rule": False, "memory": 1 << 26} | options
    return nearhit.connect(None, job="j", geometry={}, **options)


def share_of_hits(cache):
    stats = cache.stats()
    return stats["hits_local"] / (stats["lookups"] + stats["bypassed"])


def weak(x):
    return x / 100


def along_a_line(operator, calls=48):
    return [operator(START + np.float32(1e-3 * i) * HEADING) for i in range(calls)]


@pytest.mark.parametrize("dtype", "fdFD")
def test_over_half_of_the_calls_hit_and_the_solve_stays_on_course(dtype):
    truth = (TRUTH + (1j * TRUTH[::-1] if dtype.isupper() else 0)).astype(dtype)
    with connect() as cache:
        operator = cache.linear(normal, **DECLARED)
        x = solve(operator.many, truth=truth)
        assert share_of_hits(cache) > 0.5
        assert cache.stats()["store"]["entries"] <= 2 * CHUNKS
    assert x.dtype == dtype and drift(x, solve(exactly, truth=truth)) < 0.002


@pytest.mark.parametrize("marks", [False, True])
@pytest.mark.parametrize("way", ["one by one", "threads", "halves"])
def test_chunks_may_come_in_any_number_of_calls(way, marks):
    def many(xs):
        if way == "halves":
            return operator.many(xs[:5]) + operator.many(xs[5:], range(5, CHUNKS))
        return list((pool.map if way == "threads" else map)(operator, xs, range(CHUNKS)))

    with connect() as cache, ThreadPoolExecutor(4) as pool:
        operator = cache.linear(normal, **DECLARED)
        x = solve(many, cache.next_iteration if marks else lambda: None)
        assert share_of_hits(cache) > 0.5
    assert drift(x, solve(exactly)) < 0.002


def test_several_steps_may_lie_between_two_marks():
    with connect(iterations=20) as cache:
        operator, steps = cache.linear(normal, **DECLARED), count(1)
        solve(operator.many, lambda: next(steps) % 4 or cache.next_iteration())
        assert share_of_hits(cache) > 0.5


@pytest.mark.parametrize("locations", [range(16), range(3, 64, 4), [f"p{i}" for i in range(16)]])
def test_neighbours_take_turns_so_that_each_call_has_as_many_misses(locations):
    computed = []
    with connect() as cache:
        operator = cache.linear(lambda x, _: computed.append(i) or weak(x), **DECLARED)
        for i in range(28):
            operator.many([START + np.float32(1e-3 * i) * HEADING] * 16, locations)
    assert np.bincount(computed)[12:].tolist() == [16 // LONGEST] * 16


def test_the_errors_of_a_life_cancel(monkeypatch):
    monkeypatch.setattr("nearhit.cache.turns.lives._FULL_SHARE_UNTIL", 1048)
    with connect(iterations=range(1000, 1048)) as cache:
        results = along_a_line(cache.linear(weak, **DECLARED))
    errors = (np.array(results) - along_a_line(weak))[12:]
    assert np.linalg.norm(errors.mean(0)) < 0.01 * np.linalg.norm(errors, axis=1).mean()


def test_results_are_read_only_and_keep_their_values():
    buffer = np.empty(SIZE, np.float32)
    with connect() as cache:
        operator, copies = cache.linear(lambda x: np.divide(x, 100, out=buffer), **DECLARED), []
        results = along_a_line(lambda x: (y := operator(x), copies.append(y.copy()))[0])
        assert share_of_hits(cache) > 0.5
    assert not any(y.flags.writeable for y in results)
    np.testing.assert_array_equal(results, copies)


def test_a_function_may_overwrite_its_input():
    with connect() as cache:
        plain = along_a_line(cache.linear(weak, **DECLARED))
        in_place = along_a_line(cache.linear(lambda x: np.divide(x, 100, out=x), **DECLARED))
    np.testing.assert_array_equal(in_place, plain)


def test_inputs_in_any_memory_order_get_the_same_results():
    with connect() as cache:
        plain, operator = (cache.linear(weak, **DECLARED) for _ in range(2))
        turned = along_a_line(lambda x: operator(np.asfortranarray(x.reshape(32, -1))).ravel())
        np.testing.assert_array_equal(turned, along_a_line(plain))


@pytest.mark.parametrize("tolerance", [0.1, 0.003, 0.001, 0])
def test_no_result_is_for_an_input_outside_the_tolerance(tolerance):
    with connect(tolerance=tolerance) as cache:
        results = along_a_line(cache.linear(weak, **DECLARED))
        assert bool(share_of_hits(cache)) == bool(cache.stats()["lookups"]) == bool(tolerance)
    assert max(map(drift, results, along_a_line(weak))) <= tolerance


def test_the_tolerance_is_a_share_of_the_whole_calls_norm(monkeypatch):
    """Also where only its one large input uses the cache."""
    monkeypatch.setattr(Places, "follows", lambda _, place, *__: place.course.turn == 0)
    with connect(tolerance=0.004) as cache:
        operator = cache.linear(lambda x, _: weak(x), **DECLARED)
        results = along_a_line(lambda x: operator.many([x, *[0 * x] * 15])[0])
        assert cache.stats()["hits_local"]
    assert max(map(drift, results, along_a_line(weak))) <= 0.004 / 4


@pytest.mark.parametrize("jump", [3, 0.01, -0.002, np.nan, np.inf])
@pytest.mark.parametrize("at", range(12, 12 + LONGEST))
@pytest.mark.filterwarnings("error")
def test_an_input_that_leaves_its_path_gets_its_exact_result(jump, at):
    with connect() as cache:
        along_a_line(operator := cache.linear(weak, **DECLARED), at)
        x = START + np.float32(1e-3 * at + jump) * HEADING
        np.testing.assert_array_equal(operator(x), weak(x))
        assert max(map(drift, along_a_line(operator), along_a_line(weak))) < 0.002


@pytest.mark.parametrize("change", [lambda x: x.astype(float), lambda x: x.reshape(2, -1)])
def test_an_input_of_another_type_or_shape_gets_its_exact_result(change):
    with connect() as cache:
        along_a_line(operator := cache.linear(weak, **DECLARED), 13)
        x = change(START + np.float32(0.013) * HEADING)
        np.testing.assert_array_equal(operator(x), weak(x), strict=True)


def test_damaged_results_and_inputs_are_never_used():
    def damage():
        np.frombuffer(cache._context.store._own_entries.arena.memory, np.uint8)[
            3 : 1 << 20 : 2000
        ] ^= 64

    with connect() as cache:
        x = solve(cache.linear(normal, **DECLARED).many, damage)
        assert share_of_hits(cache) == 0
    np.testing.assert_array_equal(x, solve(exactly))


def test_a_late_result_is_a_miss(monkeypatch):
    with connect() as cache:
        along_a_line(operator := cache.linear(weak, **DECLARED), 13)
        hits = cache.stats()["hits_local"]
        monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 0.0)
        np.testing.assert_array_equal(operator(x := START + np.float32(0.013) * HEADING), weak(x))
        assert cache.stats()["hits_local"] == hits and cache.stats()["late"] == 1


@pytest.mark.parametrize("storing", [0.006, [0.001] * 6 + [0.006] * 99], ids=["always", "suddenly"])
def test_no_hit_is_late_for_storing_its_input(storing, monkeypatch):
    """On a clock that only the function and the storing of inputs move."""
    clock, put, seconds = [0.0], OperatorEntries.put, iter(np.broadcast_to(storing, 105))

    def slow_put(entries, scope, key, y, metadata):
        clock[0] += next(seconds) if y.std() > 0.1 else 0
        return put(entries, scope, key, y, metadata)

    def timed(x):
        hits, began = cache.stats()["hits_local"], clock[0]
        operator(x)
        return (clock[0] - began) * (cache.stats()["hits_local"] - hits)

    monkeypatch.setattr(time, "monotonic", lambda: clock[0])
    monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 0.005)
    monkeypatch.setattr(OperatorEntries, "put", slow_put)
    with connect() as cache:
        operator = cache.linear(weak, **DECLARED)
        assert max(along_a_line(timed, 80)) < 0.005
        assert share_of_hits(cache) > 0.35


def test_a_location_whose_results_keep_getting_lost_seldom_aims_ahead(monkeypatch):
    with connect() as cache:
        operator, put = cache.linear(weak, **DECLARED), OperatorEntries.put

        def only_inputs(entries, scope, key, y, metadata):
            return put(entries, scope, key, y, metadata) if y.std() > 0.1 else None

        along_a_line(operator, 9)
        monkeypatch.setattr(OperatorEntries, "put", only_inputs)
        inputs = [START + np.float32(1e-3 * i) * HEADING for i in range(9, 80)]
        assert sum(not np.array_equal(operator(x), weak(x)) for x in inputs) < 10


def test_after_an_error_in_the_function_no_old_result_passes_for_the_new():
    failures = []

    def failing(x):
        return 1 // 0 if failures and failures.pop() else weak(x)

    def persistent(x):
        failures.append(next(calls) in range(12, 12 + LONGEST))
        try:
            return operator(x)
        except ZeroDivisionError:
            return weak(x)

    with connect() as cache:
        operator, calls = cache.linear(failing, **DECLARED), count()
        assert max(map(drift, along_a_line(persistent), along_a_line(weak))) < 0.0035


@pytest.mark.parametrize("memory", [0, 1 << 16, 1 << 18])
def test_too_little_memory_costs_only_hits(memory):
    with connect(memory=memory) as cache:
        assert drift(solve(cache.linear(normal, **DECLARED).many), solve(exactly)) < 0.002


def test_locations_that_have_left_give_their_memory_back():
    with connect() as cache:
        operator = cache.linear(lambda x, _: weak(x), **DECLARED)
        for i in range(20):
            operator.many([START] * 50, range(50 * i, 50 * i + 50))
            cache.next_iteration()
        assert cache.stats()["store"]["entries"] <= 50 * (LONGEST + 1)


@pytest.mark.parametrize(
    ("wrong", "said"),
    [
        *(({"step": each}, "step must be") for each in (0, -1, np.nan, None, np.ones(3), "1")),
        *(({"detail": each}, "detail must be") for each in (0, None, np.inf)),
        ({"momentum": 0.9}, "True or False"),
        ({"spread": 0}, "spread must be"),
    ],
)
def test_a_bad_declaration_is_refused_by_name(wrong, said):
    with connect() as cache, pytest.raises(nearhit.NearhitError, match=said):
        cache.linear(weak, **DECLARED | wrong)


@pytest.mark.parametrize(
    ("function", "x", "said"),
    [
        (weak, [1.0], "takes NumPy arrays"),
        (weak, np.arange(3), "takes NumPy arrays"),
        (np.diff, START, "like its input"),
        (np.fft.fft, START, "like its input"),
        (list, START, "like its input"),
    ],
)
def test_unfit_inputs_and_results_are_refused(function, x, said):
    with connect() as cache, pytest.raises(nearhit.NearhitError, match=said):
        cache.linear(function, **DECLARED)(x)


@pytest.mark.parametrize(("useful", "cost"), [(0, 0.02), (0, 0.1), (0, 0.5), (1, 0.02), (1, 0.1)])
@pytest.mark.parametrize("told", [False, True])
def test_it_gains_or_steps_aside(useful, cost, told, monkeypatch):
    """On a clock that only the function and the keys move. A miss makes two keys."""
    clock, random = [0.0], np.random.default_rng(2)

    def taking(seconds, function):
        def call(*arguments):
            clock[0] += seconds
            return function(*arguments)

        return call

    monkeypatch.setattr(time, "monotonic", lambda: clock[0])
    monkeypatch.setattr(Sketch, "of", taking(0.01 * cost / 2, Sketch.of))
    with connect(cost_rule=True, iterations=ITERATIONS if told else None) as cache:
        many = cache.linear(taking(0.01, normal), **DECLARED).many
        solve(lambda xs: many(xs if useful else random.standard_normal(xs.shape, np.float32)))
        (stats,) = cache.stats()["operators"].values()
    assert clock[0] < 0.01 * CHUNKS * ITERATIONS * (
        (0.65 if told or cost < 0.1 else 0.75) if useful else 1.04
    )
    assert useful or "fresh direction" in stats["stepped_aside"]


def test_a_wait_for_a_core_does_not_make_a_cheap_function_seem_dear(monkeypatch):
    """Each look at the clock takes 0.1 ms. The function takes nothing, but waits for 30 ms."""
    ticks, waits = count(), []

    def crowded(x, location):
        waits.append(0.03)
        return normal(x, location)

    monkeypatch.setattr(time, "monotonic", lambda: next(ticks) * 1e-4 + 0.03 * len(waits))
    monkeypatch.setattr("nearhit.cache.local.clock.waited_for_a_core", lambda: 0.03 * len(waits))
    with connect(cost_rule=True, iterations=ITERATIONS) as cache:
        solve(cache.linear(crowded, **DECLARED).many)
        assert cache.stats()["lookups"] == 0


def test_hits_are_found_after_a_start_that_had_no_hope(monkeypatch):
    """Each look at the clock takes 0.1 ms, and the function 10 ms."""
    ticks, random = count(), np.random.default_rng(3)

    def timed(x, _):
        for _ in range(100):
            next(ticks)
        return weak(x)

    monkeypatch.setattr(time, "monotonic", lambda: next(ticks) * 1e-4)
    with connect(cost_rule=True, iterations=ITERATIONS) as cache:
        many = cache.linear(timed, **DECLARED).many
        for _ in range(20):
            many(random.standard_normal((32, SIZE), np.float32))
        assert cache.stats()["lookups"] < 0.25 * 20 * 32
        along_a_line(lambda x: many([x] * 32), 60)
        assert share_of_hits(cache) > 0.3


@pytest.mark.parametrize(
    ("told", "seconds", "said"),
    [
        ({"step": 30}, 1, "the step times"),
        ({"step": 0.1}, 1, "under a longer step"),
        ({"momentum": True}, 1, "need the number of `iterations=`"),
        ({"detail": 1e-4}, 1, "times too fast"),
        ({}, 0, "less time"),
    ],
)
def test_one_warning_says_what_kept_it_from_hitting(told, seconds, said, monkeypatch, caplog):
    """Each look at the clock takes 5 ms."""
    ticks = count()

    def timed(x, location):
        for _ in range(100 * seconds):
            next(ticks)
        return normal(x, location)

    monkeypatch.setattr(time, "monotonic", lambda: next(ticks) * 5e-3 * seconds)
    with connect(cost_rule=True) as cache:
        solve(cache.linear(timed, **DECLARED | told).many)
        cache.close()
    (warning,) = caplog.messages
    assert said in warning


def test_a_warning_says_why_a_path_that_rang_early_had_few_hits(caplog):
    with connect(iterations=ITERATIONS) as cache:
        operator = cache.linear(weak, **DECLARED | {"momentum": True})
        for i in range(ITERATIONS):
            operator(START + np.float32(1e-3 * (i + 0.4 * (16 < i < 22) * (i % 2))) * HEADING)
        assert cache.stats()["lookups"] > 0
    (warning,) = caplog.messages
    assert "the path rings" in warning


def test_a_first_guess_that_is_far_too_large_stays_on_course():
    """While it fades, the lives' relative errors add up."""
    random = np.random.default_rng(0)
    gains = np.float32(0.05) * (1 + random.random((8, 1024), np.float32) / 5)
    gains[0] = random.uniform(0.3, 1, 1024)
    truth, start = random.random((2, 8, 1024), np.float32)

    def descend(many):
        x = 1000 * start
        for _ in range(125):
            x = x - (np.array(many(x)) - gains * truth)
        return x

    with connect(iterations=125) as cache:
        told = {"step": 1, "momentum": False, "detail": 1000, "spread": 1}
        x = descend(cache.linear(lambda x, p: gains[p] * x, **told).many)
        assert cache.stats()["hits_local"] > 0
    assert drift(x, descend(lambda x: gains * x)) < 0.01


def test_empty_chunks_and_empty_calls_pass():
    with connect() as cache:
        operator = cache.linear(lambda x, _: weak(x), **DECLARED)
        along_a_line(lambda x: operator.many([x, x[:0]]) + operator.many([]))
        assert share_of_hits(cache) > 0.5


@pytest.mark.parametrize("cut", planned.CUTS)
@pytest.mark.parametrize("solver", ["FISTA", "ISTA"])
def test_features_at_the_worst_spots_of_a_light_half_keep_their_contrast(cut, solver):
    problem = details.Setting("light half", cut, 30, 1, "halo", solver, "positive", iterations=120)
    solve = planned.Solve(planned.Setting(problem, strength=0.3))
    first = solve.outcome()
    solve.aim()
    assert first.on_course and solve.outcome().on_course, first
    assert first.hits or cut == "spectrum" or solver == "FISTA"


def test_a_coarse_detail_spoils_a_light_slice_that_its_own_detail_keeps():
    solve = planned.Solve(
        planned.Setting(details.Setting(ratio=1000, solver="ISTA", prior="positive"))
    )
    coarse = solve.outcome(COARSE)
    assert COARSE * coarse.contrast > 0.1 * solve.detail and coarse.drift < 0.01
    assert solve.outcome().on_course


@pytest.mark.parametrize("seed", [227, 1140, 1193, 1518, 1566])  # the worst under higher limits
def test_a_dense_slice_beside_a_bound_keeps_the_detail(seed):
    assert (outcome := planned.measure(planned.Setting.drawn(seed), aim=seed == 227)).on_course, (
        outcome
    )


@pytest.mark.parametrize("lie", ["step", "momentum"])
def test_a_false_declaration_ends_on_course_or_in_an_error(lie):
    outcomes = [planned.measure(planned.Setting.drawn(seed, lie)) for seed in range(12)]
    assert all(each.on_course or each.refused for each in outcomes), outcomes


@pytest.mark.parametrize(
    ("told", "momentum"), [({"step": 0.02}, False), ({}, True), ({"momentum": True}, True)]
)
def test_without_its_length_momentum_or_a_longer_step_gets_exact_results(told, momentum):
    with connect() as cache:
        x = solve(cache.linear(normal, **DECLARED | told).many, momentum=momentum)
    np.testing.assert_array_equal(x, solve(exactly, momentum=momentum))


@pytest.mark.parametrize("detail", [0.003, 0.03, 3])
@pytest.mark.parametrize("grows_at", [12, 50])
def test_a_step_that_grows_fiftyfold_after_the_opening_keeps_the_detail(grows_at, detail):
    def solved(many):
        x, data = 0 * TRUTH, np.array(exactly(TRUTH))
        for i in range(ITERATIONS):
            x = x - (0.02 if i < grows_at else 1) * (many(x) - data)
        return x

    with connect() as cache:
        x = solved(cache.linear(normal, **DECLARED | {"detail": detail, "step": 0.02}).many)
        assert share_of_hits(cache) > 0.3 or detail < 1
    assert drift(x, exact := solved(exactly)) < 0.01 and np.abs(x - exact).max() < 0.1 * detail


def test_a_fista_that_announces_its_length_hits_and_stays_on_course():
    with connect(iterations=ITERATIONS) as cache:
        x = solve(cache.linear(normal, **DECLARED | {"momentum": True}).many, momentum=True)
        assert share_of_hits(cache) > 0.3
    assert drift(x, solve(exactly, momentum=True)) < 0.002


def test_a_fista_under_a_tolerance_of_zero_gets_no_warning_about_hits(caplog):
    with connect(tolerance=0) as cache:
        solve(cache.linear(normal, **DECLARED | {"momentum": True}).many, momentum=True)
    assert not caplog.messages
