"""Loading the narrow states, of 7 bytes a voxel, that releases up to 0.4.0 saved.

Each line, the values at one (y, z), is padded to a multiple of 64 values, and holds in turn:

| Part | Form |
|---|---|
| TV's dual | A word for each value, with three signed components of ten bits |
| The volume | 16 bits: signed under a positive unit, unsigned roots under a negative one |
| The momentum | Signed counts of 8 bits |
| The units of those two | Floats, padded to 64 bytes |
"""

from functools import partial

import numpy as np

from nearhit.backends.host.backend import HostBackend
from nearhit.backends.host.state import DUAL_UNIT, State
from nearhit.parallel import parallel_map

NARROW = "narrow"
"""Starts the name of a narrow state's one array."""
_RUN, _UNITS_BYTES, _DUAL_UNIT = 64, 64, 510


def room_for(backend: HostBackend) -> dict[str, np.ndarray]:
    """Arrays to load the states into, by name. They take the room of the coming entries."""
    rows, nz, n = backend.data_term.shape
    shape = rows, nz, 7 * (n + -n % _RUN) + _UNITS_BYTES
    names = [f"{NARROW}{number}" for number in range(len(backend.states))]
    return {name: backend.store.cold_array(name, shape, np.uint8) for name in names}


def widen(backend: HostBackend, loaded: dict[str, np.ndarray]) -> None:
    """Give the backend's states the values of those arrays."""
    for narrow, state in zip(loaded.values(), backend.states, strict=True):
        _widen_state(backend, narrow, state)


def _widen_state(backend: HostBackend, narrow: np.ndarray, state: State) -> None:
    local = backend.local
    for rows in local.stream(local.cuts, lambda cut: [narrow[cut], *state.views(cut)]):
        parallel_map(partial(widen_row, narrow, state), range(rows.start, rows.stop), local.pool)


def widen_row(narrow: np.ndarray, state: State, row: int) -> None:
    n = state.shape[2]
    padded = n + -n % _RUN
    dual, x, momentum, units = np.split(narrow[row], [4 * padded, 6 * padded, 7 * padded], 1)
    unit, momentum_unit = np.hsplit(units.view(np.float32)[:, :2], 2)
    squares = np.square(x.view(np.uint16), dtype=np.float32)
    state.volume[row] = np.where(unit > 0, x.view(np.int16), squares)[:, :n] * np.abs(unit)
    state.ahead[row] = state.volume[row] + momentum.view(np.int8)[:, :n] * momentum_unit
    for component in range(3):
        counts = dual.view(np.int32)[:, :n] << 22 - 10 * component >> 22
        state.dual[row, :, component] = counts * (DUAL_UNIT // _DUAL_UNIT)
