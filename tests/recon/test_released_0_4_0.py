"""What 0.4.0 (commit c0dbacf1) stored opens, whole, in this release.

For each of `CASES` the archive holds that release's volume `NAME-whole.h5`, and the work folder of
a job that was stopped after saving iteration 30. It also holds a volume in each format, a report, a
parameter file, two batches' folders and a standing cluster. Never remake it with a later version.
"""

import shutil
from importlib.metadata import version
from pathlib import Path

import h5py
import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

import nearhit
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local
from nearhit.recon.batch.api import Batch
from nearhit.recon.command.collecting import collect
from nearhit.recon.command.earlier_work import for_collecting
from nearhit.recon.job.findings import Findings
from nearhit.recon.job.migration import read_spec
from nearhit.recon.job.scan_stamp import ScanStamp
from nearhit.scans import open_scan
from nearhit.scans.corrections import Corrections
from nearhit.scans.volumes.reading import open_volume
from nearhit.state.ledger import Ledger, list_jobs
from tests.recon import hooks
from tests.recon.archives import run, unpacked
from tests.recon.jobs import distance, read

ARCHIVE = Path(__file__).with_name("saved-by-0.4.0.tar.xz")
FOLDER = Path("/tmp/nearhit-saved-0.4.0")
USUAL = {"lamino_angle": 20.0, "slices": 8, "nodes": 2}
EXACT = USUAL | {"no_cache": True}
CASES = {
    "narrow": USUAL | {"tolerance": 0.1},
    "sweep": USUAL | {"tolerance": 0.1, "tv_weight": [1, 2]},
    "exact": EXACT,
    "warm": EXACT | {"initial": "volume.h5"},
    "weighted": EXACT | {"ray_weights": "counts"},
}


@pytest.fixture(autouse=True)
def saved(monkeypatch):
    with unpacked(ARCHIVE, FOLDER), monkeypatch.context() as patch:
        patch.chdir(FOLDER)
        yield


@pytest.mark.parametrize("case", CASES)
def test_a_job_resumes_unasked_and_gives_its_own_releases_volume(case):
    report = nearhit.reconstruct("raw/one.h5", out=f"{case}-out.h5", **CASES[case])
    assert (report.resumed_from, report.discarded) == ([30], 0)
    assert ("faint features" in "".join(report.notices)) == ("tolerance" in CASES[case])
    for path in report.volumes:
        theirs = read(path.replace("-out", "-whole"))
        assert distance(read(path), theirs) < (0.01 if "tolerance" in CASES[case] else 1e-4)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no later iteration damps them")
def test_a_resumed_job_loses_the_errors_of_its_earlier_cache():
    report = nearhit.reconstruct("raw/one.h5", out="narrow-out.h5", **CASES["narrow"])
    exact = read("exact-whole.h5")
    assert np.abs(read(report.volumes[0]) - exact).max() < 50e-6 * np.quantile(exact, 0.99)


@pytest.mark.parametrize("way", ["streamed", "offloaded", "partly offloaded"])
def test_narrow_states_are_widened_under_any_budget_and_then_saved_wide(way, tmp_path, monkeypatch):
    hooks.use(monkeypatch, tmp_path, way, fail=(45,))
    job = CASES["sweep"] | {"nodes": 3, "save_every": 10}
    report = nearhit.reconstruct("raw/one.h5", out="sweep-out.h5", **job)
    assert (report.resumed_from, report.discarded) == ([30, 40], 0)
    for path in report.volumes:
        assert distance(read(path), read(path.replace("-out", "-whole"))) < 0.002


def test_a_standing_cluster_finishes_its_job():
    local.up(FOLDER / "cluster", 2)
    try:
        report = nearhit.reconstruct("raw/one.h5", out="standing.h5", cluster="cluster", **EXACT)
    finally:
        local.down(FOLDER / "cluster")
    assert (report.resumed_from[0], report.discarded) == (30, 0)
    assert distance(read("standing.h5"), read("exact-whole.h5")) < 1e-4


def test_a_batch_skips_what_it_finished_and_resumes_the_rest():
    one, two = nearhit.reconstruct_batch(["raw/one.h5", "raw/two.h5"], out_dir="batch", **EXACT)
    assert (one.state, two.state, two.report.resumed_from) == ("skipped", "done", [30])


def test_volumes_reports_and_parameter_files_open():
    for kind in ("tiff", "zarr"):
        with open_volume(f"volume.{kind}") as volume:
            assert volume.is_whole()
            np.testing.assert_array_equal(volume.read(), read("volume.h5"))
    run(FOLDER, "report run.json")
    assert Path("run.html").stat().st_size
    nearhit.reconstruct(config="run.toml", overwrite=True)
    with open_volume("volume.zarr") as volume:
        assert distance(volume.read(), read("volume.h5")) < 1e-4


def test_overwrite_solves_again_what_that_release_finished():
    local.up(FOLDER / "cluster", 2)
    try:
        given = EXACT | {"overwrite": True}
        nearhit.reconstruct("raw/one.h5", out="uncollected.h5", cluster="cluster", **given)
    finally:
        local.down(FOLDER / "cluster")
    with open_volume("uncollected.h5") as volume:
        assert volume.parameters["release"] == version("nearhit")
    for state in ("done", "skipped"):
        assert nearhit.reconstruct_batch(["raw/one.h5"], out_dir="batch", **given)[0].state == state


@pytest.mark.parametrize("is_moved", [True, False])
def test_its_volume_shows_which_of_two_namesakes_a_moved_batch_solved(tmp_path, is_moved):
    shutil.move("batch", tmp_path)
    shutil.copytree("raw", tmp_path / "raw")
    scans = [FOLDER / "raw/one.h5", tmp_path / "raw/one.h5"]
    owner, namesake = scans[is_moved], scans[not is_moved]
    with h5py.File(namesake, "a") as file:
        file["exchange/data"][3, 3, 3] += 1
    assert Batch([namesake], tmp_path / "batch", **EXACT).names[str(namesake)] != "one"
    [outcome] = nearhit.reconstruct_batch([owner], out_dir=tmp_path / "batch", **EXACT)
    assert (outcome.state, outcome.volumes) == ("skipped", [str(tmp_path / "batch/one.h5")])


def stored(case):
    registry = Cluster.open(f"{case}-out.h5.work").registry
    [(job, record)] = list_jobs(registry).items()
    return job, read_spec(Ledger(registry, job).spec()), Findings(registry, record.run)


@pytest.mark.parametrize("misread", ["", "its frames differ"])
def test_a_job_is_collected_and_doubted_if_its_command_refused_it(misread):
    job, _, findings = stored("exact")
    findings.misread.renew(misread)
    report = collect("exact-out.h5.work", job, "v.h5", False, lambda _: None)
    assert [misread in doubt for doubt in report.doubts.values()] == [True] * bool(misread)
    assert distance(read(report.volumes[0]), read("exact-whole.h5")) < 1e-4


def test_a_collected_volume_has_the_pixel_size_that_the_scan_now_gives():
    job, spec, _ = stored("exact")
    with open_scan(source := replace(spec.source, pixel_size=0.3)) as scan:
        spec = replace(spec, source=source, scan_stamp=ScanStamp(scan).text)
    Ledger(Cluster.open("exact-out.h5.work").registry, job).store_spec(msgspec.json.encode(spec))
    report = collect("exact-out.h5.work", job, "v.h5", False, lambda _: None)
    with open_volume(report.volumes[0]) as volume:
        assert volume.pixel_size == 0.3 != spec.volumes[0].pixel_size


def test_so_is_one_whose_scan_is_here_and_reads_otherwise():
    _, spec, findings = stored("exact")
    with open_scan(spec.source) as scan:
        spec = replace(spec, scan_stamp=ScanStamp(scan).text)
        dimmed = replace(spec.source, corrections=Corrections(beam=(0.9,) * len(scan.angles)))
    assert for_collecting(spec, findings) == spec
    assert "frames differ" in for_collecting(replace(spec, source=dimmed), findings).doubt


def test_and_one_whose_phase_filter_saw_only_a_band():
    _, spec, findings = stored("exact")
    source = replace(spec.source, corrections=Corrections(phase_length=3.0))
    assert (
        "chosen rows" in for_collecting(replace(spec, source=source, cropped=True), findings).doubt
    )
