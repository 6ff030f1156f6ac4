import os
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from nearhit.cache.local.arena import GRANULE, Space
from nearhit.cache.local.entry import EXTENT, PIECE, spans
from nearhit.cache.store import EntryStore
from tests.cache.storage_rig import floats, get, scope, soon

MB = 1 << 20


@pytest.fixture
def store():
    store = EntryStore(None, "job", memory=64 * MB)
    yield store
    store.close()


def resident(store):
    return os.fstat(store._own_entries.arena.holder.file).st_blocks * 512


@pytest.mark.parametrize("size", [0, 1, 63, 64, 65, 4097, PIECE, PIECE + 1, 2 * PIECE + 77])
def test_a_payload_of_any_size_comes_back_bit_for_bit(store, size):
    payload = np.random.default_rng(size).integers(0, 256, size, np.uint8)
    entry = store.put(scope(1), floats(1), payload, b"note")
    out = np.zeros(size + 1, np.uint8)[1:]
    assert store.read(entry, out, soon())
    assert np.array_equal(out, payload)
    assert not store.read(entry, np.zeros(size + 1, np.uint8), soon())


def test_find_keeps_to_scope_and_radius_and_gives_the_nearest_then_newest_first(store):
    key, step = floats(1), np.eye(512, dtype=np.float32)[300]
    far, old, new, _ = (store.put(scope(1), key + d * step, floats(2)) for d in (2, 1, 1, 3))
    store.put(scope(2), key, floats(2))
    store.put(scope(1)[:8] + bytes(8), key, floats(2))  # the same bucket, but another scope
    assert store.find(scope(1), key, 2.5, 8, soon()) == [new, old, far]
    assert store.find(scope(1), key, 0.99, 8, soon()) == []
    assert store.find(scope(1), key * np.nan, np.inf, 8, soon()) == []
    assert store.find(scope(1), key, np.nan, 8, soon()) == []
    assert store.find(scope(1), key[:256], np.inf, 8, soon()) == []


@pytest.mark.parametrize("size", [1e-30, 1e30])
def test_distances_neither_vanish_nor_overflow(store, size):
    key = floats(1) * np.float32(size)
    store.put(scope(1), key, floats(2))
    norm = np.linalg.norm(key.astype(float))
    assert store.find(scope(1), key * np.float32(1.1), 0.11 * norm, 1, soon())
    assert not store.find(scope(1), key * np.float32(1.1), 0.09 * norm, 1, soon())


@pytest.mark.parametrize("dtype", ["f4", "f8", "c8", "c16"])
@pytest.mark.parametrize(("count", "depth"), [(5, 1), (3001, 2), (PIECE // 4 + 3, 3)])
def test_a_blend_is_the_weighted_sum(store, dtype, count, depth):
    payloads = [floats(i, count).astype(dtype) * (1j if "c" in dtype else 1) for i in range(depth)]
    entries = [store.put(scope(1), floats(i), payloads[i]) for i in range(depth)]
    weights, out = [2.0, -1.5, 0.25][:depth], np.full(count, np.nan, dtype)
    assert store.blend(entries, weights, out, soon())
    np.testing.assert_allclose(out, np.tensordot(weights, payloads, 1), atol=2e-6)


def test_batches_give_each_item_its_own_answer(store):
    payloads = floats(0, 80 * 65536).reshape(80, -1)
    keys, outs = payloads[:, :512], np.empty_like(payloads)
    entries = store.put_many([scope(i) for i in range(80)], keys, payloads)
    store._own_entries.arena.memory[EXTENT.unpack(entries[7].extents)[0]] ^= 1
    good = np.array(store.read_many(entries, list(outs), soon()))
    assert np.flatnonzero(~good).tolist() == [7]
    np.testing.assert_array_equal(outs[good], payloads[good])
    assert not entries[7].stored


def test_every_flipped_bit_is_a_miss(store):
    payload, out = floats(1, 50), np.empty(50, np.float32)
    for bit in range(payload.nbytes * 8):
        entry = store.put(scope(1), floats(1), payload)
        store._own_entries.arena.memory[EXTENT.unpack(entry.extents)[0] + bit // 8] ^= 1 << bit % 8
        assert not store.read(entry, out, soon())


@pytest.mark.parametrize("unit", [8, 64, 4096, PIECE])
def test_swapped_parts_are_a_miss(store, unit):
    payload = floats(1, 2 * PIECE // 4)
    entry = store.put(scope(1), floats(1), payload)
    ((start, size),) = spans(entry.extents, entry.size)
    parts = np.frombuffer(store._own_entries.arena.memory[start : start + size], np.uint8)
    parts.reshape(-1, unit)[[0, 1]] = parts.reshape(-1, unit)[[1, 0]]
    assert not store.read(entry, payload.copy(), soon())


@pytest.mark.parametrize(
    "change",
    [
        {"scope": scope(2)},
        {"key_bytes": floats(2).tobytes()},
        {"metadata": b"other"},
        {"extents": EXTENT.pack(1 << 62, 2048)},
        {"extents": EXTENT.pack(64, (1 << 64) - 64)},
        {"extents": b""},
        {"sums": b""},
    ],
)
def test_the_checksum_binds_the_payload_to_its_description(store, change):
    entry = store.put(scope(1), floats(1), floats(3), b"note")
    forged = msgspec.structs.replace(entry, stored=False, **change)
    assert not store.read(forged, np.empty(512, np.float32), soon())
    assert store.read(entry, np.empty(512, np.float32), soon())


def test_a_read_past_its_deadline_is_a_miss(store):
    entry = store.put(scope(1), floats(1), floats(2))
    assert not store.read(entry, np.empty(512, np.float32), soon(-1e-6))
    assert (store.late, entry.stored) == (1, True)


def test_a_slot_that_is_being_overwritten_never_gives_a_torn_payload(store):
    held = [store.put(scope(1), floats(1), np.zeros(1 << 16, np.float32), b"0")]

    def overwrite():
        for value in range(1, 1500):
            store.supersede(held[0])
            payload = np.full(1 << 16, value, np.float32)
            held[0] = store.put(scope(1), floats(1), payload, b"%d" % value)

    out = np.empty(1 << 16, np.float32)
    with ThreadPoolExecutor(1) as pool:
        writer = pool.submit(overwrite)
        while not writer.done():
            if store.read(entry := held[0], out, soon()):
                assert out.min() == out.max() == int(entry.metadata)
        writer.result()
    assert store.read(held[0], out, soon())


def test_a_failed_put_takes_no_space(store):
    with pytest.raises((ValueError, BufferError)):
        store.put(scope(1), floats(1), floats(1, 4096)[::2])
    assert store.stats()["bytes"] == 0


def test_memory_stays_within_the_limit_under_mixed_sizes():
    store, random = EntryStore(None, "job", memory=8 * MB), np.random.default_rng(0)
    kept = {}
    for i in range(3000):
        payload = floats(i, int(2 ** random.uniform(2, 18)))
        if entry := store.put(scope(i % 300), floats(i), payload):
            kept[i] = entry
        assert store.stats()["bytes"] <= 8 * MB
    assert resident(store) <= 8 * MB
    assert store.stats()["bytes"] > 6 * MB
    for i, entry in kept.items():
        if entry.stored:
            assert np.array_equal(
                get(store, scope(i % 300), floats(i), entry.size // 4), floats(i, entry.size // 4)
            )
    assert store.put(scope(0), floats(0), np.zeros(8 * MB, np.uint8)) is None


def test_superseded_memory_is_used_again_before_fresh_memory(store):
    for i in range(100):
        store.supersede(store.put(scope(i), floats(i), np.zeros(MB, np.uint8)))
    assert store._own_entries._space.top <= 2 * MB
    assert resident(store) <= 4 * MB  # with the huge page that is made ready ahead of need


def test_shrinking_returns_memory_to_the_system(store):
    for i in range(40):
        store.put(scope(i), floats(i), floats(i, MB // 4))
    store._own_entries.resize(10 * MB)
    assert 8 * MB <= store.stats()["bytes"] <= 10 * MB
    assert resident(store) <= 12 * MB  # a page may have been on its way in
    assert np.array_equal(get(store, scope(3), floats(3), MB // 4), floats(3, MB // 4))


def test_a_closed_or_empty_store_only_misses(store):
    entry = store.put(scope(1), floats(1), floats(2))
    store.close()
    assert not store.read(entry, np.empty(512, np.float32), soon())
    for each in (store, EntryStore(None, "job", memory=0)):
        assert each.put(scope(1), floats(1), floats(2)) is None


@given(st.lists(st.tuples(st.booleans(), st.integers(1, 40)), max_size=200))
def test_space_never_hands_out_a_byte_twice_and_loses_none(steps):
    space, held = Space(128 * GRANULE), []
    for take, number in steps:
        if take:
            free = 128 * GRANULE - sum(size for e in held for _, size in EXTENT.iter_unpack(e))
            extents = space.take(number * GRANULE)
            assert (extents is not None) == (number * GRANULE <= free)
            held += [extents] if extents else []
        elif held:
            space.give_back(held.pop(number % len(held)))
        ranges = sorted(each for extents in held for each in EXTENT.iter_unpack(extents))
        ends = [start + size for start, size in ranges]
        assert all(
            end <= start
            for end, (start, _) in zip(ends, [*ranges[1:], (space.limit, 0)], strict=False)
        )
    for extents in held:
        space.give_back(extents)
    assert space.top == 0
