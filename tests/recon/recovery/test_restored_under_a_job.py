"""A registry that is restored under a running job undoes nothing that its user has asked for."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

import nearhit
from nearhit.cluster import cluster_folder
from nearhit.cluster.launch import local
from nearhit.jobs.records import AskedLength, JobRecords
from nearhit.scans.volumes.reading import open_volume
from nearhit.state.ledger import list_jobs
from tests.recon.jobs import TILT, reached, start_recon, wait_for

OPTIONS = {"lamino_angle": TILT, "slices": 16, "no_cache": True, "save_every": 10}


@pytest.fixture
def cluster(tmp_path, gate):
    with local.private(tmp_path / "cluster", 3) as cluster:
        cluster_folder.mark_standing(cluster.folder)
        yield cluster


@pytest.fixture
def solving(scan, cluster, tmp_path, gate):
    with ThreadPoolExecutor(1) as pool:
        options = OPTIONS | {"out": tmp_path / "v.h5", "cluster": cluster.spec}
        yield lambda **more: pool.submit(nearhit.reconstruct, scan, **options | more)


def back_up(registry):
    """Returns what puts the jobs' values back. Their orders come last, as if all came at once."""
    prefixes = "findings/", "spec/", "ledger/", "queue"
    records = {key: each for prefix in prefixes for key, each in registry.get_all(prefix).items()}
    posts = {
        key: registry.peek(key) for key in registry.keys("progress/") + registry.keys("orders/")
    }

    def restore():
        for key, record in records.items():
            while not registry.swap(key, (registry.get(key) or (0,))[0], record.value):
                pass
        for key, value in posts.items():
            registry.post(key, value)

    return restore


def await_save(cluster, iteration, but_of=None):
    def saved():
        records = list_jobs(cluster.registry).values()
        return [r for r in records if r.run != but_of and (r.saved_iteration or 0) >= iteration]

    return wait_for(saved, f"the save of iteration {iteration}")[0]


def left_by_its_command(scan, cluster, tmp_path, *words):
    words = "--cluster", cluster.spec, "--no-cache", "--save-every", 10, *words
    with start_recon(scan, tmp_path / "v.h5", *words) as command:
        record = await_save(cluster, 40)
        command.kill()
    return record


@pytest.mark.parametrize("leader", ["lives", "is lost", "finds no request"])
def test_the_length_that_was_last_asked_for_stands(cluster, solving, gate, monkeypatch, leader):
    monkeypatch.setattr("nearhit.jobs.client.steering._Steering._await_answer", lambda *_: None)
    with gate.shut(5):
        running, job = solving(iterations=200), reached(cluster, 4)
        nearhit.set_job(cluster.spec, job, iterations=30)
        asked = JobRecords(cluster.registry, job).length(list_jobs(cluster.registry)[job])
        earlier = cluster.registry.get(key := asked.key).value
        nearhit.set_job(cluster.spec, job, iterations=300)
        with gate.ajar(5):
            wait_for(lambda: nearhit.list_jobs(cluster.spec)[0].iterations == 300, "the leader")
            await_save(cluster, nearhit.list_jobs(cluster.spec)[0].iteration + 2)
            if leader == "is lost":
                os.kill(cluster.members()[0].pids.agent, signal.SIGKILL)
            if leader == "finds no request":
                cluster.registry.delete(key)
            else:
                assert cluster.registry.swap(key, cluster.registry.get(key).version, earlier)
            wait_for(lambda: asked.peek() == 300 or running.done(), "the later length")
            assert asked.peek() == 300
    assert running.result().iterations == 300


def test_a_waiting_command_mends_the_length_of_a_job_that_no_leader_follows(
    cluster, solving, gate, monkeypatch
):
    monkeypatch.setattr("nearhit.jobs.client.steering._Steering._await_answer", lambda *_: None)
    followed, follow = [], AskedLength.follow
    monkeypatch.setattr(AskedLength, "follow", lambda self: followed.append(follow(self)))
    with gate.shut(5):
        running, job = solving(iterations=20), reached(cluster, 4)
        workers = [
            w for node in cluster.members() for w in psutil.Process(node.pids.agent).children()
        ]
        for worker in workers:
            worker.suspend()
        try:
            nearhit.set_job(cluster.spec, job, iterations=30)
            asked = JobRecords(cluster.registry, job).length(list_jobs(cluster.registry)[job])
            wait_for(lambda: 30 in followed, "the command")
            cluster.registry.delete(asked.key)
            assert wait_for(asked.peek, "the length") == 30
        finally:
            for worker in workers:
                worker.resume()
    running.result()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the registry has a priority")
def test_the_priority_that_was_last_asked_for_stands(cluster, solving, gate):
    with gate.shut(5):
        running, job = solving(iterations=200, priority="low"), reached(cluster, 4)
        restore = back_up(cluster.registry)
        nearhit.set_job(cluster.spec, job, priority="high")
        restore()
        with gate.ajar(5):
            await_save(cluster, 30)
            (listed,) = nearhit.list_jobs(cluster.spec)
    running.result()
    assert listed.priority == "high"


@pytest.mark.parametrize("restart", [False, True])
def test_the_waiting_commands_job_stands(scan, cluster, solving, gate, tmp_path, restart):
    with gate.shut(45):
        first = left_by_its_command(scan, cluster, tmp_path, "--pixel-size", 1)
        restore = back_up(cluster.registry)
        orders = JobRecords(cluster.registry, first.run.partition(".")[0]).orders
        with gate.shut(25 if restart else 45):
            before, running = orders.peek(), solving(pixel_size=2, restart=restart)
            wait_for(lambda: orders.peek() not in (None, before), "the second command")
            run = await_save(cluster, 20, but_of=restart and first.run).run
            restore()
            wait_for(lambda: orders.peek() != before or running.done(), "its orders again")
    with open_volume(running.result().volumes[0]) as volume:
        assert volume.pixel_size == 2
    assert [record.run for record in list_jobs(cluster.registry).values()] == [run]
