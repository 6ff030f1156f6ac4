"""A client's open links. Their number is bounded, however large the cluster is."""

import resource
import select
import threading
import time
from collections import OrderedDict
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from nearhit.cache.remote.transport import protocol
from nearhit.cache.remote.transport.link import Link

MOST_IDLE = 112
MOST_POSTED = 16
_FILES_SHARE = 8  # idle links may take one in so many of the process's descriptors
_PATIENCE = 0.5  # seconds after which a posted request is given up


class _Posted(NamedTuple):
    link: Link
    ended: Callable[[protocol.Reply | None], None]
    due: float


class LinkPool:
    """The links that no thread is using: idle ones, and those whose answers nobody waits for.

    Thread-safe, and no method waits for another thread.
    """

    def __init__(self) -> None:
        files = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        self._most = min(MOST_IDLE, files // _FILES_SHARE)
        self._idle: OrderedDict[Link, list[Link]] = OrderedDict()  # the longest unused first
        self._posted: dict[int, _Posted] = {}  # by descriptor
        self._advancing = threading.Lock()

    def __len__(self) -> int:
        return len(self._idle) + len(self._posted)

    @property
    def can_post(self) -> bool:
        return len(self._posted) < MOST_POSTED

    def keep(self, link: Link, shelf: list[Link]) -> None:
        """Add a link to its peer's `shelf` of idle ones. That may close the longest unused."""
        self._idle[link] = shelf
        shelf.append(link)
        if len(self._idle) > self._most:
            with suppress(KeyError, ValueError):  # another thread has just taken it
                oldest, its_shelf = self._idle.popitem(last=False)
                its_shelf.remove(oldest)
                oldest.close()

    def take(self, shelf: list[Link]) -> Link | None:
        try:
            link = shelf.pop()
        except IndexError:
            return None
        self._idle.pop(link, None)
        return link

    def follow(self, link: Link, ended: Callable[[protocol.Reply | None], None]) -> None:
        """Have `advance` see the link's request through. `ended` gets its reply, or None."""
        self._posted[link.socket.fileno()] = _Posted(link, ended, time.monotonic() + _PATIENCE)

    def advance(self) -> None:
        """Move the posted requests on, as far as that takes no waiting."""
        if not (self._posted and self._advancing.acquire(blocking=False)):
            return
        try:
            posted, poll, now = self._posted.copy(), select.poll(), time.monotonic()
            for file, each in posted.items():
                poll.register(file, each.link.events)
            ready = dict(poll.poll(0))
            for file, (link, ended, due) in posted.items():
                reply, is_lost = None, now > due and file not in ready
                try:
                    reply = link.advance() if file in ready else None
                except OSError:
                    is_lost = True
                if reply is not None or is_lost:
                    del self._posted[file]
                    ended(reply)
        finally:
            self._advancing.release()

    def close(self) -> None:
        with self._advancing:
            while self._posted:
                self._posted.popitem()[1].ended(None)
