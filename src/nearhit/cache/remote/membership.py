"""The cluster's members as a client last heard of them. The registry may be down at any time."""

import logging
import math
import threading
import time

from nearhit.cache.remote.background import in_background
from nearhit.cluster.handle import Cluster, Member, local_among
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.errors import NearhitError

log = logging.getLogger("nearhit.cache")

_FIRST_WAIT = 2.0


class Membership:
    """Reads the roster in a thread, so that nobody waits out the registry's timeout."""

    def __init__(self, cluster: Cluster, node: str | None) -> None:
        """`node` is the one that the client asks for. Raises if the registry lists no such node."""
        self.cluster, self._node = cluster, node
        self.members: list[Member] = []
        self._error: Exception | None = None
        self._asked_at = self._true_at = -math.inf  # the second is when `members` was up to date
        self._idle = threading.Event()
        self._idle.set()
        if not self.refresh(0.0, _FIRST_WAIT):
            if not isinstance(self._error, RegistryUnavailable | OSError | None):
                raise self._error
            log.warning(
                "the registry of %s does not answer; until it does, this process reuses only its "
                "own results",
                cluster.spec,
            )
        elif node is not None and self.home() is None:
            names = [member.name for member in self.members]
            known = ", ".join(names[:8]) + (", ..." if len(names) > 8 else "")
            raise NearhitError(f"the cluster has no node {node!r}; it has {known or 'none'}")

    def home(self) -> Member | None:
        """The node that is to serve the client's results."""
        if self._node is None:
            return local_among(self.members)
        return next((member for member in self.members if member.name == self._node), None)

    def refresh(self, max_age: float, wait: float) -> bool:
        """Whether the last read has ended well. One that takes longer than `wait` goes on."""
        if self._idle.is_set() and (now := time.monotonic()) - self._asked_at >= max_age:
            self._asked_at = now
            self._idle.clear()
            if not in_background(lambda: self._read(max_age)):
                self._error = OSError("no thread could be started")
                self._idle.set()
        return self._idle.wait(wait) and self._error is None

    def confirm(self, max_age: float, deadline: float) -> bool:
        """Whether `members` is at most so old, or can be made so by the deadline."""
        since = time.monotonic() - max_age
        while self._true_at < since:
            if not self.refresh(0.0, deadline - time.monotonic()):
                return False
        return True

    def _read(self, max_age: float) -> None:
        try:
            self.members, self._error = self.cluster.members(max_age), None
            self._true_at = self._asked_at - max_age
        except (NearhitError, OSError) as error:
            self._error = error
        finally:
            self._idle.set()
