"""Keeps the results that a forked child has inherited from being overwritten by its parent.

They lie in shared memory, which a fork does not copy. So the parent refers to them too, until the
child and its own children have ended or started other programs. Each closes a pipe by that.
"""

import os
import select
import threading
import weakref
from collections.abc import Callable

_clients = weakref.WeakValueDictionary[int, "Inherited"]()
_forking = threading.local()


class Inherited:
    """The arrays of one client that children may be using."""

    def __init__(self, in_use: Callable[[], list[object]]) -> None:
        """`in_use` is a method that gives the arrays which lie in the client's shared memory."""
        self._in_use = weakref.WeakMethod(in_use)
        self._kept: dict[int, list[object]] = {}  # by the pipe's end that this process reads
        self._kept_for_good: list[object] = []
        self.close = weakref.finalize(self, _forget, self._kept, self._kept_for_good)
        """Lets go of all."""
        _clients[id(self)] = self

    def release_ended(self) -> None:
        """Let go of the arrays of children that have ended."""
        if self._kept:
            pipes = select.poll()
            for pipe in list(self._kept):
                pipes.register(pipe, 0)
            for pipe, _ in pipes.poll(0):
                del self._kept[pipe]
                os.close(pipe)

    def keep(self) -> list[int]:
        """Before a fork. Returns the files that only the child is to hold open."""
        in_use = self._in_use()
        if not (arrays := in_use() if in_use and self.close.alive else []):
            return []
        try:
            reading, writing = os.pipe()
        except OSError:  # too many open files
            self._kept_for_good += arrays
            return []
        self._kept[reading] = arrays
        return [writing]


def _forget(kept: dict[int, list[object]], kept_for_good: list[object]) -> None:
    kept_for_good.clear()
    while kept:
        os.close(kept.popitem()[0])


def _before_fork() -> None:
    clients = [each() for each in _clients.valuerefs()]
    _forking.files = [file for client in filter(None, clients) for file in client.keep()]


def _in_parent() -> None:
    for file in vars(_forking).pop("files", ()):
        os.close(file)


os.register_at_fork(before=_before_fork, after_in_parent=_in_parent, after_in_child=_clients.clear)
