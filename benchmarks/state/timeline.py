"""Follow a job on any cluster: `python -m benchmarks.state.timeline CLUSTER [--until N]`.

It prints the seconds at which each epoch reaches each state, its first iterations and its saves.
With `--until` it prints nothing, and ends once a job has done so many iterations. It first kills
the process that `--kill` names, and its children.
"""

import argparse
import time
from contextlib import suppress

import psutil

from nearhit.cluster import jobs
from nearhit.cluster.handle import Cluster
from nearhit.jobs.records import JobRecords

_FIRST = 4


def progress_of(cluster):
    """Of the job that is running, if any."""
    job = next(iter(jobs.active(cluster)), None)
    return job and JobRecords(cluster.registry, job).progress.peek()


class Timeline:
    def __init__(self):
        self._began, self._shown = {}, None

    def __call__(self, seconds, progress):
        if not progress:
            return
        done, epoch = 0, (progress.id, progress.epoch)
        if progress.state == "solving":
            done = progress.iteration - self._began.setdefault(epoch, progress.iteration)
        news = epoch, progress.state, min(done, _FIRST), progress.saved_iteration
        if news != self._shown:
            print(
                f"{seconds:6.1f} s: epoch {progress.epoch} on {progress.nodes}, {progress.state}, "
                f"iteration {progress.iteration}, saved {progress.saved_iteration}",
                flush=True,
            )
        self._shown = news


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster")
    parser.add_argument("--until", type=int)
    parser.add_argument("--kill", type=int, metavar="PID")
    arguments = parser.parse_args()
    cluster, timeline, began = Cluster.open(arguments.cluster), Timeline(), time.monotonic()
    while True:
        progress = progress_of(cluster)
        if arguments.until is None:
            timeline(time.monotonic() - began, progress)
        elif progress and progress.iteration >= arguments.until:
            break
        time.sleep(0.2)
    if arguments.kill:
        for process in [root := psutil.Process(arguments.kill), *root.children(recursive=True)]:
            with suppress(psutil.NoSuchProcess):
                process.kill()


if __name__ == "__main__":
    main()
