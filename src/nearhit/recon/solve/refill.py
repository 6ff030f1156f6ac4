"""Filling the columns beside the detector again, from a rough solve at full resolution.

With the axis a little off the middle, the coarse fill tells the rim that it has no detail. The data
term is linear in the fill, so the fill's part is kept aside and then exchanged for a sharp one.
"""

import numpy as np

from nearhit.lamino.operators.spectra import beside_detector
from nearhit.lamino.solver import step_size
from nearhit.lamino.solver.fista import Sums
from nearhit.recon.comm.stacks import Stack
from nearhit.recon.solve.halos import HaloSwap
from nearhit.recon.solve.normal import Normal
from nearhit.recon.solve.solver import Solver
from nearhit.recon.solve.workspace import Workspace

_ROUGH_ITERATIONS = 20
_SHORTENINGS = (1.0, 0.5, 0.2, 0.05)


class Refill:
    """The coarse fill's part of this node's data term. Every method is collective."""

    def __init__(self, workspace: Workspace, detector: Stack) -> None:
        self._workspace = w = workspace
        shape = (w.rows.stop - w.rows.start, w.geometry.nz, w.geometry.n)
        self._coarse = w.local.array("fill", shape, np.float32)
        w.stacks.each_plane(detector, self._backproject, w.planes)
        w.local.each_tile(w.z.adjoint, w.planes, [self._coarse], write=False)

    def sharpen(self, solver: Solver, normal: Normal) -> None:
        """Change the solver's data term, and leave its solves at their start."""
        w, solve = self._workspace, solver.solves[0]
        every = np.arange(w.geometry.planes)

        def through_margin(plane: int, content: np.ndarray, _: np.ndarray) -> None:
            self._backproject(plane, w.operator.project(plane, content), content)

        def exchange(planes: np.ndarray, coarse: np.ndarray, data_term: np.ndarray) -> None:
            data_term -= coarse
            w.z.adjoint(planes, coarse)
            data_term += coarse

        with normal.apart() as rough:
            solved = any(self._solve_roughly(solver, rough, factor) for factor in _SHORTENINGS)
        if solved:
            w.local.each_tile(
                lambda out, tile: w.z.forward(tile, every, out),
                w.planes,
                [solve.volume],
                write=True,
            )
            w.stacks.each_plane(w.planes, through_margin, w.planes)
            w.local.each_tile(exchange, w.planes, [self._coarse, solver.data_term], write=False)
        solve.reset()

    def _solve_roughly(self, solver: Solver, normal: Normal, shortening: float) -> bool:
        """False if the step proves too long."""
        w, solve = self._workspace, solver.solves[0]
        solve.reset()
        for done in range(_ROUGH_ITERATIONS):
            halos = HaloSwap(w, solve)
            planes = normal.apply(solve.ahead, 0, zero=done == 0)
            mine = solve.step(done, planes, solver.data_term, shortening, halos)
            if step_size.turned_back(Sums(*w.mesh.allreduce(np.array(mine)).tolist())):
                return False
        return True

    def _backproject(self, plane: int, spectrum: np.ndarray, out: np.ndarray) -> None:
        w = self._workspace
        w.operator.backproject(plane, beside_detector(w.geometry, spectrum), out)
