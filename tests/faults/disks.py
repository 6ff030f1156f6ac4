"""Which disk held which pack when, worked out from system calls and from the rig's faults."""

import math
from bisect import bisect_left
from collections import defaultdict
from dataclasses import dataclass
from pathlib import PurePath

NEVER = math.inf


@dataclass
class Copy:
    host: str
    disk: object  # its identity, which a copy of the disk shares
    path: PurePath  # DATA_DIR/state/RUN/PACK
    named: float
    durable: float  # its bytes, its name and the folders above it had all been synced
    deleted: float = NEVER  # by the system
    lost: float = NEVER  # to a fault
    damaged: float = NEVER

    @property
    def node(self):
        return self.path.parents[2].name


class Disks:
    def __init__(self, history):
        self._syncs = defaultdict(list)
        for event in history.of("fsync"):
            self._syncs[event.host, event.path].append((event.began, event.t))
        self._moves = history.of("folder moved")
        for syncs in self._syncs.values():
            syncs.sort()
        self.copies = defaultdict(list)
        self._made = defaultdict(float)
        faults = "disk replaced", "disk damaged", "disk mended"
        for event in history.of("rename", "delete", "delete all", *faults):
            getattr(self, "_" + event.kind.replace(" ", "_"))(event)

    def holders(self, pack, at, since=None):
        """The copies that were durable `at` a time. Losses after `since` are overlooked."""
        since = at if since is None else since
        copies = self.copies.get(pack, ())
        held = [c for c in copies if c.durable <= at < c.deleted and c.lost > since]
        return list({copy.disk: copy for copy in held if copy.node != "handoff"}.values())

    def _synced(self, host, path, after, named):
        """When the first fsync that began after a time had ended, for a pack `named` at another.

        A sync that a wipe overtook is recorded under the name to which the rig moved the folder.
        It was one of the old disk, so it counts only for packs that were named before the wipe.
        """
        names = [str(path)]
        for move in self._moves:
            if named < move.done and PurePath(path).is_relative_to(move.path):
                moved = move.to + str(path).removeprefix(move.path)
                names += [moved, f"{moved} (deleted)"]
                break
        syncs = [self._syncs.get((host, name), []) for name in names]
        later = (each[bisect_left(each, (after,)) :] for each in syncs)
        return min((end for each in later for _, end in each), default=NEVER)

    def _rename(self, event):
        path, host = PurePath(event.path), event.host
        made = self._made[path.parents[2]]
        times = [
            self._synced(host, event.source, 0, event.t),
            self._synced(host, path.parent, event.t, event.t),
            *(self._synced(host, folder, made, event.t) for folder in path.parents[1:3]),
        ]
        disk = event.disk or (host, path.parents[2])  # the hand-off folder has no identity
        self.copies[path.name].append(Copy(host, disk, path, event.t, max(times)))

    def _delete(self, event):
        path = PurePath(event.path)
        for copy in self.copies.get(path.name, ()):
            if (copy.host, copy.path) == (event.host, path):
                copy.deleted = min(copy.deleted, event.t)

    def _delete_all(self, event):
        for copy in self._under(event.path):
            if copy.host == event.host:
                copy.deleted = min(copy.deleted, event.t)

    def _disk_replaced(self, event):
        """By an empty one, or by an old copy of itself that holds `event.packs`."""
        earlier = [copy for copy in self._under(event.path) if copy.named < event.began]
        for copy in earlier:
            copy.lost = min(copy.lost, event.t)
            if copy.path.name in event.packs:
                restored = Copy(copy.host, copy.disk, copy.path, event.t, event.t)
                self.copies[copy.path.name].append(restored)
        if event.wiped:
            self._made[PurePath(event.path)] = event.began

    def _disk_damaged(self, event):
        for copy in self._under(event.path):
            if copy.path.name in event.packs:
                copy.damaged = min(copy.damaged, event.began)

    def _disk_mended(self, event):
        for copy in self._under(event.path):
            if copy.path.name in event.packs:
                copy.damaged = NEVER

    def _under(self, folder):
        copies = [copy for copies in self.copies.values() for copy in copies]
        return [copy for copy in copies if copy.path.is_relative_to(folder)]
