"""`jobs collect` writes a job's volume after its command and its scan have been lost."""

import json
import os
import shutil
import signal
import subprocess
import sys
from functools import partial
from pathlib import Path

import numpy as np
import psutil
import pytest

import nearhit
from nearhit.cluster import cluster_folder, jobs
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local
from nearhit.jobs.records import WAITING, JobRecords
from nearhit.recon.command import collecting
from nearhit.recon.upgrade.formats import read_spec
from nearhit.scans import open_scan
from nearhit.scans.source import ScanSource
from nearhit.scans.volumes.reading import open_volume
from nearhit.state.ledger import Ledger, list_jobs
from nearhit.state.records import JobRecord
from tests.recon.jobs import TILT, command, distance, read, start_recon, wait_for
from tests.recon.killed_commands import BLIND, at_start
from tests.state.rig import set_aside

OPTIONS = {"lamino_angle": TILT, "slices": 16, "iterations": 60, "no_cache": True}


@pytest.fixture(scope="module")
def wanted(scan, tmp_path_factory):
    out = tmp_path_factory.mktemp("wanted") / "v.h5"
    return read(nearhit.reconstruct(scan, out=out, nodes=1, **OPTIONS).volumes[0])


@pytest.fixture
def lose_the_command(scan, tmp_path, gate):
    """With its machine's files, once `has_come(progress)`."""

    def lose(has_come, held_at=40, **options):
        def interrupt(progress):
            if has_come(progress):
                raise KeyboardInterrupt(progress.id)

        (lost := tmp_path / "lost").mkdir()
        options |= OPTIONS | {"out": lost / "v.h5", "progress": interrupt}
        with gate.shut(held_at):
            with pytest.raises(KeyboardInterrupt) as stopped:
                nearhit.reconstruct(shutil.copy(scan, lost), **options)
            shutil.rmtree(lost)
        return stopped.value.args[0]

    return lose


def collect(*words):
    line = command("jobs", "collect", *words)
    done = subprocess.run(line, capture_output=True, text=True, timeout=200)
    return done.returncode, done.stdout + done.stderr


def test_a_lone_node_that_waits_with_the_solved_volume_hands_it_over(
    lose_the_command, wanted, tmp_path
):
    with local.private(tmp_path / "cluster", 1) as cluster:
        cluster_folder.mark_standing(cluster.folder)
        job = lose_the_command(lambda progress: progress.iteration, cluster=cluster.spec)
        progress = JobRecords(cluster.registry, job).progress
        wait_for(lambda: progress.peek().notice == WAITING, "the node to miss its command")
        status, said = collect(job, "--cluster", cluster.spec, "--out", out := tmp_path / "a.zarr")
        assert status == 0 and f"wrote {out}" in said and "resumed" not in said, said
        with open_volume(out) as volume:
            assert distance(volume.read(), wanted) < 1e-5
        status, said = collect(cluster.spec, job, "--out", tmp_path / "b.h5")
        assert status == 1 and f"has finished, and wrote {out}" in said


def test_the_shifts_of_an_aligned_job_come_with_its_volume(lose_the_command, scan, tmp_path):
    options = {"work_dir": (work := tmp_path / "work"), "nodes": 2, "align": True}
    job = lose_the_command(lambda progress: progress.saved_iteration, save_every=10, **options)
    status, said = collect(work, job, "--out", tmp_path / "a.h5")
    assert status == 0 and "a.shifts.txt" in said, said
    with open_scan(ScanSource(str(scan))) as opened:
        assert np.loadtxt(tmp_path / "a.shifts.txt").shape == (len(opened.angles), 2)


STEP_TOO_LONG = """
from nearhit.engine.iteration import Engine
Engine._check_step_size = lambda self, *_, **__: self.iteration == 10 and self.restart()
"""


@pytest.mark.parametrize("begins_again", [False, True])
def test_a_warm_starts_first_save_needs_no_initial_volume(
    lose_the_command, scan, tmp_path, monkeypatch, begins_again
):
    nearhit.reconstruct(scan, out=(first := tmp_path / "first.h5"), **OPTIONS | {"iterations": 3})
    warm = nearhit.reconstruct(scan, out=tmp_path / "warm.h5", initial=first, **OPTIONS)
    options = {"work_dir": (work := tmp_path / "work"), "nodes": 2, "initial": first}
    job = lose_the_command(lambda progress: progress.saved_iteration is not None, 2, **options)
    first.unlink()
    if begins_again:
        (tmp_path / "sitecustomize.py").write_text(STEP_TOO_LONG)
        monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    status, said = collect(work, job, "--out", tmp_path / "v.h5")
    assert status == 0, said
    assert distance(read(tmp_path / "v.h5"), read(warm.volumes[0])) < 1e-5


@pytest.mark.parametrize("how", ["set aside", "forgotten"])
def test_a_save_that_the_record_no_longer_has_is_collected(lose_the_command, wanted, tmp_path, how):
    options = {"work_dir": (work := tmp_path / "work"), "nodes": 2, "save_every": 10}
    job = lose_the_command(lambda progress: progress.saved_iteration, **options)
    ledger = JobRecords(Cluster.open(work).registry, job).ledger
    ledger.create(ledger.spec())
    set_aside(ledger)
    if how == "forgotten":
        ledger._change(lambda record: JobRecord(record.run))
    ledger.set_status(None, "failed")
    status, said = collect(work, job, "--out", tmp_path / "v.h5")
    assert status == 0, said
    assert distance(read(tmp_path / "v.h5"), wanted) < 1e-5


def test_a_work_folders_sweep_goes_on_from_its_save(lose_the_command, wanted, tmp_path):
    options = {"work_dir": (work := tmp_path / "work"), "nodes": 2, "tv_weight": [1, 2]}
    job = lose_the_command(lambda progress: progress.saved_iteration, save_every=10, **options)
    (taken := tmp_path / "taken_tv2.0.h5").write_text("mine")
    assert collect(work, job, "--out", tmp_path / "taken.h5")[0] == 1
    assert taken.read_text() == "mine"
    status, said = collect(work, job, "--out", tmp_path / "v.h5")
    assert status == 0 and "resumed from" in said, said
    assert distance(read(tmp_path / "v_tv1.0.h5"), wanted) < 1e-5
    assert sorted(os.listdir(tmp_path)) == [taken.name, "v_tv1.0.h5", "v_tv2.0.h5"]


def test_the_work_folder_is_found_by_the_jobs_id(lose_the_command, wanted, tmp_path, monkeypatch):
    options = {"work_dir": (work := tmp_path / "first.h5.work"), "nodes": 2, "save_every": 10}
    job = lose_the_command(lambda progress: progress.saved_iteration, **options)
    Cluster.open(tmp_path / "other.h5.work", create=True)
    copy = shutil.copytree(work, tmp_path / "elsewhere/copy")
    monkeypatch.chdir(tmp_path)
    status, said = collect(job, "--out", "elsewhere/v.h5")
    assert status == 1 and f"{copy} and {work}" in said
    shutil.rmtree(copy)
    status, said = collect(job, "--out", "elsewhere/v.h5")
    assert status == 0, said
    assert distance(read(tmp_path / "elsewhere/v.h5"), wanted) < 1e-5


def test_a_job_that_has_a_command_or_needs_its_scan_is_left_alone(lose_the_command, tmp_path):
    def is_refused(progress):
        if progress.iteration:
            assert "still has a command" in collect(work, progress.id, "--out", out)[1]
        return progress.iteration

    work, out = tmp_path / "work", tmp_path / "v.h5"
    job = lose_the_command(is_refused, work_dir=work, nodes=1)
    assert "needs its scan" in collect(work, job, "--out", out)[1]
    assert "no job 0123" in collect(work, "0123", "--out", out)[1]
    assert "--cluster" in collect("0123", "--out", out)[1]
    assert list_jobs(Cluster.open(work).registry)[job].needs_state


def out_of(cluster, job):
    return read_spec(Ledger(cluster.registry, job).spec()).volumes[0].path


def begin(scan, out, has_come=lambda progress: progress.iteration, **options):
    def interrupt(progress):
        if has_come(progress):
            raise KeyboardInterrupt(progress.id)

    with pytest.raises(KeyboardInterrupt) as stopped:
        nearhit.reconstruct(scan, out=out, progress=interrupt, **OPTIONS | options)
    return stopped.value.args[0]


def test_a_collect_that_is_refused_for_anothers_output_changes_nothing(scan, tmp_path, gate):
    with gate.shut(40), local.private(tmp_path / "cluster", 1) as cluster:
        cluster_folder.mark_standing(cluster.folder)
        a, b = (str(tmp_path / name) for name in ("a.h5", "b.h5"))
        job, _ = (begin(scan, out, cluster=cluster.spec) for out in (a, b))
        status, said = collect(cluster.spec, job, "--out", b)
        assert status == 1 and "is still making" in said
        assert (list_jobs(cluster.registry)[job].status, out_of(cluster, job)) == ("running", a)


def test_an_interrupted_collect_leaves_the_job_its_own_output(scan, tmp_path, gate):
    def interrupt(_):
        raise KeyboardInterrupt

    with local.private(tmp_path / "cluster", 1) as cluster:
        cluster_folder.mark_standing(cluster.folder)
        with gate.shut(40):
            job = begin(scan, own := tmp_path / "a.h5", cluster=cluster.spec)
            with pytest.raises(KeyboardInterrupt):
                collecting.collect(cluster.spec, job, str(tmp_path / "b.h5"), False, interrupt)
        wait_for(lambda: list_jobs(cluster.registry)[job].status == "done", "the job's end")
        assert own.exists() and not (tmp_path / "b.h5").exists()
        assert not [*tmp_path.glob(".b.h5.*")]


def test_collecting_in_a_copy_leaves_the_originals_draft(scan, tmp_path, gate):
    with gate.shut(40):
        job = begin(scan, tmp_path / "v.h5", lambda p: p.saved_iteration, nodes=2, save_every=10)
    copy = shutil.copytree(tmp_path / "v.h5.work", tmp_path / "copy")
    assert collect(copy, job, "--out", tmp_path / "w.h5")[0] == 0
    assert list(tmp_path.glob(".v.h5.*.partial/*"))


def test_the_first_command_does_not_take_a_job_from_its_collect(scan, tmp_path, gate):
    def rerun(_):
        with pytest.raises(nearhit.NearhitError, match="collect` is waiting"):
            begin(scan, tmp_path / "a.h5", cluster=cluster.spec)
        raise KeyboardInterrupt

    with gate.shut(40), local.private(tmp_path / "cluster", 1) as cluster:
        cluster_folder.mark_standing(cluster.folder)
        job = begin(scan, tmp_path / "a.h5", cluster=cluster.spec)
        with pytest.raises(KeyboardInterrupt):
            collecting.collect(cluster.spec, job, str(tmp_path / "b.h5"), False, rerun)


@pytest.mark.parametrize("was_refused", [False, True])
def test_a_work_folder_is_collected_within_its_memory_limit(scan, tmp_path, gate, was_refused):
    limits, work = set(), tmp_path / "v.h5.work"

    def look(_):
        limits.update(node.memory for node in Cluster.open(work).members() if node.up)

    with gate.shut(40):
        given = {"nodes": 2, "save_every": 10, "memory": 600 << 20}
        job = begin(scan, tmp_path / "v.h5", lambda progress: progress.saved_iteration, **given)
    if was_refused:
        with pytest.raises(nearhit.NearhitError, match="memory"):
            nearhit.reconstruct(
                scan, out=tmp_path / "v.h5", **OPTIONS | given | {"memory": 130 << 20}
            )
    collecting.collect(str(work), job, str(tmp_path / "w.h5"), False, look)
    assert limits == {None if was_refused else 600 << 20}


HEARS_SIGHUP = "env", "--default-signal=HUP"  # also if the tests run under `nohup`


@pytest.mark.parametrize("name", ["SIGTERM", "SIGHUP", "SIGKILL"])
def test_a_signalled_collect_leaves_the_job_and_the_volume_at_its_out(
    scan, wanted, tmp_path, gate, name
):
    own, other = tmp_path / "a.h5", tmp_path / "b.h5"
    with local.private(tmp_path / "cluster", 1) as cluster:
        cluster_folder.mark_standing(cluster.folder)
        nearhit.reconstruct(scan, out=other, cluster=cluster.spec, **OPTIONS | {"iterations": 1})
        before = other.read_bytes()
        with gate.shut(40):
            records = JobRecords(cluster.registry, job := begin(scan, own, cluster=cluster.spec))
            stored = records.ledger.spec()
            line = command("jobs", "collect", cluster.spec, job, "--out", other, "--overwrite")
            with subprocess.Popen([*HEARS_SIGHUP, *line]) as process:
                wait_for(lambda: not records.orders.peek().has_scan, "the collect's orders")
                assert records.ledger.spec() == stored
                process.send_signal(signal.Signals[name])
        wait_for(lambda: records.ledger.read().status == "done", "the job's end")
    assert other.read_bytes() == before and distance(read(own), wanted) < 1e-5


def test_a_paused_command_whose_volume_was_collected_does_not_pass_off_an_older_one(
    scan, tmp_path, gate
):
    own, other = tmp_path / "a.h5", tmp_path / "b.h5"
    with local.private(tmp_path / "cluster", 1) as cluster:
        cluster_folder.mark_standing(cluster.folder)
        nearhit.reconstruct(scan, out=own, cluster=cluster.spec, **OPTIONS | {"iterations": 1})
        earlier, words = set(list_jobs(cluster.registry)), ("--no-cache", "--overwrite")
        with gate.shut(40):
            recon = start_recon(scan, own, "--cluster", cluster.spec, *words)
            (job,) = wait_for(lambda: list_jobs(cluster.registry).keys() - earlier, "the job")
            records = JobRecords(cluster.registry, job)
            wait_for(lambda: (seen := records.progress.peek()) and seen.iteration, "an iteration")
            recon.send_signal(signal.SIGSTOP)
            line = command("jobs", "collect", cluster.spec, job, "--out", other)
            collector = subprocess.Popen(line)
            wait_for(lambda: not records.orders.peek().has_scan, "the collect's orders")
        status = collector.wait()
        recon.send_signal(signal.SIGCONT)
        output = recon.communicate()[0]
    assert (status, recon.returncode) == (0, 1) and str(other) in output


FAILING_COLLECT = """
import os, sys
from nearhit.errors import NearhitError
from nearhit.scans.volumes import writing
def fail(*_):
    if {is_killed}:
        os.kill(os.getpid(), 9)
    raise NearhitError("the collect's disk is full")
writing.{step} = fail
from nearhit.recon.command.collecting import collect
collect(*sys.argv[1:], False, lambda _: print("joined", flush=True))
"""


@pytest.mark.parametrize(
    ("step", "is_killed"), [("Writer.write", True), ("Writer.write", False), ("finish", True)]
)
def test_a_collect_that_ends_as_it_writes_costs_the_job_no_epoch(
    scan, wanted, tmp_path, gate, step, is_killed
):
    own, other = tmp_path / "a.h5", tmp_path / "b.h5"
    program = FAILING_COLLECT.format(step=step, is_killed=is_killed)
    with local.private(tmp_path / "cluster", 2) as cluster:
        cluster_folder.mark_standing(cluster.folder)
        with gate.shut(40):
            ledger = Ledger(cluster.registry, job := begin(scan, own, cluster=cluster.spec))
            line = [sys.executable, "-c", program, cluster.spec, job, other]
            process = subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
            process.stdout.readline()
        said = process.communicate(timeout=100)[1].decode()
        assert process.returncode == -9 if is_killed else "disk is full" in said
        wait_for(lambda: ledger.read().status == "done", "the job's end")
        assert ledger.read().epoch == 1
    assert not other.exists() and distance(read(own), wanted) < 1e-5


DYING_COMMAND = """
import json, os, sys
import nearhit
from nearhit.scans.volumes import writing
writing.{step} = lambda *_: os.kill(os.getpid(), 9)
nearhit.reconstruct(sys.argv[1], out=sys.argv[2], cluster=sys.argv[3], **json.loads(sys.argv[4]))
"""


@pytest.mark.parametrize("step", ["Writer.write", "finish"])
def test_a_lone_node_keeps_its_volume_if_its_command_dies_while_writing(
    scan, wanted, tmp_path, monkeypatch, step
):
    at_start(tmp_path, monkeypatch, BLIND)
    (lost := tmp_path / "lost").mkdir()
    with local.private(tmp_path / "cluster", 1) as cluster:
        cluster_folder.mark_standing(cluster.folder)
        words = shutil.copy(scan, lost), lost / "v.h5", cluster.spec, json.dumps(OPTIONS)
        program = DYING_COMMAND.format(step=step)
        assert subprocess.run([sys.executable, "-c", program, *words]).returncode == -9
        shutil.rmtree(lost)
        [job] = list_jobs(cluster.registry)
        report = collecting.collect(
            cluster.spec, job, str(tmp_path / "v.h5"), False, lambda _: None
        )
    assert not report.recoveries and distance(read(tmp_path / "v.h5"), wanted) < 1e-5


@pytest.mark.parametrize("scan_is_lost", [False, True])
def test_a_collect_does_not_fail_a_job_that_must_read_its_scan_again(
    scan, wanted, tmp_path, gate, scan_is_lost
):
    def kill_the_worker(progress):
        if progress.iteration and progress.epoch == 1 and not killed:
            killed.append(psutil.Process(cluster.members()[0].pids.agent).children())
            for child in killed[0]:
                if "work" in " ".join(child.cmdline()):
                    child.kill()
        if progress.epoch > 1:
            gate.open()

    killed, out, copy = [], tmp_path / "b.h5", Path(shutil.copy(scan, tmp_path))
    with gate.shut(40), local.private(tmp_path / "cluster", 1) as cluster:
        cluster_folder.mark_standing(cluster.folder)
        job = begin(copy, tmp_path / "a.h5", cluster=cluster.spec)
        fetch = partial(collecting.collect, cluster.spec, job, str(out), False, kill_the_worker)
        if scan_is_lost:
            copy.unlink()
            with pytest.raises(nearhit.NearhitError, match="needs its scan"):
                fetch()
            progress = JobRecords(cluster.registry, job).progress
            wait_for(lambda: progress.peek().awaits_command, "the job to wait for its command")
            assert list_jobs(cluster.registry)[job].status == "running"
        else:
            assert fetch().recoveries and distance(read(out), wanted) < 1e-5


def test_a_stopped_job_that_a_lost_collect_started_writes_nothing(scan, wanted, tmp_path, gate):
    def interrupt(_):
        raise KeyboardInterrupt

    own, other = tmp_path / "a.h5", tmp_path / "b.h5"
    with local.private(tmp_path / "cluster", 2) as cluster:
        cluster_folder.mark_standing(cluster.folder)
        with gate.shut(40):
            given = {"cluster": cluster.spec, "save_every": 10}
            job = begin(scan, own, lambda progress: progress.saved_iteration, **given)
            (records := JobRecords(cluster.registry, job)).ledger.set_status(None, "failed")
            jobs.deactivate(cluster, job)
            with pytest.raises(KeyboardInterrupt):
                collecting.collect(cluster.spec, job, str(other), False, interrupt)
        wait_for(lambda: records.progress.peek().notice == WAITING, "the job to wait")
        collecting.collect(cluster.spec, job, str(other), False, lambda _: None)
    assert not own.exists() and distance(read(other), wanted) < 1e-5


@pytest.mark.parametrize("change", ["pixel size", "overwrite", "collect over a volume"])
def test_a_solved_job_follows_the_command_that_it_has_waited_for(
    scan, wanted, tmp_path, monkeypatch, gate, change
):
    def interrupt(progress):
        if progress.iteration:
            raise KeyboardInterrupt(progress.id)

    other, out = tmp_path / "other.h5", tmp_path / "v.h5"
    at_start(tmp_path, monkeypatch, gate.code + BLIND)
    with local.private(tmp_path / "cluster", 2) as cluster:
        cluster_folder.mark_standing(cluster.folder)
        solve = partial(nearhit.reconstruct, scan, out=out, cluster=cluster.spec, **OPTIONS)
        solve(out=other, iterations=1)
        with gate.shut(2), pytest.raises(KeyboardInterrupt) as stopped:
            solve(progress=interrupt, overwrite="collect" in change)
        progress = JobRecords(cluster.registry, job := stopped.value.args[0]).progress
        wait_for(lambda: progress.peek().notice == WAITING, "the nodes to miss their command")
        if change == "pixel size":
            report = solve(pixel_size=2.0)
        elif change == "overwrite":
            other.rename(out)
            report = solve(overwrite=True)
        else:
            report = collecting.collect(cluster.spec, job, str(other), True, lambda _: None)
    assert not report.recoveries and distance(read(report.volumes[0]), wanted) < 1e-5
