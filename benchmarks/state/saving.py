"""What saving costs an undisturbed job: `python -m benchmarks.state.saving`.

The same job runs in turn with no saves and with the default ones. Target: they add at most 5%.
"""

import statistics

from benchmarks.state.on_machines import job_on_machines, options

FLAGS = {"never": ["--save-every", "1000000"], "default": [], "every": ["--save-every", "1"]}


def main():
    parser = options(__doc__)
    parser.add_argument("--modes", nargs="+", choices=FLAGS, default=["never", "default"])
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    reports = {mode: [] for mode in arguments.modes}
    with job_on_machines(arguments) as job:
        job.run("first", "--iterations", 2)  # a machine's first job pays for its first touches
        for _ in range(arguments.repeats):
            for mode, done in reports.items():
                done.append(job.run(mode, *FLAGS[mode]))
                job.check(mode, arguments.modes[0])
    first = statistics.median(report["seconds"] for report in reports[arguments.modes[0]])
    for mode, done in reports.items():
        seconds, last = [report["seconds"] for report in done], done[-1]
        print(
            f"{mode}: {statistics.median(seconds) / first:.3f}x,",
            *(f"{each:.1f}" for each in seconds),
            f"s; iterations {sum(last['iteration_seconds']):.1f} s, saved {last['saved']} in",
            *(f"{each:.1f}" for each in last["save_seconds"][:8]),
            f"s, staging {last['phases'].get('stage', 0):.2f} s",
        )


if __name__ == "__main__":
    main()
