"""Seconds from the loss of a node to the end of the next iteration. Target: 10 s after a kill.

A killed node loses all its processes and its data folder. A paused one keeps its connections open,
so only its silence gives it away. The time is read from the job's progress, posted every 0.2 s.
"""

import os
import shutil
import signal
import time

from runs import ROUNDING, bench, options

from nearhit.cluster import jobs
from nearhit.cluster.status import live_members
from nearhit.recon.job.records import JobRecords
from nearhit.scans.volumes.drift import DRIFT_LIMIT


class Fault:
    """Strikes half way through the job, and notes when the job is iterating again."""

    def __init__(self, cluster, victim, signal_number):
        self._cluster, self._victim, self._signal = cluster, victim, signal_number
        self.pids, self.seconds = [], None

    def __call__(self):
        job = next(iter(jobs.active(self._cluster)), None)
        progress = job and JobRecords(self._cluster.registry, job).progress.peek()
        if not progress or self.seconds:
            return
        if not self.pids:
            if progress.saved_iteration and 2 * progress.iteration >= progress.iterations:
                self._strike(progress)
        elif progress.epoch > self._epoch and progress.iteration > progress.saved_iteration:
            self.seconds = time.monotonic() - self._struck

    def _strike(self, progress):
        node = live_members(self._cluster)[self._victim]
        self.saved, self._epoch = progress.saved_iteration, progress.epoch
        self.pids = [node.pids.agent, node.pids.cache, *node.pids.workers]
        self._struck = time.monotonic()
        self.send(self._signal)
        shutil.rmtree(node.data_dir, ignore_errors=True)

    def send(self, signal_number):
        for pid in self.pids:
            try:
                os.kill(pid, signal_number)
            except ProcessLookupError:
                continue  # it went with its agent


def main():
    with bench(options(__doc__, size=512, nodes=8, iterations=80).parse_args()) as run:
        with run.cluster() as cluster:
            whole = run.recon(cluster, "exact", "--no-cache")
        print(f"{'undisturbed, --no-cache':34} job {whole.seconds:5.1f} s")
        for name, victim, signal_number, flags in [
            ("kill a follower, --no-cache", 3, signal.SIGKILL, ["--no-cache"]),
            ("kill the leader, --no-cache", 0, signal.SIGKILL, ["--no-cache"]),
            ("kill the leader, cached", 0, signal.SIGKILL, []),
            ("pause the leader, --no-cache", 0, signal.SIGSTOP, ["--no-cache"]),
        ]:
            with run.cluster() as cluster:
                fault = Fault(cluster, victim % run.arguments.nodes, signal_number)
                report = run.recon(cluster, "resumed", *flags, watch=fault)
                if signal_number == signal.SIGSTOP:
                    fault.send(signal.SIGKILL)
            assert fault.seconds, "the job was over before the fault"
            assert min(report.resumed_from) >= fault.saved, "it went back past a save"
            distance = run.distance("resumed", "exact", ROUNDING if flags else DRIFT_LIMIT)
            print(
                f"{name:34} job {report.seconds:5.1f} s, iterating after {fault.seconds:4.1f} s, "
                f"resumed from {report.resumed_from}, volume off by {distance:.1e}"
            )


if __name__ == "__main__":
    main()
