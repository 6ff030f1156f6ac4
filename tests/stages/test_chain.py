"""The chain of stages, on plain arrays."""

import tracemalloc

import numpy as np
import pytest

from nearhit.stages.chain import Chain
from nearhit.stages.phase import Paganin, paganin_length
from nearhit.stages.pixels import Binning, MinusLog
from nearhit.stages.rays import distrust
from nearhit.stages.roll import Roll
from nearhit.stages.shifts import Shifts

STAGES = [Binning(4), MinusLog(), Roll(250.0, 0.1), Paganin(3.0), Shifts(np.array([[2.3, -4.6]]))]


def test_a_chain_bins_before_the_logarithm_and_treats_each_frame_alone():
    frames = np.random.default_rng(0).uniform(0.2, 1, (3, 40, 60)).astype(np.float32)
    chain = Chain((Binning(2), MinusLog())).rolled(15.0, 0.05)
    attenuation = chain.attenuation(frames.copy())
    means = frames.reshape(3, 20, 2, 30, 2).mean(axis=(2, 4))
    np.testing.assert_allclose(attenuation, -np.log(means), atol=1e-6)
    alone = chain.place(chain.attenuation(frames[2:].copy(), 2), 2)
    np.testing.assert_array_equal(chain.place(attenuation)[2:], alone)


def test_an_ideal_view_goes_to_the_detector_and_back():
    rows, columns = np.mgrid[:60, :80]
    spot = np.exp(-((rows - 20) ** 2 + (columns - 55) ** 2) / 18, dtype=np.float32)[None]
    chain = Chain().shifted([[2.5, -1.2]]).rolled(40.0, 0.2)
    seen = chain.on_detector(spot)
    assert np.abs(seen - spot).max() > 0.5
    np.testing.assert_allclose(chain.place(seen), spot, atol=2e-3)


def test_each_view_loses_its_own_shift_without_blur():
    rows, columns = np.mgrid[:50, :70]
    shifts = np.array([[0, 0], [3.4, -2.7], [-9.5, 0.25]])
    spots = [np.exp(-((rows - 25 - v) ** 2 + (columns - 35 - u) ** 2) / 4) for u, v in shifts]
    placed = Chain().shifted(shifts).place(np.float32(spots[1:]), 1)
    np.testing.assert_allclose(placed, [spots[0]] * 2, atol=1e-4)


def test_paganins_filter_damps_a_wave_as_its_formula_says():
    wave = np.cos(2 * np.pi * (np.arange(64) + 0.5) / 16)
    frames = np.tile(0.8 + 0.1 * wave, (1, 10, 1)).astype(np.float32)
    # In metres: 25 keV, 50 mm, and a period of 16 pixels of 1.6 µm.
    damping = 1 + np.pi * 4.9594e-11 * 0.05 * 450 / (16 * 1.6e-6) ** 2
    [filtered] = Paganin(paganin_length(25, 50, 1.6, 450)).apply(frames)
    np.testing.assert_allclose(filtered[5], 0.8 + 0.1 * wave / damping, atol=1e-5)


def test_a_starved_rays_weight_follows_its_photons():
    frame = np.full((8, 8), 0.5, np.float32)
    frame[1, :3] = 1.5, 5, 5 + np.log(2)
    weights = 1 - distrust(frame)
    assert weights[0, 0] == weights[1, 0] == 1
    assert 0.1 > weights[1, 1] == pytest.approx(2 * weights[1, 2], rel=1e-4)


@pytest.mark.parametrize("stage", STAGES, ids=lambda stage: type(stage).__name__)
def test_a_stage_takes_the_memory_that_it_states(stage):
    frames = np.full((1, 800, 1000), 0.5, np.float32)
    stage.apply(frames.copy(), 0)  # imports its libraries
    tracemalloc.start()
    shape = stage.apply(frames, 0).shape[1:]
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert stage.memory(*shape) / 2 <= peak <= stage.memory(*shape) + 100_000
