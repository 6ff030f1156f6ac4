"""The problem that the examples solve: a 2-D image from samples of its spectrum along spokes."""

import finufft
import numpy as np
from scipy.sparse.linalg import LinearOperator


def blobs(n: int, seed: int = 0, noise: float = 0.0) -> np.ndarray:
    """A flattened image of overlapping discs."""
    y, x = np.indices((n, n)) / n
    random = np.random.default_rng(seed)
    discs = random.uniform((0.25, 0.25, 0.02), (0.75, 0.75, 0.2), (12, 3))
    image = sum(np.hypot(y - cy, x - cx) < radius for cy, cx, radius in discs)
    return (image + random.normal(0, noise, (n, n))).ravel()


def spokes(n: int, turn: float = 0.0) -> LinearOperator:
    """From a real n by n image to n spokes, as real and imaginary parts. Its norm is below 1."""
    angles = (np.arange(n) + turn) * np.pi / n
    radii = np.linspace(-np.pi, np.pi, 2 * n, endpoint=False)
    ky, kx = np.outer(np.sin(angles), radii).ravel(), np.outer(np.cos(angles), radii).ravel()
    scale = 1 / np.sqrt(2 * n**3)

    def forward(image: np.ndarray) -> np.ndarray:
        samples = finufft.nufft2d2(ky, kx, image.reshape(n, n) + 0j, nthreads=1)
        return scale * samples.view(float)

    def adjoint(samples: np.ndarray) -> np.ndarray:
        values = np.ascontiguousarray(samples).ravel().view(complex)
        return scale * finufft.nufft2d1(ky, kx, values, (n, n), nthreads=1).real.ravel()

    return LinearOperator((2 * len(kx), n * n), forward, adjoint, dtype=float)


def drift(image: np.ndarray, exact: np.ndarray) -> float:
    return float(np.linalg.norm(image - exact) / np.linalg.norm(exact))
