"""The ramp filter is the convolution that it stands for, at every vector width."""

import numpy as np
import pytest

from nearhit.lamino.native import builds
from nearhit.lamino.operators.ramp import Ramp


@pytest.mark.parametrize("lanes", builds.widths())
@pytest.mark.parametrize("count", [1, 37])
@pytest.mark.parametrize(("columns", "ends"), [(range(45), "constant"), (range(-13, 71), "edge")])
def test_it_filters_the_padded_rows(monkeypatch, lanes, count, columns, ends):
    monkeypatch.setattr(builds, "operators", lambda: builds.build(lanes))
    rows, out = np.random.default_rng(0).random((count, 45), "f4"), np.empty((count, 84), "f4")
    Ramp(45, columns, ends == "edge").filter(rows, 3.0, out := out[:, : len(columns)])
    first = (96 - len(columns)) // 2
    padded = np.pad(rows, ((0, 0), (first - columns.start, 51 - first + columns.start)), ends)
    lags = np.fft.fftfreq(96, 1 / 96)
    gains = np.fft.fft(np.sinc(lags) / 2 - np.sinc(lags / 2) ** 2 / 4) * np.cos(np.pi * lags / 96)
    expected = 3 * np.fft.ifft(np.fft.fft(padded) * gains).real[:, first : first + len(columns)]
    np.testing.assert_allclose(out, expected, atol=1e-6)
