"""A given axis passes if the scan shows none, but not in silence."""

import pytest

from nearhit.lamino.simulation import projector
from tests.recon.known_geometries import balls, solve, write


@pytest.mark.parametrize("is_plain", [True, False])
def test_a_given_axis_that_the_scan_cannot_check_is_labelled(tmp_path, is_plain):
    sheet = projector.shapes(projector.Kind.CYLINDER, [0, 0, 0], [400, 400, 8], 0.01)
    scan = write(tmp_path / "scan.h5", sheet if is_plain else balls(), axis=48)
    report = solve(scan, rotation_axis=48, slices="all", iterations=2)
    assert report.parameters.get("rotation_axis_unchecked", False) == is_plain
    assert any("--rotation-axis was not checked" in each for each in report.notices) == is_plain
