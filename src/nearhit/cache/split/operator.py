"""A linear operator whose inputs and results are split by rows over the nodes of a group.

Keys are linear, so each node can work out the keys of its own rows of every input before any input
has been made, and inner products of keys add up over nodes. One small sum therefore decides every
location. Each node keeps its own rows of every result, so a hit moves no data between nodes.
"""

import logging
import math
import time
from collections.abc import Callable
from concurrent.futures import Executor
from functools import partial
from typing import Any, NamedTuple

import numpy as np

from nearhit.cache.context import Context
from nearhit.cache.keys.key import RESOLUTION, accepted_distance, fingerprint
from nearhit.cache.local.codes import PIECE
from nearhit.cache.operator_entries import Declaration
from nearhit.cache.policy import energy, result_errors, rounding
from nearhit.cache.policy.counts import Counts
from nearhit.cache.policy.declaration import (
    FIXED_STEP,
    HAS_MOMENTUM,
    PASSED_UP,
    RUNS_UP,
    rules_out_swings,
)
from nearhit.cache.policy.gates import Fit, fit_blends, inner_products
from nearhit.cache.policy.momentum import OPENING
from nearhit.cache.policy.reuse import Decision, ReusePolicy
from nearhit.cache.policy.solver_path import SolverPath
from nearhit.cache.policy.solver_watch import SolverWatch
from nearhit.cache.policy.weakness import as_terms, least_of, weakest_level
from nearhit.cache.split.bounded import BoundedBlends
from nearhit.cache.split.group import Group, sums
from nearhit.cache.split.near_misses import NearMisses, Stages, time_link
from nearhit.cache.split.payoff import Payoff
from nearhit.cache.split.repeats import Repeats
from nearhit.cache.split.results import InPlace, SplitLayout, Stored
from nearhit.cache.split.stream import Stream
from nearhit.cache.untraced import untraced
from nearhit.cache.values import torch_modes
from nearhit.errors import NearhitError

log = logging.getLogger("nearhit.cache")

_DIGEST = 16  # bytes


class _Measurements(NamedTuple):
    """What one call measured on this node. They are summed along with the next call's keys."""

    stream: Stream
    decision: Decision
    missed: np.ndarray
    squares: np.ndarray  # `compare_results` of the missed locations
    weakest: np.ndarray  # of the computed results: `weakest_level` `as_terms`, and squared norms
    seconds: np.ndarray  # computing, and in the cache
    hit_share: float
    bits: int | None  # of its misses, if they travelled as differences


class SplitOperator:
    """A linear operator split by rows over a group of nodes, which all make the same calls.

    Made by `Cache.split_operator`, for one thread.
    """

    def __init__(
        self,
        context: Context,
        declared: Declaration,
        group: Group,
        layout: SplitLayout,
        norm: float,
        blend: bool,
        watch: bool,
    ) -> None:
        self.counts = Counts()
        self._context, self._group, self._layout = context, group, layout
        solver, gates, self._declared = declared.solver, declared.gates, declared
        self._name, self._solver, self._gated = declared.name, solver, declared.gated
        self._detail = _least_detail(group, declared)
        self._warnings: set[str] = set()
        if declared.why_exact != PASSED_UP:
            self._warn(declared.why_exact)
        self._iteration = 0
        shared = self._shared_results() if blend and self._gated else None
        watch &= self._gated
        watches = [
            SolverWatch(gates, context.iterations, layout.locations) if watch else None
            for _ in range(layout.streams)
        ]
        results = [shared.for_one_stream() if shared else InPlace(context, layout) for _ in watches]
        self._streams = [
            Stream(
                group,
                ReusePolicy(gates, context.iterations, norm, each.check if each else None),
                SolverPath(layout.locations),
                kept,
                each,
                Repeats(group, kept.sums, context.store),
                np.full((layout.locations, _DIGEST), np.nan, np.float32),
            )
            for each, kept in zip(watches, results, strict=True)
        ]
        self._payoff = Payoff(
            context, gates.lag, OPENING if solver == FIXED_STEP else 0, bool(shared)
        )
        self._bounded: BoundedBlends | None = None
        self._unsummed: _Measurements | None = None
        self._key_seconds = 0.0
        # The seconds that a whole location takes to travel, or 0 if they aren't worth saving.
        self._travelling: float | None = None

    @untraced
    def keys(
        self,
        rows: np.ndarray,
        matrix: np.ndarray | Callable[[np.ndarray], np.ndarray],
        pool: Executor | None = None,
    ) -> np.ndarray | None:
        """This node's keys of the inputs that `matrix[locations, c, m]` makes from `rows[r, m, n]`.

        A fast function from `[m, n]` to `[locations, c, n]` can stand for the matrix. None, on
        every node alike, while the cache has stepped aside.
        """
        if not (self._asks_for_keys() or self._only_watches()):
            return None
        started = time.perf_counter()
        first = self._layout.first_row
        with np.errstate(all="ignore"):
            keys = self._context.sketch.of_rows(rows, first, pool)
            keys = matrix(keys) if callable(matrix) else matrix.reshape(-1, len(keys)) @ keys
        keys = keys.reshape(self._layout.locations, -1)
        if self._solver is None:  # each input is made of all the rows
            common = fingerprint(rows, keys if callable(matrix) else matrix)
            keys = _with_digests(keys, [common] * len(keys))
        self._key_seconds = time.perf_counter() - started
        return keys

    @untraced
    def keys_of(self, inputs: np.ndarray) -> np.ndarray | None:
        """`keys` for inputs that exist: float32 or complex64 `inputs[locations, r, ...]`."""
        if not (self._asks_for_keys() or self._only_watches()):
            return None
        started, layout = time.perf_counter(), self._layout
        lines = inputs.reshape(-1).view(np.float32).reshape(len(inputs), layout.rows, layout.width)
        keys = self._context.sketch.of_rows(lines.swapaxes(0, 1), layout.first_row)
        keys = np.pad(keys, ((0, 0), (0, (layout.images - 1) * keys.shape[1])))
        if self._solver is None:
            keys = _with_digests(keys, list(map(fingerprint, inputs)))
        self._key_seconds = time.perf_counter() - started
        return keys

    @untraced
    def apply(
        self,
        keys: np.ndarray | None,
        out: np.ndarray,
        compute: Callable[[np.ndarray], None],
        pool: Executor | None = None,
        stream: int = 0,
        stages: Stages | None = None,
        inputs: np.ndarray | None = None,
    ) -> None:
        """Fill `out[locations, r, ...]` with this node's rows of every result. Collective.

        `compute(missed)` must fill `out[missed]` exactly; it is not called if everything hits.
        Pass a stream the same `out` each time: a result that is no longer there is a miss.
        With `stages`, which every node must give alike, misses go through those instead if their
        exchange proves slow. Results that are blended, or of no declared solver, can't use them.
        A FISTA under a bound gets better blends if every call gives its float32 `inputs`, which
        are shaped like `out`, and which `compute` must leave alone.
        """
        started = time.perf_counter()
        solve, count = self._streams[stream], len(out)
        for other in self._streams:
            if other is not solve:
                other.repeats.vacate(out)
        if keys is not None and solve.repeats.answer(keys, out, lambda: compute(np.arange(count))):
            self.counts.bypassed += count
            return
        is_exact = solve.repeats.is_full or self._only_watches()
        if solve.watch:
            solve.watch.count_call()
        given, digests = keys, None
        if keys is not None and self._solver is None:
            keys, digests = keys[:, :-_DIGEST], keys[:, -_DIGEST:]
        if is_exact or not (stages and self._gated):
            # This call renews results, but not the inputs that differences start from.
            solve.near = None
        elif keys is not None and not solve.near:
            self._start_near_misses(solve, out, stages)
        decision = None if keys is None else self._decide(solve, keys, digests, inputs)
        if keys is None or decision is None:
            self._bypass(solve, count)
            compute(np.arange(count))
            return

        self._payoff.wait_for(decision.excess, solve.policy.opens)
        if is_exact:
            solve.path.reused = np.zeros(count, bool)
            decision = decision._replace(reuse=np.zeros(count, bool))
        if solve.near and stages:
            try:
                done = solve.by_differences(solve.near, decision, keys, out, stages, pool)
            except BaseException:  # inputs, results and keys may now be out of step
                solve.near, solve.results.keys[...] = None, 0
                raise
            self.counts.near_misses += len(done.measured)
        else:
            done = solve.by_computing(decision, keys, out, compute, pool)
        hit, measured, squares, computing = done
        if self._bounded and inputs is not None:
            self._bounded.keep(measured, inputs, out)
        approximate = bool(hit.any() or solve.near)
        if digests is not None:
            solve.digests = digests.copy()
        elif self._iteration and given is not None:  # or nothing says where an iteration ends
            solve.repeats.remember(given, out, approximate)
        if solve.watch and decision.pooled and approximate:
            solve.watch.count_approximate()
        solve.hits.append(hit)
        self.counts.lookups += count
        self.counts.near += int(decision.fit.used.any(1).sum())
        self.counts.hits_local += int(hit.sum())
        weakest = np.zeros((2, count))
        for p in np.flatnonzero(~hit) if self._declared.gates.lag else ():
            level = np.array(weakest_level(out[p]))
            weakest[:, p] = as_terms(level), energy.product(out[p], out[p]) if out[p].size else 0
        spent = self._key_seconds + time.perf_counter() - started - computing
        seconds = np.array([computing, spent])
        bits = solve.bits[-1] if solve.near else None
        self._unsummed = _Measurements(
            solve, decision, measured, squares, weakest, seconds, float(hit.mean()), bits
        )

    def next_iteration(self) -> None:
        self._iteration += 1
        self._payoff.next_round()
        for solve in self._streams:
            solve.repeats.next_iteration()
            if solve.watch:
                solve.watch.next_iteration()

    def finish(self, marked: bool = True) -> None:
        """Raise if a false declaration may have sent the solve off course.

        Unless `marked`, it was not the solver that called `next_iteration`.
        """
        for solve in self._streams:
            if solve.watch:
                solve.watch.finish(self._name, marked)

    def stats(self) -> dict[str, Any]:
        """Counts, and for each stream its audited errors and hits by iteration and location."""
        counts = self.counts
        counts.late = sum(solve.results.late for solve in self._streams)
        totals = counts.as_dict() | self._payoff.report(counts)
        return totals | {
            "blending": self._streams[0].results.blends,
            "streams": [
                solve.policy.report()
                | {"hits": np.array(solve.hits, np.uint8).tolist(), "bits": solve.bits}
                for solve in self._streams
            ],
        }

    def _done(self, solve: Stream) -> int:
        return max(len(solve.hits), self._iteration)

    def _asks_for_keys(self) -> bool:
        may_repeat = any(solve.repeats.has_approximated for solve in self._streams)
        return self._context.tolerance >= RESOLUTION and bool(
            self._travelling or may_repeat or self._payoff.uses_cache
        )

    def _only_watches(self) -> bool:
        """Whether it would step aside, but has yet to see how the solver takes its last hits."""
        awaits = any(solve.watch and solve.watch.awaits_reaction for solve in self._streams)
        return awaits and not self._asks_for_keys()

    def _start_near_misses(self, solve: Stream, out: np.ndarray, stages: Stages) -> None:
        """Unless the link is so fast that rounding would cost more than it saves."""
        if not isinstance(solve.results, InPlace):
            return
        if self._travelling is None:
            size = self._group.size
            seconds = self._group.allreduce(time_link(self._layout, size, stages)) / size
            is_long = 2 * self._layout.width >= PIECE  # or most of a row's codes are padding
            pays = not self._context.cost_rule or (is_long and rounding.differences_pay(*seconds))
            self._travelling = float(seconds[0]) if pays else 0.0
        if self._travelling:
            solve.near = NearMisses(self._layout, solve.results)

    def _bypass(self, solve: Stream, count: int) -> None:
        self.counts.bypassed += count
        solve.hits.append(np.zeros(count, bool))
        solve.path.interrupt()
        solve.near = None  # its results are about to be overwritten
        self._payoff.bypass()

    def _decide(
        self,
        solve: Stream,
        keys: np.ndarray,
        digests: np.ndarray | None,
        inputs: np.ndarray | None,
    ) -> Decision | None:
        """Sum what the nodes know, and ask the policy.

        None if the keys are out of range, or the stored results are of other modes of PyTorch.
        """
        last, self._unsummed = self._unsummed, None
        watch, sample = solve.watch, keys[:, ::4].flatten()
        now = self._iteration or len(solve.hits)
        iteration = (self._context.iterations or range(0)).start + now
        swings = watch.swings if watch and rules_out_swings(self._solver, iteration) else None
        earlier_modes, solve.modes = solve.modes, torch_modes()
        products = []
        if inputs is None:
            self._bounded = None
        elif self._bounded:
            products = self._bounded.measure(inputs, keys, now)
        gram, travel, retreat, moments, swing, changed, switched, *measured = sums(
            self._group,
            inner_products(keys, solve.results.keys),
            solve.path.follow(2 * keys[:, ::4]),  # a sample of each key is enough
            np.array(watch.line_search.measure(sample) if watch else []),
            watch.moments(keys) if watch else np.zeros(0),
            swings.measure(sample, now) if swings else np.zeros(0),
            np.zeros(0) if digests is None else 1.0 * (digests != solve.digests).any(1),
            np.array([float(earlier_modes not in (None, solve.modes))]),
            *((last.squares, last.seconds, last.weakest) if last else ()),
            *products,
        )
        if last:
            # The sums are the same bits on every node, so the nodes' policies stay alike.
            last.stream.policy.learn(last.decision, last.missed, measured[0])
            self._account(last, *(measured[1] / self._group.size).tolist())
            self._note_weakest(last.stream.path, *measured[2])
        if swings:
            swings.judge(swing)
        if switched.any():
            solve.results.keys[...] = 0
            return None
        squares = gram[:, 0, 0]
        if not 1e-12 < math.sqrt(squares.max()) < 1e17 or not np.isfinite(gram).all():
            return None
        scale = math.sqrt(squares.mean())
        radius = accepted_distance(self._context.tolerance * scale, scale)
        fit = fit_blends(gram, radius, linear=solve.results.blends)
        if not self._gated:
            return self._without_gates(solve, fit, changed)
        detail = result_errors.detail_norm(self._detail, math.prod(self._layout.shape))
        level = result_errors.level(solve.path, fit, detail)
        solve.contrast = result_errors.contrast(solve.path, fit, level)
        decide = partial(solve.policy.decide, solve.path, self._done(solve), travel, detail, fit)
        if not watch:
            return decide()
        if solve.path.turns_back(travel):
            self._payoff.warm_up = 0
        watch.line_search.judge(retreat)
        solve.path.count_spread(moments)
        is_wary = self._solver == FIXED_STEP and watch.swings.is_wary
        waits = watch.line_search.seen or watch.swings.seen or is_wary
        decision = decide(again=watch.again, searching=waits)
        if watch.check and not decision.pooled:
            # It may not be FISTA, and unlike `wrap`'s, these blends can fail a line search.
            solve.path.reused = decision.reuse & ~np.asarray(fit.several)
            decision = decision._replace(reuse=solve.path.reused.copy())
        if self._bounded:
            fit = self._bounded.correct(decision, radius, measured[-len(products) :])
            self._bounded.count_hits(keys, decision, now)
            decision = decision._replace(fit=fit)
        elif watch.check and isinstance(solve.results, Stored) and len(self._streams) == 1:
            self._bounded = BoundedBlends(solve.results)
        if watch.swings.seen:
            self._warn(HAS_MOMENTUM)
        elif is_wary and watch.swings.has_run_up:
            self._warn(RUNS_UP)
        elif solve.policy.doubt:
            self._warn("less is reused, since %s", solve.policy.doubt)
        return decision

    def _note_weakest(self, path: SolverPath, terms: np.ndarray, squares: np.ndarray) -> None:
        sizes = least_of(terms) * math.sqrt(math.prod(self._layout.shape))
        shares = path.each.ratio(sizes, np.sqrt(squares))
        path.weakest = np.where(np.isfinite(shares), shares, path.weakest)

    def _without_gates(self, solve: Stream, fit: Fit, changed: np.ndarray) -> Decision:
        """Any entry within the tolerance if unchecked, and else only that of the same input."""
        reuse = near = fit.used.any(1)
        if self._solver is None:
            reuse = near & (changed == 0)
            if (near & ~reuse).any():
                self._warn(self._declared.why_exact)
        none = np.zeros(len(fit.used))
        return Decision(solve.path, 0, fit, reuse, none > 0, none, none, False, none)

    def _warn(self, message: str, *details: object) -> None:
        """Once for each message, and on one node."""
        if message not in self._warnings and self._group.rank == 0:
            self._warnings.add(message)
            log.warning(f"the operator %s: {message}", self._name, *details)

    def _account(self, last: _Measurements, computing: float, spent: float) -> None:
        """Count one call's seconds, which are means over the nodes."""
        missed, payoff = 1 - last.hit_share, self._payoff
        if missed >= 0.5:
            # What differences have saved of the journey there is added back.
            saved = (1 - last.bits / rounding.WHOLE) / 2 if last.bits else 0.0
            whole = computing / missed + saved * (self._travelling or 0) * self._layout.locations
            payoff.recompute = min(payoff.recompute or math.inf, whole)
        gain = payoff.recompute - computing if last.bits else payoff.recompute * (1 - missed)
        usable = last.decision.fit.used if self._gated else last.decision.reuse
        payoff.record(spent, gain, hopeless=not usable.any())

    def _shared_results(self) -> Stored | None:
        """Entries in the store, if every node has room."""
        room = np.array([float(Stored.fits(self._context, self._layout))])
        fits = self._group.allreduce(room)[0] == self._group.size
        return Stored(self._context, self._layout) if fits else None


def _least_detail(group: Group, declared: Declaration) -> float:
    """Collective. Each node may have judged by its own rows, but all must decide alike."""
    details = group.allreduce(declared.detail * (np.arange(group.size) == group.rank))
    if details.any() and not details.all():
        raise NearhitError(
            f"the operator {declared.name!r} has `solver=` and `detail=` on some ranks, but not on "
            f"rank {details.argmin()}. Declare it alike on all"
        )
    return float(details.min())


def _with_digests(keys: np.ndarray, digests: list[bytes]) -> np.ndarray:
    """Equal keys don't prove equal inputs, so each is followed by the bytes of a digest."""
    numbers = np.frombuffer(b"".join(digests), np.uint8).reshape(-1, _DIGEST)
    return np.concatenate([keys, numbers], axis=1)
