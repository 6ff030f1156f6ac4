"""One node's rows of a job's solves, which advance in lockstep: one for each TV weight."""

from typing import Any

import numpy as np

from nearhit.lamino.solver import step_size
from nearhit.lamino.solver.fista import Fista, Sums
from nearhit.lamino.solver.survey import tv_threshold
from nearhit.recon.job.run_report import Tally
from nearhit.recon.partition import length
from nearhit.recon.solve.halos import Neighbours
from nearhit.recon.solve.normal import Normal
from nearhit.recon.solve.workspace import Workspace
from nearhit.state.offload.constant import ConstantRows


class Solver:
    """Holds the state. Its step is in the `Tally` that is saved with it."""

    def __init__(self, workspace: Workspace) -> None:
        self._workspace = workspace
        geometry, problem, norm = (
            workspace.geometry,
            workspace.spec.problem,
            workspace.operator.lipschitz,
        )
        self.solves = [
            Fista(
                workspace.local,
                1 / norm,
                tv_threshold(geometry, workspace.spec.survey, norm, weight),
                problem.nonnegative,
                str(number),
            )
            for number, weight in enumerate(() if problem.direct else problem.tv_weights)
        ]
        shape = length(workspace.rows), geometry.nz, geometry.n
        self.data_term = workspace.local.array("data", shape, np.float32)
        # The steps only read it, so they may take its rows from cache-only nodes.
        self._data: Any = ConstantRows(self.data_term, workspace.local.cuts, workspace.pager)
        self.neighbours = Neighbours(workspace.mesh, workspace.couriers)

    @property
    def volumes(self) -> list[np.ndarray]:
        """The results. A filtered backprojection has no solve, and is held as the data term."""
        return [solve.volume for solve in self.solves] or [self.data_term]

    def arrays(self) -> dict[str, np.ndarray]:
        """The state that changes, by name."""
        return {name: array for solve in self.solves for name, array in solve.arrays().items()}

    def step(self, normal: Normal, iteration: int, tally: Tally) -> np.ndarray:
        """Collective. Returns this node's `Sums` for each solve."""
        sums = []
        for number, solve in enumerate(self.solves):
            done = iteration - tally.discarded - 1
            planes = normal.apply(solve.ahead, number, zero=done == 0)
            halos = self.neighbours.swap(solve, number, normal.bits(number))
            shortening, watcher = tally.shortening or 1.0, normal.watcher(number)
            sums.append(solve.step(done, planes, self._data, shortening, halos, watcher))
        normal.next_iteration()
        return np.array(sums)

    def check_step(self, normal: Normal, iteration: int, sums: list[Sums], tally: Tally) -> None:
        """Collective. Start again with a measured step, if the summed `sums` call for it."""
        if tally.shortening is not None or not any(map(step_size.turned_back, sums)):
            return
        with self._workspace.timer.timed("step size"):
            norm = step_size.measure_norm(self.solves[0], self.data_term, normal.exact)
            tally.shortening = step_size.shortening(self._workspace.operator.lipschitz, norm)
            tally.discarded = iteration
            for solve in self.solves:
                solve.reset()
