"""What kernels add up during an iteration: squared norms and checksums."""

import numpy as np
from numpy.typing import DTypeLike

from nearhit.backends.cuda.card import Card
from nearhit.backends.cuda.programs import SLOTS
from nearhit.cache.local.codes import Damaged


class CardSums:
    """Sums that start at zero, and start again at each `close`."""

    def __init__(self, card: Card, shape: tuple[int, ...], dtype: DTypeLike = np.float64) -> None:
        self._card, self.array = card, card.zeros((*shape, SLOTS), dtype)

    def close(self) -> None:
        """Work that is asked for after this counts towards the next sums. It does not wait."""
        self._closed = self._card.download_soon(self.array)
        self._card.clear(self.array)

    def values(self) -> np.ndarray:
        """Those that were closed last."""
        parts = self._closed()
        return parts.sum(-1, dtype=parts.dtype)


class Checksums(CardSums):
    """For each plane of an array: the checksums of what kernels read, and of what they wrote."""

    def __init__(self, card: Card, planes: int, what: str) -> None:
        super().__init__(card, (planes, 2), np.uint64)
        self._what, self._expected = what, np.zeros(planes, np.uint64)

    def forget(self, planes: np.ndarray) -> None:
        """These were overwritten without being read."""
        self._expected[planes] = 0

    def check_each(self, planes: np.ndarray) -> None:
        """These planes were read and then written."""
        read, written = self.values()[planes].T
        self._check(read, self._expected[planes])
        self._expected[planes] = written

    def check_total(self) -> None:
        """Some planes were added to, and then all were read together."""
        read, added = self.values().T
        self._expected += added
        self._check(read.sum(dtype=np.uint64), self._expected.sum(dtype=np.uint64))

    def _check(self, read: np.ndarray, expected: np.ndarray | np.uint64) -> None:
        if not np.array_equal(read, expected):
            raise Damaged(f"{self._what} did not match its checksum")
