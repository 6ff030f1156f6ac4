"""A large roster's rows pass from agent to agent, and etcd only says which are the latest."""

import shutil
from contextlib import ExitStack

import pytest

from nearhit.cluster.handle import Cluster
from nearhit.cluster.membership import control, roster
from nearhit.cluster.membership.informants import FAN_OUT
from nearhit.cluster.membership.member import Member
from nearhit.cluster.registry.etcd import EtcdRegistry
from nearhit.wire.connection import Connection
from nearhit.wire.frames import WireTimeout
from nearhit.wire.server import Server
from tests.cluster.etcd import running_etcd
from tests.recon.killed_commands import restart

SECRET, NODES = b"a secret of the roster tests", roster.MOST_READ_DIRECTLY + 6


class CountingRegistry(EtcdRegistry):
    rows_read = 0

    def changes(self, cursor):
        cursor, rows = super().changes(cursor)
        self.rows_read += len(rows)
        return cursor, rows


def opened(url):
    return Cluster(url, CountingRegistry(url, SECRET, 60), SECRET, None)


class Node:
    """As much of an agent as it takes to pass the roster on."""

    def __init__(self, url, name):
        self.cluster = opened(url)
        self.roster = self.cluster.roster
        self.roster.informants.agent = name
        self.server = Server("127.0.0.1", SECRET, self._answer)
        self.member = Member(name=name, life=name, control=self.server.address)
        self.cluster.registry.publish(roster.joined([self.member]))

    def _answer(self, connection):
        connection.send(self.roster.answer(connection.receive(control.Request)[0]))


@pytest.fixture
def join():
    with ExitStack() as stack:

        def join(url):
            nodes = [Node(url, f"n{number:03}") for number in range(NODES)]
            for node in nodes:
                stack.callback(node.server.close)
            return nodes

        yield join


def test_only_the_first_agent_reads_rows_from_etcd(etcd, tmp_path, join):
    nodes = join(url := f"{etcd.url}/{tmp_path.name}")
    readers = [opened(url), *(node.cluster for node in reversed(nodes))]
    assert all(len(reader.members()) == NODES for reader in readers)
    for active in (True, False):
        readers[0].registry.publish(roster.job_state("job", active=active))
        assert all(bool(reader.roster.refresh().jobs) == active for reader in readers)
    assert [reader.registry.rows_read for reader in readers] == [0] * NODES + [NODES + 2]


def test_without_any_agent_the_rows_come_from_etcd(etcd, tmp_path, join):
    nodes = join(f"{etcd.url}/{tmp_path.name}")
    nodes[-1].roster.refresh()
    for node in nodes:
        node.server.close()
    nodes[0].cluster.registry.publish(roster.found_dead(node.member for node in nodes[:-1]))
    assert [m for m in nodes[-1].cluster.members() if m.up] == [nodes[-1].member]


def test_a_newcomer_asks_no_agent_that_is_known_to_be_gone(etcd, tmp_path, join):
    """If they hang, as a lost rack's do, each would cost it a long wait."""
    nodes = join(url := f"{etcd.url}/{tmp_path.name}")
    gone, asked = nodes[:FAN_OUT], []
    for node in gone:
        node.roster.answer = lambda request: asked.append(request) or (0, {})
    members = [node.member for node in gone]
    opened(url).registry.publish(roster.found_dead(members[::2]) | roster.stopped(members[1::2]))
    for newcomer in (opened(url), nodes[-1].cluster):
        assert sum(member.up for member in newcomer.members()) == NODES - FAN_OUT
    assert not asked


@pytest.mark.parametrize(("silent", "most"), [(1, 1), (2, 3), (4, 15)])
def test_a_newcomer_soon_passes_by_hung_agents(etcd, tmp_path, join, monkeypatch, silent, most):
    nodes = join(url := f"{etcd.url}/{tmp_path.name}")
    for node in nodes[:FAN_OUT]:
        node.roster.refresh()
    connect, waits = Connection.open, []

    def hang_at_first(address, secret, timeout):
        if len(waits) == silent:
            return connect(address, secret, 60)
        waits.append(timeout)
        raise WireTimeout("no answer")

    monkeypatch.setattr(Connection, "open", hang_at_first)
    newcomer = opened(url)
    newcomer.roster.informants.agent = "newcomer"
    assert len(newcomer.members()) == NODES and newcomer.registry.rows_read == 0
    assert len(waits) == silent and sum(waits) <= most


def test_an_agent_of_another_cluster_tells_nothing(etcd, tmp_path):
    node = Node(f"{etcd.url}/{tmp_path.name}", "a")
    assert node.roster.answer(control.Changes(node.cluster.identity, 0, 1))[1]
    assert node.roster.answer(control.Changes("another", 0, 1)) == (0, {})


def test_agents_in_the_lost_future_of_a_restored_etcd_are_not_believed(tmp_path, join):
    with running_etcd(tmp_path, 1) as etcd:
        nodes, data, backup = join(etcd.url), tmp_path / "m0", tmp_path / "backup"
        restart(etcd, lambda: shutil.copytree(data, backup))
        nodes[0].cluster.registry.publish(roster.job_state("lost", active=True))
        assert all(node.roster.refresh().jobs for node in nodes)
        restart(etcd, lambda: (shutil.rmtree(data), backup.rename(data)))
        for reader in (opened(etcd.url).roster, nodes[-1].roster):
            view = reader.refresh()
            assert len(view.members) == NODES and not view.jobs
        assert nodes[-1].roster.restores == 1
