"""Filling what the detector didn't measure again, from a rough solve at full resolution.

The first fill of a gap, or of the columns beside the detector, is coarse, and tells the volume that
it has no detail. The data term is linear in the fill, so the fill can be exchanged for a sharp one.
"""

from collections.abc import Callable

import numpy as np

from nearhit.lamino.operators import spectra
from nearhit.lamino.solver import step_size
from nearhit.lamino.solver.state import Volume
from nearhit.parallel import parallel_map
from nearhit.recon.solve.plane_stacks import AtOwners
from nearhit.recon.solve.solver import Solver
from nearhit.recon.solve.workspace import Workspace
from nearhit.recon.start.gaps import Gaps
from nearhit.spans import length
from nearhit.team.stacks import Stack

_ROUGH_ITERATIONS = 20
_GAP_ROUNDS = 2
_SHORTENINGS = (1.0, 0.5, 0.2, 0.05)


class Refill:
    """The coarse fills in this node's data term. Every method is collective."""

    def __init__(self, workspace: Workspace, fills: "list[_Margin | _InGaps]") -> None:
        self._workspace, self._fills = workspace, fills

    @classmethod
    def if_needed(
        cls, workspace: Workspace, detector: Stack | AtOwners, gaps: Gaps | None
    ) -> "Refill | None":
        """`detector` holds the filled projections' spectra, and may be overwritten later."""
        fills: list[_Margin | _InGaps] = []
        if workspace.geometry.refilled and workspace.spec.request is not None:
            fills.append(_Margin(workspace, detector))
        if gaps and gaps.needs_refill:
            assert not isinstance(detector, dict)
            fills += [_InGaps(workspace, detector, gaps)] * _GAP_ROUNDS
        return cls(workspace, fills) if fills else None

    def sharpen(self, solver: Solver) -> None:
        """Change the solver's data term, and leave its solves at their start."""
        w, every = self._workspace, np.arange(self._workspace.geometry.planes)

        def transform(out: np.ndarray, *rows: np.ndarray) -> None:
            w.z.forward(Volume(*rows).floats(slice(None)), every, out)

        for fill in self._fills:
            solved = any(self._solve_roughly(solver, factor) for factor in _SHORTENINGS)
            solver.stop()
            if solved:
                w.use_threads(w.budget.threads.misfit)
                planes = w.stacks.planes()
                w.local.each_tile(transform, planes, solver.volumes[0].arrays, write=True)
                fill.exchange(planes, solver.data_term)
        solver.reset()
        solver.forget_counts()

    def _solve_roughly(self, solver: Solver, shortening: float) -> bool:
        """False if the step proves too long."""
        solver.reset()
        for done in range(_ROUGH_ITERATIONS):
            sums, _ = solver.agree(solver.step(done, _ROUGH_ITERATIONS, shortening, solves=1))
            if step_size.turned_back(sums[0]):
                return False
        return True


class _Margin:
    """The part of the data term that comes from the columns beside the detector."""

    def __init__(self, workspace: Workspace, detector: Stack | AtOwners) -> None:
        self._workspace = w = workspace
        shape = (w.rows.stop - w.rows.start, w.geometry.nz, w.geometry.n)
        self._coarse = w.pager.array("fill", shape, np.float32, 0 if w.budget.window else None)
        w.stacks.each_plane(detector, self._backproject, planes := w.stacks.planes())
        w.local.each_tile(w.z.adjoint, planes, [self._coarse], write=False)

    def exchange(self, planes: Stack, data_term: np.ndarray) -> None:
        """Fill with the shadow of the volume that has these planes."""
        w = self._workspace

        def through_margin(plane: int, content: np.ndarray, _: np.ndarray) -> None:
            self._backproject(plane, w.operator.project(plane, content), content)

        def swap(rows: np.ndarray, coarse: np.ndarray, data_term: np.ndarray) -> None:
            data_term -= coarse
            w.z.adjoint(rows, coarse)
            data_term += coarse

        w.stacks.each_plane(planes, through_margin, planes)
        w.local.each_tile(swap, planes, [self._coarse, data_term], write=False)

    def _backproject(self, plane: int, spectrum: np.ndarray, out: np.ndarray) -> None:
        w = self._workspace
        w.operator.backproject(plane, spectra.beside_detector(w.geometry, spectrum), out)


class _InGaps:
    """What the detector's gaps were filled with, in this node's projections."""

    def __init__(self, workspace: Workspace, detector: Stack, gaps: Gaps) -> None:
        self._workspace, self._detector, g = workspace, detector, workspace.geometry
        self._mask = spectra.pad(g, gaps.upright_mask(g)[None])[0] > 0.5
        w = workspace
        shape = length(w.partition.angles[w.mesh.rank]), int(self._mask.sum())
        self._filled = w.pager.array("gaps", shape, np.float32, 0 if w.budget.window else None)
        self._each_view(self._exchanged, write=False)

    def exchange(self, planes: Stack, data_term: np.ndarray) -> None:
        """Fill with the shadow of the volume that has these planes."""
        w = self._workspace

        def project(plane: int, content: np.ndarray, out: np.ndarray) -> None:
            out[...] = w.operator.project(plane, content)

        def keep_the_change(angle: int, view: np.ndarray) -> None:
            change = np.zeros((1, *self._mask.shape), np.float32)
            change[0, self._mask] = self._exchanged(angle, view)
            spectra.to_spectra(w.geometry, change, view)

        def add(rows: np.ndarray, data_term: np.ndarray) -> None:
            change = np.empty_like(data_term)
            w.z.adjoint(rows, change)
            data_term += change

        w.stacks.each_plane(planes, project, self._detector)
        self._each_view(keep_the_change, write=True)
        w.stacks.each_plane(self._detector, w.operator.backproject, planes)
        w.local.each_tile(add, planes, [data_term], write=False)

    def _each_view(self, task: Callable[[int, np.ndarray], object], write: bool) -> None:
        w, done = self._workspace, 0

        def run(item: tuple[int, np.ndarray]) -> None:
            w.mesh.check()
            task(*item)

        for band in self._detector.bands(read=True, write=write):
            with w.pager.using([self._filled[done : done + band.shape[1]]]):
                parallel_map(run, list(enumerate(_views(band), done)), w.pool)
            done += band.shape[1]

    def _exchanged(self, angle: int, view: np.ndarray) -> np.ndarray:
        """Take what this view has behind the gaps as their fill. Returns the change."""
        sharp = spectra.from_spectra(self._workspace.geometry, view)[0, self._mask]
        change = sharp - self._filled[angle]
        self._filled[angle] = sharp
        return change


def _views(band: np.ndarray) -> list[np.ndarray]:
    """Each angle of `[plane, angle, column]` spectra, with all three axes."""
    return [band[:, angle : angle + 1] for angle in range(band.shape[1])]
