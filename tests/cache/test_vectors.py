"""The native arithmetic on a few keys and the passes of a planned miss, against NumPy's."""

import numpy as np
import pytest
from numpy.testing import assert_allclose

from nearhit.cache.native import _vectors
from nearhit.cache.policy.gates import fit_blend

KEYS = np.cumsum(np.random.default_rng(0).standard_normal((5, 130), np.float32), 0) + 9


def test_a_gram_matrix_takes_arrays_and_bytes():
    assert_allclose(_vectors.gram([KEYS[0].tobytes(), *KEYS[1:]]), KEYS.astype(float) @ KEYS.T)


@pytest.mark.parametrize("keys", [[], [KEYS[0], KEYS[1, 1:]], [KEYS[0].astype(float)], [b""] * 9])
def test_keys_that_do_not_fit_are_refused(keys):
    with pytest.raises(ValueError, match="keys"):
        _vectors.gram(keys)


def test_a_dim_input_is_fitted_by_stored_inputs_that_lie_on_one_line():
    fit = fit_blend(_vectors.gram([np.float32(size) * KEYS[0] for size in (1e-9, 1, 2, 3)]))
    assert abs(np.dot(fit.weights, [1, 2, 3])) < 1e-4 and fit.residual < 1e-3


@pytest.mark.parametrize("dtype", "fd")
@pytest.mark.parametrize("size", [0, 1, 37, 40_003])
def test_a_miss_aims_ahead_and_finds_the_largest_change(dtype, size):
    now, last, out = np.random.default_rng(size).standard_normal((3, size)).astype(dtype)
    _vectors.aim(out, now, last, 1.5)
    assert_allclose(out, now + 1.5 * (now - last), atol=1e-5)
    assert _vectors.peak(now, last) == np.abs(now - last).max(initial=0)


def test_unlike_arrays_are_not_aimed_at_or_compared():
    with pytest.raises(ValueError, match="one size"):
        _vectors.aim(np.zeros(3), np.zeros(3), np.zeros(2), 1.0)
    assert _vectors.peak(np.zeros(2), np.zeros(4, "f")) == np.inf
