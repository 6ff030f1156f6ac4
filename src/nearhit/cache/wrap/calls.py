"""One call of a wrapped function: which argument is what."""

import inspect
import marshal
import os
from collections.abc import Callable, Collection, Iterator
from functools import partial
from itertools import chain, count, islice
from typing import Any

import msgspec
import numpy as np
import xxhash

from nearhit.cache import values
from nearhit.cache.identity import Choose, IncomparableError, Read, described, has_numpy_part
from nearhit.cache.keys.key import fingerprint
from nearhit.cache.keys.scope import digest
from nearhit.cache.local.metadata import Form
from nearhit.cache.solve.inputs import RawInput
from nearhit.cache.wrap import signatures
from nearhit.errors import NearhitError

_Parameter = inspect.Parameter
_LARGE = 512 << 10  # bytes that take as long to hash as the sample takes to gather
_FEW = 16  # members of a list, tuple or dict
# So many of a container's scalars, and of its other members, all count in a location's name.
_MOST_SCALARS, _MOST_OTHERS = 8192, 64
_SCALARS = frozenset(
    {type(None), bool, int, float, complex, str, *(np.dtype(code).type for code in "?ilfdFD")}
)
_SAMPLE = np.sort(np.arange(1024) * (5**0.5 - 1) / 2 % 1)  # places that follow no grid


class Function:
    """A user's function, and what its signature says."""

    def __init__(self, function: Callable[..., Any], name: str) -> None:
        self.run, self.name = function, name
        parameters = signatures.parameters_of(function)
        positional = [p for p in parameters if p.kind <= _Parameter.POSITIONAL_OR_KEYWORD]
        self.names = {p.name for p in parameters}
        self.input_name = positional[0].name if positional else "x"
        self.positional = [p.name for p in positional[1:]]  # after the input
        self.takes_any_number = any(p.kind == _Parameter.VAR_POSITIONAL for p in parameters)
        self.needs_second = len(positional) > 1 and positional[1].default is _Parameter.empty
        self.takes_any_keyword = any(p.kind == _Parameter.VAR_KEYWORD for p in parameters)
        self.takes_input_alone = not (
            self.needs_second or self.takes_any_keyword or "location" in self.names
        )
        self.by_place = {p.name for p in positional if p.kind == _Parameter.POSITIONAL_ONLY}
        self.takes_location_alone = "location" in self.names - self.by_place and (
            not self.needs_second or self.positional[0] == "location"
        )
        self.input_label, self.result_label = f"the input of {name}", f"the result of {name}"


class Arguments:
    """The arguments of one call, sorted into the input, `out`, the wrapper's own and the rest."""

    def __init__(self, function: Function, args: tuple[Any, ...], kwargs: dict[str, Any]) -> None:
        self.function = function
        self.out: Any = None
        self._others: dict[Any, Any] = {}
        self._args: tuple[Any, ...] = ()
        self._kwargs, self._owns_memory = kwargs, False
        self.stays_out = False
        """Whether the cache must stay out of this call."""
        self.incomparable = ""
        """The cached property of an argument that makes it so, if any."""
        # Most calls give an array and a location alone.
        plain = len(args) == 1 and type(args[0]) is np.ndarray and function.takes_input_alone
        if plain and len(kwargs) == ("location" in kwargs) and not values.torch_modes():
            self._x = args[0]
            arrays = [values.as_array(self._x, function.input_label)]
            self.request = RawInput(arrays, kwargs.pop("location", None))
        else:
            self.request = self._sort(args, kwargs)

    @property
    def unplaced(self) -> bool:
        return self.request.location is None and self._others.keys() <= {"out"}

    def _sort(self, args: tuple[Any, ...], kwargs: dict[str, Any]) -> RawInput:
        function = self.function
        if not args and function.input_name not in kwargs:
            raise NearhitError(f"{function.name} needs its input as the first argument")
        self._x, *rest = args or (kwargs.pop(function.input_name),)
        if len(rest) > len(function.positional) and not function.takes_any_number:
            raise NearhitError(
                f"{function.name} was given more arguments than it takes; "
                "give `location=` and `scale=` by name"
            )
        for name in function.positional[len(rest) :]:  # ours may be given by name all the same
            if name not in function.by_place & signatures.OWN & kwargs.keys():
                break
            rest.append(kwargs.pop(name))
        named = dict(zip(chain(function.positional, count()), rest, strict=False))
        lacks_second = function.needs_second and not rest and function.positional[0] not in kwargs
        own = {name: kwargs.pop(name) for name in signatures.OWN & kwargs.keys() - function.names}
        withheld = {name for name, value in own.items() if value is not None}
        if lacks_second:
            withheld.discard("location")
        if withheld and function.takes_any_keyword:
            raise NearhitError(_ambiguous(function.name, min(withheld)))
        given: dict[Any, Any] = named | kwargs
        location = given.pop("location", own.get("location"))
        self.out = given.pop("out", None)
        if lacks_second:
            rest.append(location)
        if (lacks_second or "location" in function.names) and has_numpy_part(location):
            given["location"] = location  # the function may compute otherwise than with Python's
        self._args = tuple(rest)
        arrays, form = values.take_apart(self._x, function.input_label)
        form = Form() if type(self._x) is np.ndarray else form  # its scope describes it
        outs, self.stays_out = values.members(self.out), values.is_recorded()
        if any(values.is_tensor(each) and not each.numel() for each in outs):
            self.stays_out = True  # PyTorch will size it, which a look at its memory would forbid
        elif self.out is not None:
            if any(map(values.is_lazy_view, outs)):
                raise NearhitError(
                    f"`out` of {function.name} is a conjugated or negated view of a tensor; "
                    "pass `out.resolve_conj().resolve_neg()`"
                )
            given["out"] = (
                values.check_result(self.out, f"`out` of {function.name}", pins=False)[1],
                [(each.dtype.str, each.shape) for each in self._outs()],
            )
        self._others = given
        modes = values.torch_modes()
        request = RawInput(arrays, location, own.get("scale"))
        if given or form.parts or modes:
            identity = partial(_identity, function.name, given, form, modes)
            sampler = _Sampler()
            try:
                request.identity = identity(sampler, sampler.choose)
            except IncomparableError as error:
                self.stays_out, self.incomparable = True, str(error)
            if sampler.has_skipped:
                request.whole_identity = partial(_whole, identity)
        return request

    def compute(self) -> list[Any]:
        """The function's result, in a list that is the only reference to it."""
        returned = [self.function.run(self._x, *self._args, **self._kwargs)]
        self._owns_memory = values.owns_memory(returned[0])
        return returned

    def private(self, returned: list[Any]) -> Any:
        """What `compute` gave, as the caller may have it."""
        return values.private(returned, self._owns_memory) if self.out is None else returned[0]

    def result(self, returned: Any) -> tuple[list[np.ndarray], Form] | None:
        """The arrays that the function made. None if a hit could not repeat all that it did."""
        what = self.function.result_label
        if self.out is None:
            return values.check_result(returned, what)
        arrays, form = values.check_result(self.out, what, pins=False)
        if returned is None:
            return arrays, msgspec.structs.replace(form, returns_none=True)
        same = list(map(id, values.members(returned))) == list(map(id, values.members(self.out)))
        return (arrays, form) if same else None

    def wrote_to_arguments(
        self, arrays: list[np.ndarray], input_changed: Callable[[], bool]
    ) -> bool:
        """Whether the result `arrays` were made in place of the input or of another argument."""
        if self.out is not None:
            return False
        if any(np.may_share_memory(y, v) for y in arrays for v in _arrays_in(self._others)):
            return True
        shared = any(np.may_share_memory(y, x) for y in arrays for x in self.request.arrays)
        return shared and input_changed()

    def endangered(self) -> list[tuple[Any, np.ndarray]]:
        """The parts of `out` that the function may also read, each with a copy as it is now."""
        if self.out is None:
            return []
        read = [*self.request.arrays, *_arrays_in(self._others)]
        outs = zip(values.members(self.out), self._outs(), strict=True)
        return [(out, y.copy()) for out, y in outs if any(np.may_share_memory(y, x) for x in read)]

    def saved_outs(self) -> list[tuple[Any, np.ndarray]]:
        """Each part of `out`, with a copy as it is now."""
        outs = () if self.out is None else values.members(self.out)
        return [(out, values.as_array(out, "`out`", pins=False).copy()) for out in outs]

    def deliver(self, stored: np.ndarray, form: Form) -> Any:
        """Return, and write to `out`, what the function would have."""
        result = values.rebuilt(stored, form)
        if self.out is None:
            return result
        for target, source in zip(values.members(self.out), values.members(result), strict=True):
            values.fill(target, source)
        return None if form.returns_none else self.out

    def _outs(self) -> list[np.ndarray]:
        return [values.as_array(each, "`out`", pins=False) for each in values.members(self.out)]


def _identity(
    operator: str,
    others: dict[Any, Any],
    form: Form,
    modes: tuple[object, ...],
    read: Read,
    choose: Choose,
) -> tuple[bytes]:
    parts = {}
    for name, value in others.items():
        what = f"the argument {name!r} of {operator}"
        try:
            parts[str(name)] = digest(described(value, what, read, choose))
        except NearhitError as error:
            raise NearhitError(
                f"{what} is a {type(value).__name__} that the cache can't compare between "
                "calls: pass numbers, text or plain arrays, or bind it with functools.partial"
            ) from error
    return (digest(form, parts, modes),)


def _whole(identity: Callable[[Read, Choose], tuple[bytes]]) -> tuple[bytes]:
    try:
        return identity(fingerprint, list)
    except IncomparableError:  # in a member that was not sampled
        return (os.urandom(16),)


class _Sampler:
    """Reads only enough of a large array or container to name the call's location."""

    has_skipped = False

    def choose(self, members: Collection[Any]) -> Collection[Any]:
        if len(members) <= _FEW:
            return members
        self.has_skipped = True  # at least NumPy's types
        scalars = list(islice(members, 0, None, -(-len(members) // _MOST_SCALARS)))
        others = []
        if not _SCALARS.issuperset(map(type, scalars)):
            others = [each for each in scalars if type(each) not in _SCALARS]
            scalars = [each for each in scalars if type(each) in _SCALARS]
        if len(others) > _MOST_OTHERS:
            others = others[:: len(others) // 4]
        # Later versions of this format also tell which objects are shared.
        return [xxhash.xxh3_128_digest(marshal.dumps(scalars, 2)), *others]

    def __call__(self, array: np.ndarray) -> bytes:
        if array.nbytes <= _LARGE:
            return fingerprint(array)
        self.has_skipped = True
        return fingerprint(array.flat[(_SAMPLE * array.size).astype(int)])


def _ambiguous(operator: str, keyword: str) -> str:
    return (
        f"`{keyword}=` may be meant for the cache alone or for the function of {operator} too, "
        "since that takes `**kwargs` or declares no signature. To pass it on, wrap "
        f"`lambda x, {keyword}: f(x, {keyword}={keyword})`. Otherwise wrap `lambda x: f(x)`"
    )


def _arrays_in(value: Any) -> Iterator[np.ndarray]:
    if isinstance(value, np.ndarray) or values.is_tensor(value):
        yield values.memory_of(value)
    elif isinstance(value, list | tuple | dict):
        for each in value.values() if isinstance(value, dict) else value:
            yield from _arrays_in(each)
