"""The adjoint z transform with its gradient step, five ways, in nanoseconds a voxel on one thread.

python experiments/solver/z_transforms.py
"""

import time

import numpy as np
import scipy.fft
from threadpoolctl import threadpool_limits

from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.operators.realdft import RealDft
from nearhit.lamino.operators.spectra import plane_scales
from nearhit.lamino.operators.ztransform import ZTransform
from nearhit.lamino.scratch import scratch


def compare(n, nz):
    geometry = make_geometry([0.0], 20, n, n, slices=nz)
    z, scales, count = ZTransform(geometry), plane_scales(geometry), geometry.planes
    period = round(geometry.period / np.cos(geometry.tilt))
    rows = max(2, 2**23 // (n * nz))
    planes, v, data = scratch("p", (count, rows, 2, n)), *scratch("v", (2, rows, nz, n))
    planes[:], data[:] = np.random.default_rng(0).random((count, 1, 2, n)), 1

    def matrix():
        transposed = z.matrix.reshape(-1, nz).T
        for y in range(rows):
            v[y] -= transposed @ planes[:, y].reshape(-1, n) - data[y]

    def symmetric_matrix():
        half = nz // 2
        cosines, sines = (z.matrix[:, part, : half + 1].T.copy() for part in (0, 1))
        for y in range(rows):
            even, odd = cosines @ planes[:, y, 0], sines @ planes[:, y, 1]
            v[y, : half + 1] -= even + odd
            v[y, :half:-1] -= (even - odd)[1:half]
            v[y] += data[y]

    def scipy_fft():
        factors = (scales / 2 * np.exp(-2j * np.pi * np.arange(count) * (nz // 2) / period))[
            :, None
        ]
        factors[0] *= 2
        for y in range(rows):
            spectrum = (planes[:, y, 0] + 1j * planes[:, y, 1]) * factors.astype("F")
            v[y] -= scipy.fft.irfft(spectrum, period, axis=0, norm="forward")[:nz] - data[y]

    chirp = RealDft(nz, nz // 2, period * (1 + 2e-9), scales)  # a hair off the FFT's length
    ways = {
        "native FFT": lambda: z.descend(planes, data, v, 1),
        "native chirp-z": lambda: chirp.descend(planes, data, v, 1),
        "matrix": matrix,
        "symmetric matrix": symmetric_matrix,
        "scipy.fft": scipy_fft,
    }
    print(f"{n}²x{nz}, {count} planes:", end="")
    expected = None
    for name, way in ways.items():
        times = []
        for _ in range(3):
            v[:] = 0
            start = time.perf_counter()
            way()
            times.append(time.perf_counter() - start)
        expected = v.copy() if expected is None else expected
        assert np.linalg.norm(v - expected) < 1e-4 * np.linalg.norm(expected), name
        print(f"  {name} {1e9 * min(times) / v.size:.1f}", end="", flush=True)
    print()


if __name__ == "__main__":
    threadpool_limits(1)
    for shape in (512, 128), (1024, 256), (2560, 600), (2048, 2048):
        compare(*shape)
