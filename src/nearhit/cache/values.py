"""What a wrapped function takes and returns: arrays, CPU tensors, numbers, and tuples."""

import math
import sys
from contextlib import nullcontext, suppress
from typing import Any, Literal
from weakref import getweakrefcount

import numpy as np

from nearhit.cache.keys.key import as_bytes
from nearhit.cache.local.metadata import Form, Part
from nearhit.errors import NearhitError

_PLAIN = (np.ndarray, np.memmap)
_NUMBERS = (bool, int, float, complex)
_SMALL = 4096  # values
_ONE_ARRAY = Form()
_USUAL_MODES = True, -1, "None", "torch.float32", False


def is_tensor(value: Any) -> bool:
    # Nobody can hold a tensor without having imported PyTorch.
    return (torch := sys.modules.get("torch")) is not None and isinstance(value, torch.Tensor)


def is_lazy_view(value: Any) -> bool:
    """Whether it is a tensor whose numbers are not those in its memory."""
    return is_tensor(value) and (value.is_conj() or value.is_neg())


def is_recorded() -> bool:
    """Whether `torch.jit.trace` is recording, which would take a stored result for a constant."""
    return bool(getattr(sys.modules.get("torch.jit"), "is_tracing", bool)())


def memory_of(value: Any) -> np.ndarray:
    """An array on the memory of an array or tensor, to tell what else shares that."""
    if is_lazy_view(value):
        place = value.untyped_storage(), value.storage_offset(), value.shape, value.stride()
        value = value.new_empty(0).set_(*place)
    return np.asarray(value)


def as_array(value: Any, what: str, pins: bool = True) -> np.ndarray:
    """The numbers in `value`, uncopied if possible. Refuses whatever has more to it than those.

    Unless it `pins` a tensor's memory, that may still grow: drop the array before anything can.
    """
    if type(value) is np.ndarray:
        array = value
    elif type(value) in (*_PLAIN, *_NUMBERS) or (
        isinstance(value, np.generic) and type(value) is value.dtype.type
    ):
        array = np.asarray(value)
    elif type(value) in (list, tuple):
        members = [each if type(each) in _NUMBERS else as_array(each, what) for each in value]
        try:
            array = np.asarray(members)
        except ValueError as error:
            raise NearhitError(f"{what} is a list of arrays of unequal shapes") from error
    elif is_tensor(value):
        try:
            array = _numbers_of_tensor(value, pins)
        except (TypeError, RuntimeError) as error:  # on a GPU, needing gradients, bfloat16, sparse
            raise NearhitError(f"{what} is a tensor that the cache can't hold: {error}") from error
    else:
        raise NearhitError(
            f"{what} is a {type(value).__module__}.{type(value).__qualname__}; the cache takes "
            "plain NumPy arrays, PyTorch CPU tensors, numbers and tuples of those"
        )
    if array.dtype.kind not in "biufc":
        raise NearhitError(f"{what} must be an array of numbers, not of {array.dtype}")
    if array.dtype.metadata:
        raise NearhitError(f"{what} has metadata in its dtype, which a hit would lose")
    return array


def _numbers_of_tensor(tensor: Any, pins: bool) -> np.ndarray:
    torch = sys.modules["torch"]
    if type(tensor) not in (torch.Tensor, torch.nn.Parameter):
        raise TypeError(f"it is a {type(tensor).__name__}; pass a plain Tensor")
    if torch.autograd.forward_ad.unpack_dual(tensor).tangent is not None:
        raise TypeError("it has a forward-mode tangent; call the function itself for derivatives")
    if any(getattr(tensor, "names", ())):
        raise TypeError("its dimensions have names; pass `tensor.rename(None)`")
    tensor = tensor.resolve_conj().resolve_neg()
    if not pins and tensor.is_cpu:
        with suppress(BufferError, RuntimeError):  # then `numpy` says what is wrong with it
            return np.from_dlpack(tensor)
    array: np.ndarray = tensor.numpy()
    return array


def fill(out: Any, value: Any) -> None:
    """Write to an array or a tensor. PyTorch must do it, to count the change for its gradients."""
    numbers = as_array(value, "a stored result")
    if is_tensor(out):
        torch = sys.modules["torch"]
        with torch.inference_mode() if out.is_inference() else nullcontext():
            if out.shape != numbers.shape:
                out.resize_(numbers.shape)  # as the call did that gave this result
            out.copy_(torch.from_numpy(np.require(numbers, requirements="W")))
    else:
        np.copyto(out, numbers)


def torch_modes() -> tuple[object, ...]:
    """The settings under which PyTorch attaches derivatives to a result, or changes its type.

    A result that was computed under other settings can't stand in for one under these. That holds
    for a function of NumPy arrays too, which may use PyTorch inside. Empty if none was changed.
    """
    # Another thread may be in the middle of importing it.
    if (torch := sys.modules.get("torch")) is None or not hasattr(torch, "compile"):
        return ()
    level = torch.autograd.forward_ad._current_level
    modes = (
        torch.is_grad_enabled(),
        level,
        str(_autocast(torch)),
        str(torch.get_default_dtype()),
        _rounds_products(torch),
    )
    return () if modes == _USUAL_MODES else modes


def _rounds_products(torch: Any) -> object:
    """The precisions of float32 products, convolutions and recurrences. False if all are full."""
    if hasattr(mkldnn := torch.backends.mkldnn, "matmul"):  # in later versions
        given = mkldnn.matmul.fp32_precision, mkldnn.conv.fp32_precision, mkldnn.rnn.fp32_precision
    else:
        given = torch.get_float32_matmul_precision(), "none", "none"
    lower = tuple([each not in ("none", "ieee", "highest") and each for each in given])
    return any(lower) and lower


def _autocast(torch: Any) -> object:
    """The type to which operations on the CPU are cast, if any."""
    if hasattr(torch, "get_autocast_dtype"):  # from version 2.4 on
        return torch.get_autocast_dtype("cpu") if torch.is_autocast_enabled("cpu") else None
    return torch.get_autocast_cpu_dtype() if torch.is_autocast_cpu_enabled() else None


def axis_order(array: np.ndarray) -> tuple[int, ...]:
    """The array's axes from the slowest to the fastest in memory. Empty for C order."""
    if array.flags.c_contiguous:
        return ()
    axes = list(range(array.ndim))
    # An axis of one value, or one that is broadcast, says nothing and keeps its place.
    places = [axis for axis in axes if array.shape[axis] > 1 and array.strides[axis]]
    for place, axis in zip(
        places, sorted(places, key=lambda a: -abs(array.strides[a])), strict=True
    ):
        axes[place] = axis
    if array.flags.f_contiguous:
        return tuple(reversed(range(array.ndim)))
    return () if axes == sorted(axes) else tuple(axes)


def in_memory_order(array: np.ndarray) -> np.ndarray:
    """A view whose axes are in `axis_order`, and which is in C order unless it has gaps."""
    return array.transpose(order) if (order := axis_order(array)) else array


def stacked(inputs: Any) -> np.ndarray | None:
    """Many small inputs of one shape and type as one array, so that they can share each pass."""
    if len(inputs) < 4 or (type(inputs) is not np.ndarray and tuple in map(type, inputs)):
        return None
    if not 0 < as_array(inputs[0], "the input").size < _SMALL:
        return None
    if type(inputs) is np.ndarray:
        plain = inputs.ndim > 1 and not axis_order(inputs[0])
        return as_array(inputs, "the input") if plain else None
    arrays = [as_array(x, "the input") for x in inputs]
    alike = len({(x.shape, x.dtype) for x in arrays}) == 1 and arrays[0].ndim
    return np.array(arrays, arrays[0].dtype) if alike and not any(map(axis_order, arrays)) else None


def members(value: Any) -> tuple[Any, ...]:
    return value if type(value) is tuple else (value,)


def take_apart(value: Any, what: str, pins: bool = True) -> tuple[list[np.ndarray], Form]:
    """The arrays in an input or a result, and how it is made of them."""
    if type(value) is np.ndarray and not axis_order(value):
        return [as_array(value, what)], _ONE_ARRAY
    if not members(value):
        raise NearhitError(f"{what} is an empty tuple")
    arrays = [as_array(each, what, pins) for each in members(value)]
    parts = tuple(
        Part(_kind(each), array.dtype.str, array.shape, axis_order(array))
        for each, array in zip(members(value), arrays, strict=True)
    )
    return arrays, Form(parts, type(value) is tuple)


def check_result(value: Any, what: str, pins: bool = True) -> tuple[list[np.ndarray], Form]:
    """`take_apart`, for a value that has to be made again as it was."""
    for each in () if type(value) is np.ndarray else members(value):
        if isinstance(each, list | tuple):
            raise NearhitError(f"{what} has a {type(each).__name__}; make it one flat, plain tuple")
    return take_apart(value, what, pins)


def joined(arrays: list[np.ndarray]) -> np.ndarray:
    """One array to store. Arrays of different types are joined as bytes, which can't be blended."""
    arrays = list(map(in_memory_order, arrays))
    if len(arrays) == 1:
        return arrays[0]
    alike = len({array.dtype for array in arrays}) == 1 and arrays[0].dtype.isnative
    return np.concatenate([array.ravel() if alike else as_bytes(array) for array in arrays])


def arranged(arrays: list[np.ndarray], form: Form) -> np.ndarray:
    """The arrays joined so that each value lies where its like does in a result of this form."""
    if [x.size for x in arrays] == [math.prod(part.shape) for part in form.parts]:
        pairs = zip(arrays, form.parts, strict=True)
        arrays = [x.reshape(p.shape).transpose(p.order) if p.order else x for x, p in pairs]
    return joined([np.ascontiguousarray(x) for x in arrays])


def rebuilt(stored: np.ndarray, form: Form) -> Any:
    """The result that was `joined` into `stored`."""
    if not form.parts:
        return stored
    values, rest = [], as_bytes(stored)
    for part in form.parts:
        size = math.prod(part.shape) * np.dtype(part.dtype).itemsize
        array, rest = np.require(rest[:size].view(part.dtype), requirements="A"), rest[size:]
        axes = part.order or range(len(part.shape))
        array = array.reshape([part.shape[axis] for axis in axes]).transpose(np.argsort(axes))
        values.append(_of_kind(array, part.kind))
    return tuple(values) if form.is_tuple else values[0]


def owns_memory(value: Any) -> bool:
    """Whether it is a tensor with memory of PyTorch's own. Ask before `as_array` pins that."""
    if not is_tensor(value) or value._base is not None:
        return False
    try:
        return bool(value.untyped_storage().resizable())
    except (RuntimeError, NotImplementedError):  # such as a sparse one, which is refused later
        return False


def private(holder: list[Any], owner: bool = False) -> Any:
    """The one value in `holder`, copied if the function that made it might write to it again.

    The list must be the caller's only reference to the value. An `owner` is one that `owns_memory`.
    """
    if type(holder[0]) in _PLAIN:
        # Copying every result would cost more than finding out that nothing else can reach it.
        if (
            sys.getrefcount(holder[0]) <= _ONE_REFERENCE[0]
            and not getweakrefcount(holder[0])
            and (holder[0].flags.owndata or _owner_is_unshared(holder))
        ):
            return holder[0]
        return np.array(holder[0])
    if type(holder[0]) is tuple:
        parts = [[each] for each in holder.pop()]
        return tuple(private(part) for part in parts)
    is_private = not is_tensor(holder[0]) or (owner and _is_unshared(holder))
    return holder[0] if is_private else holder[0].clone()


def read_only(array: np.ndarray) -> np.ndarray:
    """A view that lies as the array does, and can't be made writeable."""
    if not array.flags.c_contiguous:
        return np.asarray(array.data.toreadonly())
    memory = as_bytes(array).data.toreadonly()
    return np.frombuffer(memory, array.dtype).reshape(array.shape)


def _references(holder: list[np.ndarray]) -> tuple[int, int]:
    return sys.getrefcount(holder[0]), sys.getrefcount(holder[0].base)


_ONE_REFERENCE = _references([np.empty(1)[:]])


def _owner_is_unshared(holder: list[np.ndarray]) -> bool:
    """For a view."""
    if _references(holder)[1] > _ONE_REFERENCE[1] or getweakrefcount(holder[0].base):
        return False
    return type(base := holder[0].base) is np.ndarray and base.flags.owndata


def _is_unshared(holder: list[Any]) -> bool:
    """Whether a tensor has no more users than a new one."""
    torch = sys.modules["torch"]
    return hasattr(torch._C, "_storage_Use_Count") and _users(holder) == _users([torch.empty(1)])


def _users(holder: list[Any]) -> tuple[int, ...]:
    """Of a tensor and of its memory, in Python and in C++."""
    storage = holder[0].untyped_storage()
    sharing = sys.modules["torch"]._C._storage_Use_Count(storage._cdata)
    strong = sys.getrefcount(holder[0]), holder[0]._use_count(), sys.getrefcount(storage), sharing
    return *strong, getweakrefcount(holder[0]), getweakrefcount(storage)


def _kind(value: Any) -> Literal["array", "tensor", "scalar", "number"]:
    if is_tensor(value):
        return "tensor"
    if isinstance(value, np.generic):
        return "scalar"
    return "number" if type(value) in _NUMBERS else "array"


def _of_kind(array: np.ndarray, kind: str) -> Any:
    if kind == "tensor":
        import torch

        return torch.from_numpy(array)
    return array[()] if kind == "scalar" else array.item() if kind == "number" else array
