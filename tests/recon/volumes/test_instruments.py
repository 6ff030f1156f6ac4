"""Whole jobs on scans from a shaky stage, with fringes, behind a scintillator and through metal."""

import h5py
import numpy as np
import pytest
import tifffile

import nearhit
from nearhit.cli.html.page import render
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.simulation.scan_file import write_scan
from nearhit.recon.command.new_job import Laps, NewJob
from nearhit.recon.job.options import Options
from nearhit.recon.job.scan_stamp import ScanStamp
from nearhit.scans import open_scan
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.source import ScanSource
from tests.recon.jobs import distance, read

BOARD = {"phantom": "board", "size": 96, "slices": 20, "angles": 120, "sample_width": 0.8}


def simulate(path, **fields):
    simulator = Simulator(Simulation(**BOARD | fields))
    write_scan(simulator, path)
    np.savetxt(path.with_suffix(".txt"), simulator.shifts)
    return path, simulator.truth()


def solve(scan, **options):
    out = scan.with_name("volume.h5")
    usual = {"slices": 20, "iterations": 30, "overwrite": True, "nodes": 1}
    report = nearhit.reconstruct(scan, lamino_angle=20, out=out, **usual | options)
    return read(out), report


def error(scan, truth, **options):
    return distance(solve(scan, **options)[0], truth)


@pytest.fixture(scope="module")
def stages(tmp_path_factory):
    folder = tmp_path_factory.mktemp("stages")
    return simulate(folder / "steady.h5")[0], *simulate(folder / "shaky.h5", jitter=1.5)


def test_given_and_found_shifts_give_a_steady_stages_volume(stages):
    steady, shaky, truth = stages
    best = error(steady, truth)
    assert error(shaky, truth, shifts_file=shaky.with_suffix(".txt")) < 1.05 * best
    aligned, report = solve(shaky, align=True, nodes=3)
    assert distance(aligned, truth) < 1.1 * best
    assert "The stage" in render(report, shaky.parent)
    again, _ = solve(shaky, shifts_file=shaky.with_name("volume.shifts.txt"))
    assert distance(again, aligned) < 0.01
    assert solve(shaky, align=True, reconstruction_type="fbp")[1].shifts == report.shifts


def test_a_run_names_align_if_its_views_disagree_by_half_a_pixel(stages, tmp_path):
    shaky, _ = simulate(tmp_path / "scan.h5", jitter=0.5)
    said = ["--align" in " ".join(solve(scan)[1].notices) for scan in (stages[0], shaky)]
    assert said == [False, True]


def test_a_binned_backprojection_and_a_trial_take_unbinned_shifts(stages, tmp_path):
    steady, shaky, _ = stages
    given = {"shifts_file": shaky.with_suffix(".txt")}
    direct = {"reconstruction_type": "fbp", "binning": 1, "slices": 10}
    assert error(shaky, solve(steady, **direct)[0], **direct, **given) < 0.06

    def tried(scan, **options):
        options |= {"lamino_angle": 20, "out": tmp_path / scan.name, "center_search_width": 2}
        found = nearhit.find_geometry(scan, "try", **options)
        assert found.suggestion == 48
        return tifffile.imread(f"{found.folder}/{found.trials[len(found.trials) // 2].file}")

    assert distance(tried(shaky, **given), tried(steady)) < 0.06


def test_gaps_stay_on_the_detector_while_the_views_move(tmp_path):
    scan, truth = simulate(tmp_path / "scan.h5", size=144, jitter=2.0)
    options = {"shifts_file": scan.with_suffix(".txt"), "rotation_axis": 72, "nodes": 2}
    clean = error(scan, truth, **options)
    with h5py.File(scan, "a") as file:
        for name in ("data", "data_white", "data_dark"):
            file["exchange"][name][:, :, 46:54] = 0
    assert error(scan, truth, **options) < 1.2 * clean


def test_paganins_filter_gives_the_density_from_what_the_file_declares(tmp_path):
    fringes = {"attenuation": 0.02, "propagation_distance": 50.0, "delta_beta": 300.0}
    scan, truth = simulate(tmp_path / "scan.h5", **fringes)
    volume, report = solve(scan, retrieve_phase_method="paganin", retrieve_phase_delta_beta=300)
    assert distance(volume, truth) < 0.4 and not report.repaired_pixels
    assert volume.sum() == pytest.approx(truth.sum(), rel=0.1)


def test_a_known_blur_is_undone(tmp_path):
    scan, truth = simulate(tmp_path / "scan.h5", detector_blur=1.0)
    assert error(scan, truth, detector_blur=1) < 0.75 * error(scan, truth)
    direct = {"reconstruction_type": "fbp"}
    sharp, _ = solve(simulate(tmp_path / "sharp.h5")[0], **direct)
    assert error(scan, sharp, detector_blur=1, **direct) < 0.5 * error(scan, sharp, **direct)


def test_ray_weights_clear_the_streaks_below_solder(tmp_path):
    scan, truth = simulate(tmp_path / "scan.h5", phantom="solder", attenuation=1.6, dose=3000.0)
    plain, weighed = (
        distance(solve(scan, ray_weights=weights, nodes=2)[0][:10], truth[:10])
        for weights in ("none", "counts")
    )
    assert weighed < 0.75 * plain


@pytest.mark.parametrize("weights", ["counts", "none"])
def test_the_rim_of_a_shadow_without_photons_stays_dark(tmp_path, weights):
    scan = simulate(tmp_path / "scan.h5", size=32)[0]
    with h5py.File(scan, "a") as file:
        file["exchange/data"][0, 6:12, 10:16] = file["exchange/data"][0, :, 22] = 0
        file["exchange/data"][0, 11, 12] = file["exchange/data_dark"][:, 11, 12].max() + 1
    options = Options(lamino_angle=20, out="v.h5", no_checks=True, ray_weights=weights)
    with open_scan(ScanSource(str(scan))) as opened:
        source = NewJob(opened, ScanStamp(opened), options, Laps(0)).spec_for([]).source
        view = Preparer(source, opened.references()).view(opened, 0)
    assert np.abs(view[:, 22] - view[:, 21]).mean() < 0.1  # a line that dropped out is filled
    assert (view[6:12, 10:16] == view.max()).all()


@pytest.mark.parametrize(
    ("options", "words"),
    [
        ({"detector_blur": -1}, "--detector-blur must be"),
        ({"ray_weights": "counts", "reconstruction_type": "fbp"}, "leave out --ray-weights"),
        ({"retrieve_phase_method": "paganin"}, "--retrieve-phase-delta-beta"),
    ],
)
def test_options_that_cannot_be_honoured_are_refused(stages, options, words):
    with pytest.raises(nearhit.NearhitError, match=words):
        solve(stages[0], **options)


def test_found_shifts_never_replace_a_users_own_file(tmp_path):
    (tmp_path / "volume.shifts.txt").write_text("0 0\n")
    with pytest.raises(nearhit.NearhitError, match="never replaced"):
        solve(simulate(tmp_path / "scan.h5", size=32)[0], align=True)
