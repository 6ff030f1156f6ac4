"""What a call that bypasses the cache still costs, counted in Python's instructions."""

import sys

import numpy as np
import pytest

import nearhit

INSTRUCTION = 5e-9  # seconds. With warm processor caches, 293 of the cache's took 1.8 µs.
TOO_SHORT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="stepping aside takes about 300 instructions"
)


def instructions(call):
    events = []

    def trace(frame, event, argument):
        frame.f_trace_opcodes = True
        events.append(event)
        return trace

    before, sys._getframe().f_trace_opcodes = sys.gettrace(), True  # Python 3.12 needs that first
    sys.settrace(trace)
    try:
        call()
    finally:
        sys.settrace(before)
    return events.count("opcode")


@pytest.mark.parametrize("seconds", [2e-4, pytest.param(1e-5, marks=TOO_SHORT)])
def test_a_call_that_bypasses_takes_at_most_a_twentieth_longer(seconds):
    with nearhit.connect(None, job="j", geometry={}, tolerance=0.1) as cache:
        wrapped, x = (operator := cache.operator("f")).wrap(lambda x: 2 * x), np.ones(600)
        cache.next_iteration()
        operator._driver.admission._starts = 0  # as when no further trial can be afforded
        count = instructions(lambda: wrapped(x, location=0))
        assert cache.stats()["bypassed"] == 1
    assert 0 < count * INSTRUCTION <= 0.05 * seconds
