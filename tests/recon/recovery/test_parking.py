"""A solved job that lacks its command gives up its nodes, and keeps its volume on two disks."""

import os
import shutil
import signal

import pytest

import nearhit
from nearhit.cluster import cluster_folder, jobs
from nearhit.cluster.launch import local
from nearhit.jobs.queue.admission import Queue
from nearhit.jobs.queue.liveness import statuses
from nearhit.jobs.records import JobRecords
from nearhit.recon.command.collecting import collect
from nearhit.state.ledger import list_jobs
from tests.recon.jobs import TILT, distance, read, start_recon, wait_for
from tests.recon.killed_commands import BLIND, HELD_AT_THE_END, at_start, finish

ITERATIONS = 30
OPTIONS = {"lamino_angle": TILT, "slices": 16, "iterations": ITERATIONS, "no_cache": True}
IMPATIENT = "from nearhit.jobs.worker import epoch\nepoch.PARK_AFTER = 1.0\n"


@pytest.fixture(scope="module")
def wanted(scan, tmp_path_factory):
    out = tmp_path_factory.mktemp("wanted") / "v.h5"
    return read(nearhit.reconstruct(scan, out=out, nodes=1, **OPTIONS).volumes[0])


@pytest.fixture
def up(tmp_path, monkeypatch, gate):
    """Its nodes can't see the output."""
    at_start(tmp_path, monkeypatch, gate.code + BLIND + IMPATIENT)
    return lambda nodes: local.private(tmp_path / "cluster", nodes)


def leave(scan, out, cluster, gate, **more):
    def interrupt(progress):
        if progress.iteration:
            raise KeyboardInterrupt(progress.id)

    cluster_folder.mark_standing(cluster.folder)
    with gate.shut(5), pytest.raises(KeyboardInterrupt) as stopped:
        nearhit.reconstruct(
            scan, out=out, cluster=cluster.spec, progress=interrupt, **OPTIONS | more
        )
    return stopped.value.args[0]


def wait_until_parked(cluster, job, iteration=ITERATIONS):
    wait_for(lambda: statuses(cluster)[job] == "solved" and not jobs.active(cluster), "its parking")
    assert list_jobs(cluster.registry)[job].saved_iteration == iteration
    assert not Queue(cluster).holdings(but="")


@pytest.mark.parametrize("by", ["its command", "a collect"])
def test_a_parked_volume_outlasts_a_node_and_lets_later_jobs_run(
    scan, wanted, tmp_path, gate, up, by
):
    with up(3) as cluster:
        wait_until_parked(cluster, job := leave(scan, out := tmp_path / "v.h5", cluster, gate))
        given = OPTIONS | {"cluster": cluster.spec}
        nearhit.reconstruct(scan, out=tmp_path / "later.h5", **given | {"iterations": 2})
        assert statuses(cluster)[job] == "solved"
        os.kill(cluster.members()[0].pids.agent, signal.SIGKILL)
        if by == "a collect":
            report = collect(cluster.spec, job, str(out), False, lambda _: None)
        else:
            report = nearhit.reconstruct(scan, out=out, **given)
    assert report.resumed_from[-1] == len(report.change) == ITERATIONS
    assert distance(read(out), wanted) < 1e-5


def test_a_paused_command_fetches_its_parked_volume_when_it_wakes(scan, wanted, tmp_path, gate, up):
    with up(2) as cluster:
        words = "--iterations", ITERATIONS, "--no-cache", "--cluster", cluster.spec
        with gate.shut(5):
            command = start_recon(scan, tmp_path / "v.h5", *words)
            [job] = wait_for(lambda: list_jobs(cluster.registry), "the job")
            progress = JobRecords(cluster.registry, job).progress
            wait_for(lambda: progress.peek().iteration, "an iteration")
            command.send_signal(signal.SIGSTOP)
        try:
            wait_until_parked(cluster, job)
        finally:
            command.send_signal(signal.SIGCONT)
        finish(command)
    assert distance(read(tmp_path / "v.h5"), wanted) < 1e-5


def test_a_parked_backprojection_is_collected_without_its_scan(scan, tmp_path, monkeypatch):
    given = {"lamino_angle": TILT, "slices": 16, "reconstruction_type": "fbp"}
    wanted = read(nearhit.reconstruct(scan, out=tmp_path / "wanted.h5", **given).volumes[0])
    at_start(
        tmp_path, monkeypatch, BLIND + IMPATIENT + HELD_AT_THE_END.format(folder=str(tmp_path))
    )
    shutil.copy(scan, copy := tmp_path / "scan.h5")
    with local.private(tmp_path / "cluster", 3) as cluster:
        cluster_folder.mark_standing(cluster.folder)
        words = "--reconstruction-type", "fbp", "--cluster", cluster.spec
        with start_recon(copy, tmp_path / "v.h5", *words) as command:
            wait_for((tmp_path / "held").exists, "its end")
            command.kill()
        copy.unlink()
        (tmp_path / "released").touch()
        wait_until_parked(cluster, job := min(list_jobs(cluster.registry)), 0)
        os.kill(cluster.members()[0].pids.agent, signal.SIGKILL)
        collect(cluster.spec, job, str(tmp_path / "fetched.h5"), False, lambda _: None)
    assert distance(read(tmp_path / "fetched.h5"), wanted) == 0


def test_a_job_that_cannot_save_keeps_its_node(scan, wanted, tmp_path, gate, up):
    with up(1) as cluster:
        job = leave(scan, out := tmp_path / "v.h5", cluster, gate)
        progress = JobRecords(cluster.registry, job).progress
        first = wait_for(lambda: (now := progress.peek()).awaits_command and now.beat, "its wait")
        wait_for(lambda: progress.peek().beat > first + 15, "three times its patience")
        assert not nearhit.reconstruct(scan, out=out, cluster=cluster.spec, **OPTIONS).resumed_from
    assert distance(read(out), wanted) < 1e-5


FAILS_ONCE = """
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.jobs.worker import epoch
from nearhit.state.errors import SaveDelayed
from nearhit.state.saves.saver import Saver
import os, sys
def fail_once(owner, name, error, is_due):
    def failing(*given):
        if is_due(*given) and not os.path.exists({mark!r}):
            open({mark!r}, "w").close()
            raise error
        return usual(*given)
    usual = getattr(owner, name)
    setattr(owner, name, failing)
def is_parking(*_):
    return sys._getframe(2).f_code.co_name == "_is_queued"
"""
OBSTACLES = {
    "the registry": "fail_once(epoch.Queue, 'ticket', RegistryUnavailable('down'), is_parking)",
    "a save": f"fail_once(Saver, 'commit', SaveDelayed('full'), lambda *a: a[1] == {ITERATIONS})",
}


@pytest.mark.parametrize("what", OBSTACLES)
def test_a_job_parks_though_its_first_try_fails(scan, tmp_path, monkeypatch, gate, what):
    fails = FAILS_ONCE.format(mark=str(mark := tmp_path / "failed")) + OBSTACLES[what]
    at_start(tmp_path, monkeypatch, gate.code + BLIND + IMPATIENT + fails)
    with local.private(tmp_path / "cluster", 2) as cluster:
        wait_until_parked(cluster, leave(scan, tmp_path / "v.h5", cluster, gate, save_every=1000))
    assert mark.exists()


def solved_and_unattended(scan, nodes, gate):
    job = leave(scan, nodes.folder / "v.h5", nodes.cluster, gate, save_every=1000)
    wait_for(lambda: nodes.progress().awaits_command, "its wait")
    return job


def test_a_job_that_was_solved_on_a_lone_node_parks_once_another_is_up(scan, nodes, gate, up):
    nodes.start("a")
    job = solved_and_unattended(scan, nodes, gate)
    nodes.start("b")
    wait_until_parked(nodes.cluster, job)


@pytest.mark.parametrize(("first", "later"), [("ab", ""), ("a", "b")])
def test_a_drain_waits_until_a_solved_volume_is_saved(
    scan, wanted, tmp_path, monkeypatch, nodes, gate, first, later
):
    at_start(tmp_path, monkeypatch, gate.code + BLIND)
    nodes.start(first)
    job = solved_and_unattended(scan, nodes, gate)
    nodes.running["a"].terminate()
    wait_for(lambda: "draining: waiting for job" in nodes.log("a"), "its wait")
    nodes.start(later)
    assert nodes.stop("a") == [0] and nodes.saved() == ITERATIONS
    assert f"no second disk or host stays for the saves of job {job}, so keep" in nodes.log("a")
    collect(nodes.cluster.spec, job, str(tmp_path / "fetched.h5"), False, lambda _: None)
    assert distance(read(tmp_path / "fetched.h5"), wanted) < 1e-5
