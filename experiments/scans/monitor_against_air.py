"""How often a true beam monitor is followed, and a false one ignored, in varied scans.

    python -m experiments.scans.monitor_against_air

A scan is right if every projection's beam is right to 0.02.
See journal/decisions/reading/what-files-declare.md.
"""

import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

import h5py
import numpy as np

from benchmarks import varied_scans
from nearhit.checks.screening.screen import screen
from nearhit.errors import NearhitError
from nearhit.scans import open_scan
from nearhit.scans.source import ScanSource


def cases(count: int) -> dict[str, tuple[np.ndarray, np.ndarray]]:
    """The true beam and the monitor's readings, both over the flats'."""
    time, steady = np.linspace(0, 1, count), np.ones(count)
    flicker = np.random.default_rng(0).normal(1, 0.02, count)
    true = {"-15%": 0.85 * steady, "+5%": 1.05 * steady, "+15%": 1.15 * steady}
    true |= {"decay": 1 - 0.2 * time, "flicker": flicker}
    return {f"true {name}": (beam, beam) for name, beam in true.items()} | {
        f"false {name}": (steady, beam) for name, beam in true.items()
    }


def outcomes(seed: int) -> list[tuple[str, str, str]]:
    scan, found = varied_scans.make(seed), []
    dark, count = scan.darks.mean(), len(scan.data)
    keys = [2] * len(scan.darks) + [1] * len(scan.flats) + [0] * count
    covered = "wide" in scan.kinds or "plate" in scan.kinds
    for name, (beam, readings) in cases(count).items():
        frames = ((scan.data - dark) * beam[:, None, None] + dark).round().astype("u2")
        with tempfile.NamedTemporaryFile(suffix=".nx") as named:
            with h5py.File(named.name, "w") as file:
                detector = file.create_group("entry/instrument/detector")
                detector["data"] = np.concatenate([scan.darks, scan.flats, frames])
                detector["image_key"] = keys
                file["entry/sample/rotation_angle"] = np.r_[np.zeros(20), scan.degrees]
                file["entry/control/data"] = np.r_[np.ones(20), readings]
            with open_scan(ScanSource(named.name)) as opened:
                try:
                    corrections = screen(opened).source.corrections
                    taken = np.array(
                        corrections.beam if corrections and corrections.beam else np.ones(count)
                    )
                    right = len(taken) == count and np.abs(np.log(taken / beam)).max() < 0.02
                    outcome = "right" if right else "wrong"
                except NearhitError:
                    outcome = "stopped"
        found.append((name, "no air" if covered else "air", outcome))
    return found


if __name__ == "__main__":
    with ProcessPoolExecutor(4) as pool:
        counts = Counter(each for found in pool.map(outcomes, range(200)) for each in found)
    for name in cases(2):
        for view in ("air", "no air"):
            cells = [f"{counts[name, view, way]:4} {way}" for way in ("right", "stopped", "wrong")]
            print(f"{name:16}{view:8}", *cells)
