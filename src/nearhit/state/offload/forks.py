"""A forked child keeps the values that an offloaded array had, as it does for ordinary memory.

The child maps the array's file privately, and locks it for as long as it maps it. A parent that
finds such a lock moves to a copy of the file before it changes any more of the array.
See journal/bugs/saves/a-forked-writer-saw-offloaded-arrays-change.md.
"""

import fcntl
import os
import threading
import weakref
from typing import NamedTuple

from nearhit.state.offload.mapping import Mapping


class _Loan(NamedTuple):
    mapping: Mapping
    descriptor: int
    in_use: dict[int, bytes]
    """The pages that the parent may change at once."""


_watched = weakref.WeakSet[Mapping]()
_forked = weakref.WeakSet[Mapping]()
_frozen = weakref.WeakSet[Mapping]()
_loans: dict[int, list[_Loan]] = {}  # by the thread that is forking


def watch(mapping: Mapping) -> None:
    _watched.add(mapping)


def note_frozen(mapping: Mapping) -> None:
    """The parent will change it no more, so it need never move."""
    _frozen.add(mapping)


def is_lent(mapping: Mapping) -> bool:
    """Whether a child, or a child of one, still maps its file."""
    if mapping not in _forked or mapping in _frozen:
        return False
    try:
        fcntl.flock(mapping.file.descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return True
    fcntl.flock(mapping.file.descriptor, fcntl.LOCK_UN)
    return False


def _lend() -> None:
    loans = _loans[threading.get_ident()] = []
    for mapping in [*_watched]:
        descriptor = os.open(f"/proc/self/fd/{mapping.file.descriptor}", os.O_RDONLY)
        loans.append(_Loan(mapping, descriptor, mapping.pages_in_use()))
        fcntl.flock(descriptor, fcntl.LOCK_SH)
        _forked.add(mapping)


def _borrow() -> None:
    for mapping, descriptor, in_use in _loans[threading.get_ident()]:
        mapping.make_private(descriptor, in_use)
    _watched.clear()
    _close()


def _close() -> None:
    for loan in _loans.pop(threading.get_ident()):
        os.close(loan.descriptor)


os.register_at_fork(before=_lend, after_in_parent=_close, after_in_child=_borrow)
