"""Near misses for a caller that keeps its results in an array.

Each node sends `d = round(x - held)` for its rows. It and the owner both add `d` to their `held`,
and the owner answers `N held` in full.

So only inputs are rounded. The operator weakens their errors wherever it is weak. An error in an
answer would meet the solver's step, which may be any amount longer for some pixels or frequencies.
Even single precision's errors would be too much, if they lasted in a sum of answers.

If a stored row fails its checksum, the location travels whole instead.
"""

import math
import threading
import time
import timeit
from collections.abc import Callable
from concurrent.futures import Executor
from typing import NamedTuple

import numpy as np

from nearhit.cache.local.codes import WHOLE, Codes, Table, code_bytes, pass_rows, slots_of
from nearhit.cache.local.rows import SealedRows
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
    """Whether a regulariser removes noise from the solve, so that inputs bear coarser rounding."""


class NearMisses:
    """One solve's held inputs, beside the results that it keeps in place."""

    def __init__(self, layout: SplitLayout, results: InPlace) -> None:
        """Starts with no entries, so the first call must send all."""
        self._layout, self._results = layout, results
        self._held = Table(layout.locations, layout.width, WHOLE)
        shape = layout.locations, layout.rows, self._held.row_bytes
        self._held_rows = np.empty(shape, np.uint8)
        self._owned: dict[int, tuple[Table, np.ndarray]] = {}  # the owner's whole `held`
        self._scratch = threading.local()
        self.values = layout.locations * math.prod(layout.shape)
        self.largest = np.zeros(layout.locations)
        """The largest norm of each location's input since it last travelled whole."""
        self.too_extreme = np.zeros(layout.locations, bool)
        """Where the last result was too small or too large for codes."""
        results.keys[...] = 0

    def send(
        self,
        places: np.ndarray,
        bits: int,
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
            for each in (bits, WHOLE)
        )
        slots = np.where(slots_of(places, len(out)) < 0, -1, np.arange(len(out))).astype(np.int32)

        def encode(rows: slice, block: np.ndarray) -> None:
            sent = Codes(codes[:, rows], layout.width, bits, slots)
            port = update.sender(self._held_rows[:, rows], sent, (0, rows.start or 0))
            pass_rows(block, port, write=False)

        def answer(location: int, difference: np.ndarray, reply: np.ndarray) -> None:
            whole, (table, kept) = self._whole(), self._owned_at(location)
            held = table.update(fresh=is_empty[location])
            given = Codes(difference[None], layout.width, bits).reader()
            pass_rows(whole[None], given, held.adder(kept), write=True)
            if held.damaged.any():
                update.damaged[location] = True
            else:
                stages.operate(location, whole)
            pass_rows(whole[None], Codes(reply[None], layout.width, WHOLE).writer(), write=False)

        def take(part: slice) -> None:
            new = self._whole()[None, : layout.rows]
            for place in places[part, None]:
                pass_rows(new, Codes(answers[place], layout.width, WHOLE).reader(), write=True)
                result = out[place[0]]
                if is_empty[place]:
                    result[...] = 0
                elif self._results.sums.check(out, place).damaged.any():
                    update.damaged[place] = True
                result -= new.reshape(result.shape)
                squares[:, place[0]] = np.vdot(result, result), np.vdot(new, new)
                result[...] = new.reshape(result.shape)
                self._results.sums.seal(out, place)

        stages.make(places, encode)
        stages.exchange(places.tolist(), codes, answer, answers)
        with np.errstate(all="ignore"):
            in_runs(take, len(places), pool)
        return update.damaged, squares[[0, 0, 1]][:, places]

    def _owned_at(self, location: int) -> tuple[Table, np.ndarray]:
        if location not in self._owned:
            table = Table(1, self._layout.width, WHOLE)
            kept = np.empty((1, self._layout.shape[0], table.row_bytes), np.uint8)
            self._owned[location] = table, kept
        return self._owned[location]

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
