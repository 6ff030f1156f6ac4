"""The kernels that are made during the examination serve only the grid that they were made for."""

import numpy as np
import pytest

import nearhit
from nearhit.cache.remote.fetch import SOCKETS_ONLY_VARIABLE
from tests.recon.jobs import TILT, read, simulate


@pytest.mark.parametrize("axis, width, are_kept", [(34.5, None, True), (18.0, 1.2, False)])
def test_a_found_axis_gives_the_volume_of_a_job_that_examines_nothing(
    tmp_path, monkeypatch, axis, width, are_kept
):
    monkeypatch.setenv(SOCKETS_ONLY_VARIABLE, "1")
    simulate(scan := tmp_path / "scan.h5", axis=axis, angles=128, sample_width=width)
    options = {"lamino_angle": TILT, "slices": 16, "iterations": 3, "cache": "off", "nodes": 2}
    found = nearhit.reconstruct(scan, out=tmp_path / "found.h5", **options)
    told = {"rotation_axis": found.parameters["rotation_axis"], "rotation_axis_roll": 0}
    plain = nearhit.reconstruct(scan, out=tmp_path / "told.h5", no_checks=True, **told, **options)
    np.testing.assert_allclose(read(found.volumes[0]), read(plain.volumes[0]), atol=1e-6)
    assert "kernels" in plain.phases and ("kernels" not in found.phases) == are_kept
