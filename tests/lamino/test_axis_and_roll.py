"""Scans that mislead the views' plain agreement: lattices, round rims, corners and noise."""

import numpy as np
import pytest

from benchmarks import geometry_checks, plain_scans, varied_scans
from benchmarks.awkward_scans import opaque
from benchmarks.geometry_checks import verdict
from nearhit.checks.geometry.examine import Given
from nearhit.checks.geometry.floored_fit import floored_misfit
from nearhit.lamino.simulation import projector
from nearhit.lamino.simulation.projector import Kind, shapes
from tests.lamino.open_cases import asked_for, still
from tests.lamino.samples import balls
from tests.lamino.views import TURN, seen


def examined(seed, roll=0):
    scan = varied_scans.make(seed, roll)
    frames = scan.attenuation()
    right = verdict(frames, scan.degrees, Given(scan.tilt, scan.axis, roll))
    assert right.finding is None
    return scan, verdict(frames, scan.degrees, Given(scan.tilt))


@pytest.mark.parametrize("seed", [106, 219, 349, *asked_for(614, 695, 3065, 10514, 11077, 13667)])
def test_a_lattices_flaws_show_its_axis(seed):
    scan, found = examined(seed)
    assert (found.finding, found.axis) == (None, pytest.approx(scan.axis, abs=0.5))


@pytest.mark.parametrize("seed", [10375, 10597, 10887])
def test_the_rim_of_an_untilted_disc_is_not_taken_for_its_axis(seed):
    scan, found = examined(seed)
    assert (found.finding, found.axis) == (None, pytest.approx(scan.axis, abs=0.5))


@pytest.mark.parametrize("seed", [10021, 10366, 11925, 12419])
def test_a_lattice_that_fits_several_axes_asks_for_one(seed):
    assert examined(seed)[1].finding.cause == "no axis"


@pytest.mark.parametrize(
    "half, tilt, arc, axis",
    [(50, 0, 180, 50.3), (50, 25, 180, 41), (50, 40, 360, 41), (60, 40, 180, 41)],
)
def test_a_corner_that_leaves_the_views_is_not_taken_for_the_axis(half, tilt, arc, axis):
    degrees, plate = np.arange(120) * arc / 120, shapes(Kind.BOX, [0, 0, 0], [half, half, 9], 0.02)
    frames = projector.project(plate, np.radians(degrees), np.radians(tilt), 56, 96, axis)
    frames += np.random.default_rng(0).normal(0, 0.005, frames.shape)
    found = verdict(frames, degrees, Given(tilt))
    assert found.finding.cause == "no axis" if found.finding else abs(found.axis - axis) < 1
    assert verdict(frames, degrees, Given(tilt, axis)).finding is None


@pytest.mark.parametrize(
    "seed", [602, 604, 610, *still("the roll is over 0.5 degrees off", 630), 642, 30097]
)
def test_the_roll_of_a_lattice_or_of_a_plain_outline_is_found(seed):
    assert examined(seed, roll=3)[1].roll == pytest.approx(3, abs=0.5)


def test_a_roll_that_barely_shows_is_found_roughly():
    assert examined(630, roll=3)[1].roll == pytest.approx(3, abs=0.7)


def test_a_faint_sample_goes_on_with_its_true_roll():
    scan = varied_scans.make(635, roll=3)
    assert verdict(scan.attenuation(), scan.degrees, Given(scan.tilt, roll=3)).finding is None


@pytest.mark.parametrize("seed", [625, 10416, 11186])
def test_a_lattices_mean_view_invents_no_roll(seed):
    assert examined(seed)[1].roll == 0


@pytest.mark.parametrize(
    "seed, mistake, cause",
    [
        (610, "the other sign", "tilt"),
        (610, "radians", "radians"),
        (10366, "radians", "radians"),
        (664, "degrees", "degrees"),
        (669, "degrees", "degrees"),
        (669, "shuffled", "order"),
        (602, "shuffled", "order"),
    ],
)
def test_a_mistake_is_named_where_the_views_agree_in_spite_of_it(seed, mistake, cause):
    run = next(
        run
        for name, _, *run in geometry_checks.wrong_runs(varied_scans.make(seed))
        if name == mistake
    )
    assert verdict(*run).finding.cause == cause


def test_noise_that_outweighs_a_faint_sample_is_not_taken_for_shuffled_frames():
    assert examined(40056)[1].finding is None


@pytest.mark.parametrize("patterns", [1, 3, 8])
def test_a_beam_that_flickers_over_a_round_sample_is_not_taken_for_shuffled_frames(patterns):
    rng, degrees = np.random.default_rng(patterns), np.arange(120) * 3.0
    rod = shapes(Kind.CYLINDER, [0, 0, 0], [30, 30, 12], 0.02)
    frames = projector.project(rod, np.radians(degrees), 0, 32, 96, 50.3)
    stripes = np.cos(np.outer(rng.uniform(0.1, 1, patterns), np.arange(32)))
    frames += (rng.normal(0, 0.02, (120, patterns)) @ stripes)[..., None]
    frames += rng.normal(0, 0.005, frames.shape)
    found = verdict(frames, degrees, Given(0))
    assert (found.finding, found.axis) == (None, pytest.approx(50.3, abs=0.25))


@pytest.mark.parametrize(
    "seed", [500030, 500061, 600013, 600035, *still("a ball hardly shows it", 600012)]
)
def test_the_roll_of_a_round_outline_is_found_in_whole_views(seed, monkeypatch):
    project = varied_scans._project
    monkeypatch.setattr(varied_scans, "_project", lambda *given: project(*given[:-1], 2.0))
    scan = plain_scans.make(seed)
    found = verdict(scan.attenuation(), scan.degrees, Given(scan.tilt))
    assert (found.axis, found.roll) == pytest.approx((scan.axis, 2), abs=0.4)


@pytest.mark.parametrize("seed", [53, 55, 91])
def test_still_stripes_that_lean_give_a_full_turn_no_roll(seed):
    rows, columns = np.indices((72, 96))
    profile = np.convolve(np.random.default_rng(seed).normal(size=104), np.hanning(7), "same")
    stripes = 0.015 * np.interp(columns + 0.04 * rows, np.arange(104), profile)
    frames = seen(balls(22, -20, 20, 3, 0.003, seed), tilt=0) + stripes
    assert verdict(frames, TURN, Given(0, 50.3)).roll == 0


@pytest.mark.parametrize(
    ("make", "seed"), [(opaque, 860012), (plain_scans.make, 860001), (plain_scans.make, 860027)]
)
def test_the_residual_mends_the_axis_that_an_arcs_outline_pulls(make, seed):
    scan = make(seed)
    found = verdict(scan.attenuation(), scan.degrees, Given(scan.tilt, roll=scan.roll))
    assert found.axis == pytest.approx(scan.axis, abs=0.3)


@pytest.mark.parametrize(("shape", "rows"), [((8, 2000), (2, 6)), ((32, 64), (52, 62))])
def test_a_floored_fit_that_sees_too_few_rows_explains_nothing(shape, rows):
    views = np.random.default_rng(0).random((40, *shape), np.float32)
    assert floored_misfit(views, np.arange(40) * 0.07, 0.4, 0, shape[1] / 2, rows) == 1
