import itertools

import numpy as np
import pytest

from benchmarks.cache import traces
from nearhit.cache.store import EntryStore
from tests.cache.storage_rig import costing, eventually, floats, scope, soon

SIZE = 4096


def store_for(room):
    sample = EntryStore(None, "job")
    sample.put(scope(0), floats(0, 32), bytes(SIZE))
    return EntryStore(None, "job", memory=room * sample.stats()["bytes"])


def use(store, where, key, size=SIZE, usage=None):
    """Look up, and put after a miss. True for a hit."""
    found = store.find(where, key, 0.0, 1, soon())
    if found and store.read(found[0], bytearray(size), soon()):
        return True
    store.put(where, key, bytes(size), usage=usage)
    return False


@pytest.mark.parametrize("placed", [True, False])
@pytest.mark.parametrize("room", [25, 50, 75])
@pytest.mark.parametrize("make", traces.TRACES[:4])
def test_hits_are_near_the_offline_optimum(make, room, placed):
    trace, store = make(100, 40, np.random.default_rng(5)), store_for(room + 5 * (not placed))
    keys = [floats(i, 32) for i in range(200)]
    hits = sum(use(store, scope(i * placed), keys[i]) for uses in trace for i, _ in uses)
    assert hits >= 0.9 * traces.optimal_hits(trace, room)


def test_the_optimum_agrees_with_trying_every_choice():
    def best(uses, held):
        if not uses:
            return 0
        options = itertools.combinations(held | {uses[0]}, min(2, len(held | {uses[0]})))
        return (uses[0] in held) + max(best(uses[1:], set(kept)) for kept in options)

    for seed in range(10):
        uses = [(int(i), 0) for i in np.random.default_rng(seed).integers(0, 4, 9)]
        assert traces.optimal_hits([uses], 2) == best(uses, set())


def test_an_entry_that_has_drifted_away_makes_room_for_its_successor():
    store = store_for(10)
    for version in range(5):
        hits = [use(store, scope(i), floats(version, 32)) for _ in range(4) for i in range(10)]
        assert hits == [False] * 10 + [True] * 30


@pytest.mark.parametrize("inputs", [2, 3, 4])
def test_a_locations_other_inputs_do_not_evict_each_other(inputs):
    store, keys = store_for(20 * inputs), [floats(i, 32) for i in range(30 * inputs)]
    rounds = [[use(store, scope(i % 30), key) for i, key in enumerate(keys)] for _ in range(10)]
    assert np.mean(rounds[3:]) > 0.9 * 20 / 30


def test_costly_results_displace_cheap_ones():
    store, cheap, costly = store_for(10), costing(0.001), costing(0.01)
    for _ in range(4):
        hits = [
            use(store, scope(i), floats(i, 32), usage=[cheap, costly][i // 10]) for i in range(20)
        ]
    assert hits == [False] * 10 + [True] * 10


def test_memory_stays_bounded_when_large_results_give_way_to_tiny_ones():
    store = EntryStore(None, "job", memory=32 << 20)
    for i in list(range(31)) * 2:
        use(store, scope(i), floats(i), 1 << 20)
    key = floats(0)
    for i in range(100, 12_000):
        use(store, scope(i), key, 8)
    assert store.stats()["entries"] > 10_000
    own_entries = store._own_entries  # the limit, a sixteenth, and two huge pages
    eventually(lambda: (sum(own_entries.arena.resident) << 21) + own_entries._overhead <= 38 << 20)
