"""How many of a batch's jobs may run at once. Private clusters don't know of one another."""

import shutil

from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch.roll_call import place_in_launch
from nearhit.engine.partition import most_nodes
from nearhit.recon.job.options import Options
from nearhit.recon.job.prepared import PreparedJob
from nearhit.recon.job.spec import JobSpec
from nearhit.recon.queue import capacity
from nearhit.state.records import LEAST_COPIES

_GROWTH = 4
"""The nodes may yet find the axis at the detector's edge, and solve twice the width."""
_WITH_THE_NEXT_SCAN = 1.25
"""Times a job's memory, to leave room for the next scan's screening and its idle nodes."""


def room_for(cluster: Cluster, spec: JobSpec, options: Options) -> int:
    """How many such jobs the memory and the disks hold, or 0 if nothing may start beside it."""
    # Waiting nodes take memory too, and a launcher's tasks must come to a scan together.
    if options.memory or place_in_launch() or not (nodes := capacity.solving_nodes(cluster)):
        return 0
    team = nodes[: options.nodes][: most_nodes(spec.problem.geometry)]
    needs = capacity.needs_of(PreparedJob.expected(spec), team)
    count = capacity.memory_left(team, nodes)[0] / needs.useful_memory
    if not options.cluster and (output := capacity.output_disk(spec)):
        if count < _WITH_THE_NEXT_SCAN:
            return 0
        saves = len(team) * capacity.saves_disk(needs, options.copies or LEAST_COPIES)
        free = min(output.free, shutil.disk_usage(cluster.spec).free)
        count = min(count, free / (saves + output.size))
    return max(int(count / _GROWTH), 1) if options.device == "cpu" else 1
