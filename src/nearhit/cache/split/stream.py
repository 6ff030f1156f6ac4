"""How the nodes turn one call's decision into results.

Each node plans and verifies by itself, then votes. A location hits only if all nodes vote for the
same entries, so a lost piece, a late piece or different rounding on another CPU is just a miss.
Where misses cross a slow link, they travel as differences: see `near_misses`.
"""

import time
from collections.abc import Callable
from concurrent.futures import Executor
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from nearhit.cache.policy import descent, rounding
from nearhit.cache.policy.reuse import Decision, ReusePolicy
from nearhit.cache.policy.solver_path import SolverPath
from nearhit.cache.policy.solver_watch import SolverWatch
from nearhit.cache.split.group import Group, any_node, sums
from nearhit.cache.split.near_misses import NearMisses, Stages, Work
from nearhit.cache.split.repeats import Repeats
from nearhit.cache.split.results import SplitResults

# Codes take tiny differences for zero, and single precision must hold the squares of differences.
_SMALLEST, _LARGEST = 1e-12, 1e17


class Outcome(NamedTuple):
    """What one call did."""

    hit: np.ndarray
    measured: np.ndarray  # the misses whose stored results could be compared with the new ones
    squares: np.ndarray  # `compare_results` of those
    computing: float  # seconds


@dataclass
class Stream:
    """One of the solves that run in lockstep."""

    group: Group
    policy: ReusePolicy
    path: SolverPath
    results: SplitResults
    watch: SolverWatch | None
    repeats: Repeats
    digests: np.ndarray  # of this node's rows of the stored inputs, where only identical ones hit
    hits: list[np.ndarray] = field(default_factory=list)
    contrast: float = 0.0  # the share of the usual rounding that its last inputs bear
    near: NearMisses | None = None
    modes: tuple[object, ...] | None = None  # PyTorch's, under which the results were made
    bits: list[int] = field(default_factory=list)  # of the inputs of each call's near misses

    def by_computing(
        self,
        decision: Decision,
        keys: np.ndarray,
        out: np.ndarray,
        compute: Callable[[np.ndarray], None],
        pool: Executor | None,
    ) -> Outcome:
        fit, wanted = decision.fit, np.flatnonzero(decision.reuse)
        verified = np.zeros(len(out), bool)
        verified[wanted] = self.results.fetch(wanted, fit, out, pool)
        votes = self.group.allreduce(np.column_stack([verified, fit.used]).astype(np.float32))
        hit = (votes[:, 0] > 0) & (votes % self.group.size == 0).all(1)
        missed, began = np.flatnonzero(~hit), time.perf_counter()
        if len(missed):
            compute(missed)
        computing = time.perf_counter() - began
        return Outcome(hit, missed, self.results.keep(missed, keys, fit, out, pool), computing)

    def by_differences(
        self,
        near: NearMisses,
        decision: Decision,
        keys: np.ndarray,
        out: np.ndarray,
        stages: Stages,
        pool: Executor | None,
    ) -> Outcome:
        """The nodes vote on what to send, and afterwards on whether all they used was sound.

        Hits are verified ahead of need, while the misses travel.
        """
        fit, reuse = decision.fit, decision.reuse
        # Without an entry, the difference is from zero.
        distance = np.where(np.isfinite(fit.distance), fit.distance, fit.norm) * ~reuse
        allowed, ordinary = decision.allowed_rounding, rounding.is_ordinary(1.0, self.contrast)
        if self.watch and decision.pooled:
            most = descent.most_rounding(self.path, near.values, decision.iteration)
            allowed = np.fmin(allowed, most)
        width = rounding.bits_for(distance, allowed, decision.pooled, stages.damped, ordinary)
        shrunk = rounding.has_shrunk(fit.norm, near.largest, decision.pooled)
        shrunk |= near.too_extreme | (fit.norm < _SMALLEST)
        missing, shrunk, widths = any_node(
            self.group, ~reuse, shrunk, np.equal(rounding.WIDTHS, width)
        )
        bits = rounding.WIDTHS[np.flatnonzero(widths)[-1]]
        if self.watch:
            shrunk |= self.watch.due_whole(missing, decision)
        whole = missing & (shrunk | (bits == rounding.WHOLE))
        unverified, late = ~missing, self.results.late

        def verify() -> None:
            places = np.flatnonzero(unverified)
            unverified[places] = ~self.results.fetch(places, fit, out, pool)

        def exchange(places: list[int], source: np.ndarray, work: Work, into: np.ndarray) -> None:
            ahead = pool.submit(verify) if pool else None
            stages.exchange(places, source, work, into)
            if ahead:
                ahead.result()
                self.results.late = late  # nothing was waiting for those

        began = time.perf_counter()
        sent, squares = np.flatnonzero(missing & ~whole), np.zeros((3, 0))
        damaged = np.zeros(len(out), bool)
        if len(sent):
            damaged, squares = near.send(sent, bits, out, stages._replace(exchange=exchange), pool)
        computing = time.perf_counter() - began
        verify()
        whole |= self._unsound(near, sent, squares, damaged | unverified)
        missing |= whole
        sent, squares = sent[~whole[sent]], squares[:, ~whole[sent]]
        began = time.perf_counter()
        if whole.any():
            places = np.flatnonzero(whole)
            _, sizes = near.send(places, rounding.WHOLE, out, stages, pool, fresh=True)
            if near.too_extreme[places].any():  # it may be back in range
                self._unsound(near, places, sizes, damaged)
        computing += time.perf_counter() - began
        near.largest = np.where(whole, fit.norm, np.maximum(near.largest, fit.norm))
        self.results.keys[missing, 0] = keys[missing]
        self.bits.append(bits)
        if self.watch and decision.pooled and len(sent):
            self.path.has_reused = True  # coarse rounding can upset a solver as a hit can
        return Outcome(~missing, sent, squares, computing)

    def _unsound(
        self, near: NearMisses, sent: np.ndarray, squares: np.ndarray, damaged: np.ndarray
    ) -> np.ndarray:
        """Collective. Where any node found damage, or a result is beyond the range of codes."""
        sizes, damaged = sums(self.group, squares[2], damaged.astype(float))
        near.too_extreme[sent] = ~((sizes > _SMALLEST**2) & (sizes < _LARGEST**2))
        unsound: np.ndarray = damaged > 0
        unsound[sent] |= near.too_extreme[sent]
        return unsound
