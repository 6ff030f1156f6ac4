"""One plane's convolution and set-up with FFT libraries and FINUFFT, beside the native code.

    python experiments/solver/plane_libraries.py [SIZE ...]

ducc0, pyfftw and mkl_fft are used if they are installed. Everything runs on one thread.
"""

import sys
import time
from importlib import import_module
from importlib.util import find_spec

import finufft
import numpy as np
import scipy.fft

from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.native import builds
from nearhit.lamino.operators import spectra
from nearhit.lamino.operators.planes import Planes


def report(name, task, expected=None):
    times = []
    for _ in range(7):
        start = time.perf_counter()
        found = task()
        times.append(time.perf_counter() - start)
    line = f"  {name:44}{1e3 * min(times):8.1f} ms"
    if expected is not None:
        line += f"   off by {np.linalg.norm(found - expected) / np.linalg.norm(expected):.0e}"
    print(line, flush=True)


def in_place_transforms():
    """For each library, a function that transforms a view along an axis, unscaled."""

    def like_scipy(module, **options):
        def transform(view, axis, forward):
            function, norm = (module.fft, "backward") if forward else (module.ifft, "forward")
            found = function(view, axis=axis, norm=norm, **(options or {"out": view}))
            if not np.may_share_memory(found, view):
                view[...] = found

        return transform

    yield "numpy.fft", like_scipy(np.fft)
    yield "scipy.fft", like_scipy(scipy.fft, overwrite_x=True)
    if find_spec("mkl_fft"):
        yield "mkl_fft", like_scipy(import_module("mkl_fft"))
    if find_spec("ducc0"):
        c2c = import_module("ducc0").fft.c2c
        yield "ducc0", lambda view, axis, forward: c2c(view, (axis,), forward, out=view)
    if find_spec("pyfftw"):
        plans = {}

        def fftw(view, axis, forward):
            if (axis, forward) not in plans:
                direction = "FFTW_FORWARD" if forward else "FFTW_BACKWARD"
                plans[axis, forward] = import_module("pyfftw").FFTW(view, view, (axis,), direction)
            plans[axis, forward].execute()

        yield "pyfftw, measured plans", fftw


def convolution(plane, kernel, planes):
    n, gains = len(plane), kernel.take(planes.kernel_layout())
    size = len(gains)
    # Rows of a power of two in length would all fall in the same cache sets.
    work = np.empty((size, size + 8), np.complex64)[:, :size]
    expected = plane.copy()
    planes.apply(kernel, expected)
    for name, transform in in_place_transforms():

        def pruned(transform=transform):
            work[n:], work[:n, n:] = 0, 0
            work.real[:n, :n], work.imag[:n, :n] = plane[:, 0], plane[:, 1]
            transform(work[:, :n], 0, True)
            transform(work, 1, True)
            np.multiply(work, gains, out=work)
            transform(work, 1, False)
            transform(work[:, :n], 0, False)
            return np.stack([work.real[:n, :n], work.imag[:n, :n]], axis=1)

        report(f"apply, {name}", pruned, expected)


def set_up(geometry, p, spectrum, expected):
    n, t, ku = geometry.n, np.array(geometry.angles)[:, None], spectra.column_frequencies(geometry)
    offset = spectra.row_frequencies(geometry)[p] * np.sin(geometry.tilt)
    ky, kx = -ku * np.sin(t) - offset * np.cos(t), ku * np.cos(t) - offset * np.sin(t)
    weights = spectra.misfit_weights(geometry) / np.sqrt(len(ku))
    values = (spectrum * weights * np.exp(1j * ky)).astype("F").ravel()
    points = ky.astype("f").ravel(), kx.astype("f").ravel()
    for upsampling in (1.25, 2):
        small, large = (
            finufft.Plan(
                1, (size, size), eps=3e-4, dtype="complex64", nthreads=1, upsampfac=upsampling
            )
            for size in (n, 2 * n)
        )

        def run(plan):
            plan.setpts(*points)
            return plan.execute(values)

        name = f"FINUFFT, upsampled {upsampling}"
        report(
            f"backproject, {name}",
            lambda plan=small: run(plan),
            expected[:, 0] + 1j * expected[:, 1],
        )
        report(f"kernel, {name}", lambda plan=large: scipy.fft.fft2(run(plan), overwrite_x=True))


def compare(n, p=20):
    print(f"{n}², {n} angles")
    plane = np.random.default_rng(0).standard_normal((n, 2, n), np.float32)
    out = np.empty_like(plane)
    widest = builds.widths()[-1]
    for lanes, stretch in [(widest, 0.01), *((lanes, 0) for lanes in builds.widths())]:
        builds.operators = lambda lanes=lanes: builds.build(lanes)
        geometry = make_geometry(np.arange(n) * (2 * np.pi + stretch) / n, 20, n, n, slices=n // 4)
        planes = Planes(geometry)
        kernel, spectrum = np.empty(planes.kernel_shape, np.float32), planes.project(p, plane)
        name = f"native, {lanes} lanes{', no symmetry' * bool(stretch)}"
        report(f"kernel, {name}", lambda: planes.kernel(p, kernel))  # noqa: B023
        report(f"backproject, {name}", lambda: planes.backproject(p, spectrum, out))  # noqa: B023
        report(f"apply, {name}", lambda: planes.apply(kernel, out))  # noqa: B023
    planes.backproject(p, spectrum, out)
    convolution(plane, kernel, planes)
    set_up(geometry, p, spectrum, out)


if __name__ == "__main__":
    for argument in sys.argv[1:] or ["512", "1024"]:
        compare(int(argument))
