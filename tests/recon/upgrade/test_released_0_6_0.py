"""What 0.6.0 (commit 60ce4857) stored opens, whole, in this release.

For each of `CASES` the archive holds the work folder of a job that was stopped after saving
iteration 60 of 80, and the volumes that 0.6.0 gave without a stop. `exact` was ended by SIGKILL,
`cached` and `offloaded` ran over sockets, and `offloaded` kept all its arrays on disk. The jobs
`jumps` and `dummy-dark` have faults that 0.6.0 passed. There are also volumes of each format and
type, reports, a parameter file, a batch's and a mosaic's folder, a standing cluster with finished
parts and a job that last saved iteration 40, and a cluster with the saves of `own_programs.py`.
Never remake the archive with a later version.
"""

import json
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pytest

import nearhit
from nearhit.cluster.launch import local
from nearhit.scans.volumes.reading import open_volume
from tests.recon.jobs import distance, read
from tests.recon.upgrade import own_programs
from tests.recon.upgrade.archives import run, unpacked

ARCHIVE = Path(__file__).with_name("saved-by-0.6.0.tar.xz")
FOLDER = Path("/tmp/nearhit-saved-0.6.0")
SAVED_ITERATION = 60
USUAL = "--lamino-angle 20 --nodes 2"
ONE = f"raw/one.h5 {USUAL} --slices 8"
PHASE = "--normalised phase --lamino-angle 29 --nodes 2 --slices 12 --rotation-axis 24 --no-cache"
PAGANIN = (
    "--retrieve-phase-method paganin --retrieve-phase-delta-beta 100 --energy 25 "
    "--propagation-distance 20 --pixel-size 1.6"
)
CASES = {
    "default": (ONE, ["volume.h5"]),  # too small for the cache, so 0.6.0 solved it exactly
    "exact": (f"{ONE} --no-cache", ["volume.h5"]),
    "cached": (f"{ONE} --cache on", ["volume.h5"]),
    "offloaded": (f"{ONE} --cache on", ["volume.h5"]),
    "sweep": (f"{ONE} --cache on --tv-weight 0.5,1", ["weak.h5", "volume.h5"]),
    "warm": (f"{ONE} --no-cache --initial volume.h5", ["warm-whole.h5"]),
    "wide": (
        f"wide.h5 {USUAL} --slices 6 --rotation-axis 16 --no-cache --beam changing",
        ["wide-whole.h5"],
    ),
    "shaky": (
        f"shaky.h5 {USUAL} --slices 8 --rotation-axis 16 --no-cache --shifts-file shifts.txt "
        + PAGANIN,
        ["shaky-whole.h5"],
    ),
    "masked": (f"masked.h5 {USUAL} --slices 8 --no-cache", ["masked-whole.h5"]),
    "phase": (f"phase.h5 {PHASE}", ["phase-whole.h5"]),
}
"""Each job's command, and the exact volumes that 0.6.0 gave for it."""
MOST_EXACT_DISTANCE, MOST_CACHED_DISTANCE = 1e-4, 0.01


@pytest.fixture(autouse=True)
def saved(monkeypatch):
    with unpacked(ARCHIVE, FOLDER), monkeypatch.context() as patch:
        patch.chdir(FOLDER)
        yield


@contextmanager
def running(name):
    local.up(FOLDER / name, 2)
    try:
        yield FOLDER / name
    finally:
        local.down(FOLDER / name)


def resumed(line):
    run(FOLDER, f"recon {line} --report resumed.json")
    return json.loads(Path("resumed.json").read_text())


def check_resumes(line, wanted, resumed_from=SAVED_ITERATION):
    report = resumed(line)
    assert set(report["resumed_from"]) == {resumed_from}
    is_redone = "--tv-weight" in line  # at which not every form of the cache is safe
    assert report["discarded"] == resumed_from * is_redone
    assert is_redone == any("began this job" in notice for notice in report["notices"])
    most = MOST_CACHED_DISTANCE if "--cache on" in line and not is_redone else MOST_EXACT_DISTANCE
    for ours, theirs in zip(report["volumes"], wanted, strict=True):
        assert distance(read(ours), read(theirs)) < most


@pytest.mark.parametrize("case", CASES)
def test_a_job_of_0_6_0_resumes_and_gives_that_releases_volume(case):
    line, wanted = CASES[case]
    check_resumes(f"{line} --out {case}-out.h5", wanted)


def test_a_job_of_0_6_0_whose_phase_jumps_goes_on_and_is_doubted():
    run(FOLDER, f"recon jumps.h5 {PHASE} --out jumps-out.h5 --report resumed.json", status=1)
    report = json.loads(Path("resumed.json").read_text())
    assert report["resumed_from"] == [SAVED_ITERATION]
    assert "jumps by 2π" in report["doubts"][str(FOLDER / "jumps-out.doubtful.h5")]


def test_a_job_of_0_6_0_with_a_dummy_dark_goes_on_and_is_doubted():
    line = f"recon dummy-dark.h5 {USUAL} --slices 8 --no-cache --out dummy-dark-out.h5"
    run(FOLDER, f"{line} --report resumed.json", status=1)
    report = json.loads(Path("resumed.json").read_text())
    assert report["resumed_from"] == [SAVED_ITERATION]
    assert "only the constant 1" in report["doubts"][str(FOLDER / "dummy-dark-out.doubtful.h5")]


def test_a_standing_cluster_of_0_6_0_finishes_its_job_and_keeps_its_parts():
    parts = {part: part.read_bytes() for part in FOLDER.glob("cluster/nodes/*/volumes/*/*.h5")}
    with running("cluster"):
        line = f"{ONE} --no-cache --cluster cluster"
        check_resumes(f"{line} --out standing.h5", ["volume.h5"], resumed_from=40)
        with pytest.raises(nearhit.NearhitError, match="already"):
            options = {"lamino_angle": 20, "slices": 8, "nodes": 2, "no_cache": True}
            nearhit.reconstruct(
                "raw/one.h5", out="parts.h5", out_on_nodes=True, cluster="cluster", **options
            )
    assert len(parts) == 2 and all(part.read_bytes() == held for part, held in parts.items())


def test_a_batch_of_0_6_0_skips_what_it_finished_and_resumes_the_rest():
    options = {"lamino_angle": 20, "slices": 8, "nodes": 2, "no_cache": True}
    one, two = nearhit.reconstruct_batch(["raw/one.h5", "raw/two.h5"], out_dir="batch", **options)
    assert (one.state, two.state) == ("skipped", "done")
    assert two.report.resumed_from == [SAVED_ITERATION]
    assert distance(read(two.volumes[0]), read("two-whole.h5")) < MOST_EXACT_DISTANCE


def test_a_mosaic_of_0_6_0_is_joined_from_the_tiles_that_it_solved():
    theirs, solved = read("mosaic-whole.h5"), set()
    Path("mosaic-whole.h5").unlink()
    nearhit.reconstruct_mosaic(
        ["tiles/tile_0_0.h5", "tiles/tile_0_1.h5"],
        out="mosaic-whole.h5",
        progress=lambda scan, _: solved.add(scan),
        **{"lamino_angle": 20, "slices": 6, "nodes": 2, "no_cache": True},
    )
    assert not solved and distance(read("mosaic-whole.h5"), theirs) < 0.05  # tiles are placed anew


def test_volumes_reports_and_parameter_files_of_0_6_0_open():
    whole = read("volume.h5")
    for name, error in (
        ("volume.tiff", 0),
        ("volume.zarr", 0),
        ("uint16.h5", 1e-4),
        ("float16.zarr", 1e-3),
    ):
        with open_volume(name) as volume:
            assert volume.is_whole()
            assert np.abs(volume.read() - whole).max() <= error * whole.max()
    for name in ("run", "cached", "mosaic"):
        run(FOLDER, f"report {name}.json")
        assert Path(f"{name}.html").stat().st_size
    nearhit.reconstruct(config="run.toml", overwrite=True)
    assert distance(read("volume.h5"), whole) < 0.01  # the scan is read anew


def test_the_saves_of_users_solvers_under_0_6_0_resume_and_are_saved_again():
    with running("own") as cluster:
        for job in own_programs.GEOMETRIES:
            with pytest.raises(nearhit.NearhitError, match="another geometry"):
                own_programs.solve(cluster, job, 4, geometry={"tilt": 35})
            for start, until in (3, 4), (4, 6):
                began, x, t = own_programs.solve(cluster, job, until)
                assert (began, t) == (start, 2**until)
                np.testing.assert_array_equal(x.ravel(), until * np.arange(300))
