import numpy as np
import pytest

from nearhit.lamino.simulation import _rays, projector
from nearhit.lamino.simulation.projector import Kind

CENTRE, HALF, TURN = np.array([5.3, -7.1, 2.4]), np.array([9.0, 5.0, 3.5]), 0.6


def one_shape(kind):
    half = HALF[[0, 0, 2]] if kind == Kind.CYLINDER else HALF
    return projector.shapes(kind, CENTRE, half, 2.0, TURN), half


def density(kind, half, points):
    x, y, z = np.moveaxis(points - CENTRE, -1, 0)
    x, y = x * np.cos(TURN) + y * np.sin(TURN), y * np.cos(TURN) - x * np.sin(TURN)
    x, y, z = (x / half[0]) ** 2, (y / half[1]) ** 2, (z / half[2]) ** 2
    return (
        2.0
        * {
            Kind.BOX: (x < 1) & (y < 1) & (z < 1),
            Kind.CYLINDER: (x + y < 1) & (z < 1),
            Kind.ELLIPSOID: x + y + z < 1,
            Kind.BLOB: np.maximum(1 - x - y - z, 0),
        }[kind]
    )


@pytest.mark.parametrize("kind", Kind)
@pytest.mark.parametrize(("tilt", "angle"), [(0, 0.6), (0, 0), (20, 2.2), (-20, 4), (45, 1)])
def test_matches_marching_along_rays(kind, tilt, angle):
    table, half = one_shape(kind)
    tilt, height, width, axis = np.radians(tilt), 31, 45, 20.7
    across = np.array([np.cos(angle), np.sin(angle), 0])
    up = np.array([-np.sin(angle) * np.sin(tilt), np.cos(angle) * np.sin(tilt), np.cos(tilt)])
    rows, cols, steps = np.ogrid[:height, :width, -20:20:0.1]
    expected = 0
    for du, dv in [(-3, -1), (1, -3), (3, 1), (-1, 3)]:
        points = (
            (cols - axis + du / 8)[..., None] * across
            + (rows - height // 2 + dv / 8)[..., None] * up
            + steps[..., None] * np.cross(across, up)
        )
        expected = expected + density(kind, half, points).sum(axis=-1) * 0.1 / 4
    found = projector.project(table, [angle], tilt, height, width, axis)[0]
    assert np.abs(found - expected).max() < 0.21  # one step of the march


@pytest.mark.parametrize("kind", Kind)
def test_sampled_voxels_are_means_of_the_density(kind):
    table, half = one_shape(kind)
    n, nz = 37, 15
    y, z, x = (np.mgrid[: 4 * n, : 4 * nz, : 4 * n] - 1.5) / 4
    points = np.stack([x - n // 2, n - 1 - y - n // 2, z - nz // 2], axis=-1)
    expected = density(kind, half, points).reshape(n, 4, nz, 4, n, 4).mean(axis=(1, 3, 5))
    found = projector.sample_rows(table, n, nz)
    assert np.abs(found - expected).max() < 0.4
    assert found.sum() == pytest.approx(projector.mass(table), rel=0.01)
    np.testing.assert_allclose(
        projector.sample_rows(table, n, nz, range(20, 27)), found[20:27], atol=1e-4
    )


def test_a_voxel_volume_is_sampled_back_unchanged():
    volume = np.random.default_rng(0).random((5, 8, 8), np.float32)
    rows = projector.sample_rows(projector.voxel_shapes(volume), 8, 5)
    np.testing.assert_allclose(rows.swapaxes(0, 1), volume, atol=1e-5)


def test_shapes_off_the_detector_or_not_finite_write_nothing_outside_the_frame():
    table = projector.shapes(Kind.BOX, [[1e9, 0, 0], [0, 0, -1e9], [np.nan] * 3], 2.0, 1.0)
    assert not projector.project(table, [0.0], 0.3, 8, 8).any()
    assert not projector.sample_rows(table, 8, 8).any()


def test_a_buffer_of_the_wrong_size_is_refused():
    with pytest.raises(ValueError, match="sizes"):
        _rays.project(one_shape(Kind.BOX)[0], 0, 0, 4, 8, 8, np.zeros((8, 8), np.float32))
