"""Which of a solve's memory is touched ahead, while the set-up waits for files and links."""

from contextlib import AbstractContextManager

import numpy as np

from nearhit.recon.comm.stacks import InMemory
from nearhit.recon.solve.solver import Solver
from nearhit.recon.solve.workspace import Workspace
from nearhit.state.offload.first_touch import touching
from nearhit.state.saves.saver import Saver


def touch_ahead(workspace: Workspace, solver: Solver, saver: Saver) -> AbstractContextManager[None]:
    """In the order of first use."""
    w, state = workspace, list(solver.arrays().values())
    size = sum(array.nbytes for array in state)
    arrays: list[np.ndarray] = []
    if w.node.memory is None and isinstance(w.planes, InMemory) and w.budget.snapshot:
        arrays = [w.planes.spread.local, solver.data_term]
        if w.has_room_beside_spectra:
            arrays += [*state, saver.reserve_snapshots()[:size]]
    return touching(arrays, w.node.cores if arrays else 0)
