"""Further arguments that only their classes tell apart, and an `out=` that a call resizes."""

from dataclasses import make_dataclass
from enum import IntEnum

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


@pytest.mark.parametrize("pair", NAMESAKES + TYPES, ids=repr)
def test_each_gets_its_own_result_and_then_hits(operator, pair):
    calls = iter(range(4))
    numbered = operator.wrap(lambda x, argument: x + next(calls))
    assert [numbered(np.zeros(99), each)[0] for each in 2 * pair] == [0, 1, 0, 1]


@pytest.mark.parametrize("kind", [IntEnum("Mode", "A B"), np.floating])
def test_a_class_that_is_no_dtype_is_refused(operator, kind):
    with pytest.raises(nearhit.NearhitError, match="plain"):
        operator.wrap(lambda x, kind: x)(np.ones(9), kind)


@pytest.mark.parametrize("pair", NAMESAKES, ids=repr)
def test_namesakes_are_different_geometries(pair):
    assert digest(pair[0]) != digest(pair[1])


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
