"""What a node's agent does for reconstructions, on top of what it does for any job."""

from nearhit.cluster.handle import Cluster
from nearhit.cluster.options import NodeOptions
from nearhit.jobs.agent import caretaker
from nearhit.recon.job.parts import Parts

_PARTS_SECONDS = 1.0


def start(cluster: Cluster, options: NodeOptions) -> None:
    caretaker.start(cluster, options)
    keeper = PartsKeeper(cluster, options.data_dir)
    caretaker.repeat("parts of volumes", keeper.look, _PARTS_SECONDS)


class PartsKeeper:
    """Deletes the parts of volumes that ended epochs have left on this node."""

    def __init__(self, cluster: Cluster, data_dir: str) -> None:
        self._cluster, self._parts = cluster, Parts(data_dir)
        self._cursor = self._restores = 0

    def look(self) -> None:
        """A short job may begin and end between two looks, so this goes by the roster's changes."""
        roster = self._cluster.roster
        restores, cursor = roster.restores, roster.copy(self._cursor).cursor
        has_changed = restores != self._restores or bool(roster.jobs_changed(self._cursor))
        self._parts.sweep(self._cluster.registry, again=has_changed)
        self._cursor, self._restores = cursor, restores
