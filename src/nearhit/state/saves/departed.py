"""The saves that nodes have left in the cluster's folder, where no agent is up to delete them."""

import threading
from collections.abc import Callable, Collection
from contextlib import suppress

from nearhit.cluster.cluster_folder import marked_standing
from nearhit.cluster.handle import Cluster
from nearhit.state.disks.store import PackStore, node_stores

_WAIT_SECONDS = 1.0


class DepartedNodes:
    """Their folders of one run."""

    def __init__(self, cluster: Cluster, run: str) -> None:
        self._cluster, self._run = cluster, run
        self._collecting: threading.Thread | None = None

    def collect(self, present: Collection[str], collect: Callable[[PackStore], None]) -> None:
        """Call `collect` for each. It may be on a disk that has stalled, so nobody waits long."""

        def each() -> None:
            for store in self._stores(present):
                with suppress(OSError):
                    collect(store)

        if self._cluster.folder and not (self._collecting and self._collecting.is_alive()):
            self._collecting = threading.Thread(target=each, name="departed nodes", daemon=True)
            self._collecting.start()
            self._collecting.join(_WAIT_SECONDS)

    def hold_for_good(self, packs: Collection[str]) -> bool:
        """Whether nodes of a private cluster's earlier launch, which won't return, hold any."""
        cluster = self._cluster
        if not cluster.folder or marked_standing(cluster.folder):
            return False
        view = cluster.roster.view
        launched = [node.name for node in view.in_order if node.life not in view.stopped]
        with suppress(OSError):
            return any(pack in packs for store in self._stores(launched) for pack in store.packs())
        return False

    def _stores(self, present: Collection[str]) -> list[PackStore]:
        assert self._cluster.folder
        with suppress(OSError):
            return node_stores(self._cluster.folder, self._run, but=present)
        return []
