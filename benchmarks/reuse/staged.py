"""The engine, with a stage of the caller's own in place of its reuse plan."""

from collections.abc import Callable, Sequence

import numpy as np

from nearhit.backends.cpu.backend import CpuBackend
from nearhit.backends.cpu.fista import Fista
from nearhit.backends.cpu.sweep import Gradient
from nearhit.engine.backend import Step, Sums
from nearhit.lamino.operators.whole import Operator

Compute = Callable[[np.ndarray], None]
PlaneStage = Callable[[np.ndarray, np.ndarray, Compute], None]
"""`stage(v, out, compute)` fills `out` with the planes' results for the volume `v`.

`compute(planes)` writes the exact `out[planes]`; a cache supplies the others.
"""


def use_stages(backend: CpuBackend, operator: Operator, stages: Sequence[PlaneStage]) -> None:
    """Have each exact solve of this backend get its planes from its own stage."""
    backend.local.z = operator.z  # the stages work on the detector's planes
    backend.exact = lambda solve, step: _Passes(backend, operator, stages[solve], solve, step)


class _Passes:
    """`ExactPasses` that call the stage before every step, even the one from zero."""

    def __init__(
        self, backend: CpuBackend, operator: Operator, stage: PlaneStage, solve: int, step: Step
    ) -> None:
        self._fista = Fista(backend.local, backend.states[solve], *step)
        self._data_term, self._operator, self._stage = backend.data_term, operator, stage
        self._results = np.zeros_like(operator.work)

    def convolve(self) -> None:
        pass

    def step(self, done: int, shortening: float) -> Sums:
        ahead, self._operator.work = self._fista.state.ahead, self._results
        self._stage(ahead, self._results, lambda planes: self._operator.convolve(ahead, planes))
        gradient = Gradient(lambda _: iter([self._results]), self._data_term)
        return self._fista.step(done, gradient, shortening)
