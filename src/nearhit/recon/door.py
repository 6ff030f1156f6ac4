"""A worker's listening port, through which peers probe it and join its mesh."""

import secrets
import threading
from collections.abc import Sequence

import msgspec

from nearhit.recon.board import Seat
from nearhit.recon.mesh import SILENCE, Mesh
from nearhit.wire.connection import Connection
from nearhit.wire.server import Server

_PROBE_SECONDS = 1.5
_SECONDS_PER_PEER = 0.1


class _Knock(msgspec.Struct):
    incarnation: str
    """Of the worker that is called, since another one may have taken over the port."""
    epoch: int = 0
    """0 for a probe."""
    rank: int = 0


class Answer(msgspec.Struct):
    alive: bool
    """False if that worker is certainly gone."""
    unreached: set[str] = set()
    """The nodes with which it could not connect in its last epoch."""


class Door:
    def __init__(self, host: str, advertised: str, secret: bytes) -> None:
        self._secret = secret
        self._changed = threading.Condition()
        self._epoch = 0
        self._mesh: Mesh | None = None
        self._server = Server(host, secret, self._admit)
        self.seat = Seat((advertised, self._server.address[1]), secrets.token_hex(8))

    def probe(self, seat: Seat) -> Answer | None:
        """None if that worker is silent."""
        try:
            link = Connection.open(seat.address, self._secret, _PROBE_SECONDS)
            try:
                link.send(_Knock(seat.incarnation))
                answer: Answer = link.receive(Answer)[0]
                return answer
            finally:
                link.close()
        except OSError as error:
            refused = isinstance(error.__context__, ConnectionRefusedError)
            return Answer(False) if refused else None

    def open_mesh(self, epoch: int, mesh: Mesh, seats: Sequence[Seat]) -> None:
        """Call the lower ranks, and wait for the higher ones to call."""
        with self._changed:
            self._epoch, self._mesh = epoch, mesh
            self._changed.notify_all()

        patience = SILENCE + _SECONDS_PER_PEER * mesh.size

        def call(peer: int) -> None:
            try:
                link = Connection.open(seats[peer].address, self._secret, patience)
                link.send(_Knock(seats[peer].incarnation, epoch, mesh.rank))
            except OSError as error:
                mesh.unreached.add(mesh.names[peer])
                mesh.end(f"cannot reach node {mesh.names[peer]}: {error}")
            else:
                mesh.serve(peer, link)

        for peer in range(mesh.rank):
            threading.Thread(target=call, args=(peer,), daemon=True).start()
        mesh.wait_for_peers(patience)

    def _admit(self, link: Connection) -> None:
        knock, _ = link.receive(_Knock)
        right = knock.incarnation == self.seat.incarnation
        if not knock.epoch:
            link.send(Answer(right, set(self._mesh.unreached if self._mesh else ())))
            return
        with self._changed:
            self._changed.wait_for(lambda: self._epoch >= knock.epoch, 4 * SILENCE)
            mesh = self._mesh if right and self._epoch == knock.epoch else None
        if mesh:
            mesh.serve(knock.rank, link)
