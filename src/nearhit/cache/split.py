"""A linear operator whose inputs and results are split by rows over the nodes of a group.

Keys are linear, so each node can work out the keys of its own rows of every input before any input
has been made, and inner products of keys add up over nodes. One small sum therefore decides every
location. Each node keeps its own rows of every result, so a hit moves no data between nodes.

Each node plans and verifies by itself, then votes. A location hits only if all nodes vote for the
same entries, so a lost piece, a late piece or different rounding on another CPU is just a miss.
Where misses cross a slow link, they travel as differences: see `near_misses`.
"""

import logging
import math
import time
from collections.abc import Callable, Iterable
from concurrent.futures import Executor
from dataclasses import dataclass, field
from functools import partial
from typing import Any, NamedTuple, Protocol

import numpy as np

from nearhit.cache.context import Context
from nearhit.cache.local.packed import PackedEntries
from nearhit.cache.near_misses import NearMisses, Stages, time_link
from nearhit.cache.policy import rounding
from nearhit.cache.policy.contrast import contrast_of_array, share_of_cap
from nearhit.cache.policy.costs import CostModel
from nearhit.cache.policy.counts import Counts
from nearhit.cache.policy.gates import Gates, fit_blends, inner_products
from nearhit.cache.policy.key import RESOLUTION, accepted_distance
from nearhit.cache.policy.reuse import Decision, ReusePolicy
from nearhit.cache.policy.row_sketch import RowSketch
from nearhit.cache.policy.solver_path import SolverPath
from nearhit.cache.policy.solver_watch import SolverWatch
from nearhit.cache.split_results import InPlace, Packed, SplitLayout, SplitResults, Stored

log = logging.getLogger("nearhit.cache")

_GRACE = 0.05
_WARM_UP = 0.15  # a solve's first steps are too long for hits, so they say nothing of the rest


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

    policy: ReusePolicy
    path: SolverPath
    results: SplitResults
    watch: SolverWatch | None
    hits: list[np.ndarray] = field(default_factory=list)
    cap: float = 1.0  # the share of the cap on errors that it gets
    near: NearMisses | None = None
    bits: list[int] = field(default_factory=list)  # of each call's near misses


class _Measurements(NamedTuple):
    """What one call measured on this node. They are summed along with the next call's keys."""

    stream: _Stream
    decision: Decision
    missed: np.ndarray
    squares: np.ndarray  # `compare_results` of the missed locations
    seconds: np.ndarray  # computing, and in the cache


class _Outcome(NamedTuple):
    """What one call did."""

    hit: np.ndarray
    measured: np.ndarray  # the misses whose stored results could be compared with the new ones
    squares: np.ndarray  # `compare_results` of those
    computing: float  # seconds


class SplitOperator:
    """A linear operator split by rows over a group of nodes, which all make the same calls.

    Made by `Cache.split_operator`, for one thread.
    """

    def __init__(
        self,
        context: Context,
        name: str,
        group: Group,
        layout: SplitLayout,
        gates: Gates,
        norm: float,
        blend: bool,
        watch: bool,
    ) -> None:
        self.counts = Counts()
        self._context, self._group, self._layout = context, group, layout
        self._name, self._warned = name, False
        watches = [
            SolverWatch(gates, context.iterations, layout.locations) if watch else None
            for _ in range(layout.streams)
        ]
        self._streams = [
            _Stream(
                ReusePolicy(gates, context.iterations, norm, each.check if each else None),
                SolverPath(layout.locations),
                InPlace(context, layout),
                each,
            )
            for each in watches
        ]
        grace = _GRACE if context.cost_rule else math.inf
        self._costs = CostModel(grace, context.iterations, _WARM_UP)
        self._unsummed: _Measurements | None = None
        self._key_seconds = 0.0
        self.wants_keys = True
        """False if the last call of `keys` gave None."""
        self._contrast = np.zeros(2)  # of the rows whose keys were made last
        # The seconds that a whole location takes to travel, or 0 if they aren't worth saving.
        self._travelling: float | None = None
        if blend:
            self._start_blending()

    def new_sketch(self, images: int) -> RowSketch:
        """An empty sketch of this node's `rows[r, images, n]`, to fill while they are written."""
        return RowSketch(self._context.sketch, self._layout.first_row, images)

    def keys(
        self,
        rows: np.ndarray | RowSketch,
        matrix: np.ndarray,
        pool: Executor | None = None,
        windows: Iterable[slice] = (slice(0, None),),
    ) -> np.ndarray | None:
        """This node's keys of the inputs that `matrix[locations, c, m]` makes from `rows[r, m, n]`.

        A full sketch can stand for the rows, which are otherwise read in these `windows`. None, on
        every node alike, while the cost rule has stepped aside.
        """
        if not self._asks_for_keys():
            return None
        started = time.perf_counter()
        if isinstance(rows, RowSketch):
            sketch = rows
        else:
            sketch = self.new_sketch(rows.shape[1])
            for window in windows:
                sketch.add(rows[window], window.start, pool)
        with np.errstate(all="ignore"):
            keys = (matrix.reshape(-1, len(sketch.keys)) @ sketch.keys).reshape(len(matrix), -1)
        self._contrast = sketch.contrast
        self._key_seconds = time.perf_counter() - started
        return keys

    def keys_of(self, inputs: np.ndarray) -> np.ndarray | None:
        """`keys` for inputs that exist: float32 or complex64 `inputs[locations, r, ...]`."""
        if not self._asks_for_keys():
            return None
        started, layout = time.perf_counter(), self._layout
        lines = inputs.reshape(-1).view(np.float32).reshape(len(inputs), layout.rows, layout.width)
        keys = self._context.sketch.of_rows(lines.swapaxes(0, 1), layout.first_row)
        self._contrast = contrast_of_array(inputs)
        self._key_seconds = time.perf_counter() - started
        return np.pad(keys, ((0, 0), (0, (layout.images - 1) * keys.shape[1])))

    def apply(
        self,
        keys: np.ndarray | None,
        out: np.ndarray,
        compute: Callable[[np.ndarray], None],
        pool: Executor | None = None,
        stream: int = 0,
        stages: Stages | None = None,
    ) -> None:
        """Fill `out[locations, r, ...]` with this node's rows of every result. Collective.

        `compute(missed)` must fill `out[missed]` exactly; it is not called if everything hits.
        Pass a stream the same `out` each time: a result that is no longer there is a miss.
        With `stages`, which every node must give alike, misses go through those instead if their
        exchange proves slow. Results that are blended can't use them.
        """
        started = time.perf_counter()
        solve, count = self._streams[stream], len(out)
        if solve.watch:
            solve.watch.count_call()
        if keys is not None and stages and not solve.near:
            self._start_near_misses(solve, out, stages, pool)
        decision = None if keys is None else self._decide(solve, keys)
        if keys is None or decision is None:
            self._bypass(solve, count)
            compute(np.arange(count))
            return

        if solve.near and stages:
            done = self._by_differences(solve, solve.near, decision, keys, out, stages, pool)
        else:
            done = self._by_computing(solve, decision, keys, out, compute, pool)
        hit, measured, squares, computing = done
        solve.hits.append(hit)
        self.counts.lookups += count
        self.counts.near += int(decision.fit.used.any(1).sum())
        self.counts.hits_local += int(hit.sum())
        spent = self._key_seconds + time.perf_counter() - started - computing
        seconds = np.array([computing, spent])
        self._unsummed = _Measurements(solve, decision, measured, squares, seconds)

    def pack_results(self, stream: int) -> PackedEntries:
        """Leave a stream's results to the caller, who then uses `apply_packed` for it."""
        self._streams[stream].results = results = Packed(self._context, self._layout)
        return results.entries

    def is_too_faint(self) -> bool:
        """Collective. Whether 16 bits would blur the structure of the last keys' inputs."""
        return share_of_cap(self._group.allreduce(self._contrast)) < rounding.FAINTEST

    def apply_packed(
        self, keys: np.ndarray | None, compute: Callable[[np.ndarray], None], stream: int
    ) -> None:
        """As `apply`, but `compute` seals its results, and hits are verified as they are used."""
        self.apply(keys, np.empty((self._layout.locations, 0), np.float32), compute, stream=stream)

    def withdraw_hits(self, places: np.ndarray, stream: int) -> None:
        """Count as misses those of the last call's hits that have since failed verification."""
        hit = self._streams[stream].hits[-1]
        self.counts.hits_local -= int(hit[places].sum())
        hit[places] = False

    def lower_cap(self, stream: int, share: float) -> None:
        """Give a solve that removes errors slowly only this share of the cap on them."""
        self._streams[stream].cap = share

    def next_iteration(self) -> None:
        self._costs.next_round()
        for solve in self._streams:
            if solve.watch:
                solve.watch.next_iteration()

    def finish(self) -> None:
        """Raise if a false declaration may have sent the solve off course."""
        for solve in self._streams:
            if solve.watch:
                solve.watch.finish(self._name)

    def stats(self) -> dict[str, Any]:
        """Counts, and for each stream its audited errors and hits by iteration and location."""
        counts = self.counts
        counts.late = sum(solve.results.late for solve in self._streams)
        totals = counts.as_dict() | self._costs.report(counts)
        return totals | {
            "blending": self._streams[0].results.blends,
            "streams": [
                solve.policy.report()
                | {"hits": np.array(solve.hits, np.uint8).tolist(), "bits": solve.bits}
                for solve in self._streams
            ],
        }

    def _asks_for_keys(self) -> bool:
        packed = isinstance(self._streams[0].results, Packed)  # then even a miss moves fewer bytes
        self.wants_keys = self._context.tolerance >= RESOLUTION and bool(
            packed or self._travelling or self._costs.allows(0.0)
        )
        return self.wants_keys

    def _by_computing(
        self,
        solve: _Stream,
        decision: Decision,
        keys: np.ndarray,
        out: np.ndarray,
        compute: Callable[[np.ndarray], None],
        pool: Executor | None,
    ) -> _Outcome:
        fit, wanted = decision.fit, np.flatnonzero(decision.reuse)
        verified = np.zeros(len(out), bool)
        verified[wanted] = solve.results.fetch(wanted, fit, out, pool)
        votes = self._group.allreduce(np.column_stack([verified, fit.used]).astype(np.float32))
        hit = (votes[:, 0] > 0) & (votes % self._group.size == 0).all(1)
        missed, began = np.flatnonzero(~hit), time.perf_counter()
        if len(missed):
            compute(missed)
        computing = time.perf_counter() - began
        return _Outcome(hit, missed, solve.results.keep(missed, keys, fit, out, pool), computing)

    def _by_differences(
        self,
        solve: _Stream,
        near: NearMisses,
        decision: Decision,
        keys: np.ndarray,
        out: np.ndarray,
        stages: Stages,
        pool: Executor | None,
    ) -> _Outcome:
        """The nodes vote on what to send, and afterwards on whether all they used was sound."""
        fit, wanted = decision.fit, np.flatnonzero(decision.reuse)
        missing = np.ones(len(out), bool)
        missing[wanted] = ~solve.results.fetch(wanted, fit, out, pool)
        # Without an entry, the difference is from zero.
        distance = np.where(np.isfinite(fit.distance), fit.distance, fit.norm) * missing
        undamped = decision.pooled and not stages.damped
        allowed = decision.allowed_rounding * (rounding.UNDAMPED if undamped else 1)
        bits = rounding.bits_for(distance, allowed, decision.pooled)
        shrunk = rounding.has_shrunk(fit.norm, near.largest, decision.pooled)
        missing, shrunk, widths = self._any(missing, shrunk, np.equal(rounding.WIDTHS, bits))
        bits = rounding.WIDTHS[np.flatnonzero(widths)[-1]]
        if solve.watch:
            shrunk |= solve.watch.due_whole(missing, decision)
        whole = missing & (shrunk | (bits == rounding.WHOLE))

        began = time.perf_counter()
        sent, squares = np.flatnonzero(missing & ~whole), np.zeros((3, 0))
        if len(sent):
            damaged, squares = near.send(sent, bits, out, stages, pool)
            whole |= self._any(damaged)[0]
            sent, squares = sent[~whole[sent]], squares[:, ~whole[sent]]
        if whole.any():
            near.send_whole(np.flatnonzero(whole), out, stages)
        near.largest = np.where(whole, fit.norm, np.maximum(near.largest, fit.norm))
        solve.results.keys[missing, 0] = keys[missing]
        solve.bits.append(bits)
        if solve.watch and decision.pooled and len(sent):
            solve.path.has_reused = True  # coarse rounding can upset a solver as a hit can
        self.counts.near_misses += len(sent)
        return _Outcome(~missing, sent, squares, time.perf_counter() - began)

    def _start_near_misses(
        self, solve: _Stream, out: np.ndarray, stages: Stages, pool: Executor | None
    ) -> None:
        """Unless the link is so fast that rounding would cost more than it saves."""
        if not isinstance(solve.results, InPlace):
            return
        if self._travelling is None:
            size = self._group.size
            seconds = self._group.allreduce(time_link(self._layout, size, out, stages)) / size
            pays = not self._context.cost_rule or rounding.differences_pay(*seconds)
            self._travelling = float(seconds[0]) if pays else 0.0
        if self._travelling:
            solve.near = NearMisses(self._layout, solve.results, out, pool)

    def _bypass(self, solve: _Stream, count: int) -> None:
        self.counts.bypassed += count
        solve.hits.append(np.zeros(count, bool))
        solve.path.interrupt()
        solve.near = None  # its results are about to be overwritten
        self._costs.record(self._costs.recompute, None)

    def _decide(self, solve: _Stream, keys: np.ndarray) -> Decision | None:
        """Sum what the nodes know, and ask the policy. None if the keys are out of range."""
        last, self._unsummed = self._unsummed, None
        watch = solve.watch
        gram, travel, contrast, retreat, *measured = self._sum(
            inner_products(keys, solve.results.keys),
            solve.path.follow(2 * keys[:, ::4]),  # a sample of each key is enough
            self._contrast,
            watch.line_search.measure(keys[:, ::4].flatten()) if watch else np.zeros(0),
            *((last.squares, last.seconds) if last else ()),
        )
        if last:
            # The sums are the same bits on every node, so the nodes' policies stay alike.
            last.stream.policy.learn(last.decision, last.missed, measured[0])
            self._account(last, *(measured[1] / self._group.size).tolist())
        squares = gram[:, 0, 0]
        if not 1e-12 < math.sqrt(squares.max()) < 1e17 or not np.isfinite(gram).all():
            return None
        scale = math.sqrt(squares.mean())
        radius = accepted_distance(self._context.tolerance * scale, scale)
        fit = fit_blends(gram, radius, linear=solve.results.blends)
        size = fit.norm * share_of_cap(contrast) * solve.cap
        decide = partial(solve.policy.decide, solve.path, len(solve.hits), travel, size, fit)
        if not watch:
            return decide()
        watch.contrast = share_of_cap(contrast)
        watch.line_search.judge(retreat)
        decision = decide(again=watch.again, searching=watch.line_search.seen)
        if solve.policy.doubt and not self._warned and self._group.rank == 0:
            self._warned = True
            log.warning("the operator %s: less is reused, since %s", self._name, solve.policy.doubt)
        return decision

    def _account(self, last: _Measurements, computing: float, spent: float) -> None:
        """Tell the cost model of one call's seconds, which are means over the nodes."""
        missed, costs = 1 - float(last.stream.hits[-1].mean()), self._costs
        if missed >= 0.5:
            # What differences have saved of the journey is added back.
            saved = 1 - last.stream.bits[-1] / rounding.WHOLE if last.stream.near else 0.0
            whole = computing / missed + saved * (self._travelling or 0) * self._layout.locations
            costs.recompute = min(costs.recompute or math.inf, whole)
        gain = costs.recompute - computing if last.stream.near else costs.recompute * (1 - missed)
        costs.record(costs.recompute, spent, gain)

    def _sum(self, *arrays: np.ndarray) -> list[np.ndarray]:
        total = self._group.allreduce(np.concatenate([array.ravel() for array in arrays]))
        parts = np.split(total, np.cumsum([array.size for array in arrays[:-1]]))
        return [part.reshape(array.shape) for part, array in zip(parts, arrays, strict=True)]

    def _any(self, *flags: np.ndarray) -> list[np.ndarray]:
        """Where any node has set each of these flags."""
        return [votes > 0 for votes in self._sum(*(each.astype(np.float32) for each in flags))]

    def _start_blending(self) -> None:
        """Move to the store, if every node has room."""
        room = np.array([float(Stored.fits(self._context, self._layout))])
        if self._group.allreduce(room)[0] == self._group.size:
            shared = Stored(self._context, self._layout)
            for solve in self._streams:
                solve.results = shared
