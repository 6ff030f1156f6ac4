"""Room for the volume on a disk that also holds the job's saves."""

import os
import shutil
from contextlib import suppress

import numpy as np

from nearhit import waits
from nearhit.cluster.membership.member import Member
from nearhit.jobs.worker.saving import Order, Saving
from nearhit.recon.job.spec import JobSpec
from nearhit.recon.queue.capacity import output_disk
from nearhit.team.mesh import Mesh


def make_room(spec: JobSpec, team: list[Member], mesh: Mesh, saving: Saving) -> None:
    """Collective. If a running save or surplus copies may take that room, they go first."""
    node, is_short = team[mesh.rank], False
    size = sum(volume.disk_bytes for volume in spec.volumes)
    size += mesh.size * saving.disk_bytes(Order.EVERYTHING)
    with suppress(OSError):  # the nodes may not see the volume's folder
        if spec.out_on_nodes:
            neighbours = sum(each.host == node.host for each in team)
            is_short = shutil.disk_usage(node.data_dir).free < size * neighbours // mesh.size
        elif mesh.rank == 0:
            is_short = _lacks_beside_saves(spec, node, size)
    if mesh.allreduce(np.array([is_short], np.int64))[0]:
        saving.make_room()


@waits.on(waits.VOLUME)
def _lacks_beside_saves(spec: JobSpec, node: Member, size: int) -> bool:
    disk = output_disk(spec)
    return disk is not None and disk.free < size and disk.device == os.stat(node.data_dir).st_dev
