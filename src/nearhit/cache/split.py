"""A linear operator whose inputs and results are split by rows over the nodes of a group.

Keys are linear, so each node can work out the keys of its own rows of every input before any input
has been made, and inner products of keys add up over nodes. One small sum therefore decides every
location. Each node keeps its own rows of every result, so a hit moves no data between nodes.

Each node plans and verifies by itself, then votes. A location hits only if all nodes vote for the
same entries, so a lost piece, a late piece or different rounding on another CPU is just a miss.
"""

import math
import time
from collections.abc import Callable
from concurrent.futures import Executor
from dataclasses import dataclass, field
from typing import Any, NamedTuple, Protocol

import numpy as np

from nearhit.cache.context import Context
from nearhit.cache.costs import CostRule
from nearhit.cache.course import Course, follow
from nearhit.cache.gates import Fit, fit_blends, inner_products
from nearhit.cache.keepers import InPlace, Keeper, Layout, Shelved
from nearhit.cache.key import RESOLUTION, ROUNDING, accepted_distance
from nearhit.cache.tally import Tally

_GRACE = 0.05
_SURE = 0.15  # a solve's first steps are too long for hits, so they say nothing of the rest
# Blending pays once computing every result takes this many times as long as reading them all.
_WORTH_BLENDING = 100
_ROUNDS_TO_CHOOSE = 3


class Group(Protocol):
    """The nodes of a job. Every node makes the same calls in the same order."""

    @property
    def rank(self) -> int: ...

    @property
    def size(self) -> int: ...

    def allreduce(self, values: np.ndarray, /) -> np.ndarray:
        """The sum over nodes, with the same bits on each."""


class Alone:
    """The group of a solver that runs in one process."""

    rank, size = 0, 1

    def allreduce(self, values: np.ndarray, /) -> np.ndarray:
        return values


@dataclass
class _Stream:
    """One of the solves that run in lockstep."""

    course: Course
    keeper: Keeper
    gain: np.ndarray
    last: np.ndarray | None = None
    heading: np.ndarray | None = None
    hits: list[np.ndarray] = field(default_factory=list)


class _Lesson(NamedTuple):
    """What one call measured on this node. It is summed along with the next call's keys."""

    stream: _Stream
    fit: Fit
    missed: np.ndarray
    audited: np.ndarray
    squares: np.ndarray  # of the errors of the missed locations' blends, and of their results
    seconds: np.ndarray  # computing, in the cache, and of those, keeping results


class SplitOperator:
    """Made by `Cache.split_operator`. For one thread; all nodes make the same calls."""

    def __init__(
        self, context: Context, group: Group, layout: Layout, norm: float, blend: bool | None
    ) -> None:
        self.tally = Tally()
        self._context, self._group, self._layout, self._norm = context, group, layout, norm
        self._streams = [
            _Stream(
                Course(context.gates, context.iterations),
                InPlace(context, layout),
                np.ones(layout.locations),
            )
            for _ in range(layout.streams)
        ]
        grace = _GRACE if context.cost_rule else math.inf
        self._costs = CostRule(grace, context.iterations, _SURE)
        self._lesson: _Lesson | None = None
        self._key_seconds = 0.0
        # The least that computing, and keeping, every location has been seen to take.
        self._computing = self._keeping = math.inf
        self._undecided = blend is None
        if blend:
            self._start_blending()

    def keys(
        self, rows: np.ndarray, matrix: np.ndarray, pool: Executor | None = None
    ) -> np.ndarray | None:
        """This node's keys of the inputs that `matrix[locations, c, m]` makes from `rows[r, m, n]`.

        None, on every node alike, while the cost rule has stepped aside.
        """
        if self._context.tolerance < RESOLUTION or not self._costs.allows(0.0):
            return None
        started = time.perf_counter()
        keys = self._context.sketch.of_rows(rows, self._layout.first_row, pool)
        with np.errstate(all="ignore"):
            keys = (matrix.reshape(-1, len(keys)) @ keys).reshape(len(matrix), -1)
        self._key_seconds = time.perf_counter() - started
        return keys

    def apply(
        self,
        keys: np.ndarray | None,
        out: np.ndarray,
        compute: Callable[[np.ndarray], None],
        pool: Executor | None = None,
        stream: int = 0,
    ) -> None:
        """Fill `out[locations, r, ...]` with this node's rows of every result. Collective.

        `compute(missed)` must fill `out[missed]` exactly; it is not called if everything hits.
        Pass a stream the same `out` each time: a result that is no longer there is a miss.
        """
        started = time.perf_counter()
        solve, count = self._streams[stream], len(out)
        fit = None if keys is None else self._fit(solve, keys)
        if keys is None or fit is None:
            self._bypass(solve, count)
            compute(np.arange(count))
            return

        passed, audited = solve.course.admit(fit, solve.gain)
        wanted = np.flatnonzero(passed & ~audited)
        verified = np.zeros(count, bool)
        verified[wanted] = solve.keeper.fetch(wanted, fit, out, pool)
        hit = self._agree(verified, fit.used)
        missed = np.flatnonzero(~hit)
        solve.hits.append(hit)
        self.tally.lookups += count
        self.tally.near += int(fit.used.any(1).sum())
        self.tally.hits_local += count - len(missed)

        before = time.perf_counter()
        if len(missed):
            compute(missed)
        after = time.perf_counter()
        squares = solve.keeper.keep(missed, keys, fit, out, pool)
        keeping = time.perf_counter() - after
        seconds = np.array(
            [after - before, self._key_seconds + before - started + keeping, keeping]
        )
        self._lesson = _Lesson(solve, fit, missed, audited[missed], squares, seconds)

    def next_iteration(self) -> None:
        self._costs.next_round()

    def stats(self) -> dict[str, Any]:
        """Counts, and for each stream its audited errors and hits by iteration and location."""
        tally = self.tally
        tally.late = sum(solve.keeper.late for solve in self._streams)
        return tally.as_dict() | {
            "seconds_saved": self._costs.saved,
            "seconds_spent": self._costs.spent,
            "stepped_aside": self._costs.why_aside(tally.lookups, tally.near, tally.hits),
            "blending": self._streams[0].keeper.blends,
            "streams": [
                solve.course.report() | {"hits": np.array(solve.hits, np.uint8).tolist()}
                for solve in self._streams
            ],
        }

    def _bypass(self, solve: _Stream, count: int) -> None:
        self.tally.bypassed += count
        solve.hits.append(np.zeros(count, bool))
        solve.last = solve.heading = None
        if math.isfinite(self._computing):
            self._costs.record(self._computing, None)

    def _fit(self, solve: _Stream, keys: np.ndarray) -> Fit | None:
        """Sum what the nodes know, and fit every location. None if the keys are out of range."""
        if self._undecided and self._costs.rounds >= _ROUNDS_TO_CHOOSE:
            self._undecided = False
            if self._computing > _WORTH_BLENDING * self._keeping:
                self._start_blending()
        lesson, self._lesson = self._lesson, None
        gram, travel, *measured = self._sum(
            inner_products(keys, solve.keeper.keys),
            self._follow(solve, keys),
            *((lesson.squares, lesson.seconds) if lesson else ()),
        )
        if lesson:
            self._learn(lesson, np.sqrt(measured[0]), *(measured[1] / self._group.size).tolist())
        size = math.sqrt(gram[:, 0, 0].max())
        if not 1e-12 < size < 1e17 or not np.isfinite(gram).all():
            return None
        size = math.sqrt(gram[:, 0, 0].mean())
        step, progress = np.sqrt(travel / len(keys))
        solve.course.advance(len(solve.hits), step, progress, size)
        radius = accepted_distance(self._context.tolerance * size, size)
        return fit_blends(gram, radius, linear=solve.keeper.blends)

    def _sum(self, *arrays: np.ndarray) -> list[np.ndarray]:
        total = self._group.allreduce(np.concatenate([array.ravel() for array in arrays]))
        parts = np.split(total, np.cumsum([array.size for array in arrays[:-1]]))
        return [part.reshape(array.shape) for part, array in zip(parts, arrays, strict=True)]

    def _follow(self, solve: _Stream, keys: np.ndarray) -> np.ndarray:
        """This node's share of the squared step and progress, summed over locations."""
        # A sample of each key is enough for a mean over locations.
        last, solve.last = solve.last, 2 * keys[:, ::4]
        if last is None:
            return np.zeros(2)
        with np.errstate(all="ignore"):
            solve.heading, step, progress = follow(solve.last - last, solve.heading)
        return np.array([step, progress])

    def _agree(self, verified: np.ndarray, used: np.ndarray) -> np.ndarray:
        """The locations at which every node has verified the same entries."""
        votes = self._group.allreduce(np.column_stack([verified, used]).astype(np.float32))
        return (votes[:, 0] > 0) & (votes % self._group.size == 0).all(1)

    def _learn(
        self, lesson: _Lesson, norms: np.ndarray, computing: float, spent: float, keeping: float
    ) -> None:
        """Take in the group's measurements. They are the same bits on every node."""
        solve, missed, (errors, sizes) = lesson.stream, lesson.missed, norms
        residual = lesson.fit.residual[missed]
        telling = np.isfinite(residual + errors) & (residual > ROUNDING * lesson.fit.norm[missed])
        solve.gain[missed[telling]] = errors[telling] / (residual[telling] * self._norm)
        for i in np.flatnonzero(lesson.audited):
            solve.course.audited(int(missed[i]), float(errors[i]), float(sizes[i]), self._norm)

        share = len(missed) / self._layout.locations
        if share >= 0.5:
            self._computing = min(self._computing, computing / share)
            self._keeping = min(self._keeping, keeping / share)
        self._costs.record(self._computing, spent, self._computing * (1 - share))

    def _start_blending(self) -> None:
        """Move to the store, if every node has room."""
        room = np.array([float(Shelved.fits(self._context, self._layout))])
        if self._group.allreduce(room)[0] == self._group.size:
            shared = Shelved(self._context, self._layout)
            for solve in self._streams:
                solve.keeper = shared
