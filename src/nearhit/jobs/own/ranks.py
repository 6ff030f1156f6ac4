"""The processes of a user's solver, which form a mesh of their own for their saves.

The user's communicator only introduces them and spreads errors, and only in the user's thread.
"""

import threading
from collections.abc import Callable
from typing import Any, Protocol, TypeVar

import msgspec
import numpy as np

from nearhit.cache.mpi import MpiGroup, is_communicator
from nearhit.errors import NearhitError
from nearhit.jobs.records import Endpoint
from nearhit.jobs.worker.listener import Listener
from nearhit.team.mesh import Mesh, MeshBroken

_CONNECTING_SECONDS = 60.0
Result = TypeVar("Result")


class Group(Protocol):
    """The least that a communicator must do."""

    rank: int
    size: int

    def allreduce(self, values: np.ndarray, /) -> np.ndarray: ...


class _Alone:
    rank, size = 0, 1

    def allreduce(self, values: np.ndarray, /) -> np.ndarray:
        return values


class _UnwatchedMesh(Mesh):
    """A user's code may hold the interpreter's lock for any time, so silence means nothing."""

    def open(self, dial: Callable[[int, int], object]) -> None:
        self._dialler = dial


class Ranks:
    """Every method but `close` is collective."""

    def __init__(self, communicator: Any) -> None:
        self._group: Group = communicator if communicator is not None else _Alone()
        if is_communicator(communicator):
            self._group = MpiGroup(communicator)
        self.rank, self.size = self._group.rank, self._group.size
        self.mesh = _UnwatchedMesh(self.rank, [f"rank {rank}" for rank in range(self.size)])
        self.listener: Listener | None = None

    def connect(self, host: str, secret: bytes) -> None:
        """Each listens at that address of its machine."""
        self.listener = listener = self.together(lambda: Listener(host, host, secret))
        listener.open_mesh(1, self.mesh, self.of_all(listener.endpoint, Endpoint))
        why = "the ranks can't reach one another on the network of the cluster's nodes"
        (patience := threading.Timer(_CONNECTING_SECONDS, self.mesh.end, [why])).start()
        try:
            self.together(self.mesh.barrier)  # whose connections later spread the mesh's end
        finally:
            patience.cancel()

    def of_all(self, value: Any, kind: Any) -> list[Any]:
        """Every rank's small value."""
        mine, sizes = msgspec.msgpack.encode(value), np.zeros(self.size, np.int64)
        sizes[self.rank] = len(mine)
        ends = np.cumsum([0, *self._group.allreduce(sizes)])
        joined = np.zeros(ends[-1], np.uint8)
        joined[ends[self.rank] : ends[self.rank + 1]] = np.frombuffer(mine, np.uint8)
        parts = np.split(self._group.allreduce(joined), ends[1:-1])
        return [msgspec.msgpack.decode(part.tobytes(), type=kind) for part in parts]

    def together(self, task: Callable[[], Result]) -> Result:
        """If the task fails on any rank, it ends the mesh, and all raise that rank's error."""
        failure: Exception | None = None
        try:
            result = task()
        except Exception as error:
            self.mesh.end(_text_of(failure := error))
        if not self._group.allreduce(np.array([failure is not None], np.int64))[0]:
            return result
        # Those that only saw the mesh end come last. Of them, the leader knows most.
        mine = failure and (isinstance(failure, MeshBroken), self.rank, _text_of(failure))
        *_, text = min(filter(None, self.of_all(mine, tuple[bool, int, str] | None)))
        self.mesh.end(text)
        raise NearhitError(text) from failure

    def close(self, together: bool) -> None:
        self.mesh.end("the solver's state has been closed")
        if self.listener:
            self.listener.close()
        if together and isinstance(self._group, MpiGroup):
            self._group.close()


def _text_of(error: Exception) -> str:
    """Text that can be sent, whatever the error holds."""
    is_expected = isinstance(error, NearhitError | OSError | MeshBroken)
    return (str(error) if is_expected else repr(error)).encode(errors="backslashreplace").decode()
