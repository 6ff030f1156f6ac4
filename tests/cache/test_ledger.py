"""The native ledger, which a hit doesn't touch, against the plain recurrences."""

import numpy as np
import pytest

from nearhit.cache.local.codes import (
    DUES,
    WHOLE,
    Codes,
    Table,
    code_bytes,
    pass_rows,
    slots_of,
)
from nearhit.cache.turns.ledger import TRANSIENT, KeyLedger, Momenta, Turn
from nearhit.lamino.operators.planes import piece_width
from nearhit.lamino.operators.realdft import RealDft
from nearhit.lamino.solver.momentum import momentum

PLANES, ROWS, DEPTH, COLUMNS = 7, 2, 9, 150
WIDTH = piece_width(COLUMNS)
TRANSFORMS = {
    "plain": RealDft(DEPTH, 4, 12, np.ones(PLANES)),
    "chirp": RealDft(DEPTH, 4, 13.3, np.ones(PLANES)),
}


def states(count):
    """FISTA's `ahead` and volume before each iteration, on a rough path."""
    random = np.random.default_rng(0)
    volume, drift = random.standard_normal((2, ROWS, DEPTH, COLUMNS))
    for iteration in range(1, count):
        step = 0.01 * (drift + 0.3 * random.standard_normal(drift.shape))
        volume = volume + step
        ahead = volume + momentum(iteration - 1) * step
        yield iteration, (ahead.astype("f"), volume.astype("f"), no_dual())


def no_dual():
    return np.zeros((ROWS, DEPTH, 3, COLUMNS), np.int16)


def turns():
    """Leads that come and go at random, and rests that are often called off."""
    random, every = np.random.default_rng(1), np.arange(PLANES)
    has_rested = leads = np.zeros(PLANES, bool)
    for iteration in range(1, 1000):
        has_led, rests = leads, leads & (random.random(PLANES) < 0.8)
        leads = ((every + iteration) % 2 == 0) & (random.random(PLANES) < 0.8) & (iteration > 2)
        transient = TRANSIENT * (iteration > 2)
        yield Turn(rests, leads, has_rested, has_led, Momenta.at(iteration, momentum), transient)
        has_rested = rests


def opened(codes):
    pass_rows(values := np.zeros((PLANES, ROWS, WIDTH), "f"), codes.reader(), write=True)
    return values.reshape(PLANES, -1)


def new_codes(missed, bits):
    array = np.zeros((len(missed), ROWS, code_bytes(WIDTH, bits)), np.uint8)
    return Codes(array, WIDTH, bits, slots_of(missed, PLANES))


class Native:
    def __init__(self, z, bits=WHOLE):
        self.z, self.bits = z, bits
        self.tables = [Table(PLANES, WIDTH, each) for each in (WHOLE, DUES)]
        self._dues_from = self.tables[0].row_bytes
        self.kept = np.full((PLANES, ROWS, sum(t.row_bytes for t in self.tables)), 0x7F, np.uint8)

    def settle(self, turn, state):
        missed = np.flatnonzero(~turn.rests)
        codes, (entries, dues) = (
            new_codes(missed, self.bits),
            (t.update(missed) for t in self.tables),
        )
        self.tables[1].forget(missed[~turn.keeps_dues[missed]])
        part = dues.part(self.kept[..., self._dues_from :], (0, 0))
        port = entries.payer(self.kept, codes, turn.terms(), turn.needs_push.any(), dues=part)
        self.z.forward(state, missed, port)
        self.damaged = entries.damaged | dues.damaged
        return opened(codes)


def planes_of(z, state):
    z.forward(state, np.arange(PLANES), (codes := new_codes(np.arange(PLANES), WHOLE)).writer())
    return opened(codes)


@pytest.mark.parametrize("z", TRANSFORMS.values(), ids=TRANSFORMS)
@pytest.mark.parametrize(("bits", "apart"), [(WHOLE, 0.02), (8, 0.04), (5, 0.3)])
def test_what_is_sent_adds_up_to_the_plain_ledgers_entries(z, bits, apart):
    native, plain, entries, last = Native(z, bits), KeyLedger((PLANES, ROWS * WIDTH)), 0, 0
    for (iteration, state), turn in zip(states(60), turns(), strict=False):
        before, inputs = native.kept.copy(), planes_of(z, state)
        entries = entries + native.settle(turn, state)
        plain.settle(turn, inputs, inputs - last)
        assert np.array_equal(native.kept[turn.rests], before[turn.rests]), "a hit was written"
        assert not native.damaged.any()
        if iteration > 15:
            assert np.linalg.norm(entries - plain.entries) < apart * np.linalg.norm(inputs - last)
        last = inputs


def test_the_momentum_weighted_errors_of_the_inputs_that_were_used_are_repaid():
    native, entries, velocity, most = Native(z := TRANSFORMS["plain"]), 0, 0, 0
    for (iteration, state), turn in zip(states(41), turns(), strict=False):
        if iteration == 40:
            turn = turn._replace(rests=turn.rests & False, leads=turn.leads & False)
        change = native.settle(turn, state)
        entries = entries + change
        used = entries + turn.transient * change
        velocity = turn.momenta.now * velocity + used - planes_of(z, state)
        most = max(most, np.linalg.norm(velocity))
    assert np.linalg.norm(velocity) < 0.05 * most


def one_turn(leads):
    none = np.zeros(PLANES, bool)
    return Turn(none, none | leads, none, none, Momenta.at(9, momentum), TRANSIENT)


@pytest.mark.parametrize("byte", [0, 300, 513, 1547, 1548, 1700, 1805, 1809, 1813, 2339])
def test_damage_to_any_part_of_a_ledger_is_noticed(byte):
    native = Native(TRANSFORMS["plain"])
    for iteration, state in states(3):
        native.kept[3, 1, byte] ^= 4 * (iteration == 2)
        native.settle(one_turn(leads=True), state)
    assert np.flatnonzero(native.damaged).tolist() == [3]


def test_a_plane_that_takes_no_turns_touches_only_its_entry():
    native = Native(TRANSFORMS["plain"], 8)
    for _, state in states(4):
        native.settle(one_turn(leads=np.arange(PLANES) == 3), state)
    dues = native.kept[..., native.tables[0].row_bytes :]
    assert np.flatnonzero((dues != 0x7F).any(axis=(1, 2))).tolist() == [3]


def test_a_ledger_that_takes_the_momentum_refuses_rows_without_a_volume():
    native, turn, (_, state) = Native(TRANSFORMS["plain"]), next(turns()), next(states(2))
    codes = new_codes(np.arange(PLANES), WHOLE)
    port = native.tables[0].update().payer(native.kept, codes, turn.terms(), True)
    with pytest.raises(ValueError, match="momentum"):
        native.z.forward(state[0], np.arange(PLANES), port)
    with pytest.raises(ValueError, match="ports"):
        pass_rows(np.zeros((PLANES, ROWS, WIDTH), "f"), port, write=False)
