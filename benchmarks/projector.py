"""Time a forward and adjoint pair of `nearhit.Projector`, in turn with the same pair on FINUFFT.

    python -m benchmarks.projector 128 512 1024

The rival is built as `finufft_baseline` is: single precision, half the planes, a plan kept for each
plane, a thread on each core, BLAS along z and along the rows, and an accuracy of only 1e-3.
"""

import math
import os
import time

import numpy as np
import scipy.fft
import typer
from threadpoolctl import threadpool_limits

import nearhit
from benchmarks.finufft_baseline import NufftPlane
from nearhit.arrays.projector import periodic_model
from nearhit.lamino.operators import spectra
from nearhit.lamino.operators.ztransform import z_matrix
from nearhit.parallel import PhasedPool, parallel_map


class Rival:
    def __init__(self, geometry: nearhit.Geometry, size: int) -> None:
        self.g = g = periodic_model(geometry, size)
        cores = sorted(os.sched_getaffinity(0))
        self.pool = PhasedPool(len(cores), "rival", cores)
        kv = spectra.row_frequencies(g)
        self.planes = parallel_map(lambda k: NufftPlane(g, k, 1e-3, 1.25), kv, self.pool)
        across = spectra.column_phases(g).conj() / math.sqrt(g.padded_width)
        self.phases = parallel_map(
            lambda p: np.exp(-1j * p.ky).reshape(len(g.angles), -1) * across, self.planes, self.pool
        )
        self.z = z_matrix(g, g.planes).reshape(-1, g.nz)
        turns = np.outer(np.arange(g.height) - g.height // 2, kv)
        scales = spectra.plane_scales(g)
        self.rows = np.hstack([scales * np.cos(turns), -scales * np.sin(turns)]).astype("f")
        (_, self.real), (_, self.padded) = spectra.overlap(g)
        self.work = np.empty((g.n, 2 * g.planes, g.n), "f")
        self.lines = np.empty((g.planes, len(g.angles), g.padded_width), "F")

    def forward(self, volume: np.ndarray) -> np.ndarray:
        g, work, lines = self.g, self.work, self.lines
        frames = np.zeros((len(g.angles), g.height, g.width), "f")

        def project(p: int) -> None:
            plane = np.empty((g.n, g.n), "F")
            plane.real, plane.imag = work[:, 2 * p], work[:, 2 * p + 1]
            self.planes[p].plan.execute(plane, out=lines[p].ravel())
            lines[p] *= self.phases[p]

        def finish(view: int) -> None:
            rows = scipy.fft.ifft(lines[:, view], norm="ortho")[:, self.padded]
            frames[view, :, self.real] = self.rows @ np.vstack([rows.real, rows.imag])

        parallel_map(lambda y: np.matmul(self.z, volume[:, y], out=work[y]), range(g.n), self.pool)
        parallel_map(project, range(g.planes), self.pool)
        parallel_map(finish, range(len(frames)), self.pool)
        return frames

    def adjoint(self, frames: np.ndarray) -> np.ndarray:
        g, work, lines = self.g, self.work, self.lines
        volume = np.empty((g.nz, g.n, g.n), "f")

        def begin(view: int) -> None:
            rows = np.zeros((g.planes, g.padded_width), "F")
            parts = np.split(self.rows.T @ frames[view, :, self.real], 2)
            rows.real[:, self.padded], rows.imag[:, self.padded] = parts
            lines[:, view] = scipy.fft.fft(rows, norm="ortho", overwrite_x=True)

        def backproject(p: int) -> None:
            plane = self.planes[p].plan.execute_adjoint((lines[p] * self.phases[p].conj()).ravel())
            work[:, 2 * p], work[:, 2 * p + 1] = plane.real, plane.imag

        parallel_map(begin, range(len(frames)), self.pool)
        parallel_map(backproject, range(g.planes), self.pool)
        parallel_map(lambda y: np.matmul(self.z.T, work[y], volume[:, y]), range(g.n), self.pool)
        return volume


def main(sizes: list[int], repeats: int = 3) -> None:
    threadpool_limits(1)
    for size in sizes:
        tilt = math.radians(20)
        rows = math.ceil(size * math.sin(tilt) + size / 4 * math.cos(tilt))
        g = nearhit.Geometry(np.arange(size) * 360 / size, 20, (rows, size), size // 4)
        ours, rival = nearhit.Projector(g), Rival(g, size)
        volume = np.random.default_rng(0).random(ours.volume_shape, np.float32)
        tasks = {"ours": (ours.forward, ours.adjoint), "normal": (ours.normal,)}
        tasks["FINUFFT"] = rival.forward, rival.adjoint
        seconds, results = {name: [] for name in tasks}, {}
        for _ in range(1 + repeats):
            for name, steps in tasks.items():
                result, began = volume, time.perf_counter()
                for step in steps:
                    result = step(result)
                seconds[name].append(time.perf_counter() - began)
                results[name] = result[::4].astype(float)
        apart = np.linalg.norm(results["ours"] - results["FINUFFT"])
        times = [f"{name} {min(s[1:]):.3f}-{max(s[1:]):.3f} s" for name, s in seconds.items()]
        print(f"{size}: {', '.join(times)}; {apart / np.linalg.norm(results['ours']):.0e} apart")


if __name__ == "__main__":
    typer.run(main)
