"""Telling a cluster's folder that was copied from one that was moved."""

from pathlib import Path

from nearhit.cluster import cluster_folder, last_user
from nearhit.cluster.handle import Cluster, Member
from nearhit.errors import NearhitError
from nearhit.state.ledger import Ledger, job_of


def is_a_copy(cluster: Cluster, home: str, run: str) -> bool:
    """Whether the `home` in which the run was submitted is another folder, and still needs the run.

    All that a copy's records name outside its own folder is then the original's.
    """
    if cluster.folder is None:
        return False
    # A job may have no `home`, but nodes keep their data in `nodes/NAME` by default.
    homes = {Path(node.data_dir).parent.parent for node in cluster.members()}
    homes = {Path(home)} if home else homes
    return any(_another_needs(cluster, home, run) for home in homes)


def taken_over(cluster: Cluster, place: Path, run: str) -> bool:
    """Whether the run has gone on in a copy of this folder, which now needs what is at `place`."""
    user = last_user.read(place)
    return user is not None and _another_needs(cluster, user, run)


def _another_needs(cluster: Cluster, folder: Path, run: str) -> bool:
    own = cluster.folder
    if own is None or not cluster_folder.holds_cluster(folder) or folder.samefile(own):
        return False
    try:
        record = Ledger(Cluster.open(folder, as_it_is=True).registry, job_of(run)).read()
    except NearhitError:
        return True
    return bool(record and record.run == run and record.needs_state)


def served_another(cluster: Cluster, node: Member) -> bool:
    """A copy of a cluster's folder lists the original's nodes until others take their names."""
    homes = [Path(node.data_dir).parent.parent, *([Path(node.cluster)] if node.cluster else [])]
    own = cluster.folder
    return any(own and cluster_folder.holds_cluster(at) and not at.samefile(own) for at in homes)


def has_own_nodes(cluster: Cluster) -> bool:
    """Whether nodes run for this very folder. Their disks are then its own, even in a copy."""
    nodes = (node for node in cluster.members() if node.up and node.cluster)
    return any(not served_another(cluster, node) for node in nodes)
