"""`nearhit batch` against a shell loop of `nearhit recon`, on one machine.

    python benchmarks/batch.py FOLDER --scans 20 --size 512 --ways loop batch batch:1

`batch:N` passes `--at-once N`. The scans stay in FOLDER, with the digests of their volumes. The
exit status is 1 if a scan's volume ever differs by a bit.
"""

import argparse
import json
import resource
import shutil
import statistics
import subprocess
import sys
import time
from pathlib import Path

import h5py
import xxhash

from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.simulation.scan_file import write_scan

TILT = 20


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--scans", type=int, default=20)
    parser.add_argument("--samples", type=int, default=4, help="further scans are copies of these")
    parser.add_argument("--size", type=int, default=512, help="detector width")
    parser.add_argument("--ways", nargs="+", default=["loop", "batch"])
    parser.add_argument("--repeats", type=int, default=3)
    return parser.parse_args()


def make_scans(folder, count, samples, size):
    scans = [folder / f"scan-{size}-{number:02d}.h5" for number in range(count)]
    for seed, scan in enumerate(scans):
        if scan.exists():
            continue
        if seed < samples:
            write_scan(Simulator(Simulation(phantom="chip", size=size, tilt=TILT, seed=seed)), scan)
        else:
            shutil.copy(scans[seed % samples], scan)
    return scans


def commands(way, scans, out):
    if way == "loop":
        named = [(scan, out / scan.stem) for scan in scans]
        return [["recon", s, "--out", f"{to}.h5", "--report", f"{to}.json"] for s, to in named]
    at_once = [f"--at-once={number}" for number in way.split(":")[1:]]
    return [["batch", *scans, "--out-dir", out, *at_once]]


def cpu_seconds():
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


def time_way(way, scans, out, size):
    shutil.rmtree(out, ignore_errors=True)
    out.mkdir()
    began, cpu = time.perf_counter(), cpu_seconds()
    for words in commands(way, scans, out):
        line = [sys.executable, "-m", "nearhit", *words, "--lamino-angle", TILT]
        subprocess.run([*map(str, line), f"--slices={size // 4}"], check=True, capture_output=True)
    seconds, cpu = time.perf_counter() - began, cpu_seconds() - cpu
    reports = [json.loads((out / f"{scan.stem}.json").read_text()) for scan in scans]
    phases = {name: [r["phases"].get(name, 0) for r in reports] for name in reports[0]["phases"]}
    print(", ".join(f"{name} {statistics.mean(each):.2f}" for name, each in phases.items()))
    print(f"{way}: {len(scans)} scans in {seconds:.1f} s, with {cpu:.0f} CPU seconds", flush=True)
    return seconds


def check_volumes(scans, out):
    for scan in scans:
        with h5py.File(out / scan.name) as file:
            digest = xxhash.xxh3_64_hexdigest(file["exchange/data"][...])
        if not (first := scan.with_suffix(".digest")).exists():
            first.write_text(digest)
        if first.read_text() != digest:
            sys.exit(f"the volume of {scan} differs from its first")


def main():
    arguments = parse_arguments()
    arguments.folder.mkdir(parents=True, exist_ok=True)
    scans = make_scans(arguments.folder, arguments.scans, arguments.samples, arguments.size)
    times, out = {}, arguments.folder / "volumes"
    for way in arguments.ways * arguments.repeats:
        times.setdefault(way, []).append(time_way(way, scans, out, arguments.size))
        check_volumes(scans, out)
    for way, each in times.items():
        ratio = statistics.median(each) / statistics.median(times[arguments.ways[0]])
        print(f"{way}: {min(each):.1f} to {max(each):.1f} s, {ratio:.2f} of the first way's median")


if __name__ == "__main__":
    main()
