"""Carries a verdict that is still open into a solve's save, and out of it on resuming.

Hits under momentum are judged only on closing, so a save before that may hold a spoilt state. A
solver's state and its cache are opened apart, and meet here, in their process.
"""

import weakref
from collections.abc import Iterable
from typing import Protocol

import msgspec


class Doubt(msgspec.Struct, frozen=True):
    """What the path has shown since its first life. Saves store it, so its fields must stay."""

    travelled: float = 0.0
    """The length of the path, in the inputs' norms."""
    least_bend: float = 0.0
    ringing: float = 0.0
    """The last bends, if they were large for their steps. Both are shares of the inputs' norm."""
    has_restarted: bool = False


class Doubted(Protocol):
    """A solve that may have had hits which are yet to be judged."""

    def doubt(self) -> Doubt | None: ...


_solves = weakref.WeakValueDictionary[int, Doubted]()
_states: dict[int, Doubt | None] = {}  # by each open one's id, what no running solve answers for


def watch(solve: Doubted) -> None:
    _solves[id(solve)] = solve


def worst(doubts: Iterable[Doubt | None]) -> Doubt | None:
    if not (every := [each for each in doubts if each]):
        return None
    return Doubt(
        max(each.travelled for each in every),
        min(each.least_bend for each in every),
        max(each.ringing for each in every),
        any(each.has_restarted for each in every),
    )


def abandon(solve: Doubted) -> None:
    """The solve will never be judged. Its doubt stays with the states that are open."""
    _solves.pop(id(solve), None)
    if doubt := solve.doubt():
        _states.update(dict.fromkeys(list(_states), doubt))


def to_save(state: object) -> Doubt | None:
    """What a save of this state must keep."""
    solves = filter(None, [reference() for reference in _solves.valuerefs()])
    return worst(solve.doubt() for solve in solves) or _states.get(id(state))


def open_state(state: object, doubt: Doubt | None) -> None:
    """With what the save held that it has been loaded from."""
    _states[id(state)] = doubt


def close_state(state: object) -> None:
    _states.pop(id(state), None)


def inherited() -> Doubt | None:
    """What a solve takes on that does not begin at its start."""
    return worst(list(_states.values()))


def dispel() -> None:
    """The solve that took those doubts on has ended well."""
    _states.update(dict.fromkeys(list(_states)))
