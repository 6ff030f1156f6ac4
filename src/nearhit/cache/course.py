"""The closed loop that keeps a solve on course.

Fixed gates have a cliff: stale results make a solver with momentum oscillate, the oscillation
lengthens its steps, and longer steps open the gates further. So the gates are not given the step
itself but an *allowance*, which three measurements cut down:

- **Straightness.** Progress is the part of the step that continues the recent heading. An exact
  solve goes nearly straight, so oscillation closes the gates instead of opening them.
- **Stride.** Drift is about as large as the last allowances, so they are capped at a share of the
  input's size. The cap is higher while there are iterations left in which errors fade.
- **Audits.** The riskiest hits are now and then computed anyway. An error well beyond what the
  gates predicted halves the allowance, which recovers only through clean audits.
"""

import math
from collections import deque
from typing import Any

import numpy as np

from nearhit.cache.gates import Fit, Gates

AUDIT_SHARE = 0.01
_AUDIT_ALARM = 2.0  # times the error that the gain gate allows
_MEMORY = 0.75  # of the heading, from one iteration to the next
_AUDITS_KEPT = 4096


def follow(change: np.ndarray, heading: np.ndarray | None) -> tuple[np.ndarray, float, float]:
    """Take in each location's `change` of key.

    Returns the new headings, and the sums over locations of the squared step and progress.
    """
    steps = np.einsum("pk,pk->p", change, change)
    direction = change / (np.sqrt(steps)[:, None] + 1e-30)
    heading = direction if heading is None else direction + _MEMORY * (heading - direction)
    return heading, float(steps.sum()), float(steps @ np.einsum("pk,pk->p", heading, heading))


class Course:
    """Watches one solve through one operator, and says which blends it can afford."""

    def __init__(self, gates: Gates, iterations: range | None) -> None:
        self._gates = gates
        self._iterations = iterations or range(0)
        self._iteration = self._iterations.start
        self._allowance = np.zeros(2)  # for one entry, and for a blend
        self._trust = 1.0
        self._audit_credit = 0.0
        self._audits: deque[tuple[int, object, float]] = deque(maxlen=_AUDITS_KEPT)
        self._audit_count = self._alarms = 0
        self._worst = 0.0
        self._least_straight = 1.0

    def advance(self, done: int, step: float, progress: float, size: float) -> None:
        """Start the iteration that follows `done` others. The rest are RMS over locations."""
        self._iteration = self._iterations.start + done
        if not 0 < step < math.inf:
            self._allowance[:] = 0
            return
        straightness = min(progress / step, 1.0)
        self._least_straight = min(self._least_straight, straightness)
        fading = max(self._iterations.stop / (self._iteration + 1), 1.0)
        strides = np.array([self._gates.stride, self._gates.blend_stride]) * size * fading
        self._allowance = np.minimum(step, strides) * straightness**self._gates.wobble

    def admit(self, fit: Fit, gain: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """The locations that pass the gates, and those among them to compute anyway, as audits."""
        allowance = self._trust * self._allowance[(fit.used.sum(1) > 1).astype(int)]
        load = self._gates.load(fit, gain, allowance)
        passed = load <= 1
        audited = np.zeros_like(passed)
        self._audit_credit += AUDIT_SHARE / self._trust * np.count_nonzero(passed)
        if self._audit_credit >= 1:
            count = int(self._audit_credit)
            self._audit_credit -= count
            audited[np.argsort(np.where(passed, -load, 1), kind="stable")[:count]] = True
        return passed, audited & passed

    def audited(self, location: object, error: float, size: float, norm: float) -> None:
        """Take in a blend's true `error`, the exact result's `size` and the operator's `norm`."""
        relative = error / size if size else float(error > 0)
        self._audit_count += 1
        self._audits.append((self._iteration, location, relative))
        self._worst = max(self._worst, relative)
        allowed = self._gates.gain * self._allowance[0] * norm
        if relative > 1e-4 and error > _AUDIT_ALARM * allowed:
            self._alarms += 1
            self._trust = max(self._trust / 2, AUDIT_SHARE)
        else:
            self._trust = min(self._trust * 1.1, 1.0)

    def report(self) -> dict[str, Any]:
        """`audits` lists the latest as (iteration, location, error relative to the result)."""
        return {
            "audit_count": self._audit_count,
            "audit_alarms": self._alarms,
            "audit_error_max": self._worst,
            "audits": list(self._audits),
            "least_straightness": float(self._least_straight),
        }
