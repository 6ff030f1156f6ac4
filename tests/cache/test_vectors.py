"""The native arithmetic on a few keys, against NumPy's."""

import numpy as np
import pytest
from numpy.testing import assert_allclose

from nearhit.cache.native import _vectors
from nearhit.cache.policy.gates import compare_results, fit_blends, inner_products
from nearhit.cache.policy.solver_path import SolverPath

KEYS = np.cumsum(np.random.default_rng(0).standard_normal((6, 3, 128), np.float32), 0) + 9


@pytest.mark.parametrize("radius", [1.0, 13.0, 18.0, 99.0])
@pytest.mark.parametrize("linear", [False, True])
def test_one_key_is_fitted_as_an_array_of_one(radius, linear):
    keys = KEYS[:5, 0]
    one = fit_blends(_vectors.gram(list(keys)), radius, linear)
    many = fit_blends(inner_products(keys[None, 0], keys[None, 1:]), radius, linear)
    for own, expected in zip(one, many, strict=True):
        assert_allclose(np.ravel(own), np.ravel(expected), rtol=1e-8)


def test_a_result_has_its_size_even_if_nothing_is_known_of_the_entries():
    unknown = np.full(128, np.nan, np.float32)
    error, change, size = compare_results(KEYS[0, 0], [unknown], [1.0], 0)
    assert np.isnan([error, change]).all()
    assert size == pytest.approx(np.sum(KEYS[0, 0] ** 2))


@pytest.mark.parametrize("locations", [None, 3])
def test_a_path_has_the_steps_heading_and_momentum_of_its_keys(locations):
    keys, path = KEYS if locations else KEYS[:, 0], SolverPath(locations)
    assert not np.any(path.follow(keys[0]))
    heading, momentum, last = None, 0, 0
    for key, step in zip(keys[1:], np.diff(keys, axis=0), strict=True):
        length = np.linalg.norm(step, axis=-1, keepdims=True)
        heading = step / length if heading is None else 0.25 * step / length + 0.75 * heading
        momentum = (momentum + step) / 2
        vectors = step, length * heading, step - last, momentum, step - momentum
        assert_allclose(path.follow(key), np.square(vectors).sum(-1), rtol=1e-5)
        assert_allclose(_vectors.moments(path.change), [np.sum(step**p) for p in (2, 4)], 1e-5)
        last = step


@pytest.mark.parametrize(
    "keys", [[], [KEYS[0, 0]] * 18, [KEYS[0, 0], KEYS[0, 0, 1:]], [np.zeros(8)]]
)
def test_keys_that_do_not_fit_are_refused(keys):
    with pytest.raises(ValueError, match="unlike, or too many"):
        _vectors.gram(keys)
