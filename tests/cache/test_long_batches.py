"""A `lookup_many` that runs out of time keeps the hits that it has. Only work moves the clock."""

import time

import numpy as np
import pytest

import nearhit
from nearhit.cache import operator_entries
from nearhit.cache.native import _copy, _key
from nearhit.cache.solve.inputs import RawInput
from tests.cache.solvers import declared_as

BATCHES = {  # their length, and the sizes that the inputs and the results take turns at
    "many results of 512 KB": (60, [2048], [1 << 17]),
    "a few of 4 MB": (6, [2048], [1 << 20]),
    "a huge result among small ones": (4, [2048], [16, 1 << 22]),
    "a huge input among small ones": (2, [2048, 1 << 23], [16]),
    "thousands of alike inputs": (2000, [64], [16]),
    "thousands of ragged inputs": (2000, [64, 65], [16]),
}


@pytest.fixture(autouse=True)
def _working_clock(monkeypatch):
    def charge(owner, name, seconds):
        def slow(*arguments, work=getattr(owner, name)):  # noqa: B008
            now[...] += seconds(*arguments)
            return work(*arguments)

        monkeypatch.setattr(owner, name, slow)

    def copying(_, __, sources, *rest):
        start, stop = (each for each in rest if type(each) is int)
        return 1e-5 + (min(stop, sources[0][0].size) - start) / 2e9

    now = np.zeros(())
    monkeypatch.setattr(time, "monotonic", now.item)
    charge(_copy, "run", copying)
    charge(_key, "fold_whole", lambda x, *_: 2e-5 + x.nbytes / 5e9)
    charge(RawInput, "of", lambda *_: 3e-6)
    charge(operator_entries, "digest", lambda *_: 1e-5)


@pytest.mark.parametrize("batch", BATCHES)
@pytest.mark.parametrize(("solver", "iterations"), [("unchecked", None), (None, None), (None, 9)])
def test_only_the_inputs_for_which_no_time_is_left_miss(batch, solver, iterations):
    (count, inputs, results), random = BATCHES[batch], np.random.default_rng(0)
    options = {"tolerance": 0.1, "iterations": iterations, "cost_rule": False}
    with nearhit.connect(None, job="j", geometry={}, **options) as cache:
        operator = cache.operator("f", **declared_as(solver))
        xs = [random.random(inputs[i % len(inputs)], "f") for i in range(count)]
        for i, x in enumerate(xs):
            assert operator.put(x, np.full(results[i % len(results)], i, "f"), location=i)
        began = time.monotonic()
        found = operator.lookup_many(xs, range(count))
        assert time.monotonic() - began < 0.005
        hits = [i for i, y in enumerate(found) if y is not None]
        assert 0 < len(hits) < len(found) == count and all(np.all(found[i] == i) for i in hits)
        stats = cache.stats()
        assert (stats["hits_local"], stats["lookups"] + stats["bypassed"]) == (len(hits), count)


@pytest.mark.parametrize("solver", [None, "fixed-step"])
def test_a_batch_of_misses_in_a_solve_ends_in_time_too(solver):
    options = {"tolerance": 0.1, "iterations": 9, "cost_rule": False}
    with nearhit.connect(None, job="j", geometry={}, **options) as cache:
        operator = cache.operator("f", linear=True, **declared_as(solver))
        xs = list(np.random.default_rng(0).random((60, 1 << 18), "f"))
        assert operator.lookup_many(xs, range(60)) == [None] * 60
        assert time.monotonic() < 0.005
        stored = [operator.put(x, x[:9], location=i) for i, x in enumerate(xs)]
        assert stored[0] and stored[-1] == (solver is None)  # gates must have seen an input
