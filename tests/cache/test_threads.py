"""Threads that share an operator. The interpreter is made to switch between them very often."""

import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import nearhit
from nearhit.cache.context import Context
from nearhit.cache.policy.counts import Counts
from nearhit.cache.solve.admission import Admission
from nearhit.cache.store import EntryStore
from tests.cache.solvers import COARSE

STEADY = {"solver": "fixed-step", "detail": COARSE}


@pytest.fixture
def restless():
    interval = sys.getswitchinterval()
    sys.setswitchinterval(1e-6)
    yield
    sys.setswitchinterval(interval)


@pytest.mark.parametrize("marked", [False, True])
@pytest.mark.parametrize("way", ["wrap", "lookup"])
@pytest.mark.parametrize("locations", [0, 2])
def test_calls_from_many_threads_get_their_own_results(restless, way, marked, locations):
    start, heading = np.random.default_rng(0).standard_normal((2, 32, 256))

    def call(p):
        x, location = start[p] + 1e-3 * i * heading[p], p % locations if locations else None
        if way == "wrap":
            y = wrapped(x, location=location)
        elif (y := op.lookup(x, location)) is None:
            op.put(x, y := 2 * x, location)
        assert np.linalg.norm(y - 2 * x) <= 0.1 * np.linalg.norm(2 * x)

    cache = nearhit.connect(None, job="j", geometry={}, tolerance=0.1, cost_rule=False)
    with cache, ThreadPoolExecutor(16) as pool:
        op = cache.operator("f", linear=True, **STEADY)
        wrapped = op.wrap(lambda x: 2 * x)
        for i in range(25):  # noqa: B007
            list(pool.map(call, range(32)))
            if marked:
                cache.next_iteration()


def test_a_round_ends_once_although_two_threads_see_its_end():
    class Contested:
        """A lock that another caller always gets first."""

        def __enter__(self):
            admission.lock = threading.Lock()
            admission.admit(("b",), False)

        def __exit__(self, *_):
            pass

    context = Context(EntryStore(None, "j"), b"", 0.1, None, None, None, True)
    admission = Admission(context, Counts(), threading.Lock(), [].append, [].append)
    for site in "ab":
        admission.admit((site,), False)
    admission.lock = Contested()
    admission.admit(("a",), False)
    assert (admission.round, admission.calls) == (1, 2)
