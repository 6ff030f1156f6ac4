"""The users' programs whose saves the archives hold. Changing them orphans those saves."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

import nearhit


@dataclass
class Beam:
    columns: int
    angles: np.ndarray


class Size(NamedTuple):
    rows: int
    columns: int


GEOMETRIES = {
    "plain": {"tilt": 20, "angles": np.arange(3.0), "name": "é", "z": 1j, "pair": (1, 2.5)},
    "records": [Beam(8, np.arange(4, dtype="f4")), Size(2, 3), np.float32(0.5)],
}


def solve(cluster, job, until, geometry=None):
    """Gives the iteration that it resumed from, its array and its own number."""
    with nearhit.open_state(cluster, job=job, geometry=geometry or GEOMETRIES[job]) as state:
        x = state.array("x", (6, 50), "i8")
        data = state.array("data", (6, 50), "i8", save="once")
        if not (start := state.resume()):
            data[:], state.values["t"] = np.arange(300).reshape(6, 50), 1
        for iteration in range(start, until):
            x += data
            state.values["t"] *= 2
            state.save(iteration + 1)
        return start, x.copy(), state.values["t"]
