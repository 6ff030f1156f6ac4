"""The reported misfit concerns the rows that were solved."""

import numpy as np
import pytest

from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.simulation import projector
from nearhit.lamino.solver.misfit import Probe
from tests.recon.known_geometries import balls, solve, write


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
