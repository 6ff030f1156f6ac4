"""The rough solve that refills the data term is the same for every job on a scan."""

from functools import cache

import numpy as np
import pytest

from benchmarks.reuse.trials import Case, Trial
from nearhit.engine import step_size
from nearhit.lamino.operators.planes import Planes
from tests.engine.team import WAYS, on_team
from tests.recon.jobs import distance

pytestmark = pytest.mark.usefixtures("one_blas_thread")


@cache
def trial():
    return Trial(Case("chip", 32, iterations=6))


def seen_by_refills(way="shared", **changes):
    """The volume that each of two refills is given, and the tally."""
    seen = np.full((2, *trial().data_term.shape), np.nan, np.float32)

    def each(engine, iteration):
        def refill(number):
            seen[number, engine.backend.local.rows] = engine.backend.volumes[0]

        if not iteration:
            engine.sharpen([lambda: refill(0), lambda: refill(1)])

    return seen, on_team(trial(), way, each=each, **changes).tally


@pytest.mark.parametrize("way", WAYS)
def test_the_cache_changes_no_bit_of_it(way):
    exact, _ = seen_by_refills(tolerance=None)
    assert np.isfinite(exact).all()
    np.testing.assert_array_equal(seen_by_refills(way)[0], exact)


def test_nor_do_the_tv_weights_or_their_order():
    alone, _ = seen_by_refills(tolerance=None)
    for weights in (5.0, 1.0), (5.0,), (0.0, 1.0):
        np.testing.assert_array_equal(seen_by_refills(tolerance=None, tv_weights=weights)[0], alone)


@pytest.mark.parametrize("tolerance", [None, 0.1], ids=["exact", "cached"])
def test_steps_that_turn_back_now_and_then_change_nothing(tolerance, monkeypatch):
    """As those of a thin plate do. Here it is the first step of each solve."""
    expected, _ = seen_by_refills(tolerance=None)
    monkeypatch.setattr(step_size, "turned_back", lambda sums: not sums.last)
    seen, tally = seen_by_refills(tolerance=tolerance)
    assert (tally.shortening, tally.discarded) == (None, 0)
    np.testing.assert_array_equal(seen, expected)


@pytest.mark.parametrize("share", [0.005, 0.3])
def test_however_long_its_first_step_every_refill_gets_a_sound_volume(share, monkeypatch):
    expected, _ = seen_by_refills(tolerance=None)
    monkeypatch.setattr(Planes, "lipschitz", share * trial().operator.planes.lipschitz)
    seen, tally = seen_by_refills()
    assert distance(seen, expected) < 0.1
    assert tally.shortening < 2 * share and not tally.discarded
