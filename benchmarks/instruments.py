"""What the options for real instruments win back, on wide boards from the ray projector.

    python -m benchmarks.instruments errors FOLDER [SEED [SIZE]]
    python -m benchmarks.instruments jobs FOLDER SIZE [VARIANT...]

The error is the relative L2 distance from the truth in the central half of the field, with each
slice's mean removed. With solder, only the slices below it count.
"""

import subprocess
import sys
import time
from pathlib import Path

import h5py
import numpy as np
from scipy import fft

import nearhit
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.simulation.scan_file import write_scan
from nearhit.scans.volumes.drift import measure_drift

FRINGES = {"attenuation": 0.012, "propagation_distance": 50.0, "delta_beta": 450.0}
PAGANIN = {"retrieve_phase_method": "paganin", "retrieve_phase_delta_beta": 450}
BLUR, GIVEN, ALIGN = {"detector_blur": 1.0}, {"shifts_file": "shifts.txt"}, {"align": True}
METAL, WEIGHTS = {"phantom": "solder", "attenuation": 1.6}, {"ray_weights": "counts"}
BY_HAND = {"normalised": "transmission", "data_path": "by_hand", "angles_path": "exchange/theta"}
SCANS: dict[str, tuple[dict, list[dict]]] = {
    "steady": ({}, [{}, ALIGN]),
    "shaky": ({"jitter": 3.0}, [{"no_checks": True}, GIVEN, ALIGN]),
    "fringes": (FRINGES, [BY_HAND, PAGANIN]),
    "blurred": (BLUR, [{}, BLUR]),
    "solder": (METAL, [{}, WEIGHTS]),
    "shaky, blurred, fringes": (
        {"jitter": 2.0} | BLUR | FRINGES, [BLUR | PAGANIN | each for each in (GIVEN, ALIGN)],
    ),
    "shaky, blurred, solder": (
        {"jitter": 2.0} | BLUR | METAL, [BLUR | WEIGHTS | each for each in (GIVEN, ALIGN)],
    ),
}  # fmt: skip


def error(volume: np.ndarray, truth: np.ndarray) -> float:
    quarter = volume.shape[1] // 4
    middles = (each[:, quarter:-quarter, quarter:-quarter] for each in (volume, truth))
    found, true = (each - each.mean(axis=(1, 2), keepdims=True) for each in middles)
    return float(np.linalg.norm(found - true) / np.linalg.norm(true))


def filter_by_hand(scan: Path, simulation: Simulation) -> None:
    """Paganin's filter as a user would write it, on frames that repeat their edges."""
    with h5py.File(scan, "a") as file:
        dark, flat = (file[f"exchange/data_{name}"][:].mean(0) for name in ("dark", "white"))
        frames = np.float32((file["exchange/data"][:] - dark) / (flat - dark))
        frames = np.pad(frames, ((0, 0), (32, 32), (32, 32)), "edge")
        squares = fft.fftfreq(frames.shape[1])[:, None] ** 2 + fft.fftfreq(frames.shape[2]) ** 2
        damping = np.float32(1 + np.pi * simulation.fresnel_area * simulation.delta_beta * squares)
        file["by_hand"] = fft.ifft2(fft.fft2(frames) / damping).real[:, 32:-32, 32:-32]


def errors(folder: Path, seed: int = 11, size: int = 256) -> None:
    scan, out, slices = folder / "scan.h5", folder / "volume.h5", size // 8 + 2
    board = {"phantom": "board", "size": size, "slices": size * 5 // 32, "seed": seed}
    board |= {"height": size * 7 // 16, "angles": size * 5 // 4, "sample_width": 2.7, "dose": 8000}

    def solve(options: dict) -> tuple[np.ndarray, object]:
        if "shifts_file" in options:
            options = options | {"shifts_file": folder / "shifts.txt"}
        usual = {"lamino_angle": 20, "slices": slices, "out": out, "overwrite": True}
        report = nearhit.reconstruct(scan, beam="steady", **usual, **options)
        with h5py.File(out) as file:
            return file["exchange/data"][:], report

    print("| Scan | Options | Error | Seconds | Hits | Drift | In the sample |")
    for name, (fields, runs) in SCANS.items():
        write_scan(simulator := Simulator(Simulation(**board | fields)), scan)
        np.savetxt(folder / "shifts.txt", simulator.shifts)
        if BY_HAND in runs:
            filter_by_hand(scan, simulator.simulation)
        truth = simulator.truth(nz=slices)
        judged = slice(slices * 9 // 16 if "solder" in name else None)
        for options in runs:
            (volume, run), (exact, _) = solve(options), solve(options | {"no_cache": True})
            drift = measure_drift(volume, exact)
            print(
                f"| {name} | {', '.join(options)} | {error(volume[judged], truth[judged]):.3f} "
                f"| {run.seconds:.1f} | {run.hit_rate:.0%} | {drift.whole:.2%} "
                f"| {drift.sample:.2%} |",
                flush=True,
            )


def jobs(folder: Path, size: int, variants: list[str]) -> None:
    """Seconds from command to volume, three times in turn.

    The corrections are so slight that they leave the hits alone, but take the work of large ones.
    """
    options = {
        "shifts": "--shifts-file shifts.txt",
        "phase": "--retrieve-phase-method paganin --retrieve-phase-delta-beta 1 --energy 25 "
        "--propagation-distance 1 --pixel-size 1.6",
        "blur": "--detector-blur 0.05",
    }
    options = {"plain": ""} | options | {"all": " ".join(options.values())}

    def timed(words: str) -> float:
        began = time.perf_counter()
        command = [sys.executable, "-m", "nearhit", *words.split(), "--overwrite"]
        subprocess.run(command, cwd=folder, check=True, capture_output=True)
        return time.perf_counter() - began

    geometry, views = "--lamino-angle 20 --slices 64", min(size, 1024)
    timed(f"simulate scan.h5 --size {size} --angles {views} {geometry}")
    np.savetxt(folder / "shifts.txt", np.random.default_rng(0).uniform(0.01, 0.02, (views, 2)))
    seconds: dict[str, list[float]] = {name: [] for name in ("plain", *(variants or options))}
    for name in 3 * list(seconds):
        seconds[name].append(timed(f"recon scan.h5 {geometry} --out volume.h5 {options[name]}"))
        print(f"{size} {name}: {seconds[name][-1]:.2f} s", flush=True)
    for name, each in seconds.items():
        print(f"{size} {name}: {np.median(each) / np.median(seconds['plain']) - 1:+.1%}")


if __name__ == "__main__":
    Path(sys.argv[2]).mkdir(exist_ok=True)
    if sys.argv[1] == "jobs":
        jobs(Path(sys.argv[2]), int(sys.argv[3]), sys.argv[4:])
    else:
        errors(Path(sys.argv[2]), *map(int, sys.argv[3:]))
