"""Further arguments that only their classes tell apart, and an `out=` that a call resizes."""

from dataclasses import dataclass, make_dataclass
from enum import IntEnum
from functools import lru_cache, partial

import numpy as np
import pytest

import nearhit
from nearhit.cache import operator_entries
from nearhit.cache.keys.scope import digest


def record(module):
    kind = make_dataclass("Geometry", ["pixel"], frozen=True)
    kind.__module__ = module
    return kind(2.0)


NAMESAKES = [
    (record("in_metres"), record("in_microns")),
    tuple(IntEnum("Mode", "A", module=module).A for module in ("one", "other")),
]


class RampGeometry:
    weights = staticmethod(lambda n: np.arange(n))


class FlatGeometry:
    weights = staticmethod(lambda n: np.ones(n))


def kaiser(beta):
    return lambda n: np.kaiser(n, beta)


CONSTANTS = [
    tuple(make_dataclass("Geometry", ["pixel"], namespace={"choice": each})(2.0) for each in pair)
    for pair in [
        (np.float16, np.float64),
        (np.sin, np.cos),
        (staticmethod(np.hanning), staticmethod(np.blackman)),
        (np.hanning, record),
        (staticmethod(RampGeometry.weights), staticmethod(FlatGeometry.weights)),
        (staticmethod(kaiser(3)), staticmethod(kaiser(4))),
        [staticmethod(kaiser(np.float64(beta))) for beta in (3, 4)],
        [staticmethod(kaiser(kaiser((beta,)))) for beta in (3, 4)],
        [staticmethod(lambda n, beta=beta: np.kaiser(n, beta)) for beta in (3, 4)],
    ]
]
TYPES = [
    (float, np.float64),
    (np.float64, np.dtype(np.float64)),
    (np.dtype("2f4"), np.dtype("2i4")),
]


@pytest.fixture
def operator(monkeypatch):
    monkeypatch.setattr(operator_entries, "DEADLINE", 60.0)
    with nearhit.connect(None, job="j", geometry={}, tolerance=0, cost_rule=False) as cache:
        yield cache.operator("f")


@pytest.mark.parametrize("pair", NAMESAKES + CONSTANTS + TYPES, ids=repr)
def test_each_gets_its_own_result_and_then_hits(operator, pair):
    calls = iter(range(4))
    numbered = operator.wrap(lambda x, argument: x + next(calls))
    assert [numbered(np.zeros(99), each)[0] for each in 2 * pair] == [0, 1, 0, 1]


@pytest.mark.parametrize("kind", [IntEnum("Mode", "A B"), np.floating])
def test_a_class_that_is_no_dtype_is_refused(operator, kind):
    with pytest.raises(nearhit.NearhitError, match="plain"):
        operator.wrap(lambda x, kind: x)(np.ones(9), kind)


@pytest.mark.parametrize("pair", NAMESAKES + CONSTANTS, ids=repr)
def test_namesakes_are_different_geometries(pair):
    assert digest(pair[0]) != digest(pair[1])


@pytest.mark.parametrize(
    "code",
    [partial(np.kaiser, beta=3), np.random.default_rng(0).normal, staticmethod(kaiser(object()))],
)
def test_a_constant_function_with_state_of_its_own_is_refused(code):
    with pytest.raises(nearhit.NearhitError, match="plain"):
        digest(make_dataclass("Geometry", [], namespace={"window": code})())


def test_methods_are_no_constants_however_they_are_decorated():
    def logged(method):
        return lambda self: method(self)

    @dataclass(frozen=True)
    class Geometry:
        pixel: float
        inverse = staticmethod(lambda x: 1 / x)

        @logged
        def area(self):
            return self.pixel**2

        @staticmethod
        @logged
        def unit(size):
            return 1 / size

        @staticmethod
        @lru_cache
        def table():
            return np.ones(3)

    assert digest(Geometry(2.0)) == digest(Geometry(2.0)) != digest(Geometry(3.0))


def test_a_spawned_process_shares_its_parents_geometry():
    assert digest(record("__main__")) == digest(record("__mp_main__"))


@pytest.mark.filterwarnings("ignore:An output with one or more elements was resized")
def test_a_hit_leaves_a_tensor_in_the_shape_that_the_call_would(operator):
    torch, calls = pytest.importorskip("torch"), []

    def summed(x, resizes, out):
        calls.append(resizes)
        return torch.sum(x, 0, out=out) if resizes else out.fill_(x.sum())

    cached, x = operator.wrap(summed), torch.ones(8, 8)
    for resizes in True, False:
        for shape in 2 * [(8, 8), (64,), (8,)]:
            cached(x, resizes, out=(out := torch.empty(shape)))
            assert torch.equal(out, x.sum(0) if resizes else torch.full(shape, 64.0))
    assert len(calls) == 6


@pytest.mark.filterwarnings("ignore:An output with one or more elements was resized")
@pytest.mark.parametrize("emptied", [False, True])
def test_a_tensor_that_has_served_as_out_can_still_grow(operator, emptied):
    torch = pytest.importorskip("torch")
    doubled = operator.wrap(lambda x, out: torch.mul(x, 2, out=out))
    for out in torch.empty(2), torch.empty(2):  # the second may get hits
        for size in 4, 800, 8, 80_000:
            found = doubled(torch.ones(size), out=out.resize_(0) if emptied else out)
            assert found is out and torch.equal(out, torch.full((size,), 2.0))
