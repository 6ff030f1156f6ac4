"""Two scans whose faintest part can't be seen in any one projection.

One is a slab with a textured layer and a plain one. The other is a dense, closed shell with light
contents. Each holds four small, faint features. Both are untilted and 256 pixels wide.

Run `python hidden_parts.py [more options for recon]` with `nearhit` on the path. It takes a few
minutes. It prints each feature's contrast as a share of the true one: in the exact volume, in the
default one, and in the exact volume of a scan without the features, which shows what is chance.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

import h5py
import numpy as np
from scipy.ndimage import gaussian_filter

ROWS, COLUMNS = 84, 256
DEGREES = np.arange(384) * 180 / 384
COS, SIN = np.cos(np.radians(DEGREES))[:, None], np.sin(np.radians(DEGREES))[:, None]
ACROSS, HEIGHTS = np.arange(COLUMNS) - COLUMNS // 2, np.arange(ROWS) - ROWS // 2
FEATURES = [(-30, -33, 12, 1), (-32, 29, 12, -1), (33, -31, 12, 1), (29, 32, 12, 1)]  # x y z sign
RADIUS = 4.0


def add_box(lines: np.ndarray, half_width: float, half_height: float, density: float) -> None:
    """Add the shadow of a square box in the middle."""
    sin, cos = SIN + 1e-9, COS + 1e-9
    middles = np.array([ACROSS * cos / sin, -ACROSS * sin / cos])
    halves = half_width / np.abs([sin, cos])
    chords = np.maximum((middles + halves).min(axis=0) - (middles - halves).max(axis=0), 0)
    lines[:, np.abs(HEIGHTS) < half_height] += density * chords[:, None]


def add_ball(lines: np.ndarray, centre: tuple[float, ...], radius: float, density: float) -> None:
    x, y, z = centre
    rows = np.abs(HEIGHTS - z) < radius
    squares = (ACROSS - x * COS - y * SIN)[:, None] ** 2 + (HEIGHTS[rows, None] - z) ** 2
    lines[:, rows] += 2 * density * np.sqrt(np.maximum(radius**2 - squares, 0))


def body(is_shell: bool) -> np.ndarray:
    """Line integrals `[view, row, column]` of the sample without its faint features."""
    rng, lines = np.random.default_rng(0), np.zeros((len(DEGREES), ROWS, COLUMNS))
    add_box(lines, 72, 37, 1)
    if is_shell:
        add_box(lines, 60, 24, 1 / 300 - 1)
    for _ in range(60 if is_shell else 130):
        centre = (*rng.uniform(-62, 62, 2), -31 if is_shell else rng.uniform(-27, -11))
        add_ball(lines, centre, rng.uniform(3, 6 if is_shell else 8), rng.choice([-0.6, 0.8, 1.5]))
    return lines


def write_scan(path: Path, attenuation: np.ndarray, photons: float) -> None:
    blurred = gaussian_filter(attenuation, (0, 1, 1), mode="nearest")
    noise = np.random.default_rng(1).normal(0, np.sqrt(np.exp(blurred) / photons))
    with h5py.File(path, "w") as file:
        file["exchange/data"] = (1e4 * np.exp(-blurred - noise)).astype(np.float32)
        file["exchange/data_white"] = np.full((2, ROWS, COLUMNS), 1e4, np.float32)
        file["exchange/data_dark"] = np.zeros((2, ROWS, COLUMNS), np.float32)
        file["exchange/theta"] = DEGREES
        file["exchange/theta"].attrs["units"] = "degrees"


def contrasts(scan: Path, *options: str) -> np.ndarray:
    """Reconstruct the scan, and measure each feature's core against its surroundings."""
    out = scan.with_name("volume.h5")
    geometry = f"--lamino-angle 0 --rotation-axis {COLUMNS // 2} --slices {ROWS}".split()
    command = ["nearhit", "recon", str(scan), "--out", str(out), *geometry, *options]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    with h5py.File(out) as file:
        volume = file["exchange/data"][:].astype(float)
    out.unlink()
    zs, ys, xs = np.ix_(HEIGHTS, ACROSS[::-1], ACROSS)
    found = []
    for x, y, z, sign in FEATURES:
        beyond = np.sqrt((xs - x) ** 2 + (ys - y) ** 2 + (zs - z) ** 2) - RADIUS
        core, around = volume[beyond < -0.4], volume[(beyond > 0.8) & (beyond < 2.5)]
        found.append(sign * (core.mean() - around.mean()))
    return np.array(found)


def measure(name: str, density: float, photons: float, options: list[str]) -> None:
    bare = body(name == "shell")
    lines, scale = bare.copy(), 1.5 / bare.max()
    for x, y, z, sign in FEATURES:
        add_ball(lines, (x, y, z), RADIUS, sign * density)
    with tempfile.TemporaryDirectory() as folder:
        scan, true = Path(folder) / "scan.h5", density * scale
        write_scan(scan, lines * scale, photons)
        exact = contrasts(scan, "--no-cache", *options) / true
        cached = contrasts(scan, *options) / true
        write_scan(scan, bare * scale, photons)
        chance = contrasts(scan, "--no-cache", *options) / true
    print(f"{name}: contrast changes by up to {np.abs(cached / exact - 1).max():.1%}")
    for label, values in (("exact", exact), ("default", cached), ("without features", chance)):
        print(f"  {label}: {values.round(3)}")


if __name__ == "__main__":
    measure("slab", 1 / 300, 2.4e7, sys.argv[1:])
    measure("shell", 0.1 / 300, 7e6, sys.argv[1:])
