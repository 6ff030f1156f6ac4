"""A warm start's volume as a node keeps it for its saves, since the solve may begin again."""

import numpy as np

from nearhit.backends.host.backend import HostBackend
from nearhit.spans import shifted


class KeptStart:
    """An engine's `Start`, for this node's rows. They lie on its disk unless memory is ample."""

    read_per_voxel = 1.0

    def __init__(self, backend: HostBackend, is_limited: bool) -> None:
        self._backend, self._local = backend, backend.local
        store, first = backend.store, backend.volumes[0]
        self.slices_at_once = first.shape[1]
        memory = first.nbytes if store.budget.roomy and not is_limited else 0
        backend.local.allocate(backend.declared.start, memory)

    @property
    def rows(self) -> np.ndarray:
        return self._local.arrays.values(self._backend.declared.start)

    def take(self) -> None:
        """From the first solve, which must be at its start."""
        rows, first = self.rows, self._backend.volumes[0]
        for y in self._local.stream(range(len(rows)), lambda y: [rows[y], first[y]]):
            rows[y] = first[y]

    def __call__(self, rows: slice, slices: slice) -> np.ndarray:
        block = self.rows[shifted(rows, -self._local.rows.start), slices]
        with self._local.store.pager.using([block]):
            return block.copy()
