"""The card's passes for `host/lanczos.py`. Its `now` is the state's `ahead`."""

from collections.abc import Callable, Iterator

from nearhit.backends.cuda.fista import CardNode, Results
from nearhit.backends.cuda.paged import Paged
from nearhit.backends.cuda.passes import CardPlan, Route, no_results
from nearhit.backends.cuda.state import VOLUME
from nearhit.backends.cuda.sums import CardSums
from nearhit.backends.host.lanczos import largest_eigenvalue

_UNCHANGED = 1, 0, 0, 1


def measure_norm(node: CardNode, state: Paged, data_term: Paged, route: Route) -> float:
    """Collective. The normal operator's largest eigenvalue. It overwrites the state."""
    sums, plan = (
        CardSums(node.card, (2,)),
        CardPlan.exact(node.card, node.local.geometry.convolved_planes),
    )
    order = list(range(len(node.cuts)))

    def combine(
        matrix: tuple[float, ...], results: Callable[[list[int]], Iterator[Results]] = no_results
    ) -> list[float]:
        """Add the `results` to `before`, and mix the two. Gives `now · now` and `now · before`."""
        for band, (planes, _, _) in zip(order, results(order), strict=True):
            array = state.take(band)
            if planes is not None:
                node.depth.descend(planes, state.inner(array), None, -1, part=VOLUME)
            node.kernels.combine(state.inner(array), matrix, sums.array)
            state.give(band, array)
        state.flush()
        sums.close()
        return list(sums.values().tolist())

    def extend(length: float) -> float:
        combine((1 / length, 0, 0, -length))
        route.compute(state, plan)
        return combine(_UNCHANGED, route.results)[1]

    for band in order:
        node.card.clear(array := state.take(band, only=()))
        node.depth.descend(None, state.inner(array), data_term.take(band), 1)
        state.give(band, array)
    state.flush()
    return largest_eigenvalue(
        node.local.team, combine(_UNCHANGED)[0], extend, lambda s: combine((-s, 1, 1, 0))[0]
    )
