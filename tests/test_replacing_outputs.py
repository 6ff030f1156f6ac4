"""An earlier output gives way only to a whole new one, and is never taken for another's."""

import json
import os
import resource
import shutil
import signal
from contextlib import contextmanager

import h5py
import msgspec
import numpy as np
import pytest

import nearhit
from nearhit import NearhitError, outputs
from nearhit.cli.html.page import render
from nearhit.recon.api import parse_options
from nearhit.recon.job.run_report import RunReport
from nearhit.scans.volumes.writing import VolumeSpec, open_volume
from tests.scans.making import bead_scan, write_volume

ROWS = np.ones((6, 4, 6), "f4")
REPORT = msgspec.json.encode(RunReport(job="earlier"))


@contextmanager
def files_limited_to(size):
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    handler = signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (size, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        signal.signal(signal.SIGXFSZ, handler)


@pytest.mark.parametrize("earlier", [REPORT, b"", None], ids=["report", "empty", "none"])
def test_a_report_that_cannot_be_written_leaves_what_was_there(tmp_path, earlier):
    path, longer = tmp_path / "run.json", REPORT + b" " * (2 << 20)
    if earlier is not None:
        path.write_bytes(earlier)
    with pytest.raises(NearhitError, match="too large"), files_limited_to(1 << 20):
        outputs.write(path, b" " * (2 << 20) + REPORT, "report", "--report")
    assert [file.read_bytes() for file in tmp_path.iterdir()] == [earlier] * (earlier is not None)
    outputs.write(path, longer, "report", "--report")
    assert path.read_bytes() == longer


def test_a_report_keeps_its_link_and_its_mode(tmp_path):
    (real := tmp_path / "real.json").write_bytes(REPORT)
    real.chmod(0o640)
    (link := tmp_path / "link.json").symlink_to(real)
    outputs.write(link, b"{}", "report", "--report")
    assert (link.is_symlink(), real.read_bytes(), real.stat().st_mode & 0o777) == (1, b"{}", 0o640)


def test_a_failed_trial_leaves_the_earlier_one_and_names_its_cause(tmp_path):
    scan = bead_scan(tmp_path / "bead.h5", 32, 0, (5, 4, 0))
    options = {"lamino_angle": 0, "out": tmp_path / "v.h5", "normalised": "attenuation"}
    nearhit.find_geometry(scan, "try", center_search_width=2, **options)
    folder = tmp_path / "v_try_center"
    before = {file.name: file.read_bytes() for file in folder.iterdir()}
    with pytest.raises(NearhitError, match="too large"), files_limited_to(8000):
        nearhit.find_geometry(scan, "try", center_search_width=1, **options)
    assert {file.name: file.read_bytes() for file in folder.iterdir()} == before
    nearhit.find_geometry(scan, "try", center_search_width=1, **options)
    listed = {trial["file"] for trial in json.loads((folder / "trials.json").read_text())["trials"]}
    assert set(os.listdir(folder)) == listed | {"trials.json", "contact_sheet.png"}
    with pytest.raises(NearhitError, match="names no file"):
        nearhit.find_geometry(scan, "try", **options | {"out": "/"})


@pytest.mark.parametrize("mode", ["r", "r+"])
def test_a_volume_that_this_process_has_open_can_be_replaced(tmp_path, mode):
    spec = VolumeSpec(str(tmp_path / "v.h5"), "h5", (4, 6, 6), overwrite=True)
    write_volume(spec, ROWS)
    with h5py.File(spec.path, mode):
        write_volume(spec, 2 * ROWS)
    with open_volume(spec.path) as volume:
        assert (volume.read() == 2).all()


def test_a_page_shows_only_its_own_runs_volume(tmp_path):
    def write(job):
        write_volume(VolumeSpec(str(path), "h5", (4, 6, 6), None, {"job": job}, True), ROWS)

    path, run = tmp_path / "v.h5", RunReport(job="first", volumes=[str(tmp_path / "v.h5")])
    (kept := tmp_path / "kept").mkdir()
    write("first")
    own = render(run, tmp_path)
    shutil.copy(path, kept)
    write("second")
    assert "voxels" in own and render(run, kept) == own
    assert "holds the volume of another run" in render(run, tmp_path)


def test_weights_may_be_a_list_of_numpy_numbers():
    given = {"lamino_angle": 20, "out": "v.h5", "tv_weight": list(np.logspace(0, 1, 2))}
    assert parse_options(given).tv_weight == (1, 10)
