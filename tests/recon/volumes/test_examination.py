"""A job examines its scan before it solves, unless that could change nothing."""

from pathlib import Path

import numpy as np
import pytest

from nearhit import NearhitError
from nearhit.cluster.launch import local
from nearhit.cluster.options import Programs
from nearhit.recon.worker import examination, main
from tests.recon.jobs import read
from tests.recon.known_geometries import balls, solve, write


@pytest.fixture(autouse=True)
def importable_workers(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[3]), prepend=":")


def test_a_stop_leaves_no_volume_and_no_save(tmp_path):
    scan, seen = write(tmp_path / "scan.h5", balls()), []
    with pytest.raises(NearhitError, match="--rotation-axis"):
        solve(scan, rotation_axis=44, slices=24, nodes=2, progress=seen.append)
    assert not list(tmp_path.glob("*.h5*"))[1:]
    assert {progress.saved_iteration for progress in seen} <= {None}


def test_a_geometry_that_is_given_and_unchecked_is_not_examined(tmp_path):
    scan = write(tmp_path / "scan.h5", balls())
    given = {"slices": 24, "rotation_axis": 48.0, "rotation_axis_roll": 0.0, "iterations": 6}
    checked = solve(scan, **given)
    programs = Programs(worker=f"{__name__}:worker_that_cannot_examine")
    with local.private(tmp_path / "cluster", 2, programs=programs) as cluster:
        unchecked = solve(scan, name="u.h5", no_checks=True, cluster=cluster.spec, **given)
    assert np.array_equal(read(unchecked.volumes[0]), read(checked.volumes[0]))


def worker_that_cannot_examine():
    del examination.settle
    main.main()
