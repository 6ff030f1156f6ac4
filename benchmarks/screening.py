"""How well screening finds faults that are planted in the varied scans, and what it costs.

python -m benchmarks.screening faults [COUNT]
python -m benchmarks.screening compressed [COUNT]    the same, as if large and compressed
python -m benchmarks.screening cost FOLDER      writes scans of 1.2 GB there, one at a time
"""

import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from pathlib import Path

import h5py
import hdf5plugin
import numpy as np

from benchmarks import varied_scans
from nearhit.checks.screening import screen as screening
from nearhit.checks.screening.screen import screen
from nearhit.errors import NearhitError
from nearhit.scans import open_scan
from nearhit.scans.corrections import Corrections
from nearhit.scans.source import ScanSource

_DARK = 100


@dataclass
class Spoilt:
    """A scan in counts above the dark, and what screening should say about it."""

    data: np.ndarray
    flats: np.ndarray
    darks: np.ndarray
    rng: np.random.Generator
    bad: set[tuple[str, int]] = field(default_factory=set)
    beam: np.ndarray | None = None
    flicker: np.ndarray | None = None
    """A beam that may be followed or left alone."""
    stops: bool = False

    def run(self, length: int) -> np.ndarray:
        return self.rng.integers(len(self.data) - length + 1) + np.arange(length)

    def dim(self, frames: np.ndarray, passed: float | np.ndarray) -> None:
        self.data[frames] *= passed
        self.bad |= {("projection", int(index)) for index in frames}


def clean(scan: Spoilt) -> None:
    pass


def flicker(scan: Spoilt) -> None:
    beams = [scan.rng.normal(1, 0.02, len(frames)) for frames in (scan.data, scan.flats)]
    scan.data *= beams[0][:, None, None]
    scan.flats *= beams[1][:, None, None]
    scan.flicker = beams[0] / beams[1].mean()


def no_beam(scan: Spoilt) -> None:
    scan.dim(scan.run(int(scan.rng.integers(1, 12))), 0)


def blocked_twice(scan: Spoilt) -> None:
    scan.dim(np.union1d(scan.run(6), scan.run(6)), 0.01)


def scattered(scan: Spoilt) -> None:
    scan.dim(scan.rng.choice(len(scan.data), len(scan.data) // 10, replace=False), 0.05)


def half_the_beam(scan: Spoilt) -> None:
    scan.dim(scan.run(int(scan.rng.integers(1, 12))), 0.5)


def half_the_frame(scan: Spoilt) -> None:
    width = scan.data.shape[2]
    scan.dim(scan.run(8), np.where(np.arange(width) < width // 2, 0.01, 1))


def rig_sweeps_past(scan: Spoilt) -> None:
    width, frames = scan.data.shape[2], scan.run(12)
    covered = np.minimum(np.arange(1, 13), np.arange(12, 0, -1)) / 4
    scan.dim(frames, np.where(np.arange(width) / width < covered[:, None, None], 0.01, 1))


def flats_among_projections(scan: Spoilt) -> None:
    frames = scan.run(6)
    scan.data[frames] = scan.flats[:6]
    scan.bad |= {("projection", int(index)) for index in frames}


def lit_darks(scan: Spoilt) -> None:
    lit = scan.rng.choice(10, scan.rng.integers(1, 8), replace=False)
    scan.darks[lit] += scan.flats[lit] * scan.rng.choice([0.03, 0.3, 1])
    scan.bad |= {("dark", int(index)) for index in lit}


def unlit_flats(scan: Spoilt) -> None:
    unlit = scan.rng.choice(10, scan.rng.integers(1, 5), replace=False)
    scan.flats[unlit] *= scan.rng.choice([0, 0.01, 0.5, 0.8])
    scan.bad |= {("flat", int(index)) for index in unlit}


def decay_between_flats(scan: Spoilt) -> None:
    end = scan.rng.uniform(0.7, 0.95)
    scan.beam = np.linspace(1, end, len(scan.data))
    scan.data *= scan.beam[:, None, None]
    scan.flats[5:] *= end
    scan.beam /= (1 + end) / 2


def saturated(scan: Spoilt) -> None:
    ceiling = np.quantile(scan.flats, scan.rng.uniform(0.1, 0.9)).round()
    for frames in (scan.data, scan.flats):
        np.minimum(frames, ceiling, out=frames)
    scan.stops = True


FAULTS: list[Callable[[Spoilt], None]] = [
    *(clean, flicker, no_beam, blocked_twice, scattered, half_the_beam, half_the_frame),
    *(rig_sweeps_past, flats_among_projections, lit_darks, unlit_flats, decay_between_flats),
    saturated,
]


def outcome(
    scan: varied_scans.VariedScan, fault: Callable[[Spoilt], None], seed: int, large: bool
) -> str:
    parts = {name: getattr(scan, name) - np.float32(_DARK) for name in ("data", "flats", "darks")}
    spoilt = Spoilt(**parts, rng=np.random.default_rng(seed))
    fault(spoilt)
    with tempfile.NamedTemporaryFile(suffix=".h5") as file:
        counts = {name: np.rint(part + _DARK).astype("u2") for name, part in parts.items()}
        replace(scan, **counts).write(file.name)
        if large:
            with h5py.File(file.name, "a") as stored:
                frames = stored.pop("exchange/data")[()]
                storage = {"chunks": (1, *frames.shape[1:]), **hdf5plugin.Bitshuffle()}
                stored.create_dataset("exchange/data", data=frames, **storage)
        try:
            with open_scan(ScanSource(file.name)) as opened:
                corrections = screen(opened).source.corrections or Corrections()
        except NearhitError:
            return "right" if spoilt.stops else "stopped"
    found = {(frame.kind, frame.index) for frame in corrections.left_out}
    if found - spoilt.bad:
        return "good frames left out"
    wanted = spoilt.flicker if corrections.beam and spoilt.beam is None else spoilt.beam
    wanted = np.ones(1) if wanted is None else wanted
    if (
        spoilt.stops
        or spoilt.bad - found
        or np.abs(np.array(corrections.beam or 1) - wanted).max() > 0.02
    ):
        return "missed"
    return "right"


def faults(count: int, large: bool = False) -> None:
    if large:
        screening.SMALL_SCAN = 0
    results: dict[str, dict[int, str]] = {fault.__name__: {} for fault in FAULTS}
    for seed in range(count):
        scan = varied_scans.make(seed)
        for fault in FAULTS:
            results[fault.__name__][seed] = outcome(scan, fault, seed, large)
    for name, outcomes in results.items():
        wrong = [seed for seed, result in outcomes.items() if result != "right"]
        print(f"{name:25}{dict(Counter(outcomes.values()))} {wrong[:12]}")


def cost(folder: Path) -> None:
    """On the frames of the 1024²×256 job, with one frame lost."""
    rng, shape = np.random.default_rng(0), (1024, 592, 1024)
    noise = rng.normal(0, 1, (8, *shape[1:]))
    whole = {"chunks": (1, *shape[1:])}
    storages = {
        "plain": {},
        "bitshuffle": whole | dict(hdf5plugin.Bitshuffle()),
        "gzip": whole | {"compression": "gzip", "compression_opts": 1},
        "bitshuffle in tiles": {"chunks": (32, 37, 64)} | dict(hdf5plugin.Bitshuffle()),
    }

    def frames(count: int, level: float) -> np.ndarray:
        return np.resize((_DARK + level + level**0.5 * noise).astype("u2"), (count, *shape[1:]))

    for name, storage in storages.items():
        path = folder / "screening.h5"
        with h5py.File(path, "w") as file:
            data = frames(shape[0], 7000)
            data[517] = frames(1, 70)
            for part, values in {
                "": data,
                "_white": frames(20, 1e4),
                "_dark": frames(20, 1),
            }.items():
                own = storage | {"chunks": whole["chunks"]} if storage and part else storage
                file.create_dataset(f"exchange/data{part}", data=values, **own)
            file["exchange/theta"] = np.arange(shape[0]) * 360 / shape[0]
        seconds: dict[bool, list[float]] = {False: [], True: []}
        for screened in (False, True) * 3:
            with open_scan(ScanSource(str(path))) as scan:
                began = time.perf_counter()
                seen = screen(scan) if screened else scan
                if not screened:
                    scan.fingerprint()
                seconds[screened].append(time.perf_counter() - began)
        path.unlink()
        print(
            f"{name:20} fingerprint {min(seconds[False]):.2f} s, screening "
            f"{min(seconds[True]):.2f} s; {(seen.source.corrections or Corrections()).describe()}"
        )


if __name__ == "__main__":
    if sys.argv[1] == "cost":
        cost(Path(sys.argv[2]))
    else:
        faults(
            int(sys.argv[2]) if len(sys.argv) > 2 else varied_scans.COUNT,
            sys.argv[1] == "compressed",
        )
