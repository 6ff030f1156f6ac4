"""Whether sound scans, given only their tilt, run without losing any part of their sample.

    python -m benchmarks.sound_scans FIRST STOP

Each of `layered_scans` goes through `nearhit.reconstruct` with default settings. The two questions
are answered as a user would: the axis with the true one, and the thickness both with the true one
and with `all`. Any other stop is a fault.

A part's share is how much of its true contrast the volume has, by least squares on all parts. Each
slice's broad shading is taken out first, since the plain part's outweighs a faint layer. The share
is held against that with the true slab and axis and no checks, and a part counts as erased under
half of that. Only for `all` is the limit a fifth, since the whole depth blurs a thin layer at a
face to about half. Parts that noise and TV hide in the true slab too don't count: there the share
must be 0.2, and 5 standard errors. The exit status is 1 after any fault.
"""

import os
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import Queue

import h5py
import numpy as np
from scipy import ndimage

import nearhit
from benchmarks import layered_scans

QUESTIONS = {"rotation_axis": "doesn't show where its rotation", "slices": "show its thickness"}
KEPT, KEPT_BY_ALL, VISIBLE, SURE = 0.5, 0.2, 0.2, 5
_SHADING = 3.0  # pixels: the Gaussian that is subtracted from each slice
_TILE = 8  # pixels, beyond which a volume's errors are taken as independent


def shares(scan: layered_scans.LayeredScan, path: str) -> np.ndarray:
    """Those of each part but the plain one, where all views see it, and their standard errors."""
    with h5py.File(path) as file:
        volume = file["exchange/data"][...]
    nz, n = scan.shapes.shape[1], volume.shape[1]
    volume = volume[len(volume) // 2 - nz // 2 :][:nz]
    y, x = np.mgrid[:n, :n]
    table = np.array([volume, *scan.parts(n, nz)], float)
    seen = np.hypot(y - n // 2, x - n // 2) < 0.3 * min(n, scan.data.shape[2])
    seen &= ndimage.binary_erosion(table[1, 0] >= table[1].max(), iterations=2)

    def blurred(slices: np.ndarray) -> np.ndarray:
        return ndimage.gaussian_filter(slices * seen, _SHADING, axes=(-2, -1))[..., seen]

    table = table[..., seen] - blurred(table) / blurred(np.ones((n, n)))
    volume, *parts = np.delete(table, 1, axis=0).reshape(len(table) - 1, -1)
    solver = np.linalg.pinv(np.transpose(parts), 1e-6)
    found = solver @ volume
    tiles = np.tile((y // _TILE * n + x // _TILE)[seen], nz)
    pulls = [np.bincount(tiles, row * (volume - found @ parts)) for row in solver]
    return np.array([found, np.linalg.norm(pulls, axis=1)])


def run(seed: int) -> tuple[list[str], list[str], list[float]]:
    """The questions that were asked, the faults, and each visible part's share of its best."""
    scan = layered_scans.make(seed)
    truth = {"rotation_axis": scan.axis, "slices": scan.shapes.shape[1]}
    with tempfile.TemporaryDirectory() as folder:
        scan.write(path := f"{folder}/scan.h5")

        def solve(**options) -> np.ndarray:
            out, options = f"{folder}/volume.h5", {"rotation_axis": "auto"} | options
            options["sample_width"] = "unknown"  # only contrasts are compared
            options["beam"] = "steady"
            nearhit.reconstruct(path, lamino_angle=scan.tilt, out=out, overwrite=True, **options)
            return shares(scan, out)

        answers, found = {}, []
        while not found:
            try:
                found = [solve(**answers)]
                found += [solve(**answers | {"slices": "all"})] if "slices" in answers else []
            except nearhit.NearhitError as error:
                asked = [name for name, words in QUESTIONS.items() if words in str(error)]
                if found or not asked or asked[0] in answers:
                    return list(answers), [f"stopped: {error}"], []
                answers[asked[0]] = truth[asked[0]]
        best, error = solve(**truth, rotation_axis_roll=0, no_checks=True)
    visible = best > np.maximum(VISIBLE, SURE * error)
    ratios = np.array(found)[:, 0, visible] / best[visible]
    erased = (ratios[0] < KEPT).any() or (ratios[1:] < KEPT_BY_ALL).any()
    faults = [f"erased: {ratios.round(2).tolist()} of the best"] * bool(erased)
    faults += ["asked for the thickness without a tilt"] * ("slices" in answers and not scan.tilt)
    return (
        list(answers),
        [f"{fault} ({', '.join(scan.kinds)})" for fault in faults],
        ratios.ravel().tolist(),
    )


def _take_a_core(cores: Queue) -> None:
    os.sched_setaffinity(0, [cores.get()])


def main(seeds: range) -> int:
    cores, free = os.sched_getaffinity(0), Queue()
    for core in cores:
        free.put(core)
    counts, ratios = Counter(), []
    with ProcessPoolExecutor(len(cores), initializer=_take_a_core, initargs=(free,)) as pool:
        for seed, (asked, faults, kept) in zip(seeds, pool.map(run, seeds), strict=True):
            for fault in faults:
                print(f"scan {seed} {fault}", flush=True)
            counts.update([f"asked for {name}" for name in asked] + ["faults"] * bool(faults))
            ratios += kept
    print(f"{len(seeds)} scans: {counts['faults']} with a fault; {dict(counts)}")
    least, median = np.quantile(ratios, [0, 0.5])
    print(f"{len(ratios)} parts kept a median {median:.2f} of their best, and at least {least:.2f}")
    print(f"{np.sum(np.less(ratios, 0.5))} kept under half")
    return int(counts["faults"] > 0)


if __name__ == "__main__":
    sys.exit(main(range(*map(int, sys.argv[1:]))))
