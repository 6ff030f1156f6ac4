"""Nodes on imitation machines. The registry stays in reach of both sides, so each can accuse."""

import os
import subprocess
import time

import pytest

from nearhit.cluster.handle import Cluster
from nearhit.cluster.membership import roster
from tests.cluster.network import machines
from tests.cluster.rig import NEARHIT, eventually, up_names

COUNT = 5


def names(indices):
    return {f"machine{index}" for index in indices}


@pytest.mark.parametrize(("cut_off", "one_way"), [([2], False), ([2], True), ([0, 3], False)])
def test_only_the_smaller_side_is_found_dead_and_it_returns(tmp_path, start, cut_off, one_way):
    cluster = Cluster.open(tmp_path / "cluster", create=True)
    rest = [index for index in range(COUNT) if index not in cut_off]
    command = [*NEARHIT, "node", "--cluster", cluster.spec, "--listen", "0.0.0.0", "--cache-only"]
    with machines(COUNT, tmp_path) as network:
        for index in range(COUNT):
            start(network.on(index) + command)
        eventually(lambda: up_names(cluster) == names(range(COUNT)))
        before = {member.name: member for member in cluster.members()}
        assert all(member.control[0] == name for name, member in before.items())
        assert len({member.host for member in before.values()}) == COUNT

        network.partition(cut_off, rest, one_way=one_way)
        eventually(lambda: up_names(cluster) == names(rest))
        settled = dict(cluster.roster.refresh().members)  # a second witness may repeat the verdict
        verdicts = set(os.listdir(batches := tmp_path / "cluster/registry/roster"))
        time.sleep(10)  # longer than it takes a node with no witnesses to give its verdict
        assert cluster.roster.refresh().members == settled
        repeated = {name for name in os.listdir(batches) if name.isdigit()} - verdicts
        assert len(repeated) <= len(cut_off), "each node has two watchers"
        network.heal()
        eventually(lambda: up_names(cluster) == names(range(COUNT)))
        assert {m.name for m in cluster.members() if m.life != before[m.name].life} == names(
            cut_off
        )


def test_a_node_that_is_cut_off_cannot_keep_out_those_that_it_accused_first(tmp_path, start):
    cluster = Cluster.open(tmp_path / "cluster", create=True)
    command = [*NEARHIT, "node", "--cluster", cluster.spec, "--listen", "0.0.0.0", "--cache-only"]
    with machines(3, tmp_path) as network:
        for index in range(3):
            start(network.on(index) + command)
        eventually(lambda: up_names(cluster) == names(range(3)))
        network.partition([0], [1, 2], one_way=True)
        cluster.registry.publish(roster.found_dead(cluster.members()[1:]))
        eventually(lambda: up_names(cluster) == names([1, 2]))


def test_a_node_on_loopback_cannot_join_other_machines(tmp_path, start):
    cluster = Cluster.open(tmp_path / "cluster", create=True)
    command = [*NEARHIT, "node", "--cluster", cluster.spec, "--cache-only"]
    with machines(2, tmp_path) as network:
        start([*network.on(0), *command, "--listen", "0.0.0.0"])
        eventually(lambda: up_names(cluster))
        second = start(network.on(1) + command, stderr=subprocess.PIPE)
        assert "start every node with --listen 0.0.0.0" in second.communicate(timeout=60)[1]
        assert up_names(cluster) == names([0])
