"""The route of planes that stay on one card.

A hit leaves its plane's last result where it is, so nothing is rounded and no input is kept.
"""

from collections.abc import Iterator

import numpy as np

from nearhit.backends.cuda.card import Array
from nearhit.backends.cuda.fista import CardNode
from nearhit.backends.cuda.paged import Paged
from nearhit.backends.cuda.passes import CardPlan, Entries
from nearhit.backends.cuda.state import ahead_of


class InPlace:
    """A `Route`. With `entries`, each plane also keeps its last result without the lead."""

    owners = None

    def __init__(self, node: CardNode, entries: Entries | None) -> None:
        self._node, self._entries, g = node, entries, node.local.geometry
        self._planes = node.card.empty((g.n, g.planes, g.n), np.complex64)
        if entries:
            self._exact, self._checks = entries.of_owned("a plane's last result", node.local.pool)

    def compute(self, state: Paged, plan: CardPlan) -> None:
        node, missed = self._node, plan.missed
        for band, cut in enumerate(node.cuts):
            node.depth.forward(ahead_of(state, band), self._planes[cut], plan.wanted)
        for number, batch in enumerate(node.normal.batches):
            span = slice(*np.searchsorted(missed, [batch.start, batch.stop]).tolist())
            if len(chosen := missed[span]):
                node.local.team.check()
                self._compute_batch(number, chosen, plan.wanted[span], plan)
        if self._entries:
            self._exact.flush()

    def results(self, order: list[int]) -> Iterator[Array]:
        return (self._planes[self._node.cuts[band]] for band in order)

    def _compute_batch(self, batch: int, chosen: np.ndarray, wanted: Array, plan: CardPlan) -> None:
        normal, entries = self._node.normal, self._entries
        if not entries:
            return normal.of_batch(self._planes, batch, chosen, wanted)
        exact = self._exact.take(batch, () if plan.fresh else chosen)
        sums = self._checks, entries.result_checks.array, entries.squares.array
        keeping = exact, normal.batches[batch].start, plan.card_leads, plan.fresh, *sums
        normal.of_batch(self._planes, batch, chosen, wanted, keeping)
        self._exact.give(batch, exact, chosen)
