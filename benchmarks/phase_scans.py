"""Ptychographic phase: the error and the time of a job, beside those of the clean line integrals.

    python -m benchmarks.phase_scans FOLDER SIZE [CASE ...]

Each view gets its own offset and ramp, and is wrapped. The error is the relative L2 distance from
the truth in the middle, less each slice's mean.
"""

import math
import sys
import time
from pathlib import Path

import h5py
import numpy as np

import nearhit
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.scans.frames import in_threads

TILT, NOISE, LAG_A_SLICE = 28.9, 0.02, 0.08  # degrees and radians


def sample(size: int, width: float) -> tuple[Simulator, np.ndarray]:
    """A chip of so many detector widths, and its noisy phase lags."""
    slices = 2 * math.ceil(size / 16)
    lag = LAG_A_SLICE * min(slices, 32)  # more would make edges step by over half a turn
    made = Simulator(
        Simulation(
            size=size, slices=slices, tilt=TILT, sample_width=width,
            angles=max(size, 120), attenuation=lag,
        )
    )  # fmt: skip
    lags = np.array(in_threads(made.line_integrals, list(range(len(made.angles)))), np.float32)
    return made, lags + NOISE * np.random.default_rng(0).standard_normal(lags.shape, np.float32)


def with_planes(lags: np.ndarray) -> np.ndarray:
    down, across = (np.linspace(-1, 1, size, dtype="f4") for size in lags.shape[1:])
    offset, rise, slope = np.random.default_rng(1).standard_normal((3, len(lags), 1, 1), "f4")
    return lags + (3 * offset + rise * down[:, None]) + slope * across


def waves(lags: np.ndarray) -> np.ndarray:
    return np.exp(-0.05 * lags - 1j * with_planes(lags)).astype(np.complex64)


def in_ellipse(frames: np.ndarray, outside: float) -> np.ndarray:
    down, across = (np.linspace(-1, 1, size) for size in frames.shape[-2:])
    return np.where(np.hypot(down[:, None], across) < 1, frames, outside).astype(frames.dtype)


def write(path: Path, frames: np.ndarray, degrees: np.ndarray) -> Path:
    with h5py.File(path, "w") as file:
        file["exchange/data"], file["exchange/theta"] = frames, degrees
        file["exchange/theta"].attrs["units"] = "degrees"
    return path


def score(volume: str, truth: np.ndarray) -> tuple[float, float]:
    """The error, and the mean density over the true one."""
    with h5py.File(volume) as file:
        middle = slice(3 * truth.shape[1] // 10, 7 * truth.shape[1] // 10)
        found, true = file["exchange/data"][:, middle, middle], truth[:, middle, middle]
    detail, true_detail = (each - each.mean(axis=(1, 2), keepdims=True) for each in (found, true))
    error = np.linalg.norm(detail - true_detail) / np.linalg.norm(true_detail)
    return float(error), float(found.mean(dtype="f8") / true.mean(dtype="f8"))


CASES = {
    "clean": (lambda lags: lags, {"normalised": "attenuation", "beam": "steady"}),
    "floorless": (
        lambda lags: lags,
        {"normalised": "attenuation", "beam": "steady", "allow_negative": True},
    ),
    "wrapped": (lambda lags: np.angle(waves(lags)), {"phase_sign": "negative"}),
    "masked": (lambda lags: in_ellipse(np.angle(waves(lags)), 0), {"phase_sign": "negative"}),
    "complex": (waves, {"normalised": "complex"}),
}


def main(folder: str, size: str, *cases: str) -> None:
    print("sample frames error density seconds")
    for name, width in {"fits": 0.7, "wide": 2.5}.items():
        made, lags = sample(int(size), width)
        truth, out = made.truth(), str(Path(folder, "phase-volume.h5"))
        for case in cases or CASES:
            spoil, options = CASES[case]
            scan = write(Path(folder, "phase-scan.h5"), spoil(lags), made.degrees)
            options = {"normalised": "phase", "slices": made.slices, "overwrite": True} | options
            began = time.monotonic()
            nearhit.reconstruct(scan, lamino_angle=TILT, out=out, **options)
            seconds = time.monotonic() - began
            print(
                name, case, *(f"{x:.3f}" for x in score(out, truth)), f"{seconds:.1f}", flush=True
            )


if __name__ == "__main__":
    main(*sys.argv[1:])
