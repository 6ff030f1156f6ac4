"""Floats that travel as multiples of a step."""

from itertools import pairwise

import numpy as np
import pytest

from nearhit.team.rounded import rounded_to

STEP = 3e-7


@pytest.mark.parametrize("bits", [0, 1, 7, 8, 9, 16, 19, 24, 29])
def test_a_float_moves_by_half_a_step_and_takes_the_bits_of_its_blocks_largest(bits):
    values = (np.random.default_rng(bits).uniform(-0.49, 0.49, 1024) * STEP * 2**bits).astype("f4")
    packing, found = rounded_to(STEP), np.empty_like(values)
    packing.spread(sent := packing.squeeze([values]), [found])
    np.testing.assert_allclose(found, values, rtol=3e-7, atol=STEP / 2)
    assert len(sent) <= 8 + 128 * (bits + (bits == 1))


@pytest.mark.parametrize("odd", [np.nan, np.inf, -1e30])
def test_a_block_that_cannot_be_counted_keeps_every_bit(odd):
    values = np.random.default_rng(0).normal(size=128).astype("f4")
    values[77], packing, found = odd, rounded_to(STEP), np.empty_like(values)
    packing.spread(packing.squeeze([values]), [found])
    assert found.tobytes() == values.tobytes()


def test_pieces_of_any_length_can_be_joined_in_another_order():
    random, packing = np.random.default_rng(1), rounded_to(STEP)
    pieces = [random.normal(size=2 * size).astype("f4").view("c8") for size in (1, 0, 64, 333)]
    sent = packing.squeeze(pieces, ends=(ends := np.empty(len(pieces), np.int64)))
    backwards = np.concatenate([sent[a:b] for a, b in pairwise([0, *ends])][::-1])
    packing.spread(backwards, found := [np.empty_like(piece) for piece in pieces[::-1]])
    np.testing.assert_allclose(np.concatenate(found), np.concatenate(pieces[::-1]), atol=1e-6)


@pytest.mark.parametrize("cut, count", [(1, 256), (0, 255), (0, 257)])
def test_a_message_of_another_length_is_refused(cut, count):
    sent = (packing := rounded_to(STEP)).squeeze([np.ones(256, "f4")])
    with pytest.raises(ValueError, match="blocks"):
        packing.spread(sent[: len(sent) - cut], [np.empty(count, "f4")])


def test_a_step_of_zero_rounds_nothing():
    assert rounded_to(0.0) is None
