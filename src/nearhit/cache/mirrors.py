"""Copies of hot scopes, kept up to date by their shards, so that lookups need no round trip."""

import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress

from nearhit.cache import link as links
from nearhit.cache import protocol
from nearhit.cache._index import Index
from nearhit.cache.entry import Entry
from nearhit.cache.link import Link
from nearhit.cache.peers import Peer
from nearhit.wire import WireError

_HOT = 16  # lookups of one scope at one shard within a second
_MOST = 64
_UNUSED = 60.0
_COOL_DOWN = 10.0
_CHANGES_A_LOOKUP = 8  # beyond which keeping a mirror costs more than asking
_CATCH_UP = 0.001

_Part = tuple[Peer, bytes]


class _Mirror:
    def __init__(self, link: Link) -> None:
        self.link = link
        self.index = Index()
        self.lock = threading.Lock()
        self.size = 0
        self.complete = self.broken = False
        self.used_at = time.monotonic()
        self.allowance = 1024

    def catch_up(self, until: float) -> bool:
        """Apply the changes that have arrived. True if that was all of them."""
        if not self.lock.acquire(timeout=max(until - time.monotonic(), 0)):
            return False
        try:
            while not self.broken and (changes := self.link.advance()) is not None:
                if not isinstance(changes, protocol.Changes):
                    raise WireError("the scope is too large to mirror")
                self._apply(changes)
                if time.monotonic() > until:
                    return False
        except OSError:
            self.broken = True
        finally:
            self.lock.release()
        return self.complete and not self.broken

    def _apply(self, changes: protocol.Changes) -> None:
        for entry in changes.added:
            if self.index.add(entry.id, entry.bucket, entry.key_bytes, entry):
                self.size += entry.overhead
        for entry_id in changes.removed:
            if (gone := self.index.pop(entry_id)) is not None:
                self.size -= gone.overhead
        self.allowance -= self.complete * len(changes.added)
        self.complete |= changes.complete


class Mirrors:
    """`room` gives the bytes that all mirrors together may take."""

    def __init__(self, job: str, room: Callable[[], int]) -> None:
        self.used = False
        self._job = job
        self._room = room
        self._mirrors: dict[_Part, _Mirror] = {}
        self._asked: Counter[_Part] = Counter()
        self._counting_since = 0.0
        self._refused_until: dict[_Part, float] = {}
        self._lock = threading.Lock()
        self._thread: threading.Thread | None = None
        self._closed = False

    def __bool__(self) -> bool:
        return bool(self._mirrors)

    def find(
        self,
        part: _Part,
        probes: list[list[int]],
        keys: object,
        radii: list[float],
        limit: int,
    ) -> list[list[Entry]] | None:
        """What the shard would answer, or None if it has to be asked."""
        if (mirror := self._mirrors.get(part)) is None:
            return None
        mirror.used_at = time.monotonic()
        mirror.allowance = min(mirror.allowance + _CHANGES_A_LOOKUP * len(probes), 1 << 16)
        if not mirror.complete or not mirror.catch_up(mirror.used_at + _CATCH_UP):
            return None
        return mirror.index.find(probes, keys, radii, limit)

    def note_asked(self, part: _Part, bucket: int | None, count: int) -> None:
        """Count lookups that went to a shard, and start mirroring a scope that has many."""
        now = time.monotonic()
        with self._lock:
            if now - self._counting_since > 1.0:
                self._asked.clear()
                self._counting_since = now
                self._refused_until = {k: t for k, t in self._refused_until.items() if t > now}
            self._asked[part] += count
            if self._asked[part] < _HOT or part in self._mirrors or part in self._refused_until:
                return
            if len(self._mirrors) >= _MOST or self._closed or not part[0].ready():
                return
            self._refused_until[part] = now + _COOL_DOWN
            with suppress(OSError):
                mirror = self._mirrors[part] = _Mirror(part[0].connect(now))
                self.used = True
                if self._thread is None:
                    self._thread = threading.Thread(target=self._follow, daemon=True)
                    self._thread.start()
                with mirror.lock:
                    mirror.link.send(protocol.Subscribe(self._job, part[1], bucket, self._spare()))

    def close(self) -> None:
        self._closed = True

    def _spare(self) -> int:
        return self._room() - sum(mirror.size for mirror in self._mirrors.values())

    def _follow(self) -> None:
        while mirrors := self._keep_useful():
            ready = links.wait([mirror.link for mirror in mirrors], time.monotonic() + 0.05)
            for mirror in mirrors:
                if mirror.link.socket.fileno() in ready or not mirror.complete:
                    mirror.catch_up(time.monotonic() + _CATCH_UP / 4)

    def _keep_useful(self) -> list[_Mirror]:
        now = time.monotonic()
        ended = []
        with self._lock:
            for part, mirror in sorted(self._mirrors.items(), key=lambda item: item[1].used_at):
                useless = mirror.allowance < 0 or now - mirror.used_at > _UNUSED
                if self._closed or mirror.broken or useless or self._spare() < 0:
                    ended.append(self._mirrors.pop(part))
                    self._refused_until[part] = now + _COOL_DOWN
            if not (kept := list(self._mirrors.values())):
                self._thread = None
        for mirror in ended:
            with mirror.lock:
                mirror.broken = True
                mirror.link.close()
            while mirror.index.pop_oldest() is not None:  # freed bit by bit, to cause no pause
                if len(mirror.index) % 256 == 0:
                    time.sleep(0)
        return kept
