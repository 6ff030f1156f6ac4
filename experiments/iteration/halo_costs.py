"""What smaller halos cost in processor time: lossless packing, rounding, and blocks in y and x.

    python -m experiments.iteration.halo_costs

Packing is tried on the middle trial rows of exact solves. Times are one thread's CPU seconds,
scaled to a node of 2048³ on 64: one row of 2048², or 32 such rows. Needs `numcodecs`.

It runs at commit a86eac3, as `experiments/halo_costs.py`.
"""

import time
from functools import partial

import numpy as np
from numcodecs import LZ4, Zstd

from benchmarks.reuse.trials import Case, Trial
from nearhit.lamino.solver import tv
from nearhit.lamino.solver.fista import AFTER, momentum
from nearhit.recon.solve.seam import Seam

SIDE, SLICES = 2048, 256


def cpu(call, repeats=5):
    def once():
        began = time.process_time()
        call()
        return time.process_time() - began

    return min(once() for _ in range(repeats))


def packed(row, last, codec):
    planes = (row.view(np.uint32) ^ last.view(np.uint32)).view(np.uint8).reshape(-1, 4).T
    return [codec.encode(np.ascontiguousarray(plane)) for plane in planes]


def unpacked(parts, last, codec):
    planes = np.stack([np.frombuffer(codec.decode(part), np.uint8) for part in parts], 1)
    return (planes.view(np.uint32).reshape(last.shape) ^ last.view(np.uint32)).view(np.float32)


def lossless(case):
    """Each step's row is taken just after the step, which has the same statistics."""
    trial, rows = Trial(case), []
    solver, at = trial.solver(None), trial.geometry.n // 2
    for step in range(case.iterations):
        solver.step()
        state = (array[at : at + 1] for array in (solver.v, solver.x, solver.dual))
        before = solver.dual[at - 1 : at]
        rows.append(tv.trial_row(*state, before, trial.threshold, momentum(step), True))
    rows, lasts = np.array(rows[1:]), np.array(rows[:-1])
    for codec in LZ4(), Zstd(1):
        parts = packed(rows, lasts, codec)
        assert np.array_equal(unpacked(parts, lasts, codec), rows)
        seconds = cpu(partial(packed, rows, lasts, codec)) + cpu(
            partial(unpacked, parts, lasts, codec)
        )
        share, seconds = sum(map(len, parts)) / rows.nbytes, seconds * SIDE**2 / rows.size
        print(f"{case!s:28} {codec.codec_id:4} {share:.0%} of the bytes, {seconds:.3f} s a row")


def rounding():
    seam, row = Seam(AFTER, SIDE, SIDE), np.random.default_rng(0).random((1, SIDE, SIDE), "f")
    seconds = cpu(lambda: seam.other.take(seam.own.follow(row.copy(), 8), 8)) - cpu(row.copy)
    print(f"rounding to 8 bits, both ends: {seconds:.3f} s a row")


def tv_step(rows, columns):
    """TV on a node's piece, and copying out its faces in x if it has neighbours there."""
    v, x = np.random.default_rng(0).random((2, rows, SLICES, columns), "f")
    dual = np.zeros(tv.dual_shape(*v.shape), tv.DUAL_DTYPE)

    def faces():
        return [a[..., end].copy() for a in (v, x, dual) for end in (0, -1) if columns < SIDE]

    step = partial(tv.prox_step, v, x, dual, None, None, 0.1, 0.9, True)
    seconds = np.array([cpu(step), cpu(faces)]) * SIDE / SLICES
    print(f"{rows} rows of {columns} columns: TV {seconds[0]:.3f} s, faces {seconds[1]:.3f} s")


if __name__ == "__main__":
    for case in Case("chip", 192), Case("tissue", 192), Case("tissue", 128, width=2.5):
        lossless(case)
    rounding()
    tv_step(32, SIDE)
    tv_step(256, 256)
