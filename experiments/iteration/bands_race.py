"""The product against the best that bands could do, as a socket team on a shaped link.

    unshare -rn python -m experiments.iteration.bands_race FOLDER [MB/S FOR EACH NODE ...]

The rival is the product without hits, on a link that is faster by the share of the bytes that
`bands.py` finds bands of 32 planes to save. Its rotations cost nothing, and it keeps its waves.
"""

import subprocess
import sys
from argparse import Namespace
from pathlib import Path
from unittest import mock

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks import socket_team
from benchmarks.reuse.samples import Case
from nearhit.cache.turns import gate

NODES = 4
SHARE_OF_BYTES = 0.75


def seconds(folder, rate, first_lead):
    shape = f"tc qdisc replace dev lo root tbf rate {8 * NODES * rate:.0f}mbit burst 256k limit 4m"
    subprocess.run(shape.split(), check=True)
    options = Namespace(nodes=NODES, iterations=80, fast_links=False, judge=False)
    with mock.patch.object(gate, "FIRST_LEAD", first_lead):
        counts = np.array(next(socket_team.measure(folder, options)))
    return np.ptp(counts[..., 0])


def main():
    links = subprocess.check_output(["ip", "-o", "link"], text=True)
    assert ",UP" not in links, "run it in a new network namespace"
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    threadpool_limits(1)
    case = Case("chip", 512, angles=384, slices=128)
    folder = Path(sys.argv[1]) / str(case).replace(" ", "_")
    socket_team.prepare(case, folder, judge=False)
    for rate in map(float, sys.argv[2:] or (12, 50, 300)):
        product = seconds(folder, rate, gate.FIRST_LEAD)
        bands = seconds(folder, rate / SHARE_OF_BYTES, 1000)
        print(
            f"{rate:g} MB/s: the product {product:.1f} s, bands at best {bands:.1f} s", flush=True
        )


if __name__ == "__main__":
    main()
