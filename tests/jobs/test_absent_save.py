"""A job whose save is out of reach waits or stops, and never gives the save up."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from nearhit.cluster.handle import Cluster
from nearhit.cluster.membership.member import Member
from nearhit.jobs.agent import stuck_jobs
from nearhit.jobs.records import JobRecords, Progress
from nearhit.jobs.worker import absent_save
from nearhit.jobs.worker.election import LOST_AFTER, LastResort
from tests.jobs.simulated_elections import World

WAIT, STOP = LastResort


@pytest.mark.parametrize(
    ("nodes", "venue", "wanted"),
    [
        ("...ss", "standing", WAIT),
        ("...ss", "private", STOP),
        (".kkk", "standing", WAIT),
        ("..ww", "no command", STOP),
        ("rrww", "no command", WAIT),
        ("..ss", "standing", WAIT),
        (".sss", "private", STOP),
        ("rrkk", "standing", WAIT),
        ("rrrkk", "no command", WAIT),
        ("rrrkk", "standing", WAIT),
        ("rrdddd", "standing", WAIT),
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
    queue = SimpleNamespace(ticket=lambda _: "private" not in venue)
    monkeypatch.setattr(absent_save, "Queue", lambda _: queue)
    monkeypatch.setattr(absent_save, "is_attended", lambda *_: venue != "no command")
    assert absent_save.last_resort(SimpleNamespace(members=lambda: now), "job", team) is wanted


def test_it_waits_however_late_the_holder_is():
    for seed in range(20):
        world = World(seed, 4, None)
        world.last_resort = WAIT
        assert world.run(10, world.works), seed
        world.save({holder := world.chance.choice(world.team.members).name})
        saved = world.record.saved
        world.crash(holder)
        world.run(10 * LOST_AFTER)
        world.last_resort = STOP  # it is listed as up a little before its disk answers
        world.run(LOST_AFTER / 2)
        assert (len(world.raised_at), world.record.status) == (1, "running"), seed
        world.start(holder, 1)
        assert world.run(20, world.works) and world.record.saved == saved, seed


@pytest.mark.parametrize("missing", ["some tiles", ""])
def test_it_soon_gives_its_room_to_a_queued_job(tmp_path, monkeypatch, missing):
    cluster, queue = Cluster.open(tmp_path / "cluster", create=True), Mock()
    queue.advance.return_value = [SimpleNamespace(job="job", reservation=True)]
    monkeypatch.setattr(stuck_jobs, "Queue", lambda _: queue)
    stuck, progress = stuck_jobs.StuckJobs(cluster), JobRecords(cluster.registry, "job").progress
    for now in 1, 35:
        monkeypatch.setattr(stuck_jobs, "awake", lambda now=now: now)
        progress.post(Progress("job", 9, "waiting", seconds_waited=now, out_of_reach=missing))
        stuck.send_back()
    assert queue.send_back.called == bool(missing)
