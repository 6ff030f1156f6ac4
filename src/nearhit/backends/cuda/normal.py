"""The normal operator of the planes that one node owns, on the card."""

import threading
from concurrent.futures import Executor

import numpy as np

from nearhit.backends.cuda.card import Array, Card
from nearhit.backends.cuda.gridding import CardGridder, Pixels, gains_bytes, padded_size
from nearhit.backends.cuda.paged import Paged
from nearhit.backends.cuda.placement import Placement
from nearhit.backends.cuda.programs import FftProgram
from nearhit.backends.host.node_rows import NodeRows
from nearhit.lamino.operators.planes import Planes
from nearhit.spans import batches

_PASSES = "rows_forward", "columns", "rows_back"


class Normal:
    """Making it makes the gains of the `owned` planes, which are cut into `batches`."""

    def __init__(
        self,
        card: Card,
        local: NodeRows,
        operator: Planes,
        owned: np.ndarray,
        placement: Placement,
        lags: dict[int, np.ndarray],
    ) -> None:
        """The host holds the `lags` of repacked planes, quadrant by quadrant."""
        self.lags = lags
        self._card, self._geometry, self._convolves = card, operator.geometry, operator.convolves
        self.owned, self.batches = owned, batches(len(owned), placement.batch)
        self._gridder, self._lock = CardGridder(card, operator), threading.Lock()
        self._begun_by = {int(owned[cut.start]): n for n, cut in enumerate(self.batches)}
        self._only_plane = card.zeros((1,), np.int32)
        if not operator.convolves:
            return
        n, each = operator.geometry.n, gains_bytes(operator)
        symmetries = {"PAIRED": int(operator.paired), "MIRRORED": int(operator.mirrored)}
        self._size = size = padded_size(n)
        program = FftProgram(card, "planes.cu", symmetries, size, n, lines=2)
        self._passes = [program.kernel(name) for name in _PASSES]
        self._lines, self._roots = program.lines, program.roots
        self._factors = card.array(np.ones_like(operator.gains) if lags else operator.gains**2, "f")
        self._work = card.empty((placement.batch, n, size), np.complex64)
        if operator.geometry.tilt:
            pool = local.pool if placement.in_place else None
            self._gains = self._new_gains(local, pool, each, placement.shares["kernels"])
        else:
            self._only_gains = card.empty((each,))
            self._gridder.make_gains(0, self._only_gains)

    def of_batch(self, planes: Array, batch: int, wanted: Array) -> None:
        """Apply it to a batch, among all `planes`. The card has their numbers as `wanted`."""
        self._apply(
            planes,
            self._geometry.convolved_planes,
            0,
            self.owned[self.batches[batch]],
            wanted,
            batch,
        )

    def of_plane(self, plane: Array, p: int) -> None:
        """Apply it to plane `p` alone, which must be the first of its batch. For any thread."""
        self._apply(plane, 1, p, np.array([p]), self._only_plane, self.batch_of(p))

    def batch_of(self, p: int) -> int:
        """The one that begins with plane `p`."""
        return self._begun_by[p]

    def _apply(
        self,
        planes: Array,
        count: int,
        start: int,
        chosen: np.ndarray,
        wanted: Array,
        batch: int,
    ) -> None:
        """`planes` holds `count` planes from number `start` on, and `wanted` counts from there."""
        n = self._geometry.n
        if not self._convolves:
            with self._lock:
                for p in chosen.tolist():
                    self._gridder.normal(p, Pixels(planes, 2 * n * (p - start), 2 * n * count))
            return
        if self._geometry.tilt:
            first = int(self.owned[self.batches[batch].start]) - start
            gains = self._gains.take(batch, np.searchsorted(self.owned, chosen)), first
        else:
            gains = self._only_gains, -1
        (forward, columns, back), shared = self._passes, (wanted, self._work, self._roots)
        rows, frequencies = ((size // self._lines, len(chosen)) for size in (n, self._size))
        with self._lock:
            forward(rows, planes, count, *shared)
            columns(frequencies, *gains, self._factors[start:], *shared)
            back(rows, planes, count, *shared)

    def _new_gains(self, local: NodeRows, pool: Executor | None, size: int, share: float) -> Paged:
        gains = Paged.new("kernels", self._card, local.store, pool, self.batches, size, share)
        for number, batch in enumerate(self.batches):
            local.team.check()
            array = gains.take(number, only=())
            for index, p in enumerate(self.owned[batch].tolist()):
                if p not in self.lags:
                    self._gridder.make_gains(p, array[index])
                    continue
                with local.store.pager.using([self.lags[p]]):
                    quadrants = [self._card.array(each, np.float32) for each in self.lags[p]]
                self._gridder.gains_of(quadrants, array[index])
            gains.give(number, array)
            gains.flush()
            del array
        return gains
