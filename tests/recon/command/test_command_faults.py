"""Faults on the command's side: a scan that changes, a pause, a full disk, absurd options."""

import json
import os
import pkgutil
import shutil
import signal
import subprocess
import sys
import time

import h5py
import pytest

import nearhit
from nearhit import NearhitError
from nearhit.cluster.launch import local
from nearhit.cluster.membership import control
from nearhit.recon.job.scan_stamp import ScanStamp
from nearhit.scans import open_scan
from nearhit.scans.source import ScanSource
from tests.recon.interrupted import first_save
from tests.recon.jobs import TILT, command, distance, read, simulate, start_recon, wait_for
from tests.recon.relayed import parts_of
from tests.scans.making import write_tiffs


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, gate):
    with local.private(tmp_path_factory.mktemp("cluster"), 2) as cluster:
        yield cluster


@pytest.fixture
def scans(scan, tmp_path):
    """A copy of the usual scan, and another of the same size to write over it."""
    simulate(tmp_path / "other.h5", phantom="particles")
    return shutil.copy(scan, tmp_path / "scan.h5"), tmp_path / "other.h5"


def solve(cluster, scan, out, **options):
    options = {"slices": 16, "iterations": 300, "no_cache": True} | options
    return nearhit.reconstruct(scan, lamino_angle=TILT, out=out, cluster=cluster.spec, **options)


def kill_a_worker(cluster, job):
    health = control.probe(cluster.members()[1], cluster.secret)
    os.kill(health.workers[job].pid, signal.SIGKILL)


@pytest.mark.parametrize("replace", [shutil.copyfile, os.replace])
def test_a_scan_that_was_overwritten_is_not_read_again(cluster, scans, tmp_path, gate, replace):
    """The job is held before its first save."""
    done = []

    def overwrite(progress):
        if progress.state == "solving" and not done:
            done.append(replace(scans[1], scans[0]))
            kill_a_worker(cluster, progress.id)
            gate.open()

    options = {"iterations": 10_000, "save_every": 10_000, "progress": overwrite}
    with gate.shut(1), pytest.raises(NearhitError, match=r"scan\.h5 has changed"):
        solve(cluster, scans[0], tmp_path / "v.h5", **options)
    assert not list(tmp_path.glob("*v.h5*"))


def test_a_scan_that_changes_once_it_is_saved_does_no_harm(cluster, scans, tmp_path, gate):
    solve(cluster, scans[0], tmp_path / "wanted.h5", iterations=300)
    done = []

    def overwrite(progress):
        if progress.saved_iteration and not done:
            done.append(shutil.copyfile(scans[1], scans[0]))
            kill_a_worker(cluster, progress.id)
            gate.open()

    options = {"iterations": 300, "save_every": 10, "progress": overwrite}
    with gate.shut(200):
        assert solve(cluster, scans[0], tmp_path / "v.h5", **options).recoveries
    assert distance(read(tmp_path / "v.h5"), read(tmp_path / "wanted.h5")) < 1e-4


@pytest.mark.parametrize("step", ["new_job.make_job", "run.check_nodes"])
def test_a_scan_that_changes_before_the_nodes_read_it_is_refused(
    cluster, scans, tmp_path, monkeypatch, step
):
    original = pkgutil.resolve_name(step := f"nearhit.recon.command.{step}")

    def overwrite_first(*arguments):
        shutil.copyfile(scans[1], scans[0])
        return original(*arguments)

    monkeypatch.setattr(step, overwrite_first)
    with pytest.raises(NearhitError, match=r"scan\.h5 has changed"):
        solve(cluster, scans[0], tmp_path / "v.h5")


@pytest.mark.parametrize("how", ["touched", "copied again"])
def test_a_scan_with_a_new_date_and_the_same_content_is_read(
    cluster, scans, tmp_path, monkeypatch, how
):
    solve(cluster, scans[0], tmp_path / "wanted.h5", iterations=5)

    def renew(*_):
        if how == "copied again":
            os.replace(shutil.copyfile(scans[0], tmp_path / "copy.h5"), scans[0])
        os.utime(scans[0], (1, 1))
        return []

    monkeypatch.setattr("nearhit.recon.command.run.check_nodes", renew)
    solve(cluster, scans[0], tmp_path / "v.h5", iterations=5)
    assert distance(read(tmp_path / "v.h5"), read(tmp_path / "wanted.h5")) < 1e-4


def test_renewing_a_stamp_does_not_vouch_for_a_read_in_progress(scans):
    with open_scan(ScanSource(str(scans[0]))) as scan:
        stamp, _ = ScanStamp(scan), scan.fingerprint()
        before = stamp.renew(scan)
        os.utime(scans[0], (1, 1))
        stamp.check(stamp.renew(scan))
        with pytest.raises(NearhitError, match=r"scan\.h5 has changed"):
            stamp.check(before)


def test_a_change_during_a_read_is_named_as_the_cause(scans):
    with open_scan(ScanSource(str(scans[0]))) as scan:
        stamp = ScanStamp(scan)
        with pytest.raises(NearhitError, match="has changed"), stamp.unchanged():
            os.truncate(scans[0], 1000)
            scan.read_raw(0, 64)


@pytest.mark.parametrize("kind", ["tiff", "link", "virtual"])
def test_a_change_to_a_file_that_the_user_did_not_name_is_noticed(scans, tmp_path, kind):
    made, named, behind = parts_of(scans[0]), tmp_path / "named.h5", scans[0]
    if kind == "tiff":
        named = tmp_path / "frames"
        write_tiffs(named, made.frames, "p_{}.tif")
        behind = named / "p_7.tif"
    else:
        with h5py.File(named, "w") as file:
            if kind == "link":
                file["exchange/data"] = h5py.ExternalLink(str(behind), "exchange/data")
            else:
                layout = h5py.VirtualLayout(made.frames.shape, "u2")
                layout[:] = h5py.VirtualSource(str(behind), "exchange/data", layout.shape)
                file.create_virtual_dataset("exchange/data", layout)
    with open_scan(ScanSource(str(named), angle_step=1.0, normalised="attenuation")) as scan:
        stamp = ScanStamp(scan)
        (tmp_path / "frames" if kind == "tiff" else tmp_path).joinpath("notes").touch()
        stamp.check()
        os.utime(behind, (1, 1))
        with pytest.raises(NearhitError, match=f"{behind.name} has changed"):
            stamp.check()


def test_overwrite_spares_a_folder_with_hidden_files_of_the_user(cluster, scan, tmp_path):
    out, options = tmp_path / "v.zarr", {"iterations": 2, "overwrite": True}
    solve(cluster, scan, out, **options)
    (out / ".DS_Store").touch()
    solve(cluster, scan, out, **options)
    (out / ".git").mkdir()
    with pytest.raises(NearhitError, match="holds something other"):
        solve(cluster, scan, out, **options)
    assert (out / ".git").exists()


def test_a_pause_is_not_taken_for_silence(scan, tmp_path, cluster):
    """The command's patience is cut to 5 s for the pause alone, so slow starts don't matter."""
    script = (
        "import os, signal, sys, nearhit; from nearhit.jobs.client import watching\n"
        "def pause(progress):\n"
        "    if progress.iteration and watching.SILENCE > 5:\n"
        "        watching.SILENCE = 5; print(flush=True); os.kill(os.getpid(), signal.SIGSTOP)\n"
        "nearhit.reconstruct(sys.argv[1], lamino_angle=20, slices=16, iterations=300,"
        " out=sys.argv[2], cluster=sys.argv[3], progress=pause)"
    )
    line = [sys.executable, "-c", script, scan, tmp_path / "v.h5", cluster.spec]
    with subprocess.Popen(line, stdout=subprocess.PIPE) as process:
        try:
            process.stdout.readline()
            time.sleep(6)
            wait_for((tmp_path / "v.h5").exists, "the volume")
        finally:
            process.send_signal(signal.SIGCONT)
        assert process.wait(100) == 0


def test_a_job_finishes_on_a_full_work_disk_and_names_it(scan, tmp_path, gate):
    small = tmp_path / "small"
    small.mkdir()
    mount = ["mount", "-t", "tmpfs", "-o", "size=64M", "none", small]
    if subprocess.run(mount, capture_output=True).returncode:
        pytest.skip("needs the right to mount")
    words = ("--iterations", 800, "--nodes", 2, "--no-cache", "--report", tmp_path / "run.json")
    with gate.shut(100):
        process = start_recon(scan, tmp_path / "v.h5", *words, "--work-dir", small / "work")
        try:
            first_save(small / "work")
            with open(small / "filler", "wb", buffering=0) as filler:
                while process.poll() is None:  # takes whatever the job frees, too
                    try:
                        filler.write(bytes(1 << 16))
                    except OSError:
                        gate.open()
                        time.sleep(0.001)
            said = process.communicate()[0]
            left = os.listdir(small)
        finally:
            process.kill()
            subprocess.run(["umount", "--lazy", small], check=True)
    assert process.returncode == 0, said
    assert "No space left" in said and str(small) in said
    assert left == ["filler"]
    assert len(json.loads((tmp_path / "run.json").read_text())["change"]) >= 800
    assert read(tmp_path / "v.h5").max() > 0


def test_a_report_that_is_a_link_stays_one(cluster, scan, tmp_path):
    (tmp_path / "latest.json").symlink_to("run.json")
    solve(cluster, scan, tmp_path / "v.h5", iterations=2, report=tmp_path / "latest.json")
    assert (tmp_path / "latest.json").is_symlink() and (tmp_path / "run.json").is_file()


HUGE = 10**20


@pytest.mark.parametrize(
    "line, cause",
    [
        ("recon SCAN --out v.h5 --lamino-angle 89.999999 --slices 32", "lamino"),
        ("recon SCAN --out v.h5 --lamino-angle -89.9", "lamino"),
        (f"recon SCAN --out v.h5 --lamino-angle 20 --slices {HUGE}", "slices"),
        ("recon SCAN --out v.h5 --lamino-angle 20 --slices 60000", "slices"),
        (f"recon SCAN --out v.h5 --lamino-angle 20 --nodes {HUGE}", "--nodes"),
        ("recon SCAN --out v.h5 --lamino-angle 89.9999 --reconstruction-type try", "lamino"),
        (
            f"recon SCAN --out v.h5 --lamino-angle 20 --slices {HUGE} --reconstruction-type try",
            "slice",
        ),
        ("plan --shape 100 100 100 --nodes 2 --lamino-angle 89.9999999", "lamino"),
        (f"plan --shape 100 100 100 --nodes {HUGE} --lamino-angle 20", "--nodes"),
        (f"simulate s.h5 --slices {HUGE}", "slices"),
        ("simulate s.h5 --lamino-angle 89.99", "lamino"),
        (f"demo --nodes {HUGE} --size 32", "--nodes"),
        (f"cluster up c --cache-nodes {HUGE}", "nodes"),
    ],
)
def test_absurd_sizes_are_refused(scan, tmp_path, line, cause):
    words = [scan if word == "SCAN" else word for word in line.split()]
    done = subprocess.run(command(*words), cwd=tmp_path, capture_output=True, text=True, timeout=60)
    assert done.returncode in (1, 2)
    assert cause in done.stderr and "Traceback" not in done.stderr
