"""Light above the open beam shows phase fringes, and neither noise nor poor flats feign it."""

import math
from functools import cache

import numpy as np
import pytest
from scipy.ndimage import gaussian_filter

from nearhit.checks.fringes import check_fringes, excess_light
from nearhit.lamino.simulation.scan import Simulation, Simulator

FRINGES = {"attenuation": 0.02, "propagation_distance": 50.0, "delta_beta": 300.0}
ANGLES, TIME = np.radians(np.arange(64) * 360 / 64), np.linspace(0, 1, 64)[:, None, None]
FAULTS = {
    "none": lambda views, pattern: views,
    "a scintillator": lambda views, pattern: gaussian_filter(views, (0, 1.5, 1.5)),
    "a filter by hand": lambda views, pattern: gaussian_filter(views, (0, 6, 6)),
    "afterglow": lambda views, pattern: 0.9 * views + 0.1 * np.roll(views, 1, axis=0),
    "dim flats": lambda views, pattern: views - 0.1,
    "a noisy flat": lambda views, pattern: views + pattern,
    "a pattern that grows": lambda views, pattern: views + pattern * TIME,
    "a pattern after a refill": lambda views, pattern: views + pattern * (TIME > 0.6),
}


@cache
def views_of(**fields):
    return Simulator(Simulation(size=64, slices=12, **fields)).attenuation()


def doubt(views, tilt=20.0, order=slice(None)):
    return check_fringes(excess_light(views[order].__getitem__, ANGLES[order], math.radians(tilt)))


@pytest.mark.parametrize(
    ("phantom", "tilt", "width"), [("board", 20.0, 3), ("board", -35.0, 3), ("particles", 0.0, 0.8)]
)
def test_fringes_are_found_though_the_sample_moves_by_pixels_between_views(phantom, tilt, width):
    views = views_of(phantom=phantom, tilt=tilt, sample_width=width, **FRINGES)
    assert "paganin" in doubt(views, tilt)
    assert doubt(views, tilt, np.random.default_rng(0).permutation(64)) == doubt(views, tilt)


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize(("dose", "attenuation"), [(25, 0.001), (25, 1), (1e4, 0.01), (1e4, 1)])
def test_a_sample_that_only_absorbs_is_not_doubted(fault, dose, attenuation):
    views = views_of(phantom="particles", tilt=20.0, dose=dose, attenuation=attenuation)
    pattern = np.random.default_rng(0).normal(0, views.std(), views.shape[1:])
    assert not doubt(FAULTS[fault](views, pattern))


@pytest.mark.parametrize("shape", [(64, 1, 8), (64, 200, 200)])
def test_nor_is_an_empty_view(shape):
    assert not doubt(np.zeros(shape, np.float32))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they stay under the open beam")
def test_fringes_behind_a_plate_that_absorbs_are_found():
    views = views_of(phantom="board", tilt=20.0, sample_width=3, **FRINGES)
    assert doubt(views - views.min())
