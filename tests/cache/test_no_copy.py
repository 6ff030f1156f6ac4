"""Results that are read where they lie, and written where they will stay."""

import time

import numpy as np
import pytest

import nearhit
from nearhit import NearhitError
from nearhit.cache.keys.key import Sketch

SIZE = 1 << 16
MEMORY = 16 * 8 * SIZE


@pytest.fixture
def cache(monkeypatch):
    monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 10.0)
    options = {"tolerance": 0.01, "memory": MEMORY, "cost_rule": False}
    with nearhit.connect(None, job="j", geometry={}, **options) as made:
        yield made


def given(seed):
    return np.random.default_rng(seed).standard_normal(SIZE)


def churn(op):
    """Put so many newer results at one location that every older one is evicted."""
    for seed in range(100, 160):
        op.put(given(seed), np.full(SIZE, -1.0))


def test_a_result_without_a_copy_is_shared_and_cannot_be_written(cache):
    op, x = cache.operator("f"), given(0)
    op.put(x, 2 * x)
    first, (second,) = op.lookup(x, copy=False), op.lookup_many([x], copy=False)
    np.testing.assert_array_equal(first, 2 * x)
    assert np.shares_memory(first, second)
    assert not np.shares_memory(first, op.lookup(x))
    with pytest.raises(ValueError, match="WRITEABLE"):
        first.flags.writeable = True


def test_a_view_keeps_its_values_through_eviction_shrinking_and_closing(cache):
    op, x = cache.operator("f"), given(0)
    op.put(x, 2 * x)
    view, own = op.lookup(x, copy=False)[5::3], op.context.store._own_entries
    own.resize(0)
    assert op.lookup(x) is None
    own.resize(MEMORY)
    churn(op)
    cache.close()
    np.testing.assert_array_equal(view, 2 * x[5::3])


def test_held_results_count_as_memory_until_they_are_let_go(cache):
    op, own = cache.operator("f"), cache.operator("f").context.store._own_entries
    held = []
    for seed in range(15):
        assert op.put(given(seed), given(seed), seed)
        held.append(op.lookup(given(seed), seed, copy=False))
    own.resize(0)
    own.resize(MEMORY)
    assert not op.put(given(20), given(20))
    held.clear()
    assert op.put(given(20), given(20))
    assert cache.stats()["store"]["bytes"] < MEMORY / 8


def test_a_result_is_verified_at_every_lookup(cache):
    op, x = cache.operator("f"), given(0)
    op.put(x, 2 * x)
    assert op.lookup(x, copy=False) is not None
    op.context.store._own_entries.arena.memory[1000] ^= 1
    assert op.lookup(x, copy=False) is None


@pytest.mark.parametrize(("shape", "dtype"), [((4, 5), "c8"), ((), int), (0, float), (7, ">f4")])
def test_a_result_is_made_where_it_stays(cache, shape, dtype):
    op, x = cache.operator("f"), given(0)
    with op.putting(x, shape, dtype, location=3) as y:
        assert op.lookup(x, 3) is None
        y[...] = 7
    found = op.lookup(x, 3, copy=False)
    np.testing.assert_array_equal(found, np.full(shape, 7, dtype), strict=True)
    assert np.shares_memory(found, y) or not y.size
    assert not y.flags.writeable


def test_a_block_that_fails_stores_nothing_and_its_array_overwrites_nothing(cache):
    op, x = cache.operator("f"), given(0)
    with pytest.raises(ZeroDivisionError), op.putting(x, SIZE, float) as y:
        y[:] = 1 / 0
    assert op.lookup(x) is None
    op.put(x, 2 * x)
    y[:] = 0
    np.testing.assert_array_equal(op.lookup(x), 2 * x)


@pytest.mark.parametrize(("x", "size"), [(np.full(3, np.nan), 5), (np.ones(3), MEMORY)])
def test_a_result_that_is_not_kept_can_still_be_made(cache, x, size):
    op = cache.operator("f")
    with op.putting(x, size, float) as y:
        y[:] = 1
    assert y.sum() == size
    assert op.lookup(x) is None


@pytest.mark.parametrize(("shape", "dtype"), [(-1, float), (3, object), (3, "nothing")])
def test_an_impossible_result_is_refused(cache, shape, dtype):
    with pytest.raises(NearhitError), cache.operator("f").putting(np.ones(3), shape, dtype):
        pass


def test_a_wrapped_result_outlives_its_entry(cache):
    wrapped, x = cache.operator("f").wrap(lambda x: 2 * x, copy=False), given(0)
    wrapped(x, location=0)
    first, second = wrapped(x, location=0), wrapped(x, location=0)
    assert np.shares_memory(first, second)
    assert not first.flags.writeable
    for seed in range(1, 30):
        wrapped(given(seed), location=0)
    np.testing.assert_array_equal(first, 2 * x)


@pytest.mark.parametrize("many", [False, True])
def test_a_hit_that_is_held_up_after_its_read_is_a_miss(cache, monkeypatch, many):
    op, x = cache.operator("f"), given(0)
    op.put(x, 2 * x)
    late = time.monotonic() + 60
    monkeypatch.setattr(
        op.context.store._own_entries,
        "note_hits",
        lambda _: monkeypatch.setattr(time, "monotonic", lambda: late),
    )
    assert (op.lookup_many([x])[0] if many else op.lookup(x)) is None
    assert cache.stats()["late"] == 1


@pytest.mark.parametrize("has_gaps", [False, True])
def test_the_deadline_includes_the_key_and_converting(monkeypatch, has_gaps):
    clock, encode = [time.monotonic() + 60], Sketch.encode

    def slow(*arguments):
        clock[0] += 0.008
        return encode(*arguments)

    x = np.ones((1024, 1024 << has_gaps), np.float32)[:, :: 1 + has_gaps]
    with nearhit.connect(None, job="j", geometry={}, tolerance=0.01) as cache:
        op = cache.operator("f")
        op.put(x, np.ones(3))
        monkeypatch.setattr(Sketch, "encode", slow)
        monkeypatch.setattr(time, "monotonic", lambda: clock[0])
        assert op.lookup(x) is None
