"""On a standing cluster, each command gets its own job, and nothing saved or finished is lost."""

import fcntl
import os
import shutil
import tempfile
from contextlib import ExitStack
from pathlib import Path

import h5py
import pytest

import nearhit
from nearhit import NearhitError
from nearhit.cluster.launch import local
from nearhit.jobs.client.watching import Watch
from nearhit.jobs.queue import endings
from nearhit.jobs.queue.admission import Queue
from nearhit.jobs.records import JobRecords
from nearhit.recon.job.run_report import RunReport
from nearhit.scans import scan as scans
from nearhit.scans.from_arrays import saved_as_scan
from nearhit.scans.volumes import staging
from nearhit.state.ledger import Ledger, list_jobs
from tests.recon.jobs import TILT, distance, read, wait_for

QUICK = {"slices": 16, "iterations": 4, "rotation_axis": 32, "rotation_axis_roll": 0}


@pytest.fixture(scope="module")
def standing(tmp_path_factory):
    with local.private(tmp_path_factory.mktemp("kept") / "cluster", 2) as cluster:
        yield cluster


@pytest.fixture
def cluster(standing):
    yield standing
    for job in list_jobs(standing.registry):
        endings.cancel(standing, job)


@pytest.fixture(params=["small", "large"])
def size(request, monkeypatch):
    if request.param == "large":
        monkeypatch.setattr(scans, "LARGE_SCAN", 0)


@pytest.fixture
def solve(cluster, scan, tmp_path):
    def solve(scan=scan, **options):
        usual = {"lamino_angle": TILT, "out": tmp_path / "v.h5", "cluster": cluster.spec}
        return nearhit.reconstruct(scan, **QUICK | usual | {"no_checks": True} | options)

    return solve


@pytest.fixture
def leave(solve, monkeypatch):
    """Submit a job, and end the command. Unless it is `started`, the nodes never hear of it."""

    def leave(*scan, started=True, **options):
        def stop(watch, *_):
            raise KeyboardInterrupt(watch.job)

        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt) as stopped:
            patch.setattr(Watch, "until_done", stop)
            if not started:
                patch.setattr(Watch, "start", lambda _: None)
            solve(*scan, **options)
        return stopped.value.args[0]

    return leave


def finished(cluster, job):
    ledger = Ledger(cluster.registry, job)
    return wait_for(lambda: (record := ledger.read()).status == "done" and record, "its end")


def paths(report):
    return [Path(part.partition(":")[2]) for part in report.volumes]


def test_a_checked_command_does_not_collect_an_unchecked_volume(cluster, solve, leave, size):
    finished(cluster, leave(lamino_angle=TILT + 10))
    with pytest.raises(NearhitError, match="--lamino-angle"):
        solve(lamino_angle=TILT + 10, no_checks=False, overwrite=True)


def test_a_job_is_not_redirected_to_the_nodes(cluster, solve, leave, tmp_path, size):
    job = leave(started=False)
    parts = solve(out_on_nodes=True)
    assert parts.job != job and "with no --out-on-nodes" in parts.notices[0]
    assert solve().job == job
    assert all(path.exists() for path in [tmp_path / "v.h5", *paths(parts)])


def test_another_scan_of_a_series_leaves_a_waiting_job_alone(cluster, solve, leave, scan, size):
    job = leave(started=False, out_on_nodes=True)
    with h5py.File(other := shutil.copy(scan, cluster.folder.with_name("next.h5")), "a") as file:
        file["exchange/data"][37, 11, 30] += 1
    assert solve(other, out_on_nodes=True).job != job
    assert Ledger(cluster.registry, job).read().status == "running"


def test_a_scan_that_changed_unread_does_not_block_its_command(
    cluster, solve, leave, scan, tmp_path, size
):
    job = leave(path := shutil.copy(scan, tmp_path), started=False)
    with h5py.File(path, "a") as file:
        file["exchange/data"][37, 11, 30] += 1
    os.utime(path, (1, 1))
    Watch(cluster, job, None, None, None, None).start()
    assert f"cancelled job {job}, whose scan changed" in solve(path).notices[0]


def test_nor_do_the_arrays_of_a_call_that_was_interrupted(cluster, solve, leave, scan, size):
    with h5py.File(scan) as file:
        names = {"scan": "data", "flats": "data_white", "darks": "data_dark", "angles": "theta"}
        arrays = {name: file["exchange"][dataset][...] for name, dataset in names.items()}
    with saved_as_scan(arrays, {}) as path:
        job = leave(path, started=False)
    Watch(cluster, job, None, None, None, None).start()
    assert solve(arrays.pop("scan"), **arrays).volumes


def test_finished_parts_are_replaced_only_on_request_and_by_whole_ones(cluster, solve, leave):
    first = solve(out_on_nodes=True)
    before = [path.read_bytes() for path in paths(first)]
    with pytest.raises(NearhitError, match=r"node0:.* already exists; pass --overwrite"):
        solve(out_on_nodes=True)
    notes = cluster.folder / "nodes/node1/parts"
    notes.rename(aside := notes.with_name("aside"))
    notes.touch()  # so that this node can't write its part
    try:
        with pytest.raises(NearhitError, match="cannot write"):
            solve(out_on_nodes=True, overwrite=True)
    finally:
        notes.unlink()
        aside.rename(notes)
    folder = paths(first)[0].parent
    wait_for(lambda: not list(folder.glob(".*")), "the other node's draft to go")
    assert [path.read_bytes() for path in paths(first)] == before


def test_a_dropped_leader_cannot_replace_the_report(cluster, solve, leave):
    record = finished(cluster, job := leave(out_on_nodes=True))
    earlier = type(record)(record.run, record.epoch - 1)
    JobRecords(cluster.registry, job).report(earlier, RunReport).post(
        RunReport(volumes=["gone:v_y00000.h5"])
    )
    assert [path.exists() for path in paths(solve(out_on_nodes=True))] == [True, True]


def test_parts_that_have_gone_are_not_collected(cluster, solve, leave):
    finished(cluster, job := leave(out_on_nodes=True))
    for folder in cluster.folder.glob(f"nodes/*/volumes/{job}"):
        shutil.rmtree(folder)
    assert [path.exists() for path in paths(solve(out_on_nodes=True))] == [True, True]


def test_a_job_that_ends_as_its_command_returns_is_collected(cluster, solve, leave, monkeypatch):
    job, ended = leave(started=False), []

    def end_first(*_):
        Watch(cluster, job, None, None, None, None).start()
        ended.append(finished(cluster, job))
        return []

    monkeypatch.setattr("nearhit.recon.command.run.check_nodes", end_first)
    assert solve().job == job
    assert Ledger(cluster.registry, job).read().run == ended[0].run


def test_a_volume_is_collected_after_a_power_cut_took_its_report(cluster, solve, leave, tmp_path):
    finished(cluster, job := leave())
    volume = read(tmp_path / "v.h5")
    cluster.registry.delete(f"reports/{job}")
    assert solve().volumes == [str(tmp_path / "v.h5")]
    assert distance(read(tmp_path / "v.h5"), volume) == 0
    with pytest.raises(NearhitError, match="already exists"):
        solve()


def test_a_job_that_finishes_unattended_deletes_its_saves(cluster, leave):
    record = finished(cluster, leave(iterations=20, save_every=5))
    assert record.saves
    wait_for(lambda: not list(cluster.folder.glob(f"nodes/*/state/{record.run}")), "them to go", 30)


def test_a_volume_that_went_to_another_machine_is_not_called_written(solve, tmp_path, monkeypatch):
    solve(iterations=2)
    stale, until_done = (tmp_path / "v.h5").read_bytes(), Watch.until_done

    def on_another_disk(*arguments):
        """The nodes neither replace this machine's volume, nor remove its run's folder."""
        report = until_done(*arguments)
        (tmp_path / "v.h5").write_bytes(stale)
        prepare(*prepared)
        return report

    prepare, prepared = staging.prepare, []
    monkeypatch.setattr(staging, "prepare", lambda *its: (prepared.extend(its), prepare(*its)))

    monkeypatch.setattr(Watch, "until_done", on_another_disk)
    with pytest.raises(NearhitError, match="on another machine"):
        solve(overwrite=True)


@pytest.mark.parametrize("use", ["moved", "opened for writing"])
def test_a_volume_may_be_used_as_soon_as_it_appears(solve, tmp_path, monkeypatch, use):
    until_done, out = Watch.until_done, tmp_path / "v.h5"

    def watched(*arguments):
        report = until_done(*arguments)
        if use == "moved":
            out.rename(tmp_path / "moved.h5")
        else:
            fcntl.flock(files.enter_context(out.open("r+b")), fcntl.LOCK_EX)  # as HDF5 does
        return report

    monkeypatch.setattr(Watch, "until_done", watched)
    with ExitStack() as files:
        solve(report=tmp_path / "run.json")
    assert (tmp_path / "run.json").exists()


@pytest.mark.parametrize("names", [("v.h5", "link.h5"), ("link.h5", "v.h5")])
def test_a_link_to_another_jobs_output_is_refused(cluster, solve, leave, tmp_path, names):
    (tmp_path / "link.h5").symlink_to("v.h5")
    job = leave(out=tmp_path / names[0], overwrite=True, iterations=10_000)
    assert Queue(cluster).tickets()[0].outputs == (str(tmp_path / "v.h5"),)
    with pytest.raises(NearhitError, match=f"{job}.* is still making"):
        solve(out=tmp_path / names[1], overwrite=True)


def test_a_linked_output_takes_room_on_its_targets_disk(cluster, leave, tmp_path):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as other:
        (tmp_path / "v.h5").symlink_to(f"{other}/v.h5")
        job = leave(iterations=10_000)
        assert Queue(cluster).tickets()[0].output_disk.device == os.stat(other).st_dev
        endings.cancel(cluster, job)
