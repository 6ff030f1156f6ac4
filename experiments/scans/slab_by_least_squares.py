"""Whether each lateral frequency is fitted better by layers beyond a slab than by those within it.

    python -m experiments.scans.slab_by_least_squares FIRST STOP

For the true slices and for half of them, this prints the share of the signal that only the spare
layers explain. It lost: see journal/decisions/geometry/asking-for-the-slab.md.
"""

import math
import sys

import numpy as np

from benchmarks.geometry_checks import make, right_geometry
from nearhit.checks.geometry.agreement import unit
from nearhit.checks.geometry.depth import Focus, _Samples
from nearhit.checks.geometry.spectra import Spectra

DIRECTIONS, RIDGE = 12, 0.01


def ring(focus: Focus, cycles: float, low: float, high: float) -> np.ndarray:
    """The energy that only spare layers explain, and that of the signal, both less the noise's."""
    radius = 2 * np.pi * cycles / focus._moving.width
    lateral = radius * unit(np.pi * (np.arange(DIRECTIONS) + cycles * 0.618 % 1) / DIRECTIONS)
    turned = np.multiply.outer(lateral, focus._turns)
    ku, kv = turned.real, turned.imag / focus._sin
    used = (abs(kv) < 2.2) & (abs(ku) > radius / 4)
    kv, views = kv * used, np.arange(used.shape[1])[None]
    values = focus._read(focus._moving, views, _Samples(0, 0, ku + 1j * kv, used, DIRECTIONS))
    step = 0.8 * np.pi / max(abs(kv).max(), 0.1)

    def fit(spare: float) -> tuple[float, float]:
        """What is left, and its degrees of freedom."""
        z = np.linspace(low - spare, high + spare, math.ceil((high - low + 2 * spare) / step) + 2)
        layers = np.exp(-1j * kv[..., None] * z) * used[..., None]
        back = layers.conj().swapaxes(1, 2)
        ridge = RIDGE * (used.sum(axis=1) + 1)[:, None, None] * step / (z[1] - z[0])
        hat = layers @ np.linalg.solve(back @ layers + ridge * np.eye(len(z)), back)
        left = np.eye(used.shape[1]) * used[..., None] - hat
        return np.sum(abs(left @ values[..., None]) ** 2), np.sum(abs(left) ** 2)

    (thin, thin_count), (thick, count) = fit(0.5), fit(max(6, (high - low) / 2))
    noise = thick / max(count, 1)
    sums = thin - thin_count * noise, np.sum(abs(values) ** 2) - used.sum() * noise
    return focus._weight(cycles) * np.array(sums)


if __name__ == "__main__":
    for seed in range(*map(int, sys.argv[1:])):
        if (scan := make(seed)).tilt:
            frames, tilt = scan.attenuation(), math.radians(scan.tilt)
            moving = Spectra(frames, frames.mean(axis=0))
            pivot = complex(scan.axis, moving.height // 2)
            focus = Focus(moving, None, np.radians(scan.degrees), tilt, 0.0, pivot)
            (whole, z_offset), shares = right_geometry(scan).slab, []
            for nz in whole, whole // 2:
                rows = (z_offset - nz // 2 - 0.5 + np.array([0, nz])) * math.cos(tilt)
                outside, signal = sum(ring(focus, cycles, *rows) for cycles in focus._rings)
                shares.append(f"{outside / (signal or 1):.3f}")
            print(seed, *shares, *scan.kinds)
