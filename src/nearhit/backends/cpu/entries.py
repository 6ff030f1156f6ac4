"""One solve's entries on one node, whether their bytes are in memory or on disk.

The gradient is linear in the planes' results, so the node keeps only their total, less the data
term, in its own rows of the volume. An answer is added to it, and a hit adds nothing. For each
plane the node also holds its rows of a ledger. See `cache/turns/ledger.py` and `split/owed.py`.
"""

import weakref
from collections.abc import Callable
from concurrent.futures import Executor, Future
from functools import partial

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


class Entries:
    """Making them is collective.

    They are made in the order in which they deserve memory.
    """

    def __init__(self, local: NodeRows, planes: NodePlanes, rounds: bool) -> None:
        g, pager, declared = local.geometry, local.store.pager, SolveArrays(local.geometry)
        self.width = piece_width(g.n)
        self.notes = planes.exchange.table(declared.notes, ANY_ROOM)
        self.gradient = Table(length(local.rows), g.n, WHOLE)
        self.gradient_rows = local.allocate(declared.gradient)
        self.held, self.dues = (Table(g.convolved_planes, self.width, b) for b in (WHOLE, DUES))
        block = local.store.budget.held_block // 3  # the entries have two thirds of a ledger
        self.held_rows = local.arrays.allocate_banded(declared.held, local.cuts, 2 * block)
        self.owed = planes.exchange.table(declared.owed) if rounds else {}
        self.dues_rows = local.arrays.allocate_banded(declared.dues, local.cuts, block)
        self.are_stepped = planes.is_streaming and not planes.has_fast_links
        has_room = local.store.budget.has_trends and not local.store.is_on_disk
        self.trends = Trends(local, planes) if self.are_stepped and has_room else None
        self.met_damage = False
        """Whether this node has, in any entry, since the last fresh start."""
        self.held_rows.forgive(note := self._noting())
        self.dues_rows.forgive(note)
        pager.forgive(self.owed.values(), note)
        self._pager = pager
        self._pool = None if planes.is_streaming else local.pool  # which streamed planes keep busy
        self._check: list[Future[bool]] | None = None

    def begin_check(self, pool: Executor) -> None:
        """Leave the reading for the next `are_sound` to the pool's threads that fall idle first."""
        self._check = [pool.submit(self._is_sound, rows) for rows in self._parts(pool)]

    def are_sound(self) -> bool:
        """As far as this node knows. It reads the total's rows in memory.

        Those on disk are verified as the step reads them, and mended from their mirror.
        """
        begun, self._check = self._check, None
        if begun is None:
            found = parallel_map(self._is_sound, self._parts(self._pool), self._pool)
        else:
            found = [each.result() for each in begun]
        return all(found) and not self.met_damage

    def _parts(self, pool: Executor | None) -> list[slice]:
        count = self._pager.rows_in_memory(self.gradient_rows)
        return split(count, min(count, threads_of(pool))) if count else []

    def _is_sound(self, rows: slice) -> bool:
        return self.gradient.is_sound(self.gradient_rows[rows], rows.start)

    def _noting(self) -> Callable[[], None]:
        """The arrays keep this, so it must not keep them."""
        return partial(setattr, weakref.proxy(self), "met_damage", True)

    @property
    def memory(self) -> list[np.ndarray]:
        """What the first iterations write."""
        arrays = [self.gradient_rows, np.frombuffer(self.held_rows.memory, np.uint8)]
        owned = [self.owed, *(self.trends.owned if self.trends else ())]
        arrays += [plane for table in owned for plane in table.values()]
        return arrays + (self.trends.held if self.trends else [])
