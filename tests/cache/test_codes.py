"""The codec for differences, and the table of entries."""

import numpy as np
import pytest

from nearhit.cache.local.codes import (
    PIECE,
    WHOLE,
    Codes,
    Damaged,
    Table,
    code_bytes,
    kept_bytes,
    pass_rows,
    slots_of,
    spread,
    squeeze,
)
from nearhit.cache.policy.rounding import WIDTHS
from nearhit.cache.split import owed

PLACES, ROWS = 3, 4
each_table = pytest.mark.parametrize("kept_bits", [8, 16, WHOLE])


def random(width, seed=1, scale=1.0):
    values = np.random.default_rng(seed).standard_normal((PLACES, ROWS, width))
    return (scale * values).astype(np.float32)


def new_codes(width, bits, chosen=range(PLACES)):
    array = np.zeros((len(chosen), ROWS, code_bytes(width, bits)), np.uint8)
    return Codes(array, width, bits, slots_of(np.array(chosen), PLACES))


def opened(codes):
    values = np.zeros((len(codes.slots), ROWS, codes.width), np.float32)
    pass_rows(values, codes.reader(), write=True)
    return values


class End:
    """A table with its bytes, which start as rubbish."""

    def __init__(self, width, bits):
        self.table = Table(PLACES, width, bits)
        self.kept = np.full((PLACES, ROWS, self.table.row_bytes), 0x7F, np.uint8)

    def send(self, values, codes, fresh=False):
        values, self.update = values.copy(), self.table.update(codes.slots >= 0, fresh)
        pass_rows(values, self.update.sender(self.kept, codes), write=True)
        return values

    def receive(self, codes):
        values, self.update = opened(codes), self.table.update(codes.slots >= 0)
        pass_rows(values, codes.reader(), self.update.adder(self.kept), write=True)
        return values


@each_table
@pytest.mark.parametrize("bits", WIDTHS)
@pytest.mark.parametrize("width", [1, 70, PIECE, 2 * PIECE + 1])
@pytest.mark.parametrize("scale", [0, 1e-20, 1, 1e20])
def test_both_ends_hold_the_same_bits_and_close_in_on_the_input(bits, width, scale, kept_bits):
    x, codes = random(width, scale=scale), new_codes(width, bits, [2, 0])
    sender, receiver = End(width, kept_bits), End(width, kept_bits)
    floor = 2e-7 if kept_bits == WHOLE else 2 ** (1 - kept_bits) / 2**bits + 2e-7
    for turn in (1, 2):
        held, received = sender.send(x, codes), receiver.receive(codes)
        assert not sender.update.damaged.any() and not receiver.update.damaged.any()
        assert abs(held - x)[::2].max() <= ((1.02 / 2**bits) ** turn + floor) * abs(x).max()
        np.testing.assert_array_equal(received[::2], held[::2])
        np.testing.assert_array_equal(receiver.kept, sender.kept)
    assert (sender.kept[1] == 0x7F).all() and not received[1].any()


@pytest.mark.parametrize("bits", WIDTHS)
def test_each_piece_is_rounded_to_its_own_size(bits):
    x = random(5 * PIECE) * np.float32([0, 1e-20, 1e-3, 1, -1e30]).repeat(PIECE)
    pass_rows(x, (codes := new_codes(5 * PIECE, bits)).writer(), write=False)
    errors, sizes = (abs(each).reshape(-1, PIECE).max(1) for each in (opened(codes) - x, x))
    assert (errors <= 1.02 / 2**bits * sizes).all()


@each_table
@pytest.mark.parametrize("bits", WIDTHS)
@pytest.mark.parametrize("value", [np.nan, -np.nan, np.inf, -np.inf])
def test_a_value_that_is_not_finite_is_neither_hidden_nor_spread(value, bits, kept_bits):
    x, codes = random(PIECE + 9), new_codes(PIECE + 9, bits)
    x[1, 2, 3] = value
    sender, receiver = End(PIECE + 9, kept_bits), End(PIECE + 9, kept_bits)
    for _ in range(2):
        for values in sender.send(x, codes), receiver.receive(codes):
            assert not np.isfinite(values[1, 2, 3])
            values[1, 2, :PIECE] = 0
            assert np.isfinite(values).all()


def test_a_reader_adds_another_of_any_width():
    some, others = new_codes(70, 3, [0, 1]), new_codes(70, 12, [1])
    for seed, codes in enumerate((some, others)):
        pass_rows(random(70, seed), codes.writer(), write=False)
    pass_rows(values := np.zeros((PLACES, ROWS, 70), "f"), some.reader(others.reader()), write=True)
    np.testing.assert_allclose(values, opened(some) + opened(others), atol=1e-6)


@each_table
def test_every_flipped_bit_of_a_piece_is_caught(kept_bits):
    end, codes, x = End(PIECE, kept_bits), new_codes(PIECE, 4), random(PIECE)
    for bit in range(8 * kept_bytes(PIECE, kept_bits)):
        end.send(x, codes, fresh=True)
        end.kept[1, 2, bit // 8] ^= 1 << bit % 8
        end.send(x, codes)
        assert end.update.damaged.tolist() == [False, True, False], bit


@each_table
@pytest.mark.parametrize("how", ["stale", "zeroed", "place", "row", "piece"])
@pytest.mark.parametrize("action", ["send", "receive"])
@pytest.mark.parametrize("scale", [0, 1])
def test_a_stale_zeroed_or_misplaced_piece_is_caught(how, action, scale, kept_bits):
    end, codes = End(2 * PIECE, kept_bits), new_codes(2 * PIECE, 4)
    x, pieces = random(2 * PIECE, scale=scale), end.kept.reshape(PLACES, ROWS, 2, -1)
    end.send(x, codes)
    others = {"stale": pieces[1, 2, 0].copy(), "zeroed": 0}
    others |= {"place": pieces[0, 2, 0], "row": pieces[1, 3, 0], "piece": pieces[1, 2, 1]}
    end.send(x, codes)
    pieces[1, 2, 0] = others[how]
    end.send(x, codes) if action == "send" else end.receive(codes)
    assert end.update.damaged.tolist() == [False, True, False]
    with pytest.raises(Damaged, match="the entry did not match"):
        end.update.check("the entry")
    np.testing.assert_allclose(end.send(x, codes, fresh=True), x, atol=0.3)
    end.update.check("a fresh entry")


@each_table
def test_a_table_may_be_updated_in_parts_but_not_twice(kept_bits):
    whole, parts, codes = End(70, kept_bits), End(70, kept_bits), new_codes(70, 4)
    for seed in range(2):
        x, update = random(70, seed), parts.table.update()
        whole.send(x, codes)
        for rows in slice(1, ROWS), slice(0, 1):
            part = codes._replace(array=codes.array[:, rows])
            port = update.sender(parts.kept[:, rows], part, (0, rows.start))
            pass_rows(x[:, rows], port, write=False)
        update.check("an entry")
        np.testing.assert_array_equal(parts.kept, whole.kept)
    pass_rows(x[:, rows], port, write=False)
    assert update.damaged.all()


@pytest.mark.parametrize("bits", [3, 8])
def test_what_an_owner_rounds_away_comes_with_its_later_answers(bits):
    given, reply = (Codes(new_codes(70, each).array[:1], 70, each) for each in (WHOLE, bits))
    kept = np.zeros((ROWS, owed.owed_bytes(70)), np.uint8), np.zeros(owed.notes_shape(ROWS))
    triple = owed.on_array(lambda whole: np.multiply(whole, 3, out=whole), random(70)[0])
    wanted, result = np.zeros((2, 1, ROWS, 70))
    for seed in range(50):
        pass_rows(x := random(70, seed)[:1], given.writer(), write=False)
        change, _ = owed.answer(triple, given, reply, *kept, fresh=not seed)
        wanted, result = wanted + 3 * x, result + opened(reply)
        assert change == pytest.approx(9 * np.vdot(x, x), rel=1e-4)
        assert abs(result - wanted).max() <= 1.03 / 2**bits * abs(opened(reply)).max() * 8 / 7
    kept[0][1, 5] ^= 4
    with pytest.raises(Damaged, match="owner"):
        owed.answer(triple, given, reply, *kept, fresh=False)


def test_an_adder_gives_a_transient_share_on_top_and_does_not_keep_it():
    end, first, second = End(70, WHOLE), random(70, 1), random(70, 2)
    for values in (given := [first.copy(), second.copy()]):
        pass_rows(values, end.table.update().adder(end.kept, transient=0.25), write=True)
    np.testing.assert_allclose(given, [1.25 * first, first + 1.25 * second], atol=1e-5)


def test_arrays_that_do_not_match_are_refused():
    x, codes, end = random(PIECE), new_codes(PIECE, 4), End(PIECE, 16)
    update = end.table.update()
    for call in (
        lambda: codes._replace(bits=8).reader(),
        lambda: codes._replace(bits=1).reader(),
        lambda: codes._replace(width=PIECE + 1).writer(),
        lambda: codes._replace(slots=codes.slots + 1).reader(),
        lambda: codes._replace(slots=codes.slots.astype(np.int64)).reader(),
        lambda: codes._replace(array=codes.array.repeat(2, 2)[..., ::2]).reader(),
        lambda: codes.reader(codes._replace(array=codes.array[:, 1:]).reader()),
        lambda: update.answerer(end.kept, codes, np.zeros(ROWS)),
        lambda: update.sender(end.kept[1:], codes),
        lambda: update.sender(end.kept[:, 1:], codes),
        lambda: update.adder(end.kept[..., 1:]),
        lambda: update.adder(end.kept, (1, 0)),
        lambda: pass_rows(x[1:], codes.reader(), write=True),
        lambda: pass_rows(random(PIECE + 1), codes.reader(), write=True),
        lambda: pass_rows(x.astype(float), codes.reader(), write=True),
        lambda: pass_rows(x, codes.reader(), update.adder(end.kept[:, 1:]), write=True),
        lambda: pass_rows(x, None, write=True),
    ):
        with pytest.raises(ValueError, match="do not match"):
            call()


def of_every_size():
    """Each row has pieces of 22 sizes, from far under the first place's unit of 1 to far over."""
    sizes = np.repeat(2.0 ** np.arange(-8, 14), PIECE)
    return (random(len(sizes)).clip(-2, 2) * sizes).astype(np.float32), np.float32([1, 3, 700])


def test_with_units_a_piece_of_any_size_loses_under_one_unit_and_both_ends_agree():
    values, units = of_every_size()
    sender, codes = End(values.shape[2], WHOLE), new_codes(values.shape[2], 16)
    held = sender.send(values, codes._replace(units=units))
    assert np.array_equal(held, opened(codes))
    lost = np.abs(held - values).max(axis=(1, 2))
    assert (0.3 * units < lost).all() and (lost < 0.8 * units).all()


@pytest.mark.parametrize("bits", WIDTHS[:-1])
def test_codes_travel_without_their_slack_and_open_to_the_same_values(bits):
    values, units = of_every_size()
    sent, received = (new_codes(values.shape[2], bits) for _ in "ab")
    pass_rows(values, sent.writer(), write=False)
    assert np.array_equal(squeeze(sent.array, bits), sent.array.ravel())
    pass_rows(values, sent._replace(units=units).writer(), write=False)
    spread(squeezed := squeeze(sent.array, bits), received.array.reshape(-1), bits)
    assert len(squeezed) < 0.7 * sent.array.nbytes
    assert np.array_equal(opened(received), opened(sent))
    for wrong in squeezed[:-1], np.r_[squeezed, squeezed[:2]]:
        with pytest.raises(Damaged):
            spread(wrong, received.array.reshape(-1), bits)


@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_units_hide_no_value_that_is_not_finite(value):
    values, codes = random(PIECE), new_codes(PIECE, 8)
    values[1, 2, 3] = value
    pass_rows(values, codes._replace(units=np.float32([1, 1e30, 1])).writer(), write=False)
    assert not np.isfinite(opened(codes)[1, 2]).all()
