"""Where a job's time went, on all of its machines, as tables in Markdown.

    export NEARHIT_TIME_LINE=FOLDER PYTHONPATH=benchmarks/time_line/site      for every node
    python benchmarks/time_line/sample.py FOLDER INTERFACE &                  on every machine
    python -m benchmarks.time_line.summary BEGAN ENDED FOLDER...              afterwards

BEGAN and ENDED are the command's Unix times, and there is one FOLDER from each machine.
`limits.py` measures what the hardware could do.
"""

import sys
from collections import defaultdict
from pathlib import Path

import numpy as np

from benchmarks.time_line.sample import COLUMNS

STAGES = "read", "backproject", "load", "iteration", "misfit", "write"
OWN_WORK = "forward", "descend", "tv"
"""Phases in which a node waits for no other."""


class Machine:
    def __init__(self, folder, began, ended):
        self.name, self.spans = folder, defaultdict(list)
        for file in Path(folder).rglob("spans-*.txt"):
            for line in file.read_text().splitlines():
                start, end, phase = line.split(" ", 2)
                if began <= float(start) <= ended:
                    self.spans[phase].append((float(start) - began, float(end) - began))
        table = np.loadtxt(next(Path(folder).rglob("counters.txt")))
        self._counters = dict(zip(COLUMNS.split(), table.T, strict=True))
        self._counters["time"] -= began

    def grown(self, start, end):
        """By how much each counter grew between these times."""
        times = self._counters["time"]
        return {n: np.ptp(np.interp([start, end], times, c)) for n, c in self._counters.items()}

    def shares(self, start, end):
        """Of the cores' time, and then the rates of its link and disk."""
        grown = self.grown(start, end)
        total = sum(grown[n] for n in ("user", "kernel", "disk_wait", "idle", "stolen")) or 1
        others = grown["user"] + grown["kernel"] - grown["own_user"] - grown["own_kernel"]
        cores = grown["own_user"], grown["own_kernel"], max(others, 0)
        cores += grown["disk_wait"], grown["stolen"], grown["idle"]
        rates = [grown[n] / 1e6 / (end - start) for n in ("sent", "written", "read")]
        return [100 * seconds / total for seconds in cores] + rates

    def iteration_at(self, time):
        """When it reached the last sum of that iteration, and its seconds of own work in it."""
        for start, end in self.spans["iteration"]:
            if start <= time <= end:
                sums = [a for a, _ in self.spans["agree"] if start <= a <= end]
                work = [b - a for n in OWN_WORK for a, b in self.spans[n] if start <= a <= end]
                return max(sums, default=end), sum(work)
        return None

    def in_iterations(self):
        """Each phase's seconds, less those of the phases inside it."""
        first, last = min(self.spans["iteration"])[0], max(self.spans["iteration"])[1]
        spans = [(a, -b, n) for n, all_ in self.spans.items() for a, b in all_ if first <= a < last]
        seconds, open_ = defaultdict(float), []
        for start, negated_end, name in sorted(spans):
            while open_ and open_[-1][0] <= start:
                open_.pop()
            seconds[name] += -negated_end - start
            if open_:
                seconds[open_[-1][1]] -= -negated_end - start
            open_.append((-negated_end, name))
        return seconds


def table(headings, rows):
    lines = [headings.split(" | "), ["---"] * len(rows[0]), *rows]
    cell = lambda value: value if isinstance(value, str) else f"{value:.{1 + (value < 10)}f}"  # noqa: E731
    print(*(f"| {' | '.join(map(cell, line))} |" for line in lines), "", sep="\n")


def stages(machines):
    rows, start = [], 0.0
    firsts = [min(a for spans in m.spans.values() for a, _ in spans) for m in machines]
    ends = {"start and checks": firsts} | {
        stage: [max(b for _, b in m.spans[stage]) for m in machines if m.spans[stage]]
        for stage in STAGES
    }
    for stage, times in sorted(((s, t) for s, t in ends.items() if t), key=lambda x: max(x[1])):
        half, most, last = np.percentile(times, [50, 90, 100])
        shares = np.mean([m.shares(min(start, most - 0.1), most) for m in machines], 0)
        rows.append([stage, half, most, last, *shares])
        start = most
    table(
        "Phase | Half done, s | 90% | Last | Computing, % | Its kernel | Other processes | "
        "Waiting for disk | Stolen | Idle | Sent, MB/s | Written | Read",
        rows,
    )


def iterations(stayed):
    seconds = [m.in_iterations() for m in stayed]
    names = sorted({name for each in seconds for name in each}, key=lambda n: -seconds[0][n])
    rows = [[n, *np.percentile([each[n] for each in seconds], [0, 50, 90, 100])] for n in names]
    table("Seconds in | Least | Median | 90% | Most", rows)
    usual, slowest = np.percentile(
        [b - a for m in stayed for a, b in m.spans["iteration"]], [50, 99]
    )
    print(f"An iteration: median {usual:.2f} s, slowest 1% {slowest:.2f} s\n")


def tails(machines, stayed):
    """Who came last to the last sum of each iteration, and what it was doing."""
    gaps, lateness = np.zeros(2), defaultdict(list)
    for start, end in stayed[0].spans["iteration"]:
        figures = {m: f for m in machines if (f := m.iteration_at((start + end) / 2))}
        arrivals, work = np.array([*figures.values()]).T
        gaps += np.diff(np.percentile(arrivals, [50, 90, 100]))
        last = [*figures][arrivals.argmax()]
        *_, stolen, idle, sent, _, _ = last.shares(start, end)
        lateness[last.name].append([figures[last][1] / np.median(work), stolen, idle, sent])
    print(
        "From half of the machines to 90%: {:.1f} s; from there to the last: {:.1f} s\n".format(
            *gaps
        )
    )
    worst = sorted(lateness, key=lambda name: -len(lateness[name]))[:6]
    rows = [[name, str(len(lateness[name])), *np.mean(lateness[name], 0)] for name in worst]
    table("Machine | Times last | Own work over the median's | Stolen, % | Idle | Sent, MB/s", rows)


if __name__ == "__main__":
    began, ended = map(float, sys.argv[1:3])
    found = [Machine(folder, began, ended) for folder in sys.argv[3:]]
    working = [machine for machine in found if machine.spans["iteration"]]
    grown = [machine.grown(0, ended - began) for machine in working]
    sent, written = (np.mean([each[name] for each in grown]) / 1e9 for name in ("sent", "written"))
    print(f"{ended - began:.1f} s on {len(working)} machines.", end=" ")
    print(f"The mean one sent {sent:.1f} GB, and wrote {written:.1f} GB.\n")
    stayed = [machine for machine in working if machine.spans["write"]]
    stages(stayed)
    iterations(stayed)
    tails(working, stayed)
