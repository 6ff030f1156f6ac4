"""The engine's `ExactPasses` and `CachedPasses` on the card."""

from collections.abc import Callable, Iterator
from concurrent.futures import Executor
from typing import Protocol

import numpy as np

from nearhit.backends.cuda.card import Array, Card
from nearhit.backends.cuda.fista import CardFista, CardNode, Results
from nearhit.backends.cuda.paged import Paged
from nearhit.backends.cuda.placement import OWED_BYTES
from nearhit.backends.cuda.state import ahead_of
from nearhit.backends.cuda.sums import CardSums, Checksums
from nearhit.cache.policy.rounding import WHOLE, Bits
from nearhit.cache.turns.planner import Plan
from nearhit.engine.backend import Measures, Sums


class CardPlan:
    """A plan, with what kernels need of it on the card. Making it waits for the card."""

    def __init__(self, card: Card, plan: Plan) -> None:
        self.missed, self.fresh = plan.missed, plan.fresh
        self.turn = turn = plan.turn
        self.bits = int(max(plan.bits))  # the answers take the inputs' place
        self.wanted = card.array(self.missed, np.int32)
        self.terms = card.array(turn.terms(), np.float32) if turn else None
        self.transient = turn.transient if turn else 0.0
        self.needs_volume = bool(turn and turn.needs_push.any())

    @classmethod
    def exact(cls, card: Card, planes: int) -> "CardPlan":
        return cls(card, Plan(np.arange(planes), Bits(WHOLE, WHOLE), None, fresh=True))


class Route(Protocol):
    """How planes get to their normal operator, and their results to the step."""

    def compute(self, state: Paged, plan: CardPlan) -> None:
        """Collective. Apply the operator to these planes of `ahead`."""

    def results(self, order: list[int]) -> Iterator[Results]:
        """For each of these bands in turn, once every plane has been computed."""


class Entries:
    """Makes the arrays that a cached solve's route keeps, and holds the sums over them."""

    def __init__(self, node: CardNode) -> None:
        self._node, self._geometry = node, node.local.geometry
        self.squares = CardSums(node.card, (self._geometry.convolved_planes, 2))
        self.result_checks = Checksums(
            node.card, self._geometry.convolved_planes, "a plane's result"
        )
        self.peaks = np.zeros((2, self._geometry.convolved_planes))
        """Of the inputs and the answers of the planes that this node has answered for a step."""
        self._checks: list[Checksums] = []

    def new_checks(self, what: str) -> Array:
        """For an array whose missed planes are read and rewritten."""
        self._checks.append(Checksums(self._node.card, self._geometry.convolved_planes, what))
        return self._checks[-1].array

    def of_rows(self, name: str, pixel_bytes: int) -> Paged:
        """This node's rows of every plane."""
        node, g = self._node, self._geometry
        return self._paged(name, node.local.pool, node.cuts, pixel_bytes * g.convolved_planes * g.n)

    def of_owned(self, what: str, pool: Executor | None) -> tuple[Paged, Array]:
        """Each plane that this node owns, and their checks."""
        cuts, size = self._node.normal.batches, OWED_BYTES * self._geometry.n**2
        return self._paged("owed", pool, cuts, size), self.new_checks(what)

    def close(self) -> None:
        """After each step."""
        for sums in self.squares, self.result_checks, *self._checks:
            sums.close()

    def check(self, plan: CardPlan | None) -> None:
        """Raise `Damaged` if that step, which had this plan, has built on a damaged entry."""
        if plan:
            for checks in (self.result_checks, *self._checks) if plan.fresh else ():
                checks.forget(plan.missed)
            for checks in self._checks:
                checks.check_each(plan.missed)
        self.result_checks.check_total()

    def _paged(self, name: str, pool: Executor | None, cuts: list[slice], size: int) -> Paged:
        node, share = self._node, self._node.placement.shares[name]
        return Paged.new(name, node.card, node.local.store, pool, cuts, size, share)


def no_results(order: list[int]) -> Iterator[Results]:
    """Those of a volume of zeros."""
    return (Results(None) for _ in order)


class CardExact:
    """Every plane is computed whole. `await_turn` comes before each use of the route."""

    def __init__(self, fista: CardFista, route: Route, await_turn: Callable[[], None]) -> None:
        self._fista, self._route, self._await_turn = fista, route, await_turn
        self._local, self._has_results = fista.node.local, False
        self._plan = CardPlan.exact(fista.node.card, self._local.geometry.convolved_planes)

    def convolve(self) -> None:
        with self._local.timed("gpu"):
            self._await_turn()
            self._route.compute(self._fista.state, self._plan)
        self._has_results = True

    def step(self, done: int, shortening: float) -> Sums:
        results, self._has_results = self._route.results if self._has_results else no_results, False
        with self._local.timed("gpu"):
            self._fista.step(done, shortening, results)
            return Sums(*self._fista.sums.values().tolist())


class CardCached:
    """Only the planes that miss are computed."""

    rounds = True
    crosses_links = has_trends = sends_early = False

    def __init__(
        self, fista: CardFista, route: Route, await_turn: Callable[[], None], entries: Entries
    ) -> None:
        self._fista, self.route, self._await_turn, self._entries = fista, route, await_turn, entries
        self._node, self._local = fista.node, fista.node.local
        self.key_size = 2 * self._node.kernels.sketch.size
        self._plan: CardPlan | None = None  # of the coming step
        self._keys: np.ndarray | None = None
        self._answers = np.zeros((4, self._local.geometry.convolved_planes))

    def convolve(self, more: Plan | None) -> None:
        with self._local.timed("gpu"):
            self._await_turn()
            if more:
                self._plan = CardPlan(self._node.card, more)
                self.route.compute(self._fista.state, self._plan)

    def are_sound(self) -> bool:
        """A pass only to find out would take a tenth of an iteration. The step itself checks."""
        return True

    def replace(self, plan: Plan) -> None:
        raise AssertionError("no card reports damage before a step")

    def wait(self) -> None:
        """The card works in order, so the step follows its answers."""

    def step(self, done: int, shortening: float, early: Plan | None) -> Sums:
        card, entries, plan, self._plan = self._node.card, self._entries, self._plan, None
        results = self.route.results if plan else no_results
        with self._local.timed("gpu"):
            keys = self._new_keys()
            self._fista.step(done, shortening, results, entries.result_checks.array, keys)
            entries.close()
            self._keys, self._answers[:2] = card.download_soon(keys)(), entries.squares.values().T
        self._answers[2:], entries.peaks = entries.peaks, np.zeros_like(entries.peaks)
        entries.check(plan)
        return Sums(*self._fista.sums.values().tolist())

    def measure(self) -> Measures:
        keys = self._local.z.of_row(self._read_keys() if self._keys is None else self._keys)
        return Measures(keys.reshape(len(keys), -1), self._answers.copy())

    def drain(self) -> None:
        """Nothing is under way but on the card, which reuses memory only in order."""

    def _new_keys(self) -> Array:
        return self._node.card.zeros((self._local.geometry.nz, self.key_size // 2), np.float32)

    def _read_keys(self) -> np.ndarray:
        """For a state that no step of this solve has written."""
        state, keys = self._fista.state, self._new_keys()
        for band, cut in enumerate(state.cuts):
            rows = ahead_of(state, band)
            self._node.kernels.add_keys(rows, self._local.rows.start + cut.start, keys)
        return self._node.card.download_soon(keys)()
