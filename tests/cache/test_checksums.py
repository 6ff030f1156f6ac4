"""No checksum or digest takes one structured array for another, and a replaced entry is a miss."""

import contextlib
import os

import numpy as np
import pytest

import nearhit
from nearhit.cache.keys.key import Sketch
from nearhit.cache.local.codes import WHOLE, Table, pass_rows
from nearhit.cache.local.entry import spans
from nearhit.cache.store import EntryStore
from nearhit.state.offload.checked_file import CheckedFile
from tests.cache.remote_rig import MB
from tests.cache.storage_rig import floats, scope, soon
from tests.cache.structured import PAIRS, pairs

each_kind = pytest.mark.parametrize("kind", PAIRS)


@pytest.fixture
def store():
    with contextlib.closing(EntryStore(None, "job", memory=32 * MB)) as store:
        yield store


@each_kind
def test_a_payload_that_has_changed_in_place_is_a_miss(store, kind):
    for seed, (one, other) in enumerate(pairs(kind)):
        entry, out = store.put(scope(seed), floats(0), one), np.empty_like(one)
        assert store.read(entry, out, soon())
        ((start, size),) = spans(entry.extents, entry.size)
        store._own_entries.arena.memory[start : start + size] = other.tobytes()
        if seed % 2 and one.dtype.kind == "f":
            assert not store.blend([entry, entry], [0.5, 0.5], out, soon())
        else:
            assert not store.read(entry, out, soon())


@each_kind
def test_inputs_have_their_own_digests(kind):
    for seed, (one, other) in enumerate(pairs(kind)):
        sketch = Sketch(seed * 0x1234567)
        assert sketch.digest(one) != sketch.digest(other)


def test_an_undeclared_operator_never_answers_for_a_near_input(monkeypatch):
    monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 10.0)
    with nearhit.connect(None, job="masks", geometry={}, tolerance=0.1) as cache:
        operator, hits = cache.operator("same"), 0
        for number, (one, other) in enumerate(pairs("on a level ground", 500)):
            assert operator.put(one, one, location=number)
            assert operator.lookup(other, location=number) is None
            hits += operator.lookup(one, location=number) is not None
        assert hits == 500 and cache.stats()["near"] == 1000


@each_kind
def test_a_changed_piece_of_offloaded_state_is_found(kind, tmp_path):
    file = CheckedFile(os.open(tmp_path / "scratch", os.O_CREAT | os.O_RDWR))
    for one, other in pairs(kind):
        file.cut(1)
        piece = np.array([[0, 0, one.nbytes, 0]])
        file.verify(memoryview(bytes(one.nbytes)), piece)
        for _ in "before it is written", "after":
            with pytest.raises(OSError, match="other bytes"):
                file.verify(memoryview(other.tobytes()), piece)
            file.note(memoryview(one.tobytes()), piece)
            file.verify(memoryview(one.tobytes()), piece)


def table_of(values):
    table = Table(1, values.shape[2], WHOLE)
    kept = np.zeros((*values.shape[:2], table.row_bytes), np.uint8)
    pass_rows(values, table.update().adder(kept), write=False)
    assert table.is_sound(kept, 0)
    return table, kept


@pytest.mark.parametrize("level", [0, 1])
def test_a_few_flips_of_one_bit_of_a_tables_words_are_found(level):
    table, kept = table_of(np.full((1, 1, 128), level, np.float32))
    for seed in range(3000):
        random, damaged = np.random.default_rng(seed), kept.copy()
        words = random.choice(128, random.integers(1, 5), replace=False)
        damaged.view(np.uint32)[0, 0, words] ^= 1 << seed % 32
        assert not table.is_sound(damaged, 0)


def test_marks_that_have_moved_within_a_tables_piece_are_found():
    for seed in range(1000):
        random, values = np.random.default_rng(seed), np.zeros((1, 1, 128), np.float32)
        values[0, 0, 4 * random.choice(32, 2, replace=False)] = 1
        table, kept = table_of(values)
        random.shuffle((moved := kept.copy()).view(np.uint32)[0, 0, :128])
        assert table.is_sound(moved, 0) == np.array_equal(moved, kept)


def test_two_flipped_bits_of_a_tables_piece_are_found():
    """In one column of words, or at the same place in their words, where they might cancel."""
    _, kept = table_of(floats(0, 128)[None, None])
    one, other = np.triu_indices(32 * 128, 1)
    chosen = (one % 32 == other % 32) | (one // 32 % 16 == other // 32 % 16)
    table = Table(1, 128, WHOLE, np.ones(1, np.uint32))
    words = kept.view(np.uint32)[0, 0]
    for bits in zip(one[chosen][::7].tolist(), other[chosen][::7].tolist(), strict=True):
        for is_damaged in True, False:
            for bit in bits:
                words[bit // 32] ^= 1 << bit % 32
            assert not (is_damaged and table.is_sound(kept, 0))
    assert table.is_sound(kept, 0)
