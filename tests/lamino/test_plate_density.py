"""A uniform plate that is wider than the view gets its true density in every slice."""

import math

import numpy as np
import pytest

from benchmarks.exact import solve_padded
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.simulation import projector
from nearhit.lamino.solver import margin, survey

HEIGHT, WIDTH, DENSITY = 56, 64, 0.003
ANGLES = np.arange(81) * 2 * np.pi / 81
ENDLESS, SQUARE, STRIP = (1e4, 1e4), (128, 128), (320, 38)

pytestmark = pytest.mark.usefixtures("one_blas_thread")


def densities(tilt, slices, offset, half_widths, fringes=0, spare=0):
    """Each slice's mean over the true one, in the middle half of the field.

    With `fringes`, the top slices get that many dense and as many negative spots. `spare` slices
    of air are solved on each side, and not counted.
    """
    half = [*half_widths, slices / 2]
    plate = projector.shapes(projector.Kind.BOX, [0, 0, offset - 0.5], half, DENSITY)
    at = np.random.default_rng(1).uniform(-100, 100, (2 * fringes, 2))
    centres, values = np.c_[at, np.full(len(at), slices / 2 - 3)], np.tile([0.03, -0.03], fringes)
    plate = np.r_[plate, projector.shapes(projector.Kind.ELLIPSOID, centres, 2, values)]
    scan = projector.project(plate, ANGLES, math.radians(tilt), HEIGHT, WIDTH)
    scan += np.random.default_rng(0).normal(0, 0.004, scan.shape)
    found = survey.survey(scan[::5], tilt)
    g = make_geometry(
        ANGLES, tilt, HEIGHT, WIDTH, None, slices + 2 * spare, 0.5, found.grid, offset
    )
    padded = margin.fill(g, margin.solve_coarse(g, scan), scan)
    volume = solve_padded(g, padded, found)
    return (
        volume[g.crop, spare : spare + slices, g.crop][16:48, :, 16:48].mean(axis=(0, 2)) / DENSITY
    )


@pytest.mark.parametrize(
    ("tilt", "slices", "offset", "half_widths"),
    [
        (1, 8, 0, ENDLESS),
        (-5, 8, 0, ENDLESS),
        (10, 32, 0, ENDLESS),
        (20, 32, 0, ENDLESS),
        (15, 8, -20, ENDLESS),
        (2, 32, 0, SQUARE),
        (5, 8, 0, STRIP),
        (5, 32, 0, STRIP),
    ],
)
def test_a_plate_has_no_false_layers(tilt, slices, offset, half_widths):
    np.testing.assert_allclose(densities(tilt, slices, offset, half_widths), 1, atol=0.05)


@pytest.mark.parametrize("tilt", [1, 3])
@pytest.mark.parametrize("half_widths", [(45, 45), (45, 22)])
def test_air_in_the_slab_is_not_taken_for_a_far_wider_plate(tilt, half_widths):
    inner = densities(tilt, 24, 0, half_widths, spare=16)[4:-4]
    np.testing.assert_allclose(inner, 1, atol=0.1)


@pytest.mark.xfail(
    raises=AssertionError,
    strict=True,
    reason="nearly level rays hardly show how far a strip reaches",
)
def test_nor_has_a_thick_strip_under_a_very_slight_tilt():
    np.testing.assert_allclose(densities(2, 32, 0, STRIP), 1, atol=0.05)


def test_an_untilted_sample_of_four_widths_gets_its_density():
    np.testing.assert_allclose(densities(0, 8, 0, SQUARE), 1, atol=0.05)


@pytest.mark.parametrize("half_width", [170, 230])
def test_a_still_wider_one_is_not_squeezed_into_three_widths(half_width):
    np.testing.assert_allclose(densities(0, 8, 0, (half_width, half_width)), 1, atol=0.2)


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="level rays fit a narrower, denser sample as well"
)
def test_an_untilted_strip_gets_its_density():
    np.testing.assert_allclose(densities(0, 8, 0, STRIP), 1, atol=0.05)


@pytest.mark.xfail(
    raises=AssertionError,
    strict=True,
    reason="the floor at zero draws mass into a layer with fringes",
)
def test_a_plain_layer_beside_strong_phase_fringes_is_not_emptied():
    assert densities(20, 16, 0, ENDLESS, fringes=900).min() > 0.5
