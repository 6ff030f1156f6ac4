"""Gaps that are no whole lines, or a small part of the frame, are filled or stop the job too."""

import h5py
import numpy as np
import pytest

from nearhit import NearhitError
from tests.recon.gapped_scans import OPTIONS, SAMPLE, scan_with
from tests.recon.known_geometries import TURN, error, solve, write


def test_a_block_that_other_views_make_up_for_is_filled(tmp_path):
    clean = solve(scan := scan_with(tmp_path / "s.h5", np.s_[:0]), name="right.h5", **OPTIONS)
    with h5py.File(scan, "a") as file:
        file["exchange/data"][:, 14:28, 38:48] = 0
    assert error(solve(scan, **OPTIONS), SAMPLE) < 1.3 * error(clean, SAMPLE)


@pytest.mark.parametrize("tilt, rows", [(0, np.s_[6:14]), (25, np.s_[16:28])])
def test_a_block_over_the_axis_stops(tmp_path, tilt, rows):
    scan = scan_with(tmp_path / "s.h5", np.s_[:, rows, 22:42], tilt)
    with pytest.raises(NearhitError, match=r"rows .* detector gap"):
        solve(scan, tilt, **OPTIONS)


@pytest.mark.parametrize("rows, hides", [(np.s_[109:111], True), (np.s_[20:22], False)])
def test_two_rows_of_a_tall_detector_stop_if_they_cross_the_sample(tmp_path, rows, hides):
    scan = write(tmp_path / "s.h5", SAMPLE, 0, 220, 64, 32, degrees=TURN)
    with h5py.File(scan, "a") as file:
        file["exchange/data"][:, rows] = np.nan
    if hides:
        with pytest.raises(NearhitError, match=r"rows 109 to 110 .* detector gap"):
            solve(scan, 0, **OPTIONS)
    else:
        assert error(solve(scan, 0, **OPTIONS), SAMPLE) < 0.2


def test_a_block_of_one_view_is_no_gap(tmp_path):
    scan = scan_with(tmp_path / "s.h5", np.s_[0, 16:28, 22:42])
    assert error(solve(scan, **OPTIONS), SAMPLE) < 0.2
