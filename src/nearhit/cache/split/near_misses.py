"""Near misses for a caller that keeps its results in an array. `owed.py` has the method.

If a stored row fails its checksum, the location travels whole instead.
"""

import math
import threading
import time
import timeit
from collections.abc import Callable
from concurrent.futures import Executor
from functools import partial
from typing import NamedTuple

import numpy as np

from nearhit.cache.local.codes import WHOLE, Codes, Damaged, Table, code_bytes, pass_rows, slots_of
from nearhit.cache.local.rows import SealedRows
from nearhit.cache.policy.rounding import Bits
from nearhit.cache.split import owed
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


class NearMisses:
    """One solve's held inputs and owed remainders, beside the results that it keeps in place."""

    def __init__(self, layout: SplitLayout, results: InPlace) -> None:
        """Starts with no entries, so the first call must send all."""
        self._layout, self._results = layout, results
        self._held = Table(layout.locations, layout.width, WHOLE)
        shape = layout.locations, layout.rows, self._held.row_bytes
        self._held_rows = np.empty(shape, np.uint8)
        self._owed: dict[int, tuple[np.ndarray, np.ndarray]] = {}
        self._scratch = threading.local()
        self.largest = np.zeros(layout.locations)
        """The largest norm of each location's input since it last travelled whole."""
        self.too_extreme = np.zeros(layout.locations, bool)
        """Where the last result was too small or too large for codes."""
        results.keys[...] = 0

    def send(
        self,
        places: np.ndarray,
        bits: Bits,
        out: np.ndarray,
        stages: Stages,
        pool: Executor | None,
        fresh: bool = False,
    ) -> tuple[np.ndarray, np.ndarray]:
        """Collective. Bring `out[places]` up to date by differences, if `fresh` from zero.

        Returns where this node found damage, and its share of `compare_results` for `places`.
        """
        layout, is_empty = self._layout, fresh | (self._held.versions == 0)
        update, squares = self._held.update(places, fresh), np.zeros((2, len(out)))
        codes, answers = (
            np.empty((len(out), layout.rows, code_bytes(layout.width, each)), np.uint8)
            for each in bits
        )
        slots = np.where(slots_of(places, len(out)) < 0, -1, np.arange(len(out))).astype(np.int32)

        def encode(rows: slice, block: np.ndarray) -> None:
            sent = Codes(codes[:, rows], layout.width, bits.inputs, slots)
            port = update.sender(self._held_rows[:, rows], sent, (0, rows.start or 0))
            pass_rows(block, port, write=False)

        def answer(location: int, difference: np.ndarray, reply: np.ndarray) -> None:
            operate = owed.on_array(partial(stages.operate, location), self._whole())
            given = Codes(difference[None], layout.width, bits.inputs)
            made = Codes(reply[None], layout.width, bits.answers)
            try:
                kept = self._owed_at(location)
                squares[0, location], _ = owed.answer(
                    operate, given, made, *kept, is_empty[location]
                )
            except Damaged:
                update.damaged[location] = True

        def add(part: slice) -> None:
            change = self._whole()[None, : layout.rows]
            for place in places[part, None]:
                port = Codes(answers[place], layout.width, bits.answers).reader()
                pass_rows(change, port, write=True)
                result = out[place[0]]
                if is_empty[place]:
                    result[...] = 0
                elif self._results.sums.check(out, place).damaged.any():
                    update.damaged[place] = True
                result += change.reshape(result.shape)
                self._results.sums.seal(out, place)
                squares[1, place] = np.vdot(result, result)

        stages.make(places, encode)
        stages.exchange(places.tolist(), codes, answer, answers)
        with np.errstate(all="ignore"):
            in_runs(add, len(places), pool)
        return update.damaged, squares[[0, 0, 1]][:, places]

    def _owed_at(self, location: int) -> tuple[np.ndarray, np.ndarray]:
        if location not in self._owed:
            rows, size = self._layout.shape[0], owed.owed_bytes(self._layout.width)
            self._owed[location] = (
                np.empty((rows, size), np.uint8),
                np.zeros(owed.notes_shape(rows)),
            )
        return self._owed[location]

    def _whole(self) -> np.ndarray:
        """This thread's working memory for one input."""
        if not hasattr(self._scratch, "whole"):
            self._scratch.whole = np.empty(self._layout.shape, np.float32)
        return self._scratch.whole


def time_link(layout: SplitLayout, nodes: int, stages: Stages) -> np.ndarray:
    """Collective. Seconds for one location to travel whole, and to be read once on this node."""
    sample = np.arange(min(nodes, layout.locations))
    # Only the start of each row travels, since a slow link is slow for a few megabytes too.
    share = _SAMPLE_BYTES / (4 * len(sample) * math.prod(layout.shape) / nodes)
    width = math.ceil(min(share, 1) * layout.width)
    pieces = np.full((len(sample), layout.rows, width), 0, np.float32)
    sums = SealedRows(len(sample), layout.rows)
    began = time.perf_counter()
    stages.exchange(sample.tolist(), pieces, lambda *_: None, pieces)
    travelling = time.perf_counter() - began
    reading = min(timeit.repeat(lambda: sums.seal(pieces, sample), number=1, repeat=3))
    return np.array([travelling, reading]) / len(sample) * layout.width / width
