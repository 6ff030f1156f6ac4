"""The engine's `IncrementalPasses`, for a solve whose arrays are all in one machine's memory.

For each voxel, an iteration moves 52 bytes outside the convolutions, where an exact one moves 60:

    forward    reads the last step and writes its planes, both in half floats
    inverse    reads the answers, and adds them to the gradient
    TV         takes the gradient step on its way, and writes the new step
"""

from concurrent.futures import Executor
from functools import partial
from typing import Any

import numpy as np

from nearhit.backends.cpu.fista import Steps
from nearhit.backends.cpu.misses import Lines, Misses
from nearhit.backends.cpu.passes import Stepper, results_of
from nearhit.backends.cpu.sweep import Gradient
from nearhit.backends.host.arrays import SolveArrays
from nearhit.backends.host.node_planes import NodePlanes
from nearhit.backends.host.node_rows import NodeRows
from nearhit.engine.backend import Sums
from nearhit.lamino.operators.realdft import LEAST_HALF_WIDTH, HalfPlanes, half_port


class Incremental:
    """The first `stiff` planes stay in single precision."""

    def __init__(self, stepper: Stepper, stiff: int) -> None:
        self._stepper, self._local, g = stepper, stepper.local, stepper.local.geometry
        gradient, steps = (self._local.allocate(a)[..., : g.n] for a in SolveArrays(g).increments)
        self._gradient, self._steps, self._scale = gradient, steps, 0.0
        self._stiff = stiff if g.n >= LEAST_HALF_WIDTH else g.convolved_planes
        self._used: list[Misses] = []  # by the coming step

    def convolve(self) -> None:
        self._compute(Misses(self._local, self._stepper.planes))

    def convolve_step(self, gain: float) -> None:
        kept = self._steps, self._scale
        self._compute(_Step(self._local, self._stepper.planes, *kept, self._stiff, gain))

    def step(self, done: int, shortening: float, scale: float) -> Sums:
        stepper, used, self._used = self._stepper, self._used, []
        self._scale, steps = scale, Steps(lambda band: self._steps[band.rows], scale)
        data_term = None if used and isinstance(used[0], _Step) else stepper.data_term
        gradient = Gradient(partial(results_of, self._local, used), data_term, self._gradient)
        return stepper.step(done, shortening, gradient, 0.0, None, steps)

    def _compute(self, misses: Misses) -> None:
        self._stepper.await_turn()
        self._stepper.compute(misses, self._local.store.budget.stack)
        self._used = [misses]


class _Step(Misses):
    """The planes of `steps` that were kept at a `scale`, and travel `gain` times as large."""

    def __init__(
        self,
        local: NodeRows,
        node: NodePlanes,
        steps: np.ndarray,
        scale: float,
        stiff: int,
        gain: float,
    ) -> None:
        super().__init__(local, node)
        self._steps, self._stiff, self._norm = steps, stiff, node.operator.norm
        self._going = np.full(len(self.planes), gain)
        self._coming = np.where(self.planes < stiff, 1, self._norm) / (gain * scale)

    def results(self, rows: slice, block: np.ndarray, earlier: Any) -> HalfPlanes:
        return HalfPlanes(block, self._stiff, self._coming)

    def _make(self, rows: slice, lines: Lines, block: np.ndarray, pool: Executor | None) -> None:
        planes = HalfPlanes(block, self._stiff, self._going)
        self._local.z.forward(self._steps[rows], self.planes, planes, pool)

    def _operate(
        self, plane: int, source: np.ndarray, target: np.ndarray, tables: list[np.ndarray]
    ) -> None:
        if plane < self._stiff:
            return super()._operate(plane, source, target, tables)
        ports = half_port(source), half_port(target, 1 / self._norm)
        self._node.operator.convolve(tables[0], ports, self._node.pool, is_change=True)
