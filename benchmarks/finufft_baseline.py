"""The outside baseline: exact FISTA with TV on FINUFFT, as a capable user would write it.

    python -m benchmarks.finufft_baseline SCAN.h5 --lamino-angle 20 --slices 128 --out VOLUME.h5

One process uses every core. It works in single precision on half the planes, keeps a plan for each
plane, runs planes on separate threads, does the z transform with BLAS and TV with Numba. It borrows
nearhit's reader, geometry, step size, TV scheme and margin fill, so both solve the same problem.
It saves no state. The last line printed is JSON.
"""

import json
import math
import os
import time
from concurrent.futures import Executor, ThreadPoolExecutor
from pathlib import Path
from typing import Annotated

import finufft
import h5py
import numba
import numpy as np
import psutil
import typer
from threadpoolctl import threadpool_limits

from benchmarks.truth import Truth
from nearhit.lamino.geometry import Geometry, make_geometry
from nearhit.lamino.operators import spectra
from nearhit.lamino.operators.lipschitz import lipschitz
from nearhit.lamino.operators.ztransform import z_matrix
from nearhit.lamino.simulation.scan import Simulator
from nearhit.lamino.simulation.scan_file import read_simulation
from nearhit.lamino.solver import margin, survey
from nearhit.lamino.solver.momentum import momentum as momentum_after
from nearhit.scans import open_scan
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.source import ScanSource

compiled = numba.njit(nogil=True, fastmath=True, cache=True, error_model="numpy")
F = np.float32


@compiled
def primal(v, p, weight, floor, u, y):
    """Row y of u = max(v + weight div p, floor). The dual p has a leading zero on each axis."""
    for z in range(v.shape[1]):
        py, qy = p[0, y + 1, z + 1, 1:], p[0, y, z + 1, 1:]
        pz, qz = p[1, y + 1, z + 1, 1:], p[1, y + 1, z, 1:]
        px, qx = p[2, y + 1, z + 1, 1:], p[2, y + 1, z + 1, :-1]
        source, out = v[y, z], u[y, z]
        for x in range(len(out)):
            divergence = py[x] - qy[x] + pz[x] - qz[x] + px[x] - qx[x]
            out[x] = max(source[x] + weight * divergence, floor)


@compiled
def ascend(u, p, step, y):
    """Row y of p = shorten(p + step grad u), with differences that are zero at the far faces."""
    ny, nz, nx = u.shape
    across = np.zeros(nx, F)
    for z in range(nz):
        here, next_y, next_z = u[y, z], u[min(y + 1, ny - 1), z], u[y, min(z + 1, nz - 1)]
        py, pz, px = p[0, y + 1, z + 1, 1:], p[1, y + 1, z + 1, 1:], p[2, y + 1, z + 1, 1:]
        right = here[1:]
        for x in range(nx - 1):
            across[x] = right[x] - here[x]
        for x in range(nx):
            a = py[x] + step * (next_y[x] - here[x])
            b = pz[x] + step * (next_z[x] - here[x])
            c = px[x] + step * across[x]
            scale = F(1) / np.sqrt(max(a * a + b * b + c * c, F(1)))
            py[x], pz[x], px[x] = a * scale, b * scale, c * scale


@compiled
def finish(v, p, weight, floor, u, old, momentum, y):
    """Row y of the new volume in u, and of the extrapolated one in v."""
    primal(v, p, weight, floor, u, y)
    new, before, ahead = u[y].ravel(), old[y].ravel(), v[y].ravel()
    for i in range(len(new)):
        ahead[i] = new[i] + momentum * (new[i] - before[i])


class NufftPlane:
    """One plane's operator as a FINUFFT plan."""

    def __init__(self, g: Geometry, kv: float, eps: float, oversampling: float) -> None:
        angles, ku = np.array(g.angles, F)[:, None], spectra.column_frequencies(g).astype(F)
        offset = F(kv * math.sin(g.tilt))
        self.ky = -(ku * np.sin(angles) + offset * np.cos(angles)).ravel()
        self.kx = (ku * np.cos(angles) - offset * np.sin(angles)).ravel()
        self.weights = (spectra.misfit_weights(g) / g.padded_width).astype(F)
        self.options = {"eps": eps, "nthreads": 1, "upsampfac": oversampling}
        self.plan = finufft.Plan(2, (g.n, g.n), dtype="complex64", **self.options)
        self.plan.setpts(self.ky, self.kx)

    def backproject(self, spectrum: np.ndarray) -> np.ndarray:
        values = (spectrum * (self.weights * math.sqrt(len(self.weights)))).ravel()
        return self.plan.execute_adjoint(values * (np.cos(self.ky) + 1j * np.sin(self.ky)))

    def normal(self, plane: np.ndarray) -> np.ndarray:
        values = self.plan.execute(plane)
        values.reshape(-1, len(self.weights))[:] *= self.weights
        return self.plan.execute_adjoint(values, out=plane)


class ToeplitzPlane(NufftPlane):
    """The same normal operator as one convolution on SciPy's FFT: a stronger baseline."""

    def __init__(self, g: Geometry, kv: float, eps: float, oversampling: float) -> None:
        import scipy.fft

        super().__init__(g, kv, eps, oversampling)
        self.fft, self.size = scipy.fft, scipy.fft.next_fast_len(2 * g.n)
        weights = np.tile(self.weights, len(g.angles)).astype(np.complex64)
        shape, options = (self.size, self.size), self.options | {"eps": eps / 2}
        spread = finufft.nufft2d1(self.ky, self.kx, weights, shape, modeord=1, **options)
        self.kernel = scipy.fft.fft2(spread, overwrite_x=True).real.copy()

    def normal(self, plane: np.ndarray) -> np.ndarray:
        fft, n = self.fft, len(plane)
        work = fft.fft(fft.fft(plane, self.size, axis=0), self.size, axis=1)
        work *= self.kernel
        return fft.ifft(fft.ifft(work, axis=1, overwrite_x=True)[:, :n], axis=0)[:n]


class Baseline:
    def __init__(self, g: Geometry, data: np.ndarray, plane: type, pool: Executor, **options):
        self.g, self.pool, self.step_size = g, pool, 1 / lipschitz(g)
        self.matrix = z_matrix(g, g.planes).reshape(-1, g.nz)
        self.work = np.empty((g.n, 2 * g.planes, g.n), F)
        self.x, self.v, self.u, self.data_term = (np.zeros((g.n, g.nz, g.n), F) for _ in range(4))
        self.dual = np.zeros((3, g.n + 1, g.nz + 1, g.n + 1), F)
        frequencies = spectra.row_frequencies(g)
        self.planes = list(pool.map(lambda kv: plane(g, kv, **options), frequencies))
        self.back = np.ascontiguousarray(self.matrix.T * F(self.step_size))
        self.each_plane(lambda p: self.planes[p].backproject(data[p]))
        self.each_row(lambda y: np.matmul(self.back, self.work[y], out=self.data_term[y]))

    def each_row(self, function) -> None:
        blocks = np.array_split(np.arange(self.g.n), 2 * self.pool._max_workers)
        list(self.pool.map(lambda rows: [function(y) for y in rows.tolist()], blocks))

    def each_plane(self, function) -> None:
        def store(p: int) -> None:
            result = function(p)
            self.work[:, 2 * p], self.work[:, 2 * p + 1] = result.real, result.imag

        list(self.pool.map(store, range(self.g.planes)))

    def step(self, iteration: int, threshold: float, floor: float) -> None:
        v, u, p, weight, floor = self.v, self.u, self.dual, F(threshold), F(floor)
        momentum = F(momentum_after(iteration))

        def normal(index: int) -> np.ndarray:
            plane = np.empty((self.g.n, self.g.n), np.complex64)
            plane.real, plane.imag = self.work[:, 2 * index], self.work[:, 2 * index + 1]
            return self.planes[index].normal(plane)

        def descend(y: int) -> None:
            v[y] += self.data_term[y]
            v[y] -= np.matmul(self.back, self.work[y], out=u[y])
            primal(v, p, weight, floor, u, y)
            u[y] -= momentum * self.x[y]

        self.each_row(lambda y: np.matmul(self.matrix, v[y], out=self.work[y]))
        self.each_plane(normal)
        self.each_row(descend)
        if threshold:
            self.each_row(lambda y: ascend(u, p, F(1 / (12 * threshold)), y))
        self.each_row(lambda y: finish(v, p, weight, floor, u, self.x, momentum, y))
        self.x, self.u = u, self.x


def load(scan: Path, tilt: float, axis, slices, weighting: float, pool: Executor):
    """The geometry, the survey and the spectra of a scan."""
    source = ScanSource(str(scan))
    with open_scan(source) as file:
        angles, preparer = file.angles, Preparer(source, file.references())
        frames = np.empty((len(angles), file.height, file.width), F)
        batches = [slice(a, min(a + 4, len(angles))) for a in range(0, len(angles), 4)]

        def read(batch: slice) -> None:
            frames[batch] = preparer.prepare(file.read_raw(batch.start, batch.stop))[0]

        list(pool.map(read, batches))
    few = slice(None, None, max(len(angles) // survey.SURVEY_FRAMES, 1))
    found = survey.survey(frames[few], tilt)
    g = make_geometry(angles, tilt, *frames.shape[1:], axis, slices, weighting, found.grid)
    coarse = margin.solve_coarse(g, frames, pool=pool) if g.wide else None
    data = np.empty((g.planes, len(angles), g.padded_width), np.complex64)

    def transform(b: slice) -> None:
        padded = margin.fill(g, coarse, frames[b], b) if coarse else spectra.pad(g, frames[b])
        spectra.to_spectra(g, padded, data[:, b])

    list(pool.map(transform, batches))
    return g, found, data


def main(
    scan: Path,
    lamino_angle: Annotated[float, typer.Option()],
    out: Annotated[Path, typer.Option()],
    rotation_axis: float | None = None,
    slices: int | None = None,
    iterations: int = 80,
    weighting: float = survey.DEFAULT_WEIGHTING,
    tv_weight: float = survey.DEFAULT_TV_WEIGHT,
    allow_negative: bool = False,
    eps: Annotated[float, typer.Option(help="FINUFFT's accuracy.")] = 1e-3,
    oversampling: Annotated[float, typer.Option(help="FINUFFT's upsampfac.")] = 1.25,
    toeplitz: Annotated[bool, typer.Option(help="Convolve instead of a NUFFT pair.")] = False,
    target: Annotated[
        Path | None,
        typer.Option(help="Stop once as close to the simulated truth as this volume is."),
    ] = None,
) -> None:
    """Reconstruct SCAN. `seconds` runs from process start and leaves out judging the errors."""
    started = psutil.Process().create_time() - psutil.boot_time()
    threadpool_limits(1)
    pool = ThreadPoolExecutor(len(os.sched_getaffinity(0)))
    judging, report = time.monotonic(), {}
    if target:
        simulator = Simulator(read_simulation(scan))
        truth = Truth(simulator, pool)
        with h5py.File(target) as file:
            goal = truth.errors(file["/exchange/data"][()].swapaxes(0, 1))
    judging = time.monotonic() - judging

    g, found, data = load(scan, lamino_angle, rotation_axis, slices, weighting, pool)
    plane = ToeplitzPlane if toeplitz else NufftPlane
    solver = Baseline(g, data, plane, pool, eps=eps, oversampling=oversampling)
    del data
    threshold = survey.tv_threshold(g, found, 1 / solver.step_size, tv_weight)
    solving = 0.0
    for iteration in range(iterations):
        before = time.monotonic()
        solver.step(iteration, threshold, -1e30 if allow_negative else 0)
        after = time.monotonic()
        solving += after - before
        if target:
            errors = truth.errors(solver.x)
            judging += time.monotonic() - after
            report = {"reached": errors.matches(goal), "errors": errors._asdict()}
            report["target_errors"] = goal._asdict()
            if report["reached"]:
                break
    volume = solver.x[g.crop, :, g.crop].swapaxes(0, 1)
    with h5py.File(out, "w") as file:
        dataset = file.create_dataset("/exchange/data", volume.shape, F)
        for z, image in enumerate(volume):
            dataset[z] = image
    seconds = time.clock_gettime(time.CLOCK_BOOTTIME) - started - judging
    print(
        json.dumps({"seconds": seconds, "solving": solving, "iterations": iteration + 1} | report)
    )


if __name__ == "__main__":
    typer.run(main)
