"""A 3-D laminography solver of your own: a sparse FISTA, with the cache under `normal`.

python examples/laminography_fista.py [SIZE]
"""

import sys
import time

import numpy as np

import nearhit

N = int(sys.argv[1]) if len(sys.argv) > 1 else 256
ITERATIONS = 120
SPARSITY = 1e-4  # what each step takes from every voxel
DETAIL = 0.1  # the faintest contrast that matters, beside tracks of 1

scan = {"angles": np.arange(N) * 360 / N, "lamino_angle": 30, "detector": (N, N), "slices": N // 8}
A = nearhit.Projector(nearhit.Geometry(**scan))
random = np.random.default_rng(0)


def circuit_board():
    """Tracks in three layers of a round board. It fits the view, as `normal` needs."""
    board = np.zeros(A.volume_shape, np.float32)
    y, x = np.ogrid[:N, :N]
    board[:, np.hypot(y - N / 2, x - N / 2) < 0.45 * N] = 0.2
    for track in range(N // 2):
        z, (y, x) = (1 + track % 3) * N // 32, random.integers(N // 5, 2 * N // 3, 2)
        height, width = random.permutation([3, N // 8])
        board[z - 1 : z + 1, y : y + height, x : x + width] = 1
    return board


def largest_eigenvalue():
    vector = np.ones(A.volume_shape, np.float32)
    for _ in range(10):
        vector = A.normal(vector / np.linalg.norm(vector))
    return float(np.linalg.norm(vector))


def solve(normal):
    started = time.perf_counter()
    volume = ahead = np.zeros(A.volume_shape, np.float32)
    for k in range(ITERATIONS):
        last, volume = volume, np.maximum(ahead - step * normal(ahead) + pull, 0)
        ahead = volume + k / (k + 3) * (volume - last)
    return volume, time.perf_counter() - started


def distance(found, expected):
    return np.linalg.norm(found - expected) / np.linalg.norm(expected)


truth = circuit_board()
frames = A.forward(truth) + random.normal(0, 0.1, A.frames_shape)
step = 0.95 / largest_eigenvalue()
pull = step * A.adjoint(frames) - SPARSITY

exact, exact_seconds = solve(A.normal)
with nearhit.connect(
    None, job="example", geometry=scan, tolerance=0.1, iterations=ITERATIONS
) as cache:
    operator = cache.operator("normal", linear=True, solver="plain-fista", detail=DETAIL)
    volume, seconds = solve(operator.wrap(A.normal))
    hits = cache.stats()["hits_local"]

print(f"{exact_seconds:.2f} s exact, {seconds:.2f} s cached")
print(f"hits {hits} of {ITERATIONS}, drift {distance(volume, exact):.2%}")
print(f"from the truth: {distance(exact, truth):.1%} exact, {distance(volume, truth):.1%} cached")
