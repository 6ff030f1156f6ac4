"""Splitting one plane's convolution among several owners, for teams with more nodes than misses.

    python -m experiments.iteration.split_planes

Both designs run here and are checked against the whole convolution. An owner's time is then
reckoned from the native kernel's, which each design is granted to divide perfectly, and its bytes.
"""

import time

import numpy as np
from scipy import fft

from nearhit.cache.local.codes import code_bytes
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.operators.planes import Planes, piece_width

N, BITS = 2048, 4


def whole(plane, gains):
    n = len(plane)
    return fft.ifft2(fft.fft2(plane, gains.shape) * gains)[:n, :n]


def by_transposing(plane, gains, owners):
    """Each transforms some rows, then some columns. Also returns the values that each passes on."""
    n = len(plane)
    rows = [np.hsplit(fft.fft(part, 2 * n), owners) for part in np.vsplit(plane, owners)]
    columns = [
        np.vsplit(fft.ifft(fft.fft(np.vstack(parts), 2 * n, 0) * gain, axis=0)[:n], owners)
        for gain, *parts in zip(np.hsplit(gains, owners), *rows, strict=True)
    ]
    result = [fft.ifft(np.hstack(parts))[:, :n] for parts in zip(*columns, strict=True)]
    return np.vstack(result), sum(part.size for part in rows[0][1:] + columns[0][1:])


def by_frequencies(plane, gains, owners):
    """Each gets the whole plane, and answers in whole for every `owners`-th frequency in x."""
    n, period = len(plane), 2 * len(plane) // owners
    total = np.zeros_like(plane)
    for owner in range(owners):
        turn = np.exp(-1j * np.pi * owner * np.arange(n) / n)
        folded = (plane * turn).reshape(n, -1, period).sum(1)
        part = fft.ifft2(fft.fft2(folded, (2 * n, period)) * gains[:, owner::owners])[:n]
        total += np.tile(part, n // period) / turn / owners
    return total


def native_seconds():
    geometry = make_geometry(np.linspace(0, 2 * np.pi, 200, endpoint=False), 20, N, N, N / 2, 16)
    operator, seconds = Planes(geometry), []
    operator.kernel(0, kernel := np.empty(operator.kernel_shape, np.float32))
    for _ in range(5):
        plane = np.random.default_rng(0).random((geometry.n, 2, geometry.n), np.float32)
        began = time.thread_time()
        operator.apply(kernel, plane, rough=True)
        seconds.append(time.thread_time() - began)
    return min(seconds)


def main():
    rng, n = np.random.default_rng(0), 64
    plane, gains = rng.random((n, n)) + 1j * rng.random((n, n)), rng.random((2 * n, 2 * n))
    codes, seconds = N * code_bytes(piece_width(N), BITS), native_seconds()
    designs = [("one owner", 1, 2 * codes)]
    for owners in 2, 4:
        result, passed = by_transposing(plane, gains, owners)
        assert np.allclose(result, whole(plane, gains))
        assert np.allclose(by_frequencies(plane, gains, owners), whole(plane, gains))
        between = 4 * passed * (N // n) ** 2  # as pairs of 16 bits
        designs += [("transposing", owners, 2 * codes / owners + between)]
        designs += [("frequencies", owners, 2 * codes)]
    print(f"a convolution takes {1e3 * seconds:.0f} ms")
    for name, owners, moved in designs:
        times = (1e3 * (seconds / owners + 8 * moved / gbit / 1e9) for gbit in (2, 10, 25))
        print(
            f"{name}, {owners}: {owners * moved / 1e6:.0f} MB a plane;",
            "{:.0f}, {:.0f} and {:.0f} ms at 2, 10 and 25 Gbit/s".format(*times),
        )


if __name__ == "__main__":
    main()
