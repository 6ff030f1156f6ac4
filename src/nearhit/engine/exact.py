"""One TV weight's solve without the cache."""

import numpy as np

from nearhit.engine.backend import ExactPasses, Sums


class ExactSolve:
    """Computes every plane, so it has nothing to measure or judge. See `reuse.CachedSolve`."""

    def __init__(self, passes: ExactPasses) -> None:
        self.passes = passes

    def step(self, done: int, shortening: float, from_zero: bool) -> Sums:
        if not from_zero:
            self.passes.convolve()
        return self.passes.step(done, shortening)

    def measure(self) -> np.ndarray:
        return np.zeros(0)

    def judge(self, total: np.ndarray, done: int, iterations: int) -> None:
        pass

    def drain(self) -> None:
        pass
