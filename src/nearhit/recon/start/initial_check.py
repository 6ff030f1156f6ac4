"""Whether the volume that a job starts from shows the sample that was scanned.

The scan shows a share `<x, b> / <x, N x>` of the detail `x` of a volume, where `b` is the data term
and `N` the normal operator. That is about 1 for its own sample, and about 0 for another. Under a
half, zeros fit the scan better.
"""

import numpy as np

from nearhit.backends.host.backend import HostBackend
from nearhit.engine.iteration import Engine
from nearhit.errors import NearhitError
from nearhit.lamino.solver.placing import OnGrid

_SHORT = 0.05  # of the usual step: its square can be neglected
_LEAST_RUN, _RUNS = 4, 128
"""Detail is taken between runs of voxels, so that a slightly different axis leaves it alike."""
_NEARLY_ALL = 0.9
_REMEDY = "Leave it out, or pass --no-checks to start from it all the same"


def check_initial(engine: Engine, backend: HostBackend, start: OnGrid, path: str) -> None:
    """Collective. The engine must be at its `start`, and is so again afterwards."""
    g = backend.geometry
    covered, solved = len(start.covered[0]), g.nz - 2 * g.rim
    if g.tilt and covered < _NEARLY_ALL * solved - 1:
        raise NearhitError(
            f"--initial {path} holds only {covered} of the {solved} slices, and a tilted scan "
            f"hardly moves mass into the others. {_REMEDY}"
        )
    size = _SHORT / backend.lipschitz
    before, measured = _detail(backend, start)
    with engine.trial_step(size):
        after, _ = _detail(backend, start)
    expected = measured - (after - before) / (2 * size)
    if expected > max(2 * measured, 0):
        raise NearhitError(
            f"the scan shows only {max(measured, 0) / expected:.0%} of the detail in --initial "
            f"{path}, so that volume is of another sample, geometry or unit, and would leave false "
            f"densities behind. {_REMEDY}"
        )


def _detail(backend: HostBackend, start: OnGrid) -> np.ndarray:
    """Its products with itself and with the data term's, where the initial volume reaches."""
    local, sums = backend.local, np.zeros(2)
    _, rows, columns = start.covered
    run = max(backend.geometry.n // _RUNS, _LEAST_RUN)
    edges = np.arange(columns.start, columns.stop, run)
    arrays = backend.volumes[0], backend.data_term
    for cut in local.stream(local.cuts, lambda cut: [array[cut] for array in arrays]):
        for row in range(cut.start, cut.stop):
            if row + local.rows.start in rows:
                runs = (np.add.reduceat(array[row], edges, axis=1)[:, :-1] for array in arrays)
                own, data = (np.diff(each.astype(float), 2) for each in runs)
                sums += np.sum(own * own), np.sum(own * data)
    return backend.team.allreduce(sums)
