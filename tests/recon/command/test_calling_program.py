"""What the calling program does while `reconstruct` runs leaves the job's files alone."""

import multiprocessing
import os
import time

import pytest

import nearhit
from tests.recon.jobs import TILT

OPTIONS = {"lamino_angle": TILT, "slices": 16, "iterations": 2, "nodes": 1, "no_checks": True}


def test_paths_count_from_the_folder_of_the_call(scan, tmp_path, monkeypatch):
    (elsewhere := tmp_path / "elsewhere").mkdir()
    monkeypatch.chdir(tmp_path)
    paths = {"out": "v.h5", "report": "run.json", "work_dir": "work"}
    nearhit.reconstruct(scan, progress=lambda _: os.chdir(elsewhere), **paths, **OPTIONS)
    assert sorted(path.name for path in tmp_path.rglob("*")) == ["elsewhere", "run.json", "v.h5"]


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_a_forked_child_does_not_keep_the_work_folder(scan, tmp_path):
    child = multiprocessing.get_context("fork").Process(target=time.sleep, args=(600,))
    try:
        out = tmp_path / "v.h5"
        nearhit.reconstruct(scan, out=out, progress=lambda _: child.pid or child.start(), **OPTIONS)
        assert child.is_alive() and os.listdir(tmp_path) == ["v.h5"]
    finally:
        if child.pid:
            child.kill()
            child.join()
