"""What happens between a caller's looks at the clock and the lookup's first and last."""

import _thread
import signal
import time
import weakref
from functools import partial
from operator import call

import numpy as np
import pytest

from nearhit.cache.local.entry import DEADLINE
from tests.cache.test_deadline import PATHS, X, cache, clock

__all__ = ["cache", "clock"]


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
        list(map(call, steps))  # no Python runs between the two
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
