"""Which of a solve's memory is touched ahead, while the job waits for files and links."""

from contextlib import AbstractContextManager

from nearhit.recon.comm.stacks import InMemory
from nearhit.recon.solve.solver import Solver
from nearhit.recon.solve.workspace import Workspace
from nearhit.state.offload.first_touch import touching
from nearhit.state.saves.saver import Saver


def touch_state(workspace: Workspace, solver: Solver) -> AbstractContextManager[None]:
    """For the time of the set-up, in the order of first use."""
    w, arrays = workspace, []
    if isinstance(w.planes, InMemory) and w.has_room_beside_spectra:
        arrays = [w.planes.spread.local, solver.data_term, *solver.arrays().values()]
    return touching(arrays, w.node.cores)


def touch_snapshot(
    workspace: Workspace, solver: Solver, saver: Saver
) -> AbstractContextManager[None]:
    """For the first iterations, once the spectra are gone."""
    size = sum(array.nbytes for array in solver.arrays().values())
    roomy = workspace.has_room_beside_spectra
    return touching([saver.reserve_snapshots()[:size]] if roomy else [], 1)
