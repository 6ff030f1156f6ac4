"""The closed loop that keeps a solve on course."""

import math

import numpy as np

from nearhit.cache.gates import Fit, Gates

AUDIT_SHARE = 0.01


class Course:
    """Watches one solve through one operator, and says which blends it can afford."""

    def __init__(self, gates: Gates) -> None:
        self.gates = gates
        self.step = 0.0
        self.slack = 1.0
        self.audits: list[float] = []
        self._audit_credit = 0.0

    def advance(self, step: float, size: float) -> None:
        """Start an iteration, given the RMS over locations of the input's change and its norm."""
        if math.isfinite(step):
            self.step = step

    def admit(self, fit: Fit, gain: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """The locations that pass the gates, and those among them to compute anyway, as audits."""
        load = self.gates.load(fit, gain, self.step * self.slack)
        passed = load <= 1
        audited = np.zeros_like(passed)
        self._audit_credit += AUDIT_SHARE * passed.sum()
        if self._audit_credit >= 1:
            count = int(self._audit_credit)
            self._audit_credit -= count
            audited[np.argsort(np.where(passed, -load, 1), kind="stable")[:count]] = True
        return passed, audited & passed

    def audited(self, errors: np.ndarray, relative: np.ndarray) -> None:
        """Take in audited errors: divided by the operator's norm, and by the results' size."""
        self.audits.extend(relative.tolist())

    def report(self) -> dict[str, float]:
        return {"audits": len(self.audits), "audit_error_max": max(self.audits, default=0.0)}
