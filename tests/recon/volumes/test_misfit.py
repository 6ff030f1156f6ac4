"""The reported misfit concerns the rows that were solved."""

import h5py
import numpy as np
import pytest

from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.simulation import projector
from nearhit.lamino.solver.misfit import Probe
from nearhit.lamino.solver.view_lines import ViewLines
from tests.recon.known_geometries import TURN, balls, solve, write


@pytest.mark.parametrize("rows", [(28, 36), (3, 4)])
def test_a_few_untilted_slices_have_the_misfit_of_their_rows(tmp_path, rows):
    rod = projector.shapes(projector.Kind.CYLINDER, [3, 0, 0], [30, 30, 99], 0.01)
    scan = write(tmp_path / "scan.h5", np.r_[rod, balls()], tilt=0, height=64)
    common = {"tilt": 0, "rotation_axis": 48, "overwrite": True, "no_checks": True}
    slab = solve(scan, lamino_start_row=rows[0], lamino_end_row=rows[1], **common)
    cut = solve(scan, start_row=rows[0], end_row=rows[1], **common)
    assert slab.misfit == pytest.approx(cut.misfit, rel=0.25)  # the TV weights differ


def test_pixels_that_were_kept_from_all_rows_are_not_taken_for_the_solved_ones():
    whole, part = (Probe(make_geometry(np.arange(9), 0, 80, 48, slices=n)) for n in (80, 40))
    samples = np.ones((9, 2, 32, 32), np.float32)
    np.testing.assert_array_equal(whole.from_bytes(samples.tobytes()), samples)
    np.testing.assert_array_equal(part.from_bytes(part.to_bytes(samples)), samples)
    assert part.from_bytes(samples.tobytes()) is None


@pytest.mark.parametrize("tilt", [0, 25])
def test_each_view_has_the_residual_of_its_noise_unless_it_has_moved(tmp_path, tilt):
    scan = write(tmp_path / "scan.h5", balls(count=8), tilt)
    with h5py.File(scan, "r+") as file:
        frames = file["exchange/data"]
        frames[...] += np.random.default_rng(2).normal(0, 0.02, frames.shape)
        frames[77] = np.roll(frames[77], 4, axis=1)
    options = {"slices": 24} if tilt else {}
    report = solve(scan, tilt, rotation_axis=48, no_checks=True, **options)
    angles, residuals = np.transpose(report.residuals)
    np.testing.assert_allclose(angles, TURN)
    assert np.median(residuals) == pytest.approx(np.hypot(0.02, 0.007), rel=0.1)
    assert residuals[77] > 1.2 * np.delete(residuals, 77).max()


@pytest.mark.parametrize("middle", [0, 9])
def test_the_residual_of_a_wide_sample_leaves_out_the_rows_that_were_filled_in(tmp_path, middle):
    scan = write(tmp_path / "scan.h5", balls(reach=130, middle=middle, count=900))
    with h5py.File(scan, "r+") as file:
        frames = file["exchange/data"]
        frames[...] += np.random.default_rng(2).normal(0, 0.03, frames.shape)
        frames[77] = np.roll(frames[77], 2, axis=1)
    slab = {"slices": 20, "lamino_start_row": 21 + middle, "lamino_end_row": 41 + middle}
    report = solve(scan, rotation_axis=48, no_checks=True, **slab)
    _, residuals = np.transpose(report.residuals)
    assert np.median(residuals) == pytest.approx(np.hypot(0.03, 0.007), rel=0.15)
    assert residuals[77] > 2 * np.delete(residuals, 77).max()


@pytest.mark.parametrize("views", [1, 3000, 20_000])
def test_the_lines_of_any_number_of_views_fit_in_the_registry(views):
    lines = ViewLines(make_geometry(np.arange(views), 20, 40, 64, slices=8))
    values = np.zeros(lines.shape, np.complex64)
    assert len(kept := lines.to_bytes(values)) < 600_000
    assert lines.residuals(kept, values) == [0.0] * views * (views <= 16_384)
    assert lines.residuals(b"", values) == []
