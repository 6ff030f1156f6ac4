"""`nearhit batch` and `reconstruct_batch`, on real jobs."""

import os
import shutil
import signal
import subprocess
from contextlib import contextmanager, nullcontext, suppress
from pathlib import Path

import h5py
import numpy as np
import psutil
import pytest

import nearhit
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local
from nearhit.lamino.simulation import projector
from nearhit.recon.batch.api import Batch
from nearhit.recon.batch.folder import OutputFolder
from nearhit.scans.volumes.reading import open_volume
from nearhit.state.ledger import list_jobs
from tests.recon.fringes import plate, spots
from tests.recon.gate import Gate
from tests.recon.jobs import TILT, command, read, simulate, wait_for
from tests.scans.making import write_tiffs

OPTIONS = {"lamino_angle": TILT, "slices": 8, "iterations": 12, "nodes": 2}
DIES_BEFORE_THE_REPORT = """
import os
from nearhit import outputs
outputs.write = lambda *_: os._exit(1)
"""
SMALL_DISK = """
import shutil
from nearhit.state.packs import KEPT_FREE
usage = shutil.disk_usage
shutil.disk_usage = lambda path: usage(path)._replace(free=(3 << 20) + 4 * KEPT_FREE)
"""


@pytest.fixture(scope="module")
def made(tmp_path_factory):
    """A folder with two scans of one name and a third, and their volumes from one batch."""
    folder = tmp_path_factory.mktemp("made")
    scans = [folder / name for name in ("a/scan.h5", "b/scan.h5", "a/other.h5")]
    for seed, scan in enumerate(scans):
        scan.parent.mkdir(exist_ok=True)
        simulate(scan, size=32, seed=seed)
    return folder, nearhit.reconstruct_batch(scans, out_dir=folder / "out", **OPTIONS)


@pytest.fixture
def scans(made, tmp_path, monkeypatch):
    """Their paths, from within a copy of that folder."""
    monkeypatch.chdir(shutil.copytree(made[0], tmp_path / "copy"))
    paths = ["a/scan.h5", "b/scan.h5", "a/other.h5"]
    OutputFolder(Path("out").absolute()).claim_names([Path(path).absolute() for path in paths])
    return paths


@pytest.fixture
def gate(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text((gate := Gate(tmp_path)).code)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    return gate


def batch(scans, out_dir="out", **options):
    return nearhit.reconstruct_batch(scans, out_dir=out_dir, **OPTIONS | options)


def states(outcomes):
    return [outcome.state for outcome in outcomes]


@contextmanager
def started(*words, **variables):
    options = [f"--{name.replace('_', '-')}={value}" for name, value in OPTIONS.items()]
    pipes = dict.fromkeys(("stdout", "stderr"), subprocess.PIPE)
    line, env = command("batch", *options, *words), os.environ | variables
    with subprocess.Popen(line, text=True, env=env, **pipes) as process:
        try:
            yield process
        finally:
            process.kill()


def has_a_save(folder):
    return any(Path(folder).glob("nodes/*")) and any(
        record.saved_iteration for record in list_jobs(Cluster.open(folder).registry).values()
    )


def test_the_volumes_are_those_of_recon(made):
    _, outcomes = made
    assert [Path(each.volumes[0]).name for each in outcomes] == [
        "a_scan.h5",
        "b_scan.h5",
        "other.h5",
    ]
    assert states(outcomes) == ["done"] * 3
    for each in outcomes[1:]:
        volume = read(out := each.volumes[0])
        report = nearhit.reconstruct(each.scan, out=out, overwrite=True, **OPTIONS)
        assert (report.job, report.hits) == (each.report.job, each.report.hits) and report.cache
        np.testing.assert_array_equal(read(out), volume)


def test_a_rerun_brings_back_a_deleted_list_of_shifts(tmp_path):
    simulate(scan := tmp_path / "scan.h5", size=64, seed=1)
    out, options = tmp_path / "out", {"align": True, "slices": 16}
    assert states(batch([scan], out, **options)) == ["done"]
    listed = (shifts := out / "scan.shifts.txt").read_text()
    shifts.unlink()
    assert states(batch([scan], out, **options)) == ["skipped"] and shifts.read_text() == listed
    shifts.unlink()
    (out / "scan.json").unlink()
    assert "pass --overwrite" in batch([scan], out, **options)[0].problem
    assert states(batch([scan], out, overwrite=True, **options)) == ["done"]
    assert shifts.read_text() == listed


def test_a_rerun_skips_only_what_is_finished_and_unchanged(scans):
    old = read("out/b_scan.h5")
    simulate(Path("new.h5"), size=32, seed=9)
    shutil.copystat("b/scan.h5", "new.h5")
    shutil.copy2("new.h5", "b/scan.h5")
    os.remove("out/other.h5")
    assert states(outcomes := batch(scans)) == ["skipped", "failed", "done"]
    assert "pass --overwrite" in outcomes[1].problem and outcomes[0].report.misfit
    np.testing.assert_array_equal(read("out/b_scan.h5"), old)
    assert states(batch(scans, overwrite=True, nodes=3)) == ["skipped", "done", "skipped"]
    assert (read("out/b_scan.h5") != old).any()


@pytest.mark.parametrize(
    "other", [{"tv_weight": 2}, {"end_proj": 30}, {"pixel_size": 2.0}, {"initial": "out/other.h5"}]
)
def test_a_volume_of_other_options_is_neither_skipped_nor_replaced(scans, other):
    (outcome,) = batch(scans[:1], **other)
    assert outcome.state == "failed" and "a_scan.h5 was made with other options" in outcome.problem


def test_a_pattern_may_match_a_scan_twice_and_the_batchs_own_outputs(scans):
    assert states(batch([*Path().glob("*/*.h5"), "out", "b/../a/scan.h5"])) == ["skipped"] * 3


def test_only_both_restart_and_overwrite_solve_a_finished_scan_again(scans):
    assert states(batch(scans[:1], restart=True)) == ["skipped"]
    assert states(batch(scans[:1], restart=True, overwrite=True)) == ["done"]


def test_a_sweep_in_folders_is_skipped_only_if_whole(scans):
    sweep = {"out_dir": "new", "tv_weight": [1, 2], "save_format": "tiff", "work_dir": "work/w"}
    (first,), (again,) = batch(scans[:1], **sweep), batch(scans[:1], **sweep)
    assert (again.state, again.volumes) == ("skipped", first.volumes) and not os.listdir("work/w")
    os.remove("new/scan_tv2.0.tiff/recon_00007.tiff")
    assert "already exists" in batch(scans[:1], **sweep)[0].problem


def test_a_zarr_volume_that_has_lost_a_chunk_is_not_skipped(scans):
    zarr = {"out_dir": "new", "save_format": "zarr"}
    assert states(batch(scans[:1], **zarr) + batch(scans[:1], **zarr)) == ["done", "skipped"]
    os.remove(chunk := "new/scan.zarr/0/3/0/0")
    (outcome,) = batch(scans[:1], **zarr)
    assert outcome.state == "failed" and "files are missing" in outcome.problem
    assert states(batch(scans[:1], **zarr, overwrite=True)) == ["done"] and os.path.exists(chunk)


def test_bad_and_doubtful_scans_stop_no_other(scans):
    Path("bad.h5").write_text("no scan")
    degrees, sample = np.arange(120) * 3.0, np.r_[plate(), spots([0.03, -0.03])]
    frames = projector.project(sample, np.radians(degrees), np.radians(TILT), 56, 64, 32.0)
    with h5py.File("doubted.h5", "w") as file:  # the floor at zero empties its plain layers
        counts = np.random.default_rng(0).poisson
        file["exchange/data"] = counts(2e4 * np.exp(-frames))
        file["exchange/data_white"] = counts(2e4, (40, 56, 64))
        file["exchange/data_dark"], file["exchange/theta"] = counts(0.01, (2, 56, 64)), degrees
    words = "bad.h5", "doubted.h5", "absent.h5", scans[2], "--out-dir=new", "--write-config=c.toml"
    for line, state in (
        ([*words, "--slices=16", "--iterations=80", "--beam=steady"], "done"),
        (["--config=c.toml", "--slices=16", "--iterations=80"], "skipped"),
    ):
        with started(*line) as process:
            table, log = process.communicate()
        assert [row.split()[:3] for row in table.splitlines()[1:5]] == [
            ["bad.h5", "failed"],
            ["doubted.h5", "doubtful", "doubted.doubtful.h5"],
            ["absent.h5", "failed"],
            ["a/other.h5", state, "other.h5"],
        ]
        assert "bad.h5: cannot read" in table and "doubted.h5: the volume is doubtful" in table
        assert process.returncode == 1 and "error: no sound volume for 3 of 4 scans" in log


@pytest.mark.parametrize("is_short", [False, True])
def test_jobs_overlap_only_if_the_disk_has_room_for_all(scans, gate, tmp_path, is_short):
    if is_short:
        (tmp_path / "sitecustomize.py").write_text(SMALL_DISK)
    begun = set()

    def watch(scan, progress):
        if begun and scan not in begun:
            assert os.path.exists("new/a_scan.json") == is_short
            gate.open()
        begun.add(scan)

    with gate.shut(6):
        assert states(batch(scans[:2], "new", progress=watch)) == ["done"] * 2
    assert len(begun) == 2


def test_a_crash_takes_one_scan_and_limited_nodes_never_run_side_by_side(scans, gate):
    clusters = []

    def watch(scan, progress):
        with suppress(psutil.NoSuchProcess):  # a process may end while it is being counted
            clusters.append(sum(p.name() == "nearhit-launch" for p in own_processes()))
        if scan.endswith("a/scan.h5") and progress.saved_iteration:
            for child in psutil.Process().children():
                with suppress(psutil.NoSuchProcess):
                    if child.name() == "nearhit-lane":
                        child.kill()
        if scan.endswith("b/scan.h5"):
            gate.open()

    def own_processes():
        return [each for lane in psutil.Process().children() for each in lane.children()]

    with gate.shut(6):
        outcomes = batch(scans, "new", memory="600M", save_every=2, progress=watch)
    assert states(outcomes) == ["failed", "done", "done"] and "Killed" in outcomes[0].problem
    assert max(clusters) == 1
    assert nearhit.reconstruct(scans[0], out="new/a_scan.h5", **OPTIONS).resumed_from


@pytest.mark.parametrize("name, status", [("SIGTERM", 1), ("SIGINT", 130), ("SIGKILL", -9)])
def test_a_signal_ends_every_process_and_a_rerun_resumes(scans, gate, name, status):
    with gate.shut(6), started(*scans, "--out-dir=new", "--at-once=1", "--save-every=2") as process:
        wait_for(lambda: has_a_save("new/a_scan.h5.work"), "a save")
        wait_for(lambda: os.path.exists("new/b_scan.h5.work/nodes"), "the next scan's nodes")
        family = psutil.Process(process.pid).children(recursive=True)
        process.send_signal(signal.Signals[name])
        table, log = process.communicate()
        wait_for(lambda: not any(map(is_alive, family)), "the end of every process")
    assert process.returncode == status and "Traceback" not in log
    assert name == "SIGKILL" or "1 stopped, 2 not begun" in table
    assert ("saved; run the command again" in table) == (name == "SIGTERM")
    outcomes = batch(scans[:2], "new")
    assert states(outcomes) == ["done"] * 2 and outcomes[0].report.resumed_from
    assert not list(Path("new").glob("*.work"))


def test_a_rerun_tidies_up_after_a_crash_that_left_a_whole_volume(scans, gate, tmp_path):
    (site := tmp_path / "sitecustomize.py").write_text(DIES_BEFORE_THE_REPORT)
    assert states(batch(scans[:1], "new")) == ["failed"]
    site.unlink()
    written = os.stat("new/scan.h5").st_mtime_ns
    assert states(batch(scans[:1], "new")) == ["done"]
    assert sorted(os.listdir("new")) == [".nearhit-batch", "scan.h5", "scan.json"]
    assert os.stat("new/scan.h5").st_mtime_ns == written


def is_alive(process):
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def test_on_a_cluster_a_job_goes_on_and_a_rerun_collects_it(scans, gate):
    with local.private("cluster", 2):
        with (
            gate.shut(6),
            started(scans[0], "--out-dir=new", "--cluster=cluster", "--save-every=2") as process,
        ):
            wait_for(lambda: has_a_save("cluster"), "a save")
            process.terminate()
            assert "its job goes on in the cluster" in process.communicate()[0]
        wait_for(Path("new/scan.h5").exists, "the volume")
        assert states(batch(scans, "new", cluster="cluster")) == ["done"] * 3
        assert states(again := batch(scans, "new", cluster="cluster")) == ["skipped"] * 3
    assert all(outcome.report.nodes == 2 for outcome in again)


def test_a_launchers_tasks_solve_each_scan_together(scans):
    words, launch = (*scans[:2], "--out-dir=new"), {"PMI_SIZE": "2", "NEARHIT_RANKS": "all"}
    with started(*words, PMI_RANK="0", **launch) as first:
        with started(*words, PMI_RANK="1", **launch) as second:
            assert "2 done" in first.communicate()[0] and second.communicate() == ("", "")
        assert first.returncode == second.returncode == 0


@pytest.mark.parametrize(
    "options, message",
    [
        ({"scans": "a/scan.h5"}, "must be a list of paths"),
        ({"scans": []}, "has no scans"),
        ({"out_dir": "a"}, "holds the scan scan.h5"),
        ({"out_dir": "a/scan.h5/x"}, "cannot keep volumes in"),
        ({"out_on_nodes": True}, "leave out `out_on_nodes`"),
        ({"at_once": 0}, "--at-once must be"),
        ({"iteration": 5}, "try `iterations`"),
    ],
)
def test_a_mistake_that_concerns_every_scan_is_refused_at_once(scans, options, message):
    with pytest.raises(nearhit.NearhitError, match=message):
        batch(**{"scans": scans} | options)


def interrupt(*told):
    if told[-1].saved_iteration:
        raise KeyboardInterrupt


@pytest.mark.parametrize("name", ["other.5", "other_tv2", "other.tiff", "other.h5.work"])
def test_a_scan_in_a_folder_that_is_named_like_an_output_is_not_dropped(scans, name):
    os.renames(scans[0], scan := f"out/{name}/new.h5")
    assert Batch([scans[2], scan], "out", **OPTIONS).names.keys() == {
        os.path.abspath(path) for path in (scans[2], scan)
    }


def test_nor_is_a_scan_that_is_the_output_folder(scans):
    write_tiffs(Path("frames"), np.ones((2, 4, 4), "u2"), "p_{}.tif")
    with pytest.raises(nearhit.NearhitError, match="holds the scan frames"):
        batch([scans[0], "frames"], "frames")


def test_a_corrected_pixel_size_in_the_file_is_a_change(scans):
    with h5py.File(scans[2], "a") as file:
        field = "measurement/instrument/detection_system/objective/resolution"
        file.pop(field, None)
        file.create_dataset(field, data=0.65).attrs["units"] = "um"
    assert states(batch(scans[2:]) + batch(scans[2:], overwrite=True)) == ["failed", "done"]
    with open_volume("out/other.h5") as volume:
        assert volume.pixel_size == 0.65


@pytest.mark.parametrize("cluster", [{"cluster": "cluster"}, {}])
def test_a_volume_that_a_running_job_will_replace_is_not_confirmed(scans, gate, cluster):
    words = [scans[2], "--out-dir=out", "--tv-weight=3", "--overwrite", "--save-every=2"]
    with (
        local.private("cluster", 2) if cluster else nullcontext(),
        gate.shut(6),
        started(*words, *["--cluster=cluster"] * len(cluster)),
    ):
        wait_for(lambda: has_a_save("cluster" if cluster else "out/other.h5.work"), "a save")
        (outcome,) = batch(scans[2:], **cluster)
        assert outcome.state == "failed" and "is still making" in outcome.problem


@pytest.mark.parametrize("order", [1, -1])
def test_recon_and_a_batch_find_each_others_saves_in_a_work_folder(scans, gate, order):
    def alone(**more):
        return nearhit.reconstruct(scans[0], out="new/scan.h5", work_dir="w", **OPTIONS | more)

    def in_a_batch(**more):
        return batch(scans[:1], "new", work_dir="w", **more)[0].report

    os.mkdir("new")
    first, second = (alone, in_a_batch)[::order]
    with gate.shut(6), pytest.raises(KeyboardInterrupt):
        first(save_every=2, progress=interrupt)
    assert second().resumed_from and not list(Path().rglob("*.pack"))


def test_a_start_from_a_copy_of_a_warm_starts_result_is_another_job(scans):
    with local.private("cluster", 2):
        given = {"out_dir": "new", "cluster": "cluster", "overwrite": True}
        (first,) = batch(scans[2:], initial="out/other.h5", **given)
        (second,) = batch(scans[2:], initial=shutil.copy("new/other.h5", "step.h5"), **given)
        assert first.report.job != second.report.job
        assert states(batch(scans[2:], initial="out/other.h5", **given)) == ["done"]


def test_a_volume_keeps_its_report_when_another_format_joins_it(scans):
    (folder,) = batch(scans[2:], save_format="zarr", iterations=3)
    (again,), (first,) = batch(scans[2:], save_format="zarr", iterations=3), batch(scans[2:])
    assert (again.report.job, first.report.iterations) == (folder.report.job, 12)


@pytest.mark.parametrize("iterations", [40, "auto"])
def test_a_volume_whose_job_was_steered_is_not_skipped(scans, gate, iterations):
    def interrupt(_, progress):
        if progress.saved_iteration:
            raise KeyboardInterrupt

    options = {"iterations": iterations, "no_cache": True, "save_every": 2}
    with gate.shut(6), pytest.raises(KeyboardInterrupt):
        batch(scans[2:], "new", progress=interrupt, **options)
    (job,) = nearhit.list_jobs(work := "new/other.h5.work")
    nearhit.set_job(work, job.id, iterations=16)
    assert states(batch(scans[2:], "new", **options)) == ["done"]
    (again,) = batch(scans[2:], "new", **options)
    assert again.state == "failed" and "has 16 iterations" in again.problem


def test_an_answer_discards_only_the_volumes_that_it_changes(scans):
    with open_volume("out/other.h5") as volume:
        found = {name: volume.parameters[name] for name in ("rotation_axis", "rotation_axis_roll")}
    for idle in {"beam": "steady"}, {"dead_blocks": "none", "mask": "none"} | found, {}:
        assert states(batch(scans[2:], **idle)) == ["skipped"], idle
    for other in {"dead_blocks": "3:9,4:8"}, {"beam": "steady", "tv_weight": 2}:
        assert states(batch(scans[2:], **other)) == ["failed"], other


def test_a_finished_volume_that_is_being_edited_is_not_solved_again(scans):
    with h5py.File("out/other.h5", "r+") as file:
        file["notes"] = 1
        file.flush()
        assert states(batch(scans[2:], overwrite=True)) == ["failed"]
    assert states(batch(scans[2:], overwrite=True)) == ["skipped"]


def test_overwrite_is_not_for_a_volume_that_came_before_a_scans_turn(scans):
    waiting = Batch(scans[:1], "out", overwrite=True, **OPTIONS | {"tv_weight": 2})
    later = read(shutil.copy("out/other.h5", "out/a_scan.h5"))
    waiting.run(lambda *_: None, lambda _: None)
    assert "another job has written" in waiting.outcomes[0].problem
    np.testing.assert_array_equal(read("out/a_scan.h5"), later)
