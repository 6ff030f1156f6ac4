"""One card, through CuPy. No other module calls CuPy.

All work goes to one stream, in the order in which it is asked for, and the host does not wait for
it. A copy to or from the host waits for the work so far, and has ended when its call returns. Each
thread copies on a stream of its own, so several threads use the bus both ways at once.
"""

import math
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Any

import numpy as np
from numpy.typing import DTypeLike

from nearhit.backends.errors import DeviceFailed, DeviceUnfit
from nearhit.spans import batches

Array = Any
"""A contiguous CuPy array. It is only sliced and handed on, since kernels do all arithmetic."""
Launch = Callable[..., None]
"""Takes the grid of blocks, and then a kernel's arguments. Python's numbers go as 32 bits."""

COMPILER_OPTIONS = ("--std=c++17",)
_PINNED_BYTES = 4 << 20
_SCALARS = {int: np.int32, bool: np.int32, float: np.float32}


def count_cards() -> int:
    """How many this process may use. It raises unless there is one."""
    try:
        import cupy
    except ImportError as error:
        why = "" if error.name == "cupy" else f", which failed to load ({error.__cause__ or error})"
        raise DeviceUnfit(
            f"--device cuda needs CuPy{why}. Install it with pip install 'nearhit[cuda]', "
            "or pass --device cpu"
        ) from None
    try:
        count, why = int(cupy.cuda.runtime.getDeviceCount()), "none is visible"
    except cupy.cuda.runtime.CUDARuntimeError as error:
        count, why = 0, str(error)
    if not count:
        raise DeviceUnfit(
            f"--device cuda found no NVIDIA GPU with a driver that suits CuPy ({why}). "
            "Check nvidia-smi and CUDA_VISIBLE_DEVICES, or pass --device cpu"
        )
    return count


class Card:
    """For any thread. Every CUDA error is raised as `DeviceFailed`."""

    def __init__(self, number: int) -> None:
        import cupy

        self.number, self._cupy, self._own = number, cupy, threading.local()
        self._device, self._pool = cupy.cuda.Device(number), cupy.get_default_memory_pool()
        self._stream, self._planner = cupy.cuda.Stream.null, ThreadPoolExecutor(1, "fft")
        with self._in_use():
            self._stream = cupy.cuda.Stream(non_blocking=True)
            self.shared_bytes = int(self._device.attributes["MaxSharedMemoryPerBlockOptin"])
            self.address = str(self._device.pci_bus_id)

    def room(self, sharers: int) -> int:
        """The bytes that this process may still take, as one of so many on the card."""
        with self._in_use():
            free, limit = self._device.mem_info[0] // sharers, self._pool.get_limit()
            return int(min(free, limit - self._pool.used_bytes()) if limit else free)

    def tidy(self) -> None:
        """Give the memory of freed arrays and of the FFTs' plans back to the driver."""
        self._with_plans(lambda: self._cupy.fft.config.get_plan_cache().clear())
        with self._in_use():
            self._pool.free_all_blocks()

    def empty(self, shape: Sequence[int], dtype: DTypeLike = np.uint8) -> Array:
        with self._in_use():
            return self._cupy.empty(tuple(shape), dtype)

    def zeros(self, shape: Sequence[int], dtype: DTypeLike = np.uint8) -> Array:
        self.clear(array := self.empty(shape, dtype))
        return array

    def array(self, values: np.ndarray, dtype: DTypeLike) -> Array:
        self.upload(array := self.empty(values.shape, dtype), values.astype(dtype, copy=False))
        return array

    def clear(self, array: Array) -> None:
        with self._in_use():
            array.data.memset_async(0, array.nbytes, self._stream)

    def copy(self, target: Array, source: Array) -> None:
        assert target.nbytes == source.nbytes
        with self._in_use():
            target.data.copy_from_device_async(source.data, source.nbytes, self._stream)

    def upload(self, array: Array, values: np.ndarray) -> None:
        """The two have as many bytes. `values` may have any strides."""
        with self._in_use():
            for memory, piece, pinned, stream in self._pieces(array, values):
                pinned[...] = piece
                memory.copy_from_host_async(pinned.ctypes.data, pinned.nbytes, stream)
                stream.synchronize()

    def download(self, array: Array, out: np.ndarray, is_ready: bool = False) -> None:
        """If an earlier copy has waited until the array `is_ready`, this one need not."""
        with self._in_use():
            for memory, piece, pinned, stream in self._pieces(array, out, is_ready):
                memory.copy_to_host_async(pinned.ctypes.data, pinned.nbytes, stream)
                stream.synchronize()
                piece[...] = pinned

    def download_soon(self, array: Array) -> Callable[[], np.ndarray]:
        """The function gives a small array as it is now. It waits for no later work."""
        with self._in_use():
            pinned = self._pinned(array.nbytes).view(array.dtype).reshape(array.shape)
            array.data.copy_to_host_async(pinned.ctypes.data, array.nbytes, self._stream)
            copied = self._stream.record()

        def values() -> np.ndarray:
            with self._in_use():
                copied.synchronize()
            return pinned

        return values

    def fft(self, array: Array, axes: tuple[int, ...], inverse: bool = False) -> Array:
        """A new array. Neither direction is scaled."""
        cupy = self._cupy
        fft, norm = (cupy.fft.ifftn, "forward") if inverse else (cupy.fft.fftn, "backward")
        return self._with_plans(lambda: cupy.ascontiguousarray(fft(array, axes=axes, norm=norm)))

    def kernel(self, source: str, name: str, threads: int, shared: int) -> Launch:
        """A block has so many `threads` and `shared` bytes. CuPy keeps what it has compiled."""
        with self._in_use():
            kernel = self._cupy.RawKernel(source, name, COMPILER_OPTIONS)
            try:
                kernel.max_dynamic_shared_size_bytes = shared
            except self._cupy.cuda.compiler.CompileException as error:
                raise DeviceUnfit(
                    f"CUDA's compiler refused nearhit's kernels for GPU {self.number} ({error}). "
                    "Install a CuPy whose CUDA supports it, or pass --device cpu"
                ) from None

        def launch(grid: tuple[int, ...], *arguments: Any) -> None:
            typed = tuple(_SCALARS[type(a)](a) if type(a) in _SCALARS else a for a in arguments)
            with self._in_use():
                kernel(grid, (threads,), typed, shared_mem=shared)

        return launch

    @contextmanager
    def _in_use(self) -> Iterator[None]:
        try:
            with self._device, self._stream:
                yield
        except (RuntimeError, MemoryError, ImportError) as error:  # it loads libraries on demand
            raise DeviceFailed(f"GPU {self.number} failed: {error}") from error

    def _with_plans(self, call: Callable[[], Any]) -> Any:
        """One thread makes all FFTs, since CuPy keeps a plan and its memory for each thread."""
        return self._planner.submit(self._in_use()(call)).result()

    def _pinned(self, size: int) -> np.ndarray:
        return np.frombuffer(self._cupy.cuda.alloc_pinned_memory(size), np.uint8, size)

    def _pieces(self, array: Array, values: np.ndarray, is_ready: bool = False) -> Iterator[tuple]:
        """Each piece's place on the card, its values, a pinned array like those, and a stream."""
        assert array.nbytes == values.nbytes
        own, done = self._own, 0
        if not hasattr(own, "stream"):
            own.pinned = self._pinned(_PINNED_BYTES)
            own.stream = self._cupy.cuda.Stream(non_blocking=True)
        if not is_ready:
            own.stream.wait_event(self._stream.record())
        for piece in _cut(values):
            pinned = own.pinned[: piece.nbytes].view(piece.dtype).reshape(piece.shape)
            yield array.data + done, piece, pinned, own.stream
            done += piece.nbytes


def _cut(values: np.ndarray) -> Iterator[np.ndarray]:
    """In C order, in views that fit a thread's pinned memory."""
    each = values.itemsize * math.prod(values.shape[1:])
    if each > _PINNED_BYTES:
        for item in values:
            yield from _cut(item)
    elif each:
        yield from (values[batch] for batch in batches(len(values), _PINNED_BYTES // each))
