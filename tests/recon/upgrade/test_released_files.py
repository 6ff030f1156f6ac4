"""The volumes, reports and standing clusters of the first four releases open in this one.

The archive holds a scan, and a folder for each release's commit. In it are that release's
`--no-cache` volume in each format, its `run.json`, and a cluster that was stopped after its job had
saved iteration 100. Never remake it with a later version.
"""

import json
from pathlib import Path

import msgspec
import numpy as np
import pytest

from nearhit.recon.job.run_report import RunReport
from nearhit.scans.volumes import staging
from nearhit.scans.volumes.reading import open_volume
from nearhit.scans.volumes.spec import VolumeSpec
from tests.recon.jobs import distance, read
from tests.recon.upgrade.archives import run, unpacked

ARCHIVE = Path(__file__).with_name("stored-by-each-release.tar.xz")
FOLDER = Path("/tmp/nearhit-stored")
JOBS = {
    "6e24116": "b5be47e3e3688d1c",
    "a86eac3": "46981503fa2157ba",
    "50e5989": "bb4fd07cf6209b34",
    "3bf9bc0": "d839efb7149e62b1",
}
COMMAND = "recon ../scan.h5 --lamino-angle 20 --slices 8 --iterations 400 --nodes 2"

pytestmark = pytest.mark.parametrize("release", JOBS)


def test_a_standing_cluster_finishes_its_job(release):
    with unpacked(ARCHIVE, FOLDER):
        folder = FOLDER / release
        run(folder, "cluster up cluster --nodes 2 --cache-nodes 1")
        try:
            run(folder, f"{COMMAND} --cluster cluster --out volume.h5 --report run.json")
        finally:
            run(folder, "cluster down cluster")
        report = json.loads((folder / "run.json").read_text())
        assert (report["job"], report["resumed_from"]) == (JOBS[release], [100])
        assert report["discarded"] == (0 if release == "3bf9bc0" else 100)  # the others were cached
        assert distance(read(folder / "volume.h5"), read(folder / "exact.h5")) < 1e-3


def test_volumes_are_read_and_may_be_replaced(release, tmp_path):
    with unpacked(ARCHIVE, tmp_path / "stored") as stored:
        expected = read(stored / release / "exact.h5")
        for kind in ("h5", "tiff", "zarr"):
            path = stored / release / f"exact.{kind}"
            with open_volume(path) as volume:
                np.testing.assert_array_equal(volume.read(), expected)
                assert volume.parameters["lamino_angle"] == 20
            staging.check(VolumeSpec(str(path), kind, expected.shape, None, {}, True))


def test_a_report_keeps_its_figures_and_makes_a_page(release, tmp_path):
    with unpacked(ARCHIVE, tmp_path / "stored") as stored:
        text = (stored / release / "run.json").read_text()
        today = json.loads(msgspec.json.encode(msgspec.json.decode(text, type=RunReport)))
        changed = {name for name, value in json.loads(text).items() if today.get(name) != value}
        dropped = set() if release in ("50e5989", "3bf9bc0") else {"seconds_saved"}  # an estimate
        assert changed == dropped
        run(stored / release, "report run.json")
        assert today["job"] in (stored / release / "run.html").read_text()
