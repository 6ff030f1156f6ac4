"""A pillar's outline shows nothing of a move along it, so only its grains can."""

import numpy as np
import pytest

import nearhit
from tests.lamino.pillars import pillar_views

DEGREES = np.arange(120) * 3.0


def left_over(contrast, jitter, seed):
    rng = np.random.default_rng(seed)
    shifts = rng.normal(0, jitter, (len(DEGREES), 2))
    views = pillar_views(np.radians(DEGREES), shifts, 32, contrast, seed=seed)
    views += rng.normal(0, 0.005, views.shape)
    return nearhit.find_shifts(views, nearhit.Geometry(DEGREES, 0, (32, 96), 32, 48)) - shifts


@pytest.mark.parametrize(
    ("contrast", "jitter", "seed"),
    [(0.1, 1, 0), (0.1, (0, 1), 1), (0.1, 2, 2), (1, 1, 3), (0.3, 1, 4)],
)
def test_a_pillar_is_aligned_along_itself(contrast, jitter, seed):
    assert left_over(contrast, jitter, seed)[:, 1].std() < 0.2 * np.max(jitter)


def test_a_steady_pillar_gets_no_shifts():
    assert not left_over(0.1, 0, 0).any()
