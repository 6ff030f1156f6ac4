"""Seconds from the start of a command on 8 cores until its job's leader works, with etcd.

    python experiments/job_ends/commands_link/starting.py PYTHON NODES SCAN...

PYTHON has the nearhit to time. Each job is ended at once, so a scan of any size will do. A file is
timed twice: out of the page cache, and then in it.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from nearhit.cluster.handle import Cluster
from tests.cluster.etcd import running_etcd


def seconds_to_start(nearhit, cluster, scan, out):
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-8:]))
    line = ["recon", scan, "--lamino-angle", "20", "--slices", "32", "--cluster", cluster.spec]
    known, began = set(cluster.registry.keys("progress/")), time.perf_counter()
    with subprocess.Popen(["taskset", "-c", cores, *nearhit, *line, "--out", out]) as command:
        while command.poll() is None:
            time.sleep(0.01)
            for key in set(cluster.registry.keys("progress/")) - known:
                if json.loads(cluster.registry.peek(key))["beat"]:
                    seconds = time.perf_counter() - began
                    command.kill()
                    cancel = ["jobs", "cancel", cluster.spec, key.removeprefix("progress/")]
                    subprocess.run([*nearhit, *cancel], stdout=subprocess.DEVNULL, check=True)
                    return seconds
    sys.exit("the job did not start")


def main(python, nodes, *scans):
    os.environ["NEARHIT_SECRET"], nearhit = "s" * 32, [python, "-m", "nearhit"]
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = Cluster.open(stack.enter_context(running_etcd(folder, 1)).url)
        for name in map(str, range(int(nodes))):
            line = ["node", "--cluster", cluster.spec, "--name", name, "--cores", "1"]
            line += ["--data-dir", folder / name]
            node = subprocess.Popen([*nearhit, *line], stderr=subprocess.DEVNULL)
            stack.callback(stack.enter_context(node).terminate)
        while len(cluster.members()) < int(nodes):
            time.sleep(0.1)
        for scan in scans:
            for cold in (False,) if scan.endswith(".json") else (True, False):
                with open(scan, "rb") as file:
                    if cold:
                        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                time.sleep(2.5)  # for the nodes' next workers to stand by
                seconds = seconds_to_start(nearhit, cluster, scan, tempfile.mktemp(dir=folder))
                print(f"{Path(scan).name}{' from the disk' * cold}: {seconds:.2f} s", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
