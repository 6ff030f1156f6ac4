"""From users' files to finished volumes, with the faults that they have met in other tools."""

import math

import h5py
import numpy as np
import pytest
import scipy.ndimage

import nearhit
from nearhit import NearhitError
from nearhit.cluster.launch import local
from nearhit.scans.volumes.writing import open_volume
from tests.recon.jobs import TILT, distance, simulate
from tests.recon.relayed import parts_of
from tests.scans.making import bead_scan, write_exchange, write_tiffs

BEAD_MASS = 4 * math.pi


@pytest.fixture(scope="module")
def solve(tmp_path_factory):
    with local.private(tmp_path_factory.mktemp("cluster"), 3, None, None) as cluster:

        def run(scan, out="volume.h5", **options):
            out = tmp_path_factory.mktemp("out") / out
            usual = {"lamino_angle": TILT, "slices": "all", "iterations": 30, "no_cache": True}
            options = usual | options
            report = nearhit.reconstruct(scan, out=out, cluster=cluster.spec, **options)
            with open_volume(out) as volume:
                return volume.read(), volume, report

        yield run


def centroid(volume):
    """The (X, Y, Z) of the brightest part, by the documented convention."""
    iz, iy, ix = scipy.ndimage.center_of_mass(np.maximum(volume - 0.2 * volume.max(), 0))
    nz, ny, nx = volume.shape
    return ix - nx // 2, (ny - 1 - iy) - ny // 2, iz - nz // 2


@pytest.mark.parametrize("tilt", [0, 20, -20, 45, -45])
def test_a_bead_is_where_it_was_at_any_tilt_with_a_fractional_axis(solve, tmp_path, tilt):
    scan = bead_scan(tmp_path / "bead.h5", 35.7, tilt, (9, -12, 3))
    options = {"rotation_axis": 35.7, "normalised": "attenuation", "iterations": 80}
    volume, _, _ = solve(scan, lamino_angle=tilt, **options)
    assert volume.shape == (2 * math.ceil(40 / math.cos(math.radians(tilt)) / 2), 64, 64)
    assert centroid(volume) == pytest.approx((9, -12, 3), abs=0.05)
    assert volume.sum() == pytest.approx(BEAD_MASS, rel=0.02)


@pytest.mark.parametrize("tilt, binning", [(0, 0), (-30, 1)])
def test_the_sharpest_axis_is_the_same_column_at_any_binning(solve, tmp_path, binning, tilt):
    scan = bead_scan(tmp_path / "bead.h5", 29.25, tilt, (-8, 6, 0))
    options = {"lamino_angle": tilt, "binning": binning, "normalised": "attenuation", "slices": 12}
    left, true, right = (
        np.square(solve(scan, rotation_axis=axis, iterations=15, **options)[0]).sum()
        for axis in (28.75, 29.25, 29.75)
    )
    assert true > max(left, right)
    assert left == pytest.approx(right, rel=0.01)


@pytest.mark.parametrize("tilt, binning", [(0, 1), (25, 0), (-25, 1)])
def test_a_slab_is_that_part_of_the_whole_volume(solve, tmp_path, tilt, binning):
    scan = bead_scan(tmp_path / "bead.h5", 32, tilt, (5, 4, 9))
    options = {"lamino_angle": tilt, "normalised": "attenuation", "binning": binning}
    whole, _, _ = solve(scan, **options)
    slab, _, _ = solve(scan, lamino_start_row=22, lamino_end_row=40, **options)
    part = whole[22 >> binning : 40 >> binning]
    assert centroid(slab) == pytest.approx(centroid(part), abs=0.05)
    assert distance(slab, part) < 0.1


@pytest.mark.parametrize(
    "options",
    [
        {"weighting": 0, "iterations": 80},
        {"tv_weight": 0},
        {"tv_weight": 4, "no_cache": False},
        {"allow_negative": True},
        {"end_proj": 45, "rotation_axis": "auto"},
        {"binning": 1, "allow_negative": True},  # a binned bead rings, and clipping that adds mass
        {"start_row": 10, "end_row": 31},
    ],
    ids=str,
)
def test_values_are_attenuation_per_pixel_under_any_options(solve, tmp_path, options):
    scan = bead_scan(tmp_path / "bead.h5", 32, TILT, (5, 4, 0))
    volume, _, _ = solve(scan, normalised="attenuation", slices=16, **options)
    pixels_in_a_pixel = 4 ** options.get("binning", 0)
    assert volume.sum() * pixels_in_a_pixel == pytest.approx(BEAD_MASS, rel=0.05)


@pytest.mark.parametrize("tilt", [20, -30])
def test_a_wide_sample_is_clean_in_the_centre(solve, tmp_path, tilt):
    truth = simulate(tmp_path / "wide.h5", sample_width=2.5, tilt=tilt, angles=128).truth()
    given = {"lamino_angle": tilt, "slices": 16, "iterations": 80, "beam": "steady"}
    volume, _, _ = solve(tmp_path / "wide.h5", **given)
    found, true = (each[:, 16:48, 16:48] for each in (volume, truth))
    found, true = (each - each.mean(axis=(1, 2), keepdims=True) for each in (found, true))
    assert np.corrcoef(found.ravel(), true.ravel())[0, 1] > 0.9


def test_bad_pixels_blank_no_slice_and_are_counted(solve, scan, tmp_path):
    made = parts_of(scan)
    for stack in (made.frames, made.flats, made.darks):
        stack[:, 18, 3] = 0
        stack[:, 20, 60] = 65_535
    made.frames[5, 19, 30], made.frames[9, 17, 33], made.frames[40, 19, 22] = 0, 30, 65_535
    volume, _, report = solve(write_exchange(tmp_path / "bad.h5", made), slices=16)
    assert report.repaired_pixels == 2 * 64 + 3
    assert distance(volume, solve(scan, slices=16)[0]) < 0.02


@pytest.mark.parametrize("method", ["none", "ti"])
def test_preparation_is_the_same_on_any_number_of_nodes(solve, tmp_path, method):
    simulate(tmp_path / "scan.h5", size=81, angles=50)
    made = parts_of(tmp_path / "scan.h5")
    made.frames.flat[::997] = 0
    scan = write_exchange(tmp_path / "bad.h5", made, compression="gzip")
    options = {"binning": 1, "start_row": 3, "start_proj": 2, "remove_stripe_method": method}
    (one, _, alone), (three, _, shared) = (solve(scan, nodes=n, **options) for n in (1, 3))
    assert (alone.nodes, shared.nodes) == (1, 3)
    assert distance(three, one) < 1e-4
    assert alone.repaired_pixels == shared.repaired_pixels > 0


def test_removing_stripes_removes_rings_from_unsorted_projections(solve, tmp_path):
    simulate(tmp_path / "scan.h5", size=128, slices=8, phantom="tissue")
    made = parts_of(tmp_path / "scan.h5")
    order = np.random.default_rng(0).permutation(128)
    made.frames, made.degrees = made.frames[order], made.degrees[order]
    made.frames[:, :, [40, 75, 91]] //= 2
    striped = write_exchange(tmp_path / "striped.h5", made)
    clean, ringed, cleaned = (
        solve(scan, slices=8, remove_stripe_method=method)[0]
        for scan, method in [(tmp_path / "scan.h5", "none"), (striped, "none"), (striped, "vo-all")]
    )
    assert distance(cleaned, clean) < distance(ringed, clean) / 3


@pytest.mark.parametrize("out, save_format", [("v.zarr", None), ("stack", "tiff")])
def test_tiff_frames_in_any_order_give_the_same_volume_in_any_format(
    solve, scan, tmp_path, out, save_format
):
    made, order = parts_of(scan), np.random.default_rng(0).permutation(64)
    write_tiffs(tmp_path, made.frames[order], "p_{}.tif")
    write_tiffs(tmp_path / "flats", made.flats, "{}.tif")
    write_tiffs(tmp_path / "darks", made.darks, "{}.tif")
    np.savetxt(tmp_path / "angles.csv", np.radians(made.degrees[order]), header="theta (rad)")
    voxels, volume, _ = solve(tmp_path, out, slices=16, save_format=save_format, pixel_size=0.7)
    assert distance(voxels, solve(scan, slices=16)[0]) < 0.02
    assert volume.pixel_size == 0.7
    assert (volume.parameters["lamino_angle"], volume.parameters["iterations"]) == (TILT, 30)


def test_diad_is_read_on_the_nodes(solve, outside_data):
    scan = outside_data / "k11_diad/k11-18014.nxs"
    options = {"lamino_angle": 0, "rotation_axis": 13, "iterations": 5, "sample_width": "unknown"}
    options["beam"] = "steady"
    # Its fringes are up to a quarter brighter than the open beam, and its noise is under 1%.
    with pytest.raises(nearhit.DoubtfulVolume, match="brighter than the open beam") as doubt:
        solve(scan, **options)
    signed, _, _ = solve(scan, **options, allow_negative=True)
    with open_volume(doubt.value.path) as doubtful:
        for volume in doubtful.read(), signed:
            assert volume.shape == (22, 26, 26)
            assert volume.mean() > 0


def virtual_without_source(scan, folder):
    with h5py.File(write_exchange(folder / "s.h5", parts_of(scan), without=["data"]), "a") as file:
        layout = h5py.VirtualLayout(parts_of(scan).frames.shape, "u2")
        layout[:] = h5py.VirtualSource("gone.h5", "data", layout.shape)
        file.create_virtual_dataset("exchange/data", layout)
    return folder / "s.h5", folder / "v.h5"


def mostly_blank(scan, folder):
    made = parts_of(scan)
    made.frames[20:] = 0
    return write_exchange(folder / "s.h5", made), folder / "v.h5"


@pytest.mark.parametrize(
    "paths, message",
    [
        (lambda scan, folder: (scan, folder / "missing/v.h5"), "missing"),
        (lambda scan, folder: (scan, folder), "folder"),
        (lambda scan, folder: (scan, scan), "would replace the input"),
        (virtual_without_source, r"gone\.h5, which is missing"),
        (mostly_blank, "projections 20 to 63 .* no beam"),
    ],
)
def test_faults_in_files_stop_the_job_before_it_iterates(scan, tmp_path, paths, message):
    source, out = paths(scan, tmp_path)
    before, seen = sorted(tmp_path.iterdir()), []
    with pytest.raises(NearhitError, match=message):
        nearhit.reconstruct(
            source,
            lamino_angle=TILT,
            slices=16,
            out=out,
            nodes=2,
            overwrite=True,
            progress=seen.append,
        )
    assert not any(progress.iteration for progress in seen)
    assert sorted(tmp_path.iterdir()) == before
