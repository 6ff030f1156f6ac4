"""A call returns what the user's function would have, however it is called."""

import dataclasses
import tracemalloc
from collections import OrderedDict, defaultdict, namedtuple
from functools import cached_property

import msgspec
import numpy as np
import pytest

import nearhit
from nearhit.cache.keys.geometry import identity_of
from nearhit.cache.keys.scope import digest
from tests.cache.solvers import COARSE

SHAPE = 1, 8, 256
GAINS = (1 / (1 + np.arange(2048) / 4)).reshape(SHAPE).astype(np.float32)
DATA = GAINS**1.75 * np.random.default_rng(0).random(SHAPE, np.float32)
X = np.arange(1.0, 7.0)
STEADY = {"solver": "fixed-step", "detail": COARSE}


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    for module in ("operator_entries", "split.stream"):
        monkeypatch.setattr(f"nearhit.cache.{module}.DEADLINE", 10.0)


def connect(**options):
    options = {"tolerance": 0.1, "cost_rule": False, "memory": 1 << 24} | options
    return nearhit.connect(None, job="j", geometry={}, **options)


def distance(a, b):
    return np.linalg.norm((a - b).astype(float)) / np.linalg.norm(b.astype(float))


def descend(apply, cache, iterations=150):
    """The worst error of a result in a gradient descent."""
    x, worst = np.zeros_like(DATA), 0.0
    for i in range(iterations):
        y = apply(x)
        worst = max(worst, distance(y, GAINS * x)) if i else 0.0
        x = x - y + DATA
        cache.next_iteration()
    return worst


@pytest.mark.parametrize("way", ["out", "tensor", "scratch"])
def test_a_function_that_overwrites_its_input_does_not_spoil_later_blends(way):
    torch = pytest.importorskip("torch") if way == "tensor" else None

    def normal(x, out=None):
        y = GAINS * np.asarray(x)
        np.asarray(x)[...] = y
        return y if out is None else out

    def apply(x):
        work = torch.tensor(x) if torch else x.copy()
        return np.asarray(wrapped(work) if way == "scratch" else wrapped(work, out=work))

    with connect(iterations=150) as cache:
        wrapped = cache.operator("n", linear=True, **STEADY).wrap(normal)
        assert descend(apply, cache) < 0.01
        assert cache.stats()["hits_local"] > 30


def test_an_audit_sees_the_result_that_a_hit_would_have_returned(monkeypatch):
    monkeypatch.setattr(
        "nearhit.cache.policy.energy.corrected",
        lambda fit, *_: fit._replace(weights=[1.5 * each for each in fit.weights]),
    )
    start, heading = np.random.default_rng(1).random((2, *SHAPE))
    with connect() as cache:
        wrapped = cache.operator("n", linear=True, **STEADY).wrap(lambda x: GAINS * x)
        for i in range(200):
            wrapped(start + 1e-3 * i * heading)
        assert cache.stats()["operators"]["n"]["audit_error_max"] == pytest.approx(0.5, abs=0.01)


@dataclasses.dataclass
class Initialised:
    degrees: dataclasses.InitVar[float]
    size: int = 4

    def __post_init__(self, degrees):
        self.tilt = degrees


def assigned(kind):
    def make(tilt):
        record = kind(4)
        record.tilt = tilt
        return record

    return make


Sized = dataclasses.make_dataclass("Sized", ["size"], slots=True)
RECORDS = {
    "InitVar": Initialised,
    "slot": assigned(type("Slotted", (Sized,), {"__slots__": ["tilt"]})),
    "named tuple": assigned(type("Scan", (namedtuple("Scan", "size"),), {})),
    "Struct": assigned(msgspec.defstruct("Scan", ["size"], dict=True)),
    "constant": lambda tilt: type("Scan", (Sized,), {"tilt": tilt})(4),
}


@pytest.mark.parametrize("make", RECORDS.values(), ids=RECORDS)
def test_a_record_counts_with_all_that_it_holds(make):
    assert digest(make(20)) == digest(make(20)) != digest(make(45))
    with connect() as cache:
        wrapped = cache.operator("f").wrap(lambda x, scan: x * scan.tilt)
        assert [wrapped(X, make(tilt))[0] for tilt in (20, 45, 45)] == [20, 45, 45]
        assert cache.stats()["hits_local"] == 1


def test_a_mappings_order_and_default_count_where_they_are_part_of_it():
    assert digest(OrderedDict(a=1, b=2)) != digest(OrderedDict(b=2, a=1))
    assert digest(defaultdict(lambda: 20)) != digest(defaultdict(lambda: 45))


def test_a_record_that_is_also_a_list_is_refused():
    with pytest.raises(nearhit.NearhitError, match="plain data"):
        digest(dataclasses.make_dataclass("Angles", ["size"], bases=(list,))(4))


def test_a_further_argument_may_be_a_conjugated_or_negated_view():
    torch = pytest.importorskip("torch")
    x = torch.arange(4.0) + 2j
    with connect() as cache:
        wrapped = cache.operator("f").wrap(lambda x, kernel: x * kernel)
        for kernel in 2 * [x.conj(), x.conj().imag, x, x.imag]:
            assert torch.equal(wrapped(x, kernel), x * kernel)


def test_a_transposed_argument_is_told_apart_without_a_copy():
    matrix, x = np.random.default_rng(0).random((1000, 1000)), np.ones(1000)
    with connect() as cache:
        wrapped = cache.operator("f").wrap(lambda x, matrix: x * matrix[0])
        for each in 2 * [matrix, matrix.T, matrix[::-1].T, np.asfortranarray(matrix)]:
            np.testing.assert_array_equal(wrapped(x, each), each[0])
        tracemalloc.start()
        try:
            wrapped(x, matrix.T)
            assert tracemalloc.get_traced_memory()[1] < matrix.nbytes
        finally:
            tracemalloc.stop()


@pytest.mark.parametrize("iterations", [None, 5])
@pytest.mark.parametrize("y", [(X.astype("f"), np.array([2**60 + 1])), (X, 1j * X), (X, 1.5), 3])
def test_a_lookup_returns_what_was_put(y, iterations):
    with connect(iterations=iterations) as cache:
        op = cache.operator("f")
        assert op.put(X, y)
        for found in (op.lookup(X), *op.lookup_many([X], copy=False)):
            assert repr(found) == repr(y)


@pytest.mark.parametrize("iterations", [None, 5])
def test_a_tensor_that_was_put_comes_back_as_a_private_tensor(iterations):
    torch = pytest.importorskip("torch")
    x = torch.tensor(X)
    with connect(iterations=iterations) as cache:
        op = cache.operator("f")
        op.put(x, 2 * x)
        op.lookup(x, copy=False).zero_()
        op.lookup_many([x], copy=False)[0].zero_()
        assert torch.equal(op.lookup(x), 2 * x)


@pytest.mark.parametrize("iterations", [None, 5])
def test_the_members_of_a_tuple_input_keep_their_types_and_shapes(iterations):
    one, other = ((X, np.full(6, 2**60 + i)) for i in (0, 1))
    with connect(iterations=iterations, tolerance=0) as cache:
        op = cache.operator("f")
        assert op.put(one, 1) and op.put((X, 1.5), 2)
        assert op.lookup_many([one, other, (X, 1.5), (X, 2.5)]) == [1, None, 2, None]


def test_a_member_too_faint_for_a_key_must_be_identical():
    faint = np.full(6, 1e-29, np.float32)
    with connect() as cache:
        op = cache.operator("f", solver="unchecked")
        op.put((X, faint), 1)
        assert op.lookup_many([(X, faint), (X, 3 * faint)]) == [1, None]


def test_a_hit_writes_to_a_tensor_as_pytorch_would():
    torch = pytest.importorskip("torch")
    x, out = torch.tensor(1j * X), torch.zeros(6, dtype=torch.complex128)
    with connect() as cache:
        wrapped = cache.operator("f").wrap(lambda x, out: out.copy_(2 * x))
        wrapped(x, out=out)
        version = out.zero_()._version
        assert torch.equal(wrapped(x, out=out), 2 * x) and out._version > version
        assert cache.stats()["hits_local"] == 1
        with pytest.raises(nearhit.NearhitError, match="resolve_conj"):
            wrapped(x, out=out.conj())


@pytest.mark.parametrize("between", [0, 1, 5])
def test_a_call_that_is_repeated_within_an_iteration_gets_the_same_bits(between):
    kept, calls = [], iter(range(1000))

    def apply(x):
        y = wrapped(x, location=0)
        if not between or next(calls) % 13 == 12:
            for i in range(between):
                wrapped((2 + i) * x, location=0)
            kept.append(wrapped(x, location=0))  # so that each has another address
            np.testing.assert_array_equal(kept[-1], y)
        return y

    with connect(iterations=150) as cache:
        wrapped = cache.operator("n", linear=True, **STEADY).wrap(lambda x: GAINS * x)
        assert descend(apply, cache) > 1e-6
        assert cache.stats()["store"]["entries"] <= 6


@pytest.mark.parametrize("size", [1e-30, 1e25])
def test_a_split_operator_keeps_results_of_any_size(size):
    with connect(iterations=150) as cache:
        split = cache.split_operator("n", None, **STEADY)
        wrapped = split.wrap(lambda x, _: np.float32(size) * (GAINS[0] * x))
        assert descend(lambda x: wrapped(x) / np.float32(size), cache) < 1e-3


def test_a_hit_fills_a_tensor_of_inference_mode():
    torch = pytest.importorskip("torch")
    with torch.inference_mode():
        x, out = torch.ones(3), torch.zeros(3)
    double = torch.inference_mode()(lambda x, out: torch.mul(x, 2, out=out))
    with connect() as cache:
        wrapped = cache.operator("f").wrap(double)
        for _ in range(3):
            assert wrapped(x, out=out).tolist() == [2, 2, 2]
        assert cache.stats()["hits_local"] > 0


def test_a_records_cached_property_need_not_be_plain_data():
    @dataclasses.dataclass
    class Scan:
        tilt: float
        plan = cached_property(lambda self: lambda x: x * self.tilt)

    with connect() as cache:
        wrapped, scan = cache.operator("f").wrap(lambda x, scan: scan.plan(x)), Scan(20)
        assert [wrapped(X, each)[0] for each in (*[scan] * 3, Scan(45))] == [20, 20, 20, 45]
        assert cache.stats()["hits_local"] == 0


@dataclasses.dataclass
class Gains:
    gain = cached_property(lambda self: 1.0)


def gains(assigned):
    record = Gains()
    record.gain = assigned
    return record


def test_a_value_that_is_assigned_over_a_cached_property_counts():
    def amplified(x, record):
        return x * (record.gain() if callable(record.gain) else record.gain)

    with connect() as cache:
        wrapped = cache.operator("f").wrap(amplified)
        assert [wrapped(X, each)[0] for each in (Gains(), gains(2.0))] == [1, 2]
        assert [wrapped(X, gains(lambda i=i: i))[0] for i in range(9)] == list(range(9))
    assert identity_of(Gains()) == identity_of(gains(1.0)) != identity_of(gains(2.0))
