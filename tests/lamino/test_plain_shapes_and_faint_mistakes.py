"""Sound plain shapes that the checks once stopped, and mistakes that they once passed."""

import numpy as np
import pytest

from benchmarks import layered_scans, plain_scans, varied_scans
from benchmarks.geometry_checks import make, right_geometry, verdict
from nearhit.checks.geometry.examine import Given
from nearhit.checks.geometry.order import repeats_out_of_step
from nearhit.checks.geometry.sampling import Sampling
from nearhit.lamino.simulation import projector


@pytest.mark.parametrize("seed", [22023, 22027, 22074, 22281, 22383])
def test_the_mean_view_of_an_arc_invents_no_geometry(seed):
    scan = plain_scans.make(seed)
    assert verdict(scan.attenuation(), scan.degrees, right_geometry(scan)).finding is None


def test_nor_an_axis_that_was_left_open():
    scan = plain_scans.make(22023)
    axis = verdict(scan.attenuation(), scan.degrees, Given(scan.tilt)).axis
    assert axis is None or axis == pytest.approx(scan.axis, abs=0.6)


def test_the_axis_is_found_under_the_roll_that_is_solved_with():
    scan = plain_scans.make(22020)
    found = verdict(scan.attenuation(), scan.degrees, Given(scan.tilt))
    assert found.roll == 0
    assert found.axis == pytest.approx(scan.axis, abs=0.6)


@pytest.mark.parametrize("seed", [101491, 102357])
def test_a_vague_centre_of_mass_is_not_taken_for_the_axis(seed):
    scan = layered_scans.make(seed)
    frames = scan.attenuation()
    assert verdict(frames, scan.degrees, Given(0)).finding.cause == "no axis"
    assert verdict(frames, scan.degrees, Given(0, scan.axis)).finding is None


@pytest.mark.parametrize("seed", [77047, 77055])
def test_shuffled_views_of_a_square_stop(seed):
    scan = make(seed)
    frames = np.random.default_rng(0).permutation(scan.attenuation())
    assert verdict(frames, scan.degrees, right_geometry(scan)).finding.cause == "order"


@pytest.mark.parametrize("seed", [77045, 120045, 120084])
def test_frames_on_their_side_stop_though_few_views_show_no_axis(seed):
    scan = make(seed)
    found = verdict(scan.attenuation().swapaxes(1, 2), scan.degrees, Given(scan.tilt)).finding
    assert found.cause == "sideways"


def test_a_tilt_three_degrees_off_stops_a_faint_scan():
    scan = make(77027)
    given = right_geometry(scan)._replace(tilt=scan.tilt + 3)
    assert verdict(scan.attenuation(), scan.degrees, given).finding


@pytest.mark.parametrize("views", [120, 121])
def test_interlaced_turns_of_a_wide_sample_are_told_from_a_symmetric_one(views):
    rng, degrees, given = np.random.default_rng(0), np.arange(views) * 360 / views, Given(0, 32.3)
    sample = varied_scans._sample("balls", 64, 8, 70, 0, rng)

    def seen(turn):
        frames = projector.project(sample, np.radians(degrees + turn), 0, 8, 64, 32.3)
        return 0.02 * frames + rng.normal(0, 0.005, frames.shape)

    taken = np.argsort(np.arange(views) % 3, kind="stable")
    assert verdict(seen(0)[taken], degrees, given).finding.cause == "order"
    assert verdict(seen(0)[taken], degrees[taken], given).finding is None
    assert verdict(seen(0) + seen(120) + seen(240), degrees, given).finding is None


@pytest.mark.parametrize("span", [720, 1080])
def test_several_turns_with_their_true_angles_are_not_taken_for_sorted_ones(span):
    sample = varied_scans._sample("balls", 64, 8, 50, 0, np.random.default_rng(0))
    for views in [*range(60, 72), *range(300, 312)]:
        angles = np.radians(np.arange(views) * span / views)
        sampling = Sampling(angles, 8, 64)
        frames = projector.project(sample, sampling.angles, 0, 8, 64, 32.0)
        assert not repeats_out_of_step(frames, sampling)
