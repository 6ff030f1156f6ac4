import numpy as np
import pytest
from scipy.ndimage import gaussian_filter

from benchmarks import layered_scans
from benchmarks.exact import solve_padded
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.operators import spectra
from nearhit.lamino.simulation import projector
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.solver import survey


def surveyed(**options):
    simulator = Simulator(Simulation(angles=survey.SURVEY_FRAMES, **options))
    return survey.survey(simulator.attenuation(), simulator.simulation.tilt)


@pytest.mark.parametrize("phantom", ["chip", "tissue", "particles"])
@pytest.mark.parametrize("dose", [100, 1e6])
@pytest.mark.parametrize("tilt", [0, -20, 45])
def test_a_sample_is_wide_only_if_the_detector_cuts_it(phantom, dose, tilt):
    scan = {"phantom": phantom, "dose": dose, "tilt": tilt}
    assert surveyed(**scan).grid is None
    assert surveyed(**scan, sample_width=1.2).grid == (160 if tilt else 256)


def test_cut_rows_matter_only_when_tilted():
    assert surveyed(tilt=0, height=8).grid is None
    assert surveyed(tilt=20, height=40).grid == 160


def test_a_sample_cut_on_one_side_is_wide():
    found = surveyed(axis=50.5, sample_width=0.9)
    assert (found.grid, found.is_wide) == (160, True)


def test_noise_is_measured_through_the_sample():
    frames = np.random.default_rng(0).normal(0, 0.03, (16, 40, 90)) + np.hanning(90)
    found = survey.survey(frames, 0)
    assert found.noise == pytest.approx(0.03, rel=0.05)
    assert found.peak == pytest.approx(1, rel=0.05)


@pytest.mark.parametrize("shape", [(1, 1, 2), (16, 2, 3), (3, 50, 50)])
def test_an_empty_scan_needs_no_grid_and_no_tv(shape):
    found = survey.survey(np.zeros(shape, np.float32), 20)
    geometry = make_geometry(np.zeros(shape[0]), 20, *shape[1:])
    assert (found.grid, survey.tv_threshold(geometry, found, 1.0, 1.0)) == (None, 0)


def test_the_default_tv_weight_follows_the_scale_of_the_data_and_removes_noise():
    simulator = Simulator(Simulation(size=64, tilt=0, dose=1000))
    scan, truth = simulator.attenuation(), simulator.truth_rows()
    geometry = make_geometry(
        simulator.angles, 0, *scan.shape[1:], weighting=survey.DEFAULT_WEIGHTING
    )

    def solve(data, weight):
        found = survey.survey(data[::4], 0)
        return solve_padded(geometry, spectra.pad(geometry, data), found, weight)

    volume = solve(scan, survey.DEFAULT_TV_WEIGHT)
    scaled = solve(scan * 1000, survey.DEFAULT_TV_WEIGHT) / 1000
    assert np.linalg.norm(scaled - volume) < 1e-3 * np.linalg.norm(volume)
    assert np.linalg.norm(volume - truth) < 0.75 * np.linalg.norm(solve(scan, 0) - truth)


@pytest.mark.parametrize("seed", [50000, 72084])
def test_noise_at_the_edge_of_one_view_makes_no_sample_wide(seed):
    frames = layered_scans.make(seed).attenuation()
    found = survey.survey(frames[np.arange(16) * len(frames) // 16], 20)
    assert found.cut_at
    assert not found.is_wide


def behind_a_scintillator(attenuation, spread, photons=3000):
    counts = np.random.default_rng(0).poisson(photons * np.exp(-attenuation)).astype(np.float32)
    return -np.log(gaussian_filter(counts, (0, spread, spread)) / photons)


def ball(peak, radius=20):
    y, x = np.mgrid[-32:32, -48:48]
    shadow = peak * np.sqrt(np.maximum(1 - (x * x + y * y) / radius**2, 0))
    return np.repeat(shadow[None], survey.SURVEY_FRAMES, axis=0)


@pytest.mark.parametrize("tilt", [0, 20])
@pytest.mark.parametrize("spread", [0.6, 1.0, 1.5])
def test_noise_that_a_scintillator_has_spread_is_no_shadow(tilt, spread):
    assert not survey.survey(behind_a_scintillator(ball(0.08), spread), tilt).is_wide
    assert survey.survey(behind_a_scintillator(ball(0.08, 56), spread), tilt).is_wide


@pytest.mark.parametrize("spread", [0, 1.0])
def test_a_light_plate_beside_dense_grains_is_no_air(spread):
    grain, bad_column = ball(2.5, 12), np.arange(96) == 0
    assert survey.survey(behind_a_scintillator(grain + 0.06, spread), 20).is_wide
    for fits in grain + 0.01, grain + 0.06 * bad_column:
        assert not survey.survey(behind_a_scintillator(fits, spread), 20).cut_at


HALF_TURN = np.arange(16) * np.pi / 16


def beside_a_bead(distance, depth):
    centres, radii = [[0, distance, 0], [0, 10, 0]], [[42, 38, 18], [9, 9, 9]]
    sample = projector.shapes(projector.Kind.ELLIPSOID, centres, radii, [depth / 84, 0.25])
    frames = projector.project(sample, HALF_TURN, 0, 48, 192, 54.3)
    return frames + np.random.default_rng(0).normal(0, 0.003, frames.shape)


@pytest.mark.parametrize("columns", [slice(None), slice(16), slice(170, None)])
def test_a_beam_that_sways_is_no_light_sample_beside_a_dense_bead(columns):
    frames = beside_a_bead(0, 0.3)
    frames[..., columns] += 0.04 * np.sin(HALF_TURN)[:, None, None] ** 8
    found = survey.survey(frames, 0)
    assert not found.cut_at


def test_a_stripe_of_the_beam_that_shakes_cuts_no_dense_sample():
    frames = beside_a_bead(0, 3.5)
    frames[[3, 9], 12:18] += 0.08
    assert not survey.survey(frames, 0).cut_at
