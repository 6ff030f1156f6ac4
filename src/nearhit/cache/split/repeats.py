"""Answers a split operator's call that is repeated within an iteration as it did the first time."""

from collections.abc import Callable

import numpy as np
import xxhash

from nearhit.cache.local.rows import SealedRows
from nearhit.cache.split.group import Group, any_node


class Repeats:
    """One solve's calls in the current iteration, known by their keys.

    The last answer is still in `out`. The first is copied, if it was approximate, once another call
    is about to replace it. Any other is computed again, so that no more copies are kept.
    """

    def __init__(self, group: Group, sums: SealedRows) -> None:
        """`sums` are kept up to date with each answer."""
        self._group, self._sums = group, sums
        self._seen: set[bytes] = set()
        self._last: bytes | None = None
        self.first: bytes | None = None
        """The name of the iteration's first call, if its answer was approximate."""
        self._copy: np.ndarray | None = None

    def answer(self, keys: np.ndarray, out: np.ndarray, compute: Callable[[], None]) -> bool:
        """Collective. If the call is a repeat, see that `out` has its answer, and return True."""
        if not self._seen:
            return False
        name = _name(keys)
        saves = self._copy is None and self.first is not None and self.first == self._last
        wanted = saves or name == self._last
        is_there = wanted and not self._sums.check(out, np.arange(len(out))).damaged.any()
        copied = name == self.first and self._copy is not None
        in_place = is_there and name == self._last
        votes = np.array([name not in self._seen, not in_place, not copied])
        is_new, is_gone, has_no_copy = any_node(self._group, votes)[0]
        if not is_gone:
            return True
        if saves and is_there:
            self._copy = out.copy()
        self._last = None
        if is_new:
            return False
        if has_no_copy:
            compute()
        else:
            out[...] = self._copy
        return True

    def remember(self, keys: np.ndarray, approximate: bool) -> None:
        """`out` now holds the answer for these keys."""
        self._last = _name(keys)
        if approximate and not self._seen:
            self.first = self._last
        self._seen.add(self._last)

    def next_iteration(self) -> None:
        self._seen.clear()
        self._last = self.first = self._copy = None


def _name(keys: np.ndarray) -> bytes:
    return xxhash.xxh3_128_digest(keys.tobytes())
