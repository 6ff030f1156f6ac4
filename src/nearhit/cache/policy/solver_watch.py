"""Watching the solver behind a split operator, as `wrap` watches the one behind a function."""

import numpy as np

from nearhit.cache.native._vectors import moments
from nearhit.cache.policy.declaration import REACTION, DeclarationCheck
from nearhit.cache.policy.gates import CAUTIOUS, Gates
from nearhit.cache.policy.momentum import MomentumWatch
from nearhit.cache.policy.result_errors import is_shrinking
from nearhit.cache.policy.reuse import Decision
from nearhit.cache.policy.solver_path import LineSearchWatch

_MOST_DIFFERENCES = 12
_BLURRED = 10  # iterations in which a light part may not show yet


class SolverWatch:
    """What one solve's calls have shown of its solver. Every node sees the same."""

    def __init__(self, gates: Gates, iterations: range | None, locations: int) -> None:
        self.check = DeclarationCheck(len(iterations or ())) if gates.lag else None
        self.line_search = LineSearchWatch()
        self.swings = MomentumWatch()
        self._differences = np.zeros(locations)  # since each location last travelled whole
        self._keys: np.ndarray | None = None  # of the last call
        self._iterations = 0
        self._calls = 0  # in this iteration
        self._awaited = 0  # further calls that may show what a hit has caused

    @property
    def awaits_reaction(self) -> bool:
        """Whether the next call must be seen, even if reuse no longer pays."""
        return self._awaited > 0

    @property
    def again(self) -> bool:
        """Whether the latest call was not the first of its iteration."""
        return self._iterations > 0 and self._calls > 1

    def due_whole(self, missing: np.ndarray, decision: Decision) -> np.ndarray:
        """Count these misses, and say which must travel whole.

        Momentum amplifies errors, so each is exact now and then, and more often on a bright
        background, where they are large beside the sample. And a solver whose steps are each unlike
        the last may take another course after any rounding.
        """
        self._differences += missing
        due = self._differences > _MOST_DIFFERENCES
        due |= self.swings.seen
        if self.check:
            due |= decision.iteration < _BLURRED
            due |= is_shrinking(decision.path)
        if not decision.pooled:
            due |= (decision.path.bend > CAUTIOUS.bend) | (not decision.path.is_smooth)
        if self.check and decision.pooled:
            self.check.rounded |= bool((missing & ~due).any())
        self._differences[due] = 0
        return due

    def moments(self, keys: np.ndarray) -> np.ndarray:
        """This node's share of the `moments` of the step to these keys."""
        last, self._keys = self._keys, keys
        with np.errstate(all="ignore"):
            return np.array((0.0, 0.0) if last is None or not self.check else moments(keys - last))

    def count_call(self) -> None:
        if self.check and not self._calls:
            self.check.called_in += 1
        self._calls += 1
        self._awaited -= 1

    def count_approximate(self) -> None:
        """The latest answer was not exact, and passed the gates for FISTA."""
        self._awaited = REACTION

    def next_iteration(self) -> None:
        self._iterations, self._calls = self._iterations + 1, 0

    def finish(self, name: str, marked: bool) -> None:
        """Raise if a false declaration may have sent the solve off course."""
        check, self.check = self.check, None
        if check:
            done = self._iterations + bool(self._calls) if self._iterations else None
            check.finish(name, done, marked and bool(self._iterations))
