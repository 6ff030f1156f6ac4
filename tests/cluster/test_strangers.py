"""A copied folder, or one node with a wrong secret, does a cluster no harm."""

import os
import shutil

import pytest

from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local
from nearhit.cluster.membership import roster
from nearhit.cluster.membership.member import Member
from nearhit.cluster.status import live_members
from nearhit.errors import NearhitError
from tests.cluster.rig import STAND_INS


def test_down_on_a_copy_leaves_the_original_running(tmp_path):
    cluster = local.up(tmp_path / "cluster", 2, programs=STAND_INS)
    try:
        shutil.copytree(cluster.folder, tmp_path / "backup")
        stopped = local.down(tmp_path / "backup")
        assert ([member.up for member in live_members(cluster)], stopped) == ([True, True], 0)
    finally:
        assert local.down(cluster.spec) == 2


@pytest.fixture
def opened(etcd, monkeypatch):
    """Opens one new cluster with a secret, and joins it under some names without looking."""
    url = f"{etcd.url}/{os.urandom(4).hex()}"

    def opened(secret, *names):
        monkeypatch.setenv("NEARHIT_SECRET", secret * 32)
        cluster = Cluster.open(url)
        if names:
            cluster.registry.publish(roster.joined(Member(name=name) for name in names))
        return cluster

    return opened


def test_of_nodes_that_start_together_only_the_odd_one_is_refused(opened):
    odd, right = opened("x", "odd"), opened("r", "a", "b", "c")
    assert [member.name for member in right.members()] == ["a", "b", "c"]
    assert [member.name for member in opened("r").members()] == ["a", "b", "c"]
    for refused in (odd.members, lambda: local.down(opened("x").spec)):
        with pytest.raises(NearhitError, match="another cluster secret"):
            refused()


@pytest.mark.parametrize("has_a_job", [False, True])
def test_a_lone_node_that_came_first_does_not_keep_the_cluster_for_good(opened, has_a_job):
    odd = opened("x", "odd")
    with pytest.raises(NearhitError, match=r"'node/odd'.*`nearhit cluster down`"):
        opened("r").members()
    if has_a_job:
        odd.registry.swap("ledger/job", 0, b"saved")
        with pytest.raises(NearhitError, match="another cluster secret"):
            local.down(opened("r").spec)
        assert [member.name for member in odd.members()] == ["odd"]
    else:
        local.down(opened("r").spec)
        assert opened("r").members() == []
