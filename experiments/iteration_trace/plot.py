"""Draws some iterations of every node: `python plot.py OUT.png FIRST LAST TRACE.json...`"""

import json
import sys

import matplotlib.pyplot as plt

COLOURS = {"descend": "C0", "tv": "C2", "halo": "k", "forward": "C1", "planes": "C7", "agree": "C3"}

out, first, last, *paths = sys.argv[1:]
figure, axes = plt.subplots(figsize=(18, 9), layout="tight")
began = None
for row, path in enumerate(paths):
    with open(path) as file:
        events = json.load(file)
    steps = [event[1] for event in events if event[0] == "step"]
    began, ended = (began, ended) if began else (steps[int(first)], steps[int(last)])  # noqa: F821
    free = [0.0] * 8  # a line for each thread's planes
    for name, start, stop, _ in sorted(events, key=lambda event: event[1]):
        if not began <= start < ended:
            continue
        if name == "plane":
            line = next(n for n, time in enumerate(free) if time <= start)
            free[line] = stop
            axes.barh(row + 0.3 + 0.12 * line, stop - start, 0.1, start - began, color="C4", ec="w")
        elif name in COLOURS:
            axes.barh(row, stop - start, 0.4, start - began, color=COLOURS[name], ec="w")
axes.set(xlabel="seconds; " + ", ".join(f"{n}: {c}" for n, c in COLOURS.items()), ylabel="node")
figure.savefig(out)
