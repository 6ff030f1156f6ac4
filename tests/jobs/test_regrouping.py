"""Nodes that join a running job, and nodes that leave it by plan."""

import pytest

from nearhit.cluster.membership.member import Member
from nearhit.jobs.failures import FIRST_BAN, Failures
from nearhit.jobs.records import Progress
from nearhit.jobs.regrouping import Changes, Offer, gain
from nearhit.jobs.worker import drain
from nearhit.jobs.worker.election import FUTILE
from tests.jobs.simulated_elections import World


def nodes(*cores):
    return [Member(name="", cores=each) for each in cores]


@pytest.mark.parametrize(
    ("before", "after", "tiles", "share"),
    [
        ([1] * 4, [1] * 8, 128, 0.5),
        ([1] * 4, [1] * 5, 8, 0.1),
        ([4] * 4, [4] * 7 + [1], 128, -1),
    ],
    ids=["doubled", "as many tiles on the fullest node", "a weak node sets the pace"],
)
def test_what_a_larger_team_gains(before, after, tiles, share):
    assert gain(nodes(*before), nodes(*after), tiles) == pytest.approx(share)


@pytest.mark.parametrize(
    ("share", "left", "save", "accepted"),
    [
        (0.5, 70, 5, True),
        (0.5, 10, 5, False),
        (0.5, 70, 60, False),
        (0.02, 70, 5, False),
        (0.02, 2000, 5, True),
    ],
)
def test_an_offer_is_accepted_if_the_rest_of_the_job_repays_it(share, left, save, accepted):
    changes = Changes()
    changes.offer = Offer(1, ("x",), share)
    assert not changes.due(left, None, save)
    assert bool(changes.due(left, 2.0, save)) == accepted
    assert not changes.due(left, 2.0, save)


@pytest.mark.parametrize("is_up", [True, False])
def test_a_refused_offer_stands_for_slower_iterations_while_its_node_is_up(is_up):
    changes = Changes()
    changes.offer = Offer(1, ("x",), 0.25)
    assert not changes.due(60, 0.01, 0.1)
    changes.note_roster([], {"x": Member(name="x", up=is_up)})
    assert bool(changes.due(59, 1.0, 0.1)) == is_up


def without(seed, size, *away):
    world = World(seed, size)
    for name in away:
        world.crash(name)
    assert world.run(10, world.works)
    world.save(world.nodes)
    world.growth_pays = True
    return world


def test_nodes_that_start_together_are_taken_on_together_and_that_is_no_failure():
    for seed in range(50):
        world = without(seed, 8, *(new := ("node1", "node5", "node6")))
        for name in new:
            world.start(name, world.chance.uniform(0.3, 4))
            world.run(world.chance.uniform(0, 0.5))
        world.run(20)
        assert world.works() and len(world.names()) == 8, seed
        assert [recovery.planned for recovery in world.team.recoveries] == [True], seed
        assert world.team.failures == Failures(), seed


def test_a_faulty_node_is_taken_on_only_after_its_ban():
    world = without(0, 4)
    for _ in range(2):
        world.start("node2", 0.5)
        assert world.run(10, world.works)
    for size in (3, 4):
        world.save(world.nodes)
        world.run(FIRST_BAN)
        assert world.works() and len(world.names()) == size


def test_a_spare_that_the_team_cannot_reach_soon_stops_interrupting_it():
    world = without(0, 4, "node3")
    hears = world._hears
    world._hears = lambda one, other: hears(one, other) and (other != "node3" or one == other)
    world.start("node3", 0.5)
    for _ in range(100):
        world.save(world.nodes)
        world.run(1)
    assert world.works() and len(world.raised_at) == 3


def test_a_rolling_restart_is_no_failure_even_where_no_save_comes_between():
    world = without(0, FUTILE + 5)
    for name in world.nodes:
        world.drain(name)
        assert world.run(3, world.works)
        world.start(name, 0.5)
        world.run(world.chance.uniform(0, 4))
    world.run(10)
    assert world.works() and world.names() == world.nodes.keys()
    assert all(recovery.planned for recovery in world.team.recoveries)
    assert world.team.failures == Failures()


@pytest.mark.parametrize(("leaving", "least"), [(4, 1), (2, 3)], ids=["all", "short of memory"])
def test_a_job_waits_for_drained_nodes_that_it_cannot_do_without(leaving, least):
    for seed in range(20):
        world = without(seed, 4)
        world.least_team, names = least, world.chance.sample(sorted(world.nodes), leaving)
        world.drain(*names)
        world.run(100)
        assert (world.names(), world.record.status) == (set(), "running"), seed
        for name in names:
            world.start(name, 0.5)
        assert world.run(10, world.works) and len(world.names()) == 4, seed
        assert [recovery.planned for recovery in world.team.recoveries] == [True], seed


def test_a_later_command_with_more_nodes_gets_them():
    for seed in range(5):
        world = World(seed, 4, wanted=2)
        world.growth_pays = True
        world.run(30)
        assert len(world.names()) == 2, seed
        world.wanted = 4
        assert world.run(30, lambda world=world: len(world.names()) == 4), seed


def test_the_leader_lets_only_its_own_draining_nodes_go_whatever_that_costs():
    team, changes = [Member(name=name, life=name.upper()) for name in "ab"], Changes()
    roster = {name: Member(name=name, life=name.upper(), draining=True) for name in "bc"}
    changes.note_roster(team[:1], roster)
    assert not changes.due(1, None, 1000)
    changes.note_roster(team, roster)
    due = changes.due(1, None, 1000)
    assert (due.ending.planned, due.avoided) == (("b",), ("B",))


def test_a_draining_node_gives_each_phase_of_a_job_its_time_and_no_more():
    def stays(now, state):
        progress = Progress("job", 80, state, seconds_to_stop=30)
        return bool(patience.allows([drain.for_job("job", progress)], now))

    patience = drain.Patience()
    assert stays(0, "loading") and stays(500, "loading")
    assert stays(590, "solving") and stays(589 + drain.LONGEST, "solving")
    assert not stays(591 + drain.LONGEST, "solving")
