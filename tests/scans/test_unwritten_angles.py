"""Angles that were never written read as 0°, and so do those of a stage that returns there."""

import h5py
import numpy as np
import pytest

from nearhit.errors import NearhitError
from nearhit.lamino.simulation import projector
from tests.scans.making import Made, read, write_exchange


def scan(path, true, stored, noise=0.0, **storage):
    """Beads on a turning stage. Entries of `stored` that are NaN are never written."""
    rng = np.random.default_rng(1)
    turn, (rows, columns) = np.radians(true)[:, None, None], np.ogrid[:24, :48]
    depth = sum(
        np.exp(-((columns - 24 - x * np.cos(turn) - y * np.sin(turn)) ** 2 + (rows - z) ** 2) / 18)
        for x, y, z in rng.uniform((-14, -14, 2), (14, 14, 22), (9, 3))
    )
    frames = 1e4 * (np.exp(-depth / 3) + noise * rng.normal(size=depth.shape))
    made = Made(frames.astype("u2"), np.full((2, 24, 48), 10_000, "u2"), None, None, None)
    with h5py.File(write_exchange(path, made, without=("theta", "data_dark")), "a") as file:
        theta = file.create_dataset("exchange/theta", (len(true),), "f8", **storage)
        theta[np.flatnonzero(np.isfinite(stored))] = stored[np.isfinite(stored)]
    return path


@pytest.mark.parametrize("storage", [{}, {"chunks": (8,)}, {"fillvalue": -1}])
@pytest.mark.parametrize("first, span", [(0, 360), (0, 180), (-90, 180), (20, 180)])
@pytest.mark.parametrize("lost", [np.s_[80:], np.s_[91:], np.s_[64:68]])
def test_unwritten_angles_stop_the_run(tmp_path, storage, first, span, lost):
    true = first + np.arange(96) * span / 96
    stored = true.copy()
    stored[lost] = np.nan
    path = scan(tmp_path / "s.h5", true, stored, 0.01, **storage)
    with pytest.raises(NearhitError, match=rf"angle of projection {lost.start}\b"):
        read(path)
    np.testing.assert_allclose(read(path, end_proj=lost.start)[1], true[: lost.start], atol=1e-9)


@pytest.mark.parametrize("noise", [0, 0.02, 0.15])
@pytest.mark.parametrize(
    "true",
    [
        np.r_[np.arange(90) * 2, 0, 0, 0],
        np.r_[np.arange(90) * 4, 0, 0],
        np.r_[np.arange(90) * 3.9, 0],
        np.r_[np.arange(90) * 2, 180, 90, 0],
        np.r_[0, 0, np.arange(90) * 2 - 90],
        np.r_[0, np.arange(90) * 2 + 30, 0],
        np.r_[np.arange(45) * 4, np.arange(45) * 4],
        np.arange(90) * 137.5 % 360,
        np.r_[np.arange(90) * 137.5 % 360, np.zeros(5)],
        np.r_[np.arange(90) * 2, np.zeros(5)],
    ],
)
def test_a_stage_may_return_to_zero(tmp_path, true, noise):
    true = true.astype(float)
    np.testing.assert_allclose(read(scan(tmp_path / "s.h5", true, true, noise))[1], true)


def test_unwritten_angles_in_random_order(tmp_path):
    true = np.arange(96) * 137.5 % 360
    with pytest.raises(NearhitError, match="angle of projection"):
        read(scan(tmp_path / "s.h5", true, np.r_[true[:80], np.full(16, np.nan)]))


@pytest.mark.parametrize(
    "true", [np.delete(np.arange(120) * 1.5, 1), np.r_[0:60:3.0, 60:120, 120:180:3]]
)
def test_a_true_zero_at_which_the_sample_is_square_to_the_beam(tmp_path, true):
    pillar = projector.shapes(projector.Kind.BOX, [0, 0, 0], [14, 14, 12], 0.02)
    frames = 1e4 * np.exp(-projector.project(pillar, np.radians(true), 0, 48, 64))
    made = Made(frames.astype("u2"), np.full((2, 48, 64), 10_000, "u2"), None, true, None)
    path = write_exchange(tmp_path / "s.h5", made, without=("data_dark",))
    np.testing.assert_allclose(read(path)[1], true)
