"""Three ways with a link that falls to a tenth.

    python -m experiments.cluster.dropping_a_straggler.run

It falls half way through the iterations. The job bears it, or two iterations later drops the node:
by stopping at a save, or by going back to the last one, which the leader chooses if told the rate.
"""

import json
import os
import tempfile
from pathlib import Path

from benchmarks.state.on_machines import job_on_machines, options

MACHINE, NAME = 2, "n002"

arguments = options(__doc__).parse_args()
order = Path(tempfile.mkdtemp(), "order")
os.environ |= {"DROP_ORDER": str(order), "PYTHONPATH": str(Path(__file__).parent)}


def set_rate(machines, share):
    shape = f"root tbf rate {round(1000 * arguments.gbit * share)}mbit burst 256k limit 8m"
    for place, device in ((MACHINE, "eth0"), (None, f"port{MACHINE}")):
        machines.run(place, f"tc qdisc change dev {device} {shape}")


with job_on_machines(arguments) as job:
    job.run("whole", "--iterations", 2)
    whole = job.run("whole")["seconds"]
    for way, rate in (("borne", None), ("stopping", 1e99), ("going back", arguments.gbit * 12.5e6)):
        steps = [arguments.iterations // 2, arguments.iterations // 2 + 2][: 2 if rate else 1]
        actions = [
            lambda: set_rate(job.machines, 0.1),
            lambda rate=rate: order.write_text(json.dumps([NAME, f"node {NAME} was slow", rate])),
        ]

        def watch(_, progress, steps=steps, actions=actions):
            if steps and progress and progress.iteration >= steps[0]:
                steps.pop(0), actions.pop(0)()

        report = job.run("slowed", watch=watch)
        set_rate(job.machines, 1)
        print(
            f"{way}: {report['seconds'] / whole:.2f}x of {whole:.1f} s, {report['recoveries']}, "
            f"off by {job.check('slowed', 'whole'):.2%}",
            flush=True,
        )
