"""The faintest and the densest shade of made-up projections."""

from dataclasses import replace

import h5py
import numpy as np
import pytest
from scipy.ndimage import gaussian_filter

from benchmarks.instruments import FRINGES, filter_by_hand
from benchmarks.reuse.samples import simulator_of
from benchmarks.reuse.scan_families import draw
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.simulation.scan_file import write_scan
from nearhit.lamino.solver.shades import Shades, measure_shades
from nearhit.stages.phase import Paganin

Y, X = np.mgrid[-48:48, -128:128]
BODY = np.sqrt(np.maximum(1 - (X / 115) ** 2 - (Y / 42) ** 2, 0))


def views(body=0.0, balls=0, photons=1e4):
    """A body of this attenuation, with balls of 1 that move from view to view."""
    rng, shadows = np.random.default_rng(0), np.tile(body * BODY, (16, 1, 1))
    for shadow in shadows:
        for x, y in rng.uniform([-80, -25], [80, 25], (balls, 2)):
            shadow += np.sqrt(np.maximum(1 - ((X - x) ** 2 + (Y - y) ** 2) / 8**2, 0))
    return -np.log(rng.poisson(photons * np.exp(-shadows)) / photons).astype(np.float32)


@pytest.mark.parametrize("drift", [0, 0.003, -0.003, 0.01])
def test_the_air_around_one_body_is_no_faint_part_even_if_the_beam_drifted(drift):
    shades = measure_shades(views(body=1, photons=1e5) + drift)
    assert 0.3 < shades.faintest < shades.densest < 1.1


@pytest.mark.parametrize("balls", [1, 20])
@pytest.mark.parametrize("body", [1e-3, 1e-2, 1e-1])
def test_a_body_around_markers_is_the_faintest_part_even_far_under_the_noise(body, balls):
    assert 0.03 * body < measure_shades(views(body, balls)).faintest < body


@pytest.mark.parametrize("photons", [1e2, 1e3, 1e5, 1e7])
def test_grains_in_air_have_no_body_around_them(photons):
    shades = measure_shades(views(balls=20, photons=photons))
    assert shades.faintest > 0.01 * shades.densest


def test_in_a_plate_that_fills_the_view_the_structure_counts_and_the_noise_does_not():
    shades = measure_shades(1 + views(body=0.01, photons=1e3))
    assert 0.005 < shades.faintest < 0.02


@pytest.mark.parametrize("factor", [-1, 1e-6, 1e6])
def test_shades_scale_with_the_data(factor):
    frames = views(body=0.1, balls=5)
    wanted = abs(factor) * measure_shades(frames).faintest
    assert measure_shades(factor * frames).faintest == pytest.approx(wanted, rel=1e-3)


@pytest.mark.parametrize("shape", [(1, 1, 1), (2, 1, 700), (3, 40, 2)])
def test_empty_frames_of_any_shape_have_no_shade(shape):
    assert measure_shades(np.zeros(shape, np.float32)) == Shades()


def test_a_light_part_beside_a_large_dense_body_is_no_drift():
    light = 0.01 * ((X > 60) & (BODY == 0))
    assert measure_shades(views(body=1, photons=1e7) + light).faintest < 0.02


@pytest.mark.parametrize("photons", [1e4, 1e6])
def test_a_fading_beam_neither_feigns_a_body_around_grains_nor_hides_one(photons):
    fading = np.linspace(0, 0.01, 16, dtype=np.float32)[:, None, None]
    assert measure_shades(views(0, 20, photons) + fading).faintest > 0.1
    assert measure_shades(views(0.003, 20, photons) + fading).faintest < 0.003


def test_a_steady_shade_all_around_grains_may_be_a_light_plate():
    assert measure_shades(views(0, 20) + 0.003).faintest < 0.004


def test_only_gaps_may_hide_a_body():
    assert measure_shades(views(1e-5, 20, 2e3)).hidden
    assert not measure_shades(views(1, 20, 2e3)).hidden


def wires(count, spread, plate):
    rng, shadows = np.random.default_rng(0), np.tile(plate * BODY, (16, 1, 1))
    for shadow in shadows:
        shadow[20:-20] += 0.2 * np.bincount(128 + rng.integers(-spread, spread, count), None, 256)
    return -np.log(rng.poisson(2e4 * np.exp(-shadows)) / 2e4).astype(np.float32)


@pytest.mark.parametrize(("count", "spread"), [(60, 20), (200, 70)])
def test_the_merged_shadows_of_wires_may_hide_any_body(count, spread):
    shades = measure_shades(wires(count, spread, plate=0))
    assert shades.hidden >= shades.faintest > 0


def test_a_light_plate_is_found_around_a_small_solid_shadow():
    pad = (abs(X) < 30) & (abs(Y) < 25)
    assert measure_shades(views(0.002, photons=2e4) + pad).faintest < 0.002


def test_a_beam_that_has_brightened_does_not_rule_a_body_out():
    assert measure_shades(views(0, 20, 1e6) - 0.001).hidden > 0.0009


def test_a_tiny_grain_keeps_its_shade_on_a_large_detector():
    frames = np.full((4, 64, 1024), 0.1, np.float32)
    frames[:, 10:12, 100:102] = 2
    shades = measure_shades(frames)
    assert shades.sharpest == 2 > 5 * shades.densest


def test_the_smooth_noise_that_a_phase_filter_leaves_in_air_makes_no_gaps():
    weak = views(photons=1e4) + 0.012 * (np.hypot(X / 75, Y / 35) < 1)
    shades = measure_shades(gaussian_filter(weak, (0, 4, 4)))
    assert not shades.hidden and shades.faintest > 0.05 * shades.densest


def test_around_a_smaller_body_that_noise_may_hide_another():
    weak = views(photons=1e4) + 0.012 * (np.hypot(X / 60, Y / 30) < 1)
    shades = measure_shades(gaussian_filter(weak, (0, 4, 4)))
    assert shades.hidden > 0.002 * shades.mean


def test_a_body_that_the_noise_hides_between_markers_is_not_ruled_out():
    assert measure_shades(views(3e-4, 20, 1e3)).hidden > 1.5e-4
    assert measure_shades(views(0, 20, 1e6)).hidden < 3e-5


def test_a_bodys_edge_is_no_faint_part_although_a_phase_filter_has_drawn_it_out():
    frames = -np.log(Paganin(8).apply(np.exp(-views(photons=1e5) - (np.hypot(X, 2 * Y) < 60))))
    assert measure_shades(frames, tail=8).faintest > 5 * measure_shades(frames).faintest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="around grains it passes for a body")
def test_the_tail_that_a_strong_phase_filter_leaves_in_air_is_no_faint_part():
    frames = views(balls=3, photons=2e4)
    squares = np.fft.fftfreq(96)[:, None] ** 2 + np.fft.rfftfreq(256) ** 2
    filtered = np.fft.irfft2(np.fft.rfft2(frames) / (1 + 1200 * squares))
    shades = measure_shades(filtered, tail=1200**0.5 / (2 * np.pi))
    assert shades.faintest > 0.05 * shades.densest


def test_a_wide_board_that_was_phase_filtered_with_repeated_edges_has_no_gaps(tmp_path):
    """With gaps, it is taken for markers in a light body and gets no hits."""
    board = {"size": 256, "slices": 40, "height": 112, "angles": 16, "sample_width": 2.7}
    simulation = Simulation(phantom="board", dose=8000, seed=11, **board | FRINGES)
    write_scan(Simulator(simulation), scan := tmp_path / "scan.h5")
    filter_by_hand(scan, simulation)
    with h5py.File(scan) as file:
        assert not measure_shades(-np.log(file["by_hand"][:])).hidden


def beside_a_block(share, photons):
    return views(photons=photons) + ((abs(X) < 80) & (abs(Y) < 30)) * np.where(X > 0, 1, share)


@pytest.mark.parametrize(("share", "photons"), [(0.01, 1e3), (0.01, 1e6), (0.08, 1e2), (0.08, 1e6)])
@pytest.mark.parametrize("drift", [0, 0.01])
def test_a_light_part_beside_a_dense_one_is_found_even_under_the_noise(share, photons, drift):
    found = measure_shades(beside_a_block(share, photons) + drift).lightest_part
    assert 0.2 * share < found < 1.2 * share


@pytest.mark.parametrize("photons", [1e2, 1e6])
@pytest.mark.parametrize("flaw", [0, 0.01, 0.01 * np.sin(Y / 12), X / 1e4], ids=range(4))
def test_neither_a_bodys_rim_nor_an_uneven_beam_is_a_light_part(photons, flaw):
    for frames in views(1, photons=photons), beside_a_block(1, photons):
        assert measure_shades(frames + flaw).lightest_part > 0.3


@pytest.mark.parametrize("seed", [1, 2])
def test_a_scintillators_blur_between_crowded_grains_is_no_body(seed):
    grains = simulator_of(replace(draw("scintillator", 256, seed), angles=16, voxels=False))
    shades = measure_shades(grains.attenuation())
    assert shades.faintest > 0.1 * shades.densest
