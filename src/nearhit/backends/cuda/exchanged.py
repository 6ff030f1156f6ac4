"""The route of planes that cross the host, to their owners' cards and back.

It is for several workers, for one whose card can't hold the planes, and for any cached solve.
With the cache they travel as rounded differences, as `cache/split/owed.py` describes. The cards do
the rounding, so it saves time on the bus as well as on the network.
"""

import threading
from collections.abc import Iterator
from functools import partial
from itertools import groupby

import numpy as np

from nearhit.backends.cuda.card import Array
from nearhit.backends.cuda.codec import Codec
from nearhit.backends.cuda.fista import CardNode, Results
from nearhit.backends.cuda.gridding import LANES
from nearhit.backends.cuda.paged import Paged
from nearhit.backends.cuda.passes import CardPlan, Entries
from nearhit.backends.cuda.placement import LEDGER_BYTES
from nearhit.backends.cuda.state import VOLUME, ahead_of
from nearhit.backends.host.node_planes import NodePlanes
from nearhit.cache.local.codes import Codes, code_bytes
from nearhit.lamino.operators.planes import piece_width
from nearhit.spans import length, shifted
from nearhit.team.stacks import Stack


class Exchanged:
    """A `Route`. The host's stack of codes takes the planes through the team's exchange."""

    def __init__(self, node: CardNode, planes: NodePlanes, entries: Entries | None) -> None:
        self._node, self._stacks, self._entries = node, planes.stacks, entries
        self._card, self._geometry = node.card, node.local.geometry
        self._codec = Codec(node.card, self._geometry)
        self._lanes = threading.Semaphore(LANES)
        self._answered: tuple[CardPlan, Stack] | None = None
        if entries:
            self._results = entries.of_rows("results", 8)
            self._held = entries.of_rows("held", LEDGER_BYTES)
            self._held_checks = entries.new_checks("a plane's ledger")
            self._owed, self._owed_checks = entries.of_owned("what an owner had to answer", None)

    def compute(self, state: Paged, plan: CardPlan) -> None:
        local, tail = self._node.local, (code_bytes(piece_width(self._geometry.n), plan.bits),)
        stack = self._stacks.of_rows(len(plan.missed), tail, np.uint8, local.store.budget.stack)
        with local.timed("forward"):
            for band, block in self._blocks(stack, list(range(len(state.cuts))), write=True):
                self._send_band(state, plan, band, block)
            if self._entries:
                self._held.flush()
        with local.timed("planes"):
            self._stacks.each_plane(stack, partial(self._work, plan), stack, plan.missed)
        self._answered = plan, stack

    def results(self, order: list[int]) -> Iterator[Results]:
        assert self._answered
        (plan, stack), self._answered, entries = self._answered, None, self._entries
        sums = (entries.result_checks.array, entries.squares.array) if entries else (None, None)
        for band, block in self._blocks(stack, order, write=False):
            planes = self._results.take(band) if entries else self._new_band(band)
            grid, which = self._layout(band, plan)
            codes = self._card.array(block, np.uint8)
            self._codec.take(grid, planes, *which, codes, plan.bits, plan.fresh, *sums)
            if entries:
                self._results.give(band, planes)
            changes = self._card.zeros(planes.shape) if plan.transient else None
            if plan.transient:
                self._codec.take(grid, changes, *which, codes, plan.bits, True, None, None)
            yield Results(planes, changes, plan.transient)
        if entries:
            self._results.flush()

    def _send_band(self, state: Paged, plan: CardPlan, band: int, block: np.ndarray) -> None:
        planes, codes = self._new_band(band), self._card.empty(block.shape)
        rows, (grid, which) = ahead_of(state, band, plan.needs_volume), self._layout(band, plan)
        self._node.depth.forward(rows, planes, plan.wanted)
        if self._entries:
            held, volume = self._held.take(band), None
            if plan.needs_volume:
                self._node.depth.forward(rows, volume := self._new_band(band), plan.wanted, VOLUME)
            ledger = volume, plan.terms, held, plan.fresh, self._held_checks
            self._codec.pay(grid, planes, *which, codes, plan.bits, *ledger)
            self._held.give(band, held)
        else:
            self._codec.send(grid, planes, *which, codes, plan.bits)
        self._card.download(codes, block)

    def _work(self, plan: CardPlan, p: int, source: np.ndarray, target: np.ndarray) -> None:
        sent = self._peak(plan, source) if self._entries else 0.0  # the answer takes its place
        with self._lanes:
            self._card.download(self._answer_to(plan, p, source), target)
        if self._entries:
            self._entries.peaks[:, p] = sent, self._peak(plan, target)

    def _peak(self, plan: CardPlan, codes: np.ndarray) -> float:
        """As `Planner.measure` takes it."""
        n = self._geometry.n
        return (n * Codes(codes[None], piece_width(n), plan.bits).peak(slice(None))) ** 2 / 6

    def _answer_to(self, plan: CardPlan, p: int, source: np.ndarray) -> Array:
        n, normal = self._geometry.n, self._node.normal
        plane = self._codec.plane_of(codes := self._card.array(source, np.uint8), plan.bits)
        grid, coded = self._codec.grid(n, 1), (self._codec.only_plane, codes, plan.bits)
        normal.of_plane(plane, p)
        if not self._entries:
            self._codec.send(grid, plane, 0, n, 1, *coded)
            return codes
        assert plan.turn
        owed = self._owed.take(place := normal.batch_of(p), () if plan.fresh else None)
        sums = self._owed_checks[p], self._entries.squares.array[p]
        self._codec.answer(grid, plane, *coded, *plan.turn.repayment(p), owed, plan.fresh, *sums)
        self._owed.give(place, owed)
        return codes

    def _blocks(
        self, stack: Stack, order: list[int], write: bool
    ) -> Iterator[tuple[int, np.ndarray]]:
        """Each of these bands of the card, with its rows of the stack."""
        cuts, host_cuts = self._node.cuts, self._node.local.cuts
        ends = [cut.stop for cut in host_cuts]
        within = np.searchsorted(ends, [cut.stop for cut in cuts]).tolist()
        groups = {host: list(bands) for host, bands in groupby(order, within.__getitem__)}
        blocks = stack.bands(read=not write, write=write, order=list(groups))
        for (host, bands), block in zip(groups.items(), blocks, strict=True):
            for band in bands:
                yield band, block[:, shifted(cuts[band], -host_cuts[host].start)]

    def _new_band(self, band: int) -> Array:
        g = self._geometry
        return self._card.empty(
            (length(self._node.cuts[band]), g.convolved_planes, g.n), np.complex64
        )

    def _layout(self, band: int, plan: CardPlan) -> tuple[tuple[int, int], tuple]:
        """The grid for a band's codes, and the arguments that say where its planes are."""
        rows = length(cut := self._node.cuts[band])
        which = cut.start, rows, self._geometry.convolved_planes, plan.wanted
        return self._codec.grid(rows, len(plan.missed)), which
