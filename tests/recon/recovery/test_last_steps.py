"""Faults at a job's very end: a node that wakes, a command that leaves, a registry that is down."""

import json
import os
import shutil
import signal

import numpy as np
import pytest

import nearhit
from nearhit.cluster import jobs
from nearhit.cluster.handle import SECRET_VARIABLE, Cluster
from nearhit.cluster.launch import local
from nearhit.jobs.records import JobRecords
from nearhit.recon.agent.caretaker import PartsKeeper
from nearhit.recon.job.parts import Parts
from nearhit.state.ledger import Ledger, list_jobs
from tests.cluster.etcd import running_etcd
from tests.recon.interrupted import first_save
from tests.recon.jobs import TILT, read, start_recon, wait_for
from tests.recon.killed_commands import BLIND, HELD_AT_THE_END, at_start, finish, nodes_on, restart

# Every process runs this first. The first to get to the event stops, and a worker its agent too.
HANG = """
import os, signal, sys, threading

def hook(event, arguments):
    if event == {event!r} and {where!r} in str(arguments[0]) and {name!r} in str(arguments[0]):
        try:
            with open({note!r}, "x") as note:
                note.write(f"{{os.getpid()}} {{os.getppid()}}")
        except FileExistsError:
            return
        os.kill(os.getppid(), signal.SIGSTOP)
        signal.pthread_kill(threading.get_ident(), signal.SIGSTOP)  # or this thread would run on

sys.addaudithook(hook)
"""


def test_the_parts_of_an_ended_epoch_go_from_every_node(scan, tmp_path, monkeypatch):
    note, folder = tmp_path / "hung", tmp_path / "cluster"
    hang = HANG.format(event="os.rename", where="node1", name="/1/volume", note=str(note))
    at_start(tmp_path, monkeypatch, hang)
    with local.private(folder, 3) as cluster:
        options = {"slices": 16, "iterations": 8, "cluster": cluster.spec, "out_on_nodes": True}
        try:
            run = nearhit.reconstruct(scan, lamino_angle=TILT, out=tmp_path / "v.h5", **options)
        finally:
            for pid in note.read_text().split():
                os.kill(int(pid), signal.SIGCONT)

        def left():
            return sorted(map(str, folder.glob("nodes/*/volumes/*/*")))

        listed = sorted(part.partition(":")[2] for part in run.volumes)
        assert len(listed) == 2
        wait_for(lambda: left() == listed, "the old parts to go", 30)
        run = nearhit.reconstruct(
            scan, lamino_angle=TILT, out=tmp_path / "v.h5", nodes=1, overwrite=True, **options
        )
        wait_for(lambda: left() == [run.volumes[0].partition(":")[2]], "the first run's to go", 30)


def test_replaced_parts_go_though_the_later_run_came_and_went_between_two_looks(tmp_path):
    cluster, parts = Cluster.open(tmp_path / "cluster", create=True), Parts(str(tmp_path))
    keeper, ledger = PartsKeeper(cluster, str(tmp_path)), Ledger(cluster.registry, "job")

    def finish(record):
        jobs.activate(cluster, "job")
        ledger.set_status(record.epoch, "done")
        jobs.deactivate(cluster, "job")
        cluster.roster.refresh()
        keeper.look()

    first = ledger.create(b"")
    parts.declare(first.run, 0)
    with parts.naming(first.run, 0, ["part"]):
        parts.folder("job").mkdir(parents=True)
        (part := parts.folder("job") / "part").touch()
    finish(first)
    assert part.exists()
    finish(ledger.create(b"", overwrites=[first.run]))
    assert not part.exists()


def test_finished_parts_outlast_their_jobs_record(tmp_path):
    registry, parts = Cluster.open(tmp_path, create=True).registry, Parts(str(tmp_path))
    run = (ledger := Ledger(registry, "job")).create(b"").run
    parts.declare(run, 0)
    with parts.naming(run, 0, ["part"]):
        parts.folder("job").mkdir(parents=True)
        (part := parts.folder("job") / "part").touch()
    for change in (
        lambda: None,
        lambda: ledger.set_status(0, "done"),
        lambda: ledger.create(b""),
        ledger.mark_discarded,
        ledger.delete,
    ):
        change()
        parts.sweep(registry, again=True)
        assert part.exists()


def test_a_command_that_came_and_went_leaves_the_first_one_serving(
    scan, tmp_path, monkeypatch, gate
):
    at_start(tmp_path, monkeypatch, BLIND + gate.code)
    with local.private(tmp_path / "cluster", 2) as cluster:
        words = scan, tmp_path / "v.h5", "--iterations", 400, "--cluster", cluster.spec
        with gate.shut(200):
            first = start_recon(*words)
            first_save(tmp_path / "cluster")
            first.send_signal(signal.SIGSTOP)  # so that the job can't end yet
        try:
            [job] = list_jobs(cluster.registry)
            orders = JobRecords(cluster.registry, job).orders
            dead = [("127.0.0.1", port) for port in range(1, 9)]
            orders.post(type(given := orders.peek())(given.settings, tuple(dead)))
        finally:
            first.send_signal(signal.SIGCONT)
        finish(first)
    assert read(tmp_path / "v.h5").any()


def test_a_job_finishes_while_etcd_is_down(scan, tmp_path, monkeypatch, gate):
    monkeypatch.setenv(SECRET_VARIABLE, "s" * 32)
    impatient = "from nearhit.cluster.registry import etcd\n"
    impatient += "etcd.EtcdRegistry.__init__.__defaults__ = (2.0,)\n"
    at_start(tmp_path, monkeypatch, BLIND + impatient + gate.code)
    with running_etcd(tmp_path, 1) as etcd, nodes_on(etcd.url, tmp_path) as cluster:
        words = "--iterations", 600, "--cluster", etcd.url, "--report", tmp_path / "run.json"
        with gate.shut(300):
            recon = start_recon(scan, tmp_path / "v.h5", *words)
            wait_for(lambda: any(r.saved for r in list_jobs(cluster.registry).values()), "a save")
            restart(etcd, lambda: (gate.open(), finish(recon)))
        run = json.loads((tmp_path / "run.json").read_text())
        assert not run["recoveries"] and read(tmp_path / "v.h5").any()
        ledger = Ledger(cluster.registry, run["job"])
        assert wait_for(lambda: (r := ledger.read()).status == "done" and r, "its end").epoch == 1


def test_nodes_follow_an_etcd_that_is_restored_from_a_backup(scan, tmp_path, monkeypatch):
    monkeypatch.setenv(SECRET_VARIABLE, "s" * 32)
    data, backup = tmp_path / "m0", tmp_path / "backup"
    with running_etcd(tmp_path, 1) as etcd:
        restart(etcd, lambda: shutil.copytree(data, backup))
        with nodes_on(etcd.url, tmp_path):
            options = {"lamino_angle": TILT, "slices": 16, "iterations": 2, "cluster": etcd.url}
            nearhit.reconstruct(scan, out=tmp_path / "before.h5", **options)
            restart(etcd, lambda: (shutil.rmtree(data), backup.rename(data)))
            wait_for(lambda: len(Cluster.open(etcd.url).members()) == 2, "the nodes to join again")
            nearhit.reconstruct(scan, out=tmp_path / "after.h5", **options)
    np.testing.assert_allclose(read(tmp_path / "after.h5"), read(tmp_path / "before.h5"), atol=1e-6)


def test_workers_that_a_restored_etcd_never_knew_finish_the_job(scan, tmp_path, monkeypatch, gate):
    monkeypatch.setenv(SECRET_VARIABLE, "s" * 32)
    data, backup, out = tmp_path / "m0", tmp_path / "backup", tmp_path / "v.h5"
    options = {"lamino_angle": TILT, "slices": 16, "iterations": 200, "no_cache": True}
    nearhit.reconstruct(scan, out=tmp_path / "wanted.h5", nodes=2, **options)

    def leave_once_saved(progress):
        if progress.saved_iteration:
            raise KeyboardInterrupt

    with running_etcd(tmp_path, 1) as etcd, gate.shut(100):
        options |= {"cluster": etcd.url, "save_every": 10}
        with nodes_on(etcd.url, tmp_path) as cluster:
            with pytest.raises(KeyboardInterrupt):
                nearhit.reconstruct(scan, out=out, progress=leave_once_saved, **options)
            [(job, before)] = list_jobs(cluster.registry).items()
        restart(etcd, lambda: shutil.copytree(data, backup))
        with nodes_on(etcd.url, tmp_path) as cluster:
            ledger = Ledger(cluster.registry, job)
            wait_for(lambda: ledger.read().epoch > before.epoch, "new workers")
            restart(etcd, lambda: (shutil.rmtree(data), backup.rename(data)))
            gate.open()
            ledger = Ledger(Cluster.open(etcd.url).registry, job)
            wait_for(lambda: ledger.read().status == "done", "the job's end")
    np.testing.assert_allclose(read(out), read(tmp_path / "wanted.h5"), atol=1e-6)


def test_sigusr1_saves_a_job_of_one_rank(scan, tmp_path):
    recon = start_recon(scan, tmp_path / "v.h5", "--iterations", 10_000, "--nodes", 2)
    first_save(tmp_path / "v.h5.work")
    for node in Cluster.open(tmp_path / "v.h5.work").members():
        os.kill(node.pids.agent, signal.SIGUSR1)  # Slurm signals every process
    recon.send_signal(signal.SIGUSR1)
    assert "stopped with iteration" in recon.communicate(timeout=100)[0]


NO_ROOM = """
from nearhit.errors import NearhitError
from nearhit.recon.worker.finishing import Finishing
def full(*_):
    raise NearhitError("no room for the volume")
Finishing.run = full
"""


def test_a_volume_that_cannot_be_written_is_named_without_the_registry(scan, tmp_path, monkeypatch):
    monkeypatch.setenv(SECRET_VARIABLE, "s" * 32)
    impatient = "from nearhit.jobs.client import watching\nwatching.SILENCE = 15.0\n"
    at_start(
        tmp_path, monkeypatch, impatient + NO_ROOM + HELD_AT_THE_END.format(folder=str(tmp_path))
    )
    with running_etcd(tmp_path, 1) as etcd, nodes_on(etcd.url, tmp_path):
        recon = start_recon(scan, tmp_path / "v.h5", "--iterations", 4, "--cluster", etcd.url)
        wait_for((tmp_path / "held").exists, "the last iteration")
        etcd.processes[0].kill()
        (tmp_path / "released").touch()
        assert "no room for the volume" in recon.communicate(timeout=200)[0]
