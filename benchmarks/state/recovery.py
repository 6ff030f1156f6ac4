"""What the loss of a machine costs: `python -m benchmarks.state.recovery [--silently]`.

The machine loses its processes and its disk at each share of the undisturbed job's time. Targets:
1.3 times that time at worst, with one recovery that names it; a silent one costs 6 s more at most.
"Iterating after" runs to the end of the next iteration, as the progress shows it every 0.2 s.

With `--workers N`, a worker is killed N times instead, to show a survivor's memory. Half of the
nodes are then spares.
"""

import re
import sys

import psutil

from benchmarks.state.on_machines import job_on_machines, options
from nearhit.jobs.team import Team
from nearhit.state.ledger import Ledger


class Loss:
    def __init__(self, job, machine, at):
        self._job, self._machine, self._at = job, machine, at
        self._struck = self._epoch = None
        self.reached, self.elected, self.iterating = 0, float("nan"), float("nan")

    def __call__(self, seconds, progress):
        if self._struck is None and seconds >= self._at and progress:
            self._struck, self._epoch, self.reached = seconds, progress.epoch, progress.iteration
            self._job.machines.destroy(self._machine)
        elif self._struck and progress and progress.epoch > self._epoch:
            self.elected = min(seconds - self._struck, self.elected)
            if progress.iteration > (progress.saved_iteration or 0):
                self.iterating = min(seconds - self._struck, self.iterating)


def lose_machines(job, arguments):
    job.run("whole", "--iterations", 2)  # a machine's first job pays for its first touches
    whole, worst, machine = job.run("whole"), 0, arguments.victim
    print(f"undisturbed: {whole['seconds']:.1f} s, saved {whole['saved']}")
    for share in arguments.at:
        loss = Loss(job, machine, share * whole["seconds"])
        report = job.run("disturbed", watch=loss)
        job.machines.replace(machine)
        job.machines.wait_for_nodes()
        named = [re.findall(r"n\d{3}", each["reason"]) for each in report["recoveries"]]
        worst = max(worst, ratio := report["seconds"] / whole["seconds"])
        print(
            f"at {share:.0%}: {ratio:.2f}x, from {loss.reached} to {report['resumed_from']}, "
            f"elected after {loss.elected:.1f} s, iterating after {loss.iterating:.1f} s, "
            f"load {report['phases'].get('load', 0):.1f} s, named {named}, "
            f"off by {job.check('disturbed', 'whole'):.2%}",
            flush=True,
        )
    print(f"worst {worst:.2f}")


def kill_workers(job, arguments):
    sizes, epochs, saves = [], set(), set()

    def worker(progress, rank):
        team = Team.of(Ledger(job.cluster.registry, progress.id).read())
        agent = psutil.Process(team.members[rank].pids.agent)
        return next(child for child in agent.children() if child.name() == "nearhit-worker")

    def strike(_, progress):
        if not progress or progress.epoch in epochs or len(sizes) > arguments.workers:
            return
        if progress.state == "solving" and progress.saved_iteration not in [None, *saves]:
            saves.add(progress.saved_iteration)
            epochs.add(progress.epoch)
            sizes.append(worker(progress, 0).memory_info().rss >> 20)
            if len(sizes) <= arguments.workers:
                worker(progress, -1).kill()

    job.run("disturbed", "--save-every", 3, "--nodes", arguments.nodes // 2, watch=strike)
    if len(sizes) <= arguments.workers:
        sys.exit(f"the job ended after {len(sizes)} kills: give it more --iterations")
    print("a survivor's MiB in each epoch:", *sizes)


def main():
    parser = options(__doc__)
    parser.add_argument("--at", type=float, nargs="+", default=[0.25, 0.5, 0.8, 0.97])
    parser.add_argument("--victim", type=int, default=2, help="machine 0 also runs the command")
    parser.add_argument("--workers", type=int)
    arguments = parser.parse_args()
    with job_on_machines(arguments) as job:
        (kill_workers if arguments.workers else lose_machines)(job, arguments)


if __name__ == "__main__":
    main()
