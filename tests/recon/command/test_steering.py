"""`jobs finish` and `jobs set` give the volume of a job that had that length from the start."""

import math
import os
import re
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from types import SimpleNamespace

import msgspec
import pytest

import nearhit
from nearhit import NearhitError
from nearhit.cluster import cluster_folder
from nearhit.cluster.handle import Cluster, Member
from nearhit.cluster.launch import local
from nearhit.engine.error_limits import CLOSING_ITERATIONS
from nearhit.jobs.records import JobRecords, Progress
from nearhit.jobs.team import Recovery, Team
from nearhit.scans.volumes.reading import open_volume
from nearhit.state.records import Saved, Tile
from tests.jobs.mixing import Spec
from tests.recon.jobs import TILT, command, distance, reached, read, start_recon, wait_for

OPTIONS = {"lamino_angle": TILT, "slices": 16, "no_cache": True}


@pytest.fixture
def cluster(tmp_path, gate):
    with local.private(tmp_path / "cluster", 3) as cluster:
        cluster_folder.mark_standing(cluster.folder)
        yield cluster


@contextmanager
def held(gate, cluster, scan, out, iteration, **options):
    """The job's id, and the future of its report."""
    with ThreadPoolExecutor(1) as pool, gate.shut(iteration + 1):
        options |= OPTIONS | {"out": out, "cluster": cluster.spec}
        running = pool.submit(nearhit.reconstruct, scan, **options)
        yield reached(cluster, iteration), running


@pytest.fixture
def impatient(monkeypatch):
    """A job that the gate holds can't answer, so its request is left for it."""
    monkeypatch.setattr("nearhit.jobs.client.steering._Steering._await_answer", lambda *_: None)


def assert_solved(scan, report, iterations):
    (path,) = report.volumes
    nearhit.reconstruct(scan, out=f"{path}.plain.h5", iterations=iterations, nodes=1, **OPTIONS)
    assert distance(read(path), read(f"{path}.plain.h5")) < 1e-5
    with open_volume(path) as volume:
        assert volume.parameters["iterations"] == report.iterations == iterations
    assert len(report.change) == iterations


def kill_the_leader(cluster):
    os.kill(cluster.members()[0].pids.agent, signal.SIGKILL)


def test_a_job_that_is_made_longer_stays_so_through_a_crash(
    scan, tmp_path, gate, cluster, impatient
):
    out = tmp_path / "v.h5"
    with held(gate, cluster, scan, out, 9, iterations=10, save_every=4) as (job, running):
        for bad in 0, 10_001, 12.5:
            with pytest.raises(NearhitError, match="must be 1 to 10000"):
                nearhit.set_job(cluster.spec, job, iterations=bad)
        with pytest.raises(NearhitError, match="made 9 iterations already"):
            nearhit.set_job(cluster.spec, job, iterations=5)
        assert nearhit.set_job(cluster.spec, job, iterations=25, priority="low") == 25
        assert nearhit.list_jobs(cluster.spec)[0].priority == "low"
        kill_the_leader(cluster)
    assert_solved(scan, running.result(), 25)
    assert running.result().job == job and nearhit.list_jobs(cluster.spec)[0].iterations == 25
    with pytest.raises(NearhitError, match="has finished"):
        nearhit.finish_job(cluster.spec, job)
    again = nearhit.reconstruct(
        scan, out=out, iterations=10, cluster=cluster.spec, overwrite=True, **OPTIONS
    )
    assert (again.job, again.iterations) == (job, 10)


@pytest.mark.cached
@pytest.mark.parametrize(("cache", "more"), [("off", 1), ("on", CLOSING_ITERATIONS)])
def test_a_stopped_job_that_is_finished_ends_where_that_said(scan, tmp_path, gate, cache, more):
    out, work = tmp_path / "v.h5", tmp_path / "v.h5.work"
    with gate.shut(7):
        process = start_recon(scan, out, "--cache", cache, "--nodes", 2)
        wait_for((work / "secret").exists, "the work folder")
        job = reached(Cluster.open(work), 6)
        process.terminate()
        saved = int(re.search(r"iteration (\d+) saved", process.communicate()[0])[1])
    said = subprocess.check_output(command("jobs", "finish", job), cwd=tmp_path, text=True)
    assert said == f"job {job} ends after {saved + more} iterations\n"
    report = nearhit.reconstruct(scan, out=out, **OPTIONS | {"no_cache": False, "cache": cache})
    assert report.resumed_from == [saved]
    assert_solved(scan, report, saved + more)


@pytest.mark.cached
@pytest.mark.parametrize("cache", ["on", "off"])
def test_the_command_says_where_a_running_job_ends(scan, tmp_path, gate, cluster, cache):
    def steer(progress):
        if progress.iteration and not said:
            for words in ("set", "--iterations", 9000), ("finish",):
                line = command("jobs", words[0], cluster.spec, progress.id, *words[1:])
                said.append(int(subprocess.check_output(line).split()[-2]))
            gate.open()

    said, options = [], {"lamino_angle": TILT, "slices": 16, "cluster": cluster.spec}
    options |= {"iterations": 10_000, "cache": cache, "progress": steer}
    with gate.ajar(60):
        report = nearhit.reconstruct(scan, out=tmp_path / "v.h5", **options)
    assert said == [9000, report.iterations] and report.iterations == len(report.change) < 9000
    assert not report.recoveries and report.plans_errors == (cache == "on")


def test_nodes_of_another_release_are_not_steered(tmp_path, monkeypatch):
    cluster = Cluster.open(tmp_path / "cluster", create=True)
    JobRecords(cluster.registry, "j").ledger.create(msgspec.json.encode(Spec(10)))
    monkeypatch.setattr(Cluster, "members", lambda _: [Member(name="old", protocol=5)])
    monkeypatch.setattr("nearhit.wire.handshake.speaks", lambda *_: True)
    for steer in nearhit.finish_job, partial(nearhit.set_job, iterations=20):
        with pytest.raises(NearhitError, match="another release"):
            steer(cluster.spec, "j")


def test_finishing_a_stopped_job_that_chose_its_own_end_adds_nothing(tmp_path, monkeypatch):
    monkeypatch.setattr("nearhit.jobs.client.steering.statuses", lambda _: {"j": "interrupted"})
    cluster = Cluster.open(tmp_path / "cluster", create=True)
    job_records = JobRecords(cluster.registry, "j")
    record = job_records.ledger.create(msgspec.json.encode(Spec(120)))
    job_records.ledger.commit(record.run, Saved(46, record.epoch, Tile("manifest", 0, "", 0, ())))
    job_records.progress.post(Progress("j", 46, "writing", 46))
    assert nearhit.finish_job(cluster.spec, "j") == 46


def test_a_job_that_ends_just_then_confirms_no_new_length(tmp_path, monkeypatch):
    cluster = Cluster.open(tmp_path / "cluster", create=True)
    ledger = JobRecords(cluster.registry, "j").ledger
    ledger.create(msgspec.json.encode(Spec(10)))
    ending = lambda _: {"j": ledger.set_status(None, "done").status}  # noqa: E731
    monkeypatch.setattr("nearhit.jobs.client.steering.statuses", ending)
    with pytest.raises(NearhitError, match="just ended"):
        nearhit.set_job(cluster.spec, "j", iterations=20)


def test_a_job_that_is_writing_its_volume_says_that_it_is_too_late(tmp_path, monkeypatch):
    monkeypatch.setattr("nearhit.jobs.client.steering.statuses", lambda _: {"j": "running"})
    cluster = Cluster.open(tmp_path / "cluster", create=True)
    job_records = JobRecords(cluster.registry, "j")
    record = job_records.ledger.create(msgspec.json.encode(Spec(10)))
    with pytest.raises(NearhitError, match="no iteration yet"):
        nearhit.finish_job(cluster.spec, "j")
    job_records.progress.post(Progress("j", 10, "writing", 10))
    with pytest.raises(NearhitError, match="already writing its volume, after 10 iterations"):
        nearhit.set_job(cluster.spec, "j", iterations=20)
    assert job_records.length(record).peek() == nearhit.finish_job(cluster.spec, "j") == 10


@pytest.mark.parametrize("stale", ["reading", "waiting", "solving"])
def test_progress_from_before_an_outage_of_the_registry_is_no_answer(stale, tmp_path, monkeypatch):
    """The job has gone on meanwhile, so only its team knows where it can end."""
    monkeypatch.setattr("nearhit.jobs.client.steering.statuses", lambda _: {"j": "running"})
    cluster = Cluster.open(tmp_path / "cluster", create=True)
    job_records = JobRecords(cluster.registry, "j")
    record = job_records.ledger.create(msgspec.json.encode(Spec(80)))
    large = Team([], [], [Recovery(0, "the job took on a node", planned=True)], key="seats/j/team")
    job_records.ledger.raise_epoch(record, large.as_stored_in)
    job_records.progress.post(Progress("j", 80, stale, 3 * (stale == "solving")))
    seconds, answer_at = [0], math.inf

    def sleep(_):
        seconds[0] += 1
        if seconds[0] == answer_at:
            job_records.progress.post(Progress("j", 51, "solving", 50, steered_to=20))

    monkeypatch.setattr("nearhit.jobs.client.steering.awake", lambda: seconds[0])
    monkeypatch.setattr("nearhit.jobs.client.steering.time", SimpleNamespace(sleep=sleep))
    with pytest.raises(NearhitError, match=r"has not answered for 60 s\. The request is stored"):
        nearhit.set_job(cluster.spec, "j", iterations=20)
    assert job_records.length(record).peek() == 20
    answer_at = seconds[0] + 25
    assert nearhit.set_job(cluster.spec, "j", iterations=20) == 51
    assert job_records.length(record).peek() == 51
