"""Screening whose pass over the frames is made by other processes, as the nodes would make it.

    python experiments/job_ends/screening_on_the_nodes.py SCAN.h5 PROCESSES

Prints whether the mends are the same, and what the command still reads and receives.
"""

import multiprocessing
import sys

from nearhit.checks.screening import screen
from nearhit.parallel import split
from nearhit.scans import frames, open_scan
from nearhit.scans import scan as scans
from nearhit.scans.source import ScanSource

judge, read = screen._Screening._judge, frames.Frames.read
counted, current = {"read": 0, "received": 0}, []


def on_a_node(share):
    screening = current[-1]
    for at in range(share.start, share.stop):
        screening._visit(at, screening._part.projections.read(at, at + 1))
    return screening._sums._figures[share], screening._levels[share]


def judge_the_nodes_figures(self):
    if self._sums:
        current.append(self)
        shares = split(len(self._seen), int(sys.argv[2]))
        with multiprocessing.get_context("fork").Pool(len(shares)) as pool:
            for share, (figures, levels) in zip(shares, pool.map(on_a_node, shares), strict=True):
                self._sums._figures[share], self._levels[share] = figures, levels
                counted["received"] += figures.nbytes + levels.nbytes
        self._seen[:] = self._sums._seen[:] = True
    return judge(self)


def counting(self, start, stop):
    values = read(self, start, stop)
    counted["read"] += values.nbytes
    return values


def mends():
    counted.update(read=0, received=0)
    with open_scan(ScanSource(sys.argv[1])) as scan:
        found = screen.screen(scan).source.mends
    print(", ".join(f"{name} {size / 1e6:.0f} MB" for name, size in counted.items()))
    return found


if __name__ == "__main__":
    scans.LARGE_SCAN, frames.Frames.read = 0, counting
    alone = mends()
    screen._Screening._judge = judge_the_nodes_figures
    print("the same mends:", mends() == alone)
