"""Interrupted commands resume, and standing clusters carry on without them."""

import json
import os
import shutil
import signal
import subprocess
import time

import numpy as np
import psutil
import pytest

import nearhit
from nearhit.cache.remote.fetch import SOCKETS_ONLY_VARIABLE
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local
from nearhit.cluster.membership import control
from nearhit.jobs.records import JobRecords
from nearhit.jobs.team import Team
from nearhit.scans.volumes.writing import open_volume
from nearhit.state.ledger import list_jobs
from tests.recon.interrupted import finish, first_save, first_save_of_the_state, record_in
from tests.recon.jobs import TILT, command, distance, read, start_recon, wait_for

LONG = ("--no-cache", "--iterations", 400, "--save-every", 20)


@pytest.fixture(scope="module")
def uninterrupted(scan, tmp_path_factory):
    out = tmp_path_factory.mktemp("uninterrupted") / "v.h5"
    options = {"no_cache": True, "iterations": 400, "nodes": 2}
    nearhit.reconstruct(scan, lamino_angle=TILT, slices=16, out=out, **options)
    return read(out)


@pytest.fixture
def standing(tmp_path, gate):
    local.up(tmp_path / "cluster", 3)
    yield tmp_path / "cluster"
    local.down(tmp_path / "cluster")


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_a_private_job_resumes_on_other_nodes(scan, tmp_path, uninterrupted, number, gate):
    out, work, report = tmp_path / "v.h5", tmp_path / "v.h5.work", tmp_path / "run.json"
    with gate.shut(200):
        process = start_recon(scan, out, *LONG, "--nodes", 4)
        first_save_of_the_state(work)
        family = psutil.Process(process.pid).children(recursive=True)
        process.send_signal(number)
        process.communicate(timeout=100)
        assert process.returncode != 0
        wait_for(lambda: not any(map(alive, family)), "the nodes to end", 20)
    assert not out.exists()

    saved = record_in(work).saved.iteration
    finish(start_recon(scan, out, *LONG, "--nodes", 2, "--report", report))
    was_committing = [[saved + 20]] * (number != signal.SIGTERM)
    assert json.loads(report.read_text())["resumed_from"] in [[saved], *was_committing]
    assert distance(read(out), uninterrupted) < 1e-4
    assert not work.exists()


def alive(process):
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def test_a_job_outlives_its_command_and_its_leader(scan, tmp_path, standing, uninterrupted, gate):
    words = (scan, tmp_path / "v.h5", *LONG, "--cluster", standing, "--report", tmp_path / "r.json")
    with gate.shut(200):
        process = start_recon(*words)
        saved = first_save_of_the_state(standing)
        process.kill()
        process.communicate()
        os.kill(Cluster.open(standing).members()[0].pids.agent, signal.SIGKILL)
        wait_for(lambda: record_in(standing).epoch > 1, "the next epoch")
    wait_for(lambda: record_in(standing).status == "done", "the job to finish")

    finish(start_recon(*words))
    report = json.loads((tmp_path / "r.json").read_text())
    assert report["nodes"] == 2
    assert min(report["resumed_from"]) >= saved
    assert distance(read(tmp_path / "v.h5"), uninterrupted) < 1e-4


def test_jobs_can_be_listed_and_cancelled(scan, tmp_path, standing):
    process = start_recon(scan, tmp_path / "v.h5", "--iterations", 10_000, "--cluster", standing)
    first_save(standing)
    row = subprocess.check_output(command("jobs", "list", standing), text=True).splitlines()[1]
    assert str(tmp_path / "v.h5") in row
    subprocess.check_call(command("jobs", "cancel", standing, row.split()[0]))
    assert "cancelled" in process.communicate(timeout=60)[0]
    assert [path.name for path in tmp_path.iterdir()] == ["cluster"]


@pytest.mark.skipif(not shutil.which("mpirun"), reason="needs mpirun")
def test_the_same_command_on_every_rank_runs_one_job(scan, tmp_path, uninterrupted):
    mpirun = ["mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "-n", "3"]
    words = (*LONG, "--report", tmp_path / "run.json")
    finish(start_recon(scan, tmp_path / "v.h5", *words, before=mpirun))
    assert json.loads((tmp_path / "run.json").read_text())["nodes"] == 3
    assert distance(read(tmp_path / "v.h5"), uninterrupted) < 1e-4


def with_hidden_files(scan, tmp_path):
    """A folder that holds the scan only for the command that follows the returned words."""
    hidden = tmp_path / "hidden"
    hidden.mkdir()
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode:
        pytest.skip("needs the right to make a mount namespace")
    script = (
        'mount -t tmpfs none "$0" && cp "$1" "$0" && to=$2 && shift 2 && "$@" && cp "$0/v.h5" "$to"'
    )
    return hidden, ["unshare", "--mount", "sh", "-c", script, hidden, scan, tmp_path / "copy.h5"]


def test_nodes_that_see_no_files_are_served_by_the_command(scan, tmp_path, standing, uninterrupted):
    hidden, alone = with_hidden_files(scan, tmp_path)
    words = (*LONG, "--cluster", standing)
    finish(start_recon(hidden / scan.name, hidden / "v.h5", *words, before=alone))
    assert list(hidden.iterdir()) == []
    assert distance(read(tmp_path / "copy.h5"), uninterrupted) < 1e-4


def test_the_command_and_the_nodes_write_the_same_whole_depth(scan, tmp_path, standing):
    hidden, alone = with_hidden_files(scan, tmp_path)
    words = ("--lamino-angle", TILT, "--no-cache", "--iterations", 20, "--cluster", standing)
    line = command("recon", hidden / scan.name, "--out", hidden / "v.h5", "--slices", "all", *words)
    subprocess.run([*alone, *line], check=True, timeout=200)
    with open_volume(tmp_path / "copy.h5") as served:
        whole = served.read()

    options = {"no_cache": True, "iterations": 20, "cluster": standing, "out_on_nodes": True}
    options["slices"] = "all"
    parts = nearhit.reconstruct(scan, lamino_angle=TILT, out=tmp_path / "v.h5", **options).volumes
    joined = np.concatenate([read(part.partition(":")[2]) for part in parts], axis=1)
    assert distance(joined, whole) < 1e-4


def test_the_volume_can_stay_on_the_nodes(scan, tmp_path, standing, uninterrupted):
    words = (*LONG, "--cluster", standing, "--out-on-nodes", "--report", tmp_path / "run.json")
    finish(start_recon(scan, tmp_path / "v.h5", *words))
    parts = json.loads((tmp_path / "run.json").read_text())["volumes"]
    assert len(parts) == 3
    joined = np.concatenate([read(part.partition(":")[2]) for part in parts], axis=1)
    assert distance(joined, uninterrupted) < 1e-4
    assert not (tmp_path / "v.h5").exists()


def test_a_volume_that_cannot_take_its_name_is_kept_without_a_save(scan, tmp_path, uninterrupted):
    def take_the_name(_):
        (tmp_path / "v.h5").write_text("precious")

    options = {"no_cache": True, "iterations": 400, "nodes": 1, "progress": take_the_name}
    with pytest.raises(nearhit.NearhitError, match="is kept at") as refusal:
        nearhit.reconstruct(scan, lamino_angle=TILT, slices=16, out=tmp_path / "v.h5", **options)
    kept = str(refusal.value).partition("is kept at ")[2].removesuffix(")")
    assert distance(read(kept), uninterrupted) < 1e-4
    assert (tmp_path / "v.h5").read_text() == "precious"


def attach(cluster, gate, when, *words):
    """Starts a second command, and lets the first one's job go on."""
    registry = Cluster.open(cluster).registry

    def commands():
        posted = (JobRecords(registry, job).orders.peek() for job in list_jobs(registry))
        return {address for orders in posted if orders for address in orders.relays}

    if when == "after the solve":
        gate.open()
        wait_for(lambda: record_in(cluster).status == "done", "the job to finish")
        return start_recon(*words)
    earlier, process = commands(), start_recon(*words)
    wait_for(lambda: commands() - earlier, "the second command's orders")
    gate.open()
    return process


either_time = pytest.mark.parametrize("when", ["during the solve", "after the solve"])


@either_time
def test_every_attached_command_gets_the_report(scan, tmp_path, standing, gate, when):
    words = (scan, tmp_path / "v.h5", *LONG, "--cluster", standing)
    with gate.shut(200):
        first = start_recon(*words)
        first_save_of_the_state(standing)
        first.send_signal(signal.SIGSTOP)
        try:
            finish(attach(standing, gate, when, *words))
        finally:
            first.send_signal(signal.SIGCONT)
    finish(first)
    assert "already exists" in start_recon(*words).communicate(timeout=100)[0]


@either_time
def test_the_latest_command_says_how_the_parts_are_labelled(scan, tmp_path, standing, gate, when):
    words = (scan, tmp_path / "v.h5", *LONG, "--cluster", standing, "--out-on-nodes")
    with gate.shut(200):
        process = start_recon(*words, "--pixel-size", 7)
        first_save_of_the_state(standing)
        process.kill()
        process.communicate()
        finish(attach(standing, gate, when, *words, "--pixel-size", 2, "--overwrite"))
    parts = list(standing.glob("nodes/*/volumes/*/*.h5"))
    assert parts
    for part in parts:
        with open_volume(str(part)) as volume:
            assert volume.pixel_size == 2


@either_time
@pytest.mark.parametrize("earlier", [("--pixel-size", 7), ("--out-on-nodes",)])
def test_the_latest_command_says_how_the_volume_is_written(
    scan, tmp_path, standing, uninterrupted, earlier, gate, when
):
    words = (scan, tmp_path / "v.h5", *LONG, "--cluster", standing)
    with gate.shut(200):
        process = start_recon(*words, *earlier)
        first_save_of_the_state(standing)
        process.kill()
        process.communicate()
        finish(attach(standing, gate, when, *words, "--pixel-size", 2, "--overwrite"))
    with open_volume(str(tmp_path / "v.h5")) as volume:
        assert volume.pixel_size == 2
    assert distance(read(tmp_path / "v.h5"), uninterrupted) < 1e-4
    assert sorted(path.name for path in tmp_path.iterdir()) == ["cluster", "v.h5"]


def test_a_worker_lets_go_of_each_epoch(scan, tmp_path, monkeypatch):
    monkeypatch.setenv(SOCKETS_ONLY_VARIABLE, "1")
    folder, threads = tmp_path / "cluster", []

    def saved_since(epoch):
        record = record_in(folder)
        return record and record.saved and record.saved.epoch > epoch and record

    def worker(member, job):
        return psutil.Process(control.probe(member, cluster.secret).workers[job].pid)

    with local.private(folder, 7) as cluster:
        words = ("--iterations", 10_000, "--save-every", 5, "--nodes", 4, "--cluster", folder)
        process = start_recon(scan, tmp_path / "v.h5", "--no-cache", *words)
        try:
            epoch = 0
            for _ in range(4):
                record = wait_for(lambda epoch=epoch: saved_since(epoch), "a save in a new epoch")
                epoch, (job,) = record.epoch, list_jobs(cluster.registry)
                leader, *_, last = (worker(member, job) for member in Team.of(record).members)
                threads.append(min(time.sleep(0.01) or leader.num_threads() for _ in range(50)))
                last.kill()
        finally:
            process.kill()
            process.communicate()
    # A mesh has a thread for each peer, so three kept meshes would add nine.
    assert threads[-1] - threads[0] < 6, threads


def test_after_sigterm_a_job_resumes_without_its_machines_disks(
    scan, tmp_path, uninterrupted, gate
):
    out, work, scratch = tmp_path / "v.h5", tmp_path / "v.h5.work", tmp_path / "scratch"
    launcher = ["env", f"NEARHIT_DATA_DIR={scratch}", "PMI_SIZE=2"]
    with gate.shut(200):
        ranks = [start_recon(scan, out, *LONG, before=[*launcher, f"PMI_RANK={n}"]) for n in (0, 1)]
        first_save_of_the_state(work)
        for rank in ranks:
            rank.terminate()
        assert "saved; run the command again" in ranks[0].communicate(timeout=100)[0]
        ranks[1].communicate(timeout=100)
    saved = record_in(work).saved.iteration
    shutil.rmtree(scratch)

    finish(start_recon(scan, out, *LONG, "--nodes", 3, "--report", tmp_path / "run.json"))
    assert json.loads((tmp_path / "run.json").read_text())["resumed_from"] == [saved]
    assert distance(read(out), uninterrupted) < 1e-4
