"""The saves that nodes have left in the cluster's folder, where no agent is up to delete them."""

import threading
from collections.abc import Callable, Collection, Set
from contextlib import ExitStack, suppress

from nearhit.cluster import data_folder
from nearhit.cluster.handle import Cluster
from nearhit.errors import NearhitError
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
                with suppress(OSError, NearhitError):
                    collect(store)

        if self._cluster.folder and not (self._collecting and self._collecting.is_alive()):
            self._collecting = threading.Thread(target=each, name="departed nodes", daemon=True)
            self._collecting.start()
            self._collecting.join(_WAIT_SECONDS)

    def packs(self, present: Collection[str]) -> set[str]:
        with suppress(OSError):
            return {pack for store in self._stores(present) for pack in store.packs()}
        return set()

    def shed(self, present: Collection[str], packs: Set[str]) -> None:
        """Delete their copies of these. The lock keeps a node from returning and offering them."""

        def delete(store: PackStore) -> None:
            names = [*packs & {*store.packs()}]
            with ExitStack() as files:  # which are slow to free, so that follows the lock's end
                for name in names:
                    files.enter_context(open(store.folder / name, "rb"))
                with data_folder.lock(store.data_dir / "lock", "the node has returned"):
                    store.delete(names)

        if self._collecting:
            self._collecting.join(_WAIT_SECONDS)
        self.collect(present, delete)

    def _stores(self, present: Collection[str]) -> list[PackStore]:
        with suppress(OSError):
            if folder := self._cluster.folder:
                return node_stores(folder, self._run, but=present)
        return []
