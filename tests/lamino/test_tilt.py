import math

import numpy as np
import pytest

from benchmarks import varied_scans
from nearhit.checks.geometry.agreement import lowest
from nearhit.checks.geometry.tilt.curve import tilt_misfits
from nearhit.checks.geometry.tilt.rim import rim_tilt
from nearhit.lamino.simulation import projector
from nearhit.lamino.simulation.projector import Kind, shapes


def noisy_view(table, tilt, seed=0):
    [view] = projector.project(table, np.zeros(1), math.radians(tilt), 72, 96, 47.3)
    return view / view.max() + np.random.default_rng(seed).normal(0, 0.02, view.shape)


def stack_of_discs(radii, thickness=14):
    depths = ((np.arange(len(radii)) + 0.5) / len(radii) - 0.5) * thickness
    halves = [[radius, radius, thickness / len(radii) / 2] for radius in radii]
    return shapes(Kind.CYLINDER, [[0, 0, z] for z in depths], halves, 1.0)


DEPTHS = np.linspace(-1, 1, 28)
WALLS = {"straight": 0 * DEPTHS, "sloping": 2 * DEPTHS, "bulging": -2 * DEPTHS**2}


@pytest.mark.parametrize("tilt", [14, -35])
@pytest.mark.parametrize("wall", WALLS)
def test_the_rim_of_a_plate_shows_the_tilt_whatever_its_wall(wall, tilt):
    found, error = rim_tilt(noisy_view(stack_of_discs(38 + WALLS[wall]), tilt), 47.3, abs(tilt) + 3)
    assert found == pytest.approx(abs(tilt), abs=0.2)
    assert abs(found - abs(tilt)) < 3 * error < 0.5


@pytest.mark.parametrize("half_thickness", [6, 14, 30])
def test_a_lens_has_no_rim_that_shows_a_tilt(half_thickness):
    lens = shapes(Kind.ELLIPSOID, [0, 0, 0], [34, 34, half_thickness], 1.0)
    assert rim_tilt(noisy_view(lens, 25), 47.3, 25) is None


@pytest.mark.parametrize("seed", [13, 39, 175, 181])
def test_small_and_faint_scans_give_the_tilt_within_the_error_that_they_state(seed):
    scan = varied_scans.make(seed)
    tilts = scan.tilt + np.arange(-1.9, 8.2, 0.25)
    found = tilt_misfits(scan.attenuation(), np.radians(scan.degrees), scan.axis, tilts)
    assert abs(lowest(tilts, found.misfits) - scan.tilt) < min(2 * found.error, 0.25)


@pytest.mark.parametrize("noise", [0, 1])
def test_views_of_nothing_show_no_tilt(noise):
    views = noise * np.random.default_rng(0).standard_normal((60, 40, 64), "f4")
    assert tilt_misfits(views, np.arange(60) * np.pi / 30, 32, np.arange(15, 25.0)) is None
