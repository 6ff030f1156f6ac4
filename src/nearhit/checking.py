"""Taking in a program's arrays and numbers, with errors that name the argument."""

from concurrent.futures import Executor
from numbers import Integral, Real
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from nearhit.errors import NearhitError
from nearhit.parallel import parallel_map, split, threads_of


class BadArgument(NearhitError, ValueError):
    """Also a `ValueError`, which is what callers of NumPy and SciPy expect."""


def real_array(name: str, value: ArrayLike) -> np.ndarray:
    if has_masked_values(value):
        raise BadArgument(f"{name} has masked values. Fill them first")
    try:
        array = np.asarray(value)
    except (TypeError, ValueError, RuntimeError) as error:
        raise BadArgument(f"{name} cannot be read as a NumPy array: {error}") from None
    if array.dtype.kind not in "biuf":
        raise BadArgument(f"{name} must hold real numbers, but its dtype is {array.dtype}")
    return array


def has_masked_values(value: object) -> bool:
    """Making an array of a list drops the masks of its items."""
    if isinstance(value, list | tuple):
        return any(has_masked_values(item) for item in value if not isinstance(item, int | float))
    return bool(np.ma.is_masked(value))


def finite_stack(
    name: str, value: ArrayLike, shape: tuple[int, ...], axes: str, pool: Executor | None = None
) -> np.ndarray:
    """`value` as contiguous float32. It is copied only if it is not that already."""
    return np.require(finite_array(name, value, shape, axes, pool), np.float32, ["C", "A"])


def finite_array(
    name: str, value: ArrayLike, shape: tuple[int, ...], axes: str, pool: Executor | None = None
) -> Any:
    """`value` as it is stored, to be converted a part at a time. An h5py dataset stays on disk."""
    is_on_disk = hasattr(value, "read_direct")
    array: Any = value if is_on_disk else real_array(name, value)
    if array.shape != shape:
        raise BadArgument(f"{name} must have the shape {shape}, as {axes}, not {array.shape}")
    real_array(name, array[:0])
    is_plain = not is_on_disk and array.dtype == np.float32 and array.flags.c_contiguous

    def check(part: slice) -> None:
        with np.errstate(all="ignore"):  # one call, as threads queue for the interpreter after each
            if is_plain and np.isfinite(np.einsum("i->", array[part].ravel())):
                return
            for index in range(part.start, part.stop):
                if not (finite := np.isfinite(plane := array[index].astype(np.float32))).all():
                    place = np.argwhere(~finite)[0].tolist()
                    raise BadArgument(
                        f"{name} must be finite in float32, "
                        f"but {name}{[index, *place]} is {plane[*place]}"
                    )

    parallel_map(check, split(len(array), threads_of(pool)), pool)
    return array


def count(name: str, value: Any) -> int:
    value = _scalar(value)
    if isinstance(value, bool) or not isinstance(value, Integral) or int(value) < 1:
        raise BadArgument(f"{name} must be a positive whole number, not {value!r}")
    return int(value)


def number(name: str, value: Any) -> float:
    value = _scalar(value)
    if isinstance(value, bool) or not isinstance(value, Real) or not np.isfinite(float(value)):
        raise BadArgument(f"{name} must be a finite number, not {value!r}")
    return float(value)


def _scalar(value: Any) -> Any:
    """`numpy.load` gives a number as an array without axes."""
    return value[()] if isinstance(value, np.ndarray) else value
