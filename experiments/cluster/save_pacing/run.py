"""Does a save cost the solve less if it trickles? `python -m experiments.cluster.save_pacing.run`.

One job on imitation machines saves every 16th iteration, in each way in turn. A save's cost is the
time of its 16 iterations beyond 16 times the job's median one.
"""

import os
from pathlib import Path

import numpy as np

from benchmarks.state.on_machines import job_on_machines, options

EVERY = 16

parser = options(__doc__)
parser.set_defaults(iterations=11 * EVERY - 1)
arguments = parser.parse_args()
os.environ |= {"PACING_EVERY": str(EVERY), "PACING_LINK": str(arguments.gbit * 125e6)}
os.environ["PYTHONPATH"] = str(Path(__file__).parent)
from experiments.cluster.save_pacing.sitecustomize import WAYS  # noqa: E402

with job_on_machines(arguments) as job:
    report = job.run("paced", "--save-every", EVERY)
seconds = np.array(report["iteration_seconds"])
usual, staging = np.median(seconds), report["phases"]["stage"] / len(report["saved"])
print(f"an iteration {usual:.3f} s, staging {staging:.3f} s, the job {report['seconds']:.1f} s")
for turn, way in enumerate(WAYS):
    saves = zip(report["saved"][1:], report["save_seconds"][1:], strict=True)
    mine = [(at, took) for at, took in saves if at // EVERY % len(WAYS) == turn]
    costs = (f"{(seconds[at : at + EVERY] - usual).sum():.2f}" for at, _ in mine)
    print(f"{way}: costs", *costs, "s, takes", *(f"{took:.1f}" for _, took in mine), "s")
