"""Holding the data term that an earlier release saved against the one that this release makes.

A job's id covers the raw frames and the options, but not what a release makes of them: its flats,
its repairs, and its fill of gaps and of a wide sample's margin.
"""

import numpy as np

from nearhit.backends.host.backend import HostBackend

_CLOSE = 1e-3
"""In relative L2. The volumes of data terms that are this close agree to well within 1%."""
_CLOSE_IF_WIDE = 0.1
"""A wide sample's margin is an estimate in any release. Within this, a job keeps its own."""


def room_for(backend: HostBackend, data_term: np.ndarray) -> np.ndarray:
    """For the saved one. It lies on the disk, since no budget counts it."""
    return backend.store.pager.array("inherited", data_term.shape, data_term.dtype, 0)


def take_if_close(backend: HostBackend, saved: np.ndarray, today: np.ndarray) -> bool:
    """Collective. Overwrite `today` with `saved`, unless that would give another volume."""
    sums, rows = np.zeros(2), range(len(today))
    for y in backend.local.stream(rows, lambda y: [saved[y], today[y]]):
        sums += [np.square(each, dtype="f8").sum() for each in (saved[y] - today[y], today[y])]
    difference, size = backend.team.allreduce(sums)
    limit = _CLOSE_IF_WIDE if backend.geometry.wide else _CLOSE
    if is_close := bool(difference <= limit**2 * size):
        for y in backend.local.stream(rows, lambda y: [saved[y], today[y]]):
            today[y] = saved[y]
    return is_close
