"""Small solves settle what the views' agreement leaves in doubt, for or against the user."""

import math
from types import SimpleNamespace

import numpy as np
import pytest
from scipy.ndimage import gaussian_filter

from benchmarks import plain_scans
from benchmarks.geometry_checks import make, right_geometry, verdict
from nearhit.checks.geometry.examine import Given
from nearhit.checks.geometry.refit import Refit
from nearhit.checks.geometry.second_look import SecondLook, Where
from nearhit.lamino.simulation.projector import Kind, project, shapes
from tests.lamino.open_cases import still
from tests.lamino.samples import balls
from tests.lamino.views import TURN, seen


@pytest.mark.parametrize(("tilt", "half"), [(25, 90), (-25, 30), (0, 30)])
def test_only_the_true_geometry_foretells_views(tilt, half):
    views = seen(balls(half, -4, 4, half**2 // 12), TURN, tilt, 48, 80, 41.3).astype("f4")
    refit = Refit(views, np.radians(TURN), (17, 31), half > 40, math.radians(tilt))
    true, other_tilt, other_axis = (
        refit.misfits(math.radians(tilt + more), 0, 41.3 + aside).mean()
        for more, aside in ((0, 0), (3, 0), (0, 1))
    )
    assert true < 0.8 * min(other_tilt, other_axis, 0.25)


@pytest.mark.parametrize(("seed", "off"), [(77053, 3), (77047, -1.5), (77055, -1.5)])
def test_a_tilt_that_gains_the_views_too_little_stops(seed, off):
    scan = make(seed)
    frames, right = scan.attenuation(), right_geometry(scan)
    found = verdict(frames, scan.degrees, right._replace(tilt=scan.tilt + off)).finding
    assert (found.cause, found.value) == ("tilt", pytest.approx(scan.tilt, abs=0.3))
    assert verdict(frames, scan.degrees, right).finding is None


def test_so_does_that_of_a_noisy_foil():
    scan = make(130033)
    frames, right = scan.attenuation(), right_geometry(scan)
    assert verdict(frames, scan.degrees, right._replace(tilt=scan.tilt + 3)).finding.cause == "tilt"
    assert verdict(frames, scan.degrees, right).finding is None


@pytest.mark.parametrize("seed", [91056, 120111])
def test_no_tilt_stops_a_faint_tilted_half_turn(seed):
    scan = make(seed)
    assert verdict(scan.attenuation(), scan.degrees, Given(0, scan.axis)).finding.cause == "tilt"


@pytest.mark.parametrize("seed", [120032, 120100, 120149])
def test_structure_just_beyond_a_face_stops(seed):
    scan = make(seed)
    frames, right = scan.attenuation(), right_geometry(scan)
    half = right._replace(slab=(right.slab[0] // 2, right.slab[1]))
    assert verdict(frames, scan.degrees, half).finding.cause == "slab"
    assert verdict(frames, scan.degrees, right).finding is None


@pytest.mark.parametrize("seed", [77007, 120100, *still("the focus sees the blur as depth", 77033)])
def test_blurring_optics_do_not_pass_for_such_structure(seed):
    scan = make(seed)
    frames = gaussian_filter(scan.attenuation(), (0, 2, 2))
    assert verdict(frames, scan.degrees, right_geometry(scan)).finding is None


def test_a_wrong_axis_stops_a_wide_lattice():
    scan = make(77049)
    given = right_geometry(scan)._replace(axis=scan.axis - 6)
    found = verdict(scan.attenuation(), scan.degrees, given).finding
    assert (found.cause, found.value) == ("axis", pytest.approx(scan.axis, abs=0.3))


@pytest.mark.parametrize("wrong", [12, 32, *still("coarse grains gain too little", 25)])
def test_a_round_outline_does_not_excuse_a_wrong_tilt_over_a_half_turn(wrong):
    disc = shapes(Kind.CYLINDER, [0, 0, 0], [24, 24, 6], 0.03)
    rng = np.random.default_rng(0)
    centres, radii = rng.uniform(-1, 1, (36, 3)) * [16, 16, 3], rng.uniform(1.5, 4, (36, 1))
    sample = np.r_[disc, shapes(Kind.ELLIPSOID, centres, radii, 0.0025)]
    frames = project(sample, np.radians(TURN / 2), math.radians(20), 64, 96, 51.5)
    frames += rng.normal(0, 0.014, frames.shape)
    found = verdict(frames, TURN / 2, Given(wrong, slab=(16, 0))).finding
    assert found and (found.cause, found.value) == ("tilt", pytest.approx(20, abs=1.5))
    assert verdict(frames, TURN / 2, Given(20, slab=(16, 0))).finding is None


@pytest.mark.parametrize(
    "seed",
    [22000, 22001, 22289, 22313, 22320, 22354, 24103, 24191, *still("its slab is doubted", 320023)],
)
def test_a_sound_plain_shape_goes_on(seed):
    scan = plain_scans.make(seed)
    assert verdict(scan.attenuation(), scan.degrees, right_geometry(scan)).finding is None


@pytest.mark.parametrize("seed", range(3))
def test_a_wide_plate_over_a_half_turn_keeps_its_slight_tilt(seed):
    rng, degrees = np.random.default_rng(seed), np.arange(90) * 2.0
    plate = shapes(Kind.CYLINDER, [0, 0, -0.5], [160, 160, 6], 0.002)
    grains = shapes(Kind.ELLIPSOID, rng.uniform(-1, 1, (256, 3)) * [96, 96, 2], 2, 0.002)
    frames = project(np.r_[plate, grains], np.radians(degrees), math.radians(6), 24, 64, 32)
    frames += rng.normal(0, 0.006, frames.shape)
    assert verdict(frames, degrees, Given(6, 32, slab=(14, 0))).finding is None


@pytest.mark.parametrize(("gain", "stops"), [(0.04, False), (0.14, True)])
def test_a_steeper_tilt_must_gain_more_than_a_hardened_beam_gives_it(gain, stops):
    def ask(tasks):
        misfits = (0.05 * (1 + gain * ((task.tilt - 21.5) / 1.5) ** 2) for task in tasks)
        return [[misfit, misfit] for misfit in misfits]

    second = SecondLook(SimpleNamespace(close=0.6, width=128), ask, 20, None)
    assert bool(second.nearby_tilt(Where(20, 0, 64), 21.5)) == stops
