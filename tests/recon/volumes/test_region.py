"""Jobs that solve a region of the volume."""

import json
import subprocess

import msgspec
import numpy as np
import pytest

import nearhit
from nearhit.cli.html.page import render
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.solver.zoom import Region, plan_zoom, why_whole
from nearhit.recon.command import make_job
from nearhit.recon.job.spec import Request
from nearhit.scans.volumes.reading import open_volume
from nearhit.state.ledger import Ledger, list_jobs
from tests.recon import hooks
from tests.recon.jobs import TILT, command, distance, read, simulate

SCAN = {"size": 256, "slices": 16, "angles": 200, "height": 60, "sample_width": 1.6}
REGION, PART = "91:155,70:118", np.s_[:, 70:118, 91:155]
ROUGH = {"region": REGION, "approximate_region": True}
SHORT = ROUGH | {"iterations": 8, "no_cache": True}


def solve(scan, out, **options):
    report = nearhit.reconstruct(
        scan, out=out, **{"lamino_angle": TILT, "slices": 16, "beam": "steady"} | options
    )
    with open_volume(report.volumes[0]) as volume:
        return volume.read(), report


@pytest.fixture(scope="module")
def wide(tmp_path_factory):
    simulate(path := tmp_path_factory.mktemp("wide") / "scan.h5", **SCAN)
    return path


@pytest.fixture(scope="module")
def whole(wide):
    return solve(wide, wide.with_name("whole.h5"), iterations=80)[0]


@pytest.fixture(scope="module")
def short(wide):
    return solve(wide, wide.with_name("short.h5"), nodes=1, **SHORT)[0]


def test_a_sweep_of_a_region_is_close_to_the_whole_volume_and_says_where_it_lies(
    wide, whole, tmp_path
):
    options = ROUGH | {"iterations": 80, "tv_weight": [1, 0.5, 2]}
    volume, report = solve(wide, tmp_path / "v.zarr", **options)
    assert distance(volume, whole[PART]) < 0.05 and not report.notices
    where = {"first_x": 91, "first_y": 70, "full_width": 256, "coarse_voxel": 2}
    with open_volume(report.volumes[2]) as last:
        assert last.parameters.items() >= where.items() and last.shape == (16, 48, 64)
    assert "around the region" in render(report, tmp_path)
    exact, _ = solve(wide, tmp_path / "e.h5", **options | {"tv_weight": 1, "no_cache": True})
    assert report.hit_rate > 0.02 and distance(volume, exact) < 0.01


@pytest.mark.parametrize(
    ("way", "options"), [("offloaded", {}), ("streamed", {"save_every": 2}), ("shared", {})]
)
def test_an_exact_region_is_the_same_on_any_nodes_and_after_a_failed_coarse_solve(
    wide, short, tmp_path, monkeypatch, way, options
):
    hooks.use(monkeypatch, tmp_path, way, fail=[3])
    volume, report = solve(wide, tmp_path / "v.h5", nodes=3, **SHORT | options)
    assert report.resumed_from == [0] and np.array_equal(volume, short)


def test_a_resumed_region_needs_no_second_coarse_solve(wide, short, tmp_path, monkeypatch):
    hooks.use(monkeypatch, tmp_path, "shared")
    with open(tmp_path / "sitecustomize.py", "a") as file:
        file.write(STOP_ONCE.format(mark=str(tmp_path / "stopped")))
    with pytest.raises(nearhit.NearhitError, match="a test stopped it"):
        solve(wide, tmp_path / "v.h5", save_every=2, **SHORT)
    (tmp_path / "steps").unlink()
    volume, report = solve(wide, tmp_path / "v.h5", nodes=3, **SHORT)
    assert [step["done"] for step in hooks.steps(tmp_path)] == [4, 5, 6, 7]
    assert np.array_equal(volume, short) and report.misfit


STOP_ONCE = """
import os
from nearhit.errors import NearhitError
from nearhit.jobs.worker.saving import Saving
from tests.faults.recorder import around

@around(Saving, "decide")
def _(decide, self, iteration, urgent):
    if iteration == 5 and not os.path.exists({mark!r}):
        os.mkdir({mark!r})
        self.wait_until_idle()
        raise NearhitError("a test stopped it")
    return decide(self, iteration, urgent)
"""


def test_a_short_job_solves_the_exterior_fully_since_it_may_be_lengthened(
    wide, tmp_path, monkeypatch
):
    hooks.use(monkeypatch, tmp_path, "shared")
    solve(wide, tmp_path / "v.h5", nodes=1, **SHORT)
    assert [step["done"] for step in hooks.steps(tmp_path)][-88:] == [*range(80), *range(8)]


def test_a_region_starts_from_the_whole_volume_and_another_from_it(wide, whole, tmp_path):
    options = {"iterations": 1, "initial": wide.with_name("whole.h5"), "approximate_region": True}
    volume, _ = solve(wide, first := tmp_path / "v.h5", region="60:180,50:170", **options)
    assert distance(volume, whole[:, 50:170, 60:180]) < 0.03
    volume, _ = solve(wide, tmp_path / "w.h5", iterations=1, initial=first, **ROUGH)
    assert distance(volume, whole[PART]) < 0.05


def test_a_region_is_that_part_of_the_whole_volume(wide, tmp_path):
    whole, _ = solve(wide, tmp_path / "whole.h5", iterations=8, no_cache=True)
    volume, _ = solve(wide, tmp_path / "v.h5", region=REGION, iterations=8, no_cache=True)
    assert np.array_equal(volume, whole[PART])


def test_a_job_that_began_as_an_approximation_resumes_and_says_so(
    wide, short, tmp_path, monkeypatch
):
    """Up to 0.4.0 a request had no `may_zoom`, and every region was approximated."""
    hooks.use(monkeypatch, tmp_path, "shared")
    with open(tmp_path / "sitecustomize.py", "a") as file:
        file.write(STOP_ONCE.format(mark=str(tmp_path / "stopped")))
    options = SHORT | {"approximate_region": False, "save_every": 2}
    with monkeypatch.context() as patch, pytest.raises(nearhit.NearhitError, match="test stopped"):
        patch.setattr(make_job, "Request", lambda *some, may_zoom, **more: Request(*some, **more))
        solve(wide, tmp_path / "v.h5", **options)
    registry = Cluster.open(tmp_path / "v.h5.work").registry
    [ledger] = (Ledger(registry, job) for job in list_jobs(registry))
    earlier = msgspec.json.decode(ledger.spec()) | {"format": 3, "release": "0.4.0"}
    ledger.store_spec(msgspec.json.encode(earlier))
    volume, report = solve(wide, tmp_path / "v.h5", **options)
    assert report.resumed_from == [4] and np.array_equal(volume, short)
    assert "approximated the region unasked" in "".join(report.notices)


def test_an_initial_volume_of_another_sample_does_no_harm(wide, whole, tmp_path):
    simulate(scan := tmp_path / "scan.h5", **SCAN | {"phantom": "particles", "attenuation": 0.2})
    expected, _ = solve(scan, tmp_path / "cold.h5", iterations=20)
    start = wide.with_name("whole.h5")
    warm, report = solve(scan, tmp_path / "v.h5", iterations=20, initial=start)
    assert report.initial_dropped and distance(warm, expected) < 1e-5


def test_a_standing_cluster_keeps_a_region_in_parts(wide, short, tmp_path):
    with local.private(tmp_path / "cluster", 2):
        options = SHORT | {"cluster": tmp_path / "cluster", "out_on_nodes": True, "slices": 16}
        options["beam"] = "steady"
        report = nearhit.reconstruct(wide, lamino_angle=TILT, out=tmp_path / "v.h5", **options)
        paths = [name.partition(":")[2] for name in report.volumes]
        assert np.array_equal(np.concatenate([*map(read, paths)], axis=1), short)
        with open_volume(paths[1]) as part:
            assert part.parameters["first_y"] + part.shape[1] == 118


def test_a_region_follows_the_options_for_the_instrument(tmp_path):
    faults = {"jitter": 1.5, "detector_blur": 0.8, "sample_width": 0.7, "height": 84}
    simulator = simulate(scan := tmp_path / "scan.h5", **SCAN | faults | {"axis": 130.3})
    np.savetxt(shifts := tmp_path / "shifts.txt", simulator.shifts)
    options = {"shifts_file": shifts, "detector_blur": 0.8, "ray_weights": "counts"}
    options |= {"remove_stripe_method": "ti", "iterations": 20}
    whole, _ = solve(scan, tmp_path / "whole.h5", **options)
    volume, report = solve(scan, tmp_path / "v.h5", **ROUGH, **options)
    assert report.parameters["coarse_voxel"] and distance(volume, whole[PART]) < 0.05


def test_an_untilted_region_is_free_of_the_exteriors_streaks(tmp_path):
    fields = {"phantom": "particles", "slices": 8, "tilt": 0, "sample_width": 1.8}
    simulate(scan := tmp_path / "scan.h5", size=256, **fields)
    given = {"lamino_angle": 0, "slices": 8, "sample_width": 460}
    whole, _ = solve(scan, tmp_path / "whole.h5", **given)
    volume, report = solve(scan, tmp_path / "v.h5", **given, **ROUGH)
    assert report.parameters["coarse_voxel"] == 1 and distance(volume, whole[PART]) < 0.05


@pytest.mark.parametrize(
    ("changes", "words"),
    [
        ({"views": 300}, "few views"),
        ({"views": 400, "tilt_degrees": 0}, "few views"),
        ({"arc": 140, "tilt_degrees": 0}, "few views"),
        ({"tilt_degrees": -5}, "under 8°"),
        ({"axis": 100, "offset_scan": True}, "offset scan"),
        ({"slices": 1}, "little longer"),
    ],
)
def test_where_a_coarse_exterior_would_mislead_the_whole_is_solved(changes, words):
    def geometry(views=1024, arc=360, **fields):
        usual = {"tilt_degrees": 20, "height": 600, "width": 1024, "slices": 256}
        return make_geometry(np.radians(np.arange(views) * arc / views), **usual | fields)

    region = Region(0, 256, 0, 256)
    assert plan_zoom(geometry(), region) and not plan_zoom(geometry(**changes), region)
    assert words in why_whole(geometry(**changes), region)


def test_a_region_keeps_its_place_in_a_binned_scan_with_an_off_centre_slab(tmp_path):
    fields = {"phantom": "particles", "size": 534, "slices": 20, "angles": 120, "axis": 270.4}
    simulate(scan := tmp_path / "scan.h5", tilt=-30, sample_width=0.5, height=183, **fields)
    options = {"lamino_angle": -30, "binning": 1, "slices": 24, "iterations": 30}
    options |= {"lamino_start_row": 90, "lamino_end_row": 138}
    whole, _ = solve(scan, tmp_path / "whole.h5", **options)
    volume, report = solve(scan, tmp_path / "v.h5", **ROUGH, **options)
    assert report.parameters["coarse_voxel"] and report.parameters["z_offset"] > 2
    assert distance(volume, whole[PART]) < 0.05


@pytest.mark.parametrize("options", [{"reconstruction_type": "fbp"}, {"no_cache": True}])
def test_a_backprojection_and_a_small_scan_are_cropped_exactly(scan, tmp_path, options):
    whole, _ = solve(scan, tmp_path / "whole.h5", **options)
    volume, report = solve(scan, tmp_path / "v.tiff", region="3:20, 41:64", **options)
    assert np.array_equal(volume, whole[:, 41:, 3:20]) and not report.parameters["coarse_voxel"]


@pytest.mark.parametrize(
    ("options", "words"),
    [
        ({"region": "8:8,0:4"}, "two rising ranges"),
        ({"region": "-1:8,0:4"}, "two rising ranges"),
        ({"region": ""}, "two rising ranges"),
        ({"region": "0:65,0:4"}, "within 0:64"),
        ({"region": "0:8,0:33", "binning": 1, "slices": 8, "rotation_axis": 32}, "within 0:32"),
    ],
)
def test_a_region_that_is_none_is_refused(scan, tmp_path, options, words):
    with pytest.raises(nearhit.NearhitError, match=words):
        solve(scan, tmp_path / "v.h5", **options)


def test_a_region_that_does_not_fit_is_told_of_the_approximation(wide, tmp_path):
    with pytest.raises(nearhit.NearhitError, match="--approximate-region needs far less"):
        solve(wide, tmp_path / "v.h5", region=REGION, nodes=1, memory="200M")


def test_the_plan_of_a_region_is_a_small_part_of_the_whole_one():
    words = "plan", "--shape", 1500, 1200, 2560, "--lamino-angle", 20, "--slices", 600, "--json"
    whole, part = (
        json.loads(subprocess.check_output(command(*words, "--nodes", 2, *more)))
        for more in ([], ["--approximate-region", "--region", "0:640,700:1340"])
    )
    assert 16 * part["output"] == whole["output"] and part["grid"] == [600, 960, 960]
    assert 4 * part["memory"] < whole["memory"]
