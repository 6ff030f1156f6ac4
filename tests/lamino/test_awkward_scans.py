"""A plate that moves, or an opaque part, gives no false axis, roll or tilt."""

import numpy as np
import pytest

from benchmarks import plain_scans, varied_scans
from benchmarks.awkward_scans import opaque, outcome, plate
from benchmarks.geometry_checks import verdict
from nearhit.checks.geometry.examine import Given
from nearhit.lamino.simulation.projector import Kind, shapes
from tests.lamino.open_cases import asked_for, still
from tests.lamino.samples import balls


def found(scan):
    return verdict(scan.attenuation(), scan.degrees, Given(scan.tilt))


@pytest.mark.parametrize("seed", [20, 97, 115, 171, 1283, 1181, 5329, 5471])
def test_a_plate_that_rises_in_half_a_turn_gets_no_roll(seed):
    assert found(plate(seed)).roll == 0


@pytest.mark.parametrize("seed", [6, 177, 306])
def test_a_plate_that_bobs_or_has_uneven_rows_gets_no_roll(seed):
    assert found(plate(seed)).roll == 0


@pytest.mark.parametrize("seed", [474, 480])
def test_a_true_roll_is_found_in_spite_of_a_drift(seed):
    assert found(plate(seed, roll=1.5)).roll == pytest.approx(1.5, abs=0.3)


@pytest.mark.parametrize("seed", [200, 1034, 1138])
def test_an_opaque_part_gives_no_false_axis(seed):
    assert outcome(opaque(seed)) in ("right", "no axis")


@pytest.mark.parametrize("seed", [170, 1064])
def test_the_mean_of_under_half_a_turn_does_not_move_the_axis(seed):
    scan = opaque(seed)
    assert found(scan).axis == pytest.approx(scan.axis, abs=0.3)


@pytest.mark.parametrize("seed", [1063, 1084, 7231, 7466, 7862, *still("a false stop", 1009)])
def test_an_untilted_arc_with_an_opaque_part_goes_on(seed):
    assert outcome(opaque(seed)) == "right"


def test_noise_does_not_pass_for_lost_mass_and_excuse_a_wrong_axis():
    scan = plain_scans.make(350048)
    given = Given(scan.tilt, scan.axis - 3, scan.roll)
    assert verdict(scan.attenuation(), scan.degrees, given).finding.cause == "axis"


def test_a_still_band_in_the_air_does_not_hide_a_half_turns_axis():
    sample, degrees = balls(18, -8, 8, 1), np.arange(160) * 1.125
    frames = varied_scans._project(sample, degrees, 0, 32, 128, 66.3, 0)
    frames *= 0.3 / frames.max()
    frames += np.random.default_rng(0).normal(0, 0.005, frames.shape)
    frames[..., 112:117] += 0.05
    assert verdict(frames, degrees, Given(0)).axis == pytest.approx(66.3, abs=0.3)
    assert verdict(frames, degrees, Given(0, 72)).finding.cause == "axis"


def roll_of_a_small_sample(seed, roll=0):
    body = shapes(Kind.ELLIPSOID, [0, 0, 0], [19, 17, 12], 0.006)
    sample, degrees = np.r_[body, balls(12, -8, 8, 30, 0.006, seed)], np.arange(160) * 1.125
    frames = varied_scans._project(sample, degrees, 0, 32, 128, 66.3, roll)
    frames += np.random.default_rng(seed).normal(0, 0.008, frames.shape)
    return verdict(frames, degrees, Given(0)).roll


@pytest.mark.parametrize("seed", [62, 119])
def test_a_small_sample_gets_no_roll_over_a_half_turn(seed):
    assert roll_of_a_small_sample(seed) == 0


def test_a_small_samples_true_roll_is_found_over_a_half_turn():
    assert roll_of_a_small_sample(52, roll=4) == pytest.approx(4, abs=1.5)


@pytest.mark.parametrize("holder", asked_for(0, 0.1))
@pytest.mark.parametrize("radius", [68, 70])
def test_shade_that_just_reaches_the_rims_does_not_hide_a_half_turns_axis(radius, holder):
    lens, degrees = shapes(Kind.ELLIPSOID, [0, 0, 0], [radius, 45, 12], 0.001), np.arange(120) * 1.5
    frames = varied_scans._project(lens, degrees, 0, 28, 128, 63.9, 0)
    frames += np.random.default_rng(0).normal(0, 0.03, frames.shape)
    frames += holder * np.sin(np.radians(degrees))[:, None, None]
    assert verdict(frames, degrees, Given(0)).axis == pytest.approx(63.9, abs=0.4)
