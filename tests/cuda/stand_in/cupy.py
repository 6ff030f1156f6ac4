"""The part of CuPy that `backends/cuda/card.py` uses, with the real kernels run on the host.

It is stricter than a card, so that mistakes show:

- Arrays can't be read by NumPy, start as NaN, and lie between margins that no kernel may touch.
- A launch checks each argument's type, a card's limits, and every access's alignment.
- A copy to or from the host ends only once it is waited for, and must itself wait for the kernels.

`STAND_IN_CARDS` cards have `STAND_IN_MEMORY` bytes each. Kernels are kept in `CUPY_CACHE_DIR`.
"""

import ctypes
import fcntl
import math
import os
import re
import subprocess
import threading
import weakref
from collections import Counter
from functools import cache
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import xxhash

counts = Counter()
"""Launches by kernel, the bytes that went `up` and `down`, and the `most` that were allocated."""

_MARGIN, _SHARED = 512, 99 << 10
_COMPILE = """c++ -std=c++17 -O1 -fno-strict-aliasing -fno-math-errno -fwrapv -U_FORTIFY_SOURCE -w
    -fsanitize=alignment -fsanitize-undefined-trap-on-error -fPIC -shared -x c++ - -o"""
_own, _lock, _sizes = threading.local(), threading.RLock(), {}
_running = threading.Lock()
_first_process = cache(os.getpid)


class CUDARuntimeError(RuntimeError):
    pass


def _cards():
    assert _first_process() == os.getpid(), "CUDA can't be used after a fork"
    if not (count := int(os.environ.get("STAND_IN_CARDS", 1))):
        raise CUDARuntimeError("cudaErrorNoDevice: no CUDA-capable device is detected")
    return count


def _used():
    return sum(list(_sizes.values()))


def _free():
    return int(os.environ.get("STAND_IN_MEMORY", 1 << 32)) - _used()


def _current(kind):
    assert vars(_own).get(kind), f"this thread has chosen no {kind}"
    return vars(_own)[kind][-1]


class _Chosen:
    def __enter__(self):
        vars(_own).setdefault(type(self).__name__, []).append(self)

    def __exit__(self, *_):
        vars(_own)[type(self).__name__].pop()


class Device(_Chosen):
    def __init__(self, device):
        assert 0 <= device < _cards()
        self.id, self.attributes = device, {"MaxSharedMemoryPerBlockOptin": _SHARED}
        self.pci_bus_id = f"0000:{device:02X}:00.0"

    @property
    def mem_info(self):
        return _free(), _free() + _used()


class Stream(_Chosen):
    """`clock` counts its work. It has `seen` other streams' work up to their clocks there."""

    def __init__(self, null=False, non_blocking=False):
        self.clock, self.seen, self.unfinished = 0, {}, []

    def record(self):
        return Event(self)

    def wait_event(self, event):
        self.seen[event.stream] = event.clock

    def synchronize(self):
        self.record().synchronize()

    def note(self, *pointers, finish=None):
        """Work on this memory, which the host may `finish` later."""
        with _lock:
            self.clock += 1
            for memory in (pointer.memory for pointer in pointers):
                stream, clock = memory.last_use or (self, 0)
                assert memory.device == _current("Device").id, "an array of another card"
                is_in_order = stream is self or self.seen.get(stream, 0) >= clock
                only_looks = threading.current_thread().name == "preview"
                assert is_in_order or only_looks, "a race between streams"
                if self is memory.stream:
                    memory.last_use = self, self.clock
            self.unfinished += [(self.clock, finish)] if finish else []


class Event:
    def __init__(self, stream):
        self.stream, self.clock = stream, stream.clock

    def synchronize(self):
        with _lock:
            while self.stream.unfinished and self.stream.unfinished[0][0] <= self.clock:
                self.stream.unfinished.pop(0)[1]()


Stream.null = Stream(null=True)


class _Guarded:
    def __init__(self, size):
        whole = np.full(size + 3 * _MARGIN, 0xFF, np.uint8)
        start = _MARGIN + -whole.ctypes.data % _MARGIN
        before, self.bytes, after = np.split(whole, [start, start + size])
        self._margins = before, after

    def check(self):
        assert all(margin.min() == 0xFF for margin in self._margins), "a write out of bounds"


class _Memory(_Guarded):
    def __init__(self, size):
        if size > _free():
            raise MemoryError(f"Out of memory allocating {size:,} bytes")
        super().__init__(size)
        self.device, self.stream, self.last_use = _current("Device").id, _current("Stream"), None
        _sizes[id(self)] = size
        weakref.finalize(self, _sizes.pop, id(self))
        counts["most"] = max(counts["most"], _used())


class MemoryPointer:
    def __init__(self, memory, offset):
        self.memory, self._offset = memory, offset
        self.ptr = memory.bytes.ctypes.data + offset

    def __add__(self, offset):
        return MemoryPointer(self.memory, self._offset + offset)

    def memset_async(self, value, size, stream):
        stream.note(self)
        self._bytes(size)[:] = value

    def copy_from_device_async(self, src, size, stream):
        stream.note(self, src)
        self._bytes(size)[:] = src._bytes(size)

    def copy_from_host_async(self, mem, size, stream):
        counts["up"] += self._bytes(size).size
        stream.note(self, finish=lambda: ctypes.memmove(self.ptr, mem, size))

    def copy_to_host_async(self, mem, size, stream):
        content, pinned = self._bytes(size).copy(), _pinned[mem]
        counts["down"] += size
        stream.note(self, finish=lambda: np.copyto(pinned[:size], content))

    def _bytes(self, size):
        assert self._offset + size <= len(self.memory.bytes)
        return self.memory.bytes[self._offset : self._offset + size]


class ndarray:
    __array_ufunc__ = __iter__ = None

    def __init__(self, memory, values):
        assert values.flags.c_contiguous and values.ndim and values.size
        self._memory, self._values = memory, values
        self.shape, self.dtype, self.nbytes = values.shape, values.dtype, values.nbytes

    @property
    def data(self):
        offset = self._values.ctypes.data - self._memory.bytes.ctypes.data
        return MemoryPointer(self._memory, offset)

    def __getitem__(self, index):
        assert {*map(type, index if isinstance(index, tuple) else [index])} <= {int, slice}
        return ndarray(self._memory, self._values[index])

    def __len__(self):
        return self.shape[0]

    def __array__(self, *_, **__):
        raise TypeError("Implicit conversion to a NumPy array is not allowed")

    __bool__ = __array__


def empty(shape, dtype):
    memory = _Memory(math.prod(shape) * np.dtype(dtype).itemsize)
    return ndarray(memory, memory.bytes.view(dtype).reshape(shape))


def ascontiguousarray(a):
    return a


_pinned = weakref.WeakValueDictionary()


def _alloc_pinned_memory(size):
    memory = np.full(size, 0xFF, np.uint8)
    _pinned[memory.ctypes.data] = memory
    return memory.data


def _plan_cache():
    return vars(_own).setdefault("plans", {})


def _transform(function):
    def transform(a, *, axes, norm):
        assert a.dtype == np.complex64
        if (a.shape, axes) not in (plans := _plan_cache()):
            plans[a.shape, axes] = empty(a.shape, a.dtype)
        out = empty(a.shape, a.dtype)
        _current("Stream").note(a.data, out.data)
        out._values[...] = function(a._values, axes=axes, norm=norm)
        return out

    return transform


class RawKernel:
    max_dynamic_shared_size_bytes = 48 << 10

    def __init__(self, code, name, options):
        self.code, self.name, self.options = code, name, options

    def __call__(self, grid, block, args, *, shared_mem):
        library, (threads,), grid = _library(self.code), block, (*grid, 1, 1)[:3]
        assert min(grid) > 0 and max(grid[1:]) < 1 << 16 and 0 < threads <= 1024
        assert shared_mem <= self.max_dynamic_shared_size_bytes <= _SHARED
        (signature := library[f"signature_{self.name}"]).restype = ctypes.c_char_p
        kinds = "".join("P" if type(a) in (ndarray, type(None)) else a.dtype.char for a in args)
        assert kinds == signature().decode(), f"{self.name} takes {signature()}, not {kinds}"
        pointers = [a.data for a in args if isinstance(a, ndarray)]
        values = [np.array(a.data.ptr if type(a) is ndarray else a or 0) for a in args]
        addresses = np.array([value.ctypes.data for value in values])
        shape, shared = np.array([*grid, threads, shared_mem], np.int32), _Guarded(shared_mem)
        with _running:
            _current("Stream").note(*pointers)
            counts[self.name] += 1
            run, backwards = library[f"run_{self.name}"], counts[self.name] % 2
            assert run(shape.ctypes, shared.bytes.ctypes, addresses.ctypes, backwards), "a barrier"
        for memory in shared, *(pointer.memory for pointer in pointers):
            memory.check()


@cache
def _library(code):
    exports = "".join(f"\nEXPORT({name})" for name in re.findall(r"\nKERNEL\(.*?\) (\w+)\(", code))
    code = Path(__file__).with_name("host.h").read_text() + code + exports
    path = Path(os.environ["CUPY_CACHE_DIR"], xxhash.xxh3_64_hexdigest(code.encode()) + ".so")
    with open(path.with_suffix(".lock"), "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not path.exists():
            draft = path.with_suffix(f".{os.getpid()}")
            subprocess.run([*_COMPILE.split(), draft], input=code.encode(), check=True)
            draft.rename(path)
    return ctypes.CDLL(str(path))


def get_default_memory_pool():
    limit = int(os.environ.get("CUPY_GPU_MEMORY_LIMIT", 0))
    return SimpleNamespace(used_bytes=_used, get_limit=lambda: limit, free_all_blocks=lambda: None)


fft = SimpleNamespace(
    fftn=_transform(np.fft.fftn),
    ifftn=_transform(np.fft.ifftn),
    config=SimpleNamespace(get_plan_cache=_plan_cache),
)
cuda = SimpleNamespace(
    Device=Device,
    Stream=Stream,
    alloc_pinned_memory=_alloc_pinned_memory,
    compiler=SimpleNamespace(CompileException=subprocess.CalledProcessError),
    runtime=SimpleNamespace(getDeviceCount=_cards, CUDARuntimeError=CUDARuntimeError),
)
