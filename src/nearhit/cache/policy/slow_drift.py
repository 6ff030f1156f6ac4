"""Reusing one result, unblended, for a chunk that hardly moves beside the others.

A stale result can mislead a solver that compares successive results, so the usual gates give an
unknown solver only blends, which follow its path. But a blend of large results costs nearly as much
as a cheap transform. One entry is enough where both of these hold:

- The chunk's lag stays small beside the step of the whole unknown, so no sum over chunks sees it.
- Its path is so straight that results can hardly be steering it. Its step turned by `turn / step`
  for each step that its result moved, so a lag of `k` steps withholds `k` times that much.
"""

import math

import numpy as np

from nearhit.cache.native._key import product

_BESIDE = 0.1  # of the root-mean-square step of all locations
_WITHHELD = 0.05  # of its own step; also how far its path may then stray from a line
_FEWEST, _MOST = 12, 50  # steps. Line searches were harmed on paths that allow only 4
_UNEVEN = 0.1  # of a step


def steps_of_lag(step: float, turn: float, pace: float, farthest: float) -> int:
    """For how many steps a result may serve, or 0.

    `turn` is the difference between the last two steps, `pace` the step of all locations, and
    `farthest` the most that the solve's other limits allow.
    """
    if not (step > 0 and math.isfinite(step + turn + pace)):
        return 0
    steps = min(min(_BESIDE * pace, farthest) / step, _WITHHELD * step / (turn or 1e-300), _MOST)
    return int(steps) if steps >= _FEWEST else 0


class SlowDrift:
    """Follows a chunk along the line on which it was moving when its result was stored."""

    __slots__ = ("_along", "_change", "_keys", "_left", "_origin", "_products")

    def __init__(self, origin: np.ndarray, change: np.ndarray, steps: int) -> None:
        """`origin` is the stored input's key, and `change` the step that led there."""
        self._origin, self._change, self._left = origin, change, steps
        self._products = product(origin, origin), product(origin, change), product(change, change)
        self._along = 0.0  # steps from the origin
        self._keys = origin - change, origin - change, origin  # the last three on the line

    def continues(self, key: np.ndarray, radius: float, again: bool) -> bool:
        """Whether this key is the next on the line, and within `radius` of the stored one.

        A call that comes `again` in one iteration must instead repeat the last. With cold caches,
        three products in double precision take a fraction of the time of one call of NumPy.
        """
        origin, start, step = self._products
        squared = product(key, key) - 2 * product(key, self._origin) + origin
        along = (product(key, self._change) - start) / step
        if not squared <= min(radius * radius, (1 + _WITHHELD**2) * along * along * step):
            return False
        if again:
            return along == self._along
        if not (self._left and abs(along - self._along - 1) < _UNEVEN):
            return False
        self._left, self._along, self._keys = self._left - 1, along, (*self._keys[1:], key)
        return True

    def keys_before(self, key: np.ndarray) -> tuple[np.ndarray, ...]:
        """The last two keys on the line, other than this one, whose hit may have come too late."""
        return self._keys[:2] if key is self._keys[2] else self._keys[1:]
