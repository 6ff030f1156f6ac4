"""A path names the same file for nearhit as for any other program."""

import os
import shutil
from pathlib import Path

import pytest

from nearhit.recon.batch.api import Batch
from nearhit.recon.job.initial import given_initial
from nearhit.recon.job.options import Options
from nearhit.scans import open_scan
from nearhit.scans.source import FILE_FIELDS, ScanSource
from nearhit.scans.volumes.formats import create_empty
from nearhit.scans.volumes.spec import VolumeSpec


@pytest.fixture
def meant(scan, tmp_path, monkeypatch):
    """The file that `raw/../scan.h5` names. It has a namesake beside the link."""
    monkeypatch.chdir(tmp_path)
    os.makedirs("visit/raw")
    os.symlink("visit/raw", "raw")
    shutil.copy(scan, "scan.h5")
    return shutil.copy(scan, tmp_path / "visit/scan.h5")


@pytest.mark.parametrize("field", FILE_FIELDS)
def test_dots_after_a_link_start_where_it_leads(meant, field):
    source = ScanSource(**{"path": "raw/a.h5"} | {field: "raw/../scan.h5"}).checked()
    assert getattr(source, field) == str(meant)
    assert field == "path" or source.path == str(Path("raw/a.h5").absolute())


def test_so_they_do_in_a_batch(meant):
    assert [*Batch(["raw/../scan.h5"], "out", lamino_angle=20).names] == [str(meant)]


def test_and_for_the_initial_volume(meant):
    create_empty(VolumeSpec("v.h5", "h5", (16, 64, 64)), volume := meant.with_name("v.h5"))
    options = Options(lamino_angle=20, out="out.h5", slices=16, initial="raw/../v.h5")
    with open_scan(ScanSource("scan.h5")) as scan, given_initial(scan, options) as (initial, _):
        assert initial.path == str(volume)
