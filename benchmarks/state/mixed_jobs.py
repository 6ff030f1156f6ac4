"""Eight different jobs at once on a standing cluster, and the time until the last has ended.

    python -m benchmarks.state.mixed_jobs FOLDER whole --cluster URL
    python -m benchmarks.state.mixed_jobs FOLDER killed --cluster URL --against whole

Destroy a machine half way through the second run. Target: 1.2 times the first run's time. The
scans are simulated in FOLDER before the first run's clock starts; `--prepare` does only that.
With `--gbit` and no cluster, it makes both runs on imitation machines, and destroys one itself.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks import imitation
from nearhit.scans.volumes import drift
from nearhit.scans.volumes.reading import open_volume

NEARHIT = [sys.executable, "-m", "nearhit"]
JOBS = [
    # The phantom, its width as a share of `--size`, the share of the nodes, and options.
    ("chip", 1, 1, []),
    ("tissue", 3 / 4, 1, []),
    ("particles", 3 / 4, 1 / 2, []),
    ("chip", 1 / 2, 1, ["--no-cache"]),
    ("tissue", 1 / 2, 1 / 2, ["--tv-weight", 2]),
    ("chip", 3 / 8, 1 / 4, ["--iterations", 160]),
    ("particles", 1, 1, ["--reconstruction-type", "fbp"]),
    ("tissue", 1 / 4, 1 / 4, ["--save-every", 10]),
]


def call(*words):
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True)
    if done.returncode:
        sys.exit(f"{words} failed:\n{done.stdout}{done.stderr}")


def prepare(arguments):
    """Each job's scan with its options."""
    lines = []
    for number, (phantom, share, nodes, options) in enumerate(JOBS):
        size = round(share * arguments.size)
        scan = arguments.folder / f"scan{number}-{size}.h5"
        geometry = ["--lamino-angle", 20, "--slices", size // 4]
        if not scan.exists():
            sample = ["--phantom", phantom, "--size", size, "--seed", number]
            call(*NEARHIT, "simulate", scan, *sample, *geometry)
        lines.append([scan, *geometry, "--nodes", max(round(nodes * arguments.nodes), 2), *options])
    return lines


def run(lines, folder, name, cluster, against=None, prefix=()):
    began = time.monotonic()

    def one(number):
        volume, report = (folder / f"{name}{number}.{suffix}" for suffix in ("h5", "json"))
        outputs = ["--out", volume, "--overwrite", "--report", report]
        call(*prefix, *NEARHIT, "recon", *lines[number], "--cluster", cluster, *outputs)
        return time.monotonic() - began, json.loads(report.read_text())["recoveries"]

    with ThreadPoolExecutor(len(lines)) as pool:
        ends, recoveries = zip(*pool.map(one, range(len(lines))), strict=True)
    (folder / f"{name}.seconds").write_text(str(max(ends)))
    print(f"{name}: the last ended after {max(ends):.1f} s;", *(f"{end:.0f}" for end in ends))
    if against:
        print("recoveries:", *map(len, recoveries), {r["reason"] for rs in recoveries for r in rs})
        for number in range(len(lines)):
            check(folder / f"{name}{number}.h5", folder / f"{against}{number}.h5")
        ratio = max(ends) / float((folder / f"{against}.seconds").read_text())
        print(f"{ratio:.2f}x the time of {against}, and every volume within the limits on drift")
    return max(ends)


def check(path, reference):
    with open_volume(path) as volume, open_volume(reference) as expected:
        found = drift.measure_drift(volume, expected)
    if not (found.whole <= drift.DRIFT_LIMIT and found.sample <= drift.SAMPLE_DRIFT_LIMIT):
        sys.exit(f"WRONG: {path} is {found} away from {reference}")


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("folder", type=Path)
    parser.add_argument("name", nargs="?", default="whole")
    parser.add_argument("--cluster")
    parser.add_argument("--against", help="the name of an undisturbed run")
    parser.add_argument("--nodes", type=int, default=16, help="of the cluster")
    parser.add_argument("--size", type=int, default=1024, help="of the largest job")
    parser.add_argument("--prepare", action="store_true")
    imitation.add_arguments(parser)
    arguments = parser.parse_args()
    if not (arguments.cluster or arguments.gbit or arguments.prepare):
        parser.error("give --cluster, --gbit or --prepare")
    folder = arguments.folder = arguments.folder.resolve()
    folder.mkdir(parents=True, exist_ok=True)
    lines = prepare(arguments)
    if arguments.cluster:
        run(lines, folder, arguments.name, arguments.cluster, arguments.against)
    elif arguments.gbit:
        with (
            tempfile.TemporaryDirectory() as name,
            imitation.cluster(arguments.nodes, arguments, Path(name)) as machines,
        ):
            cluster, prefix = Path(name, "cluster"), machines.on(0)
            seconds = run(lines, folder, "whole", cluster, prefix=prefix)
            threading.Timer(seconds / 2, machines.destroy, [1]).start()
            run(lines, folder, "killed", cluster, "whole", prefix)


if __name__ == "__main__":
    main()
