"""Answers a split operator's call that is repeated within an iteration as it did the first time."""

from collections.abc import Callable

import numpy as np
import xxhash

from nearhit.cache.local.rows import SealedRows
from nearhit.cache.split.group import Group, any_node
from nearhit.cache.store import EntryStore
from nearhit.cache.values import torch_modes

_LEAST_CHARGE = 1 << 16  # bytes; it bounds the copies, and so the length of a vote


class Repeats:
    """One solve's calls in the current iteration, known by their keys.

    The last answer is still in `out`. An approximate one is copied once another call is about to
    replace it, and an exact one is computed again. Copies after the first count in the client's
    memory.
    """

    def __init__(self, group: Group, sums: SealedRows, store: EntryStore) -> None:
        """`sums` are kept up to date with each answer."""
        self._group, self._sums, self._store = group, sums, store
        self._seen: set[bytes] = set()
        self._last: bytes | None = None
        self._is_last_approximate = False
        self._answer: np.ndarray | None = None  # where the last lies, if it is approximate
        self._is_moved = False
        # In the same order on every node, whose own rows may be the same in several calls.
        self._copies: list[tuple[bytes, np.ndarray | None]] = []
        self._charged = 0
        self.has_approximated = False
        self.is_full = False
        """Whether a node has no room for another copy, so that this call's answer must be exact."""

    def answer(self, keys: np.ndarray, out: np.ndarray, compute: Callable[[], None]) -> bool:
        """Collective. If the call is a repeat, see that `out` has its answer, and return True."""
        if not self._seen:
            return False
        if self._is_moved:
            out[...] = self._answer
        name, last = _name(keys), self._last
        saves = last is not None and self._is_last_approximate
        wanted = saves or name == last
        is_there = wanted and not self._sums.check(out, np.arange(len(out))).damaged.any()
        charge = max(out.nbytes, _LEAST_CHARGE)
        owed = charge * (saves and bool(self._copies))
        is_full = self.has_approximated and self._store.room_for_records < owed + charge
        votes = np.array([name not in self._seen, not (is_there and name == last), is_full])
        others = np.array([each != name or copy is None for each, copy in self._copies], bool)
        (is_new, is_gone, self.is_full), others = any_node(self._group, votes, others)
        self._answer, self._is_moved = None if is_gone or not saves else out, False
        if not is_gone:
            return True
        if last and saves:
            self._copies.append((last, out.copy() if is_there else None))
            self._charge(owed)
        self._last = None
        if is_new:
            return False
        if others.all():
            compute()
        else:
            out[...] = self._copies[others.argmin()][1]
        return True

    def vacate(self, out: np.ndarray) -> None:
        """Another stream is about to fill this array."""
        if self._answer is not None and np.may_share_memory(self._answer, out):
            self._answer, self._is_moved = self._answer.copy(), True

    def remember(self, keys: np.ndarray, out: np.ndarray, approximate: bool) -> None:
        """`out` now holds the answer for these keys."""
        self._last, self._is_last_approximate = _name(keys), approximate
        self._answer = out if approximate else None
        self.has_approximated |= approximate
        self._seen.add(self._last)

    def next_iteration(self) -> None:
        self._seen.clear()
        self._copies.clear()
        self._answer, self._is_moved = None, False
        self._charge(-self._charged)
        self._last, self.has_approximated, self.is_full = None, False, False

    def _charge(self, size: int) -> None:
        if size:
            self._charged += size
            self._store.charge(size)


def _name(keys: np.ndarray) -> bytes:
    return xxhash.xxh3_128_digest(keys.tobytes() + repr(torch_modes()).encode())
