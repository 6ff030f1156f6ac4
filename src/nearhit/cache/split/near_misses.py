"""Near misses: a location that misses travels as a few bits of difference from its entry.

The operator is linear, and both ends already hold the last input and result:

1. Each node sends `d = round(x - held)` for its rows, and adds `d` to `held`.
2. The owner computes `r = N d + owed`, answers `a = round(r)`, and keeps `owed = r - a`.
3. Each node adds `a` to its rows of the result.

So the result is always `N held - owed`. Rounding errors don't add up, since each end carries its
own into the next message. If a stored row fails its checksum, the location travels whole instead.
"""

import math
import threading
import time
import timeit
from collections.abc import Callable
from concurrent.futures import Executor
from typing import NamedTuple

import numpy as np

from nearhit.cache.local.rows import HALF_BITS, Owed, SealedRows, code_bytes, pack_rows, unpack
from nearhit.cache.policy.rounding import ROUGH, Bits
from nearhit.cache.split.results import InPlace, SplitLayout
from nearhit.parallel import in_runs

Take = Callable[[slice, np.ndarray], None]
Work = Callable[[int, np.ndarray, np.ndarray], None]
_SAMPLE_BYTES = 8 << 20  # the most that a node sends to time its link


class Stages(NamedTuple):
    """How a split operator's results are computed, in steps between which the cache can round."""

    make: Callable[[np.ndarray, Take], None]
    """`make(locations, take)` makes this node's rows of those inputs. It calls `take(rows, block)`
    once for each range of them, from any thread, with the inputs in `block[locations]`."""
    exchange: Callable[[list[int], np.ndarray, Work, np.ndarray], None]
    """`exchange(locations, source, work, target)` is collective. It joins all nodes' rows of each
    `source[location]` on one node, always the same, calls `work(location, joined, result)` there,
    and deals the rows of `result` out to `target[location]`. The two may be the same array, or
    have rows of different sizes."""
    operate: Callable[[int, np.ndarray], None]
    """`operate(location, whole)` replaces a whole input by its result."""
    damped: bool = False
    """Whether a regulariser removes noise from whatever the operator doesn't see. Otherwise
    momentum piles the answers' rounding errors up there, so they are rounded more finely."""
    operate_roughly: Callable[[int, np.ndarray], None] | None = None
    """A faster `operate` that is right to about 16 bits, for the smallest differences."""
    owners: int = 1
    """If location `p` is joined on node `p % owners`, the misses are evened out among those."""


class NearMisses:
    """One solve's held inputs and owed remainders, beside the results that it keeps in place."""

    def __init__(self, layout: SplitLayout, results: InPlace, shape: tuple[int, ...]) -> None:
        """Starts with no entries, for results of this `shape`, so the first call must send all."""
        self._shape, self._results = layout.shape, results
        count, rows, self._width = layout.locations, layout.rows, layout.width
        self._held = np.empty(shape, np.float32)
        self._held_sums = SealedRows(count, rows, self._width)
        self._owed: dict[int, Owed] = {}
        self._codes = np.empty(count * rows * 2 * code_bytes(self._width, HALF_BITS), np.uint8)
        self._scratch = threading.local()
        self.largest = np.zeros(count)
        """The largest norm of each location's input since it last travelled whole."""
        results.keys[...] = 0
        self._empty = True

    def send(
        self, places: np.ndarray, bits: Bits, out: np.ndarray, stages: Stages, pool: Executor | None
    ) -> tuple[np.ndarray, np.ndarray]:
        """Collective. Bring `out[places]` up to date by differences.

        Returns where this node found damage, and its share of `compare_results` for `places`.
        """
        # Fresh memory is slow to touch, so the first differences travel while that is done.
        first, self._empty = self._empty, False
        codes = answers = self._code_array(bits.inputs, 0)
        if bits.answers != bits.inputs or (first and bits.answers <= HALF_BITS):
            answers = self._code_array(bits.answers, codes.size)
        damaged, squares = np.zeros(len(out), bool), np.zeros((3, len(places)))
        operate = (bits.inputs <= ROUGH and stages.operate_roughly) or stages.operate

        def encode(rows: slice, block: np.ndarray) -> None:
            if first:
                pack_rows(block, codes[:, rows], bits.inputs, places)
                return
            held = self._held[:, rows]
            found = self._held_sums.send(held, block, codes[:, rows], bits.inputs, places, rows)
            damaged[places[found.damaged > 0]] = True

        def hold(part: slice) -> None:
            for place in places[part, None]:
                unpack(codes[place[0]], bits.inputs, self._held[place[0]])
                self._held_sums.seal(self._held, place)
                out[place[0]] = 0
                self._results.sums.seal(out, place)

        def answer(location: int, difference: np.ndarray, reply: np.ndarray) -> None:
            if (whole := getattr(self._scratch, "whole", None)) is None:
                whole = self._scratch.whole = np.empty(self._shape, np.float32)
            unpack(difference, bits.inputs, whole)
            operate(location, whole)
            if location not in self._owed:
                self._owed[location] = Owed(len(whole), self._width)
            if self._owed[location].answer(whole, reply, bits.answers).damaged.any():
                damaged[location] = True

        def add(part: slice) -> None:
            found = self._results.sums.take(out, answers, bits.answers, places[part])
            damaged[places[part][found.damaged > 0]] = True
            squares[:, part] = found.added, found.added, found.size

        stages.make(places, encode)
        holding = None
        if first and pool and answers is not codes:
            holding = pool.submit(in_runs, hold, len(places), pool)
        elif first:
            in_runs(hold, len(places), pool)
        stages.exchange(places.tolist(), codes, answer, answers)
        if holding:
            holding.result()
        in_runs(add, len(places), pool)
        return damaged, squares

    def send_whole(self, places: np.ndarray, out: np.ndarray, stages: Stages) -> None:
        """Collective. Compute `out[places]` exactly, relying on nothing that is stored."""
        self._empty = False

        def hold(rows: slice, block: np.ndarray) -> None:
            self._held[places, rows] = block[places]
            self._held_sums.seal(self._held[:, rows], places, rows)

        def operate(location: int, whole: np.ndarray, result: np.ndarray) -> None:
            self._owed.pop(location, None)
            result[...] = whole
            stages.operate(location, result)

        stages.make(places, hold)
        stages.exchange(places.tolist(), self._held, operate, out)
        self._results.sums.seal(out, places)

    def _code_array(self, bits: int, start: int) -> np.ndarray:
        shape = (*self._held.shape[:2], code_bytes(self._width, bits))
        return self._codes[start : start + math.prod(shape)].reshape(shape)


def time_link(layout: SplitLayout, nodes: int, stages: Stages) -> np.ndarray:
    """Collective. Seconds for one location to travel whole, and to be read once on this node."""
    sample = np.arange(min(nodes, layout.locations))
    # Only the start of each row travels, since a slow link is slow for a few megabytes too.
    share = _SAMPLE_BYTES / (4 * len(sample) * math.prod(layout.shape) / nodes)
    width = math.ceil(min(share, 1) * layout.width)
    pieces = np.full((len(sample), layout.rows, width), 0, np.float32)
    sums = SealedRows(len(sample), layout.rows, width)
    began = time.perf_counter()
    stages.exchange(sample.tolist(), pieces, lambda *_: None, pieces)
    travelling = time.perf_counter() - began
    reading = min(timeit.repeat(lambda: sums.seal(pieces, sample), number=1, repeat=3))
    return np.array([travelling, reading]) / len(sample) * layout.width / width
