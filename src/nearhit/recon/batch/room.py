"""How many of a batch's jobs may run at once. Private clusters don't know of one another."""

import shutil

from nearhit.cluster.handle import Cluster
from nearhit.engine.partition import most_nodes
from nearhit.recon.job.options import Options
from nearhit.recon.job.spec import JobSpec
from nearhit.recon.queue import capacity
from nearhit.state.records import LEAST_COPIES

_GROWTH = 4
"""The nodes may yet find the axis at the detector's edge, and solve twice the width."""


def room_for(cluster: Cluster, spec: JobSpec, options: Options) -> int:
    """How many such jobs the memory and the disks hold. At least 1, since `recon` judges that."""
    nodes = capacity.solving_nodes(cluster)
    team = nodes[: options.nodes][: most_nodes(spec.problem.geometry)]
    if options.device != "cpu" or not team:
        return 1
    needs = capacity.needs_of(spec, team)
    counts = [capacity.memory_left(team, nodes)[0] // needs.useful_memory]
    if not options.cluster and (output := capacity.OutputDisk.of(spec)):
        saves = len(team) * capacity.saves_disk(needs, options.copies or LEAST_COPIES)
        free = min(output.free, shutil.disk_usage(cluster.spec).free)
        counts.append(free // (saves + output.size))
    return max(min(counts) // _GROWTH, 1)
