"""The chain of stages, on plain arrays."""

import tracemalloc

import numpy as np
import pytest

from nearhit.stages.chain import Chain
from nearhit.stages.pixels import Binning, MinusLog
from nearhit.stages.roll import Roll

STAGES = [Binning(4), MinusLog(), Roll(250.0, 0.1)]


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
    chain = Chain().rolled(40.0, 0.2)
    seen = chain.on_detector(spot)
    assert np.abs(seen - spot).max() > 0.5
    np.testing.assert_allclose(chain.place(seen), spot, atol=2e-3)


@pytest.mark.parametrize("stage", STAGES, ids=lambda stage: type(stage).__name__)
def test_a_stage_takes_the_memory_that_it_states(stage):
    frames = np.full((1, 800, 1000), 0.5, np.float32)
    stage.apply(frames.copy(), 0)  # imports its libraries
    tracemalloc.start()
    shape = stage.apply(frames, 0).shape[1:]
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert stage.memory(*shape) / 2 <= peak <= stage.memory(*shape) + 100_000
