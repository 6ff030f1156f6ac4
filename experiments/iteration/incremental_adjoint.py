"""Updating the adjoint z transform from the missed planes alone, and how misses fall on nodes.

    OPENBLAS_NUM_THREADS=1 python experiments/iteration/incremental_adjoint.py [RUN.json]

Times one core on one node's rows. See `journal/decisions/iteration/deciding-before-data-moves.md`.
"""

import json
import sys
import timeit

import numpy as np
from scipy.linalg.blas import sgemm

from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.operators.ztransform import ZTransform


def compare(n, nz, share):
    geometry = make_geometry(np.linspace(0, 2 * np.pi, n, endpoint=False), 20, n, n, slices=nz)
    z, random, rows = ZTransform(geometry), np.random.default_rng(0), (1 << 23) // (n * nz)
    missed = np.arange(round(share * geometry.planes))
    planes = random.standard_normal((geometry.planes, rows, 2, n), np.float32)
    old = planes[missed].copy()
    data, gradient, volume = np.zeros((3, rows, nz, n), np.float32)
    z.adjoint(planes, gradient)
    planes[missed] += 1
    matrix = np.ascontiguousarray(z.matrix[missed].reshape(-1, nz))
    change = np.empty((len(missed), 2, n), np.float32)

    def incremental():
        for y in range(rows):
            np.subtract(planes[: len(missed), y], old[:, y], change)
            old[:, y] = planes[: len(missed), y]
            sgemm(1, change.reshape(-1, n).T, matrix.T, 1, gradient[y].T, 0, 1, overwrite_c=True)
            np.subtract(volume[y], gradient[y], volume[y])

    def whole():
        z.descend(planes, data, volume, 1.0)

    incremental()
    updated, volume[...] = volume.copy(), 0
    whole()
    assert np.linalg.norm(updated - volume) < 1e-4 * np.linalg.norm(volume)
    best = [
        min(timeit.repeat(way, number=1, repeat=9)) * 1e9 / volume.size
        for way in (whole, incremental)
    ]
    print(
        f"{n}²x{nz}, {share:.0%} missed: all planes {best[0]:.2f}, update {best[1]:.2f} ns a voxel"
    )


def balance(path, nodes=8):
    with open(path) as file:
        missed = np.array([[c == "0" for c in row] for row in json.load(file)["hits"]])
    planes = np.arange(missed.shape[1])
    for name, owners in (
        ("in blocks", planes * nodes // len(planes)),
        ("interleaved", planes % nodes),
    ):
        busiest = np.max([missed[:, owners == node].sum(1) for node in range(nodes)], 0)
        print(f"{name}: the busiest node computes {busiest.mean():.1f} planes an iteration")
    print(f"dealt evenly: {np.ceil(missed.sum(1) / nodes).mean():.1f}")


if __name__ == "__main__":
    for size in ((512, 128), (1024, 256), (2048, 2048)):
        for share in (0.2, 0.35):
            compare(*size, share)
    for path in sys.argv[1:]:
        balance(path)
