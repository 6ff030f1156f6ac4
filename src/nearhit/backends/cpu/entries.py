"""One solve's entries on one node.

The gradient is linear in the planes' results, so the node keeps only their total, less the data
term, in its own rows of the volume. An answer is added to it, and a hit adds nothing. For each
plane the node also holds its rows of a ledger. See `cache/turns/ledger.py` and `split/owed.py`.
"""

from concurrent.futures import Executor, Future

import numpy as np

from nearhit.backends.cpu.trends import Trends
from nearhit.backends.host.arrays import SolveArrays
from nearhit.backends.host.node_planes import NodePlanes
from nearhit.backends.host.node_rows import NodeRows
from nearhit.cache.local.codes import DUES, WHOLE, Table
from nearhit.engine.budget import ANY_ROOM
from nearhit.lamino.operators.planes import piece_width
from nearhit.parallel import parallel_map, split, threads_of
from nearhit.spans import length
from nearhit.state.offload.pager import in_memory
from nearhit.team.exchange import skewed


class Entries:
    """Making them is collective."""

    def __init__(self, local: NodeRows, planes: NodePlanes, rounds: bool) -> None:
        g, declared = local.geometry, SolveArrays(local.geometry)
        self.width = piece_width(g.n)
        self.notes = planes.exchange.table(declared.notes, ANY_ROOM)
        self.gradient = Table(length(local.rows), g.n, WHOLE)
        self.gradient_rows = local.allocate(declared.gradient)
        self.held, self.dues = (Table(g.convolved_planes, self.width, b) for b in (WHOLE, DUES))
        self._ledgers: list[np.ndarray] = []
        self.held_rows, self.dues_rows = (
            skewed(g.convolved_planes, (length(local.rows), each.shape[2]), np.uint8, self._new)
            for each in (declared.held, declared.dues)
        )
        self.owed = planes.exchange.table(declared.owed) if rounds else {}
        self.are_stepped = planes.is_streaming and not planes.has_fast_links
        has_room = local.store.budget.has_trends
        self.trends = Trends(local, planes) if self.are_stepped and has_room else None
        self.met_damage = False
        """Whether this node has, in any entry, since the last fresh start."""
        self._pool = None if planes.is_streaming else local.pool  # which streamed planes keep busy
        self._check: list[Future[bool]] | None = None

    def begin_check(self, pool: Executor) -> None:
        """Leave the reading for the next `are_sound` to the pool's threads that fall idle first."""
        self._check = [pool.submit(self._is_sound, rows) for rows in self._parts(pool)]

    def are_sound(self) -> bool:
        """As far as this node knows. It reads the total."""
        begun, self._check = self._check, None
        if begun is None:
            found = parallel_map(self._is_sound, self._parts(self._pool), self._pool)
        else:
            found = [each.result() for each in begun]
        return all(found) and not self.met_damage

    def _parts(self, pool: Executor | None) -> list[slice]:
        count = len(self.gradient_rows)
        return split(count, min(count, threads_of(pool))) if count else []

    def _is_sound(self, rows: slice) -> bool:
        return self.gradient.is_sound(self.gradient_rows[rows], rows.start)

    def _new(self, size: int) -> np.ndarray:
        self._ledgers.append(in_memory((size,), np.uint8))
        return self._ledgers[-1]

    @property
    def memory(self) -> list[np.ndarray]:
        """What the first iterations write."""
        arrays = [self.gradient_rows, self._ledgers[0]]
        owned = [self.owed, *(self.trends.owned if self.trends else ())]
        arrays += [plane for table in owned for plane in table.values()]
        return arrays + (self.trends.held if self.trends else [])
