"""Hits, bytes and drift on each family of scans, through the `recon` command.

    python -m benchmarks.reuse.scan_families [FAMILY ...] [--size 512] [--seed 0] [--scans 2]
                                             [--keep FOLDER]

Each seed draws its own sample, tilt and dose. Odd seeds are projected from voxels, and even ones by
tracing rays, as all wide samples are. Each scan is solved exactly, on one machine, where misses are
stacked, and over sockets, where they are streamed. `--keep` keeps the scans and their exact volumes
for the next run. Fails if a scan is off course. The measured tooth needs NEARHIT_TEST_DATA.
"""

import argparse
import os
import sys
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.reuse.jobs import Run, through_recon, tooth_through_recon
from benchmarks.reuse.samples import HIDDEN_SAMPLES, Case
from benchmarks.reuse.trials import on_each_core

WAYS = ("one machine", "between machines")
TOOTH = "tooth"
Draw = Callable[[np.random.Generator], Any]


def _one_of(*values: Any) -> Draw:
    return lambda rng: values[rng.integers(len(values))]


def _between(low: float, high: float) -> Draw:
    """Evenly on a logarithmic scale, to two digits."""
    return lambda rng: float(f"{low * (high / low) ** rng.random():.2g}")


_USUAL = {"tilt": _between(15, 40), "dose": _between(2e3, 1e5)}
_TEXTURED = {"phantom": _one_of("chip", "tissue", "particles")}
_ANY = {"phantom": _one_of("chip", "tissue", "particles", "matrix", "cells", "grains")}
_MARKED = {
    "phantom": _one_of("tissue", "matrix"),
    "contrast": _one_of(0.33, 1.0),
    "markers": _one_of(1, 6, 12, 25),
    "marker_radius": _between(0.01, 0.05),
}
FAMILIES: dict[str, dict[str, Any]] = {
    "textured": _TEXTURED,
    "matrix": {"phantom": "matrix"},
    "regular-chip": {"phantom": "cells"},
    "grains": {"phantom": "grains"},
    "wide-board": {"phantom": "board", "width": _between(1.5, 3)},
    "low-dose": _ANY | {"dose": _between(25, 300)},
    "high-dose": _ANY | {"dose": _between(1e6, 1e7)},
    "faint-plate": _TEXTURED
    | {"contrast": _between(0.03, 0.15), "plate": 1.25, "width": 3, "dose": _between(1e3, 1e6)},
    "scintillator": _ANY | {"blur": _between(0.7, 1.5)},
    "untilted": _ANY | {"tilt": 0},
    "hidden-parts": {
        "phantom": _one_of(*HIDDEN_SAMPLES),
        "contrast": _between(0.003, 0.02),
        "dose": _between(1e6, 3e7),
        "tilt": _one_of(0, 20),
        "blur": 1,
    },
    "markers": _MARKED | {"bright": _between(10, 100)},
    "dense-markers": _MARKED
    | {
        "bright": _one_of(300, 1000, 3000, 10_000),
        "dose": _between(1e4, 1e7),
        "tilt": _one_of(0, 20, 20, 35),
        "arc": _one_of(120, 180, 360, 360),
        "angles": _one_of(32, 0, 0),
        "nonnegative": _one_of(True, True, True, False),
    },
}
"""The fields of each family's `Case`: a value, or a way to draw one."""
_SETTINGS = {"tv": _one_of(1.0, 3.0), "iterations": _one_of(40, 60, 70, 80, 80, 80, 120, 200)}
_LIGHT = _SETTINGS | {"contrast": _between(0.01, 0.2)}
_PLAIN = _SETTINGS | {"contrast": _between(0.002, 0.01), "bright": _between(5, 30)}
FAINT_FAMILIES: dict[str, dict[str, Any]] = {
    "beads": _PLAIN | {"phantom": "beads"},
    "wide-wires": _PLAIN | {"phantom": "wires", "width": _between(1.5, 3)},
    "layers": _SETTINGS | {"phantom": "layers", "contrast": _between(0.0005, 0.003)},
    "halves": _LIGHT | {"phantom": "halves"},
    "pocket": _LIGHT | {"phantom": "pocket"},
    "wide-half": _LIGHT | {"phantom": "halves", "width": 3},
}
"""Those whose features lie far under the noise, in a plain part or in a light one."""


def draw(family: str, size: int, seed: int) -> Case:
    rng = np.random.default_rng([seed, *family.encode()])
    fields = {"angles": 3 * size // 4, "slices": 2 * (3 * size // 32)} | _USUAL
    fields |= (FAMILIES | FAINT_FAMILIES)[family]
    drawn = {name: value(rng) if callable(value) else value for name, value in fields.items()}
    return Case(size=size, seed=seed, voxels=seed % 2 == 1 and "width" not in drawn, **drawn)


def _line(name: str, runs: list[Run]) -> str:
    verdict = "" if all(run.outcome.on_course for run in runs) else "  OFF COURSE"
    lines = [f"    {way:17} {run.outcome}" for way, run in zip(WAYS, runs, strict=True)]
    return "\n".join([name + verdict, *lines]) + f"  bytes {runs[-1].sent:.1%}"


def _row(family: str, scans: list[list[Run]]) -> str:
    outcomes = np.array([[run.outcome for run in runs] for runs in scans])
    hits = [f"{np.median(each):.0%} ({each.min():.0%})" for each in outcomes[..., 0].T]
    sent = [runs[-1].sent for runs in scans]
    _, drift, sample, contrast, _, local = outcomes.max(axis=(0, 1))
    cells = [family, str(len(scans)), *hits, f"{np.median(sent):.1%} ({max(sent):.1%})"]
    cells += [f"{drift:.3%}", f"{sample:.3%}", f"{contrast:.1%}", f"{1e6 * local:.0f}"]
    return "| " + " | ".join(cells) + " |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "families", nargs="*", help=f"of {', '.join([*FAMILIES, *FAINT_FAMILIES, TOOTH])}"
    )
    parser.add_argument("--size", type=int, default=512)
    parser.add_argument("--seed", type=int, default=0, help="of each family's first scan")
    parser.add_argument("--scans", type=int, default=2, help="in each family")
    parser.add_argument("--keep", type=Path)
    parser.add_argument("--at-once", type=int, help="scans; by default one for each core")
    options = parser.parse_args()
    data = os.environ.get("NEARHIT_TEST_DATA")
    known = [*FAMILIES, *FAINT_FAMILIES, *[TOOTH] * bool(data)]
    families = options.families or known
    if unknown := set(families) - set(known):
        parser.error(f"no such family here: {', '.join(unknown)}")
    seeds = range(options.seed, options.seed + options.scans)
    scans = [(f, draw(f, options.size, seed)) for f in families if f != TOOTH for seed in seeds]
    measure = partial(through_recon, ways=WAYS, keep=options.keep)
    found: dict[str, list[list[Run]]] = {}
    results = on_each_core(measure, [case for _, case in scans], options.at_once)
    for (family, case), runs in zip(scans, results, strict=True):
        print(_line(f"{family}: {case}", runs), flush=True)
        found.setdefault(family, []).append(runs)
    if TOOTH in families:
        found[TOOTH] = [tooth_through_recon(Path(data, "tooth.h5"), WAYS)]
    print(
        "| Family | Scans | Hits, stacked: median (least) | Streamed | Bytes: median (most) "
        "| Worst drift | Over the sample | In faint contrast | Local, in millionths |\n"
        + "|---" * 9
        + "|"
    )
    print("\n".join(_row(family, each) for family, each in found.items()))
    runs = [run for each in found.values() for runs in each for run in runs]
    sys.exit(not all(run.outcome.on_course for run in runs))


if __name__ == "__main__":
    main()
