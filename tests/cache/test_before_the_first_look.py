"""What happens between a caller's look at the clock and the lookup's first."""

import sys
import time

import numpy as np
import pytest

import nearhit


@pytest.mark.xfail(
    raises=AssertionError,
    strict=True,
    reason="the lookup can't see time that passed before it began",
)
def test_a_lookup_that_loses_the_interpreter_as_it_is_entered_is_a_miss():
    x = np.ones(64, np.float32)

    def another_thread_runs(*_):
        sys.setprofile(None)
        time.sleep(0.01)

    with nearhit.connect(None, job="j", geometry={}, tolerance=0.1) as cache:
        operator, results = cache.operator("f", solver="unchecked"), []
        operator.put(x, 2 * x)
        for _ in range(20):  # on a busy machine, some are misses anyway
            sys.setprofile(another_thread_runs)
            results.append(operator.lookup(x))
    assert all(result is None for result in results)
