"""Time reading, preparing, writing, comparing, reporting and trials, and check their answers.

python -m benchmarks.scan_files [--sizes 512,1104] [--only reading,writing,stripes,trials]

The default sizes are a scan of 155 MB and one ten times larger. Files are in the page cache;
writes are synced. Commands are timed from process start to exit.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import h5py
import hdf5plugin
import numpy as np
import tifffile

from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.simulation.scan_file import write_scan
from nearhit.scans import open_scan
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.prepare.stripes import remove_stripes
from nearhit.scans.source import ScanSource
from nearhit.scans.volumes import staging
from nearhit.scans.volumes import writing as volumes

TILT, AXIS_SHIFT, STRIPE_ROWS = 20.0, 6.5, 32
POOL = ThreadPoolExecutor(len(os.sched_getaffinity(0)))
SECONDS = {}


@contextmanager
def timed(name):
    began = time.perf_counter()
    yield
    SECONDS.setdefault(name, []).append(time.perf_counter() - began)


def command(name, *words):
    with timed(name):
        line = [sys.executable, "-m", "nearhit", *map(str, words)]
        return subprocess.run(line, check=True, stdout=subprocess.PIPE, text=True).stdout


def prepare_all(path, **options):
    """Every prepared projection's sum."""
    with open_scan(ScanSource(str(path), **options)) as scan:
        preparer = Preparer(scan.source, scan.references())

        def sums(batch):
            return preparer.prepare(scan.read_raw(*batch))[0].sum(axis=(1, 2))

        return np.concatenate(list(POOL.map(sums, scan.projections.batches())))


def copy_scan(scan, folder, storage):
    """The same scan as a TIFF folder, or in HDF5 with a chunk for each frame."""
    with h5py.File(scan) as old:
        stacks = {name: old["exchange"][name] for name in ("data", "data_white", "data_dark")}
        if storage is None:
            np.savetxt(folder / "angles.txt", old["exchange/theta"])
            for name, stack in stacks.items():
                for index, frame in enumerate(stack):
                    tifffile.imwrite(folder / f"{name}_{index}.tif", frame)
            return folder
        with h5py.File(folder / "scan.h5", "w") as new:
            new["exchange/theta"] = old["exchange/theta"][()]
            for name, stack in stacks.items():
                chunks = (1, *stack.shape[1:])
                new["exchange"].create_dataset(name, data=stack[()], chunks=chunks, **storage)
        return folder / "scan.h5"


def reading(simulator, scan, folder):
    assert f"{len(simulator.angles)} from" in command("nearhit info", "info", scan)

    def measure(name, path):
        with timed(f"fingerprint, {name}"), open_scan(ScanSource(str(path))) as opened:
            opened.fingerprint()
        with timed(f"read and prepare, {name}"):
            return prepare_all(path)

    expected = measure("plain HDF5", scan)
    assert np.isclose(expected[7], simulator.line_integrals(7).sum(), rtol=0.01)
    with timed("the same, --binning 1"):
        assert np.allclose(4 * prepare_all(scan, binning=1), expected, rtol=0.01)
    for name, storage in [("Bitshuffle", dict(hdf5plugin.Bitshuffle())), ("TIFF", None)]:
        with tempfile.TemporaryDirectory(dir=folder) as copy:
            assert np.array_equal(measure(name, copy_scan(scan, Path(copy), storage)), expected)


def stripes(simulator, scan, folder):
    middle = simulator.height // 2
    with open_scan(ScanSource(str(scan), start_row=middle, end_row=middle + STRIPE_ROWS)) as opened:
        raw = opened.read_raw(0, len(opened.angles))
        clean, _ = Preparer(opened.source, opened.references()).prepare(raw)
    striped = clean + 0.3 * (np.arange(simulator.width) % 37 == 5).astype(np.float32)
    for method in ("fw", "ti", "vo-all"):
        remove_stripes(method, striped[:, :1].copy())  # imports algotom
        block = striped.copy()
        with timed(f"stripes in {STRIPE_ROWS} rows, {method}"):
            list(POOL.map(remove_stripes, [method] * STRIPE_ROWS, np.split(block, STRIPE_ROWS, 1)))
        assert np.linalg.norm(block - clean) < 0.7 * np.linalg.norm(striped - clean)


def writing(simulator, scan, folder):
    n, nz = simulator.width, simulator.slices
    rows = np.random.default_rng(0).random((n, nz, n), np.float32)
    for kind in ("h5", "tiff", "zarr"):
        spec = volumes.VolumeSpec(str(folder / f"volume.{kind}"), kind, (nz, n, n))
        with timed(f"write {kind}, 16 rows a call"):
            staging.check(spec)
            staging.prepare(spec, "run")
            staging.begin(draft := staging.Draft(spec, "run", 1), spec)
            writer, starts = volumes.Writer(draft), range(0, n, 16)
            list(POOL.map(writer.write, [volumes.Block(y, 0, rows[y : y + 16]) for y in starts]))
            writer.commit([*starts, n])
            volumes.finish(draft)
        with volumes.open_volume(spec.path) as volume:
            assert np.array_equal(volume[nz - 1 :][0], rows[:, -1])
    pair = (folder / "volume.zarr", folder / "volume.h5")
    assert json.loads(command("nearhit compare", "compare", *pair, "--json"))["whole"] == 0
    run = {"iterations": 80, "volumes": [str(pair[1])], "hits": ["01" * (n // 6)] * 80}
    run |= {"change": [1 / i for i in range(1, 81)], "iteration_seconds": [1.0] * 80}
    (folder / "run.json").write_text(json.dumps(run))
    command("nearhit report", "report", folder / "run.json")
    assert (folder / "run.html").read_text().count("<img") == 7


def trials(simulator, scan, folder):
    base = ["recon", scan, "--out", folder / "trial.h5", "--reconstruction-type"]
    axes = ["try", "--lamino-angle", TILT]
    tilts = ["try_lamino", "--lamino-angle", TILT + 1, "--rotation-axis", simulator.axis]
    for name, words, truth, error in [
        ("try, 201 axes", axes, simulator.axis, 0.5),
        ("try, 101 axes, --binning 1", [*axes, "--binning", 1], simulator.axis, 1),
        ("try_lamino, 41 tilts", tilts, TILT, 0.25),
    ]:
        suggestion = command(name, *base, *words).split("Sharpest: ")[1].split()[1]
        assert abs(float(suggestion.rstrip(",")) - truth) <= error, suggestion


PARTS = {part.__name__: part for part in (reading, stripes, writing, trials)}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sizes", default="512,1104")
    parser.add_argument("--only", default=",".join(PARTS))
    parser.add_argument("--folder", help="where to put the files; 7 GB at the default sizes")
    arguments = parser.parse_args()
    sizes = [int(size) for size in arguments.sizes.split(",")]
    for size in sizes:
        with tempfile.TemporaryDirectory(dir=arguments.folder) as name:
            simulation = Simulation(size=size, tilt=TILT, axis=size / 2 + AXIS_SHIFT, seed=size)
            simulator, scan = Simulator(simulation), Path(name) / "scan.h5"
            write_scan(simulator, scan)
            for part in arguments.only.split(","):
                PARTS[part](simulator, scan, Path(name))
    print(f"{f'seconds on {len(os.sched_getaffinity(0))} cores':<30}", *(f"{n:>7}" for n in sizes))
    for name, seconds in SECONDS.items():
        print(f"{name:<30}", *(f"{each:7.2f}" for each in seconds))


if __name__ == "__main__":
    main()
