"""Extreme frames end in a volume, a question or a clear refusal, and never in NumPy's errors."""

from contextlib import suppress

import numpy as np
import pytest

import nearhit
from nearhit.lamino.simulation.projector import Kind, project, shapes

DEGREES = np.arange(48) * 7.5


@pytest.mark.parametrize("scale", [1e18, -1e25, 1e37])
@pytest.mark.parametrize("align", [False, True])
def test_frames_too_large_for_single_precision_are_refused_before_any_fit(scale, align):
    frames = scale * project(
        shapes(Kind.ELLIPSOID, [1, 0, 0], 8, 0.1), np.radians(DEGREES), 0.3, 32, 32
    )
    with pytest.raises(nearhit.NearhitError, match="too large for the solver's single precision"):
        nearhit.solve(frames, nearhit.Geometry(DEGREES, 17, (32, 32), 8), align=align)


@pytest.mark.parametrize(("tilt", "shape"), [(-30, (60, 16, 24)), (1, (48, 8, 16))])
def test_level_frames_without_noise_can_be_examined(tmp_path, tilt, shape):
    views = np.arange(shape[0])
    frames = np.ones(shape, "f4") * (0.1 + (views > len(views) / 2) + views / 1180)[:, None, None]
    given = {"lamino_angle": tilt, "slices": 8, "no_checks": True}
    with suppress(nearhit.OpenQuestions):
        nearhit.reconstruct(
            frames, angles=views * 360 / len(views), normalised="attenuation", iterations=2,
            out=tmp_path / "v.h5", nodes=1, **given,
        )  # fmt: skip
