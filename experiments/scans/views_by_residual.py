"""Whether the views' residuals after the solve tell a passing fault from a sound sample.

    python -m experiments.scans.views_by_residual FIRST STOP

Each scan is solved as it is, with a faint obstruction in seven views, and with a block of another
gain in one or two. Odd seeds also have dense beads, out to two detector widths from the axis.
"""

import math
import sys
import tempfile
from collections import Counter
from dataclasses import replace

import h5py
import numpy as np
from scipy.ndimage import median_filter

import nearhit
from benchmarks import varied_scans

LEAST_RATIO = 2  # of a view's residual to the median of the views around it
LEAST_SPREADS = 8
OVER_THE_OPPOSITE = 4
LEAST_EXCESS = 0.003  # of the views' size, on average over the scan
HARMFUL = 0.02


def with_beads(scan, rng):
    table, width = scan.shapes, scan.data.shape[2]
    for _ in range(rng.integers(1, 4)):
        place = width * rng.uniform(0.3, 2) * np.exp(2j * np.pi * rng.random())
        centre, radius = [place.real, place.imag, rng.uniform(*scan.depth) / 2], rng.uniform(1.5, 5)
        density = rng.uniform(0.5, 3) / radius
        bead = varied_scans.shapes(varied_scans.Kind.ELLIPSOID, centre, [radius] * 3, density)
        table = np.concatenate([table, bead])
    geometry = scan.degrees, scan.tilt, *scan.data.shape[1:], scan.axis, 0
    lines = varied_scans._project(table, *geometry)
    data, flats, darks = varied_scans.detect(lines, scan.degrees, [], 20_000, rng)
    return replace(scan, data=data, flats=flats, darks=darks)


def spoilt(scan, fault, rng):
    count, height, width = scan.data.shape
    down, across = np.ogrid[:height, :width]
    down, across = down - rng.uniform(0.3, 0.7) * height, across - rng.uniform(0.1, 0.9) * width
    if fault == "obstruction":
        added, views = np.exp(-(down**2 + across**2) / (0.003 * width**2)), 7
    else:
        added, views = (abs(down) < height / 6) & (abs(across) < width / 10), rng.integers(1, 3)
    data, dark, first = scan.data.copy(), scan.darks.mean(axis=0), rng.integers(5, count - 12)
    passed = np.exp(-rng.uniform(0.2, 0.55) * added)
    data[first : first + views] = dark + (data[first : first + views] - dark) * passed
    return replace(scan, data=data)


def solve(scan):
    """The volume, and each view's angle and residual."""
    options = {"slices": 2 * math.ceil(max(map(abs, scan.depth))) + 2} if scan.tilt else {}
    options |= {"lamino_angle": scan.tilt, "rotation_axis": scan.axis, "rotation_axis_roll": 0}
    with tempfile.TemporaryDirectory() as folder:
        scan.write(path := f"{folder}/scan.h5")
        report = nearhit.reconstruct(path, out=f"{folder}/v.h5", no_checks=True, nodes=1, **options)
        with h5py.File(report.volumes[0]) as file:
            return file["exchange/data"][...], np.transpose(report.residuals)


def is_doubted(degrees, residuals, size):
    order = np.argsort(degrees, kind="stable")
    usual = median_filter(residuals[order], max(21, len(order) // 6) | 1, mode="mirror")
    ratios = residuals / (usual := usual[np.argsort(order)])
    apart = abs((degrees[:, None] - degrees) % 360 - 180)
    opposite = np.where(apart.min(axis=1) < 4, ratios[apart.argsort()[:, :3]].max(axis=1), np.inf)
    spread = 1.48 * np.median(abs(ratios - 1))
    odd = ratios > max(LEAST_RATIO, 1 + LEAST_SPREADS * spread)
    odd &= ratios - 1 > OVER_THE_OPPOSITE * (opposite - 1)
    return np.sqrt(residuals[odd] ** 2 - usual[odd] ** 2).sum() > LEAST_EXCESS * size * len(odd)


def main(first, stop):
    total, doubted = Counter(), Counter()
    for seed in range(first, stop):
        scan, rng = varied_scans.make(seed), np.random.default_rng(seed)
        scan = with_beads(scan, rng) if seed % 2 else scan
        size = np.sqrt(np.mean(scan.attenuation() ** 2))
        sound, views = solve(scan)
        found = {"sound": views}
        for fault in "obstruction", "gain":
            volume, views = solve(spoilt(scan, fault, rng))
            is_alike = volume.shape == sound.shape
            harm = np.linalg.norm(volume - sound) / np.linalg.norm(sound) if is_alike else np.inf
            found[f"{fault}, {'harmful' if harm > HARMFUL else 'harmless'}"] = views
        for kind, views in found.items():
            total[kind] += 1
            doubted[kind] += is_doubted(*views, size)
    for kind in sorted(total):
        print(f"{kind}: {doubted[kind]} of {total[kind]} doubted")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
