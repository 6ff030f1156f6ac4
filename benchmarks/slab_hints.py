"""How near the truth the slab is that the stop for a missing thickness names.

    python -m benchmarks.slab_hints FIRST_SEED LAST_SEED [WIDTH]

The scans are the tilted ones of `layered_scans`. A hint is good if both faces and the thickness
are within a tenth of the true thickness.
"""

import re
import sys
import tempfile
from collections import Counter
from functools import partial
from pathlib import Path

import nearhit
from benchmarks import layered_scans
from benchmarks.reuse.trials import on_each_core
from benchmarks.varied_scans import VariedScan
from nearhit.lamino.geometry import default_slices

_OUTCOMES = "good", "too thin", "too thick", "none"


def stop_of(path: Path, tilt: float, **options: object) -> str:
    """The error of a job that is given no thickness."""
    try:
        nearhit.reconstruct(path, lamino_angle=tilt, out=path.with_name("v.h5"), nodes=1, **options)
    except nearhit.NearhitError as error:
        return str(error)
    raise AssertionError("the job chose a slab by itself")


def judge(stop: str, scan: VariedScan) -> str:
    if not (named := re.search(r"unbinned slices (\d+) to (\d+)", stop)):
        return "none"
    middle = default_slices(scan.data.shape[1], scan.tilt) // 2
    low, high = int(named[1]) - middle - 0.5, int(named[2]) - middle + 0.5
    spare = scan.depth[0] - low, high - scan.depth[1]
    worst = max([*spare, sum(spare)], key=abs) / (scan.depth[1] - scan.depth[0])
    return "good" if abs(worst) <= 0.1 else "too thick" if worst > 0 else "too thin"


def _try(width: int, seed: int) -> tuple[int, tuple[str, ...], str] | None:
    if not (scan := layered_scans.make(seed, width)).tilt:
        return None
    with tempfile.TemporaryDirectory() as folder:
        scan.write(path := Path(folder, "scan.h5"))
        return seed, scan.kinds, judge(stop_of(path, scan.tilt), scan)


if __name__ == "__main__":
    first, last, width = map(int, [*sys.argv[1:], "192"][:3])
    counts: Counter[tuple[str, str]] = Counter()
    for seed, kinds, outcome in filter(
        None, on_each_core(partial(_try, width), range(first, last))
    ):
        print(seed, *kinds, "->", outcome, flush=True)
        counts.update([(kinds[0], outcome), (kinds[3], outcome)])
    for kind in sorted({kind for kind, _ in counts}):
        print(kind, {outcome: counts[kind, outcome] for outcome in _OUTCOMES})
