"""A job that 0.4.0 started again keeps the save that was out of reach, and uses it if that pays."""

import msgspec
import pytest

from nearhit.jobs.team import Recovery, Team
from tests.state.rig import caught_up, set_aside

AWAY = "n0", "n2"


@pytest.fixture
def started_again(make_rig):
    rig = make_rig("abcd")
    rig.save(rig.new_epoch(), 10)
    for name in AWAY:
        rig.stop(name)
    set_aside(rig.ledger)
    return rig


@pytest.mark.parametrize(("reached", "resumed"), [(3, 10), (12, 12)])
def test_the_further_save_counts_once_the_nodes_are_back(started_again, reached, resumed):
    rig = started_again
    assert caught_up(rig).saved is None  # though the disks' receipts name one
    kept = set(rig.store("n1").packs())
    rig.save(rig.new_epoch(), reached)
    assert caught_up(rig).saves == [reached] and kept < set(rig.store("n1").packs())
    for name in AWAY:
        rig.start(name)
    for _ in range(2):
        assert caught_up(rig).saves == [resumed]
        assert rig.resume()[1].iteration == resumed


def test_a_job_that_then_fails_before_it_saves_is_not_deleted(started_again):
    assert started_again.ledger.mark_discarded(unless_saved=True).needs_state


def test_going_back_keeps_the_recoveries_so_far(started_again):
    rig, recoveries = started_again, [Recovery(0, "away", set_aside=10), Recovery(0, "came", True)]
    rig.ledger.raise_epoch(rig.ledger.read(), msgspec.msgpack.encode(Team([], [], recoveries)))
    for name in AWAY:
        rig.start(name)
    team = Team.of(record := caught_up(rig))
    assert record.saves == [10]
    assert team.recoveries == recoveries and not team.is_drained
