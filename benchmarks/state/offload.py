"""A job whose state is four times `--memory`, beside the same job in memory.

Targets: the node's processes stay within the limit, the volume is the same, and the time is at most
1.5 times as long. The last depends on how many cores share the disk; choose them with `taskset`.

The page cache can't flatter the result: offloaded state is moved by direct I/O or dropped from the
cache after use. To check that, a node's memory is taken as the resident sizes of its processes
(shared pages count in each) plus whatever else the page cache holds of its data folder's files.
The bytes that the workers really read from the disk are printed too.
"""

import ctypes
import os
import statistics
from contextlib import suppress
from pathlib import Path

import psutil
from runs import bench, options

from nearhit.lamino.geometry import make_geometry
from nearhit.recon.needs import Needs, size_text
from nearhit.scans import open_scan
from nearhit.scans.source import ScanSource

CACHESTAT = 451  # Linux 6.5
libc = ctypes.CDLL(None, use_errno=True)


def cached_bytes(path):
    span, counts = (ctypes.c_uint64 * 2)(), (ctypes.c_uint64 * 5)()
    with open(path, "rb") as file:
        if libc.syscall(CACHESTAT, file.fileno(), span, counts, 0):
            raise SystemExit(f"cachestat: {os.strerror(ctypes.get_errno())}")
    return counts[0] * os.sysconf("SC_PAGE_SIZE")


class Meter:
    """The peak memory and disk of any node, sampled from outside."""

    def __init__(self, cluster):
        self._nodes = [(psutil.Process(m.pids.agent), Path(m.data_dir)) for m in cluster.members()]
        self._children = {}
        self._calls = 0
        self.memory = self.disk = 0
        self.read = {}

    def __call__(self):
        self._calls += 1
        for agent, folder in self._nodes:
            with suppress(psutil.Error, OSError):  # something ended while it was looked at
                if self._calls % 50 == 1:
                    self._children[agent] = agent.children(recursive=True)
                if self._calls % 2:
                    self._sample([agent, *self._children[agent]], folder)

    def _sample(self, processes, folder):
        files, memory = list(folder.glob("state/*/*")), 0
        scratch = {}
        for process in processes:
            self.read[process.pid] = process.io_counters().read_bytes
            for link in Path(f"/proc/{process.pid}/fd").iterdir():
                if (target := os.readlink(link)).startswith(str(folder / "scratch")):
                    scratch[target] = link
            memory += process.memory_info().rss
        files += scratch.values()
        self.memory = max(self.memory, memory + self._unmapped(processes, files))
        self.disk = max(self.disk, sum(file.stat().st_size for file in files))

    def _unmapped(self, processes, files):
        """Cached pages, less the huge ones that a process maps and has been charged for."""
        mapped = 0
        for process in processes if files else ():
            for line in Path(f"/proc/{process.pid}/smaps_rollup").read_text().splitlines():
                mapped += int(line.split()[1]) << 10 if line.startswith("FilePmdMapped") else 0
        return max(sum(map(cached_bytes, files)) - mapped, 0)


def main():
    parser = options(__doc__, size=1024, nodes=2, iterations=20)
    parser.add_argument("--ratio", type=float, default=4, help="state over --memory")
    parser.add_argument("--cached", action="store_true")
    arguments = parser.parse_args()
    with bench(arguments) as run:
        with open_scan(ScanSource(str(run.scan))) as scan:
            shape = scan.angles, 20, scan.height, scan.width
        cores = -(-len(os.sched_getaffinity(0)) // arguments.nodes)
        geometry = make_geometry(*shape, slices=arguments.size // 4)
        needs = Needs.of(geometry, arguments.nodes, cores, cached=arguments.cached)
        limit = int(needs.state / arguments.ratio)
        print(f"each node: {cores} cores, state {size_text(needs.state)}, limit {size_text(limit)}")
        seconds = {}
        for name, memory in ("in memory", None), ("offloaded", limit):
            with run.cluster(memory) as cluster:
                meter = Meter(cluster)
                flags = [] if arguments.cached else ["--no-cache"]
                report = run.recon(cluster, name, *flags, watch=meter)
            seconds[name] = report.seconds
            disk = needs.saves_disk * (arguments.nodes > 1)
            disk += needs.scratch_disk(needs.budget(memory or needs.memory, "--memory"))
            print(
                f"{name}: {report.seconds:.1f} s, "
                f"{statistics.median(report.iteration_seconds):.2f} s an iteration, "
                f"{len(report.saved)} saves, {report.hit_rate:.0%} hits, "
                f"read {size_text(sum(meter.read.values()))}\n"
                f"  memory {meter.memory >> 20} MiB (planned {(memory or needs.memory) >> 20}), "
                f"disk {meter.disk >> 20} MiB (planned {disk >> 20})\n  "
                + " ".join(f"{phase} {time:.1f}" for phase, time in report.phases.items())
            )
        limits = [0.01] if arguments.cached else []
        distance = run.distance("offloaded", "in memory", *limits)
    ratio = seconds["offloaded"] / seconds["in memory"]
    print(f"{ratio:.2f}× the time, {meter.memory / limit:.0%} of the limit, off by {distance:.1e}")
    if meter.memory > limit:
        raise SystemExit("OVER THE LIMIT")


if __name__ == "__main__":
    main()
