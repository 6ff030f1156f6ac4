"""Scopes: digests of everything that must be equal before two inputs may be compared."""

import dataclasses
import enum
import hashlib
import os
from collections import OrderedDict, defaultdict
from collections.abc import Callable
from contextvars import ContextVar
from functools import cached_property, wraps
from inspect import getclosurevars, ismethod
from numbers import Number
from types import FunctionType, MemberDescriptorType, ModuleType, NoneType
from typing import Any

import msgspec
import numpy as np

from nearhit.errors import NearhitError

_SINGLE = frozenset({type(None), bool, int, float, str, bytes})
_MORE_THAN_ATTRIBUTES = (type, list, tuple, dict, set, frozenset, str, bytes, Number, np.ndarray)
_BOOKKEEPING = frozenset({"_fields", "_field_defaults", "_abc_impl", "_is_protocol"})
_SPARSE_FORMATS = frozenset({"bsr", "coo", "csc", "csr", "dia"})  # those made of plain arrays
_being_read = ContextVar[tuple[int, ...]]("being_read", default=())
_encoder = msgspec.msgpack.Encoder(order="deterministic")

Cached = Callable[[Any], dict[str, bytes]]
"""Gives what counts of a record's cached properties."""


def unless_reading(read: Callable[..., dict[str, bytes]]) -> Callable[..., dict[str, bytes]]:
    """For a reader of a record's cached values, which may refer back to that record."""

    @wraps(read)
    def guarded(record: Any, *more: Any) -> dict[str, bytes]:
        if id(record) in (reading := _being_read.get()):
            return {}
        token = _being_read.set((*reading, id(record)))
        try:
            return read(record, *more)
        finally:
            _being_read.reset(token)

    return guarded


@unless_reading
def _content_or_unique(record: Any) -> dict[str, bytes]:
    """What is no plain data may have been changed in place, so it equals nothing."""
    values = cached_values(record)
    try:
        return {name: digest(value) for name, value in values.items()}
    except NearhitError:
        return dict.fromkeys(values, os.urandom(16))


def digest(*parts: object, cached: Cached = _content_or_unique) -> bytes:
    """Sixteen bytes that name `parts`, the same in every process. Arrays count by content."""
    try:
        encoded = _encoder.encode(_plain(parts, cached))
    except (TypeError, OverflowError, RecursionError) as error:
        raise NearhitError(f"a geometry or location must be plain data: {error}") from error
    return hashlib.blake2b(encoded, digest_size=16).digest()


def class_name(kind: type) -> str:
    """With its module's."""
    return f"{_module_of(kind)}.{kind.__qualname__}"


def _module_of(code: object) -> str | None:
    """A spawned process has another name for its parent's main module."""
    module = getattr(code, "__module__", None)
    return "__main__" if module == "__mp_main__" else module


def _plain(value: Any, cached: Cached) -> Any:
    """All that `value` holds, in types that MessagePack keeps whole.

    A subclass of an array, a number or a container may carry a unit or a mask that its values
    don't show, so it is refused. A record counts with its class's name and all its attributes.
    """
    kind, module = type(value), type(value).__module__
    if kind in _SINGLE:
        return value
    if kind in (list, tuple):
        return [each if type(each) in _SINGLE else _plain(each, cached) for each in value]
    if kind is OrderedDict:
        return "ordered", _plain(list(value.items()), cached), _plain(vars(value), cached)
    if kind is defaultdict:
        missing = value.default_factory and [_plain(value.default_factory(), cached)]
        return "default", _plain(dict(value), cached), missing
    if kind is dict:
        if all(type(name) is str for name in value):
            return {name: _plain(each, cached) for name, each in value.items()}
        return "dict", sorted(digest(each, cached=cached) for each in value.items())
    if kind in (set, frozenset):
        return "set", sorted(digest(each, cached=cached) for each in value)
    if kind in (slice, range):
        return "range", _plain((value.start, value.stop, value.step), cached)
    if kind is complex:
        return "complex", value.real, value.imag
    if kind in (np.ndarray, np.memmap) or (isinstance(value, np.generic) and module == "numpy"):
        return _plain_array(value, cached)
    if isinstance(value, enum.Enum):
        return class_name(kind), value.name, _plain(value.value, cached)
    if (state := record_state(value)) is not None:
        return class_name(kind), _plain(state | cached(value), cached)
    if module in ("builtins", "datetime", "decimal", "uuid"):
        return value  # the encoder takes it whole, or refuses it
    raise TypeError(
        f"{module}.{kind.__qualname__} is not a plain number, text, array, list or dict. "
        "Give its values, and beside them any unit or mask as text or an array of its own"
    )


def _plain_array(value: np.ndarray | np.generic, cached: Cached) -> Any:
    dtype = value.dtype
    if dtype.hasobject or dtype.metadata:
        raise TypeError(f"an array of {dtype} holds objects, or has metadata in its type")
    if isinstance(value, np.generic) and dtype.kind in "biufcSU":
        item = value.item()  # which leaves an extended-precision number as it is
        return str(item) if isinstance(item, np.generic) else _plain(item, cached)
    return "array", str(dtype.descr) if dtype.names else dtype.str, value.shape, value.tobytes()


def record_state(value: Any) -> dict[str, Any] | None:
    """All that a dataclass, `Struct` or named tuple holds. None for anything else.

    Beside its fields, that is what was assigned to it later, and the constants of its class, but
    not its `cached_values`.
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
    state = {name: getattr(value, name) for name in sorted(names) if hasattr(value, name)}
    return _chosen_code(type(value)) | state


def cached_values(record: Any) -> dict[str, Any]:
    """What its cached properties hold so far. They may have been assigned, or changed in place."""
    return {
        name: unpacked(value)
        for name, value in list(getattr(record, "__dict__", {}).items())
        if isinstance(getattr(type(record), name, None), cached_property)
    }


def unpacked(value: Any) -> Any:
    """One of SciPy's sparse matrices as its shape and arrays. Anything else as it is."""
    kind = type(value)
    if not kind.__module__.startswith("scipy.sparse."):
        return value
    if getattr(value, "format", None) not in _SPARSE_FORMATS:
        return value
    held = {name: each for name, each in vars(value).items() if not name.startswith("_has_")}
    return kind.__name__, sorted(held.items())  # SciPy sets those flags as it is used


def _chosen_code(kind: type) -> dict[str, Any]:
    """A class's constants that are types or functions from elsewhere, such as a `dtype`.

    Each counts by its name. An object with state of its own is left to be read as data.
    """
    chosen: dict[str, Any] = {}
    for owner in kind.__mro__[-2::-1]:
        for name, attribute in vars(owner).items():
            code = attribute.__func__ if type(attribute) is staticmethod else attribute
            chosen.pop(name, None)
            if _is_bookkeeping(name) or not callable(code):
                continue
            own = f"{owner.__qualname__}.{name}", f"{owner.__name__}.{name}"
            if any(_title_of(each) in own for each in [code, *_held_by(code)]):
                continue  # it is defined in the class, perhaps under a decorator
            is_method = code is attribute and hasattr(type(code), "__get__") and not ismethod(code)
            chosen[name] = (_module_of(code), _title_of(code)) if is_method else _as_data(code)
    return chosen


def _title_of(code: object) -> str:
    return str(getattr(code, "__qualname__", None) or getattr(code, "__name__", ""))


def _held_by(code: object) -> list[object]:
    """What a lambda or a local function was given when it was made."""
    if not isinstance(code, FunctionType) or "<" not in code.__qualname__:
        return []
    defaults = [*(code.__defaults__ or ()), *(code.__kwdefaults__ or {}).values()]
    return [*getclosurevars(code).nonlocals.values(), *defaults]


def _as_data(value: Any, within: tuple[int, ...] = ()) -> Any:
    """A type or function as its name and what it holds. Anything else as it is."""
    title = _title_of(value) if callable(value) else ""
    if isinstance(value, FunctionType) and "<" in title and id(value) not in within:
        held = [_as_data(each, (*within, id(value))) for each in _held_by(value)]
        return "code", _module_of(value), title, value.__code__.co_firstlineno, held
    is_free = isinstance(getattr(value, "__self__", None), ModuleType | NoneType)
    return ("code", _module_of(value), title) if title and is_free else value


def _is_bookkeeping(name: str) -> bool:
    return (name.startswith("__") and name.endswith("__")) or name in _BOOKKEEPING


def _holds_data(name: str, attribute: Any) -> bool:
    """Whether a class's attribute is a slot or a constant, rather than code or bookkeeping."""
    if _is_bookkeeping(name):
        return False
    is_code = callable(attribute) or hasattr(attribute, "__get__")
    return isinstance(attribute, MemberDescriptorType) or not is_code
