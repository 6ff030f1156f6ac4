"""A light, untilted body of three detector widths, with dense grains that leave the view."""

import numpy as np
import pytest

import nearhit
from nearhit.lamino.simulation.projector import Kind, project, shapes

GRAINS = [
    [-73.784, 7.433, 0.443],
    [-63.413, -3.595, -1.918],
    [55.462, -40.412, -1.73],
    [15.097, -56.351, -0.875],
    [-65.542, -4.592, -1.655],
    [12.6, -7.535, -0.093],
    [-8.141, -16.492, 0.249],
    [-73.879, 4.197, -0.378],
    [-37.192, 1.653, -1.233],
    [53.146, -50.259, -0.832],
    [-22.149, 18.047, -0.845],
    [-22.96, -7.29, -1.96],
    [27.334, -18.966, -0.811],
    [-1.785, -82.025, -1.116],
]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the body is taken to be far wider")
def test_crowded_grains_leave_a_wide_body_its_density():
    body = shapes(Kind.CYLINDER, [0, 0, -0.5], [99.21, 99.21, 4], 0.001)
    sample = np.r_[body, shapes(Kind.ELLIPSOID, GRAINS, 2.5, 0.10439)]
    degrees = np.linspace(0, 180, 91, endpoint=False)
    frames = project(sample, np.radians(degrees), 0.0, 12, 64, 32.0)
    frames += np.random.default_rng(0).normal(0, 0.003, frames.shape)
    volume = nearhit.solve(frames, nearhit.Geometry(degrees, 0, (12, 64), 8, 32.0), no_cache=True)
    assert np.median(volume[:, 12:52, 12:52]) == pytest.approx(0.001, rel=0.2)
