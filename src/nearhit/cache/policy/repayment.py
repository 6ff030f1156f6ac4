"""Lets a FISTA's hit make up for part of the last hit's error.

Momentum carries an error on, and a bound turns it into directions that the operator doesn't see.
The miss that follows a hit reveals much of what that hit's blend left out of its input. So the next
blend is fitted to its own key plus part of that residual.

Only a blend with the correction of `energy` may do so, or the strongest directions ring.
`journal/bugs/reuse/a-light-part-drifts-in-scans-of-few-views.md` has the measurements.
"""

import numpy as np

from nearhit.cache.policy.each import Each

_SHARE = 0.6  # the whole residual would make other directions ring
_LASTS = 3  # iterations; after those, the solver has itself undone much of the error


class Repayment:
    """What the last hit left out of its key: at each location or, without that axis, at one."""

    __slots__ = ("_residual", "_when")

    def __init__(self) -> None:
        self._residual, self._when = np.zeros(1, np.float32), np.zeros(1)

    def aim(self, keys: np.ndarray, now: int) -> np.ndarray:
        """The keys to which the blends of iteration `now` are to be fitted."""
        return keys + np.where(now - self._when <= _LASTS, self._residual, 0)

    def record(
        self,
        hit: np.ndarray,
        keys: np.ndarray,
        stored: np.ndarray,
        weights: np.ndarray,
        gain: Each,
        now: int,
    ) -> None:
        """Take in the `weights` of the `stored` keys that were fitted to the `keys` themselves.

        The higher the operator's `gain`, the more of the error the solver takes back by itself.
        """
        residual = keys - (weights[..., None, :] @ stored)[..., 0, :]
        residual *= _SHARE * np.fmax(1 - gain, 0.0)[..., None]
        self._residual = np.where(hit[..., None], residual.astype(np.float32), self._residual)
        self._when = np.where(hit[..., None], now, self._when)
