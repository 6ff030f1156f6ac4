"""Finding out which of a launcher's tasks run the same command.

A launcher's variables do not say: its tasks may be a farm with a scan each, or only one may call
nearhit. So each task signs a roll, a small registry in a hidden folder that is named after the
launch and the command. The roll closes when all have signed, or when nobody has for a while. Those
on it are the group, and the lowest leads. The leader posts a beat, and removes the roll at the end.
Tasks that come later say so on the roll, and the leader may then call the group again with them.
"""

import hashlib
import logging
import os
import shutil
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec

from nearhit import ownership
from nearhit.clock import awake
from nearhit.cluster.disk import nfs
from nearhit.cluster.launch import tasks
from nearhit.cluster.launch.stop_signal import StopSignal
from nearhit.cluster.launch.tasks import Ranks
from nearhit.cluster.registry import etcd_url
from nearhit.cluster.registry.base import Record, RegistryUnavailable
from nearhit.cluster.registry.folder import FolderRegistry
from nearhit.errors import NearhitError

RANKS_VARIABLE = "NEARHIT_RANKS"
ALONE = Ranks(0, 1)
_WAIT_ALONE = 10.0  # seconds for a second task to sign
_WAIT_IN_COMPANY = 30.0  # seconds for each further one
_BEAT = 0.5
_SILENCE = 10.0  # seconds without a beat after which the leader counts as gone
_log = logging.getLogger(__name__)


def place_in_launch() -> Ranks | None:
    """This process's place among a launcher's tasks, unless it is to work alone."""
    mode = os.environ.get(RANKS_VARIABLE) or "auto"
    if mode not in ("auto", "all", "none"):
        raise NearhitError(f"{RANKS_VARIABLE} must be auto, all or none, not {mode!r}")
    me = tasks.detect()
    return None if me is None or mode == "none" or tasks.typed_in_shell() else me


@contextmanager
def group_for(
    command: object, folder: Path, *, together: bool, stop: StopSignal | None = None
) -> Iterator["Group"]:
    """This process's place among the tasks that run `command`.

    `command` is plain data, and `folder` is one that those tasks share. With `together` they all
    work. Without it the leader is `ALONE`, and the others have no place once it has finished.
    """
    if (me := place_in_launch()) is None:
        yield Group(ALONE)
        return
    launch = tasks.launch_identity()
    if os.environ.get(RANKS_VARIABLE) == "all" and me.size != tasks.UNKNOWN:
        name = _digest((launch, me.size, None if any(launch) else command))
        yield Group(me if together else None if me.rank else ALONE, name=name)
        return
    name = _digest((launch, me.size, command))
    roll = _Roll(folder / f".nearhit-ranks-{name}", me)
    group = roll.sign(stop or StopSignal())
    if group[:1] == [me.rank]:
        if len(group) < me.size:
            _log.warning(
                f"note: {len(group)} of the launcher's {me.size} tasks came with this command, and "
                f"it starts without the others ({RANKS_VARIABLE}=none skips the wait, and "
                f"{RANKS_VARIABLE}=all insists on every task)"
            )
        with roll.leading(until_read=together and len(group) == me.size):
            yield Group(Ranks(0, len(group)), roll, name) if together else Group(ALONE)
    elif not together:
        roll.outlast_leader()
        yield Group(None)
    elif me.rank in group:
        yield Group(Ranks(group.index(me.rank), len(group)), roll, name)
    else:
        if group:
            _log.warning(
                f"note: task {me.rank} came late, and waits for task {group[0]} to take it"
            )
        yield Group(roll.await_place(), roll, name)


def _digest(data: object) -> str:
    return hashlib.sha256(msgspec.json.encode(data, order="sorted")).hexdigest()[:16]


class Group:
    """One task's `place` among those that run its command, or None if it has nothing to do."""

    def __init__(self, place: Ranks | None, roll: "_Roll | None" = None, name: str = "") -> None:
        self.place, self._roll = place, roll
        self.name = name
        """The same for these tasks, and for no others that may come to their work folder."""

    def has_latecomers(self) -> bool:
        """The leader's: whether more tasks have come, and no others seem to be on their way."""
        return bool(self._roll and self._roll.has_latecomers())

    def regroup(self) -> None:
        """Once their cluster has stopped: the leader calls everyone, and the others wait for it."""
        if self._roll and self.place:
            self.place = self._roll.await_place() if self.place.rank else self._roll.call_again()
        else:
            self.place = None


def as_on_any_machine(path: str | os.PathLike[str]) -> str:
    """A path from its mount point on, since machines may mount it in different places."""
    if etcd_url.is_url(os.fspath(path)):
        return etcd_url.split_login(os.fspath(path))[0]
    whole = Path(path).expanduser().resolve()
    return str(whole.relative_to(next(filter(os.path.ismount, (whole, *whole.parents)))))


class _Roll:
    """One task's access to the roll of one command."""

    def __init__(self, folder: Path, me: Ranks) -> None:
        self._folder = folder
        self._me = me
        self._signature = f"signed/{me.rank}/"
        self._registry: FolderRegistry | None = None
        self._group: list[int] = []
        self._version = 0
        """Of `_group`, the last that this task has seen."""
        self._outgrown: int | None = None
        """The version of a group for which latecomers wait."""

    def sign(self, stop: StopSignal) -> list[int]:
        """The group's ranks in order, or none if it has finished already."""
        nfs.refresh_way_to(self._folder)
        try:
            self._folder.mkdir(ownership.FOLDER_MODE, exist_ok=True)
            ownership.check_folder(self._folder, "name a folder of your own with --work-dir")
            registry = FolderRegistry(self._folder)
            earlier = registry.get("group")
            if earlier and self._beats(registry):
                self._registry = registry
                return self._read(earlier)
            registry.post(self._signature, b"")
        except (OSError, RegistryUnavailable):
            return self._present_or_all([self._me.rank])
        try:  # a group that a killed run left is replaced
            group = self._await_group(registry, earlier.version if earlier else 0, stop)
            self._registry = registry
        except RegistryUnavailable:
            return self._present_or_all([self._me.rank] if self._exists() else [])
        finally:
            with suppress(RegistryUnavailable):
                registry.delete(self._signature)
                if not registry.keys(""):  # no group was recorded, and nobody else waits
                    self._remove()
        return group

    @contextmanager
    def leading(self, *, until_read: bool) -> Iterator[None]:
        """Beat until the block ends, or with `until_read` until every task knows the group."""
        ended = threading.Event()

        def beat(registry: FolderRegistry) -> None:
            late, arrived = 0, awake()
            while True:
                with suppress(RegistryUnavailable):
                    registry.post("beat", os.urandom(8))
                    if until_read and not registry.keys("signed/"):
                        return self._remove()
                    version = self._version
                    if late != (late := len(registry.keys(f"waiting/{version}/"))):
                        arrived = awake()
                    everyone = len(self._group) + late == self._me.size
                    if late and (everyone or awake() - arrived > _WAIT_ALONE):
                        self._outgrown = version
                if ended.wait(_BEAT):
                    return None

        beating = threading.Thread(target=beat, args=(self._registry,), daemon=True)
        if self._registry:
            beating.start()
        try:
            yield
        finally:
            ended.set()
            if self._registry:
                beating.join(_SILENCE)
            self._remove()

    def outlast_leader(self) -> None:
        """So that tasks which go through a list of commands stay in step."""
        while self._registry and self._beats(self._registry):
            time.sleep(_BEAT)

    def has_latecomers(self) -> bool:
        return self._outgrown == self._version

    def await_place(self) -> Ranks | None:
        """A place in the leader's next group, or None if it ends without one."""
        registry, me = self._registry, self._me.rank
        while registry and len(self._group) != self._me.size and self._beats(registry):
            with suppress(RegistryUnavailable):
                if (found := registry.get("group")) and found.version != self._version:
                    if me in (group := self._read(found)):
                        return Ranks(group.index(me), len(group))
                elif registry.peek("again") == b"%d" % self._version:
                    registry.post(f"present/{self._version}/{me}/", b"")
                elif me not in self._group:
                    registry.post(f"waiting/{self._version}/{me}/", b"")
        return None

    def call_again(self) -> Ranks:
        """The leader's. Only tasks that answer now are counted, since some may have ended."""
        registry, version = self._registry, self._version
        assert registry
        registry.post("again", b"%d" % version)
        expected = len(self._group) - 1 + len(registry.keys(f"waiting/{version}/"))
        deadline = awake() + _WAIT_ALONE
        while len(keys := registry.keys(f"present/{version}/")) < expected:
            if awake() > deadline:
                break
            time.sleep(0.1)
        group = [self._me.rank, *sorted(int(key.split("/")[2]) for key in keys)]
        registry.swap("group", version, msgspec.json.encode(group))
        if found := registry.get("group"):
            self._read(found)
        return Ranks(0, len(group))

    def _read(self, found: Record) -> list[int]:
        self._group, self._version = msgspec.json.decode(found.value, type=list[int]), found.version
        return self._group

    def _await_group(self, registry: FolderRegistry, version: int, stop: StopSignal) -> list[int]:
        present: list[int] = []
        began = arrived = awake()
        while not (group := registry.get("group")) or group.version == version:
            others = (int(key.split("/")[1]) for key in registry.keys("signed/"))
            signed = sorted({self._me.rank, *others})
            if signed != present:
                present, arrived = signed, awake()
            expects_more = 1 < len(present) < self._me.size
            patience = _WAIT_IN_COMPANY if expects_more else _WAIT_ALONE
            if len(present) == self._me.size or awake() - arrived > patience:
                ranks = self._present_or_all(present)
                if ranks[0] not in present:  # nobody would remove the record
                    return ranks
                registry.swap("group", version, msgspec.json.encode(ranks))
            elif stop.ends_the_wait():
                raise NearhitError(f"stopped while task {self._me.rank} waited for the others")
            else:
                time.sleep(min(0.25, 0.01 + (awake() - began) / 10))
        return self._read(group)

    def _present_or_all(self, present: list[int]) -> list[int]:
        """Absent tasks are still counted in if they are sure to be on their way."""
        if len(present) < self._me.size and tasks.all_run_nearhit():
            return list(range(self._me.size))
        return present

    def _beats(self, registry: FolderRegistry) -> bool:
        last, deadline = None, awake() + _SILENCE
        while awake() < deadline and self._exists():
            with suppress(RegistryUnavailable):
                beat = registry.peek("beat") or b""
                if last is not None and beat and beat != last:
                    return True
                last = beat
            time.sleep(0.1)
        return False

    def _exists(self) -> bool:
        nfs.refresh_way_to(self._folder)
        return self._folder.exists()

    def _remove(self) -> None:
        with suppress(OSError):  # renamed first, so that no task sees half of it
            doomed = self._folder.rename(f"{self._folder}-{os.urandom(4).hex()}")
            nfs.announce(self._folder.parent)
            shutil.rmtree(doomed, ignore_errors=True)
