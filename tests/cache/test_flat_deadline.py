"""Promise 3: size earns a lookup no time, and it waits for nobody who holds the client's memory."""

import threading
import time

import numpy as np
import pytest

import nearhit
from nearhit import libc
from nearhit.cache.local.entry import DEADLINE, PIECE
from nearhit.cache.store import EntryStore
from tests.cache.storage_rig import floats, scope


@pytest.fixture
def clock(monkeypatch):
    now = np.zeros(())
    monkeypatch.setattr(time, "monotonic", now.item)
    return now


@pytest.fixture
def operator():
    with nearhit.connect(None, job="j", geometry={}, tolerance=0.01, cost_rule=False) as cache:
        yield cache.operator("f")


def slow_hits(monkeypatch, operator, clock, seconds):
    own = operator.context.store._own_entries
    monkeypatch.setattr(own, "note_hits", lambda _: clock.fill(clock + seconds))


@pytest.mark.parametrize("x", [np.ones(PIECE, np.float32), np.ones(PIECE // 4, np.int16)])
def test_a_large_or_converted_input_gets_no_more_time(operator, clock, monkeypatch, x):
    operator.put(x, np.ones(3))
    assert operator.lookup(x) is not None
    slow_hits(monkeypatch, operator, clock, 1.01 * DEADLINE)
    assert operator.lookup(x) is None
    assert operator.lookup_many([x]) == [None]


@pytest.mark.parametrize("gated", [False, True])
def test_a_long_batch_hands_over_the_hits_that_are_in_time(operator, clock, monkeypatch, gated):
    xs = [floats(i, PIECE // 4) for i in range(5)]
    if gated:
        operator.next_iteration()
    for i, x in enumerate(xs):
        assert operator.put(x, np.full(3, i), location=i)
    slow_hits(monkeypatch, operator, clock, 0.3 * DEADLINE)
    found = operator.lookup_many(xs, range(5))
    assert [None if y is None else y[0] for y in found] == [0, 1, None, None, None]


@pytest.mark.parametrize("copy", [False, True])
def test_a_lookup_does_not_wait_for_whoever_holds_the_memory(operator, clock, copy):
    operator.put(floats(0), floats(1))
    found = []
    looking = threading.Thread(target=lambda: found.append(operator.lookup(floats(0), copy=copy)))
    with operator.context.store._own_entries._lock:
        looking.start()
        looking.join(10)
        assert len(found) == 1 and np.array_equal(found[0], floats(1))


def test_memory_is_given_back_one_huge_page_at_a_time(monkeypatch):
    store, freed = EntryStore(None, "j", memory=32 << 20), []
    for i in range(24):
        store.put(scope(i), floats(i), np.zeros(1 << 20, np.uint8))
    own = store._own_entries
    release = own.arena.release_above
    monkeypatch.setattr(own.arena, "release_above", lambda at: freed.append(0) or release(at))
    own.resize(4 << 20)
    assert len(freed) >= 10 and not libc.is_resident(own.arena.memory, 20 << 20)
    store.close()
