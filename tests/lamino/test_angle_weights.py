"""A view's weight is the arc that it stands for, and a hole in the scan belongs to no view."""

import numpy as np
import pytest

from nearhit.lamino.operators.fbp import angle_weights


def weights_of(degrees, turn=np.pi):
    return angle_weights(np.radians(degrees), turn)


@pytest.mark.parametrize(("fine", "coarse"), [(0.2, 2), (0.05, 3), (0.02, 1), (0.1, 10)])
@pytest.mark.parametrize("start", [0, 137.3])
def test_a_coarse_sector_weighs_as_much_as_a_fine_one(fine, coarse, start):
    degrees = np.r_[0:90:fine, 90:180:coarse]
    weights = weights_of(degrees + start)
    assert weights[degrees < 90].sum() == pytest.approx(np.radians(90 + (coarse - fine) / 2))
    np.testing.assert_allclose(weights[degrees > 90], np.radians(coarse), rtol=0.01)


def test_so_does_one_beside_a_hole():
    degrees = np.r_[0:60:0.1, 60:120:2.0]
    weights = weights_of(degrees)
    assert weights[degrees < 60].sum() == pytest.approx(np.pi / 2, rel=0.02)


@pytest.mark.parametrize(
    ("degrees", "turn"),
    [
        (np.r_[0:120:0.5], np.pi),
        (np.r_[0:20:0.5], 2 * np.pi),
        (np.r_[0:120:0.5, 150], np.pi),
        (np.r_[0:180.1:0.5, 225, 270, 315], 2 * np.pi),
        (np.r_[0:90:0.5, 120:360:30], 2 * np.pi),
        (np.r_[0:60:0.5, 180:240:0.5], 2 * np.pi),
        (np.r_[0:60:1.0, 90:150:1.0, 180:240:1.0, 270:330:1.0], 2 * np.pi),
    ],
)
def test_views_beside_holes_weigh_as_the_others(degrees, turn):
    np.testing.assert_allclose(weights_of(degrees, turn), np.pi / len(degrees), rtol=0.01)


@pytest.mark.parametrize("repeats", [1, 2, 12])
@pytest.mark.parametrize("degrees", [[30.0], [0.0, 90.0], np.r_[0:180:3.0], np.r_[0:120:3.0]])
def test_repeated_views_share_their_arc(degrees, repeats):
    weights = weights_of(np.repeat(degrees, repeats)).reshape(-1, repeats)
    np.testing.assert_allclose(weights.sum(axis=1), np.pi / len(degrees), rtol=0.01)
