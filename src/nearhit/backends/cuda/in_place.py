"""The route of an exact solve's planes that stay on one card."""

from collections.abc import Iterator

import numpy as np

from nearhit.backends.cuda.fista import CardNode, Results
from nearhit.backends.cuda.paged import Paged
from nearhit.backends.cuda.passes import CardPlan
from nearhit.backends.cuda.state import ahead_of


class InPlace:
    """A `Route` for plans that miss every plane."""

    def __init__(self, node: CardNode) -> None:
        self._node, g = node, node.local.geometry
        self._planes = node.card.empty((g.n, g.convolved_planes, g.n), np.complex64)

    def compute(self, state: Paged, plan: CardPlan) -> None:
        node = self._node
        for band, cut in enumerate(node.cuts):
            node.depth.forward(ahead_of(state, band), self._planes[cut], plan.wanted)
        for number, batch in enumerate(node.normal.batches):
            node.local.team.check()
            node.normal.of_batch(self._planes, number, plan.wanted[batch])

    def results(self, order: list[int]) -> Iterator[Results]:
        return (Results(self._planes[self._node.cuts[band]]) for band in order)
