"""The policy decides alike for one location in plain numbers and for many in arrays."""

import itertools
import math
from dataclasses import replace

import numpy as np
import pytest

from nearhit.cache.policy.each import MANY, ONE
from nearhit.cache.policy.gates import (
    CAUTIOUS,
    CHECKED,
    compare_results,
    fit_blends,
    inner_products,
)
from nearhit.cache.policy.reuse import ReusePolicy
from nearhit.cache.policy.solver_path import SolverPath

WIDE = replace(CHECKED, step=30.0, gain=30.0)  # so that one entry alone can hit often
AWKWARD = (0.0, -0.0, 1.0, -2.5, 1e-300, 1e300, math.inf, -math.inf, math.nan)


@pytest.mark.parametrize("name", ["maximum", "fmin", "fmax", "ratio"])
def test_plain_numbers_behave_as_arrays_do(name):
    pairs = list(itertools.product(AWKWARD, repeat=2))
    expected = getattr(MANY, name)(*np.array(pairs).T)
    np.testing.assert_array_equal([getattr(ONE, name)(*pair) for pair in pairs], expected)


def decisions(gates, linear, locations):
    """Of a solver that settles along a curve, through an operator that halves its input."""
    random = np.random.default_rng(4)
    base, first, second = random.standard_normal((3, 64))
    policy, path = ReusePolicy(gates, range(400)), SolverPath(locations)
    stored, made = np.zeros((gates.depth, 64), np.float32), []
    shaped = (lambda value: value) if locations is None else (lambda value: np.array([value]))
    for done in range(400):
        key = np.float32(base + (1 - 0.97**done) * first + (1 - 0.95**done) * second)
        fit = fit_blends(inner_products(shaped(key), shaped(stored)), 0.5, linear)
        decision = policy.decide(path, done, path.follow(shaped(key)), math.inf, fit)
        made.append((bool(np.any(decision.reuse)), bool(np.any(decision.audited))))
        if not made[-1][0]:
            squares = compare_results(shaped(key / 2), shaped(stored / 2), fit.weights, fit.nearest)
            policy.learn(decision, shaped(0), squares)
            stored = np.array([key, *stored[:-1]])
    return made


@pytest.mark.parametrize(("gates", "linear"), [(WIDE, False), (CHECKED, True), (CAUTIOUS, True)])
@pytest.mark.usefixtures("no_faint_part")
def test_one_location_is_decided_as_an_array_of_one(gates, linear):
    made = decisions(gates, linear, None)
    assert made == decisions(gates, linear, 1)
    assert set(made) == {(True, False), (False, False), (False, True)}
