"""FISTA's step on the card, in one pass over a node's bands. `cpu/fista.py` has the formulas.

TV follows one band behind the gradient step, since it needs the next row's. A band beside another
node takes its gradient step first, so that its rows travel while the others take theirs.
"""

from collections.abc import Callable, Iterator
from concurrent.futures import Future
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from nearhit.backends.cuda.card import Array, Card
from nearhit.backends.cuda.depth import CardDft
from nearhit.backends.cuda.normal import Normal
from nearhit.backends.cuda.paged import Paged
from nearhit.backends.cuda.placement import Placement
from nearhit.backends.cuda.state import DUAL, StateKernels
from nearhit.backends.cuda.sums import CardSums
from nearhit.backends.host.node_rows import NodeRows
from nearhit.engine.backend import Step
from nearhit.engine.step_size import sampled_heights
from nearhit.lamino.solver.momentum import momentum
from nearhit.team.mesh import Mesh


class Results(NamedTuple):
    """A band's rows of the planes' results. None stands for zeros."""

    planes: Array | None
    changes: Array | None = None
    """What this step has added to them, of which a `transient` share counts on top."""
    transient: float = 0.0


@dataclass
class CardNode:
    """What all of a node's solves share on its card."""

    card: Card
    local: NodeRows
    placement: Placement
    depth: CardDft
    normal: Normal
    kernels: StateKernels

    @property
    def cuts(self) -> list[slice]:
        return self.placement.cuts


class CardFista:
    """One solve. No method waits for the card, unless a band or a row has to leave it."""

    def __init__(self, node: CardNode, state: Paged, data_term: Paged, step: Step) -> None:
        self.node, self.state, self._data_term, self._step = node, state, data_term, step
        g, card = node.local.geometry, node.card
        self._heights = card.array(sampled_heights(node.local.rows, g.nz), np.int32)
        self._last_steps = card.zeros((len(self._heights), g.n), np.float32)
        self.sums = CardSums(card, (4,))

    def step(
        self,
        done: int,
        shortening: float,
        results: Callable[[list[int]], Iterator[Results]],
        checks: Array | None = None,
        keys: Array | None = None,
    ) -> None:
        """Take step `done`, with the `results` of the bands that it asks for.

        It adds the results' checksum to `checks`, and the new `keys`.
        """
        node, state, (size, threshold, nonnegative) = self.node, self.state, self._step
        settings = shortening * threshold, momentum(done), nonnegative
        halos, last = _Halos(node), len(node.cuts) - 1
        order = _from_the_end(node) if halos.has_after else list(range(last + 1))
        coming, descended = zip(order, results(order), strict=True), dict[int, Array]()

        def rows_of(wanted: int) -> Array:
            while wanted not in descended:
                band, (planes, changes, transient) = next(coming)
                descended[band], data = state.take(band), self._data_term.take(band)
                rows = state.inner(descended[band])
                node.depth.descend(
                    planes, rows, data, shortening * size, checks, node.cuts[band].start
                )
                if transient:
                    node.depth.descend(changes, rows, None, transient * shortening * size)
            return descended[wanted]

        if halos.has_after:
            halos.send(1, rows_of(last)[-2], *state.read([node.cuts[-1].stop - 2], DUAL))
        if halos.has_before:
            halos.send(-1, state.inner(rows_of(0))[0])
        rows_of(max(state.resident - 1, 0))
        for band, cut in enumerate(node.cuts):
            node.local.team.check()
            old, new = rows_of(band), state.blank(band)
            if halos.has_before and not band:
                halos.receive(-1, old[1], old[0])
            if band < last:
                node.card.copy(old[-1], rows_of(band + 1)[2])
                node.card.copy(rows_of(band + 1)[:2], old[-3:-1])
            elif halos.has_after:
                halos.receive(1, old[-1])
            rows, first = state.inner(new), node.local.rows.start + cut.start
            sample = self._heights[cut], self._last_steps[cut]
            node.kernels.tv(old, rows, first, *settings, sample, self.sums.array)
            if keys is not None:
                node.kernels.add_keys(rows, first, keys)
            state.give(band, new)
            del descended[band], old
        next(coming, None)  # lets the results' pass end
        state.flush()
        halos.end()
        self.sums.close()


def _from_the_end(node: CardNode) -> list[int]:
    """The last band first. Any others in the host's last band go with it, which is read once."""
    start = (node.local.cuts if len(node.local.cuts) > 1 else node.cuts)[-1].start
    return sorted(range(len(node.cuts)), key=lambda band: node.cuts[band].start < start)


class _Halos:
    """One step's swap of rows with the two neighbouring nodes, after their gradient step.

    The node after this one also needs the dual of one more row.
    """

    def __init__(self, node: CardNode) -> None:
        self._card, team, g = node.card, node.local.team, node.local.geometry
        self.has_before, self.has_after = team.rank > 0, team.rank < team.size - 1
        self._dual = slice(8 * g.nz * g.n, 14 * g.nz * g.n)
        self._sending: list[Future[None]] = []
        if isinstance(team, Mesh):
            self._mesh, self._tag = team, ("halo", team.next_call(), 0)

    def send(self, side: int, row: Array, *dual: np.ndarray) -> None:
        self._card.download(row, message := np.empty(row.shape, np.uint8))
        self._sending.append(self._mesh.post(self._mesh.rank + side, self._tag, message, *dual))

    def receive(self, side: int, row: Array, before: Array | None = None) -> None:
        message = self._mesh.receive(self._mesh.rank + side, self._tag)
        self._card.upload(row, message[: len(row)])
        if before is not None:
            self._card.upload(before[self._dual], message[len(row) :])

    def end(self) -> None:
        for sending in self._sending:
            sending.result()
