"""`--iterations auto --tv-weight auto` against the defaults, and against the best weight.

    python -m benchmarks.automatic_settings FOLDER SIZE [SCAN ...]

The error leaves out each slice's mean, which tilted views don't measure. It is given as a multiple
of the least that 80 iterations reach at a weight of 0.5, 1, 2, 4 or 8.
"""

import sys
from pathlib import Path

import numpy as np

import nearhit
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.simulation.scan_file import write_scan
from nearhit.scans.volumes.reading import open_volume

WEIGHTS = [0.5, 1, 2, 4, 8]
PHANTOMS = "chip", "tissue", "particles", "board", "solder"
PAGANIN = {"retrieve_phase_method": "paganin", "retrieve_phase_delta_beta": 100}


def scans(size: int) -> dict[str, tuple[dict, dict]]:
    """How each is simulated, and the options that it needs."""
    plain = {f"{p}-{d}": ({"phantom": p, "dose": d}, {}) for p in PHANTOMS for d in (1000, 10_000)}
    return plain | {
        "wide": ({"sample_width": 2.0}, {"beam": "steady"}),
        "offset": ({"axis": 0.3 * size, "sample_width": 1.2}, {"beam": "steady"}),
        "untilted": ({"phantom": "board", "tilt": 0, "height": size // 8}, {}),
        "half-turn": ({"phantom": "particles", "arc": 180}, {"rotation_axis": size / 2}),
        "phase": ({"phantom": "tissue", "propagation_distance": 50}, PAGANIN),
        "blurred": ({"dose": 2000, "detector_blur": 1}, {}),
        "shaking": ({"phantom": "board", "jitter": 2}, {"align": True}),
    }


def error(path: str, truth: np.ndarray) -> float:
    with open_volume(path) as volume:
        both = volume[:, :, :], truth
    width = 8 * truth.shape[1] // 28  # half the side of a square inside the field of view
    middles = (slice(each.shape[1] // 2 - width, each.shape[1] // 2 + width) for each in both)
    found, true = (each[:, middle, middle] for each, middle in zip(both, middles, strict=True))
    return float(np.sqrt((found - true).var(axis=(1, 2)).sum() / true.var(axis=(1, 2)).sum()))


def main(folder: str, size: str, *names: str) -> None:
    columns, scan, out = int(size), Path(folder, "scan.h5"), Path(folder, "volume.h5")
    print("scan best_weight default | weight iterations auto | seconds: default auto")
    for seed, (name, (recipe, given)) in enumerate(scans(columns).items(), 100):
        if names and name not in names:
            continue
        simulation = Simulation(size=columns, slices=columns // 8, seed=seed, **recipe)
        scan.unlink(missing_ok=True)
        write_scan(simulator := Simulator(simulation), scan)
        truth = simulator.truth()
        given |= {"lamino_angle": simulation.tilt, "slices": simulation.slices, "no_checks": True}
        given |= {"out": out, "overwrite": True}
        sweep = nearhit.reconstruct(scan, tv_weight=WEIGHTS, **given)
        errors = np.array([error(path, truth) for path in sweep.volumes])
        default = nearhit.reconstruct(scan, **given)
        auto = nearhit.reconstruct(scan, iterations="auto", tv_weight="auto", **given)
        print(
            f"{name} {WEIGHTS[errors.argmin()]} {errors[1] / errors.min():.2f} | "
            f"{auto.parameters['tv_weight']} {auto.iterations} "
            f"{error(str(out), truth) / errors.min():.2f} | "
            f"{default.seconds:.1f} {auto.seconds:.1f}",
            flush=True,
        )


if __name__ == "__main__":
    main(*sys.argv[1:])
