"""Measures the step and the momentum that a solver has declared, from how it reacts to results.

Before any hit: a gradient step `s` bends the inputs' path by `−s J`, where `J` is the change of the
result. Momentum adds its own share of the last bend, and that share is fitted.

After hits: a miss that ends a life makes the result jump. The gradient step then changes the third
difference of the inputs by `−s J` in the next call, and by `+s J` in the one after. Momentum
doubles the first, so that the push lasts. Both factors are fitted to the keys of all locations.
Bounds and regularisers weaken the reaction, but they weaken the effect of an error as well.
"""

import math

from nearhit.cache.turns.lives import Lives

LAGS = 2
"""The calls after a jump in which the reaction is measured."""
_LEAST_EXPLAINED = 0.03  # of a third difference's square; chance explains 0.002
_FALSE_STEP = 2.0  # times the declared one
_LASTING = 1.3  # the first factor over the second, in a solver with momentum
_WITNESSES = 4  # calls that must have shown a reaction, since ADMM's outer step can mimic one
_OPENING = 8  # calls whose bends must show that the solver has no momentum
_PREPARING = 3  # calls in which a location stores what its first life needs
_WINDOW = 5  # of those, at either end, whose mean counts
_MOST_MOMENTUM = 0.15  # a step that is longer than declared adds its excess to the fit


class Reaction:
    """Corrects the `lives` of a solver that is not as declared."""

    def __init__(self, lives: Lives) -> None:
        self._lives, self._step = lives, lives.step
        self._bends: list[tuple[float, float]] = []
        self._momenta: list[float] = []
        self._pushes: list[tuple[int, float, float, float]] = []
        self._sums = [[0.0, 0.0, 0.0] for _ in range(LAGS)]

    @property
    def is_opening(self) -> bool:
        """Whether bends are still wanted, to show that the solver has no momentum."""
        return self._lives.is_damped is None and not self._lives.momentum

    @property
    def is_early(self) -> bool:
        """Whether lives are so many calls away that keys will do, and results need no storing."""
        return self.is_opening and len(self._momenta) < _OPENING - _PREPARING

    @property
    def _calls(self) -> float:
        """Those that have shown the later reaction."""
        return self._sums[-1][0]

    def add_bend(self, product: float, last: float) -> None:
        """Take in the last bend's product with what the gradient leaves of this, and its square."""
        if self.is_opening and math.isfinite(product + last):
            self._bends.append((product, last))

    def add(self, lag: int, third: float, product: float, jump: float) -> None:
        """Take in the squares of a third difference and of a jump, and their inner product."""
        if math.isfinite(third + jump) and third > 0:
            self._pushes.append((lag, third, product, jump))

    def end_call(self) -> None:
        """Each of the solver's calls has the same weight."""
        self._judge_bends()
        pushes, self._pushes = self._pushes, []
        if not pushes:
            return
        for lag, sums in enumerate(self._sums):
            totals = list(map(sum, zip(*[p[1:] for p in pushes if p[0] == lag], strict=True)))
            for i, total in enumerate(totals):
                sums[i] += total / totals[0]
        (first, second), lives = (_factor(*sums) for sums in self._sums), self._lives
        is_lasting = -first > _LASTING * max(second, 0.0) and self._calls > 0
        lives.is_measured = first < 0 < second and self._calls >= _WITNESSES
        if lives.is_measured:
            lives.is_damped = not is_lasting
        step = min(-first / (1 + is_lasting), second if self._calls else math.inf)
        lives.step = _FALSE_STEP * step if step > _FALSE_STEP * self._step else self._step

    def _judge_bends(self) -> None:
        """The verdict is final, since a bound can hide momentum for some calls."""
        bends, self._bends, momenta = self._bends, [], self._momenta
        product, last = (sum(bend[i] for bend in bends) for i in range(2))
        if last > 0:
            momenta.append(product / last)
            if len(momenta) == _OPENING:
                most = max(sum(momenta[:_WINDOW]), sum(momenta[-_WINDOW:])) / _WINDOW
                self._lives.is_damped = most <= _MOST_MOMENTUM


def _factor(weight: float, product: float, jump: float) -> float:
    """By least squares, or zero if chance could explain it."""
    is_plain = product * product > _LEAST_EXPLAINED / max(weight, 1) * weight * jump > 0
    return product / jump if is_plain else 0.0
