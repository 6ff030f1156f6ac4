"""The trends of a solve's planes, from which both ends of a link guess each next change.

The holder of some rows and the plane's owner each keep a trend of the inputs and one of the
answers, in a byte for each value. They shorten the codes, and leave the errors as they are.
"""

from nearhit.backends.host.arrays import SolveArrays
from nearhit.backends.host.node_planes import NodePlanes
from nearhit.backends.host.node_rows import NodeRows
from nearhit.cache.local.codes import TREND, Codes, Table
from nearhit.cache.turns.planner import Plan
from nearhit.lamino.operators.planes import piece_width

INPUTS, ANSWERS = 0, 1


class Trends:
    """One node's, in memory. Making them is collective."""

    def __init__(self, local: NodeRows, planes: NodePlanes) -> None:
        g, declared = local.geometry, SolveArrays(local.geometry)
        self.tables = [Table(g.convolved_planes, piece_width(g.n), TREND) for _ in range(2)]
        self.held = [local.allocate(each) for each in declared.held_trends]
        self.owned = [planes.exchange.table(each) for each in declared.owned_trends]

    def forget(self) -> None:
        for table in self.tables:
            table.forget()


class Guesses:
    """The trends' part in one plan, whose codes are stepped."""

    def __init__(self, trends: Trends, plan: Plan) -> None:
        assert plan.turn
        self._trends, self._factors = trends, plan.turn.trend_factors(plan.fresh)
        self._held = [table.update(plan.missed) for table in trends.tables]
        self._owned = [update.twin() for update in self._held]

    def of_rows(self, way: int, codes: Codes, rows: slice) -> Codes:
        """For these of the node's rows of every plane."""
        kept = self._trends.held[way][:, rows]
        return codes._replace(
            trend=self._held[way].trend(kept, self._factors[way], (0, rows.start))
        )

    def of_plane(self, way: int, codes: Codes, plane: int) -> Codes:
        kept = self._trends.owned[way][plane][None]
        return codes._replace(trend=self._owned[way].trend(kept, self._factors[way], (plane, 0)))

    def check(self) -> None:
        """Raises `Damaged` if codes have been read wrongly."""
        self._owned[INPUTS].check("the trend of a plane's inputs")
        self._held[ANSWERS].check("the trend of a plane's answers")
