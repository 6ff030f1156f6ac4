"""How often a volume is doubted: of sound scans, and of scans with phase fringes.

python -m benchmarks.doubted_volumes --sound 400 --fringed 60
"""

import argparse
import json
import random
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import h5py
import numpy as np
from scipy import fft, ndimage

import nearhit
from benchmarks.reuse.samples import PLAIN_SAMPLES, Case, simulator_of
from nearhit.checks.fringes import check_fringes, excess_light
from nearhit.checks.geometry.unexplained import beyond_noise, check_explained
from nearhit.lamino.simulation.phantoms import PHANTOMS

SOUND = {
    "phantom": [*PHANTOMS, *PLAIN_SAMPLES, "grains"],
    "size": [48, 64, 96],
    "tilt": [0, 8, 20, 35],
    "arc": [360, 360, 180],
    "width": [None, None, 0.5, 2],
    "photons": [25, 25, 25, 100, 1000, 30000],
    "density": [1, 1, 3, 0.1, 0.01, 0],
    "blur": [0, 0, 0.7, 1.5],  # of the counts, as behind a scintillator
    "jitter": [0, 0, 0.3],
    "rim": [1, 1, 0.2],  # the beam at the top and the bottom, against the middle
    "flats": [1, 2, 10, 20],
    "normalised": [False, False, True],
    "iterations": [80, 80, 80, 20, 5, 1],
    "tv_weight": [1, 1, 1, 0, 0.5, 3, 30],
    "weighting": [None, None, 0, 1],
    "spread": [0],
    "flat_dose": [1, 1, 1, 0.5, 30],  # of a projection's; a flat may be a mean of many frames
}
FRINGED = SOUND | {
    "photons": [1000, 8000, 30000],
    "density": [0.01, 0.03],
    "blur": [0, 0.5],
    "flats": [10],
    "iterations": [80],
    "tv_weight": [1],
    "weighting": [None],
    "spread": [0.3, 1, 2],  # wavelength times distance, in square pixels
    "flat_dose": [1],
}
DELTA_OVER_BETA = 450


def propagated(attenuation: np.ndarray, spread: float) -> np.ndarray:
    """The transmission after Fresnel propagation."""
    wave = np.exp(-attenuation * (1 + 1j * DELTA_OVER_BETA) / 2)
    down, across = (np.arange(n) / (2 * n) for n in wave.shape)
    chirp = np.exp(-1j * np.pi * spread * (down[:, None] ** 2 + across**2))
    return np.abs(fft.idctn(fft.dctn(wave) * chirp)) ** 2


def solve(case: dict) -> dict:
    shape = {name: case[name] for name in ("phantom", "size", "tilt", "arc", "width", "seed")}
    simulator, rng = simulator_of(Case(**shape)), np.random.default_rng(case["seed"])

    def counted(transmission: np.ndarray, dose: float = 1) -> np.ndarray:
        beam = case["rim"] ** np.linspace(-1, 1, len(transmission))[:, None] ** 2
        counts = rng.poisson(dose * case["photons"] * beam * transmission).astype("f4") / dose
        return ndimage.gaussian_filter(counts, case["blur"])

    clean, frames = [], []
    for view in range(len(simulator.degrees)):
        lines = case["density"] * simulator.line_integrals(view)
        lines = ndimage.shift(lines, rng.normal(0, case["jitter"], 2), order=1, mode="nearest")
        clean.append(propagated(lines, case["spread"]))
        frames.append(counted(clean[-1]))
    flats = [counted(np.ones_like(frames[0]), case["flat_dose"]) for _ in range(case["flats"])]
    seen = np.log(np.clip(frames, 0.5, None) / np.mean(flats, axis=0).clip(0.5))
    noise = seen - np.log(ndimage.gaussian_filter(clean, case["blur"], axes=(1, 2)))
    case = case | {"true_noise": float(np.linalg.norm(noise) / np.linalg.norm(seen))}
    with tempfile.TemporaryDirectory() as folder:
        with h5py.File(scan := Path(folder, "scan.h5"), "w") as file:
            scale = np.mean(flats, axis=0).clip(0.5) if case["normalised"] else 1
            file["exchange/data"], file["exchange/data_white"] = np.array(frames) / scale, flats
            file["exchange/theta"] = simulator.degrees
        try:  # without checks, so that no earlier stop hides a scan
            run = nearhit.reconstruct(
                scan, lamino_angle=case["tilt"], out=Path(folder, "v.h5"), slices=simulator.slices,
                rotation_axis=simulator.axis, rotation_axis_roll=0, no_checks=True, nodes=1,
                normalised="transmission" if case["normalised"] else None,
                **{name: case[name] for name in ("iterations", "tv_weight", "weighting")},
            )  # fmt: skip
        except nearhit.NearhitError as error:
            return case | {"stopped": str(error)}
    doubt = check_explained(run.misfit, run.noise_misfit, case["iterations"], case["tv_weight"])
    light = excess_light((-seen).__getitem__, simulator.angles, simulator.tilt)
    case |= {"light": light, "either": bool(doubt or check_fringes(light))}
    return case | {"misfit": run.misfit, "noise": run.noise_misfit, "doubted": bool(doubt)}


def drawn(choices: dict, seed: int) -> dict:
    choose = random.Random(seed).choice
    return {name: choose(values) for name, values in choices.items()} | {"seed": seed}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sound", type=int, default=400)
    parser.add_argument("--fringed", type=int, default=60)
    parser.add_argument("--seed", type=int, default=0, help="of the first scan")
    parser.add_argument("--json", type=Path, help="write every scan's figures here")
    given, everything = parser.parse_args(), []
    with ProcessPoolExecutor(4) as pool:
        for name, choices in ("sound", SOUND), ("fringed", FRINGED):
            seeds = range(given.seed, given.seed + getattr(given, name))
            found = list(pool.map(solve, [drawn(choices, seed) for seed in seeds]))
            solved = [each for each in found if "stopped" not in each]
            judged = [e for e in solved if check_explained(1, 0, e["iterations"], e["tv_weight"])]
            highest = max((beyond_noise(e["misfit"], e["noise"]) for e in judged), default=0)
            due = sum(bool(check_explained(e["misfit"], e["true_noise"], 80, 1)) for e in judged)
            print(
                f"{name}: {len(solved)} solved, {sum(e['misfit'] > 0.8 for e in solved)} with a "
                f"misfit over 0.8, {sum(e['doubted'] for e in solved)} doubted, and {due} if the "
                f"true noise were known; the highest misfit beyond the noise is {highest:.2f}. "
                f"With the check for fringes, {sum(e['either'] for e in solved)} are doubted; the "
                f"most excess light is {max(e['light'] for e in solved):.2f}",
                flush=True,
            )
            everything += found
    if given.json:
        given.json.write_text(json.dumps(everything))


if __name__ == "__main__":
    main()
