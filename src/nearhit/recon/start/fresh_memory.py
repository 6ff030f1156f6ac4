"""Which of a solve's memory is touched ahead, while the job waits for files and links."""

from contextlib import AbstractContextManager

from nearhit.recon.solve.solver import Solver
from nearhit.recon.solve.workspace import Workspace
from nearhit.state.offload.first_touch import touching
from nearhit.state.saves.saver import Saver


def touch_state(workspace: Workspace, solver: Solver) -> AbstractContextManager[None]:
    """Collective. For the time of the set-up, in the order of first use."""
    arrays = []
    if workspace.budget.roomy:
        arrays = [solver.data_term, *solver.arrays().values(), *solver.entries()]
    return touching(arrays, max(workspace.node.cores // 2, 1))


def touch_snapshot(
    workspace: Workspace, solver: Solver, saver: Saver
) -> AbstractContextManager[None]:
    """For the first iterations, once the spectra are gone."""
    size = sum(array.nbytes for array in solver.arrays().values())
    return touching([saver.reserve_snapshots()[:size]] if workspace.budget.roomy else [], 1)
