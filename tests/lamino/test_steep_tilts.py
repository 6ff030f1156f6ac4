"""The solver keeps the samples that a steep tilt aliases, which the public projector leaves out."""

import numpy as np
import pytest

from benchmarks.geometry_checks import solve
from nearhit.checks.geometry.examine import Given
from nearhit.lamino.operators.planes import Planes

DEGREES = np.arange(96) * 3.75

pytestmark = pytest.mark.usefixtures("one_blas_thread")


def blobs(tilt):
    """`[y, z, x]` of Gaussians of one voxel, which the aliases harm most, and their exact views."""
    y, z, x = np.ogrid[:48, :16, :48]
    _, row, column = np.ogrid[:1, -24:24, -24:24]
    a, t = np.radians(tilt), np.radians(DEGREES)[:, None, None]
    volume, frames = 0, 0
    for X, Y, Z in np.random.default_rng(0).uniform(-1, 1, (30, 3)) * [12, 12, 4]:
        volume += np.exp(-((x - 24 - X) ** 2 + (23 - y - Y) ** 2 + (z - 8 - Z) ** 2) / 2)
        u = X * np.cos(t) + Y * np.sin(t)
        v = (Y * np.cos(t) - X * np.sin(t)) * np.sin(a) + Z * np.cos(a)
        frames += np.sqrt(2 * np.pi) * np.exp(-((column - u) ** 2 + (row - v) ** 2) / 2)
    noise = np.random.default_rng(1).normal(0, 0.01, frames.shape)
    return volume / 10, (frames + noise).astype("f4") / 10


@pytest.mark.parametrize("tilt", [45, 75])
def test_a_volume_is_no_truer_without_the_aliased_samples(monkeypatch, tilt):
    (truth, frames), given = blobs(tilt), Given(tilt, 24, 0.0, (16, 0))
    kept = solve(frames, DEGREES, given)
    kernel, backproject = Planes.kernel, Planes.backproject

    def without_aliases(planes, p, spectrum, out):
        spectrum.put(planes.aliased(p, planes.angles), 0)
        backproject(planes, p, spectrum, out)

    monkeypatch.setattr(Planes, "kernel", lambda planes, p, out: kernel(planes, p, out, False))
    monkeypatch.setattr(Planes, "backproject", without_aliases)
    left_out = solve(frames, DEGREES, given)
    assert not np.array_equal(kept, left_out)
    assert np.linalg.norm(kept - truth) < 1.03 * np.linalg.norm(left_out - truth)
