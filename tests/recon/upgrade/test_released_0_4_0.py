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

import nearhit
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local
from nearhit.recon.batch.api import Batch
from nearhit.recon.command.collecting import collect
from nearhit.recon.command.new_job import NewJob
from nearhit.scans.volumes.reading import open_volume
from nearhit.state.ledger import finding_key, list_jobs
from tests.recon import hooks
from tests.recon.jobs import distance, read
from tests.recon.killed_commands import at_start
from tests.recon.upgrade.archives import run, unpacked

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
    is_cached = "tolerance" in CASES[case]
    assert (report.resumed_from, report.discarded) == ([30], 30 * (is_cached or case == "warm"))
    assert ("faint features" in "".join(report.notices)) == is_cached
    for path in report.volumes:
        theirs = read(path.replace("-out", "-whole"))
        assert distance(read(path), theirs) < (0.01 if is_cached else 1e-4)


def test_a_resumed_job_loses_the_errors_of_its_earlier_cache():
    report = nearhit.reconstruct("raw/one.h5", out="narrow-out.h5", **CASES["narrow"])
    exact = read("exact-whole.h5")
    assert np.abs(read(report.volumes[0]) - exact).max() < 50e-6 * np.quantile(exact, 0.99)


def test_a_resume_neither_screens_nor_reads_the_frames(tmp_path, monkeypatch):
    monkeypatch.delattr(NewJob, "make")
    blind = "from nearhit.recon.start.inputs import Inputs\ndel Inputs.frames"
    at_start(tmp_path, monkeypatch, blind)
    assert nearhit.reconstruct("raw/one.h5", out="weighted-out.h5", **CASES["weighted"]).saved


@pytest.mark.parametrize("way", ["streamed", "offloaded", "partly offloaded"])
def test_iterations_that_were_done_again_are_kept_after_a_failure(way, tmp_path, monkeypatch):
    hooks.use(monkeypatch, tmp_path, way, fail=(45,))
    job = CASES["sweep"] | {"nodes": 3, "save_every": 10}
    report = nearhit.reconstruct("raw/one.h5", out="sweep-out.h5", **job)
    assert (report.resumed_from, report.discarded) == ([30, 70], 30)
    for path in report.volumes:
        assert distance(read(path), read(path.replace("-out", "-whole"))) < 0.002


def test_a_job_that_has_lost_its_data_term_is_iterated_again_on_this_releases():
    packs = FOLDER.glob("exact-out.h5.work/nodes/*/state/*/*.pack")
    for pack in [pack for pack in packs if pack.stat().st_size == 69_632]:  # the data term's
        pack.unlink()
    report = nearhit.reconstruct("raw/one.h5", out="exact-out.h5", **EXACT)
    assert (report.resumed_from, report.discarded) == ([30], 30)
    assert distance(read(report.volumes[0]), read("exact-whole.h5")) < 1e-4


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


def collected(case, refusal=""):
    registry = Cluster.open(work := f"{case}-out.h5.work").registry
    [(job, record)] = list_jobs(registry).items()
    registry.swap(finding_key(record.run, "misread"), 0, msgspec.msgpack.encode(refusal))
    report = collect(work, job, "v.h5", False, lambda _: None)
    assert distance(read(report.volumes[0]), read(f"{case}-whole.h5")) < 1e-4
    return " ".join(report.doubts.values())


@pytest.mark.parametrize("refusal", ["", "its frames differ"])
def test_a_job_is_collected_and_doubted_if_a_command_refused_it(refusal):
    doubt = collected("exact", refusal)
    assert refusal in doubt and bool(doubt) == bool(refusal)


def test_a_warm_start_that_a_collect_cannot_repeat_is_doubted():
    assert "--initial" in collected("warm")
