import os
import signal
import subprocess
import sys

import psutil
import pytest

from nearhit.cluster import jobs
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local
from nearhit.errors import NearhitError
from tests.cluster.rig import STAND_INS, eventually, family, living, member, seen, up_names

HOLDER = """
import sys, time
from nearhit.cluster import jobs
from nearhit.cluster.launch import local
from tests.cluster.rig import STAND_INS
with local.private(sys.argv[1], 2, programs=STAND_INS) as cluster:
    jobs.activate(cluster, "job")
    print(flush=True)
    time.sleep(600)
"""


def test_a_private_cluster_is_ready_inside_the_block_and_gone_after_it(tmp_path):
    with local.private(tmp_path, 2, memory=1 << 30, cache_nodes=1, programs=STAND_INS) as cluster:
        members = cluster.members()
        assert [(m.name, m.cache_only) for m in members] == [
            ("cache0", True),
            ("node0", False),
            ("node1", False),
        ]
        assert all(m.up and m.cache and m.cache_memory == 1 << 28 for m in members)
        assert {m.control[0] for m in members} == {"127.0.0.1"}
        assert len({m.disk for m in members}) == 3
        assert sum(m.cores for m in members[1:]) == max(2, len(os.sched_getaffinity(0)))
        processes = family(cluster)
        assert len(processes) == 3 + 3 + 2
    assert not living(processes)
    assert not up_names(cluster)
    assert (tmp_path / "secret").stat().st_mode & 0o077 == 0


def test_a_second_start_keeps_the_disks_and_forgets_the_rest(tmp_path):
    with local.private(tmp_path, 3, programs=STAND_INS) as cluster:
        disks = [m.disk for m in cluster.members()]
        jobs.activate(cluster, "old")
    with local.private(tmp_path, 2, programs=STAND_INS) as cluster:
        assert [m.disk for m in cluster.members()] == disks
        assert up_names(cluster) == {"node0", "node1"}
        assert jobs.active(cluster) == []


def test_two_commands_cannot_share_a_private_folder(tmp_path):
    with local.private(tmp_path, 1, programs=STAND_INS) as cluster:
        before = cluster.members()
        with pytest.raises(local.ClusterBusy), local.private(tmp_path, 1, programs=STAND_INS):
            pass
        with pytest.raises(local.ClusterBusy):
            local.up(tmp_path, 2, programs=STAND_INS)
        assert cluster.members() == before


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_nothing_outlives_the_owner_not_even_paused_processes(tmp_path, start, number):
    owner = start([sys.executable, "-c", HOLDER, tmp_path], stdout=subprocess.PIPE)
    owner.stdout.readline()
    cluster = Cluster.open(tmp_path)
    worker = eventually(lambda: seen(cluster, "job", "node0"))["pid"]
    processes = psutil.Process(owner.pid).children(recursive=True)
    os.kill(worker, signal.SIGSTOP)
    os.kill(member(cluster, "node1").pids.agent, signal.SIGSTOP)
    owner.send_signal(number)
    eventually(lambda: not living(processes))


def test_a_signal_to_every_process_leaves_a_private_cluster_to_its_owner(tmp_path):
    with local.private(tmp_path, 2, programs=STAND_INS) as cluster:
        jobs.activate(cluster, "first")
        eventually(lambda: seen(cluster, "first", "node0") and seen(cluster, "first", "node1"))
        processes = family(cluster)
        os.killpg(os.getpgid(processes[0].pid), signal.SIGTERM)
        jobs.activate(cluster, "second")
        eventually(lambda: seen(cluster, "second", "node0"))
        assert living(processes) == processes


def test_a_node_that_cannot_start_is_named_and_leaves_nothing(tmp_path):
    Cluster.open(tmp_path, create=True)
    (tmp_path / "nodes" / "node1").mkdir(parents=True)
    (tmp_path / "nodes" / "node1" / "disk.json").write_text('{"format": 99}')
    with pytest.raises(NearhitError, match="node1 has format 99"):
        local.up(tmp_path, 3, programs=STAND_INS)
    (tmp_path / "nodes" / "node1" / "disk.json").unlink()
    with local.private(tmp_path, 3, programs=STAND_INS) as cluster:  # so no lock is still held
        assert len(up_names(cluster)) == 3


def test_up_brings_back_dead_nodes_and_down_ends_even_paused_ones(tmp_path):
    try:
        cluster = local.up(tmp_path, 3, programs=STAND_INS)
        kept, killed, _ = cluster.members()
        os.kill(killed.pids.agent, signal.SIGKILL)
        eventually(lambda: up_names(cluster) == {"node0", "node2"})
        local.up(tmp_path, 3, programs=STAND_INS)
        assert member(cluster, "node0").pids == kept.pids
        assert member(cluster, "node1").up
        assert member(cluster, "node1").disk == killed.disk
        processes = family(cluster)
        os.kill(kept.pids.agent, signal.SIGSTOP)
    finally:
        local.down(tmp_path)
    assert not living(processes)
    assert not up_names(cluster)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [((0,), "from 1 to"), ((10**9,), "from 1 to"), ((1, 0, 100, 100), "must be the smaller")],
)
def test_impossible_clusters_are_refused_before_anything_is_made(tmp_path, arguments, message):
    with pytest.raises(NearhitError, match=message):
        local.up(tmp_path / "cluster", *arguments)
    assert not (tmp_path / "cluster").exists()


def test_leaving_before_the_nodes_are_ready_leaves_nothing(tmp_path):
    with local.starting(tmp_path, 4, programs=STAND_INS):
        pass
    with local.starting(tmp_path, 1, programs=STAND_INS) as ready:  # so no lock is still held
        assert up_names(ready()) == up_names(ready()) == {"node0"}


def test_remove_deletes_a_stopped_cluster_and_nothing_else(tmp_path):
    for folder in ("shared", "own"):
        with local.private(tmp_path / folder, 1, programs=STAND_INS):
            (tmp_path / "shared" / "scan.h5").touch()
    with local.private(tmp_path / "own", 1, programs=STAND_INS), pytest.raises(local.ClusterBusy):
        local.remove(tmp_path / "own")
    local.remove(tmp_path / "own")
    local.remove(tmp_path / "shared")
    assert sorted(tmp_path.rglob("*")) == [tmp_path / "shared", tmp_path / "shared" / "scan.h5"]


def test_a_folder_with_the_users_own_files_under_our_names_is_left_alone(tmp_path):
    (tmp_path / "nodes").mkdir()
    with pytest.raises(NearhitError, match="its own 'nodes'"):
        local.up(tmp_path, 1, programs=STAND_INS)
    local.remove(tmp_path)
    assert list(tmp_path.iterdir()) == [tmp_path / "nodes"]
