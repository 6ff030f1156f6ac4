"""When two locations, or two further arguments of a call, are the same.

Python's `==` is too loose for that: a function may tell 2 from 2.0, 1 from True, and 0.0 from -0.0.
"""

import os
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Collection, Hashable
from contextlib import suppress
from typing import Any

import numpy as np

from nearhit.cache import values
from nearhit.cache.keys.key import fingerprint
from nearhit.cache.keys.scope import cached_values, class_name, digest, record_state, unless_reading
from nearhit.cache.local.metadata import Form
from nearhit.errors import NearhitError

Read = Callable[[np.ndarray], bytes]
Choose = Callable[[Collection[Any]], Collection[Any]]
_NUMBERS = frozenset({int, float, complex, bool, *(np.dtype(code).type for code in "?ilfdFD")})
_SCALAR_TYPES = _NUMBERS | {*np.sctypeDict.values()}

OWN_NAMES = frozenset({type(None), int, str})
"""The types of location that `name_of` leaves as they are."""


class IncomparableError(Exception):
    """A record has cached what is no plain data, such as a plan, whose changes can't be seen."""


def name_of(location: Hashable) -> Hashable:
    """What stands for a location in tables and scopes. NumPy's integers and text are Python's."""
    if type(location) in OWN_NAMES:
        return location
    if type(location) is tuple:
        return tuple(map(name_of, location))
    if _is_numpy_name(location):
        return np.asarray(location).item()
    if type(location).__hash__ is None:
        raise NearhitError(
            f"a location must be a number, text or a tuple of those, not {location!r}"
        )
    if isinstance(location, np.generic):
        return digest(location.dtype.str, location)
    try:
        return digest(described(location, "a location", fingerprint))
    except IncomparableError:
        return os.urandom(16)
    except NearhitError:  # which a scope raises, if the operator differs by location
        return type(location), location


def has_numpy_part(location: Hashable) -> bool:
    """Whether it shares its name with a location of other types."""
    if type(location) is tuple:
        return any(map(has_numpy_part, location))
    return _is_numpy_name(location)


def _is_numpy_name(location: Hashable) -> bool:
    return isinstance(location, np.generic) and location.dtype.kind in "iuU"


def modes_identity() -> tuple[bytes, ...]:
    """The identity of a call on one array, without further arguments: PyTorch's settings."""
    return (digest(Form(), {}, modes),) if (modes := values.torch_modes()) else ()


def described(value: Any, what: str, read: Read, choose: Choose = lambda every: every) -> Any:
    """`value` as plain data that also tells its types apart.

    `read` gives an array's digest, and `choose` the members of a container that count.
    """
    if isinstance(value, np.ndarray | np.generic) or values.is_tensor(value):
        array = values.as_array(value, what)
        layout = array.dtype.str, array.shape, (order := values.axis_order(array))
        as_it_lies = array.transpose(order) if order else array
        return type(value).__name__, layout, read(as_it_lies)
    if type(value) in (list, tuple, dict):
        members = choose([*value, *value.values()] if type(value) is dict else value)
        whole = _of_numbers(members) or [described(each, what, read, choose) for each in members]
        return type(value).__name__, len(value), whole
    if type(value) in (OrderedDict, defaultdict):
        return type(value).__name__, value, described(dict(value), what, read, choose)
    if (state := record_state(value)) is not None:
        fields = {name: described(each, what, read, choose) for name, each in state.items()}
        return class_name(type(value)), fields, _of_cached(value, what, read, choose)
    if isinstance(value, np.dtype):
        return "dtype", repr(value), str(value.descr)
    if type(value) is type and value in _SCALAR_TYPES:
        return "type", class_name(value)
    return type(value).__name__, value


def _of_numbers(members: Collection[Any]) -> tuple[str, str, bytes] | None:
    """The description of numbers of one type, without a step of Python's for each."""
    kinds = set(map(type, members))
    if len(kinds) != 1 or (kind := kinds.pop()) not in _NUMBERS:
        return None
    with suppress(OverflowError):
        return "all", str(kind), fingerprint(np.fromiter(members, kind, len(members)))
    return None


@unless_reading
def _of_cached(record: Any, what: str, read: Read, choose: Choose) -> dict[str, bytes]:
    digests = {}
    for name, value in cached_values(record).items():
        try:
            digests[name] = digest(described(value, what, read, choose))
        except NearhitError as error:
            raise IncomparableError(f"{type(record).__name__}.{name}") from error
    return digests
