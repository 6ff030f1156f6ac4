"""A node that fails again and again, and failures that come faster than saves."""

import msgspec
import pytest

from nearhit.jobs.failures import FIRST_BAN, Failures
from nearhit.jobs.team import Team
from nearhit.jobs.worker.blame import at_fault
from nearhit.state.records import JobRecord
from nearhit.team.ending import Ending, Evidence
from tests.jobs.simulated_elections import World


def working(seed, nodes):
    world = World(seed, nodes)
    assert world.run(10, world.works)
    world.save(world.nodes)
    return world


def restart(world, *names):
    for name in names:
        world.start(name, 0.5)
    assert world.run(30, world.works)


@pytest.mark.parametrize("name", ["node0", "node3"])
def test_a_node_is_left_out_after_its_second_loss_and_serves_again_later(name):
    for seed in range(20):
        world = working(seed, 6)
        restart(world, name)
        assert name in world.names()
        restart(world, name)
        restart(world, "node5")
        assert world.names() == world.nodes.keys() - {name}
        world.run(FIRST_BAN)
        restart(world, "node4")
        assert world.names() == world.nodes.keys()


def test_a_faulty_node_that_is_needed_serves():
    world = working(0, 2)
    for _ in range(3):
        restart(world, "node1")
        assert len(world.names()) == 2


def test_what_strikes_most_nodes_is_held_against_none():
    world = working(0, 6)
    for _ in range(3):
        restart(world, "node1", "node2", "node3", "node4")
    assert len(world.names()) == 6


@pytest.mark.parametrize(("losses", "minutes"), [(2, 2), (3, 8), (4, 32)])
def test_each_loss_keeps_a_node_out_for_longer(losses, minutes):
    failures = Failures()
    for _ in range(losses):
        failures = failures.with_losses(["a"], 1000)
    assert failures.banned(999 + 60 * minutes) == {"a"}
    assert failures.banned(1001 + 60 * minutes) == set()


@pytest.mark.parametrize(
    ("failed_itself", "found_silent", "lost", "faulty"),
    [
        ("a", "", "b", "b"),
        ("a", "b", "", "a"),
        ("ab", "", "", ""),
        ("", "bba", "", "b"),
        ("", "ab", "", ""),
        ([""], "", "", ""),
    ],
)
def test_an_epochs_end_counts_only_against_a_node_that_is_clearly_at_fault(
    failed_itself, found_silent, lost, faulty
):
    endings = [Ending("", "d", Evidence.CLOSED), *(Ending("", name) for name in failed_itself)]
    endings += [Ending("", name, Evidence.SILENCE) for name in found_silent]
    assert at_fault(endings, set(lost), 4) == set(faulty)


def test_the_rate_of_failures_follows_the_latest_ones():
    world = working(0, 2)
    for pause in (0, 300, 20, 20, 20, 20):
        world.run(pause)
        restart(world, "node1")
    assert world.team.failures.interval(world.now) == pytest.approx(22, abs=2)


def test_a_team_that_an_earlier_release_stored_has_had_no_losses():
    stored = {"members": [], "seats": [], "recoveries": [{"iteration": 3, "reason": "it broke"}]}
    team = Team.of(JobRecord("job.0", team=msgspec.msgpack.encode(stored)))
    assert (team.failures, team.recoveries[0].iteration) == (Failures(), 3)
