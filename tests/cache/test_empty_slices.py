"""Blending where a location's input shrinks to nothing."""

import numpy as np
import pytest

from nearhit.cache.policy.gates import fit_blends, inner_products


@pytest.mark.parametrize("size", [0.0, 1e-9])
@pytest.mark.parametrize("locations", [(), (2,)])
def test_a_dim_input_is_fitted_by_stored_inputs_that_lie_on_one_line(size, locations):
    line = np.ones((*locations, 512), np.float32)
    stored = np.stack([line, 2 * line, 4 * line], axis=-2)
    fit = fit_blends(inner_products(size * line, stored), radius=1000.0, linear=True)
    np.testing.assert_allclose(np.dot(fit.weights, [1, 2, 4]), size, atol=1e-12)
