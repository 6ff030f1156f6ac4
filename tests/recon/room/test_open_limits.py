"""Where the queue still miscounts the nodes' memory. No node runs here."""

import pytest

from nearhit.cluster.handle import Member
from nearhit.jobs.queue import room
from nearhit.jobs.queue.team_choice import best_team, least_busy_first
from tests.jobs.desk import GB, Desk
from tests.jobs.mixing import Sizing

LIMIT = GB // 2


def still(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.fixture
def desk(tmp_path, monkeypatch):
    desk = Desk(tmp_path / "cluster", monkeypatch)
    desk.nodes = [Member(name=n, host=n, memory=LIMIT, machine_memory=64 * GB) for n in "abcd"]
    return desk


def fullest(desk, waiting_worker):
    held = [holding.reservation for holding in desk.queue.holdings(but="")]
    return max(
        sum(each.memory if node.name in each.team else waiting_worker for each in held)
        for node in desk.nodes
    )


@pytest.mark.parametrize(
    "share", [0.5, pytest.param(1, marks=still("only the new job's own team is checked"))]
)
def test_other_jobs_waiting_workers_fit_on_a_busy_node(desk, share):
    desk.submit("large", share * LIMIT / GB)
    for job in "one", "two", "three":
        desk.submit(job, 0.1, nodes=1)
    assert fullest(desk, room._SPARE_WORKER) <= 1.05 * LIMIT


@pytest.mark.parametrize(
    "share", [0.5, pytest.param(0.75, marks=still("an election ignores what others reserved"))]
)
def test_a_job_that_loses_a_node_takes_no_memory_of_another(desk, share):
    for job in "first", "second":
        desk.submit(job, share * LIMIT / GB)
    del desk.nodes[0]
    sizing = Sizing(int(share * LIMIT))
    nodes = least_busy_first(desk.nodes, desk.queue.holdings(but="first"))
    desk.queue.renew("first", sizing, best_team(sizing, nodes, 2))
    assert fullest(desk, waiting_worker=0) <= 1.05 * LIMIT


@pytest.mark.parametrize(
    "share",
    [0.75, pytest.param(0.95, marks=still("the first job's waiting workers take the room"))],
)
def test_a_job_starts_on_idle_nodes_that_it_nearly_fills(desk, share):
    for job in "first", "second":
        desk.submit(job, share * LIMIT / GB)
    assert desk.running() == ["first", "second"]
