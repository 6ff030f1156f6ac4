"""A function sees, and its caller gets, what they would without the cache."""

import os
import warnings
from itertools import count

import numpy as np
import pytest

import nearhit
from nearhit.cache.values import axis_order

CHUNKS, STEPS = 3, 28
DECLARED = {"step": 1, "momentum": False, "detail": 10}
TOLERANCE = 0.05


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    for module in ("operator_entries", "split.stream"):
        monkeypatch.setattr(f"nearhit.cache.{module}.DEADLINE", 10.0)


def connect(**options):
    options = {"tolerance": TOLERANCE, "cost_rule": False, "memory": "16M"} | options
    return nearhit.connect(None, job="j", geometry={}, **options)


class Layout:
    """A random order of axes, and for each a direction and any gaps."""

    def __init__(self, random, shape, is_dense):
        self.shape, self.order = shape, random.permutation(len(shape))
        self.steps = random.choice([1] if is_dense else [1, 1, 2, -1, -3], len(shape))
        self.padding = random.choice([0] if is_dense else [0, 0, 1, 700], len(shape))
        self.padding[self.order[:-1]] %= 100

    def of(self, values):
        sizes = np.abs(self.steps) * self.shape + self.padding
        whole = np.full(sizes[self.order], np.nan, values.dtype).transpose(np.argsort(self.order))
        view = whole[tuple(slice(None, None, step) for step in self.steps)]
        view = view[tuple(map(slice, self.shape))]
        view[...] = values
        return view


class Drawn:
    """A linear function that reads its input as it lies, as a native routine does."""

    def __init__(self, seed, way):
        random = np.random.default_rng(seed)
        shape = tuple(random.integers(3, 8, random.integers(1, 4)).tolist())
        self.dtype = np.dtype(random.choice(list("fF" if "split" in way else "fdFD")))
        self.layout = Layout(random, shape, random.random() < 0.4)
        self.result_layout = Layout(random, shape, random.random() < 0.6)
        self.keeps_buffer, self.yields_buffer, self.spoils_input = random.random(3) < 0.4
        self.spoils_input &= way == "linear"
        self._buffers, self.seen = {}, set()
        values = random.normal(size=(2, 2, CHUNKS, *shape))
        values = values[0] + 1j * values[1] if self.dtype.kind == "c" else values[0]
        self.start, self.heading = values.astype(self.dtype)

    def __call__(self, x, location):
        self.seen.add((x.dtype, x.shape, axis_order(x), x.strides))
        memory = x.ravel("K")
        y = (memory + np.roll(memory, 1 + location)).reshape(x.shape) / 50
        if self.spoils_input:
            x[...] = 0
        if not self.keeps_buffer:
            return self.result_layout.of(y)
        buffer = self._buffers.setdefault("y", self.result_layout.of(y))
        buffer[...] = y
        return buffer

    def chunks(self, step):
        values = self.start + np.float32(1e-3 * step) * self.heading
        buffer = self.layout.of(values[0])
        for each in values:
            buffer = buffer if self.yields_buffer else self.layout.of(each)
            buffer[...] = each
            yield buffer


def through(cache, way, function):
    if way == "linear":
        return cache.linear(function, **DECLARED).many
    if way == "wrap":
        one = cache.operator("f", solver="unchecked").wrap(function)
        return lambda xs: [one(x, location=p) for p, x in enumerate(xs)]
    options = DECLARED if way == "split" else {"solver": "unchecked"}
    split = cache.split_operator("f", None, **options).wrap(function)

    def stacked(xs):
        whole = np.zeros((CHUNKS, *np.take(function.layout.shape, function.layout.order)))
        whole = whole.astype(function.dtype).transpose(0, *1 + np.argsort(function.layout.order))
        for p, x in enumerate(xs):
            whole[p] = x
        return split(whole)

    return stacked


@pytest.mark.parametrize("way", ["linear", "wrap", "split", "unplanned split"])
@pytest.mark.parametrize("seeds", [range(20), range(20, 40)], ids=["first", "second"])
def test_the_cache_changes_no_layout_type_or_earlier_result(way, seeds):
    """A split operator gathers its chunks in C order, and returns them so."""
    for seed in seeds:
        bare, function, wanted, found = Drawn(seed, way), Drawn(seed, way), [], []
        with connect() as cache:
            many = through(cache, way, function)
            for step in range(STEPS):
                chunks = map(np.copy, bare.chunks(step), "C" * CHUNKS) if "split" in way else None
                wanted += [np.array(bare(x, p)) for p, x in enumerate(chunks or bare.chunks(step))]
                found += [(y, y.copy()) for y in many(function.chunks(step))]
                cache.next_iteration()
            assert cache.stats()["hits_local"] > 0.2 * CHUNKS * STEPS, seed
        assert function.seen == bare.seen, seed
        order = () if "split" in way else axis_order(wanted[0])
        most = TOLERANCE * np.linalg.norm(bare.start) / 25  # by the function's norm
        for (y, at_first), exact in zip(found, wanted, strict=True):
            assert (y.dtype, y.shape, axis_order(y)) == (exact.dtype, exact.shape, order), seed
            assert np.linalg.norm(y - exact) < most, seed
            assert np.array_equal(y, at_first), seed


def test_an_input_whose_values_share_memory_gets_exact_results():
    start, heading = np.random.default_rng(0).random((2, 64))
    with connect() as cache:
        normal = cache.linear(lambda x: x * (x.strides[0] == 0) / 100, **DECLARED)
        for i in range(STEPS):
            x = np.broadcast_to(start + 1e-3 * i * heading, (8, 64))
            np.testing.assert_array_equal(normal(x), x / 100)


def test_a_result_that_is_the_functions_own_is_not_copied():
    addresses = []

    def function(x):
        addresses.append((y := (x / 100).T[::2].T.repeat(2, 1).T).ctypes.data)
        return y

    with connect(tolerance=0) as cache:
        y = cache.linear(function, **DECLARED)(np.ones((8, 8)))
    assert [y.ctypes.data] == addresses and y.flags.f_contiguous
    with pytest.raises(ValueError, match="WRITEABLE"):
        y.flags.writeable = True


@pytest.mark.parametrize("way", ["linear", "wrap"])
def test_a_forked_child_keeps_its_results_and_the_parent_then_gets_their_memory_back(way):
    start, heading = np.random.default_rng(0).random((2, 4, 1 << 14))
    steps, (reading, writing) = count(), os.pipe()

    def step():
        xs = start + 1e-3 * next(steps) * heading
        results = [one(x, location=p) for p, x in enumerate(xs)]
        cache.next_iteration()
        return results

    def weak(x, location):
        return x / 100

    with connect(tolerance=0.01) as cache:
        if way == "linear":
            one = cache.linear(weak, **DECLARED)
        else:
            one = cache.operator("f", solver="unchecked").wrap(weak, copy=False)
        for _ in range(20):
            step()
        results = step()
        copies = np.array(results)
        with warnings.catch_warnings(action="ignore"):  # of other threads
            child = os.fork()
        if not child:
            os.read(reading, 1)
            os._exit(int(not np.array_equal(results, copies)))
        del results
        for _ in range(60):
            step()
        held = cache.stats()["store"]["bytes"]
        os.write(writing, b"x")
        assert os.waitpid(child, 0)[1] == 0
        for _ in range(20):
            step()
        assert cache.stats()["store"]["bytes"] < held
    os.close(reading)
    os.close(writing)
