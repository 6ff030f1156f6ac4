"""The command measures the tilt that a stop names again."""

import re

import pytest

from benchmarks.geometry_checks import make, right_geometry
from tests.recon.known_geometries import stop_of


def test_the_tilt_that_is_named_for_a_noisy_foil_is_close(tmp_path):
    scan = make(130033)
    scan.write(path := tmp_path / "scan.h5")
    slices, _ = right_geometry(scan).slab
    message = stop_of(path, scan.tilt + 3, slices=slices, rotation_axis=scan.axis)
    named = re.search(r"--lamino-angle (\S+)\. ", message)
    assert float(named[1]) == pytest.approx(scan.tilt, abs=0.3)
