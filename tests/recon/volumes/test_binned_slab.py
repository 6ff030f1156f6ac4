"""`--lamino-start-row` and `--lamino-end-row` choose the same part of the sample at any binning."""

import h5py
import numpy as np
import pytest

import nearhit
from tests.scans.making import bead_scan


@pytest.mark.parametrize("height, tilt, z", [(47, 20, 3), (54, 30, -6), (44, 20, 8)])
def test_a_bead_lies_in_the_slices_that_hold_it_unbinned(tmp_path, height, tilt, z):
    path = bead_scan(tmp_path / "scan.h5", 32, tilt, (0, 0, z), height)

    def peaks(name, **options):
        nearhit.reconstruct(
            path, lamino_angle=tilt, out=tmp_path / name, reconstruction_type="fbp", nodes=1,
            normalised="attenuation", rotation_axis=32, rotation_axis_roll=0, no_checks=True,
            **options,
        )  # fmt: skip
        with h5py.File(tmp_path / name) as file:
            return file["exchange/data"][()].max(axis=(1, 2))

    row = int(peaks("whole.h5", slices="all").argmax())
    chosen = peaks("chosen.h5", binning=2, lamino_start_row=row, lamino_end_row=row + 1)
    np.testing.assert_allclose(
        chosen, [peaks("binned.h5", binning=2, slices="all").max()], rtol=0.1
    )
