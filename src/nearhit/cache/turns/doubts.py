"""Carries a verdict that is still open into a solve's save, and out of it on resuming.

Hits under momentum are judged only on closing, so a save before that may hold a spoilt state. A
solver's state and its cache are opened apart, and meet here, by their thread.
"""

import threading
import weakref
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Protocol, TypeVar

import msgspec

_Item = TypeVar("_Item")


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


@dataclass
class _State:
    thread: int
    doubt: Doubt | None  # that no running solve answers for


_solves = weakref.WeakValueDictionary[tuple[int, int], Doubted]()  # by its thread, and its id
_states: dict[int, _State] = {}  # the open ones, by their ids


def watch(solve: Doubted) -> None:
    _solves[threading.get_ident(), id(solve)] = solve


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
    for thread, _ in _watched():
        _solves.pop((thread, id(solve)), None)
    for state in _nearby_states():
        state.doubt = solve.doubt() or state.doubt


def to_save(state: object) -> Doubt | None:
    """What a save of this state must keep."""
    solves = _nearby(_watched())
    own = _states.get(id(state))
    return worst(solve.doubt() for solve in solves) or (own.doubt if own else None)


def open_state(state: object, doubt: Doubt | None) -> None:
    """With what the save held that it has been loaded from."""
    _states[id(state)] = _State(threading.get_ident(), doubt)


def close_state(state: object) -> None:
    _states.pop(id(state), None)


def inherited() -> Doubt | None:
    """What a solve takes on that does not begin at its start."""
    return worst(state.doubt for state in _nearby_states())


def dispel() -> None:
    """The solve that took those doubts on has ended well."""
    for state in _nearby_states():
        state.doubt = None


def _watched() -> list[tuple[int, Doubted]]:
    """Each solve with its thread. Other threads may be adding theirs."""
    return [(each.key[0], solve) for each in _solves.valuerefs() if (solve := each())]


def _nearby_states() -> list[_State]:
    return _nearby([(state.thread, state) for state in list(_states.values())])


def _nearby(by_thread: list[tuple[int, _Item]]) -> list[_Item]:
    """This thread's. If it has none, any may be its solve's."""
    own = [each for thread, each in by_thread if thread == threading.get_ident()]
    return own or [each for _, each in by_thread]
