"""Entries in other clients' arenas on the same machine."""

import numpy as np
import pytest

from nearhit.cache.store import EntryStore
from nearhit.cluster.launch import local
from tests.cache.storage_rig import eventually, floats, get, scope

COUNT = 1 << 19  # floats of a payload that is written past the processor's caches


@pytest.fixture
def pair(tmp_path):
    with local.private(tmp_path, 2, cache_memory=64 << 20) as cluster:
        stores = [EntryStore(cluster, "job", f"node{node}") for node in range(2)]
        yield stores
        for store in stores:
            store.close()


def test_a_neighbours_hit_is_found_again_without_asking_but_checked_each_time(pair, monkeypatch):
    maker, user = pair
    entry = maker.put(scope(0), floats(0), floats(1, COUNT))
    assert maker.flush(20)
    eventually(lambda: get(user, scope(0), floats(0), COUNT) is not None)
    asked = []
    monkeypatch.setattr(user._remote, "find", lambda *args, **_: asked.append(args) or [[]])
    assert np.array_equal(get(user, scope(0), floats(0), COUNT), floats(1, COUNT))
    assert not asked
    assert get(user, scope(0), floats(2), COUNT, radius=1.0) is None
    assert get(user, scope(1), floats(0), COUNT) is None
    assert len(asked) == 2
    maker.supersede(entry)
    assert maker.put(scope(2), floats(2), floats(3, COUNT)).extents == entry.extents
    assert get(user, scope(0), floats(0), COUNT) is None
    assert get(user, scope(0), floats(0), COUNT) is None
    assert len(asked) == 3
