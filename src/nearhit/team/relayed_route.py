"""The route in two levels: far fewer messages and connections, for twice the bytes.

    rows      node -> the owner's relay in the node's group -> owner
    answers   owner -> its relay in each group -> the nodes of that group

A relay joins what it passes on: the rows of its group's nodes, and one answer of each owner.
It gets them in `Parcel`s, and unpacks only its own.
"""

import threading
from collections.abc import Sequence
from concurrent.futures import Future
from itertools import accumulate

import numpy as np

from nearhit.spans import length
from nearhit.team.mesh import Mesh
from nearhit.team.packing import NO_HEAD, Parcel, parcelled, passed_on, unpacked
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
        self._places = {owner: (end - count, end) for (owner, count), end in ends}
        """Of each owner's layers, among those that this node relays."""
        self._layer_count = sum(counts.values())
        self._rows_due = sum(length(trip.sent.spans[rank]) for rank in mesh.groups.own)
        self._held_bytes = 0
        self._held_rows: list[Block] = []  # with their parcel, and their first piece in it
        self._held_answers: dict[int, dict[int, Parcel]] = {}  # by turn and owner
        self._turn_layers: dict[tuple[int, int], dict[int, int]] = {}
        self._lock = threading.Lock()

    def send_rows(self, blocks: Sequence[Block]) -> tuple[list[Future[None]], Arrivals]:
        mesh, trip, sent, arrivals = self._mesh, self._trip, [], Arrivals()
        head, tag = ranges_of(blocks), (ROWS_TO_RELAY, trip.call, len(blocks))
        for relay in in_turn(mesh, list(self._owners_of)):
            layers = [i for owner in self._owners_of[relay] for i in trip.layers[owner]]
            parts = parcelled(trip.rows_packing, [block[i] for _, block in blocks for i in layers])
            if relay == mesh.rank:
                arrivals = self._relay_rows(_joined([head, *parts]), len(blocks))
            else:
                sent.append(mesh.post(relay, tag, head, *parts))
        return sent, arrivals

    def send_answer(self, layer: int, result: np.ndarray) -> tuple[list[Future[None]], Arrivals]:
        mesh, trip, turn = self._mesh, self._trip, self._own.index(layer)
        groups = dict(zip(mesh.groups.relays, mesh.groups.all, strict=True))

        def parcel(relay: int) -> Sequence[np.ndarray]:
            pieces = [result[trip.answered.spans[rank]] for rank in groups[relay]]
            return parcelled(trip.answers_packing, pieces)

        tag, others = (ANSWER_TO_RELAY, trip.call, turn), in_turn(mesh, list(groups))[:-1]
        sent = [mesh.post(relay, tag, *parcel(relay)) for relay in others]
        return sent, self._relay_answer(mesh.rank, turn, _joined(parcel(mesh.rank)))

    def take(self, peer: int, kind: str, number: int, message: np.ndarray) -> Arrivals:
        if kind == ROWS_TO_RELAY:
            return self._relay_rows(message, number)
        if kind == ROWS:
            return Arrivals(list(blocks_in(message, number, len(self._own))))
        if kind == ANSWER_TO_RELAY:
            return self._relay_answer(peer, number, message)
        layers = list(self._layers_of(peer, number).values())
        pieces = message.reshape(len(layers), len(message) // len(layers))
        return Arrivals(answers=list(zip(layers, pieces, strict=True)))

    def _relay_rows(self, message: np.ndarray, count: int) -> Arrivals:
        """The `message` has the ranges of `count` blocks, and a parcel of their layers."""
        mesh, trip, layers = self._mesh, self._trip, self._layer_count
        ranges = [slice(*ends) for ends in message[: 16 * count].view("q").reshape(-1, 2).tolist()]
        parcel = Parcel(message[16 * count :], count * layers)
        with self._lock:
            self._held_rows += [(rows, (parcel, n * layers)) for n, rows in enumerate(ranges)]
            self._held_bytes += len(message)
            self._rows_due -= sum(map(length, ranges))
            if self._rows_due and self._held_bytes < _MESSAGE_BYTES * len(self._served):
                return Arrivals()
            blocks, self._held_rows, self._held_bytes = self._held_rows, [], 0
        head, tag = ranges_of(blocks), (ROWS, trip.call, len(blocks))
        size, arrivals = sum(length(rows) for rows, _ in blocks) * trip.sent.row_bytes, Arrivals()
        for owner in in_turn(mesh, self._served):
            first, stop = self._places[owner]
            pieces = [parcel.pieces(at + first, at + stop) for _, (parcel, at) in blocks]
            parts = passed_on(trip.rows_packing, head, (stop - first) * size, pieces)
            if owner == mesh.rank:
                whole = unpacked(trip.rows_packing, _joined(parts))
                arrivals = self.take(owner, ROWS, len(blocks), whole)
            else:
                mesh.post(owner, tag, *parts)
        return arrivals

    def _relay_answer(self, owner: int, turn: int, message: np.ndarray) -> Arrivals:
        """The `message` is a parcel with a piece for each node of this group."""
        mesh, trip, group = self._mesh, self._trip, self._mesh.groups.own
        layers = self._layers_of(mesh.rank, turn)
        with self._lock:
            self._held_answers.setdefault(turn, {})[owner] = Parcel(message, len(group))
            if len(self._held_answers[turn]) < len(layers):
                return Arrivals()
            parcels = self._held_answers.pop(turn)

        def parts(rank: int) -> Sequence[np.ndarray]:
            place = rank - group.start
            size = len(layers) * length(trip.answered.spans[rank]) * trip.answered.row_bytes
            pieces = [parcels[each].pieces(place, place + 1) for each in layers]
            return passed_on(trip.answers_packing, NO_HEAD, size, pieces)

        for rank in in_turn(mesh, group)[:-1]:
            mesh.post(rank, (ANSWER, trip.call, turn), *parts(rank))
        whole = unpacked(trip.answers_packing, _joined(parts(mesh.rank)))
        return self.take(mesh.rank, ANSWER, turn, whole)

    def _layers_of(self, relay: int, turn: int) -> dict[int, int]:
        """The layer of each of a relay's owners that has one in this turn."""
        if (relay, turn) not in self._turn_layers:  # or each answer would go through all owners
            owned = ((owner, self._trip.layers[owner]) for owner in self._owners_of[relay])
            found = {owner: layers[turn] for owner, layers in owned if turn < len(layers)}
            self._turn_layers[relay, turn] = found
        return self._turn_layers[relay, turn]


def _joined(parts: Sequence[np.ndarray]) -> np.ndarray:
    """A copy of their bytes."""
    return np.concatenate([part.reshape(-1).view(np.uint8) for part in parts])
