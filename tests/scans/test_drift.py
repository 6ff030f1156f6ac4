import numpy as np
import pytest

from nearhit.errors import NearhitError
from nearhit.scans.volumes.drift import Drift, contrast_change, measure_drift

rng = np.random.default_rng(0)
SAMPLE = np.s_[10:30, 40:200, 60:220]
REFERENCE = np.zeros((40, 256, 256), np.float32)
REFERENCE[SAMPLE] = rng.uniform(0.9, 1.1, REFERENCE[SAMPLE].shape)
VOLUME = REFERENCE + rng.normal(0, 0.002, REFERENCE.shape).astype(np.float32)


@pytest.mark.parametrize("scale", [1, -1, 1e-25, 1e25])
def test_drift_is_what_the_definitions_say(scale):
    found = measure_drift(VOLUME * np.float32(scale), REFERENCE * np.float32(scale))
    error, inside = (VOLUME - REFERENCE).astype(float), REFERENCE[SAMPLE].astype(float)
    norm = np.linalg.norm
    assert found.whole == pytest.approx(norm(error) / norm(inside), 1e-4)
    assert found.sample == pytest.approx(norm(error[SAMPLE]) / norm(inside - inside.mean()), 1e-4)
    assert found.sample_fraction == inside.size / error.size
    assert found.largest_difference == pytest.approx(abs(error).max() / inside.max(), 1e-3)
    assert found.whole < 0.01 < 0.02 < found.sample


def test_a_faint_haze_is_not_sample():
    hazy = REFERENCE + np.float32(0.02)
    assert measure_drift(hazy, hazy) == Drift(0, 0, REFERENCE[SAMPLE].size / hazy.size, 0)


def test_empty_and_broken_volumes():
    zeros = np.zeros((2, 4, 4), "f4")
    assert measure_drift(zeros, zeros) == Drift(0, 0, 0, 0)
    assert measure_drift(zeros + 1, zeros).whole == np.inf
    with pytest.raises(NearhitError, match="shapes differ"):
        measure_drift(zeros[:1], zeros)
    with pytest.raises(NearhitError, match="the volume has NaN"):
        measure_drift(zeros * np.nan, zeros)


def test_contrast_change_is_the_worst_feature():
    assert contrast_change(np.array([1.0, -0.7]), np.array([1.05, -1.0])) == pytest.approx(0.3)
