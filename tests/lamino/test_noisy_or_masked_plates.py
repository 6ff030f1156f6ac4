"""Noise, and rows that measured nothing, don't stop a plate whose geometry is right."""

import numpy as np
import pytest

from benchmarks.geometry_checks import verdict
from nearhit.checks.geometry import guards
from nearhit.checks.geometry.examine import Given
from nearhit.lamino.simulation.projector import Kind, shapes
from tests.lamino.views import seen

TURN = np.arange(160) * 2.25
GIVEN = Given(30, 48.0, slab=(20, 0))


def plate(seed, photons):
    body = shapes(Kind.BOX, [0, 0, -0.5], [26, 22, 8], 0.003)
    rng = np.random.default_rng(seed)
    centres, sizes = rng.uniform(-1, 1, (60, 3)) * [19, 16, 4], rng.uniform(1.5, 4, (60, 1))
    parts = shapes(Kind.ELLIPSOID, centres, sizes, rng.choice([0.003, -0.002, 0.002], 60))
    lines = seen(np.concatenate([body, parts]), TURN, GIVEN.tilt, axis=GIVEN.axis)
    flat = rng.poisson(10 * photons, lines.shape[1:]) / 10
    return -np.log(rng.poisson(photons * np.exp(-lines)) / flat)


def test_noise_gives_a_faint_plate_no_roll():
    found = verdict(plate(4, 30), TURN, GIVEN)
    assert (found.finding, found.roll) == (None, 0)


@pytest.mark.parametrize("rows", [np.s_[26:], np.s_[:-26]], ids=["top", "bottom"])
def test_filled_rows_at_an_edge_neither_add_slices_nor_hide_too_few(rows):
    measured = np.arange(72)[rows]
    frames = plate(0, 20_000)[:, np.arange(72).clip(measured[0], measured[-1])]
    assert verdict(frames, TURN, GIVEN).finding is None
    assert verdict(frames, TURN, GIVEN._replace(slab=(6, 0))).finding.cause == "slab"


def test_noise_on_top_of_a_ghost_is_no_structure_beyond_a_face():
    """The energies of the layers of a noisy plate that ends two layers within the face."""
    energy = np.array([21.4, 15.8, 8.7, 3.2, 2.0, 2.3, 2.6, 2.0, 0.8, -0.4, -1.2, -3.1])
    beyond = np.arange(-6.2, 5)
    assert not guards._share_beyond(energy, np.full(12, 0.6), (beyond,), 1, must_fade=False)


def test_uneven_streaks_of_few_views_are_no_structure_beyond_a_face():
    """The energies at both faces of a chip of 1024 columns, whose copy has 96 views."""
    low = [-0.5, -0.34, -0.42, -0.26, -0.34, -0.26, -0.29, -0.3, -0.27, -0.13, 1.0]
    high = [0.65, 0.09, -0.03, -0.06, -0.17, -0.01, 0.07, -0.06, -0.11, -0.26, -0.25]
    depths = np.arange(22)
    faces = 5.47 - depths, depths - 15.54
    assert not guards._share_beyond(np.r_[low, high], np.full(22, 0.01), faces, 1.5, False)
