"""A volume scales with its frames, unless single precision can't hold it. Then it is refused."""

import pytest

import nearhit
from tests.arrays.test_solve import scan
from tests.recon.jobs import distance

both_solves = pytest.mark.parametrize("no_cache", [True, False], ids=["exact", "cached"])


@both_solves
@pytest.mark.parametrize("tv_weight", [0.01, 1])
@pytest.mark.parametrize("scale", [2e-20, 1e-15])
def test_the_volume_scales_with_the_frames(scale, tv_weight, no_cache):
    frames, g = scan()
    frames = frames / frames.max()
    expected = nearhit.solve(frames, g, tv_weight=tv_weight, no_cache=True)
    found = nearhit.solve(frames * scale, g, tv_weight=tv_weight, no_cache=no_cache)
    assert distance(found.astype(float) / scale, expected) < 1e-4


@both_solves
@pytest.mark.parametrize("scale", [1e-22, 1e-33, 1e-42])
def test_smaller_frames_are_refused(scale, no_cache):
    frames, g = scan()
    with pytest.raises(nearhit.NearhitError, match="too small for the solver's single precision"):
        nearhit.solve(frames.astype(float) * scale, g, no_cache=no_cache)
