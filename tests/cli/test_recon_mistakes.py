"""Slips that users make with `recon`."""

import re
import shlex
import signal
import subprocess

import pytest

import nearhit
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local
from nearhit.state.ledger import list_jobs
from tests.recon.jobs import TILT, command, read, simulate, start_recon, wait_for


@pytest.fixture(scope="module")
def scan(tmp_path_factory):
    path = tmp_path_factory.mktemp("scan") / "chip.h5"
    simulate(path, size=32)
    return path


@pytest.fixture
def standing(tmp_path):
    local.up(tmp_path / "a cluster", 2)
    yield tmp_path / "a cluster"
    local.down(tmp_path / "a cluster")


def recon(scan, out, *words, code=0):
    process = start_recon(scan, out, "--iterations", 2, *words)
    text, _ = process.communicate(timeout=200)
    assert process.returncode == code, text
    return text


def interrupt(scan, out, folder, *words):
    def saved():
        started = (folder / "registry").exists()
        return started and any(r.saved for r in list_jobs(Cluster.open(folder).registry).values())

    process = start_recon(scan, out, "--iterations", 10_000, *words)
    try:
        wait_for(saved, "a save")
    finally:
        process.send_signal(signal.SIGINT)
    return process.communicate(timeout=100)[0]


def run_advice(text):
    words = shlex.split(re.search("`nearhit (.*)`", text)[1])
    subprocess.run(command(*words), check=True, timeout=100)


def test_a_changed_option_says_what_the_old_job_left(scan, tmp_path):
    out, work = tmp_path / "my v.h5", tmp_path / "my v.h5.work"
    assert "again to resume" in interrupt(scan, out, work, "--nodes", 2)
    text = recon(scan, out, "--nodes", 2)
    assert "does not use its state" in text
    assert list(tmp_path.glob(".*.partial"))
    run_advice(text)
    assert sorted(tmp_path.iterdir()) == [out, work]


def test_a_job_left_running_cannot_replace_a_later_volume(scan, tmp_path, standing):
    out, words = tmp_path / "v.h5", ("--cluster", standing, "--overwrite")
    text = interrupt(scan, out, standing, *words)
    assert "goes on" in text
    assert "is still making" in recon(scan, out, *words, code=1)
    recon(scan, tmp_path / "other.h5", *words)
    run_advice(text)
    assert "other options" not in recon(scan, out, *words)


def test_a_tilde_is_the_home_folder(scan, tmp_path, standing, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path))
    paths = {"out": "~/v.h5", "report": "~/run.json", "cluster": f"~/{standing.name}"}
    nearhit.reconstruct(scan, lamino_angle=TILT, slices=16, iterations=2, **paths)
    assert sorted(path.name for path in tmp_path.iterdir()) == [standing.name, "run.json", "v.h5"]


def test_a_trailing_slash_never_makes_a_file(scan, tmp_path):
    out = f"{tmp_path}/results/"
    assert "names a folder" in recon(scan, out, "--nodes", 1, code=1)
    assert not list(tmp_path.iterdir())
    recon(scan, out, "--nodes", 1, "--save-format", "tiff")
    assert len(list(tmp_path.glob("results/*.tiff"))) == 16


def test_a_misspelt_format_lists_the_formats(scan, tmp_path):
    assert "zarr" in recon(scan, tmp_path / "v", "--save-format", "tif", code=2)


def test_a_misspelt_option_in_python_names_the_nearest(scan, tmp_path):
    with pytest.raises(nearhit.NearhitError, match="no option `slice`; try `slices`"):
        nearhit.reconstruct(scan, lamino_angle=TILT, out=tmp_path / "v.h5", slice=8)


def test_trials_go_beside_an_output_with_a_tilde(scan, tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path))
    recon(scan, "~/v.h5", "--reconstruction-type", "try")
    assert (tmp_path / "v_try_center" / "contact_sheet.png").exists()


def test_a_job_that_finished_unseen_does_not_claim_a_later_volume(scan, tmp_path, standing):
    def leave(_):
        raise KeyboardInterrupt

    out = tmp_path / "v.h5"
    job = {"lamino_angle": TILT, "out": out, "cluster": standing, "iterations": 2}
    with pytest.raises(KeyboardInterrupt):
        nearhit.reconstruct(scan, slices=8, progress=leave, **job)
    registry = Cluster.open(standing).registry
    wait_for(lambda: all(r.status == "done" for r in list_jobs(registry).values()), "its end")
    for slices in (12, 8):
        nearhit.reconstruct(scan, slices=slices, overwrite=True, **job)
        assert len(read(out)) == slices
