"""Exact, untilted views of an upright cylinder with grains, which is taller than the frame."""

import numpy as np

DENSITY = 0.01


def pillar_views(angles, shifts, rows, contrast, radius=38, columns=96, seed=0):
    """The grains add `contrast` times the cylinder's density."""
    rng = np.random.default_rng(seed)
    u = np.arange(columns) - columns / 2 - shifts[:, :1, None]
    v = np.arange(rows)[:, None] - rows // 2 - shifts[:, 1:, None]
    parts = np.linspace(-0.375, 0.375, 4)
    paths = sum(np.sqrt(np.maximum(radius**2 - (u + part) ** 2, 0)) for part in parts) / 2 + 0 * v
    for _ in range(2 * rows):
        far, turn, size = 30 * np.sqrt(rng.random()), rng.uniform(0, 2 * np.pi), rng.uniform(2, 5)
        across = u - far * np.cos(angles - turn)[:, None, None]
        down = v - rng.uniform(-1, 1) * (rows / 2 + 8)
        paths += 2 * contrast * np.sqrt(np.maximum(size**2 - across**2 - down**2, 0))
    return (DENSITY * paths).astype(np.float32)
