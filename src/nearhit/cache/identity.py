"""When two locations, or two further arguments of a call, are the same.

Python's `==` is too loose for that: a function may tell 2 from 2.0, 1 from True, and 0.0 from -0.0.
"""

from collections.abc import Callable, Hashable
from typing import Any

import numpy as np

from nearhit.cache import values
from nearhit.cache.keys.key import fingerprint
from nearhit.cache.keys.scope import digest, record_state
from nearhit.errors import NearhitError

Read = Callable[[np.ndarray], bytes]
OWN_NAMES = frozenset({type(None), int, str})
"""The types of location that `name_of` leaves as they are."""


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
    except NearhitError:  # which a scope raises, if the operator differs by location
        return type(location), location


def has_numpy_part(location: Hashable) -> bool:
    """Whether it shares its name with a location of other types."""
    if type(location) is tuple:
        return any(map(has_numpy_part, location))
    return _is_numpy_name(location)


def _is_numpy_name(location: Hashable) -> bool:
    return isinstance(location, np.generic) and location.dtype.kind in "iuU"


def described(value: Any, what: str, read: Read) -> Any:
    """`value` as plain data that also tells its types apart. `read` gives an array's digest."""
    if isinstance(value, np.ndarray | np.generic) or values.is_tensor(value):
        array = values.as_array(value, what)
        layout = array.dtype.str, array.shape, (order := values.axis_order(array))
        as_it_lies = array.transpose(order) if order else array
        return type(value).__name__, layout, read(as_it_lies)
    if type(value) in (list, tuple):
        return type(value).__name__, [described(each, what, read) for each in value]
    if type(value) is dict:
        return "dict", [
            (described(k, what, read), described(v, what, read)) for k, v in value.items()
        ]
    if (state := record_state(value)) is not None:
        return type(value).__qualname__, described(state, what, read)
    if isinstance(value, np.dtype) or (
        isinstance(value, type) and issubclass(value, (np.generic, float, complex, int))
    ):
        return "dtype", str(np.dtype(value).descr)
    return type(value).__name__, value
