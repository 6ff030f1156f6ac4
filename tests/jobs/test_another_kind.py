"""The runtime queues, saves, recovers, lists and cancels a job that is no reconstruction."""

import getpass
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import msgspec
import pytest

import nearhit
from nearhit.cluster.launch import local
from nearhit.cluster.membership import control
from nearhit.jobs.client import submit
from nearhit.jobs.kinds import UnknownKind
from nearhit.jobs.queue import endings
from nearhit.jobs.queue.admission import Queue, Ticket
from nearhit.jobs.records import JobRecords, Settings
from nearhit.jobs.team import Team
from nearhit.state.ledger import Ledger
from tests.jobs.mixing import Report, Spec, expected
from tests.recon.jobs import TILT, command, simulate, wait_for

ROOT = Path(__file__).parents[2]
FIRST, SECOND, GUEST = "a" * 16, "b" * 16, "c" * 16


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(ROOT), prepend=os.pathsep)
    with local.private(tmp_path / "cluster", 3, memory=1 << 30) as cluster:
        yield cluster


@pytest.fixture
def hold(tmp_path):
    (file := tmp_path / "25").touch()
    return file


def run(cluster, job, spec, watcher=lambda _: None):
    stored = msgspec.json.encode(spec)
    return submit.run(cluster, job, stored, Report, Settings(save_every=10), watcher)


def leave(cluster, job, spec, once):
    def interrupt(progress):
        if once(progress):
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        run(cluster, job, spec, interrupt)


def nearhit_jobs(*words):
    return subprocess.run(command("jobs", *words), capture_output=True, text=True).stdout


def test_a_job_resumes_from_its_last_save_when_its_leaders_node_is_killed(cluster, hold):
    def kill_the_leader(progress):
        if progress.saved_iteration == 20 and progress.epoch == 1 and not killed:
            killed.append(leader := cluster.members()[0])
            os.kill(leader.pids.agent, signal.SIGKILL)
        if progress.epoch > 1:
            hold.unlink(missing_ok=True)

    killed = []
    report = run(cluster, FIRST, Spec(40, hold=str(hold)), kill_the_leader)
    assert report == Report(expected(40), nodes=2, resumed_from=[20])


def test_a_job_waits_for_anothers_memory_and_both_finish_without_a_command(cluster, hold):
    first, second = Spec(30, 600 << 20, str(hold)), Spec(7, 600 << 20)
    leave(cluster, FIRST, first, lambda progress: progress.iteration)
    leave(cluster, SECOND, second, lambda progress: progress.state == "queued")
    assert Queue(cluster).waiting() == [SECOND]
    hold.unlink()
    done = wait_for(
        lambda: (r := Ledger(cluster.registry, SECOND).read()).status == "done" and r, "it"
    )
    assert run(cluster, FIRST, first).total == expected(30)
    assert run(cluster, SECOND, second).total == expected(7)
    assert Ledger(cluster.registry, SECOND).read().run == done.run


def test_a_reconstruction_runs_beside_a_job_that_is_then_listed_and_cancelled(
    cluster, hold, tmp_path
):
    leave(cluster, FIRST, Spec(30, hold=str(hold)), lambda progress: progress.saved_iteration == 20)
    simulate(scan := tmp_path / "scan.h5")
    options = {"lamino_angle": TILT, "slices": 16, "iterations": 2, "cluster": cluster.spec}
    assert nearhit.reconstruct(scan, out=tmp_path / "v.h5", **options).volumes
    [row] = (row for row in nearhit_jobs("list", cluster.spec).splitlines() if FIRST in row)
    assert row.split() == [FIRST, "running", "24/30", "20", "-", "normal", getpass.getuser()]
    assert "cancelled" in nearhit_jobs("cancel", cluster.spec, FIRST)
    assert not Ledger(cluster.registry, FIRST).read().needs_state


def test_a_job_whose_code_is_missing_here_is_refused_but_can_be_listed_and_cancelled(cluster):
    for kind in "absent.module:Kind", "pathlib:Path":
        with pytest.raises(UnknownKind, match=kind):
            run(cluster, FIRST, spec := Spec(1, kind=kind))
    Ledger(cluster.registry, FIRST).create(msgspec.json.encode(spec))
    assert "pathlib:Path" in nearhit_jobs("list", cluster.spec)
    assert "cancelled" in nearhit_jobs("cancel", cluster.spec, FIRST)


def test_the_runtime_imports_no_laminography():
    program = "import sys, tests.jobs.mixing, nearhit.jobs.client.submit, nearhit.jobs.worker.main"
    line = [sys.executable, "-c", f"{program}; print(*sys.modules)"]
    modules = subprocess.check_output(line, cwd=ROOT, text=True).split()
    foreign = {"recon", "lamino", "scans", "engine", "backends", "checks", "stages"}
    assert "nearhit.jobs.kinds" in modules
    assert not [name for name in modules if name.startswith(tuple(f"nearhit.{f}" for f in foreign))]


def test_a_job_that_is_suspended_twice_repeats_no_iteration(cluster, tmp_path):
    (hold := tmp_path / "2").touch()
    long = Spec(10**6, 600 << 20, pause=0.02, log=str(log := tmp_path / "log"))
    leave(cluster, FIRST, long, lambda progress: progress.iteration)

    def look(progress):
        if progress.iteration:
            seen.update((job.id, job.status, job.place) for job in nearhit.list_jobs(cluster.spec))
            hold.unlink(missing_ok=True)

    seen, stored = set(), msgspec.json.encode(Spec(3, 600 << 20, str(hold)))
    for job in SECOND, "c" * 16:
        assert submit.run(cluster, job, stored, Report, Settings(), look, "high").total == expected(
            3
        )
        done = len(log.read_text().split())
        wait_for(lambda: len(log.read_text().split()) > done, "it to go on")  # noqa: B023
    made = [*map(int, log.read_text().split())]
    assert made == [*range(1, len(made) + 1)] and (FIRST, "suspended", 1) in seen
    team = Team.of(Ledger(cluster.registry, FIRST).read())
    assert [(each.planned, each.reason) for each in team.recoveries] == [
        (True, f"the job gave way to job {job}") for job in (SECOND, "c" * 16)
    ]
    assert not team.failures.losses


def test_a_resting_command_is_woken_when_its_turn_comes(cluster, hold):
    """Its watcher cancels the jobs ahead of it, after which it would not look for minutes."""
    leave(cluster, FIRST, Spec(30, 600 << 20, str(hold)), lambda progress: progress.iteration)
    ahead = [f"{number:016}" for number in range(40)]
    for job in ahead:
        Ledger(cluster.registry, job).create(msgspec.json.encode(Spec(1, 600 << 20)))
        Queue(cluster).advance(Ticket(job, (), None, 3))

    def clear_the_way(progress):
        if progress.state == "queued":
            notices.append(progress.notice)
            for job in *ahead, FIRST:
                endings.cancel(cluster, job)

    notices = []
    with ThreadPoolExecutor(1) as pool:
        running = pool.submit(run, cluster, SECOND, Spec(3, 600 << 20), clear_the_way)
        wait_for(running.done, "the command to end")
    assert running.result().total == expected(3)
    assert notices == ["queued, waiting for 40 jobs ahead to start"]


def niceness(cluster, job):
    """The most of any thread of its worker on the first node."""
    worker, found = control.probe(cluster.members()[0], cluster.secret).workers[job], []
    for thread in os.listdir(f"/proc/{worker.pid}/task"):
        with suppress(ProcessLookupError):
            found.append(os.getpriority(os.PRIO_PROCESS, int(thread)))
    return max(found)


def start_a_guest(cluster, hold, **options):
    leave(cluster, FIRST, Spec(30, 500 << 20, str(hold)), lambda progress: progress.iteration)
    leave(cluster, SECOND, Spec(3, 900 << 20), lambda progress: progress.state == "queued")
    small = Spec(10**6, 200 << 20, pause=0.02, **options)
    leave(cluster, GUEST, small, lambda progress: progress.iteration)
    assert niceness(cluster, GUEST) == 19


def test_a_guest_that_is_raised_past_the_queue_gets_the_cores_back(cluster, hold, tmp_path):
    start_a_guest(cluster, hold, log=str(log := tmp_path / "log"))
    nearhit.set_job(cluster.spec, GUEST, priority="high")
    progress = JobRecords(cluster.registry, GUEST).progress
    wait_for(lambda: (now := progress.peek()).epoch == 2 and now.iteration, "its next epoch")
    wait_for(lambda: niceness(cluster, GUEST) == niceness(cluster, FIRST), "the old threads to end")
    team, made = Team.of(Ledger(cluster.registry, GUEST).read()), log.read_text().split()
    assert [(r.planned, r.reason) for r in team.recoveries] == [
        (True, "the job is no longer a guest")
    ]
    assert len(made) == len(set(made)) and len(team.members) == 3 and not team.failures.losses


def test_a_guest_yields_the_cores_and_then_its_room(cluster, hold):
    start_a_guest(cluster, hold)
    hold.unlink()
    assert run(cluster, SECOND, Spec(3, 900 << 20)).total == expected(3)
    (gave_way,) = Team.of(Ledger(cluster.registry, GUEST).read()).recoveries
    assert gave_way.planned and SECOND in gave_way.reason
