import math

import msgspec
import numpy as np
import pytest

from nearhit.errors import NearhitError
from nearhit.lamino.geometry import Geometry, make_geometry
from nearhit.lamino.operators import spectra
from nearhit.lamino.solver.momentum import momentum

SCAN = dict(angles=[0.0, 1.0], tilt_degrees=20, height=100, width=201)


def test_defaults_follow_the_detector():
    geometry = make_geometry(**SCAN)
    assert (geometry.n, geometry.nz, geometry.axis) == (200, 108, 100.5)
    assert geometry.crop == slice(0, 200)
    assert msgspec.json.decode(msgspec.json.encode(geometry), type=Geometry) == geometry


def test_a_wide_grid_is_cropped_about_the_axis():
    geometry = make_geometry(**SCAN, grid=255)
    assert (geometry.n, geometry.wide, geometry.crop) == (256, True, slice(28, 228))


def test_rows_that_the_slab_cannot_reach_cost_no_planes():
    low, tall = (make_geometry(**SCAN | dict(height=height), slices=20) for height in (90, 2000))
    assert low.planes == tall.planes < 0.55 * (200 * math.sin(low.tilt) + 20)


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        (dict(angles=[]), "angles"),
        (dict(angles=[0, math.nan]), "angles"),
        (dict(tilt_degrees=90), "lamino angle"),
        (dict(tilt_degrees=math.nan), "lamino angle"),
        (dict(width=1), "too small"),
        (dict(axis=-1), "rotation axis"),
        (dict(axis=math.nan), "rotation axis"),
        (dict(slices=0), "slice"),
        (dict(weighting=2), "weighting"),
        (dict(z_offset=500), "sees nothing"),
    ],
)
def test_bad_input_is_named(change, cause):
    with pytest.raises(NearhitError, match=cause):
        make_geometry(**SCAN | change)


@pytest.mark.parametrize("change", [{}, dict(slices=9, axis=60.4), dict(grid=300, z_offset=70)])
def test_padding_and_spectra_have_their_adjoints(change):
    geometry, rng = make_geometry(**SCAN | change), np.random.default_rng(0)
    projections = rng.standard_normal((2, 100, 201), np.float32)
    forward = spectra.to_spectra(geometry, spectra.pad(geometry, projections))
    other = (forward + rng.standard_normal((*forward.shape, 2)) @ [1, 1j]).astype(np.complex64)
    back = spectra.unpad(geometry, spectra.from_spectra(geometry, other))
    assert np.vdot(other, forward).real == pytest.approx(np.vdot(back, projections), rel=1e-4)


def test_momentum_is_that_of_fista():
    assert [momentum(i) for i in range(3)] == pytest.approx([0, 0.28175, 0.43404], abs=1e-5)
    assert momentum(1000) == pytest.approx(1 - 3 / 1000, abs=1e-4)
