"""Nodes that come, go and keep failing: `python -m benchmarks.state.team_changes CASE...`.

    undisturbed   `--jobs` jobs, cached and exact in turn. Target: no node is dropped
    rolling       each node is drained and started again. Target: no iteration is repeated
    doubled       half of the nodes start after a twentieth of the iterations. Target: 1.5 times
    flapping      one worker is killed `--every` so many iterations, whenever it is in the team
    quick         each worker in turn is killed `--every` so many iterations

Repeats are counted from the progress, which is posted every 0.2 s.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import cycle

from benchmarks.state.on_machines import job_on_machines, options


class Watch:
    """Notes how far each epoch came, and calls `act(progress)` while the job solves."""

    def __init__(self, act):
        self._act, self._reached = act, {}

    def __call__(self, _, progress):
        if progress and progress.state == "solving":
            self._reached[progress.epoch] = progress.iteration
            self._act(progress)

    def repeated(self, report):
        ends = enumerate(report["recoveries"], min(self._reached))
        return sum(max(self._reached.get(epoch, 0) - end["iteration"], 0) for epoch, end in ends)


def disturbed(job, case, act):
    report = job.run(case, watch=(watch := Watch(act)))
    planned = sum(each.get("planned", False) for each in report["recoveries"])
    print(
        f"{case}: {report['seconds']:.1f} s, ended on {report['nodes']} nodes, "
        f"{len(report['recoveries']) - planned} failures, {planned} planned changes, "
        f"{watch.repeated(report)} iterations repeated, off by {job.check(case, 'whole'):.2%}"
    )


def meanwhile(job, case, task):
    with ThreadPoolExecutor() as pool:
        started = []

        def act(progress):
            if not started and 20 * progress.iteration >= progress.iterations:
                started.append(pool.submit(task))

        disturbed(job, case, act)
        if not started[0].done():
            sys.exit("the job ended first; give it more --iterations")
        started[0].result()


def rolling(job, arguments):
    def restart_each():
        for machine in range(arguments.nodes):
            job.machines.drain(machine)
            job.machines.replace(machine)
            while not all(node.up for node in job.cluster.members()):
                time.sleep(0.05)

    meanwhile(job, "rolling", restart_each)


def doubled(job, arguments):
    late = range(arguments.nodes // 2, arguments.nodes)
    for machine in late:
        job.machines.drain(machine)
    print(f"on half of the nodes: {job.run('half')['seconds']:.1f} s")
    meanwhile(job, "doubled", lambda: [job.machines.replace(machine) for machine in late])


def killing(job, every, victims, team=None):
    began, victims = {}, cycle(victims)

    def act(progress):
        age = progress.iteration - began.setdefault(progress.epoch, progress.iteration)
        if age >= every and team in (None, progress.nodes):
            began[progress.epoch] = progress.iterations
            job.machines.kill_worker(next(victims))

    return act


def flapping(job, arguments):
    disturbed(job, "flapping", killing(job, arguments.every, [1], arguments.nodes))


def quick(job, arguments):
    disturbed(job, "quick", killing(job, arguments.every, range(arguments.nodes)))


def undisturbed(job, arguments):
    runs = (job.run("undisturbed", *["--no-cache"] * (n % 2)) for n in range(arguments.jobs))
    reasons = [each["reason"] for report in runs for each in report["recoveries"]]
    print(f"{arguments.jobs} undisturbed jobs had {len(reasons)} recoveries", *reasons, sep="\n  ")


def main():
    cases = {case.__name__: case for case in (undisturbed, rolling, doubled, flapping, quick)}
    parser = options(__doc__)
    parser.add_argument("cases", nargs="+", choices=cases)
    parser.add_argument("--jobs", type=int, default=100)
    parser.add_argument("--every", type=int, default=4)
    arguments = parser.parse_args()
    sys.stdout.reconfigure(line_buffering=True)
    with job_on_machines(arguments) as job:
        print(f"whole: {job.run('whole')['seconds']:.1f} s")
        for case in arguments.cases:
            cases[case](job, arguments)


if __name__ == "__main__":
    main()
