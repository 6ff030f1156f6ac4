import os
import shutil
import signal
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

import psutil
import pytest
from prometheus_client.parser import text_string_to_metric_families

from nearhit.cluster import jobs
from nearhit.cluster.agent.workers import KEPT_LOGS
from nearhit.cluster.data_folder import DataFolder, holds_disk
from nearhit.cluster.launch import local
from nearhit.cluster.membership import control, roster
from nearhit.cluster.status import live_members
from tests.cluster.rig import NEARHIT, STAND_INS, eventually, family, living, member, seen, up_names

EVERYONE = {"node0", "node1", "node2", "cache0"}


@pytest.fixture
def cluster(tmp_path):
    with local.private(tmp_path, 3, None, 12345, cache_nodes=1, programs=STAND_INS) as cluster:
        yield cluster


def test_a_worker_runs_for_as_long_as_its_job_is_active(cluster):
    jobs.activate(cluster, "a/b")
    first = eventually(lambda: seen(cluster, "a/b", "node1"))
    assert first["niceness"] > os.nice(0)
    assert (first["blas"], first["has_disk"]) == ("1", True)
    pids = {m.name: m.pids.workers for m in live_members(cluster)}
    assert (pids["node1"], pids["cache0"]) == ((first["pid"],), ())

    os.kill(first["pid"], signal.SIGKILL)
    eventually(lambda: seen(cluster, "a/b", "node1") != first)
    second = psutil.Process(seen(cluster, "a/b", "node1")["pid"])
    jobs.deactivate(cluster, "a/b")
    eventually(lambda: not living([second]))
    assert jobs.active(cluster) == []


def test_a_failing_worker_is_reported_with_its_log(cluster):
    def health():
        return control.probe(member(cluster, "node0"), cluster.secret, 30).workers.get("crashing")

    jobs.activate(cluster, "crashing")
    worker = eventually(lambda: (w := health()) and w.crashes >= 3 and w.pid is None and w)
    assert worker.last_exit == 1
    assert any("always fails" in log.read_text() for log in Path(worker.log).parent.iterdir())


def test_a_killed_node_is_found_dead_and_takes_its_children_along(cluster):
    agent = psutil.Process(member(cluster, "node1").pids.agent)
    children = agent.children()
    agent.kill()
    eventually(lambda: up_names(cluster) == EVERYONE - {"node1"})
    eventually(lambda: not living(children))


def test_the_last_survivor_finds_all_the_others_dead(cluster):
    for dying in cluster.members()[1:]:
        os.kill(dying.pids.agent, signal.SIGKILL)
    eventually(lambda: up_names(cluster) == {"cache0"})


def test_a_paused_node_is_found_dead_returns_and_accuses_nobody(cluster):
    before = {m.name: m.life for m in cluster.members()}
    paused = member(cluster, "node2")
    os.kill(paused.pids.agent, signal.SIGSTOP)
    eventually(lambda: up_names(cluster) == EVERYONE - {"node2"})
    os.kill(paused.pids.agent, signal.SIGCONT)
    eventually(lambda: up_names(cluster) == EVERYONE)
    cluster.registry.publish(roster.found_dead([paused]))  # a verdict that arrives late
    assert up_names(cluster) == EVERYONE
    assert [m.name for m in cluster.members() if m.life != before[m.name]] == ["node2"]


def test_a_paused_cache_process_leaves_the_roster_and_a_killed_one_is_replaced(cluster):
    before = member(cluster, "cache0")
    os.kill(before.pids.cache, signal.SIGSTOP)
    eventually(lambda: member(cluster, "cache0").cache is None)
    os.kill(before.pids.cache, signal.SIGCONT)
    eventually(lambda: member(cluster, "cache0") == before)
    for _ in range(2):
        os.kill(pid := member(cluster, "cache0").pids.cache, signal.SIGKILL)
        eventually(lambda pid=pid: member(cluster, "cache0").pids.cache not in (None, pid))
    after = member(cluster, "cache0")
    assert (after.up, after.life, after.cache) == (True, before.life, before.cache)


def test_a_disk_wiped_under_a_node_gets_a_new_identity(cluster):
    before = member(cluster, "node0")
    shutil.rmtree(Path(before.data_dir).rename(cluster.folder / "wiped"))
    eventually(lambda: member(cluster, "node0").disk != before.disk)
    assert member(cluster, "node0").up


@pytest.mark.parametrize("name", ["copy", "twin"])
@pytest.mark.parametrize("is_paused", [False, True])
def test_a_copy_of_a_nodes_folder_becomes_a_disk_of_its_own(cluster, start, name, is_paused):
    first = member(cluster, "node0")
    (copy := cluster.folder / "nodes" / name).mkdir()
    shutil.copy(Path(first.data_dir, "disk.json"), copy)
    os.kill(first.pids.agent, signal.SIGSTOP if is_paused else signal.SIGCONT)
    try:
        start([*NEARHIT, "node", "--cluster", cluster.spec, "--name", name, "--cores", 1])
        eventually(lambda: name in up_names(cluster))
    finally:
        os.kill(first.pids.agent, signal.SIGCONT)
    eventually(lambda: member(cluster, name).disk != member(cluster, "node0").disk)
    assert holds_disk(copy, member(cluster, name).disk)
    assert holds_disk(Path(first.data_dir), member(cluster, "node0").disk)


def test_nodes_that_share_a_folder_whose_lock_does_nothing_stay_one_disk(tmp_path):
    (one := DataFolder(tmp_path, "cluster")).close()
    other, before = DataFolder(tmp_path, "cluster"), one.disk
    assert not one.follow_label()
    other.relabel()
    assert one.follow_label() and other.follow_label() and one.disk == other.disk != before
    other.close()


def test_nodes_end_when_their_cluster_is_deleted(tmp_path):
    cluster = local.up(tmp_path / "cluster", 2, programs=STAND_INS)
    processes = family(cluster)
    shutil.rmtree(cluster.folder.rename(tmp_path / "deleted"))
    eventually(lambda: not living(processes))
    assert not cluster.folder.exists()


def test_one_scrape_has_the_agents_and_the_caches_metrics(cluster):
    def scrape():
        url = "http://{}:{}/metrics".format(*member(cluster, "node0").metrics)
        with build_opener(ProxyHandler({})).open(url, timeout=30) as page:
            families = text_string_to_metric_families(page.read().decode())
        return {sample.name: sample.value for family in families for sample in family.samples}

    samples = eventually(lambda: (found := scrape()).get("nearhit_agent_pings_total") and found)
    assert samples["nearhit_agent_members_up"] == 4
    assert samples["stand_in_cache_memory"] == 12345


def test_a_forked_worker_is_like_a_spawned_one(tmp_path):
    with local.private(tmp_path, 1, programs=STAND_INS) as cluster:
        jobs.activate(cluster, "job")
        forked = eventually(lambda: seen(cluster, "job", "node0"))
        assert "nearhit.cluster.launch.process" in psutil.Process(forked["pid"]).cmdline()
        os.kill(forked["pid"], signal.SIGKILL)
        spawned = eventually(lambda: (now := seen(cluster, "job", "node0")) != forked and now)
        assert spawned | {"pid": 0} == forked | {"pid": 0}


def test_only_the_latest_logs_and_those_of_active_jobs_stay(cluster):
    logs = Path(member(cluster, "node0").data_dir, "logs")
    for job in ("long", "short"):
        jobs.activate(cluster, job)
        eventually(lambda job=job: seen(cluster, job, "node0"))
    os.utime(logs / "worker-long.log", (0, 0))
    for age in range(100):
        (logs / f"worker-{age}.log").touch()
        os.utime(logs / f"worker-{age}.log", (1000 - age, 1000 - age))
    jobs.deactivate(cluster, "short")
    kept = {f"worker-{job}.log" for job in ("long", "short", *range(KEPT_LOGS - 1))}
    eventually(lambda: {log.name for log in logs.glob("worker-*")} == kept)
