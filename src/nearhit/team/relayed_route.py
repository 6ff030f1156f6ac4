"""The route in two levels: far fewer messages and connections, for twice the bytes.

    rows      node -> the owner's relay in the node's group -> owner
    answers   owner -> its relay in each group -> the nodes of that group

A relay joins what it passes on: the rows of its group's nodes, and one answer of each owner.
"""

import threading
from collections.abc import Sequence
from concurrent.futures import Future
from itertools import accumulate

import numpy as np

from nearhit.spans import length, shifted
from nearhit.team.mesh import Mesh
from nearhit.team.routes import (
    ANSWER,
    ROWS,
    Arrivals,
    Block,
    Itinerary,
    blocks_in,
    in_turn,
    ranges_of,
)

ROWS_TO_RELAY, ANSWER_TO_RELAY = "rows to relay", "answer to relay"
_MESSAGE_BYTES = 128 << 10
"""Once a relay holds so many bytes of rows for each owner, it doesn't wait for more."""


class RelayedRoute:
    """A `Route` through the mesh's `groups`. An owner's first layer is in *turn* 0, and so on."""

    def __init__(self, mesh: Mesh, trip: Itinerary) -> None:
        self._mesh, self._trip, self._own = mesh, trip, trip.layers.get(mesh.rank, [])
        self._owners_of: dict[int, list[int]] = {}
        """For each relay of this group."""
        for owner in sorted(trip.layers):
            self._owners_of.setdefault(mesh.groups.relay_for[owner], []).append(owner)
        self._served = self._owners_of.get(mesh.rank, [])
        counts = {owner: len(trip.layers[owner]) for owner in self._served}
        ends = zip(counts.items(), accumulate(counts.values()), strict=True)
        self._places = {owner: slice(end - count, end) for (owner, count), end in ends}
        """Of each owner's layers, among those that this node relays."""
        self._layer_count = sum(counts.values())
        rows = {rank: length(trip.sent.spans[rank]) for rank in mesh.groups.own if counts}
        self._rows_due, self._held_bytes = sum(rows.values()), 0
        self._held_rows: list[Block] = []
        self._held_answers: dict[int, dict[int, np.ndarray]] = {}  # by turn and owner
        self._lock = threading.Lock()

    def send_rows(self, blocks: Sequence[Block]) -> tuple[list[Future[None]], Arrivals]:
        mesh, sent, arrivals = self._mesh, [], Arrivals()
        head, tag = ranges_of(blocks), (ROWS_TO_RELAY, self._trip.call, len(blocks))
        for relay in in_turn(mesh, list(self._owners_of)):
            layers = [i for owner in self._owners_of[relay] for i in self._trip.layers[owner]]
            if relay == mesh.rank:
                copies = [(rows, _joined([block[i] for i in layers])) for rows, block in blocks]
                arrivals = self._relay_rows(copies)
            else:
                pieces = [block[i] for _, block in blocks for i in layers]
                sent.append(self._trip.post_rows(mesh, relay, tag, head, pieces))
        return sent, arrivals

    def send_answer(self, layer: int, result: np.ndarray) -> tuple[list[Future[None]], Arrivals]:
        mesh, turn = self._mesh, self._own.index(layer)
        groups = dict(zip(mesh.groups.relays, mesh.groups.all, strict=True))
        here, tag = groups.pop(mesh.rank), (ANSWER_TO_RELAY, self._trip.call, turn)
        sent = [
            self._trip.post_answers(mesh, relay, tag, result[self._rows_of(groups[relay])])
            for relay in in_turn(mesh, list(groups))
        ]
        return sent, self._relay_answer(mesh.rank, turn, _joined([result[self._rows_of(here)]])[0])

    def take(self, peer: int, kind: str, number: int, message: np.ndarray) -> Arrivals:
        if kind == ROWS_TO_RELAY:
            return self._relay_rows(list(blocks_in(message, number, self._layer_count)))
        if kind == ROWS:
            return Arrivals(list(blocks_in(message, number, len(self._own))))
        if kind == ANSWER_TO_RELAY:
            return self._relay_answer(peer, number, message)
        layers = list(self._layers_of(peer, number).values())
        pieces = message.reshape(len(layers), len(message) // len(layers))
        return Arrivals(answers=list(zip(layers, pieces, strict=True)))

    def _relay_rows(self, blocks: list[Block]) -> Arrivals:
        with self._lock:
            self._held_rows += blocks
            self._held_bytes += sum(block.nbytes for _, block in blocks)
            self._rows_due -= sum(length(rows) for rows, _ in blocks)
            if self._rows_due and self._held_bytes < _MESSAGE_BYTES * len(self._served):
                return Arrivals()
            blocks, self._held_rows, self._held_bytes = self._held_rows, [], 0
        mesh, head, tag = self._mesh, ranges_of(blocks), (ROWS, self._trip.call, len(blocks))
        for owner in in_turn(mesh, self._served):
            if owner != mesh.rank:
                pieces = [block[self._places[owner]] for _, block in blocks]
                self._trip.post_rows(mesh, owner, tag, head, pieces)
        if not self._own:
            return Arrivals()
        return Arrivals([(rows, block[self._places[mesh.rank]]) for rows, block in blocks])

    def _relay_answer(self, owner: int, turn: int, answer: np.ndarray) -> Arrivals:
        """The `answer` has the bytes of this group's rows."""
        mesh, layout = self._mesh, self._trip.answered
        layers = self._layers_of(mesh.rank, turn)
        with self._lock:
            self._held_answers.setdefault(turn, {})[owner] = answer
            if len(self._held_answers[turn]) < len(layers):
                return Arrivals()
            answers = self._held_answers.pop(turn)
        first, row_bytes = self._rows_of(mesh.groups.own).start, layout.nbytes // layout.shape[0]

        def pieces(rank: int) -> list[np.ndarray]:
            rows = shifted(layout.spans[rank], -first)
            part = slice(rows.start * row_bytes, rows.stop * row_bytes)
            return [answers[each][part] for each in layers]

        for rank in in_turn(mesh, mesh.groups.own)[:-1]:
            self._trip.post_answers(mesh, rank, (ANSWER, self._trip.call, turn), *pieces(rank))
        return Arrivals(answers=list(zip(layers.values(), pieces(mesh.rank), strict=True)))

    def _layers_of(self, relay: int, turn: int) -> dict[int, int]:
        """The layer of each of a relay's owners that has one in this turn."""
        owned = ((owner, self._trip.layers[owner]) for owner in self._owners_of[relay])
        return {owner: layers[turn] for owner, layers in owned if turn < len(layers)}

    def _rows_of(self, group: range) -> slice:
        spans = self._trip.answered.spans
        return slice(spans[group[0]].start, spans[group[-1]].stop)


def _joined(pieces: list[np.ndarray]) -> np.ndarray:
    """A copy, as `[piece, byte]`."""
    return np.stack(pieces).reshape(len(pieces), pieces[0].size).view(np.uint8)
