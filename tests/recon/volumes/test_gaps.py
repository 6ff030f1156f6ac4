"""Wide detector gaps are filled from other views, or stop the job."""

import h5py
import numpy as np
import pytest

from nearhit import NearhitError
from tests.recon.gapped_scans import OPTIONS, SAMPLE, scan_with
from tests.recon.known_geometries import TURN, balls, error, solve, write


def test_gaps_that_other_views_make_up_for_are_filled(tmp_path):
    clean = solve(scan_with(tmp_path / "clean.h5", np.s_[:0]), name="right.h5", **OPTIONS)
    scan = scan_with(tmp_path / "gaps.h5", np.s_[:, :, 42:48])
    with h5py.File(scan, "a") as file:
        file["exchange/data"][:, 25:27] = np.nan
    assert error(solve(scan, **OPTIONS), SAMPLE) < 1.3 * error(clean, SAMPLE)


@pytest.mark.parametrize(
    ("gap", "tilt", "degrees", "words"),
    [
        (np.s_[:, 9:12], 0, TURN, "rows 9 to 11"),
        (np.s_[:, 20:27], 25, TURN, "rows 20 to 26"),
        (np.s_[:, :, 38:46], 0, TURN / 2, "columns 38 to 45"),
    ],
)
def test_gaps_that_hide_the_sample_from_every_view_stop(tmp_path, gap, tilt, degrees, words):
    with pytest.raises(NearhitError, match=f"{words} .* detector gap"):
        solve(scan_with(tmp_path / "gaps.h5", gap, tilt, degrees), tilt, **OPTIONS)


@pytest.mark.parametrize("gap", [np.s_[:, :, 50:62], np.s_[:, 30:35]], ids=["columns", "rows"])
def test_the_gaps_of_a_finer_detector_are_filled_with_detail(tmp_path, gap):
    sample, degrees = balls(70, count=90), np.arange(160) * 2.25
    scan = write(tmp_path / "scan.h5", sample, 25, 80, 160, 80, degrees=degrees)
    options = {"rotation_axis": 80, "slices": 20}
    clean = error(solve(scan, name="clean.h5", **options), sample)
    with h5py.File(scan, "a") as file:
        file["exchange/data"][gap] = np.nan
    assert error(solve(scan, **options), sample) < 1.2 * clean
