"""Within an iteration, a repeated call gets the same answer."""

import time
import weakref

import numpy as np
import pytest

import nearhit
from nearhit.cache import operator_entries, reader
from nearhit.cache.remote.fetch import SOCKETS_ONLY_VARIABLE
from nearhit.cache.solve.batch_clock import BatchClock
from nearhit.cache.solve.offers import Offers
from nearhit.cluster.launch import local
from tests.cache.remote_rig import MB
from tests.cache.solvers import COARSE

X = np.random.default_rng(0).random(4096)
JOB = {"geometry": {}, "tolerance": 0.1, "cost_rule": False}


@pytest.fixture(autouse=True)
def _ample_time(monkeypatch):
    monkeypatch.setattr(operator_entries, "DEADLINE", 60.0)


@pytest.fixture
def cache():
    with nearhit.connect(None, job="j", **JOB) as cache:
        cache.next_iteration()
        yield cache


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with local.private(tmp_path_factory.mktemp("cluster"), 2, cache_memory=256 * MB) as cluster:
        yield cluster


def double(x, out=None):
    return np.multiply(x, 2, out=out)


def caller(operator, way):
    def call(x, location=0):
        if way == "lookup_many":
            y = operator.lookup_many([x] * 4, [location] * 4)[-1]
        else:
            y = operator.lookup(x, location)
        if y is None:
            operator.put(x, y := double(x), location)
        return y

    wrapped = operator.wrap(double)
    return (lambda x, location=0: wrapped(x, location=location)) if way == "wrap" else call


each_way = pytest.mark.parametrize("way", ["wrap", "lookup", "lookup_many"])


@each_way
def test_a_nearer_result_serves_only_from_the_next_iteration(cache, way):
    call = caller(cache.operator("f", solver="unchecked"), way)
    call(X), cache.next_iteration()
    assert np.array_equal(call(1.06 * X), 2 * X)
    assert np.array_equal(call(1.1 * X), 2 * (1.1 * X))
    assert np.array_equal(call(1.06 * X), 2 * X)
    cache.next_iteration()
    assert np.array_equal(call(1.06 * X), 2 * (1.1 * X))


def test_an_exact_answer_stays_exact_however_often_it_was_repeated(cache):
    call = cache.operator("f", solver="unchecked").wrap(double)
    for count in range(1, 110):
        for _ in range(count):
            call(X, location=count)
        call(1.02 * X, location=count, scale=1.0)  # which is too small for a hit
        assert np.array_equal(call(X, location=count), 2 * X)


def test_a_put_or_a_tighter_scale_overrules_an_earlier_answer(cache):
    operator = cache.operator("f", solver="unchecked")
    operator.put(X, 2 * X)
    assert np.array_equal(operator.lookup(1.05 * X), 2 * X)
    assert operator.lookup(1.05 * X, scale=0.1 * np.linalg.norm(X)) is None
    operator.put(1.05 * X, 2.1 * X)
    assert np.array_equal(operator.lookup(1.05 * X), 2.1 * X)


def test_an_answer_outlasts_the_location_that_it_came_from(cache):
    call = caller(cache.operator("f", solver="unchecked", per_location=False), "wrap")
    call(X, 0), cache.next_iteration()
    assert np.array_equal(call(1.02 * X, 1), 2 * X)
    call(5 * X, 0)
    assert np.array_equal(call(1.02 * X, 1), 2 * X)
    cache.next_iteration()
    assert cache.stats()["store"]["entries"] == 1


@each_way
@pytest.mark.parametrize("sockets", ["", "1"])
def test_an_answer_outlasts_the_client_that_it_came_from(cluster, way, sockets, monkeypatch):
    monkeypatch.setenv(SOCKETS_ONLY_VARIABLE, sockets)
    with (
        nearhit.connect(cluster, job=way + sockets, node="node0", **JOB) as writer,
        nearhit.connect(cluster, job=way + sockets, node="node1", **JOB) as reader,
    ):
        write = caller(writer.operator("f", solver="unchecked"), "wrap")
        read = caller(reader.operator("f", solver="unchecked"), way)
        writer.next_iteration(), reader.next_iteration(), write(X)
        assert writer.flush(20)
        first = read(1.02 * X)
        assert np.array_equal(first, 2 * X)
        first[:] = 0
        writer.next_iteration(), write(5 * X)
        assert np.array_equal(read(1.02 * X), 2 * X)


@pytest.mark.parametrize("out", [None, "apart", "input"])
def test_a_late_repeat_counts_as_a_miss_but_keeps_its_answer(cache, monkeypatch, out):
    wrapped = cache.operator("f", solver="unchecked").wrap(double)

    def call(x):
        return wrapped(x, location=0, out={"apart": np.empty_like(x), "input": x}.get(out))

    call(X.copy()), cache.next_iteration()
    for seconds in 60.0, -1.0, -1.0, 60.0:
        monkeypatch.setattr(operator_entries, "DEADLINE", seconds)
        assert np.array_equal(call(1.02 * X), 2 * X)
    assert (cache.stats()["hits_local"], cache.stats()["late"]) == (2, 2)


@pytest.mark.parametrize("shape", [lambda x: x, lambda x: x[::2], lambda x: (x, x + 1)])
def test_a_miss_keeps_no_input_alive_while_it_awaits_its_put(cache, shape):
    operator, x = cache.operator("f"), X.copy()
    assert operator.lookup(shape(x), 0) is operator.lookup_many([shape(x)], [1])[0] is None
    alive = weakref.ref(x)
    del x
    assert alive() is None
    assert not any(miss.x.keyed.size for miss in operator._pending._misses.values())
    assert operator.put(shape(X), 2 * X, 0)
    assert np.array_equal(operator.lookup(shape(X), 0), 2 * X)


@pytest.mark.parametrize(
    "function", [lambda x, location, /: x + location, lambda x, location=0, /: x + location]
)
def test_a_positional_only_location_is_passed_on_when_the_call_bypasses(cache, function):
    operator = cache.operator("f")
    operator._driver.admission._starts = 0  # as when no further trial can be afforded
    assert np.array_equal(operator.wrap(function)(X, location=3), X + 3)
    assert cache.stats()["bypassed"] == 1


def test_the_repeat_of_a_call_that_bypassed_gets_no_near_hit(cache):
    operator = cache.operator("f", solver="unchecked", per_location=False)
    call, admission = caller(operator, "wrap"), operator._driver.admission
    call(9 * X, 1), cache.next_iteration(), call(X, 0), cache.next_iteration()
    admission._turn = 1  # a trial starts only where a location has waited
    assert all(np.array_equal(call(1.02 * X, 1), 2 * (1.02 * X)) for _ in range(2))


@pytest.mark.parametrize("copy", [True, False])
def test_a_blend_of_own_and_borrowed_results_can_be_repeated(cluster, monkeypatch, copy):
    """Two clients run one descent, and take turns at coming first."""
    gains, x, mixed, lasting = 0.01 + 0.99 * X, np.zeros_like(X), [], Offers.lasting

    def watched(self, offer, result):
        own = [self._store.owns(entry) for entry in offer.used]
        mixed.append(own[0] and not all(own))
        return lasting(self, offer, result)

    monkeypatch.setattr(Offers, "lasting", watched)
    options = JOB | {"job": f"mixed{copy}", "node": "node0", "iterations": 80}
    with nearhit.connect(cluster, **options) as one, nearhit.connect(cluster, **options) as other:
        operators = [
            each.operator("f", linear=True, solver="fixed-step", detail=COARSE)
            for each in (one, other)
        ]
        calls, kept = [each.wrap(lambda x: gains * x, copy) for each in operators], []
        assert one.flush(20) and other.flush(20)
        stores = [each.context.store for each in operators]
        for store, neighbour in stores, stores[::-1]:
            store._remote.boards.meet(neighbour._own_entries.arena.holder)
        for order in np.random.default_rng(0).choice([1, -1], 80):
            for call in calls[::order]:
                first, again = call(x, location=0), call(x, location=0)
                kept += [(first, again.copy()), (again, first.copy())]
            x = x - gains * (x - 1 - X[::-1])
            one.next_iteration(), other.next_iteration()
        assert any(mixed)
        assert all(np.array_equal(*pair) for pair in kept)


@pytest.mark.parametrize("solver", ["plain-fista", "fixed-step"])
def test_the_repeat_of_a_batchs_leftover_gets_no_near_hit(solver, monkeypatch):
    monkeypatch.setattr(BatchClock, "can_take_on", lambda *_: False)
    gains, x, last, t, near = (0.01 + 0.99 * X) ** 2, np.zeros_like(X), 0, 1, 0
    with nearhit.connect(None, job="j", iterations=80, **JOB) as cache:
        operator = cache.operator("f", linear=True, solver=solver, detail=COARSE)

        def completed(y, location):
            if y is None:
                operator.put(x, y := gains * x, location)
            return y

        for i in range(80):
            order = [0, 1] if i % 8 else [1, 0]
            ys = list(map(completed, operator.lookup_many([x, x], order), order))
            for y, location in zip(ys, order, strict=True):
                assert np.array_equal(completed(operator.lookup(x, location), location), y)
                near += not np.array_equal(y, gains * x)
            new, t, was = x - gains * (x - 1 - X[::-1]), (1 + (1 + 4 * t * t) ** 0.5) / 2, t
            x, last = new + (solver == "plain-fista") * (was - 1) / t * (new - last), new
            cache.next_iteration()
    assert near > 10


def test_a_repeat_stops_at_its_batchs_cutoff_and_keeps_its_answer(cache, monkeypatch):
    operator = cache.operator("f", linear=True, solver="fixed-step", detail=COARSE)
    for i in range(40):
        cache.next_iteration()
        first = caller(operator, "lookup")(x := X + 1e-4 * i * X[::-1])
        if cache.stats()["hits_local"]:
            break
    now, count = [0.0], operator._driver.count

    def count_slowly(hit):
        now[0] += 50  # of 60 s, so a second hit would make the batch late
        count(hit)

    monkeypatch.setattr(time, "monotonic", lambda: now[0])
    monkeypatch.setattr(BatchClock, "can_take_on", lambda *_: True)
    monkeypatch.setattr(operator._driver, "count", count_slowly)
    assert [y is None for y in operator.lookup_many([x, x], [0, 0])] == [False, True]
    assert np.array_equal(operator.lookup(x, 0), first)


@each_way
@pytest.mark.parametrize("pressure", ["puts", "a smaller share"])
def test_an_answer_is_not_evicted(way, pressure):
    with nearhit.connect(None, job="j", memory=2 * MB, **JOB) as cache:
        operator, other = (cache.operator(name, solver="unchecked") for name in "fg")
        call, inputs = caller(operator, way), np.random.default_rng(1).random((70, X.size))
        for location, x in enumerate(inputs[:40]):
            other.put(x, x, location)
        call(X), cache.next_iteration()
        first = call(1.02 * X)
        if pressure == "puts":
            for location, x in [*enumerate(inputs)] * 8:
                other.put(x, x, location)
        else:
            operator.context.store._own_entries.resize(MB)
        assert np.array_equal(first, 2 * X)
        assert np.array_equal(call(1.02 * X), first)


def test_an_answer_outlasts_a_shrink_during_its_repeat_and_stays_within_the_share(monkeypatch):
    with nearhit.connect(None, job="j", memory=2 * MB, **JOB) as cache:
        operator = cache.operator("f", solver="unchecked")
        call, own = operator.wrap(double), operator.context.store._own_entries
        for location in range(40):
            operator.put(X, 2 * X, location)
        cache.next_iteration()
        assert np.array_equal(call(1.02 * X, location=39), 2 * X)
        read = reader.read_payload
        monkeypatch.setattr(reader, "read_payload", lambda *each: own.resize(MB) or read(*each))
        assert np.array_equal(call(1.02 * X, location=39), 2 * X)
        assert own.moved and own._space.top + own.records <= MB
        records = own.records
        cache.next_iteration()
        assert not own.moved and own.records == records - X.nbytes
