"""A uniform plate that is wider than the view gets its true density in every slice."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.exact import solve_padded
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.simulation import projector
from nearhit.lamino.solver import margin, survey

HEIGHT, WIDTH, DENSITY = 56, 64, 0.003
ANGLES = np.arange(81) * 2 * np.pi / 81
ENDLESS, SQUARE, STRIP = (1e4, 1e4), (128, 128), (320, 38)

pytestmark = pytest.mark.usefixtures("one_blas_thread")


def densities(tilt, slices, offset, half_widths, fringes=0, spare=0, is_told=False):
    """Each slice's mean over the true one, in the middle half of the field.

    With `fringes`, the top slices get that many dense and as many negative spots. `spare` slices
    of air are solved on each side, and not counted. If it `is_told`, the solver knows its sides.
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
    g = replace(g, outline=tuple(2.0 * half for half in half_widths) * is_told)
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


@pytest.mark.parametrize(
    ("tilt", "slices", "half_widths"),
    [(2, 32, STRIP), (0, 8, STRIP), (0, 8, SQUARE), (0, 8, (170, 170)), (0, 8, (230, 230))],
)
def test_under_little_tilt_a_plate_of_known_sides_gets_its_density(tilt, slices, half_widths):
    np.testing.assert_allclose(densities(tilt, slices, 0, half_widths, is_told=True), 1, atol=0.05)


@pytest.mark.xfail(
    raises=AssertionError,
    strict=True,
    reason="the floor at zero draws mass into a layer with fringes",
)
def test_a_plain_layer_beside_strong_phase_fringes_is_not_emptied():
    assert densities(20, 16, 0, ENDLESS, fringes=900).min() > 0.5
