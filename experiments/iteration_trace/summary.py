"""Where a usual iteration's time goes on each node: `python summary.py TRACE.json...`"""

import json
import sys

import numpy as np

PHASES = "descend", "tv", "halo", "forward", "planes", "cache", "agree", "stage"
FIRST, LAST = 15, 75

print("rank  step", *(f"{name:>7}" for name in PHASES), "| planes  each   cpu | worker other idle")
for path in sorted(sys.argv[1:], key=lambda path: int(path.split("/")[-1][:-5])):
    with open(path) as file:
        events = json.load(file)
    steps = [event for event in events if event[0] == "step"]
    (_, began, used, (before, *_)), (_, ended, now, (after, *_)) = steps[FIRST], steps[LAST]
    inside = [event for event in events if event[0] != "step" and began <= event[1] < ended]
    each = 1000 / (LAST - FIRST)
    seconds = {name: sum(b - a for n, a, b, _ in inside if n == name) for name in PHASES}
    seconds["tv"] -= seconds["halo"]
    planes = np.array([(b - a, cpu) for name, a, b, cpu in inside if name == "plane"])
    ticks = np.subtract(after, before)
    worker, idle = 100 * (now - used) / ticks.sum(), ticks[3:5].sum() / ticks.sum()
    print(
        f"{path.split('/')[-1][:-5]:>4} {each * (ended - began):5.0f}",
        *(f"{each * seconds[name]:7.0f}" for name in PHASES),
        f"| {len(planes) / (LAST - FIRST):6.1f}", *(f"{1000 * t:5.0f}" for t in planes.mean(0)),
        f"| {worker:6.0%} {1 - worker - idle:5.0%} {idle:4.0%}",
    )  # fmt: skip
print(
    "bits", *(step[3][1][0] and "{}/{}".format(*step[3][1][0]) for step in steps[::4] if step[3][1])
)
print("contrast", *(f"{step[3][2][0] or 0:.2f}" for step in steps[1::4] if step[3][2]))
