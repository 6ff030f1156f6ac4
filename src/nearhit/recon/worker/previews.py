"""A worker's side of `jobs preview`. The solver's threads take no part in it.

The rows are read while the solver changes them, so some may be an iteration newer than others.
"""

import logging
import math
import threading
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np

from nearhit.backends.host.backend import HostBackend
from nearhit.cluster.registry.base import Registry
from nearhit.jobs.records import Progress
from nearhit.recon.job.preview import Piece, PreviewRecords, Request
from nearhit.team.mesh import Mesh

log = logging.getLogger(__name__)

_ASKED = "preview"
_MOST_PIXELS = 512  # along a side


class Previews:
    """Answers requests for previews, from a thread of its own, while it has a volume to `show`."""

    def __init__(self, registry: Registry, progress: Progress, mesh: Mesh) -> None:
        self._records, self._progress = PreviewRecords(registry, progress.id), progress
        self._mesh, self._passed_on, self._moves = mesh, 0, 0
        self._shown: HostBackend | None = None
        self._lock = threading.Lock()
        mesh.on(_ASKED, lambda _, tag: self._begin(tag[1]))

    def show(self, backend: HostBackend) -> None:
        self._shown = backend

    def hide(self) -> None:
        """Let go of the volume. A request that is under way is answered again later."""
        self._shown, self._passed_on = None, 0

    @contextmanager
    def moving(self) -> Iterator[None]:
        """Rows move between the nodes in this block. The last request is then answered again."""
        with self._lock:
            yield
            self._moves, self._passed_on = self._moves + 1, 0

    def look(self) -> None:
        """The leader's: take up a new request. After an iteration, every node has a volume."""
        ready = self._shown and self._progress.iteration
        if ready and (request := self._records.request.peek()) and request.number > self._passed_on:
            self._passed_on = request.number
            self._begin(request.number)

    def _begin(self, request: int) -> None:
        threading.Thread(target=self._answer, args=(request,), name="preview", daemon=True).start()

    def _answer(self, request: int) -> None:
        try:
            for peer in self._mesh.children:
                self._mesh.post(peer, (_ASKED, request, 0))
            with self._lock:
                if (shown := self._shown) and (latest := self._records.request.peek()):
                    self._records.piece(self._mesh.rank).post(self._cut(latest, shown))
        except Exception as error:  # whatever goes wrong, the solve is not to be disturbed
            log.warning("no preview: %r", error)

    def _cut(self, request: Request, backend: HostBackend) -> Piece:
        g, mine, progress = backend.geometry, backend.local.rows, self._progress
        iteration, size = progress.iteration, g.crop.stop - g.crop.start
        step = math.ceil(size / _MOST_PIXELS)
        chosen = range(g.crop.start, g.crop.stop, step)
        z, y, x = (
            count // 2 if at is None else min(max(at, 0), count - 1)
            for at, count in zip(request.wanted, (g.nz, size, size), strict=True)
        )
        xs, cut = slice(chosen.start, chosen.stop, step), chosen.start + y
        heights = np.append(np.arange(0, g.nz, math.ceil(g.nz / _MOST_PIXELS)), z)
        across_z, across_y, across_x = [], b"", []
        rows = [row - mine.start for row in sorted({*chosen, cut}) if mine.start <= row < mine.stop]
        for row, lines in zip(rows, backend.peek(rows, heights), strict=True):
            if mine.start + row in chosen:
                across_z.append(lines[-1, xs].tobytes())
                across_x.append(lines[:-1, chosen.start + x].tobytes())
            across_y = lines[:-1, xs].tobytes() if mine.start + row == cut else across_y
        return Piece(
            request, (z, y, x), progress.epoch, progress.nodes, iteration, (g.nz, size), step,
            b"".join(across_z), across_y, b"".join(across_x), self._moves,
        )  # fmt: skip
