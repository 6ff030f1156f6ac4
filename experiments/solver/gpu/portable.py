"""An iteration's operators over an array library, NumPy or CuPy: the way to run them on a GPU.

Each function uses the library of its arguments. The formulas are those of `planes`, `ztransform`
and `tv`, against whose native versions these are tested. Set-up always runs on the CPU.
"""

from types import ModuleType
from typing import Any

import numpy as np

from nearhit.errors import NearhitError

Array = Any
DEVICES = ("cpu", "cuda")


def library(device: str) -> ModuleType:
    """The array library for a device, which is checked to work."""
    if device not in DEVICES:
        raise NearhitError(f"The device must be one of {', '.join(DEVICES)}, not {device!r}.")
    if device == "cpu":
        return np
    try:
        import cupy

        cupy.zeros(1)
    except (ImportError, RuntimeError) as error:
        raise NearhitError(
            "The cuda device needs an NVIDIA GPU, and CuPy for its CUDA version "
            f"(such as `pip install cupy-cuda13x`): {str(error).strip()}"
        ) from error
    return cupy


def convolve(xp: ModuleType, gains: Array, planes: Array) -> None:
    """Convolve `[..., y, 2, x]` planes in place. `gains` are their kernels' unscaled spectra."""
    n, size = planes.shape[-1], gains.shape[-1]
    padded = xp.zeros((*planes.shape[:-3], size, size), xp.complex64)
    corner = padded[..., :n, :n]
    corner.real[...], corner.imag[...] = planes[..., 0, :], planes[..., 1, :]
    spectrum = xp.fft.fft2(padded)
    spectrum *= gains
    corner = xp.fft.ifft2(spectrum, norm="forward")[..., :n, :n]
    planes[..., 0, :], planes[..., 1, :] = corner.real, corner.imag


def z_forward(xp: ModuleType, matrix: Array, rows: Array) -> Array:
    """The planes `[p, y, 2, x]` of `[y, z, x]` rows, for some planes of `ZTransform.matrix`."""
    flat = xp.matmul(matrix.reshape(-1, matrix.shape[2]), rows)
    return flat.reshape(len(rows), len(matrix), 2, -1).swapaxes(0, 1)


def z_adjoint(xp: ModuleType, matrix: Array, planes: Array) -> Array:
    """The transpose of `z_forward`."""
    flat = planes.swapaxes(0, 1).reshape(planes.shape[1], 2 * len(matrix), -1)
    return xp.matmul(matrix.reshape(-1, matrix.shape[2]).T, flat)


def prox_step(
    xp: ModuleType,
    v: Array,
    x: Array,
    dual: Array,
    weight: float,
    momentum: float,
    nonnegative: bool,
) -> None:
    """`tv.prox_step` on a whole volume. The dual is `[axis, y, z, x]`, in floating point."""
    # For each axis, the voxels that have a next neighbour, and those neighbours.
    pairs = [
        ((slice(None),) * axis + (slice(-1),), (slice(None),) * axis + (slice(1, None),))
        for axis in range(3)
    ]

    def primal() -> Array:
        u = dual.sum(axis=0)
        for part, (here, there) in zip(dual, pairs, strict=True):
            u[there] -= part[here]
        u *= weight
        u += v
        return xp.maximum(u, 0, out=u) if nonnegative else u

    if weight:
        u = (primal() - momentum * x) / (12 * weight)
        for part, (here, there) in zip(dual, pairs, strict=True):
            part[here] += u[there] - u[here]
        dual /= xp.maximum(xp.sqrt(dual[0] ** 2 + dual[1] ** 2 + dual[2] ** 2), 1)
    new = primal()
    v[...] = new + momentum * (new - x)
    x[...] = new
