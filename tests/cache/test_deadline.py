"""Promise 3: wherever a call is held up, it is not a hit."""

import _thread
import inspect
import signal
import sys
import time
import weakref
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import count
from operator import call as invoke

import numpy as np
import pytest

import nearhit
from nearhit.cache.keys.key import Sketch
from nearhit.cache.local.entry import DEADLINE, PIECE
from nearhit.cache.operator_entries import HANDING_OVER

X = np.linspace(1, 2, 600)
ONE_MORE = 1e-6


@pytest.fixture
def clock(monkeypatch):
    """Stands still until it is set. Like the real one, it is read by a built-in function."""
    now = np.zeros(())
    monkeypatch.setattr(time, "monotonic", now.item)
    return now


@pytest.fixture
def cache():
    with nearhit.connect(None, job="j", geometry={}, tolerance=0.01, cost_rule=False) as made:
        yield made


def held_up(call, clock, point, seconds=DEADLINE + ONE_MORE):
    """`call()`, with a pause at one of the points where Python may run another thread or collect.

    Those are the starts of functions and both ends of built-in ones. Returns the result, whether
    the point was reached, and the points that came before the clock was first read.
    """
    points, early = [], []

    def watch(frame, event, argument):
        if event == "return" or frame.f_code is held_up.__code__:
            return
        if points or (event == "c_return" and argument == time.monotonic):
            points.append(event)
            if len(points) == point + 1:
                clock[...] += seconds
        else:
            early.append(event)

    sys.setprofile(watch)
    try:
        result = call()
    finally:
        sys.setprofile(None)
    return result, len(points) > point, early


def double(x, out=None):
    return np.multiply(x, 2, out=out)


def stored(operator, method, x, **options):
    operator.put(X, 2 * X)
    return partial(getattr(operator, method), x, **options)


def wrapped(operator, copy=True, out=None):
    function, x = operator.wrap(double, copy), X.copy()
    options = {"out": np.empty_like(x) if out == "apart" else x} if out else {}
    function(x, **options)
    x[:] = X
    return partial(function, x, **options)


PATHS = {
    "lookup": partial(stored, method="lookup", x=X),
    "lookup without a copy": partial(stored, method="lookup", x=X, copy=False),
    "lookup_many": partial(stored, method="lookup_many", x=[X]),
    "lookup_many without a copy": partial(stored, method="lookup_many", x=[X], copy=False),
    "wrap": wrapped,
    "wrap without a copy": partial(wrapped, copy=False),
    "wrap into out": partial(wrapped, out="apart"),
    "wrap in place": partial(wrapped, out="input"),
}


@pytest.mark.parametrize("told_of_iterations", [False, True])
@pytest.mark.parametrize("path", PATHS)
def test_a_pause_at_any_point_makes_a_miss(cache, clock, path, told_of_iterations):
    """Nothing comes before the first look at the clock, or after the last."""
    for point in count():
        operator = cache.operator(f"f{point}")
        if told_of_iterations:  # then `wrap` repeats its last answer
            operator.wrap(double)
            operator.next_iteration()
        result, paused, early = held_up(PATHS[path](operator), clock, point)
        assert early == ["call", "c_call"]
        counts = operator.stats()
        assert counts["hits_local"] == (not paused), point
        if paused and path.startswith("lookup"):
            assert result in (None, [None])
        else:
            np.testing.assert_array_equal(np.ravel(result), 2 * X)
        if not paused:
            break
        assert counts.get("seconds_saved", 0) <= 0
    totals = cache.stats()
    assert point > 20
    assert (totals["hits_local"], totals["store"]["hits_local"], totals["late"]) == (1, 1, point)


@pytest.mark.parametrize(("over", "hit"), [(-ONE_MORE, True), (ONE_MORE, False)])
def test_a_large_result_gets_no_more_time(cache, clock, monkeypatch, over, hit):
    operator = cache.operator("f")
    operator.put(X, np.zeros(2 * PIECE, np.uint8))
    ready = DEADLINE - HANDING_OVER + over
    own = operator.context.store._own_entries
    monkeypatch.setattr(own, "note_hits", lambda _: clock.fill(ready))
    assert (operator.lookup(X) is not None) == hit


@pytest.mark.parametrize("path", PATHS)
def test_a_result_with_no_time_left_for_returning_it_is_a_miss(cache, clock, path):
    operator = cache.operator("f")
    held_up(PATHS[path](operator), clock, 0, DEADLINE - 100 * ONE_MORE)
    assert operator.stats()["hits_local"] == 0


@pytest.mark.parametrize("seconds", [0, 2 * DEADLINE])
@pytest.mark.parametrize("path", PATHS)
def test_a_lookup_that_loses_the_interpreter_as_it_is_entered_is_a_miss(
    cache, clock, path, seconds
):
    """A signal stands for another thread's request, since Python serves both at the same points."""
    operator = cache.operator("f")
    steps = [partial(_thread.interrupt_main, signal.SIGUSR1), PATHS[path](operator)]
    before = signal.signal(signal.SIGUSR1, lambda *_: clock.fill(seconds))
    try:
        list(map(invoke, steps))  # no Python runs between the two
    finally:
        signal.signal(signal.SIGUSR1, before)
    assert operator.stats()["hits_local"] == (not seconds)


@pytest.mark.parametrize("seconds", [0, 2 * DEADLINE])
@pytest.mark.parametrize("gated", [False, True])
def test_the_time_for_freeing_an_input_counts(cache, clock, gated, seconds):
    def slow_to_free():
        weakref.finalize(x := X.copy(), np.add, clock, seconds, clock)
        return x

    operator = cache.operator("f")
    if gated:
        operator.next_iteration()
    operator.put(X, 2 * X)
    one, (many,) = operator.lookup(slow_to_free()), operator.lookup_many([slow_to_free()])
    assert (one is None) == (many is None) == bool(seconds)


def test_a_timed_call_shows_only_its_public_parameters(cache):
    operator = cache.operator("f")
    assert [*inspect.signature(operator.lookup).parameters] == ["x", "location", "scale", "copy"]
    assert [*inspect.signature(operator.wrap(double)).parameters] == ["args", "kwargs"]
    assert operator.lookup_many.__doc__.startswith("`lookup` for many inputs")


def test_another_threads_lookup_does_not_restart_the_clock(cache, clock):
    def meanwhile(*_):
        clock.fill(2 * DEADLINE)
        with ThreadPoolExecutor() as pool:
            assert pool.submit(look_up).result() is not None

    look_up = PATHS["lookup"](cache.operator("f"))
    before = signal.signal(signal.SIGUSR1, meanwhile)
    try:
        _, result = map(invoke, [partial(_thread.interrupt_main, signal.SIGUSR1), look_up])
    finally:
        signal.signal(signal.SIGUSR1, before)
    assert result is None


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the kernel may take the core after the last look"
)
def test_a_lookup_that_loses_its_core_as_it_returns_is_a_miss(cache, clock):
    def lose_core(frame, event, argument):
        if event == "return" and frame.f_code is look_up.func.__code__:
            clock.fill(2 * DEADLINE)

    look_up = PATHS["lookup"](cache.operator("f"))
    sys.setprofile(lose_core)
    try:
        result = look_up()
    finally:
        sys.setprofile(None)
    assert result is None or time.monotonic() <= DEADLINE


@pytest.mark.parametrize("size", [1 << 20, 128 << 20])
def test_a_miss_is_prompt_too(cache, clock, monkeypatch, size):
    """On a clock that only keying moves, at 15 GB/s."""

    def keyed(sketch, x):
        clock[...] += x.nbytes / 15e9
        return of(sketch, x)

    of = Sketch.of
    monkeypatch.setattr(Sketch, "of", keyed)
    assert cache.operator("f").lookup(np.ones(size // 8)) is None
    assert time.monotonic() <= DEADLINE and (time.monotonic() > 0) == (size < 1 << 26)


def test_misses_become_prompt_on_a_machine_that_keys_slowly(cache, clock, monkeypatch):
    def keyed(sketch, x):
        clock[...] += x.nbytes / 2e9
        return of(sketch, x)

    of, operator, x = Sketch.of, cache.operator("f"), np.ones(2 << 20)
    monkeypatch.setattr(Sketch, "of", keyed)
    monkeypatch.setattr(time, "thread_time", clock.item)
    times = [time.monotonic() for _ in range(20) if operator.lookup(x) is None]
    assert times[0] > DEADLINE and times[-1] == times[10]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing can end a wait for a core")
def test_so_is_one_that_loses_its_core(cache, clock):
    result, _, _ = held_up(partial(cache.operator("f").lookup, X), clock, 5, 2 * DEADLINE)
    assert result is None and time.monotonic() <= DEADLINE
