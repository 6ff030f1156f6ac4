"""What 0.5.0 (commit a974abf6) stored opens, whole, in this release.

For each of `CASES` the archive holds the work folder of a job that was stopped after saving
iteration 60 of 80, and the volumes that 0.5.0 gave without a stop. The cached jobs had hits from
iteration 37 on. `exact` was ended by SIGKILL, and `offloaded` kept all its arrays on disk. There
are also a volume in each format, reports, a parameter file, a batch's folder and a standing
cluster, whose job last saved iteration 40. Never remake the archive with a later version.
"""

import json
from pathlib import Path

import numpy as np
import pytest

import nearhit
from nearhit.cluster.launch import local
from nearhit.scans.volumes.reading import open_volume
from tests.recon import hooks
from tests.recon.jobs import distance, read
from tests.recon.upgrade.archives import run, unpacked

ARCHIVE = Path(__file__).with_name("saved-by-0.5.0.tar.xz")
FOLDER = Path("/tmp/nearhit-saved-0.5.0")
SAVED_ITERATION = 60
USUAL = "--lamino-angle 20 --nodes 2"
ONE = f"raw/one.h5 {USUAL} --slices 8"
PAGANIN = (
    "--retrieve-phase-method paganin --retrieve-phase-delta-beta 100 --energy 25 "
    "--propagation-distance 20 --pixel-size 1.6"
)
CASES = {
    "default": (ONE, ["volume.h5"]),  # too small for the cache, so 0.5.0 solved it exactly
    "exact": (f"{ONE} --no-cache", ["volume.h5"]),
    "cached": (f"{ONE} --tolerance 0.09", ["volume.h5"]),
    "offloaded": (f"{ONE} --tolerance 0.09", ["volume.h5"]),
    "sweep": (f"{ONE} --tolerance 0.09 --tv-weight 0.5,1", ["weak.h5", "volume.h5"]),
    "warm": (f"{ONE} --no-cache --initial volume.h5", ["warm-whole.h5"]),
    "wide": (  # with a fitted beam, and a projection that is left out
        f"wide.h5 {USUAL} --slices 6 --rotation-axis 16 --no-cache --beam changing",
        ["wide-whole.h5"],
    ),
    "shaky": (
        f"shaky.h5 {USUAL} --slices 8 --rotation-axis 16 --no-cache --shifts-file shifts.txt "
        + PAGANIN,
        ["shaky-whole.h5"],
    ),
}
"""Each job's command, and the exact volumes that 0.5.0 gave for it."""
MOST_EXACT_DISTANCE = 1e-4


@pytest.fixture(autouse=True)
def saved(monkeypatch):
    with unpacked(ARCHIVE, FOLDER), monkeypatch.context() as patch:
        patch.chdir(FOLDER)
        yield


def check_resumes(line, wanted, resumed_from=(SAVED_ITERATION,)):
    run(FOLDER, f"recon {line} --report resumed.json")
    report = json.loads(Path("resumed.json").read_text())
    discarded = SAVED_ITERATION * ("--tolerance" in line)  # cached iterations are done again
    assert (set(report["resumed_from"]), report["discarded"]) == (set(resumed_from), discarded)
    assert not report["lookups"]
    for ours, theirs in zip(report["volumes"], wanted, strict=True):
        assert distance(read(ours), read(theirs)) < MOST_EXACT_DISTANCE


@pytest.mark.parametrize("case", CASES)
def test_a_job_of_0_5_0_resumes_and_gives_that_releases_volume(case):
    line, wanted = CASES[case]
    check_resumes(f"{line} --out {case}-out.h5", wanted)


def test_a_sweep_of_0_5_0_resumes_on_more_nodes_from_disk_and_is_saved_again(tmp_path, monkeypatch):
    hooks.use(monkeypatch, tmp_path, "offloaded", fail=(75,))
    line, wanted = CASES["sweep"]
    line = line.replace("--nodes 2", "--nodes 3 --save-every 10")
    check_resumes(f"{line} --out sweep-out.h5", wanted, (SAVED_ITERATION, SAVED_ITERATION + 70))


def test_a_standing_cluster_of_0_5_0_finishes_its_job():
    local.up(FOLDER / "cluster", 2)
    try:
        line = f"{ONE} --no-cache --cluster cluster --out standing.h5"
        check_resumes(line, ["volume.h5"], resumed_from=[40])
    finally:
        local.down(FOLDER / "cluster")


def test_a_batch_of_0_5_0_skips_what_it_finished_and_resumes_the_rest():
    options = {"lamino_angle": 20, "slices": 8, "nodes": 2, "no_cache": True}
    one, two = nearhit.reconstruct_batch(["raw/one.h5", "raw/two.h5"], out_dir="batch", **options)
    assert (one.state, two.state) == ("skipped", "done")
    assert two.report.resumed_from == [SAVED_ITERATION]
    assert distance(read(two.volumes[0]), read("two-whole.h5")) < MOST_EXACT_DISTANCE


def test_volumes_reports_and_parameter_files_of_0_5_0_open():
    for kind in ("tiff", "zarr"):
        with open_volume(f"volume.{kind}") as volume:
            assert volume.is_whole()
            np.testing.assert_array_equal(volume.read(), read("volume.h5"))
    for name in ("run", "cached"):
        run(FOLDER, f"report {name}.json")
        assert Path(f"{name}.html").stat().st_size
    nearhit.reconstruct(config="run.toml", overwrite=True)
    with open_volume("volume.zarr") as volume:
        assert distance(volume.read(), read("volume.h5")) < 0.01  # the scan is read anew
