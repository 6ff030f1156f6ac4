"""Jobs that start from a volume."""

import json
import os
import shutil

import h5py
import numpy as np
import pytest
from scipy.ndimage import center_of_mass

import nearhit
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.solver.placing import OnGrid, Place
from nearhit.recon.command.run import Run
from nearhit.recon.job.initial import given_initial, open_initial
from nearhit.recon.job.options import Options
from nearhit.scans import open_scan
from nearhit.scans.source import ScanSource
from nearhit.scans.volumes.reading import open_volume
from tests.recon import hooks
from tests.recon.interrupted import finish, first_save
from tests.recon.jobs import TILT, distance, read, simulate, start_recon, wait_for

WARM = {"iterations": 6, "no_cache": True}
NOTES_NAMES = """
from pathlib import Path
from nearhit.recon.job.relay import Files
def finish(self, draft, finish=Files.finish, **options):
    with open(Path(__file__).with_name("named"), "a") as file:
        print(draft.spec.path, file=file)
    return finish(self, draft, **options)
Files.finish = finish
"""
BLIND_NODES = """
from nearhit.recon.start import inputs
inputs.open_initial = lambda path, opened=inputs.open_initial: opened(path + ".elsewhere")
"""


NO_COMMAND_VOUCHES = """
from nearhit.errors import NearhitError
from nearhit.jobs.worker.commands import Commands
from nearhit.recon.job.relay_messages import ReadInitial
from tests.faults.recorder import around

@around(Commands, "try_asking")
def _(ask, self, request, *rest):
    return None if type(request) is ReadInitial else ask(self, request, *rest)

@around(Commands, "ask")
def _(ask, self, request, *rest):
    if type(request) is ReadInitial:
        raise NearhitError("it waits for a command")
    return ask(self, request, *rest)
"""


def solve(scan, out, **options):
    report = nearhit.reconstruct(scan, out=out, **{"lamino_angle": TILT, "slices": 16} | options)
    with open_volume(report.volumes[0]) as volume:
        return volume.read(), report


@pytest.fixture(scope="module")
def first(scan, tmp_path_factory):
    solve(scan, path := tmp_path_factory.mktemp("first") / "v.h5", iterations=20, no_cache=True)
    return path


@pytest.fixture(scope="module")
def warm(scan, first):
    return solve(scan, first.with_name("warm.h5"), initial=first, nodes=1, **WARM)[0]


def test_a_few_warm_iterations_replace_many_cold_ones(scan, first, warm, tmp_path):
    end, _ = solve(scan, tmp_path / "end.h5", no_cache=True)
    assert distance(warm, end) < distance(read(first), end)


@pytest.mark.parametrize("name", ["v.tiff", "v.zarr"])
def test_each_format_may_be_replaced_by_its_own_result(scan, warm, tmp_path, name):
    solve(scan, out := tmp_path / name, iterations=20, no_cache=True)
    again, _ = solve(scan, out, initial=out, overwrite=True, nodes=3, **WARM)
    assert np.array_equal(again, warm)


@pytest.mark.parametrize(("way", "step"), [("shared", 0), ("offloaded", 0), ("offloaded", 1)])
def test_a_recovery_starts_from_it_again_or_from_its_copy_in_the_first_save(
    scan, first, warm, tmp_path, monkeypatch, way, step
):
    """The nodes don't see the file, so the command serves it."""
    hooks.use(monkeypatch, tmp_path, way, fail=[step])
    with open(tmp_path / "sitecustomize.py", "a") as file:
        file.write(BLIND_NODES)
    volume, report = solve(scan, tmp_path / "v.h5", initial=first, **WARM)
    assert report.resumed_from == [0] and np.array_equal(volume, warm)


@pytest.mark.parametrize("way", ["shared", "offloaded streamed"])
def test_a_cached_sweep_stays_on_course(scan, first, warm, tmp_path, monkeypatch, way):
    hooks.use(monkeypatch, tmp_path, way)
    job = {"iterations": 6, "tv_weight": [2, 1], "tolerance": 0.1}
    _, report = solve(scan, tmp_path / "v.h5", initial=first, **job)
    assert report.cache and report.lookups and bool(report.near_misses) == (way != "shared")
    assert distance(read(report.volumes[1]), warm) < 0.005


def test_a_sweep_replaces_its_initial_volume_last(scan, first, tmp_path, monkeypatch):
    """One node has no save, so after a crash between the renames it needs that volume again."""
    (tmp_path / "sitecustomize.py").write_text(NOTES_NAMES)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    shutil.copy(first, start := tmp_path / "v_tv2.0.h5")
    job = {"tv_weight": [2.0, 1.0], "overwrite": True, "nodes": 1}
    _, report = solve(scan, tmp_path / "v.h5", initial=start, **job | WARM)
    assert report.volumes[0] == str(start)
    assert (tmp_path / "named").read_text().splitlines() == report.volumes[::-1]


def test_a_job_in_place_resumes_unless_its_volume_has_changed(scan, first, warm, tmp_path, gate):
    shutil.copy(first, out := tmp_path / "v.h5")
    words = "--initial", out, "--overwrite", "--iterations", 6, "--no-cache", "--save-every", 1
    with gate.shut(3):
        process = start_recon(scan, out, *words)
        wait_for(lambda: first_save(tmp_path / "v.h5.work"), "a save of the state")
        process.terminate()
        process.communicate(timeout=100)
    assert out.read_bytes() == first.read_bytes()

    def resumes():
        finish(start_recon(scan, out, *words, "--report", tmp_path / "run.json"))
        return bool(json.loads((tmp_path / "run.json").read_text())["resumed_from"])

    with h5py.File(out, "a") as file:
        file["exchange/data"][3, 4, 5] += 1
    assert not resumes()
    shutil.copy(first, out)
    assert resumes() and np.array_equal(read(out), warm)


@pytest.mark.parametrize(
    ("theirs", "ours"),
    [
        ({"binning": 1, "slices": 12}, {}),
        ({"slices": "all", "lamino_start_row": 21, "lamino_end_row": 41}, {"binning": 1}),
        ({"binning": 1, "start_row": 6, "flip": "up-down", "slices": 20}, {"flip": "up-down"}),
    ],
)
def test_a_volume_on_other_voxels_lands_where_the_sample_is(tmp_path, theirs, ours):
    g = nearhit.Geometry(np.arange(0, 360, 4), TILT, (51, 64), 24)
    z, y, x = np.ogrid[:24, :64, :64]
    ball = np.exp(-((z - 14) ** 2 + (y - 25) ** 2 + (x - 40) ** 2) / 12, dtype="f4") / 50
    frames = nearhit.Projector(g).forward(ball)
    with h5py.File(scan := tmp_path / "scan.h5", "w") as file:
        file["exchange/data"] = frames[:, ::-1] if "flip" in ours else frames
    usual = {"normalised": "attenuation", "angle_step": 4.0, "angle_units": "degrees"}
    fbp = usual | {"reconstruction_type": "fbp", "rotation_axis": 32, "no_checks": True}
    solve(scan, start := tmp_path / "start.h5", **fbp | theirs)
    wanted, _ = solve(scan, tmp_path / "v.h5", **fbp | ours | {"slices": 24})
    options = Options(lamino_angle=TILT, out="v.h5", slices=24, initial=str(start))
    with (
        open_scan(ScanSource(str(scan), **usual | ours)) as opened,
        given_initial(opened, options) as (initial, file),
    ):
        grid = make_geometry(opened.angles, TILT, opened.height, opened.width, slices=24)
        found = OnGrid(grid, initial.place, file.read)(slice(None), slice(None)).swapaxes(0, 1)
    assert center_of_mass(found**4) == pytest.approx(center_of_mass(wanted**4), abs=0.1)
    assert found.max() == pytest.approx(wanted.max(), rel=0.4)


@pytest.mark.parametrize(("size", "reached"), [(16, 20), (8, 8)])
def test_the_rim_is_continued_only_of_a_volume_that_covers_the_output(size, reached):
    g, ones = make_geometry([0.0], TILT, 16, 16, slices=6, grid=20), np.ones((2, size, size))
    start = OnGrid(g, Place.centred(2, size), ones.__getitem__)
    assert start(slice(None), slice(None)).sum() == 2 * reached**2


def test_a_file_that_changes_is_read_no_further(first, tmp_path):
    shutil.copy2(first, path := tmp_path / "v.h5")
    with open_initial(str(path)) as file, pytest.raises(nearhit.NearhitError, match="has changed"):
        path.write_bytes(first.read_bytes())
        file.read_unchecked((slice(0, 1),) * 3)


@pytest.mark.parametrize(
    ("nodes", "words"),
    [
        ("", "has changed"),
        (BLIND_NODES, "has changed"),
        (NO_COMMAND_VOUCHES, "waits for a command"),
    ],
    ids=["seeing nodes", "blind nodes", "no command"],
)
def test_a_rewrite_that_keeps_the_size_and_date_is_not_used_and_the_true_volume_is(
    scan, first, warm, tmp_path, monkeypatch, nodes, words
):
    hooks.use(monkeypatch, tmp_path, "shared")
    with open(tmp_path / "sitecustomize.py", "a") as file:
        file.write(nodes)
    shutil.copy2(first, path := tmp_path / "start.h5")

    def rewrite_and_submit(*arguments, submit=Run.submit):
        with h5py.File(first) as file:
            last = file["exchange/data"].id.get_offset() + file["exchange/data"].nbytes - 4
        with open(path, "r+b") as file:
            os.pwrite(file.fileno(), np.float32(9).tobytes(), last)
        shutil.copystat(first, path)
        return submit(*arguments)

    with monkeypatch.context() as patch, pytest.raises(nearhit.NearhitError, match=words):
        patch.setattr(Run, "submit", rewrite_and_submit)
        solve(scan, tmp_path / "v.h5", initial=path, **WARM)
    shutil.copy2(first, path)
    assert np.array_equal(solve(scan, tmp_path / "v.h5", initial=path, **WARM)[0], warm)


@pytest.mark.parametrize(
    ("values", "labels", "words"),
    [
        (None, None, "--initial must name a volume"),
        (np.zeros((16, 64, 60)), None, "must have this volume's 16×64×64"),
        (np.full((16, 64, 64), np.nan), None, "slice 0 .* not finite"),
        (np.zeros((4, 20, 20)), {"z_offset": 0}, "no volume of this scan"),
        (np.zeros((4, 64, 64)), {"z_offset": 12}, "none of the slices"),
        (np.zeros((4, 64, 64)), {"z_offset": "top"}, "damaged parameters"),
    ],
)
def test_a_volume_that_cannot_be_used_is_refused(scan, tmp_path, values, labels, words):
    with h5py.File(path := tmp_path / "start.h5", "w") as file:
        if values is not None:
            file["exchange/data"] = values
        if labels:
            file["process/parameters"] = json.dumps(labels)
    with pytest.raises(nearhit.NearhitError, match=words):
        solve(scan, tmp_path / "v.h5", initial=path)


@pytest.mark.parametrize("wrong", ["another sample", "mirrored", "other units"])
def test_a_volume_that_the_scan_does_not_show_is_not_used(scan, first, tmp_path, wrong):
    values = {"mirrored": read(first)[:, ::-1], "other units": 1000 * read(first)}
    with h5py.File(start := tmp_path / "start.h5", "w") as file:
        file["exchange/data"] = values.get(wrong, read(first))
    if wrong == "another sample":
        simulate(scan := tmp_path / "other.h5", seed=5)
    volume, report = solve(scan, tmp_path / "v.h5", initial=start, nodes=2, **WARM)
    assert "another sample" in "".join(report.notices)
    assert distance(volume, solve(scan, tmp_path / "cold.h5", nodes=1, **WARM)[0]) < 1e-5


@pytest.mark.parametrize("step", [0, 2])
def test_nor_after_a_recovery(first, tmp_path, monkeypatch, step):
    simulate(scan := tmp_path / "other.h5", seed=5)
    cold, _ = solve(scan, tmp_path / "cold.h5", nodes=1, **WARM)
    hooks.use(monkeypatch, tmp_path, "offloaded", fail=[step])
    volume, report = solve(scan, tmp_path / "v.h5", initial=first, nodes=2, save_every=1, **WARM)
    assert report.resumed_from and report.initial_dropped and distance(volume, cold) < 1e-5


@pytest.mark.parametrize(
    "made",
    [
        {"region": "9:30,20:41"},
        {"binning": 1, "slices": 8},
        {"reconstruction_type": "fbp"},
        {"rotation_axis": 33, "no_checks": True},
    ],
)
def test_a_part_or_a_rough_volume_of_the_sample_is_accepted(scan, tmp_path, made):
    solve(scan, start := tmp_path / "start.h5", nodes=1, **made)
    assert not solve(scan, tmp_path / "v.h5", initial=start, nodes=1, **WARM)[1].initial_dropped


@pytest.mark.parametrize("mistake", [{"slices": 8}, {"lamino_angle": 50}])
def test_a_volume_of_a_mistaken_geometry_leaves_no_false_densities(tmp_path, mistake):
    simulate(scan := tmp_path / "scan.h5", phantom="tissue", tilt=45)
    job = {"lamino_angle": 45, "nodes": 1, "iterations": 30}
    solve(scan, start := tmp_path / "first.h5", no_checks=True, **job | mistake)
    warm, report = solve(scan, tmp_path / "warm.h5", initial=start, **job)
    assert "only its detail" in "".join(report.notices)
    assert distance(warm, solve(scan, tmp_path / "cold.h5", **job)[0]) < 0.03


@pytest.mark.parametrize("other", [{"slices": 24}, {"lamino_angle": 21, "no_checks": True}])
def test_it_is_used_whole_if_it_ends_in_air_or_nothing_is_checked(scan, first, tmp_path, other):
    volume, report = solve(scan, tmp_path / "v.h5", initial=first, nodes=1, iterations=1, **other)
    assert "only its detail" not in "".join(report.notices)
    assert distance(volume[len(volume) // 2 - 8 :][:16], read(first)) < 0.1


def test_a_backprojection_refuses_it_and_so_does_its_own_place(scan, first, tmp_path):
    with pytest.raises(nearhit.NearhitError, match="leave out --initial"):
        solve(scan, tmp_path / "v.h5", initial=first, reconstruction_type="fbp")
    with pytest.raises(nearhit.NearhitError, match="pass --overwrite"):
        solve(scan, first, initial=first)


def test_a_volume_that_has_lost_slices_is_refused(scan, tmp_path):
    solve(scan, start := tmp_path / "v.tiff", iterations=1, nodes=1)
    (start / "recon_00015.tiff").unlink()
    with pytest.raises(nearhit.NearhitError, match="has 15 slices, but was written with 16"):
        solve(scan, tmp_path / "warm.h5", initial=start, nodes=1, **WARM)


def test_a_warm_start_saves_before_it_writes_any_volume(scan, first, tmp_path):
    """With only one iteration, it has had no time to save its start."""
    job = WARM | {"iterations": 1, "save_every": 20}
    assert solve(scan, tmp_path / "v.h5", initial=first, nodes=2, **job)[1].saved == [1]


def test_a_crop_of_the_whole_depth_gives_only_its_detail(scan, tmp_path):
    """All slices are solved, and the rest of the sample would start from nothing."""
    with h5py.File(path := tmp_path / "crop.h5", "w") as file:
        file["exchange/data"] = np.ones((6, 64, 64), np.float32)
    given = {"lamino_start_row": 18, "lamino_end_row": 24, "initial": str(path)}
    for slices, is_cut in ("all", True), (6, False):
        options = Options(lamino_angle=TILT, out="v.h5", slices=slices, **given)
        with open_scan(ScanSource(str(scan))) as opened, given_initial(opened, options) as start:
            assert ("has fewer slices" in str(start[0])) == is_cut


@pytest.mark.parametrize(("solved", "is_cut"), [([-18, 25], True), ([0, 6], False)])
def test_so_does_one_whose_ends_are_a_light_substrate(scan, tmp_path, solved, is_cut):
    with h5py.File(path := tmp_path / "crop.h5", "w") as file:
        file["exchange/data"] = np.float32([0.4, 1, 1, 1, 1, 0.4])[:, None, None] * np.ones(
            (64, 64)
        )
        file["process/parameters"] = json.dumps({"z_offset": 0, "solved_slices": solved})
    options = Options(lamino_angle=TILT, out="v.h5", slices="all", initial=str(path))
    with open_scan(ScanSource(str(scan))) as opened, given_initial(opened, options) as start:
        assert ("has fewer slices" in str(start[0])) == is_cut


def test_another_programs_volume_may_be_as_wide_as_an_offset_scans(scan, tmp_path):
    with h5py.File(path := tmp_path / "wide.h5", "w") as file:
        file["exchange/data"] = np.ones((16, 102, 102), np.float32)
    given = {"lamino_angle": TILT, "out": "v.h5", "slices": 16, "initial": str(path)}
    with open_scan(ScanSource(str(scan))) as opened:
        with given_initial(opened, Options(**given, rotation_axis=12)) as (initial, _):
            assert initial.place == Place.centred(16, 102, 0)
        refused = pytest.raises(nearhit.NearhitError, match="needs its --rotation-axis")
        with refused, given_initial(opened, Options(**given)):
            pass
