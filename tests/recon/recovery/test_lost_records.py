"""A private cluster's saves and volumes outlast a lost or restored registry, and a late kill."""

import os
import shutil
import subprocess
import time
from contextlib import suppress

import pytest
from msgspec.structs import replace

import nearhit
from nearhit import NearhitError
from nearhit.cluster import jobs
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local
from nearhit.cluster.membership import roster
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.jobs.queue import endings
from nearhit.jobs.records import JobRecords
from nearhit.recon import driver
from nearhit.recon.job.run_report import RunReport
from nearhit.state.ledger import list_jobs
from nearhit.state.packs import KEPT_FREE
from tests.recon import stopped_jobs
from tests.recon.jobs import command, distance, read, wait_for
from tests.recon.killed_commands import at_start
from tests.recon.stopped_jobs import OPTIONS, stop_after


@pytest.fixture(scope="module")
def wanted(scan, tmp_path_factory):
    nearhit.reconstruct(scan, out=(out := tmp_path_factory.mktemp("wanted") / "v.h5"), **OPTIONS)
    return read(out)


solve = stopped_jobs.solve


@pytest.mark.parametrize("backup", ["none", "of this run", "of an earlier run"])
def test_a_job_resumes_from_the_disks(solve, wanted, tmp_path, backup):
    work = tmp_path / "v.h5.work"
    saved = stop_after(solve, 20)
    if backup != "none":
        shutil.copytree(work / "registry", tmp_path / "backup")
        saved = stop_after(solve, saved + 30, restart=backup == "of an earlier run")
    shutil.rmtree(work / "registry")
    if backup != "none":
        (tmp_path / "backup").rename(work / "registry")
    with pytest.raises(NearhitError, match="--end-proj"):
        solve(end_proj=9999)
    assert solve().resumed_from[-1] >= saved
    assert distance(read(tmp_path / "v.h5"), wanted) < 1e-5
    assert os.listdir(tmp_path) == ["v.h5"]


@pytest.mark.parametrize("record", ["forgotten", "lost"])
def test_an_old_disk_does_not_bring_back_a_cancelled_run(solve, tmp_path, monkeypatch, record):
    def run_until(iteration):
        stop_after(solve, iteration, iterations=10_000)
        [(job, found)] = list_jobs(Cluster.open(work).registry).items()
        return job, found

    work = tmp_path / "v.h5.work"
    job, old = run_until(run_until(10)[1].saved.iteration + 20)  # with a save in a second epoch
    shutil.copytree(work / "nodes/node1/state", tmp_path / "backup")
    endings.cancel(cluster := Cluster.open(work), job)
    if record == "forgotten":
        monkeypatch.setattr(endings, "KEPT", 0)
        monkeypatch.setattr(endings, "KEPT_IF_AWAITED", 0)
        endings.forget_old_jobs(cluster)
    else:
        shutil.rmtree(work / "registry")
    _, new = run_until(10 if record == "forgotten" else old.saved.iteration + 10)
    shutil.rmtree(work / "nodes/node1/state")
    (tmp_path / "backup").rename(work / "nodes/node1/state")
    assert run_until(new.saved.iteration + 10)[1].run == new.run != old.run


@pytest.mark.parametrize(("backed_up_at", "is_still_held"), [(0, False), (20, False), (20, True)])
def test_nodes_find_the_last_save_without_a_command(
    solve, wanted, tmp_path, backed_up_at, is_still_held
):
    work = tmp_path / "v.h5.work"
    stop_after(solve, backed_up_at)
    shutil.copytree(work / "registry", tmp_path / "backup")
    packs = {path: path.read_bytes() for path in work.glob("nodes/*/state/*/*.pack")}
    saved = stop_after(solve, backed_up_at + 50)
    if is_still_held:  # as by a node that was down meanwhile
        saved = stop_after(solve, saved + 10)
        for path, pack in packs.items():
            path.write_bytes(pack)
    shutil.rmtree(work / "registry")
    (tmp_path / "backup").rename(work / "registry")
    with local.private(work, 2) as cluster:
        [job] = list_jobs(cluster.registry)
        (records := JobRecords(cluster.registry, job)).ledger.create(records.ledger.spec())
        jobs.activate(cluster, job)
        wait_for(lambda: records.ledger.read().status != "running", "the job's end")
        assert records.report(records.ledger.read(), RunReport).peek().resumed_from[-1] >= saved
    assert distance(read(tmp_path / "v.h5"), wanted) < 1e-5


@pytest.mark.parametrize("step", ["_write_report", "dismiss"])
def test_a_command_that_is_ended_after_its_job_is_done_finishes(solve, tmp_path, monkeypatch, step):
    owner = driver if step == "_write_report" else local.Launch
    original = getattr(owner, step)

    def interrupted(*arguments):
        original(*arguments)
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(owner, step, interrupted)
        solve(iterations=2, report=tmp_path / "run.json")
    volume = (tmp_path / "v.h5").read_bytes()
    assert len(solve(iterations=2).change) == 2
    assert (tmp_path / "v.h5").read_bytes() == volume
    assert sorted(os.listdir(tmp_path)) == ["run.json", "v.h5"]


def test_fewer_nodes_take_over_the_others_saves(solve, wanted, tmp_path):
    saved = stop_after(solve, stop_after(solve, 20, nodes=4) + 20)
    holders = {pack.parents[2].name for pack in tmp_path.glob("v.h5.work/nodes/*/state/*/*.pack")}
    assert holders == {"node0", "node1"}
    assert solve(nodes=3).resumed_from[-1] >= saved
    assert distance(read(tmp_path / "v.h5"), wanted) < 1e-5


def test_cancel_deletes_the_saves_that_it_can_reach_and_names_the_rest(solve, tmp_path):
    stop_after(solve, 10)
    cluster = Cluster.open(work := tmp_path / "v.h5.work")
    [job], (near, far) = list_jobs(cluster.registry), cluster.members()
    (work / "nodes").rename(tmp_path / "disks")
    (tmp_path / "disks" / far.name).rename(tmp_path / "elsewhere")
    moved = replace(near, data_dir=str(tmp_path / "disks" / near.name))
    cluster.registry.publish(roster.joined([moved]) | roster.stopped([moved]))
    said = subprocess.run(command("jobs", "cancel", work, job), capture_output=True, text=True)
    assert not list((tmp_path / "disks").rglob("*.pack"))
    assert f"{far.name}:{far.data_dir}/state/{job}" in said.stdout and near.name not in said.stdout


@pytest.mark.parametrize("registry", ["kept", "lost"])
def test_a_job_resumes_in_a_folder_that_has_moved(solve, tmp_path, registry):
    (before := tmp_path / "before").mkdir()
    saved = stop_after(solve, 10, out=before / "v.h5")
    after = before.rename(tmp_path / "after")
    if registry == "lost":
        shutil.rmtree(after / "v.h5.work/registry")
    assert solve(out=after / "v.h5").resumed_from[-1] >= saved
    assert os.listdir(after) == ["v.h5"]


def test_so_it_does_if_it_then_loses_its_registry(solve, wanted, tmp_path):
    (before := tmp_path / "before").mkdir()
    saved = stop_after(solve, 10, out=before / "v.h5")
    after = before.rename(tmp_path / "after")
    saved = stop_after(solve, saved + 30, out=after / "v.h5")
    shutil.rmtree(after / "v.h5.work/registry")
    assert not solve(out=after / "v.h5", iterations=2).resumed_from
    assert solve(out=after / "v.h5", overwrite=True).resumed_from[-1] >= saved
    assert distance(read(after / "v.h5"), wanted) < 1e-5
    assert os.listdir(after) == ["v.h5"]


def test_a_job_resumes_in_a_copy_of_its_whole_project_and_in_the_original(solve, wanted, tmp_path):
    (original := tmp_path / "original").mkdir()
    saved = stop_after(solve, 10, out=original / "v.h5")
    copy = shutil.copytree(original, tmp_path / "copy")
    for project in copy, original:
        assert list(project.glob(".*.partial/*"))
        assert solve(out=project / "v.h5").resumed_from[-1] >= saved
        assert distance(read(project / "v.h5"), wanted) < 1e-5
        assert os.listdir(project) == ["v.h5"]


def test_so_it_does_in_a_copy_of_a_project_that_still_runs(solve, tmp_path):
    def go_on_in_a_copy(progress):
        if progress.saved_iteration == 10 and not copy.exists():
            subprocess.run(["cp", "-a", original, copy])  # some posted values vanish meanwhile
            with pytest.raises(KeyboardInterrupt):
                solve(out=copy / "v.h5", progress=stop_once_it_solves, **short)
            solve.gate.open()

    def stop_once_it_solves(progress):
        assert "no worker" not in progress.notice
        if progress.state == "solving" and progress.iteration > 10 and progress.epoch > 1:
            raise KeyboardInterrupt

    (original := tmp_path / "original").mkdir()
    copy, short = tmp_path / "copy", {"iterations": 20, "save_every": 10}
    with solve.gate.shut(15):
        assert not solve(out=original / "v.h5", progress=go_on_in_a_copy, **short).recoveries


@pytest.mark.parametrize("verb", ["cancel", "collect"])
def test_ending_a_job_in_a_moved_project_leaves_no_draft(solve, tmp_path, verb):
    (before := tmp_path / "before").mkdir()
    stop_after(solve, 10, out=before / "v.h5", iterations=220)
    work = before.rename(tmp_path / "after") / "v.h5.work"
    [job] = list_jobs(Cluster.open(work).registry)
    out = ("--out", tmp_path / "w.h5") if verb == "collect" else ()
    subprocess.run(command("jobs", verb, work, job, *out), check=True)
    assert not list(work.parent.glob(".*.partial"))


def test_cancelling_in_a_copy_leaves_the_original_whole(solve, tmp_path):
    stop_after(solve, 10)
    copy = shutil.copytree(work := tmp_path / "v.h5.work", tmp_path / "copy")
    [job] = list_jobs(Cluster.open(work).registry)
    kept = [*work.rglob("*.pack"), *tmp_path.glob(".*.partial/*")]
    subprocess.run(command("jobs", "cancel", copy, job), check=True)
    assert not list(copy.rglob("*.pack")) and not list_jobs(Cluster.open(copy).registry)
    assert kept and all(path.exists() for path in kept)


def test_so_it_does_after_the_copy_has_run_on_fewer_nodes(solve, tmp_path):
    saved = stop_after(solve, 10, nodes=3)
    copy = shutil.copytree(work := tmp_path / "v.h5.work", tmp_path / "copy")
    stop_after(solve, saved + 10, work_dir=copy)
    [job], kept = list_jobs(Cluster.open(work).registry), list(work.rglob("*.pack"))
    subprocess.run(command("jobs", "cancel", copy, job), check=True)
    assert list(work.rglob("*.pack")) == kept and not list(copy.rglob("*.pack"))


def test_a_restart_in_a_copy_is_recorded_and_leaves_the_original_whole(solve, tmp_path):
    """Or a receipt of the first run, on a disk outside the folder, would pass for a later one's."""
    stop_after(solve, 10)
    copy = shutil.copytree(work := tmp_path / "v.h5.work", tmp_path / "copy")
    [first] = list_jobs(Cluster.open(work).registry).values()
    kept = [*work.rglob("*.pack"), *tmp_path.glob(".*.partial/*")]
    stop_after(solve, 10, work_dir=copy, restart=True)
    [second] = list_jobs(Cluster.open(copy).registry).values()
    assert second.ended == [first.run] and second.epoch > first.epoch
    assert all(path.exists() for path in kept)


def test_a_lost_records_save_that_is_partly_out_of_reach_is_waited_for(solve, tmp_path):
    stop_after(solve, 10)
    shutil.rmtree((work := tmp_path / "v.h5.work") / "registry")
    for pack in list(work.rglob("*.pack")):
        pack.unlink()

    def end_the_wait(progress):
        if "saved on" in progress.notice:
            raise KeyboardInterrupt(progress.notice)

    with pytest.raises(KeyboardInterrupt, match="saved on node"):
        solve(progress=end_the_wait)
    assert not solve(restart=True).resumed_from
    assert os.listdir(tmp_path) == ["v.h5"]


def test_cancelling_frees_a_disk_that_is_too_full_to_record_it(solve, tmp_path, monkeypatch):
    stop_after(solve, 10)
    cluster = Cluster.open(work := tmp_path / "v.h5.work")
    [job], swap = list_jobs(cluster.registry), cluster.registry.swap

    def swap_if_there_is_room(*arguments):
        if any(work.rglob("*.pack")):
            raise RegistryUnavailable("No space left on device")
        return swap(*arguments)

    monkeypatch.setattr(cluster.registry, "swap", swap_if_there_is_room)
    endings.cancel(cluster, job)
    assert list_jobs(cluster.registry)[job].discarded


@pytest.fixture
def small_disk(tmp_path):
    (small := tmp_path / "small").mkdir()
    mount = ["mount", "-t", "tmpfs", "-o", "size=64M", "none", small]
    if not shutil.which("mount") or subprocess.run(mount, capture_output=True).returncode:
        pytest.skip("needs the right to mount")
    yield small
    subprocess.run(["umount", "--lazy", small], check=True)


def test_a_restart_makes_room_on_a_disk_that_the_jobs_saves_have_filled(solve, small_disk):
    stop_after(solve, 10, work_dir=small_disk / "work")
    # A job needs room for two saves, and whether a second was under way at the stop is chance.
    second = next(small_disk.rglob("*.pack")).with_name("1-11-00.pack")
    second.write_bytes(bytes((2 << 20) + 2 * KEPT_FREE))
    with open(small_disk / "filler", "wb", buffering=0) as filler, suppress(OSError):
        while True:
            filler.write(bytes(1 << 16))
    saves = list(small_disk.rglob("*.pack"))
    mistakes = {"slices": None, "iterations": 599, "memory": "50M", "report": small_disk / "no/r"}
    for refused in ({name: value} for name, value in mistakes.items()):
        with pytest.raises(NearhitError):
            solve(work_dir=small_disk / "work", restart=True, **refused)
    assert all(pack.exists() for pack in saves)
    assert not solve(work_dir=small_disk / "work", restart=True).resumed_from


def test_the_first_nodes_of_a_launch_make_no_copies_for_the_late_ones(solve, tmp_path):
    work = tmp_path / "v.h5.work"
    stop_after(solve, 20, nodes=3)
    packs = set(work.glob("nodes/*/state/*/*.pack"))
    with local.private(work, 2):
        time.sleep(2)
        assert set(work.glob("nodes/*/state/*/*.pack")) <= packs


NO_RECEIPTS = """
import sys, time
def hold(_, given):
    if given[:1] == ("commit.swapped",) and given[1]["iteration"] == 20:
        time.sleep(3600)
sys.addaudithook(hold)
"""


def test_a_backup_from_just_before_the_last_commit_does_not_cost_it(
    solve, wanted, tmp_path, monkeypatch
):
    records, backup = tmp_path / "v.h5.work/registry/records", tmp_path / "backup"

    def back_up_and_stop(progress):
        if progress.saved_iteration == 10 and not backup.exists():
            shutil.copytree(records, backup, ignore=shutil.ignore_patterns(".draft-*"))
            solve.gate.open()
        found = list_jobs(Cluster.open(tmp_path / "v.h5.work").registry).get(progress.id)
        if found and found.saved_iteration == 20:
            raise KeyboardInterrupt

    with solve.gate.shut(15), monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        at_start(tmp_path, patch, solve.gate.code + NO_RECEIPTS)
        solve(save_every=10, progress=back_up_and_stop)
    shutil.rmtree(records)
    backup.rename(records)
    assert solve().resumed_from == [20]
    assert distance(read(tmp_path / "v.h5"), wanted) < 1e-5


ENDS_BEFORE_THE_LOAD = """
from nearhit.recon.worker.epoch import Epoch
def ended(self, load=Epoch._load):
    if len(self._team.recoveries) == 1 and self._leads:
        self._mesh.end("a node was lost")
    return load(self)
Epoch._load = ended
"""


def test_a_failure_just_before_the_load_does_not_fail_the_job(solve, tmp_path, monkeypatch):
    stop_after(solve, 10)
    at_start(tmp_path, monkeypatch, ENDS_BEFORE_THE_LOAD)
    assert len(solve().resumed_from) == 2
