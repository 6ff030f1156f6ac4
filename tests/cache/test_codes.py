"""The codec for differences, and the table of entries."""

import contextlib
import itertools
from importlib import import_module

import numpy as np
import pytest

from nearhit.cache.local.codes import (
    OWED,
    PIECE,
    STEPPED_WIDTHS,
    TREND,
    WHOLE,
    Codes,
    Damaged,
    Repayment,
    Table,
    code_bytes,
    kept_bytes,
    pass_rows,
    slots_of,
    spread,
    squeeze,
)
from nearhit.cache.native._codes4 import most_lanes
from nearhit.cache.policy.rounding import WIDTHS
from nearhit.cache.split import owed

PLACES, ROWS = 3, 4
BUILDS = [lanes for lanes in (4, 8, 16) if lanes <= most_lanes()]


def use_build(monkeypatch, lanes):
    build = import_module(f"nearhit.cache.native._codes{lanes}")
    monkeypatch.setattr("nearhit.cache.local.codes._codes", build)


@pytest.fixture(autouse=True, params=BUILDS)
def each_build(request, monkeypatch):
    use_build(monkeypatch, request.param)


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

    def __init__(self, width, bits=WHOLE):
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


@pytest.mark.parametrize("bits", WIDTHS)
@pytest.mark.parametrize("width", [1, 70, PIECE, 2 * PIECE + 1])
@pytest.mark.parametrize("scale", [0, 1e-20, 1, 1e20])
def test_both_ends_hold_the_same_bits_and_close_in_on_the_input(bits, width, scale):
    x, codes = random(width, scale=scale), new_codes(width, bits, [2, 0])
    sender, receiver = End(width), End(width)
    floor = 2e-7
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


@pytest.mark.parametrize("bits", WIDTHS)
@pytest.mark.parametrize("value", [np.nan, -np.nan, np.inf, -np.inf])
def test_a_value_that_is_not_finite_is_neither_hidden_nor_spread(value, bits):
    x, codes = random(PIECE + 9), new_codes(PIECE + 9, bits)
    x[1, 2, 3] = value
    sender, receiver = End(PIECE + 9), End(PIECE + 9)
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


def test_every_flipped_bit_of_a_piece_is_caught():
    end, codes, x = End(PIECE), new_codes(PIECE, 4), random(PIECE)
    for bit in range(8 * kept_bytes(PIECE, WHOLE)):
        end.send(x, codes, fresh=True)
        end.kept[1, 2, bit // 8] ^= 1 << bit % 8
        end.send(x, codes)
        assert end.update.damaged.tolist() == [False, True, False], bit


@pytest.mark.parametrize("how", ["stale", "zeroed", "place", "row", "piece"])
@pytest.mark.parametrize("action", ["send", "receive"])
@pytest.mark.parametrize("scale", [0, 1])
def test_a_stale_zeroed_or_misplaced_piece_is_caught(how, action, scale):
    end, codes = End(2 * PIECE), new_codes(2 * PIECE, 4)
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


def test_a_table_may_be_updated_in_parts_but_not_twice():
    whole, parts, codes = End(70), End(70), new_codes(70, 4)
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
    kept = np.zeros((ROWS, kept_bytes(70, OWED)), np.uint8), np.zeros(owed.notes_shape(ROWS))
    triple = owed.on_array(lambda whole: np.multiply(whole, 3, out=whole), random(70)[0])
    wanted, result = np.zeros((2, 1, ROWS, 70))
    for seed in range(50):
        pass_rows(x := random(70, seed)[:1], given.writer(), write=False)
        change, _ = owed.answer(triple, given, reply, *kept, not seed, Repayment())
        wanted, result = wanted + 3 * x, result + opened(reply)
        assert change == pytest.approx(9 * np.vdot(x, x), rel=1e-4)
        assert abs(result - wanted).max() <= 1.03 / 2**bits * abs(opened(reply)).max() * 8 / 7
    kept[0][1, 5] ^= 4
    with pytest.raises(Damaged, match="owner"):
        owed.answer(triple, given, reply, *kept, False, Repayment())


def velocity_left_by_rounding(share, momentum=0.95):
    """In steps: the errors of 60 answers' total, as a solver's momentum adds them up."""
    given, reply = (Codes(new_codes(70, each).array[:1], 70, each) for each in (WHOLE, 8))
    reply = reply._replace(units=np.ones(1, "f"))
    kept = np.zeros((ROWS, kept_bytes(70, OWED)), np.uint8), np.zeros(owed.notes_shape(ROWS))
    same, error, velocity = owed.on_array(lambda _: None, random(70)[0]), 0, 0
    for seed in range(60):
        pass_rows(x := random(70, seed, 5)[:1], given.writer(), write=False)
        owed.answer(same, given, reply, *kept, not seed, Repayment(share, momentum))
        error = error + opened(reply) - x
        velocity = momentum * velocity + error
    return velocity.std()


def test_answers_that_repay_their_debt_leave_only_the_last_rounding_in_the_momentum():
    assert velocity_left_by_rounding(0) > 0.8 and velocity_left_by_rounding(1) < 0.32


def test_an_adder_gives_a_transient_share_on_top_and_does_not_keep_it():
    end, first, second = End(70, WHOLE), random(70, 1), random(70, 2)
    for values in (given := [first.copy(), second.copy()]):
        pass_rows(values, end.table.update().adder(end.kept, transient=0.25), write=True)
    np.testing.assert_allclose(given, [1.25 * first, first + 1.25 * second], atol=1e-5)


def test_arrays_that_do_not_match_are_refused():
    x, codes, end = random(PIECE), new_codes(PIECE, 4), End(PIECE)
    update, owing = end.table.update(), End(PIECE, OWED)
    for call in (
        lambda: codes._replace(bits=8).reader(),
        lambda: codes._replace(bits=1).reader(),
        lambda: codes._replace(width=PIECE + 1).writer(),
        lambda: codes._replace(slots=codes.slots + 1).reader(),
        lambda: codes._replace(slots=codes.slots.astype(np.int64)).reader(),
        lambda: codes._replace(array=codes.array.repeat(2, 2)[..., ::2]).reader(),
        lambda: codes.reader(codes._replace(array=codes.array[:, 1:]).reader()),
        lambda: owing.table.update().answerer(owing.kept, codes, np.zeros(ROWS), Repayment()),
        lambda: update.answerer(end.kept, codes, np.zeros((ROWS, 2)), Repayment()),
        lambda: codes._replace(units=np.ones(PLACES, "f")).writer(),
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


def test_with_units_a_piece_of_any_size_loses_half_a_unit_and_both_ends_agree():
    values, units = of_every_size()
    sender, codes = End(values.shape[2], WHOLE), new_codes(values.shape[2], 16)
    held = sender.send(values, codes._replace(units=units))
    assert np.array_equal(held, opened(codes))
    lost = np.abs(held - values).max(axis=(1, 2))
    assert (0.4 * units < lost).all() and (lost < 0.51 * units).all()


def through_a_link(codes):
    """Their squeezed bytes, which must give them back."""
    squeezed, arrived = (
        squeeze(codes.array, codes.bits, codes.width),
        np.full_like(codes.array, 0x7F),
    )
    spread(squeezed, [arrived], codes.bits, codes.width)
    assert np.array_equal(arrived, codes.array)
    return squeezed


@pytest.mark.parametrize("bits", STEPPED_WIDTHS)
def test_squeezed_codes_come_back_as_they_were_or_not_at_all(bits):
    values, units = of_every_size()
    sent = new_codes(values.shape[2], bits)
    pass_rows(values, sent._replace(units=units).writer(), write=False)
    squeezed = through_a_link(sent)
    assert len(squeezed) < 0.7 * sent.array.nbytes
    for wrong in *(squeezed[:end] for end in range(40)), squeezed[:-1], np.r_[squeezed, squeezed]:
        with pytest.raises(Damaged):
            spread(wrong, [sent.array.copy()], bits, sent.width)


@pytest.mark.parametrize("bits", STEPPED_WIDTHS)
def test_arrays_that_were_squeezed_with_their_ends_can_be_joined_in_any_order(bits):
    arrays = np.random.default_rng(0).integers(3, size=(6, code_bytes(128, bits)), dtype=np.uint8)
    arrays[:, :2] = np.array([0, 0, 7, 7, 0, 9])[:, None]  # heads that repeat, or are zero
    parts = np.split(squeeze(list(arrays), bits, 128, ends := np.zeros(6, np.int64)), ends[:-1])
    order = [3, 0, 5, 1, 2]
    spread(
        np.concatenate([parts[n] for n in order]), [arrived := np.empty_like(arrays[1:])], bits, 128
    )
    assert np.array_equal(arrived, arrays[order])


@pytest.mark.parametrize("bits", STEPPED_WIDTHS)
def test_any_bytes_can_be_squeezed_and_none_overrun_a_reader(bits):
    codes, rng = new_codes(40 * PIECE, bits), np.random.default_rng(0)
    for share in 0, 0.002, 0.02, 0.1, 0.5, 1:
        for run in 1, 8, 16:  # of large integers side by side, among zeros
            for values in rng.integers(256, size=codes.array.shape), 0x80, 0x7F, 0xF0, 0xFF:
                chosen = (rng.random(codes.array.size // run + 1) < share).repeat(run)
                codes.array[...] = values * chosen[: codes.array.size].reshape(codes.array.shape)
                rubbish = rng.permutation(through_a_link(codes))
                with contextlib.suppress(Damaged):
                    spread(rubbish, [codes.array], bits, codes.width)


@pytest.mark.parametrize("spread_in_steps", [0.7, 1, 1.5, 2, 3, 10, 25])
def test_squeezed_codes_are_within_a_third_of_a_bit_of_their_entropy(spread_in_steps):
    values, codes = random(50 * PIECE, scale=spread_in_steps), new_codes(50 * PIECE, 8)
    pass_rows(values, codes._replace(units=np.ones(PLACES, "f")).writer(), write=False)
    shares = np.unique(np.rint(values), return_counts=True)[1] / values.size
    assert 8 * len(through_a_link(codes)) / values.size < 0.33 - shares @ np.log2(shares)


@pytest.mark.parametrize("bits", STEPPED_WIDTHS)
@pytest.mark.parametrize("likeness", [0.5, 0.8, 0.95, 1])
def test_a_row_costs_little_more_than_what_it_adds_to_the_one_before(bits, likeness):
    def bits_of(values):
        codes = new_codes(values.shape[2], bits)._replace(units=np.ones(PLACES, "f"))
        pass_rows(values, codes.writer(), write=False)
        return 8 * len(through_a_link(codes)) / values.size

    news = random(20 * PIECE, scale=20)
    news[:, 1:] *= np.sqrt(1.01 - likeness**2)
    rows = news.copy()
    for row in range(1, ROWS):
        rows[:, row] += likeness * rows[:, row - 1]
    assert bits_of(rows) < bits_of(news) + 0.05


@pytest.mark.parametrize("bits", STEPPED_WIDTHS)
def test_rows_that_repeat_take_a_byte_for_each_piece(bits):
    codes = new_codes(20 * PIECE, bits)._replace(units=np.ones(PLACES, "f"))
    pass_rows(random(20 * PIECE, scale=5)[:, [0] * ROWS], codes.writer(), write=False)
    first_rows = squeeze(codes.array[:, 0], bits, codes.width)
    assert len(through_a_link(codes)) == len(first_rows) + PLACES * (ROWS - 1) * 20


class Link:
    """Two ends that keep a trend of the changes."""

    def __init__(self, bits=8, width=2 * PIECE):
        self.codes = new_codes(width, bits)._replace(units=np.full(PLACES, 0.01, "f"))
        self.writer, self.reader = End(width, TREND), End(width, TREND)

    def carry(self, change):
        """What the writer takes to have been sent, and what is read."""
        factors, ends = np.float32([[0.97, 0.95, 0.9]] * PLACES), []
        for end in self.writer, self.reader:
            end.update = end.table.update()
            ends.append(self.codes._replace(trend=end.update.trend(end.kept, factors, (0, 0))))
        pass_rows(sent := change.copy(), ends[0].writer(), write=True)
        return sent, opened(ends[1])


@pytest.mark.parametrize("bits", STEPPED_WIDTHS)
def test_a_trend_shortens_the_codes_of_steady_changes_and_costs_no_accuracy(bits):
    link, steady, lengths = Link(bits), random(2 * PIECE, scale=0.2), []
    for seed in range(8):
        sent, read = link.carry(change := steady + random(2 * PIECE, seed + 2, 0.003))
        assert np.array_equal(sent, read) and abs(read - change).max() < 0.0052
        assert np.array_equal(link.writer.kept, link.reader.kept)
        lengths.append(len(through_a_link(link.codes)))
    assert lengths[-1] < 0.5 * lengths[0]


@pytest.mark.parametrize("bits", STEPPED_WIDTHS)
@pytest.mark.parametrize("lanes", BUILDS)
def test_any_build_reads_the_codes_of_any_other_and_keeps_the_same_trend(bits, lanes, monkeypatch):
    (values, _), factors = of_every_size(), np.float32([[0.97, 0.95, 0.9]] * PLACES)
    link = Link(bits, width := values.shape[2])

    def codes_of(end):
        return link.codes._replace(trend=end.table.update().trend(end.kept, factors, (0, 0)))

    for seed in range(4):
        sent = values * (1 + random(width, seed, 0.1)) / 100
        pass_rows(sent, codes_of(link.writer).writer(), write=True)
        squeezed = squeeze(link.codes.array, bits, width)
        with monkeypatch.context() as other_machine:
            use_build(other_machine, lanes)
            assert np.array_equal(through_a_link(link.codes), squeezed)
            assert np.array_equal(opened(codes_of(link.reader)), sent)
        assert np.array_equal(link.writer.kept, link.reader.kept)


def test_a_writer_does_without_a_damaged_trend_and_a_reader_notes_one():
    link, change = Link(), random(2 * PIECE, scale=0.2)
    link.carry(change)
    link.writer.kept[1, 2, 5] ^= 64
    sent, read = link.carry(change)
    assert np.array_equal(sent, read) and not link.reader.update.damaged.any()
    assert np.array_equal(link.writer.kept, link.reader.kept)
    link.reader.kept[2, 0, 130] ^= 1
    link.carry(change)
    assert link.reader.update.damaged.tolist() == [False, False, True]


def test_like_errors_in_two_parts_of_a_piece_do_not_cancel():
    end, x = End(PIECE, WHOLE), random(PIECE)
    for first, second in itertools.combinations(range(0, 4 * PIECE, 32), 2):
        pass_rows(x, end.table.update(fresh=True).adder(end.kept), write=False)
        end.kept[1, 2, [first, second]] ^= 1
        assert not end.table.is_sound(end.kept, 0)


@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_units_hide_no_value_that_is_not_finite(value):
    values, codes = random(PIECE), new_codes(PIECE, 8)
    values[1, 2, 3] = value
    pass_rows(values, codes._replace(units=np.float32([1, 1e30, 1])).writer(), write=False)
    assert not np.isfinite(opened(codes)[1, 2]).all()
