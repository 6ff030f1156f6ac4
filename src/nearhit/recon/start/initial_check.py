"""Whether the volume that a job starts from shows the sample that was scanned.

The scan shows a share `<x, b> / <x, N x>` of the detail `x` of a volume, where `b` is the data term
and `N` the normal operator. That is about 1 for its own sample, and about 0 for another. Under a
half, zeros fit the scan better.
"""

import numpy as np

from nearhit.backends.host.backend import HostBackend
from nearhit.engine.iteration import Engine
from nearhit.lamino.solver.placing import OnGrid

_SHORT = 0.05  # of the usual step: its square can be neglected
_LEAST_RUN, _RUNS = 4, 64
"""Detail is taken between runs of voxels, so that a slightly different axis leaves it alike."""


def is_worse_than_zeros(engine: Engine, backend: HostBackend, start: OnGrid) -> bool:
    """Collective. The engine must be at its `start`, and is so again afterwards."""
    if start.only_detail:  # the scan measures that, and so removes any that is false
        return False
    size = _SHORT / backend.lipschitz
    before, measured = _detail(backend, start)
    with engine.trial_step(size):
        after, _ = _detail(backend, start)
    expected = measured - (after - before) / (2 * size)
    return bool(expected > max(2 * measured, 0))


def _detail(backend: HostBackend, start: OnGrid) -> np.ndarray:
    """Its products with itself and with the data term's, where the initial volume reaches."""
    local, sums = backend.local, np.zeros(2)
    _, rows, columns = start.covered
    edges = np.array(columns[:: max(len(columns) // _RUNS, _LEAST_RUN)])
    arrays = backend.volumes[0], backend.data_term
    for cut in local.stream(local.cuts, lambda cut: [array[cut] for array in arrays]):
        for row in range(cut.start, cut.stop):
            if columns and row + local.rows.start in rows:
                runs = (np.add.reduceat(array[row], edges, axis=1)[:, :-1] for array in arrays)
                own, data = (np.diff(each.astype(float), 2) for each in runs)
                sums += np.sum(own * own), np.sum(own * data)
    return backend.team.allreduce(sums)
