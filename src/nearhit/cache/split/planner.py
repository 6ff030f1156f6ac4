"""Deciding the misses of a solve that is known to be plain FISTA, one iteration early if it helps.

Keys are linear, so the nodes' shares of every distance add up in one small sum. Each node then
works out the same plan from the same bits, and nothing has to be voted on.

A plan that is made early judges extrapolated keys, so that its misses can travel while the inputs
are still being made. The true keys come with the next sum, before any result is used. A hit that
they put outside the tolerance then becomes a miss after all.
"""

import math
from typing import NamedTuple

import numpy as np
import xxhash

from nearhit.cache.keys.key import ROUNDING, accepted_distance
from nearhit.cache.local.codes import WHOLE, Damaged
from nearhit.cache.policy import rounding
from nearhit.cache.policy.rounding import Bits
from nearhit.cache.split.allowance import Allowance, Moment, leads
from nearhit.cache.split.owners import evened_hits

_MARGIN = 0.9  # of the tolerance, for an extrapolated key
_CHEAP, _DEAR = 0.5, 1.4
"""Shares of the allowed rounding that set the bits. They are dear only if all of them reach a disk.
The next width up loses about half an octave less than is asked for."""
_UNDAMPED, _LONGEST_UNDAMPED = 0.3, 16
"""With less damping, entries start afresh after so many iterations. A sum of differences keeps
single precision's errors, and momentum amplifies an error that lasts."""


class Plan(NamedTuple):
    """The locations to compute for one iteration, the most urgent first."""

    missed: np.ndarray
    bits: Bits
    leads: np.ndarray
    """For every location, the share of its answer that its owner is to add in advance."""
    fresh: bool = False
    """All are missed, and their entries start again from zero."""
    errors: np.ndarray | None = None
    """For every location, the norms that rounding may lose of its input and of its answer. Parts
    that need fewer than the `bits` for that may travel with fewer."""


class _Inputs(NamedTuple):
    """What the keys, true or extrapolated, say of one iteration's inputs."""

    at: Moment
    distance: np.ndarray  # of each from its entry
    radius: float  # the distance that the tolerance allows
    step: float  # the root mean square of their last steps
    straightness: float  # the share of those that goes on in the direction of the steps before


class Planner:
    """One solve's decisions. Every node calls `measure`, sums, and calls `judge` with the total.

    `norm` is the operator's. With `owners`, misses are evened out among those.
    """

    def __init__(
        self,
        locations: int,
        tolerance: float,
        norm: float,
        allowance: Allowance,
        owners: np.ndarray | None = None,
        bits_are_cheap: bool = False,
    ) -> None:
        self.hits: list[np.ndarray] = []
        self.audits: list[tuple[int, float]] = []
        """Iterations, and the most that a reused result had changed when they computed it again."""
        self.early: Plan | None = None
        """The plan for the iteration after the one that was judged last."""
        self.owners = owners
        self._count, self._tolerance, self._norm = locations, tolerance, norm
        self._allowance, self._is_undamped = allowance, allowance.damping < _UNDAMPED
        self._bits_are_cheap = bits_are_cheap
        self._stored: np.ndarray | None = None  # this node's share of the keys of the entries
        self._keys: np.ndarray | None = None
        self._step: np.ndarray | None = None
        self._gain = np.ones(locations)  # how much of its last difference the operator passed on
        self._age = np.ones(locations)  # iterations from each entry to the next that is planned
        self._sent = np.zeros(locations)  # the distances of the last iteration's misses
        self._since_fresh = self._digest = 0

    def start_from_zero(self, key_size: int) -> None:
        """Before a step that has no input to look up."""
        self._keys = np.zeros((self._count, key_size), np.float32)

    def measure(self, keys: np.ndarray, answers: np.ndarray) -> np.ndarray:
        """This node's share of the sum, given its share of the `keys` of the coming inputs.

        For each location, `answers` has the squared norms of the last iteration's answer and of its
        result, on its owner alone.
        """
        last, self._keys = keys if self._keys is None else self._keys, keys
        with np.errstate(all="ignore"):
            step = keys - last
            apart = keys if self._stored is None else keys - self._stored
            before, self._step = step if self._step is None else self._step, step
            pairs = (keys, keys), (apart, apart), (step, step), (step, before)
            products = [np.vecdot(a, b) for a, b in pairs]
        return np.concatenate([*products, *answers, [self._digest, 1]])

    def judge(
        self, total: np.ndarray, iteration: int, plans_early: bool, left: float = math.inf
    ) -> Plan | None:
        """Judge the inputs of `iteration`, counted from 0, after which so many are `left`.

        If `plans_early`, plan the next too. Returns what must be computed now, besides any plan
        that was made early.
        """
        digests, nodes = total[-2:]
        if digests != self._digest * nodes:
            raise Damaged("the nodes' plans did not match")
        own, apart, step, along, changes, sizes = total[:-2].reshape(-1, self._count)
        self._learn(iteration - 1, changes, sizes)
        scale = math.sqrt(own.mean()) if 1e-24 < own.max() < 1e34 else math.nan
        radius = accepted_distance(self._tolerance * scale, scale)
        least = ROUNDING**2 * own  # keys can't show that a distance is under their own rounding
        distance, pace = np.sqrt(np.maximum(apart, least)), math.sqrt(step.mean())
        with np.errstate(all="ignore"):
            straightness = float(np.clip(along.sum() / step.sum(), 0, 1))
        now = _Inputs(Moment(iteration, left), distance, radius, pace, straightness)

        missed = np.zeros(self._count, bool)
        if planned := self.early:
            missed[planned.missed] = True
            more = self._plan(~missed & ~(now.distance <= radius), now)
        else:
            more = self._decide(now)
        missed[more.missed] = True
        self._count_in(missed, (planned or more).fresh)
        self._sent = np.where(missed & (apart > least), now.distance, 0.0)

        self.early = None
        if plans_early and step.any():
            # As if each went straight on, which is the furthest that such a step can take it.
            coming = np.where(missed, 0.0, now.distance) + np.sqrt(np.maximum(step, least))
            at = Moment(iteration + 1, left - 1)
            self.early = self._decide(_Inputs(at, coming, _MARGIN * radius, pace, straightness))
        plans = [(p.missed.tolist(), p.bits, p.fresh) for p in (more, self.early) if p]
        self._digest = xxhash.xxh32_intdigest(repr(plans).encode())
        return more if len(more.missed) else None

    def start_afresh(self) -> Plan:
        """In place of the plans for the inputs that were judged last, if an entry is damaged."""
        self.hits.pop()
        self._count_in(np.ones(self._count, bool), fresh=True)
        self._sent = np.zeros(self._count)
        return self._plan_afresh()

    def _learn(self, iteration: int, changes: np.ndarray, sizes: np.ndarray) -> None:
        """Take in the squared norms of that iteration's answers, and of their results."""
        sent = self._sent > 0
        with np.errstate(all="ignore"):
            self._gain[sent] = np.sqrt(changes[sent]) / (self._norm * self._sent[sent])
        if len(self.hits) > 1 and (audited := sent & self.hits[-2] & (sizes > 0)).any():
            self.audits.append((iteration, math.sqrt(np.max(changes[audited] / sizes[audited]))))

    def _loads(self, inputs: _Inputs) -> np.ndarray:
        """Only progress counts as a step, or a solve that rings would earn itself more hits."""
        at, distance, radius, step, straightness = inputs
        progress = step * straightness
        loads = self._allowance.loads(distance, self._gain, self._age, at, progress)
        return np.where(distance <= radius, loads, np.inf)

    def _decide(self, inputs: _Inputs) -> Plan:
        if self._is_undamped and self._since_fresh >= _LONGEST_UNDAMPED:
            return self._plan_afresh()
        if self._stored is None:
            return self._plan(np.ones(self._count, bool), inputs)._replace(fresh=True)
        loads = self._loads(inputs)
        hits = loads <= 1 if self.owners is None else evened_hits(loads, self.owners)
        return self._plan(~hits, inputs)

    def _plan(self, missed: np.ndarray, inputs: _Inputs) -> Plan:
        places = np.flatnonzero(missed)
        if self.owners is not None and 0 < len(places) < self._count:
            places = places[np.argsort(-self._loads(inputs)[places], kind="stable")]
        if not len(places):
            return Plan(places, Bits(WHOLE, WHOLE), leads(self._age))
        errors = self._allowance.errors(inputs.distance, inputs.at, inputs.step)
        bits = self._bits(inputs.distance[missed], self._gain[missed], errors[:, missed])
        if self.owners is None or max(bits) == WHOLE:
            return Plan(places, bits, leads(self._age))
        return Plan(places, bits, leads(self._age), errors=errors * [[1], [self._norm]])

    def _bits(self, distance: np.ndarray, gain: np.ndarray, errors: np.ndarray) -> Bits:
        """The fewest with which these misses keep to their errors on the whole, and any spare."""
        share = _CHEAP if self._bits_are_cheap or self.owners is not None else _DEAR
        with np.errstate(all="ignore"):
            excess = np.where(distance == 0, 0, np.array([distance, distance * gain]) / errors)
            inputs, answers = np.sqrt(np.mean(excess**2, axis=1))
        return rounding.fewest_bits(inputs, answers, share)

    def _plan_afresh(self) -> Plan:
        return Plan(np.arange(self._count), Bits(WHOLE, WHOLE), np.zeros(self._count), fresh=True)

    def _count_in(self, missed: np.ndarray, fresh: bool) -> None:
        assert self._keys is not None
        if self._stored is None:
            self._stored = np.zeros_like(self._keys)
        self._stored[missed] = self._keys[missed]
        self._age = np.where(missed, 1, self._age + 1)
        self._since_fresh = 1 if fresh else self._since_fresh + 1
        self.hits.append(~missed)
