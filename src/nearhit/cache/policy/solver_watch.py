"""Watching the solver behind a split operator, as `wrap` watches the one behind a function."""

from nearhit.cache.policy.declaration import DeclarationCheck
from nearhit.cache.policy.gates import Gates
from nearhit.cache.policy.solver_path import LineSearchWatch


class SolverWatch:
    """What one solve's calls have shown of its solver. Every node sees the same."""

    def __init__(self, gates: Gates, iterations: range | None) -> None:
        self.check = DeclarationCheck(len(iterations or ())) if gates.lag else None
        self.line_search = LineSearchWatch()
        self._iterations = 0
        self._calls = 0  # in this iteration

    @property
    def again(self) -> bool:
        """Whether the latest call was not the first of its iteration."""
        return self._iterations > 0 and self._calls > 1

    def count_call(self) -> None:
        self._calls += 1

    def next_iteration(self) -> None:
        self._iterations, self._calls = self._iterations + 1, 0

    def finish(self, name: str) -> None:
        """Raise if a false declaration may have sent the solve off course."""
        check, self.check = self.check, None
        if check:
            check.finish(name, self._iterations + bool(self._calls) if self._iterations else None)
