"""Whatever another client publishes, a reader gets the right array or a miss."""

import math

import msgspec
import numpy as np
import pytest

import nearhit
from nearhit.cache.local.entry import EXTENT, Holder
from nearhit.cache.remote.fetch import SOCKETS_ONLY_VARIABLE
from nearhit.cache.remote.transport import protocol
from nearhit.cache.remote.transport.peers import Call, exchange
from nearhit.cache.store import EntryStore
from nearhit.cluster.launch import local
from tests.cache.storage_rig import floats, scope, soon

X, Y = floats(0, 2000).astype(float), floats(1, 1000).astype(float)


def metadata(*fields):
    return {"metadata": msgspec.msgpack.encode(fields)}


NOTES = [
    *(
        metadata(kind, [1000])
        for kind in ("|O", "O", "<M8[s]", "|V8", "<U2", "T", "i4,i4", "2f4", "?!")
    ),
    *(
        metadata("<f8", shape)
        for shape in ([999], [-1000], [-1, -1000], [1 << 60], [1000] + [1] * 99)
    ),
    metadata("<f8", [1 << 63, 0]),
    *(
        metadata("<f8", [1000], b"", [[part]])
        for part in (["array", "|O", [1000]], ["array", "<f8", [999]], ["number", "<f8", [1000]])
    ),
    metadata("<f8"),
    metadata(8, "shape"),
    {"metadata": b""},
    {"metadata": b"\xc1"},
    {"metadata": b"\x92\xa2\xff\xfe\x90"},
]
FIELDS = [
    {"size": -1},
    {"size": 1 << 62} | metadata("|u1", [1 << 62]),
    {"size": 0} | metadata("<f8", [0]),
    {"extents": b"short"},
    {"extents": EXTENT.pack(1 << 63, 1 << 63)},
    {"extents": EXTENT.pack(0, 0) * 99},
    {"sums": b"abc"},
    {"payload": b"short"},
    {"payload": bytes(8000)},
    {"cost": math.nan},
    {"key_bytes": b"abc"},
    {"holder": Holder("nowhere", -1, -1, 1 << 62)},
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with local.private(tmp_path_factory.mktemp("cluster"), 2, cache_memory=64 << 20) as cluster:
        yield cluster


def publish(cache, job, location, x, change):
    """Publish an entry with valid checksums for its note, and any other fields as they come."""
    operator = cache.operator("f", linear=True)._entries
    store, usage = operator.context.store, operator.usage
    usage.publish = False
    where, key = operator.scope(x, location, False), operator.context.sketch.of(x)[0]
    told = (metadata("<f8", [1000]) | change)["metadata"]
    entry = msgspec.structs.replace(store.put(where, key, Y, told, usage), **change)
    entry.seal = entry.description_sum()
    (owner,) = store._remote.placement.ring.owners([entry.bucket])
    call = Call(owner, protocol.Publish(job, [entry], []))
    exchange([call], soon(), patient=True)
    assert isinstance(call.reply, protocol.Done) and store.flush(20)


@pytest.mark.parametrize("sockets", ["", "1"])
def test_an_entry_with_a_bad_description_is_a_miss(cluster, monkeypatch, sockets):
    monkeypatch.setenv(SOCKETS_ONLY_VARIABLE, sockets)
    job = {"job": f"job{sockets}", "geometry": {}, "tolerance": 0.1}
    with (
        nearhit.connect(cluster.spec, node="node0", **job) as producer,
        nearhit.connect(cluster.spec, node="node1", **job) as reader,
    ):
        monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 20.0)
        operator = reader.operator("f", solver="unchecked")
        for location, change in enumerate(NOTES + FIELDS):
            publish(producer, job["job"], location, X, change)
            assert operator.lookup(X, location=location) is None, change
        publish(producer, job["job"], "sound", X, {})
        monkeypatch.setattr("nearhit.cache.remote.fetch.Fetcher.can_reach", lambda *_: True)
        assert np.array_equal(operator.lookup(X, location="sound"), Y)


def test_bytes_are_never_read_into_an_array_of_objects():
    store = EntryStore(None, "job", memory=1 << 20)
    entry = store.put(scope(0), floats(0), Y)
    with pytest.raises(TypeError, match="only numbers"):
        store.read(entry, np.empty(1000, object), soon())
    store.close()
