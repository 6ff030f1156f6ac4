"""What the cache costs very short calls and solves, in Python's instructions or on a set clock."""

import sys
import time

import numpy as np
import pytest

import nearhit
from nearhit.cache.keys.key import Sketch
from tests.cache.solvers import COARSE

INSTRUCTION = 5e-9  # seconds. With warm processor caches, 293 of the cache's took 1.8 µs.
TOO_SHORT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="stepping aside takes about 300 instructions"
)
TRIALS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="trials may lose 20 ms")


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


@pytest.mark.parametrize("iterations", [1000, pytest.param(40, marks=TRIALS)])
def test_a_solve_without_hits_takes_at_most_a_twentieth_longer(monkeypatch, iterations):
    """On a clock by which a computation takes 2 ms, and a key 0.5 ms."""
    now, rng = [0.0], np.random.default_rng(0)

    def computed(x):
        now[0] += 0.002
        return 2 * x

    def keyed(*arguments):
        now[0] += 0.0005
        return encode(*arguments)

    encode = Sketch.encode
    monkeypatch.setattr(Sketch, "encode", keyed)
    monkeypatch.setattr(time, "perf_counter", lambda: now[0])
    with nearhit.connect(None, job="j", geometry={}, tolerance=0.1, iterations=iterations) as cache:
        wrapped = cache.operator("f", linear=True, solver="fixed-step", detail=COARSE).wrap(
            computed
        )
        for _ in range(iterations):
            wrapped(rng.random(600), location=0)
            cache.next_iteration()
    assert now[0] <= 1.05 * 0.002 * iterations
