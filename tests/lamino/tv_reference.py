"""TV's step on narrow states."""

import numpy as np

from nearhit.backends.cpu import tv
from nearhit.backends.host.state import State, in_memory
from nearhit.cache.local.codes import Table, narrow_values, pass_rows


def narrow_gradient(values, size=1.0):
    """As `Prox` takes it."""
    table = Table(len(values), values.shape[2], 16)
    kept = np.zeros((*values.shape[:2], table.row_bytes), np.uint8)
    pass_rows(values.astype(np.float32), table.update().adder(kept), write=False)
    return *narrow_values(kept), size


def narrow_state(shape):
    """After one step from zero, so that no part of it is."""
    state, target = State(shape, True, in_memory), np.random.default_rng(0).normal(0.5, 1, shape)
    step(state, 0.2, 0.7, False, narrow_gradient(-target))
    return state


def step(state, *settings):
    return tv.Prox(state, *settings).step(slice(0, state.shape[0]), None, {})
