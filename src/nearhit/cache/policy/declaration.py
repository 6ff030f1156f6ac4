"""What a user may declare of an operator and its solver, and what ends a false declaration.

No gate is safe for every solver, so without a declaration only identical inputs hit.
"""

import sys
from collections.abc import Callable
from numbers import Real
from typing import NamedTuple

from nearhit.cache.policy.gates import HORIZON
from nearhit.cache.policy.watch import Track
from nearhit.errors import NearhitError

PLAIN_FISTA, FIXED_STEP, UNCHECKED = "plain-fista", "fixed-step", "unchecked"
_CHOICES = (
    f"solver={FIXED_STEP!r} for ISTA, SIRT, primal-dual or ADMM without momentum or a branch on a "
    f"result, {PLAIN_FISTA!r} for FISTA with a fixed step and number of iterations and no "
    f"restarts (with `iterations=`), or {UNCHECKED!r} to make the tolerance the "
    "only gate"
)
PASSED_UP = (
    "a nearly equal input was computed again, since only identical inputs hit unless the solver "
    f"is declared. Use `cache.linear`, or if one of them is true, give {_CHOICES}. The first two "
    "need a linear operator and `detail=`"
)
DETAIL = "the faintest contrast that matters to you, in the units of the input's values"
NO_DETAIL = f"only identical inputs hit, since near hits need `detail=`: {DETAIL}"
NO_ITERATIONS = (
    f"only identical inputs hit, since solver={PLAIN_FISTA!r} needs the number of `iterations=` in "
    "`connect`: a solve that may go on for long can amplify any error"
)
OVERRUN = (
    "it is past the `iterations=` given to `connect`, so only identical inputs hit. Give each "
    "solve a client of its own, and announce its whole length"
)
BAD_AUDIT = "nothing more is reused, since an audit found a large error"


class Declaration(NamedTuple):
    """What the user has said of an operator."""

    name: str
    linear: bool = True
    per_location: bool = True
    solver: str | None = None
    detail: float = 0.0
    """The faintest contrast that matters, in the input's units. Zero unless it is `gated`."""
    why_exact: str = PASSED_UP
    """The warning for an operator at which only identical inputs hit."""

    @property
    def checked(self) -> bool:
        """Whether a hit needs more than the tolerance."""
        return self.solver != UNCHECKED

    @property
    def gated(self) -> bool:
        """Whether the gate may let a near input hit."""
        return bool(self.detail)


def declare(
    name: str,
    linear: bool,
    per_location: bool,
    solver: str | None,
    detail: object,
    iterations: range | None,
) -> Declaration:
    """Check what the user has said. A solver that lacks what the gate needs is undeclared."""
    if solver not in (None, PLAIN_FISTA, FIXED_STEP, UNCHECKED):
        raise NearhitError(
            f"solver={solver!r} is not known. Give {_CHOICES}. Leave it out for any other solver"
        )
    contrast = 0.0 if detail is None else positive_number(detail, "detail", DETAIL)
    if contrast and solver == UNCHECKED:
        raise NearhitError(
            f"solver={UNCHECKED!r} keeps no `detail=`, since the tolerance is its only gate. "
            f"Leave that out, or declare the solver as {FIXED_STEP!r} or {PLAIN_FISTA!r}"
        )
    if not (linear and solver in (PLAIN_FISTA, FIXED_STEP)):
        return Declaration(name, linear, per_location, solver)
    if not contrast or (solver == PLAIN_FISTA and not iterations):
        why_exact = NO_ITERATIONS if contrast else NO_DETAIL
        return Declaration(name, linear, per_location, why_exact=why_exact)
    return Declaration(name, linear, per_location, solver, contrast)


def positive_number(value: object, name: str, meaning: str) -> float:
    """An argument that must be one, which may be an array or a tensor without axes."""
    if getattr(value, "shape", None) == () and hasattr(value, "item"):
        value = value.item()
    is_number = isinstance(value, Real) and not isinstance(value, bool)
    if not (is_number and 0 < value <= sys.float_info.max):  # type: ignore[operator]
        raise NearhitError(f"{name} must be one finite number above 0, not {value!r}: {meaning}")
    return float(value)  # type: ignore[arg-type]


class Ending:
    """Checks that a solver which has had near hits never restarts, and that a FISTA runs for as
    long as it has announced.

    ADMM's outer steps kink a location's path again and again, and may all but stop it. That is no
    restart while most other locations go straight on.
    """

    def __init__(
        self, declared: Declaration, iterations: range | None, warn: Callable[[str], None]
    ) -> None:
        is_fista = declared.gated and declared.solver == PLAIN_FISTA
        self._name, self._warn, self._announced = (
            declared.name,
            warn,
            is_fista * len(iterations or ()),
        )
        self._has_hit = self._goes_on = self._has_restarted = False
        self._done = self._calm_majority = 0  # of the latest iteration
        self._has_stalled = False  # in that, at a location that has kinked before

    def follow(self, track: Track, done: int) -> None:
        """After a call that follows `done` iterations. A second solve begins with a jump."""
        self._has_hit |= track.hits > 0
        if done != self._done:
            self._end_iteration()
        self._done = done
        self._calm_majority += 1 if track.calm else -1
        # A FISTA that evaluates its answer in the end also stops short.
        if track.has_stopped_short and not done + 1 >= self._announced > 0:
            self._has_stalled = True
            self._has_restarted |= track.kinks == 1
        if done > self._announced > 0:
            self._warn(OVERRUN)
            self._goes_on |= track.hits > 0 and track.calm > done - self._announced > 1

    def check(self, done: int | None) -> None:
        """Raise, once, if the solver did not end after its iterations. It has `done` so many."""
        self._end_iteration()
        has_hit, self._has_hit, announced = self._has_hit, False, self._announced
        if has_hit and self._has_restarted:
            raise NearhitError(
                f"the operator {self._name} is declared with `solver=`, but the solver has "
                "restarted. Reused results may have caused that: solve again without `solver=`, "
                "from the start and not from a save"
            )
        if not (has_hit and announced and done):
            return
        if done + 1 < announced or (self._goes_on and done > announced + HORIZON):
            harm = "stopped after {} of {}" if done < announced else "went on for {} in place of {}"
            raise NearhitError(
                f"the operator {self._name} is declared with solver={PLAIN_FISTA!r}, but the "
                f"solver {harm.format(done, announced)} iterations. Reused results may have caused "
                "that, or spoilt its answer: solve again without `solver=`, from the start and not "
                "from a save"
            )

    def _end_iteration(self) -> None:
        self._has_restarted |= self._has_stalled and self._calm_majority <= 0
        self._has_stalled, self._calm_majority = False, 0
