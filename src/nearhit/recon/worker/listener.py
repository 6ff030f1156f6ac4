"""A worker's listening port, through which peers probe it and join its mesh."""

import secrets
import threading
from collections.abc import Sequence

import msgspec

from nearhit.recon.comm.ending import Ending, Evidence
from nearhit.recon.comm.mesh import PATIENCE, Mesh
from nearhit.recon.comm.silence import SILENCE
from nearhit.recon.job.records import Endpoint
from nearhit.wire import NotListening
from nearhit.wire.connection import Connection
from nearhit.wire.server import Server

PROBE_SECONDS = 1.5
_RETRY_SECONDS = 0.25


class _Knock(msgspec.Struct):
    incarnation: str
    """Of the worker that is called, since another one may have taken over the port."""
    epoch: int
    """The latest that the caller knows of."""
    rank: int | None = None
    """None for a probe."""
    reason: str = ""
    """Why a worker that is in an earlier epoch is to leave it."""


class Answer(msgspec.Struct):
    """A worker's reply to a probe."""

    alive: bool
    """False if that worker is certainly gone."""
    serving: bool = False
    """Whether it is still in an epoch, or on its way out of one."""
    unreached: set[str] = set()
    """The nodes with which it could not connect in its last epoch."""
    epoch: int = 0
    ending: Ending | None = None
    """Of its last epoch."""


class Listener:
    """Listens for other workers, and calls them. `endpoint` tells them where."""

    def __init__(self, host: str, advertised: str, secret: bytes) -> None:
        self._secret = secret
        self._changed = threading.Condition()
        self._epoch = 0
        self.serving = False
        """Set by `open_mesh`. The worker clears it once it has left that epoch."""
        self._mesh: Mesh | None = None
        self._server = Server(host, secret, self._admit)
        self.endpoint = Endpoint((advertised, self._server.address[1]), secrets.token_hex(8))

    @property
    def unreached(self) -> set[str]:
        """The nodes with which this worker could not connect in its last epoch."""
        return self._mesh.unreached if self._mesh else set()

    def close(self) -> None:
        """From now on the other workers take this one for gone."""
        self._server.close()

    def probe(self, endpoint: Endpoint, epoch: int, reason: str = "") -> Answer | None:
        """None if that worker is silent. If it is in an earlier epoch than this, it leaves."""
        try:
            link = Connection.open(endpoint.address, self._secret, PROBE_SECONDS)
            try:
                link.send(_Knock(endpoint.incarnation, epoch, reason=reason))
                answer: Answer = link.receive(Answer)[0]
                return answer
            finally:
                link.close()
        except OSError as error:
            return Answer(False) if isinstance(error, NotListening) else None

    def open_mesh(self, epoch: int, mesh: Mesh, endpoints: Sequence[Endpoint]) -> None:
        """Call the lower ranks, and wait for the higher ones to call."""
        here = self.endpoint.address[0]
        mesh.silence.trust_links_to(
            {rank for rank, endpoint in enumerate(endpoints) if endpoint.address[0] == here}
        )
        with self._changed:
            self._epoch, self._mesh, self.serving = epoch, mesh, True
            self._changed.notify_all()

        def call(peer: int) -> None:
            """Keeps trying. It is for the mesh to say when a peer has been silent too long."""
            while not mesh.ended.is_set():
                try:
                    link = Connection.open(endpoints[peer].address, self._secret, 4 * SILENCE)
                    link.send(_Knock(endpoints[peer].incarnation, epoch, mesh.rank))
                except NotListening as error:
                    mesh.unreached.add(mesh.names[peer])
                    mesh.end(
                        f"cannot reach node {mesh.names[peer]}: {error}",
                        mesh.names[peer],
                        Evidence.CLOSED,
                    )
                except OSError:
                    mesh.ended.wait(_RETRY_SECONDS)
                else:
                    mesh.serve(peer, link)

        for peer in range(mesh.rank):
            threading.Thread(target=call, args=(peer,), daemon=True).start()
        mesh.wait_for_peers()

    def _admit(self, link: Connection) -> None:
        knock, _ = link.receive(_Knock)
        if knock.incarnation != self.endpoint.incarnation:
            if knock.rank is None:
                link.send(Answer(False))
            return
        with self._changed:
            if self._mesh and self._epoch < knock.epoch:
                if knock.reason:
                    self._mesh.leave(knock.reason)
                self._mesh.end(f"epoch {knock.epoch} has begun")
            if knock.rank is not None:
                self._changed.wait_for(lambda: self._epoch >= knock.epoch, PATIENCE)
            epoch, mesh = self._epoch, self._mesh
        if knock.rank is None:
            link.send(
                Answer(
                    True, self.serving, set(self.unreached), epoch, mesh.ending if mesh else None
                )
            )
        elif mesh and epoch == knock.epoch:
            mesh.serve(knock.rank, link)
