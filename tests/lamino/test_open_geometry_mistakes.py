"""What the geometry's checks still get wrong. The journal has the attempts."""

import numpy as np
import pytest
from scipy.ndimage import gaussian_filter

from benchmarks import plain_scans, varied_scans
from benchmarks.geometry_checks import make, right_geometry, tilt, verdict
from nearhit.checks.geometry.examine import Given
from nearhit.lamino.simulation.projector import Kind, project, shapes
from tests.lamino.samples import balls
from tests.lamino.views import TURN

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the checks misjudge it")


@pytest.mark.parametrize("seed", [22011, 22033], ids=["slab", "tilt"])
def test_a_sound_plain_shape_goes_on(seed):
    scan = plain_scans.make(seed)
    assert verdict(scan.attenuation(), scan.degrees, right_geometry(scan)).finding is None


def test_no_tilt_stops_a_very_faint_tilted_half_turn():
    scan = make(77048)
    assert verdict(scan.attenuation(), scan.degrees, Given(0, scan.axis)).finding


def test_the_true_tilt_of_a_dense_disc_goes_on_behind_blurring_optics():
    """Blurred counts, unlike a blurred logarithm, shift the grains where the shadow slopes."""
    rng, degrees = np.random.default_rng(3), np.arange(180) * 2.0
    centres, radii = rng.uniform(-1, 1, (40, 3)) * [33, 33, 2], rng.uniform(2, 4, (40, 1))
    disc = shapes(Kind.CYLINDER, [0, 0, 0], [51, 51, 6.5], 1 / 64)
    sample = np.r_[disc, shapes(Kind.ELLIPSOID, centres, radii, 1 / 32)]
    lines = project(sample, np.radians(degrees), np.radians(10), 70, 128, 64)
    counts = gaussian_filter(np.exp(-lines) * rng.normal(1, 0.03, lines.shape), (0, 2, 2))
    assert verdict(-np.log(counts), degrees, Given(10, slab=(14, 0))).finding is None


def test_half_the_slices_stop_a_wide_tissue():
    scan = make(77018)
    right = right_geometry(scan)
    half = right._replace(slab=(right.slab[0] // 2, right.slab[1]))
    assert verdict(scan.attenuation(), scan.degrees, half).finding


def test_an_axis_half_a_column_off_does_not_pass_for_a_wrong_tilt():
    scan = make(131109)
    given = right_geometry(scan)._replace(axis=scan.axis + 0.5)
    assert verdict(scan.attenuation(), scan.degrees, given).finding is None


def test_a_small_roll_is_found_under_a_steep_tilt():
    frames = varied_scans._project(balls(130, -8, 8, 2112), TURN, 60, 48, 96, 50.3, 1.4)
    frames = frames + np.random.default_rng(0).normal(0, 0.01, frames.shape)
    assert verdict(frames, TURN, Given(60)).roll == pytest.approx(1.4, abs=0.5)


def test_a_reversed_rotation_with_the_tilt_negated_stops():
    """It is a sound scan of the mirror image, so no check can stop it."""
    scan = make(0)
    assert verdict(scan.attenuation(), -scan.degrees, Given(-scan.tilt, scan.axis)).finding


def test_a_tilt_three_degrees_off_stops_a_scan_that_is_nearly_all_noise():
    scan = make(77035)
    given = right_geometry(scan)._replace(tilt=scan.tilt + 3)
    assert verdict(scan.attenuation(), scan.degrees, given).finding


def test_faint_frames_on_their_side_stop():
    scan = make(77011)
    assert verdict(scan.attenuation().swapaxes(1, 2), scan.degrees, Given(scan.tilt)).finding


def test_a_tilt_trial_is_within_a_fifth_of_a_degree_or_warns():
    assert tilt(150013)["  or else doubted"]
