"""A job may start again only after several failures, and only once waiting has cost more."""

import shutil
from contextlib import suppress
from types import SimpleNamespace

import psutil
import pytest
from msgspec.structs import replace

import nearhit
from nearhit.cluster.launch import local
from nearhit.cluster.membership.member import Member
from nearhit.recon.command import watching
from nearhit.recon.worker import absent_save
from nearhit.recon.worker.election import LOST_AFTER, LastResort
from tests.recon.jobs import TILT
from tests.recon.simulated_elections import World

WAIT, STOP, START_AGAIN = LastResort


@pytest.mark.parametrize(
    ("nodes", "venue", "wanted"),
    [
        ("...ss", "standing", START_AGAIN),
        ("...ss", "private", START_AGAIN),
        (".kkk", "standing", START_AGAIN),
        ("..ww", "no command", START_AGAIN),
        ("..ss", "standing", WAIT),
        (".sss", "private", STOP),
        ("rrkk", "standing", WAIT),
        ("rrrkk", "no command", WAIT),
        ("rrrkk", "standing", START_AGAIN),
        ("rrdddd", "standing", WAIT),
        ("rrrkk", "collect", WAIT),
        ("...ss", "collect", WAIT),
        ("...ss", "private collect", STOP),
        ("wwww", "private", STOP),
        ("....", "standing", STOP),
    ],
)
def test_the_last_resort(monkeypatch, nodes, venue, wanted):
    """A node is as it was (.), silent, killed, drained, restarted, or so with a wiped disk."""
    team = [
        Member(name=str(n), life=str(n), disk=str(n), control=(s, 0)) for n, s in enumerate(nodes)
    ]
    down = {"up": False}
    changes = {
        ".": {},
        "s": down,
        "k": down,
        "d": down | {"draining": True},
        "r": {"life": "new"},
        "w": {"life": "new", "disk": ""},
    }
    now = [replace(node, **changes[state]) for node, state in zip(team, nodes, strict=True)]
    queue = SimpleNamespace(holds=lambda _: "private" not in venue)

    def answers(_, address, or_refuses=False):
        return or_refuses if address[0] == "k" else address[0] != "s"

    monkeypatch.setattr(absent_save, "Queue", lambda _: queue)
    monkeypatch.setattr(absent_save, "_has_its_scan", lambda *_: "collect" not in venue)
    monkeypatch.setattr(absent_save, "_has_a_command", lambda *_: venue != "no command")
    monkeypatch.setattr(absent_save, "_answers", answers)
    assert absent_save.last_resort(SimpleNamespace(members=lambda: now), "job", team) is wanted


@pytest.mark.parametrize("returns", [False, True])
@pytest.mark.parametrize(("worked", "waits"), [(1, LOST_AFTER), (90, 120)])
def test_it_waits_as_long_as_those_that_are_left_would_need(worked, waits, returns):
    for seed in range(20):
        world = World(seed, 4, None)
        world.last_resort = START_AGAIN
        assert world.run(10, world.works), seed
        world.save({holder := world.chance.choice(world.team.members).name})
        world.record = replace(world.record, saved=replace(world.record.saved, seconds=worked))
        world.crash(holder)
        world.run(waits - 3)
        assert (len(world.raised_at), world.record.status) == (1, "running"), seed
        if returns:
            world.start(holder, 1)
        assert world.run(20, world.works), seed
        assert (world.team.recoveries[-1].set_aside is None) == returns, seed


def test_the_command_outlasts_a_wait_that_is_longer_than_its_limit_on_silence(
    scan, tmp_path, monkeypatch, gate
):
    def lose_both_holders(progress):
        if progress.state == "waiting":
            monkeypatch.setattr(watching, "SILENCE", 2 * LOST_AFTER / 3)
            gate.open()
        if progress.saved_iteration and doomed:
            agents = [psutil.Process(node.pids.agent) for node in doomed]
            family = [*agents, *(child for agent in agents for child in agent.children())]
            for process in family:
                process.suspend()
            while doomed:  # first, or the others would read these folders themselves
                shutil.move(doomed.pop().data_dir, tmp_path)
            for process in family:
                with suppress(psutil.NoSuchProcess):
                    process.kill()

    options = {"lamino_angle": TILT, "slices": 16, "iterations": 20, "save_every": 5}
    with gate.shut(8), local.private(tmp_path / "cluster", 4) as cluster:
        doomed = cluster.members()[::2]
        report = nearhit.reconstruct(
            scan, out=tmp_path / "v.h5", cluster=cluster.spec, progress=lose_both_holders, **options
        )
    assert (report.recoveries[-1].iteration, report.recoveries[-1].set_aside) == (0, 5)
