"""Locations that are equal in Python, but that a function can tell apart."""

from typing import NamedTuple

import numpy as np
import pytest

import nearhit
from nearhit.cache import operator_entries


class Tile(NamedTuple):
    row: object


APART = [
    (2, 2.0),
    (1, True),
    (0.0, -0.0),
    (2.0, 2 + 0j),
    ((1, 2), (1.0, 2)),
    (np.float32(0.5), np.float64(0.5)),
    (0.5, np.float64(0.5)),
    (Tile(1), Tile(1.0)),
    (Tile(1), (1,)),
]
X = np.arange(1.0, 1001.0)


@pytest.fixture(params=[None, 10], ids=["no solve", "solve"])
def cache(request, monkeypatch):
    monkeypatch.setattr(operator_entries, "DEADLINE", 60.0)
    options = {"tolerance": 0.1, "iterations": request.param, "cost_rule": False}
    with nearhit.connect(None, job="types", geometry={}, **options) as cache:
        yield cache


@pytest.mark.parametrize("pair", [*APART, (2, np.int64(2)), ((np.uint8(2),), (2,))], ids=repr)
@pytest.mark.parametrize("x", [X, X.astype(np.uint8)], ids=["floats", "counts"])
def test_a_wrapped_function_is_called_for_each_type_of_its_location(cache, pair, x):
    calls = []

    def numbered(x, location):
        calls.append(repr(location))
        return x * 1.0 + len(calls)

    wrapped = cache.operator("numbered").wrap(numbered)
    results = [wrapped(x, location=location)[0] - x[0] for location in pair * 2]
    assert calls == list(map(repr, pair)) and results == [1, 2, 1, 2]


@pytest.mark.parametrize("pair", APART, ids=repr)
@pytest.mark.parametrize("solver", [None, "unchecked"])
def test_lookups_keep_them_apart(cache, pair, solver):
    operator, (one, other) = cache.operator("any", solver=solver), pair
    assert operator.put(X, 2 * X, location=one)
    assert operator.lookup(X, location=other) is None
    found = operator.lookup_many(np.stack([X, X]), pair)
    assert np.array_equal(found[0], 2 * X) and found[1] is None


def test_numpys_integers_name_the_locations_of_pythons(cache):
    operator = cache.operator("any")
    assert operator.put(X, 2 * X, location=(2, "left"))
    assert np.array_equal(operator.lookup(X, location=(np.int32(2), np.str_("left"))), 2 * X)
