"""The projector of the examination's small solves."""

import numpy as np
import pytest

from nearhit.checks.geometry.layers import Layers

ANGLES = np.linspace(0, 6, 7)


@pytest.mark.parametrize("count", [1, 16, 17, 40])
@pytest.mark.parametrize("sin", [0.0, 0.1, -0.6])
def test_the_backprojection_is_the_adjoint(count, sin):
    layers = Layers((31, 44), range(3, 3 + count), 20, sin, 14.3)
    one, other = np.random.default_rng(0).random((2, len(ANGLES), 31, 44), "f4") - 0.4
    volume = layers.adjoint(one, ANGLES)
    assert volume.any(axis=(1, 2)).sum() == count
    assert np.vdot(layers.forward(volume, ANGLES), other) == pytest.approx(
        np.vdot(volume, layers.adjoint(other, ANGLES)), rel=1e-4
    )


@pytest.mark.parametrize("layer", [10, 17, 18, 33])
def test_a_voxel_falls_where_the_geometry_says(layer):
    layers, x, y = Layers((31, 44), range(10, 34), 20, 0.4, 14.3), 5, -7
    volume, (group, lane) = layers.zeros(), divmod(layer - 10, 16)
    volume[group, 19 + y : 22 + y, 19 + x : 22 + x, lane] = 1
    views = layers.forward(volume, ANGLES)
    views /= views.sum(axis=(1, 2), keepdims=True)
    cos, sin = np.cos(ANGLES), np.sin(ANGLES)
    assert views.sum(2) @ np.arange(31) == pytest.approx(14.3 + x * cos + y * sin, abs=0.05)
    assert views.sum(1) @ np.arange(44) == pytest.approx(layer + 0.4 * (y * cos - x * sin), abs=0.1)
