"""The narrow states of earlier releases keep their values. Their jobs resume in other tests."""

import numpy as np
import pytest

from nearhit.backends.host.state import DUAL_UNIT, State, in_memory
from nearhit.recon.start.narrow_saves import widen_row


@pytest.mark.parametrize("n", [2, 64, 70])
def test_widening_keeps_every_value_of_both_forms_of_line(n):
    rng, padded = np.random.default_rng(n), n + -n % 64
    parts = [
        ("dual", "u4", padded),
        ("x", "i2", padded),
        ("step", "i1", padded),
        ("units", "f", 16),
    ]
    lines = np.zeros((1, 2), parts)
    dual = rng.integers(-510, 511, (2, 3, padded))
    lines["dual"] = sum((dual[:, axis] & 1023) << 10 * axis for axis in range(3))
    lines["x"] = signed, roots = rng.integers([[-32767], [0]], [[32768], [65536]], (2, padded))
    lines["step"] = steps = rng.integers(-127, 128, (2, padded))
    lines["units"][0, :, :2] = [[0.5, 3], [-1e-5, 3]]
    widen_row(lines[..., None].view(np.uint8), state := State((1, 2, n), in_memory), 0)
    volume = np.array([0.5 * signed, 1e-5 * roots**2])
    np.testing.assert_allclose(state.volume[0], volume[:, :n], rtol=1e-6)
    np.testing.assert_allclose(state.ahead[0], (volume + 3 * steps)[:, :n], atol=0.01)
    np.testing.assert_allclose(state.dual[0] / DUAL_UNIT, dual[..., :n] / 510, rtol=4e-3)
