"""`--reconstruction-type fbp` gives true values."""

import subprocess

import h5py
import numpy as np
import pytest
from scipy.ndimage import gaussian_filter

import nearhit
from nearhit.cluster.launch import local
from nearhit.lamino.geometry import make_geometry
from nearhit.recon.job.memory import MemoryNeeds
from tests.recon.jobs import TILT, command, distance, read, simulate

WIDE = {"sample_width": 1.6}


def fbp(scan, out, **options):
    options = {"lamino_angle": TILT, "slices": 16, "nodes": 2, "beam": "steady"} | options
    return read(nearhit.reconstruct(scan, out=out, reconstruction_type="fbp", **options).volumes[0])


def measurable(truth, tilt):
    """The volume without its missing cone, under the filter's cosine window."""
    shape = [4 * len(truth) + 64, *(2 * n for n in truth.shape[1:])]
    kz, ky, kx = np.meshgrid(*map(np.fft.fftfreq, shape), indexing="ij", sparse=True)
    seen = np.hypot(ky, kx) >= np.abs(kz * np.tan(np.radians(tilt)))
    window = np.cos(np.pi * np.hypot(ky, kx))
    kept = np.fft.ifftn(np.fft.fftn(truth, shape, (0, 1, 2)) * seen * window).real
    return kept[tuple(map(slice, truth.shape))]


def middle(volume):
    """Smoothed, since the methods differ in sharpness."""
    part = slice(volume.shape[1] // 2 - 30, volume.shape[1] // 2 + 30)
    return gaussian_filter(volume, 1.5)[:, part, part]


def simulated(folder, fields):
    simulator = simulate(folder / "scan.h5", size=96, slices=16, angles=200, dose=1e8, **fields)
    return simulator, {"lamino_angle": simulator.simulation.tilt, "rotation_axis": simulator.axis}


@pytest.mark.parametrize(
    "fields",
    [{"arc": 180}, {"arc": 270, "axis": 48.6}, {"axis": 26.0, "sample_width": 1.3}, WIDE],
    ids=str,
)
def test_untilted_it_has_the_values_of_the_iterative_volume(tmp_path, fields):
    _, options = simulated(tmp_path, fields | {"tilt": 0})
    options["sample_width"] = 96 * fields.get("sample_width", 1)
    scan, solved = tmp_path / "scan.h5", tmp_path / "solved.h5"
    nearhit.reconstruct(
        scan, out=solved, slices=16, no_cache=True, nodes=1, beam="steady", **options
    )
    assert distance(middle(fbp(scan, tmp_path / "v.h5", **options)), middle(read(solved))) < 0.02


@pytest.mark.parametrize(
    "fields",
    [{}, {"tilt": -35, "axis": 48.6}, {"axis": 26.0, "sample_width": 1.3}, WIDE],
    ids=str,
)
def test_tilted_it_is_the_sample_without_its_missing_cone(tmp_path, fields):
    simulator, options = simulated(tmp_path, fields)
    volume = middle(fbp(tmp_path / "scan.h5", tmp_path / "v.h5", **options))
    truth = middle(measurable(simulator.truth(), options["lamino_angle"]))
    assert np.polyfit(truth.ravel(), volume.ravel(), 1)[0] == pytest.approx(1, abs=0.03)
    if "sample_width" not in fields:  # the truth holds only the middle of a wider sample
        volume, truth = (each - each.mean((1, 2), keepdims=True) for each in (volume, truth))
        assert distance(volume, truth) < 0.03


def test_a_faint_sheet_needs_no_thickness(tmp_path):
    scan = tmp_path / "scan.h5"
    simulator = simulate(scan, phantom="tissue", size=128, slices=32, sample_width=2)
    with pytest.raises(nearhit.NearhitError, match="show its thickness"):
        nearhit.reconstruct(scan, out=tmp_path / "solved.h5", lamino_angle=TILT, nodes=1)
    volume = fbp(scan, tmp_path / "v.h5", slices=None)
    assert volume.any((1, 2)).all()
    volume = middle(volume[len(volume) // 2 - 16 :][:32])
    truth = middle(measurable(simulator.truth(), TILT))
    # The truth holds only the sheet's middle, so its slow changes are no reference.
    volume, truth = (each - gaussian_filter(each, (0, 4, 4)) for each in (volume, truth))
    assert np.polyfit(truth.ravel(), volume.ravel(), 1)[0] == pytest.approx(1, abs=0.03)


@pytest.mark.parametrize("fields", [{}, WIDE, WIDE | {"tilt": -35, "axis": 26.0}], ids=str)
def test_chosen_slices_are_those_of_the_whole_depth(tmp_path, fields):
    _, options = simulated(tmp_path, fields)
    options["beam"] = "steady"
    whole = fbp(tmp_path / "scan.h5", tmp_path / "whole.h5", slices=None, **options)
    first = len(whole) // 2 + 2
    options |= {"lamino_start_row": first, "lamino_end_row": first + 3, "out": tmp_path / "v.h5"}
    report = nearhit.reconstruct(tmp_path / "scan.h5", reconstruction_type="fbp", **options)
    assert np.ptp(report.parameters["solved_slices"]) == 3
    assert distance(read(tmp_path / "v.h5"), whole[first : first + 3]) < 0.02


def test_the_measured_tooth_agrees_with_algotom(outside_data, tmp_path):
    reconstruction = pytest.importorskip("algotom.rec.reconstruction")
    with h5py.File(outside_data / "tooth.h5") as file:
        data, flats, darks, theta = (
            file["exchange"][name][...] for name in ("data", "data_white", "data_dark", "theta")
        )
    sinogram = ((data - darks.mean(0)) / (flats.mean(0) - darks.mean(0)))[:, 0]
    # On several threads algotom loses some of its additions, and a different few each time.
    pytest.importorskip("numba").set_num_threads(1)
    theirs = reconstruction.fbp_reconstruction(sinogram, 295.6, np.radians(theta), gpu=False)
    options = {"lamino_angle": 0, "slices": None, "rotation_axis": 295.6}
    ours = fbp(outside_data / "tooth.h5", tmp_path / "v.h5", **options)[0, 23:-23, 23:-23]
    ours, theirs = (gaussian_filter(each, 2)[130:510, 130:510] for each in (ours, theirs))
    assert ours.sum() == pytest.approx(theirs.sum(), rel=0.01)
    assert distance(ours, theirs) < 0.05


def test_the_command_gives_one_volume_alone_and_on_a_cluster(scan, tmp_path):
    alone = fbp(scan, tmp_path / "alone.h5", nodes=1)
    words = ["--lamino-angle", TILT, "--slices", 16, "--reconstruction-type", "fbp"]
    words += ["--out", tmp_path / "v.h5", "--report", tmp_path / "run.json"]
    with local.private(tmp_path / "cluster", 3) as cluster:
        line = command("recon", scan, *words, "--cluster", cluster.spec)
        said = subprocess.check_output(line, text=True)
    assert "filtered backprojection on 3 nodes" in said
    assert distance(read(tmp_path / "v.h5"), alone) < 1e-4
    subprocess.check_call(command("report", tmp_path / "run.json"))
    assert "Backprojecting the data" in (tmp_path / "run.html").read_text()


def test_a_sweep_is_refused(scan, tmp_path):
    with pytest.raises(nearhit.NearhitError, match="has no TV"):
        fbp(scan, tmp_path / "v.h5", tv_weight=[1, 2])


def test_three_quarters_of_a_slightly_tilted_turn_give_the_whole_turns_volume(tmp_path):
    _, options = simulated(tmp_path, {"tilt": 0.2})
    part, whole = (
        fbp(tmp_path / "scan.h5", tmp_path / f"{end}.h5", end_proj=end, **options)[2:-2]
        for end in (150, 200)
    )
    assert distance(middle(part), middle(whole)) < 0.02


def test_a_backprojection_that_is_offloaded_gives_the_same_volume(tmp_path):
    simulate(scan := tmp_path / "scan.h5", size=256, angles=64)
    job = {"lamino_angle": TILT, "reconstruction_type": "fbp", "nodes": 1, "no_checks": True}
    job |= {"rotation_axis": 128, "slices": 128}
    roomy = nearhit.reconstruct(scan, out=tmp_path / "roomy.h5", **job)
    tight = nearhit.reconstruct(scan, out=tmp_path / "tight.h5", memory="230M", **job)
    assert np.array_equal(read(tight.volumes[0]), read(roomy.volumes[0]))


@pytest.mark.parametrize("nodes", [1, 3])
def test_a_backprojection_has_a_budget_under_any_limit_from_its_least(nodes):
    geometry = make_geometry(np.arange(256) * np.pi / 128, TILT, 150, 256)
    needs = MemoryNeeds.of(geometry, nodes, 4, solves=0)
    limits = np.linspace(needs.least_memory, needs.useful_memory, 60, dtype=int).tolist()
    assert {bool(needs.budget(limit, "").window) for limit in limits} == {False, True}
