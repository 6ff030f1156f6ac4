"""Ways to check the planes, take the gradient step and take TV's step, in fewer passes over memory.

    python experiments/iteration/fused_step.py [SIZE]

Each core has a process with 32 rows. It prints the milliseconds in which all finish. It needs `cc`.
Narrow tiles are separate volumes of 128 columns, with no rims in x, so they show the most that such
tiles could gain. So does leaving out the data term, which a miss would then have to read.

It runs at commit a86eac3, as `experiments/fused_step.py`.
"""

import ctypes
import multiprocessing
import os
import subprocess
import sys
import tempfile
import time

import numpy as np

from nearhit.cache.local.rows import SealedRows, flat_rows
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.operators import rounded
from nearhit.lamino.operators.ztransform import ZTransform
from nearhit.lamino.solver import tv
from nearhit.state.offload.pager import in_memory

ROWS, SETTINGS = 32, (0.01, 0.5, True)
# A line reader (see native.h) that calls Python whenever TV has finished a row.
HOOK = """
struct hook { void *read; long last; void (*call)(long); };
void on_line(struct hook *hook, long y, long z) { if (z == hook->last) hook->call(y); }
"""
NAME = b"nearhit.line_reader"
WAYS = {  # the planes' type, the tiles' width if narrow, and what is fused
    "32 bits, three passes": ("f", 0, ""),
    "32 bits, checked row by row": ("f", 0, "check"),
    "32 bits, all fused in rows": ("f", 0, "check tv"),
    "16 bits, three passes": ("i", 0, ""),
    "16 bits, no data term": ("i", 0, "data"),
    "16 bits, checked row by row": ("i", 0, "check"),
    "16 bits, TV fused in rows": ("i", 0, "tv"),
    "16 bits, all fused in rows": ("i", 0, "check tv"),
    "narrow, three passes": ("i", 128, ""),
    "narrow, TV fused": ("i", 128, "tv"),
    "narrow, all fused": ("i", 128, "check tv"),
}


class Share:
    """One core's rows."""

    def __init__(self, geometry, dtype, width, on_line):
        self.z, self.on_line, rows = ZTransform(geometry), on_line, ROWS * geometry.n // width
        self.v, self.x, self.data = (in_memory((rows, geometry.nz, width), "f") for _ in range(3))
        self.dual = in_memory(tv.dual_shape(*self.v.shape), tv.DUAL_DTYPE)
        self.every, self.work = np.arange(geometry.planes), in_memory(self.z._work, "f")
        padded = in_memory((geometry.planes, rows * 2 * width + 80), "f")
        whole = padded[:, :-80].reshape(-1, rows, 2, width)
        self.planes = rounded.view(whole) if dtype == "i" else whole
        self.data[...] = np.random.default_rng(0).random(self.data.shape[1:], np.float32)
        self.z.forward(self.data, self.every, self.planes)
        self.used = flat_rows(self.planes)
        self.sums = SealedRows(geometry.planes, rows, self.used.shape[2])
        self.sums.seal(self.used, self.every)

    def check(self, rows):
        assert not self.sums.check(self.used[:, rows], self.every, rows).damaged.any()

    def descend(self, rows, fused):
        if "check" in fused:
            self.check(rows)
        v = self.v[rows]
        data = np.broadcast_to(self.data[0, 0], v.shape) if "data" in fused else self.data[rows]
        self.z._native.dft_adjoint(self.z._adjoint, self.work, v, self.planes[:, rows], data, 0.5)

    def step(self, fused):
        count, reader = len(self.v), None
        if "check" not in fused:
            self.check(slice(None))
        for y in range(2 if "tv" in fused else count):
            self.descend(slice(y, y + 1), fused)
        if "tv" in fused:

            @ctypes.CFUNCTYPE(None, ctypes.c_long)
            def call(y):
                if y + 2 < count:
                    self.descend(slice(y + 2, y + 3), fused)

            address = ctypes.cast(call, ctypes.c_void_p).value
            hook = (ctypes.c_void_p * 3)(self.on_line, self.v.shape[1] - 1, address)
            new = ctypes.pythonapi.PyCapsule_New
            new.restype = ctypes.py_object
            reader = new(hook, NAME, None)
        tv._TILE_AREA = 1 << 30 if reader else 16384
        state = self.v, self.x, self.dual
        return tv.prox_step(*state, None, None, *SETTINGS, None, lambda: reader)


def core(rank, geometry, on_line, barrier):
    volumes = {}
    for name, (dtype, narrow, fused) in WAYS.items():
        share, times = Share(geometry, dtype, narrow or geometry.n, on_line), []
        for _ in range(6):
            barrier.wait(600)
            began = time.perf_counter()
            share.step(fused)
            barrier.wait(600)
            times.append(time.perf_counter() - began)
        same = volumes.setdefault((dtype, narrow, "data" in fused), share.x[:, 3].copy())
        assert (share.x[:, 3] == same).all()
        if not rank:
            print(f"{name:29}{1e3 * np.median(times[1:]):7.1f}", flush=True)
        del share


if __name__ == "__main__":
    size, count = int(sys.argv[1]) if sys.argv[1:] else 1024, len(os.sched_getaffinity(0))
    geometry = make_geometry(np.arange(size) * 2 * np.pi / size, 20, size, size, slices=size // 4)
    with tempfile.TemporaryDirectory() as folder:
        line = ["cc", "-O2", "-shared", "-fPIC", "-xc", "-", "-o", f"{folder}/hook.so"]
        subprocess.run(line, input=HOOK, text=True, check=True)
        on_line = ctypes.cast(ctypes.CDLL(f"{folder}/hook.so").on_line, ctypes.c_void_p).value
    fork = multiprocessing.get_context("fork")
    shared = geometry, on_line, fork.Barrier(count)
    cores = [fork.Process(target=core, args=(rank, *shared)) for rank in range(count)]
    for process in cores:
        process.start()
    for process in cores:
        process.join()
