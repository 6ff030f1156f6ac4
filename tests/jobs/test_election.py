"""The election's decisions, under thousands of seeded schedules."""

import random
from collections import Counter
from itertools import zip_longest

import pytest

from nearhit.cluster.membership.member import Member
from nearhit.jobs.records import Endpoint
from nearhit.jobs.team import Recovery, Team
from nearhit.jobs.worker import election
from nearhit.jobs.worker.election import (
    FUTILE,
    LOST_AFTER,
    Election,
    State,
    Worker,
    fully_connected,
)
from nearhit.state.records import JobRecord
from nearhit.team.ending import Ending, Evidence
from tests.jobs.simulated_elections import World


def running(seed):
    """A job of 2 to 7 nodes, some of them perhaps spares, with a save on two of them."""
    chance = random.Random(seed)
    nodes = chance.randint(2, 7)
    world = World(seed, nodes, chance.choice([None, chance.randint(1, nodes)]))
    assert world.run(10, world.works), seed
    assert (len(world.raised_at), len(world.team.endpoints)) == (1, world.wanted or nodes), seed
    world.save(chance.sample(sorted(world.nodes), 2))
    world.run(chance.uniform(0, 1))
    return world


def in_team(world):
    return world.chance.choice(world.team.members).name


def test_one_crash_costs_one_epoch_and_a_few_seconds():
    for seed in range(1500):
        world = running(seed)
        size, name, returns = len(world.team.endpoints), in_team(world), seed % 2
        world.crash(name)
        if returns:
            world.start(name, world.chance.uniform(0.3, 1.5))
        assert world.run(10, world.works), seed
        assert len(world.raised_at) == 2, seed
        assert len(world.team.endpoints) == min(size, len(world.nodes) - (not returns)), seed
        assert [recovery.iteration for recovery in world.team.recoveries] == [1], seed


def test_a_node_that_hangs_is_left_out():
    for seed in range(500):
        world = running(seed)
        name = in_team(world)
        world.nodes[name].paused_until = float("inf")
        assert world.run(25, world.works), seed
        assert name not in [member.name for member in world.team.members], seed


def test_starved_workers_keep_their_epoch():
    for seed in range(300):
        world = running(seed)
        for node in world.nodes.values():
            node.starved_until = world.now + world.chance.choice([0, world.chance.uniform(0, 30)])
        world.run(35)
        assert world.works() and len(world.raised_at) == 1, seed


def test_a_recovery_waits_for_starved_workers():
    for seed in range(500):
        world = running(seed)
        size, name = len(world.team.endpoints), in_team(world)
        for node in world.nodes.values():
            node.starved_until = world.now + world.chance.uniform(0, 40)
        world.start(name, world.chance.uniform(0, 40))
        assert world.run(60, world.works), seed
        assert (len(world.raised_at), len(world.team.endpoints)) == (2, size), seed


def test_a_recovery_waits_for_a_worker_that_its_agent_is_about_to_start():
    for seed in range(200):
        world = running(seed)
        size, name = len(world.team.endpoints), in_team(world)
        world.nodes[name].endpoint = None
        world.run(1)
        world.start(name, 0.5)
        assert world.run(10, world.works) and len(world.team.endpoints) == size, seed


def test_a_spare_leaves_a_working_team_alone_though_no_beat_arrives():
    for seed in range(20):
        world = running(seed)
        world.beats_arrive = False
        world.run(150)
        assert world.works() and len(world.raised_at) == 1, seed


def wrongly_found_dead(seed):
    """Of three nodes, one is cut off and has convicted another, whose worker still answers."""
    world = World(seed, 3)
    assert world.run(10, world.works), seed
    cut_off, convicted, last = world.chance.sample(sorted(world.nodes), 3)
    world.save([convicted, last])
    world.isolate(cut_off)
    world.nodes[convicted].up = False
    return world, convicted, last


def test_a_lone_worker_waits_for_a_node_that_was_wrongly_found_dead():
    for seed in range(200):
        world, convicted, last = wrongly_found_dead(seed)
        world.run(world.chance.uniform(6, 16))
        world.nodes[convicted].up = True
        assert world.run(10, world.works), seed
        assert (world.names(), len(world.raised_at)) == ({convicted, last}, 2), seed


def test_but_goes_on_if_that_node_never_returns():
    for seed in range(50):
        world, _, last = wrongly_found_dead(seed)
        assert world.run(25, world.works) and world.names() == {last}, seed


def test_a_node_that_is_cut_off_yields_to_the_majority():
    for seed in range(200):
        world = running(seed)
        if len(world.team.endpoints) > 3:
            name = in_team(world)
            world.cut |= {frozenset((name, other)) for other in world.nodes if other != name}
            assert world.run(20, world.works), seed
            assert name not in [member.name for member in world.team.members], seed


def names_in(team):
    return {member.name for member in team.members}


@pytest.mark.parametrize("save_in_reach", [True, False])
def test_a_team_that_the_cluster_has_lost_gives_way_though_it_still_beats(save_in_reach):
    for seed in range(400):
        world = running(seed)
        lost = names_in(world.team)
        if len(spares := set(world.nodes) - lost) < 2:
            continue
        world.save({min(lost), min(spares)} if save_in_reach else lost)
        world.isolate(*lost)
        if save_in_reach:
            assert world.run(15, lambda: len(world.raised_at) == 2 and world.works()), seed  # noqa: B023
            assert names_in(world.team) <= spares, seed
        world.run(2 * LOST_AFTER)
        assert world.works() and len(world.raised_at) == 1 + save_in_reach, seed
        assert world.record.status == "running", seed


def test_spares_that_are_cut_off_leave_the_team_alone():
    for seed in range(100):
        world = running(seed)
        world.isolate(*set(world.nodes) - names_in(world.team))
        world.run(40)
        assert world.works() and len(world.raised_at) == 1, seed


def test_nodes_that_return_are_offered_at_once_and_again_after_each_save():
    for seed in range(400):
        world = running(seed)
        whole = len(world.team.members)
        away = world.chance.sample(sorted(world.nodes), world.chance.randrange(len(world.nodes)))
        world.save(set(world.nodes) - set(away))
        for name in away:
            world.crash(name)
        world.run(30)
        size, epochs = len(world.team.members), len(world.raised_at)
        for name in away:
            world.start(name, 1)
        world.run(10)
        assert world.works() and len(world.raised_at) == epochs, seed
        assert bool(world.offers) == (size < whole), seed
        world.growth_pays = True
        for _ in range(2):
            world.save(world.nodes)
            world.run(10)
            assert world.works() and len(world.raised_at) == epochs + (size < whole), seed
            assert len(world.team.members) == whole, seed


def strike(world):
    chance = world.chance
    name, other = chance.sample(sorted(world.nodes), 2)
    node, until = world.nodes[name], world.now + chance.uniform(0, 15)
    match chance.randrange(9):
        case 0 if name not in world.holders:
            world.crash(name)
        case 0 | 1:
            world.start(name, chance.uniform(0.3, 3))
        case 2:
            node.paused_until = until
        case 3:
            node.starved_until = until
        case 4:
            world.cut.add(frozenset((name, other)))
        case 5:
            world.cut |= {frozenset((name, each)) for each in world.nodes if each != name}
        case 6:
            world.registry_away_until = until
        case 7:
            world.isolate(name)
        case 8 if any(world.nodes[holder].endpoint for holder in world.holders):
            world.save(world.holders)


def test_after_any_faults_a_team_forms_and_lasts():
    for seed in range(1200):
        world = running(seed)
        for _ in range(world.chance.randint(2, 6)):
            strike(world)
            world.run(world.chance.uniform(0, 4))
        world.heal()
        world.run(world.chance.uniform(15, 16))
        assert world.run(20, world.works), seed
        epochs = len(world.raised_at)
        world.run(12)
        assert world.works() and len(world.raised_at) == epochs <= 8, seed


def test_a_link_that_stays_cut_parts_the_team_once():
    for seed in range(300):
        world = running(seed)
        if len(world.team.endpoints) > 2:
            world.cut.add(frozenset(m.name for m in world.chance.sample(world.team.members, 2)))
            assert world.run(20, world.works), seed
            assert len(world.raised_at) == 2, seed


def test_a_link_that_has_just_healed_leaves_nobody_alone():
    for seed in range(200):
        world = World(seed, 3)
        world.run(10, world.works)
        world.cut.add(link := frozenset(world.chance.sample(sorted(world.nodes), 2)))
        world.run(20)
        world.heal()
        world.crash(*set(world.nodes) - link)
        assert world.run(15, world.works) and names_in(world.team) == link, seed


@pytest.mark.parametrize("returns", [False, True])
def test_a_lost_save_stops_the_job_unless_a_holder_returns_in_time(returns):
    for seed in range(150):
        world = running(seed)
        holders = {in_team(world)}
        world.save(holders)
        world.crash(*holders)
        lost_at = world.now
        world.run(LOST_AFTER - 3)
        assert (len(world.raised_at), world.record.status) == (1, "running"), seed
        if returns:
            world.start(*holders, 1)
            assert world.run(15, world.works), seed
        else:
            world.run(20)
            assert world.failed_at >= lost_at + LOST_AFTER and len(world.raised_at) == 1, seed


@pytest.mark.parametrize(("earlier", "stops"), [([0] * 24, True), ([5] + [0] * 23, False)])
def test_recoveries_that_gain_nothing_stop_the_job(earlier, stops):
    node, endpoint, record = (
        Member(name="a"),
        Endpoint(("a", 0), "a"),
        JobRecord("job.0", epoch=FUTILE),
    )
    team = Team([node], [endpoint], [Recovery(iteration, "") for iteration in earlier])
    machine = Election("a", endpoint, 1, election.Join(record, team), 0)
    assert machine.handle(election.RegistryRead(record, None, ["a"]), 0) == election.ProbeAll(
        FUTILE
    )
    proposal = machine.handle(
        election.Probed([Worker(node, State.FREE, endpoint, ending=Ending("it broke"))]), 0
    )
    assert ("it broke" in proposal.futile) == stops


@pytest.mark.parametrize("may_return", [True, False])
def test_a_team_that_a_loss_has_left_too_small_waits_for_the_node(may_return):
    nodes = [Member(name=name, life=name) for name in "abc"]
    seats, record = [Endpoint((n.name, 0), "old") for n in nodes], JobRecord("job.0", epoch=1)
    machine = Election(
        "a", seats[0], 3, election.Join(record, Team(nodes, seats, [])), 0,
        lambda team: len(team) == 3, fits_once_back=lambda: may_return,
    )  # fmt: skip
    free = [
        Worker(node, State.FREE, seat, ending=Ending("node c is gone", "c"))
        for node, seat in zip(nodes, seats, strict=True)
    ]

    def step(up, now):
        machine.handle(election.RegistryRead(record, None, [w.node.name for w in up]), now)
        return machine.handle(election.Probed(up), now)

    first = step(free[:2], 0)
    assert isinstance(first, election.ReportLoss if may_return else election.Propose)
    if may_return:
        assert not first.final and not step(free[:2], 3600).final
        assert step(free, 3601).team.members == nodes


def test_one_end_of_a_broken_link_is_left_out():
    assert len(fully_connected({"a": {"c"}, "b": set(), "c": {"a"}}) & {"a", "c"}) == 1


def test_a_node_that_nobody_reaches_goes_alone():
    assert fully_connected({"a": {"d"}, "b": {"d"}, "c": set(), "d": {"c"}}) == {"a", "b", "c"}


def test_a_link_to_a_dead_node_costs_nothing():
    assert fully_connected({"a": {"dead"}, "b": {"dead"}}) == {"a", "b"}


def test_a_long_election_among_many_loads_each_worker_with_few_probes():
    world, probes = World(0, 120, wanted=60), Counter()
    probe = world._probe
    world._probe = lambda asker, name, seat: probes.update([name]) or probe(asker, name, seat)
    assert world.run(10, world.works)
    world.save(world.nodes)
    world.nodes["node7"].starved_until = world.now + 40
    world.crash("node0")
    probes.clear()
    assert world.run(60, world.works) and len(world.raised_at) == 2
    assert max(probes.values()) < 15 * 40


def proposal(names, team, endings=(), restarted=(), left_out=(), fits=lambda _: True):
    """The team that these nodes' workers choose after `team`. Each name is one letter."""
    nodes = {name: Member(name=name, life=name) for name in names + team}
    seats = {name: Endpoint((name, 0), "old") for name in nodes}
    old = Team([nodes[n] for n in team], [seats[n] for n in team], [], frozenset(left_out))
    record, me = JobRecord("job.0", epoch=1), next(n for n in team if n in names)
    machine = Election(me, seats[me], 99, election.Join(record, old), 0, fits)
    machine.handle(election.RegistryRead(record, None, list(names)), 0)
    seats |= {name: Endpoint((name, 0), "new") for name in restarted}
    free = zip_longest(names, endings)
    workers = [Worker(nodes[n], State.FREE, seats[n], ending=ending) for n, ending in free]
    new = machine.handle(election.Probed(workers, len(team)), 0).team
    return "".join(node.name for node in new.members), new.recoveries[-1].reason


def test_a_spare_takes_the_lost_rank():
    assert proposal("acde", "abcd")[0] == "aecd"


SLOW = [Ending("node b was slow", "b", leave_out=True)]
BOTH_SLOW = [Ending("nodes b, d were slow", "b", leave_out=True, also_left_out=("d",))]


@pytest.mark.parametrize(
    ("names", "team", "more", "chosen"),
    [
        ("abcd", "abcd", {"endings": SLOW}, "acd"),
        ("abcde", "abcd", {"endings": SLOW}, "aecd"),
        ("abcde", "abcde", {"endings": BOTH_SLOW}, "ace"),
        ("abcd", "acde", {"left_out": "b"}, "acd"),
        ("abcd", "abcd", {"endings": SLOW, "fits": lambda team: len(team) > 3}, "abcd"),
        ("ab", "ab", {"endings": SLOW}, "ab"),
        ("abcdef", "abcdef", {"left_out": "bcde"}, "abf"),
    ],
)
def test_a_node_that_is_left_out_serves_only_if_it_is_needed(names, team, more, chosen):
    assert proposal(names, team, **more)[0] == chosen


CLOSED = Ending("the connection with node c ended", "c", Evidence.CLOSED)
SILENT = Ending("node b was silent", "b", Evidence.SILENCE)
TIMED_OUT = Ending("node a: a holder is too slow", "a")


@pytest.mark.parametrize(
    ("names", "endings", "restarted", "reason"),
    [
        ("acd", [TIMED_OUT, CLOSED], "", "node b was lost: it no longer answers"),
        ("acd", [CLOSED, SILENT], "", SILENT.reason),
        ("abcd", [CLOSED, CLOSED, SILENT], "", SILENT.reason),
        ("abcd", [CLOSED], "b", "the worker of node b ended, and was started again"),
        ("abcd", [TIMED_OUT, CLOSED], "", TIMED_OUT.reason),
    ],
)
def test_a_recovery_names_the_node_that_failed(names, endings, restarted, reason):
    assert proposal(names, "abcd", endings, restarted)[1] == reason
