"""Finds out whether a job's name stands for one solve, without which no note can be trusted.

Two solves of like data can't be told apart by their notes. But in one solve, one client has each
location in each call. So at intervals every client *claims* its locations, under the number of
that call. A note counts only where exactly one claim is found, and none does soon after two were.
A killed launch leaves the claims of its last roll calls, so only more in a row show a rival.
"""

import logging
from collections import deque
from collections.abc import Hashable, Iterable

from nearhit.cache.keys.scope import digest
from nearhit.cache.local.entry import Entry
from nearhit.cache.operator_entries import OperatorEntries
from nearhit.cache.remote.background import in_background
from nearhit.cache.remote.notes import Change

log = logging.getLogger("nearhit.cache")

_INTERVAL = 16  # calls
_TRAVEL = 2  # calls after which claims are looked for
_PROBATION = 8  # calls for which a roll call must look clean, after one that was not
_KEPT = 2  # roll calls. A solve that is further behind has no use for this one's notes


def _last_before(now: int) -> int:
    """The same in all solves, wherever each has begun."""
    return (now - _TRAVEL) // _INTERVAL * _INTERVAL


class RollCall:
    """One client's claims, for one operator whose first call has the number `first`."""

    def __init__(self, entries: OperatorEntries, first: int) -> None:
        self._store, self._name, self._first = entries.context.store, entries.declared.name, first
        self._identity = digest(entries.context.identity, self._name, "claims")
        self._removals: deque[list[Change]] = deque()  # for each roll call
        self._contested: set[int] = set()  # the roll calls that have shown a double claim
        self._trusted_from = first
        self.has_rival = False
        """Whether another solve is running under the same names."""

    def is_due(self, now: int) -> bool:
        return self._store.in_cluster and now % _INTERVAL == 0

    def claim(self, names: Iterable[Hashable], now: int) -> None:
        """Say that this client has had these locations in call `now`. Nobody waits for that."""
        remote = self._store.remote
        assert remote
        scopes = [self._scope(name, now) for name in names]
        old = self._removals.popleft() if len(self._removals) == _KEPT else []
        ids, send = remote.notes.write([*((scope, b"", None) for scope in scopes), *old])
        pairs = zip(scopes, ids, strict=False)
        self._removals.append([(scope, None, each) for scope, each in pairs if each is not None])
        in_background(send)

    def scopes(self, names: Iterable[Hashable], now: int) -> list[bytes]:
        """Of the claims that vouch for the notes which call `now` takes."""
        return [self._scope(name, _last_before(now)) for name in names]

    def has_taken_part(self, now: int) -> bool:
        """Whether this solve had begun at that roll call. If not, any claim is another's."""
        return _last_before(now) >= self._first

    def take_in(self, claims: list[list[Entry]], now: int) -> None:
        """The claims that call `now` has found, for each of some locations."""
        if self.has_rival or all(len(each) < 2 for each in claims):
            return
        last = _last_before(now)
        self._trusted_from = last + _INTERVAL + _TRAVEL + _PROBATION
        self._contested.add(last)
        if all(last - _INTERVAL * back in self._contested for back in range(_KEPT + 1)):
            self.has_rival = True
            log.warning(
                "the operator %s is in use by several solves under one `job`, so chunks that move "
                "lose their hits. Give each solve a name of its own",
                self._name,
            )

    def is_in_doubt(self, now: int) -> bool:
        """Whether another solve may be leaving notes, although a location has only one claim."""
        return self.has_rival or now < self._trusted_from

    def withdrawn(self) -> list[Change]:
        """Forget all claims, and return what removes them."""
        removals, self._removals = self._removals, deque()
        return [change for changes in removals for change in changes]

    def _scope(self, name: Hashable, call: int) -> bytes:
        return digest(self._identity, name, call)
