"""A command removes only what it created, and refuses a cluster that the machine can't hold."""

import os
import re
import subprocess
from functools import partial
from pathlib import Path

import pytest

import nearhit
from nearhit import NearhitError
from nearhit.cluster import resources
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local
from nearhit.cluster.options import Programs
from tests.recon.jobs import TILT, command, wait_for


def solve(scan, out, **options):
    options = {"slices": 16, "iterations": 2, "nodes": 2} | options
    return nearhit.reconstruct(scan, lamino_angle=TILT, out=out, **options)


def contents(folder):
    return {path: path.is_file() and path.read_bytes() for path in folder.rglob("*")}


@pytest.mark.parametrize("marked", [True, False], ids=["today's", "0.1.0's"])
@pytest.mark.parametrize("started_by", ["up", "node"])
def test_a_standing_cluster_is_no_work_folder(scan, tmp_path, started_by, marked):
    folder = tmp_path / "cluster"
    if started_by == "up":
        local.up(folder, 1)
        local.down(folder)
    else:
        name = "node0" if marked else "beamline"
        words = ("--cluster", folder, "--name", name, "--data-dir", tmp_path / "data")
        with subprocess.Popen(command("node", *words)) as node:
            try:
                wait_for(lambda: (folder / "registry").exists(), "the registry")
                wait_for(lambda: Cluster.open(folder).members(), "the node")
            finally:
                node.terminate()
    if not marked:
        (folder / "standing").unlink()
    before = contents(folder)
    with pytest.raises(NearhitError, match=r"standing cluster.*--cluster"):
        solve(scan, tmp_path / "v.h5", work_dir=folder)
    local.remove(folder)
    assert contents(folder) == before


def test_only_a_work_folder_that_the_command_made_is_removed(scan, tmp_path):
    (tmp_path / "mine").mkdir()
    for name in ("mine", "new"):
        solve(scan, tmp_path / f"{name}.h5", work_dir=tmp_path / name)
    assert sorted(path.name for path in tmp_path.rglob("*")) == ["mine", "mine.h5", "new.h5"]


def test_files_put_anywhere_in_a_work_folder_stay(scan, tmp_path):
    work = tmp_path / "work"
    notes = [work / place / "notes" for place in ("", "registry", "nodes", "nodes/node0/logs")]

    def take_notes(_):
        for path in notes:
            path.touch()

    work.mkdir()
    solve(scan, work / "v.h5", work_dir=work, progress=take_notes)
    left = {path for path in work.rglob("*") if path.is_file()}
    assert left == {*notes, work / "v.h5", work / "nearhit-cluster.json", work / "secret"}
    solve(scan, tmp_path / "again.h5", work_dir=work)
    assert all(path.exists() for path in notes)


@pytest.mark.parametrize("part", ["state", "worker"])
def test_a_failure_keeps_the_log_that_it_points_to(scan, tmp_path, monkeypatch, part):
    programs = Programs(**{part: "not_installed:main"})
    monkeypatch.setattr(local, "starting", partial(local.starting, programs=programs))
    with pytest.raises(NearhitError) as failure:
        solve(scan, tmp_path / "v.h5")
    log = re.search(r"/\S+\.log", str(failure.value))[0]
    assert "not_installed" in Path(log).read_text()
    monkeypatch.undo()
    solve(scan, tmp_path / "v.h5")
    assert os.listdir(tmp_path) == ["v.h5"]


@pytest.mark.parametrize(
    "nodes, gib, cause", [(100, 3, "GiB"), (300, 512, "4 cores"), (10**20, 512, "")]
)
def test_too_many_nodes_are_refused_at_once(scan, tmp_path, monkeypatch, nodes, gib, cause):
    monkeypatch.setattr(resources, "machine_memory", lambda: gib << 30)
    monkeypatch.setattr(resources, "machine_cores", lambda: 4)
    for start in (partial(solve, scan), local.up):
        with pytest.raises(NearhitError, match="--nodes") as refusal:
            start(tmp_path / "new", nodes=nodes)
        assert cause in str(refusal.value)
    assert not os.listdir(tmp_path)
