"""What saving costs: the same job with no saves, with the default, and with `--save-every 1`.

Target: the default adds at most 5% to a run of several minutes. Two runs differ by a percent or two
anyway, so the cost is also read from within each run: the time spent staging, plus the time by
which the iterations beside a save exceeded the mean of the others.
"""

import statistics

import numpy as np
from runs import ROUNDING, bench, options

from nearhit.scans.volumes.drift import DRIFT_LIMIT

FLAGS = {"never": ["--save-every", "1000000"], "default": [], "every": ["--save-every", "1"]}


def cost_within(report):
    seconds = np.array(report.iteration_seconds)
    beside = np.zeros(len(seconds), bool)
    for iteration, duration in zip(report.saved, report.save_seconds, strict=True):
        count = np.searchsorted(np.cumsum(seconds[iteration:]), duration) + 1
        beside[iteration : iteration + count] = True
    if beside.mean() > 0.9:
        return "every iteration is beside a save"
    cost = report.phases["stage"] + (seconds[beside] - seconds[~beside].mean()).sum()
    return f"within the run {cost:.2f} s = {cost / report.seconds:.1%}"


def main():
    parser = options(__doc__, size=512, nodes=8, iterations=80)
    parser.add_argument("--modes", nargs="+", choices=FLAGS, default=list(FLAGS))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--cached", action="store_true")
    arguments = parser.parse_args()
    solver = [] if arguments.cached else ["--no-cache"]
    reports = {mode: [] for mode in arguments.modes}
    with bench(arguments) as run:
        for _ in range(arguments.repeats):
            for mode, done in reports.items():
                with run.cluster() as cluster:
                    done.append(run.recon(cluster, mode, *solver, *FLAGS[mode]))
                run.distance(mode, arguments.modes[0], ROUNDING if solver else DRIFT_LIMIT)
    first = statistics.median(report.seconds for report in reports[arguments.modes[0]])
    for mode, done in reports.items():
        done.sort(key=lambda report: report.seconds)
        middle = done[len(done) // 2]
        line = (
            f"{mode:8} {middle.seconds:6.2f} s ({done[0].seconds:.2f} to {done[-1].seconds:.2f}), "
            f"{middle.seconds / first:.3f}×, {len(middle.saved)} saves"
        )
        if middle.saved:
            line += f" of {statistics.median(middle.save_seconds):.2f} s, {cost_within(middle)}"
        print(line)


if __name__ == "__main__":
    main()
