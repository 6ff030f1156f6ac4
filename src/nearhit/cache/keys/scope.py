"""Scopes: digests of everything that must be equal before two inputs may be compared."""

import dataclasses
import enum
import hashlib
from collections import OrderedDict, defaultdict
from functools import cached_property
from numbers import Number
from types import MemberDescriptorType
from typing import Any

import msgspec
import numpy as np

from nearhit.errors import NearhitError

_SINGLE = frozenset({type(None), bool, int, float, str, bytes})
_MORE_THAN_ATTRIBUTES = (type, list, tuple, dict, set, frozenset, str, bytes, Number, np.ndarray)
_BOOKKEEPING = frozenset({"_fields", "_field_defaults", "_abc_impl", "_is_protocol"})
_encoder = msgspec.msgpack.Encoder(order="deterministic")


def digest(*parts: object) -> bytes:
    """Sixteen bytes that name `parts`, the same in every process. Arrays count by content."""
    try:
        encoded = _encoder.encode(_plain(parts))
    except (TypeError, OverflowError, RecursionError) as error:
        raise NearhitError(f"a geometry or location must be plain data: {error}") from error
    return hashlib.blake2b(encoded, digest_size=16).digest()


def _plain(value: Any) -> Any:
    """All that `value` holds, in types that MessagePack keeps whole.

    A subclass of an array, a number or a container may carry a unit or a mask that its values
    don't show, so it is refused. A record counts with its class's name and all its attributes.
    """
    kind, module = type(value), type(value).__module__
    if kind in _SINGLE:
        return value
    if kind in (list, tuple):
        return [each if type(each) in _SINGLE else _plain(each) for each in value]
    if kind is OrderedDict:
        return "ordered", _plain(list(value.items())), _plain(vars(value))
    if kind is defaultdict:
        missing = value.default_factory and [_plain(value.default_factory())]
        return "default", _plain(dict(value)), missing
    if kind is dict:
        if all(type(name) is str for name in value):
            return {name: _plain(each) for name, each in value.items()}
        return "dict", sorted(map(digest, value.items()))
    if kind in (set, frozenset):
        return "set", sorted(map(digest, value))
    if kind in (slice, range):
        return "range", _plain((value.start, value.stop, value.step))
    if kind is complex:
        return "complex", value.real, value.imag
    if kind in (np.ndarray, np.memmap) or (isinstance(value, np.generic) and module == "numpy"):
        return _plain_array(value)
    if isinstance(value, enum.Enum):
        return kind.__qualname__, value.name, _plain(value.value)
    if (state := record_state(value)) is not None:
        # Worked out now, so that it doesn't matter which processes have used them.
        state |= {name: getattr(value, name) for name in cached_properties(value)}
        return kind.__qualname__, _plain(state)
    if module in ("builtins", "datetime", "decimal", "uuid"):
        return value  # the encoder takes it whole, or refuses it
    raise TypeError(
        f"{module}.{kind.__qualname__} is not a plain number, text, array, list or dict. "
        "Give its values, and beside them any unit or mask as text or an array of its own"
    )


def _plain_array(value: np.ndarray | np.generic) -> Any:
    dtype = value.dtype
    if dtype.hasobject or dtype.metadata:
        raise TypeError(f"an array of {dtype} holds objects, or has metadata in its type")
    if isinstance(value, np.generic) and dtype.kind in "biufcSU":
        item = value.item()  # which leaves an extended-precision number as it is
        return str(item) if isinstance(item, np.generic) else _plain(item)
    return "array", str(dtype.descr) if dtype.names else dtype.str, value.shape, value.tobytes()


def record_state(value: Any) -> dict[str, Any] | None:
    """All that a dataclass, `Struct` or named tuple holds. None for anything else.

    Beside its fields, that is what was assigned to it later, and the constants of its class, but
    not its `cached_properties`.
    """
    if dataclasses.is_dataclass(value) and not isinstance(value, _MORE_THAN_ATTRIBUTES):
        names = [field.name for field in dataclasses.fields(value)]
    elif isinstance(value, msgspec.Struct):
        names = list(value.__struct_fields__)
    elif isinstance(value, tuple) and hasattr(value, "_fields"):
        names = list(value._fields)
    else:
        return None
    for kind in type(value).__mro__[:-1]:
        names += [name for name, each in vars(kind).items() if _holds_data(name, each)]
    for name in getattr(value, "__dict__", ()):
        if not isinstance(getattr(type(value), name, None), cached_property):
            names.append(name)
    return {name: getattr(value, name) for name in sorted(names) if hasattr(value, name)}


def cached_properties(record: Any) -> list[str]:
    """Their values need not follow from the rest of the record, since they may be assigned."""
    kind = type(record)
    return [name for name in dir(kind) if isinstance(getattr(kind, name, None), cached_property)]


def _holds_data(name: str, attribute: Any) -> bool:
    """Whether a class's attribute is a slot or a constant, rather than code or bookkeeping."""
    if (name.startswith("__") and name.endswith("__")) or name in _BOOKKEEPING:
        return False
    is_code = callable(attribute) or hasattr(attribute, "__get__")
    return isinstance(attribute, MemberDescriptorType) or not is_code
