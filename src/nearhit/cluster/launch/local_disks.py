"""The data folders of a launcher's ranks on their machine's own disk.

    $NEARHIT_DATA_DIR/CLUSTER/HOST-INDEX

A machine finds them again whichever ranks it gets. If it gets fewer than before, those that remain
take over the saves of the others. A copy of the work folder has the same secret but a history of
its own. So it gets `CLUSTER.INODE`, which starts with links to the saves that are there.
Releases up to 0.2.0 noted no owner, so their saves count as another copy's for every folder.
"""

import logging
import os
import socket
from contextlib import suppress
from pathlib import Path

from nearhit import ownership
from nearhit.cluster.cluster_folder import MARKER
from nearhit.cluster.disk.files import create_once, draft, link_or_copy, make_folder, sync_folder
from nearhit.cluster.handle import Cluster, Member
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.errors import check_recordable

DATA_VARIABLE = "NEARHIT_DATA_DIR"
_NOBODY = b"unknown"
_log = logging.getLogger(__name__)


def folder_for(cluster: Cluster, index: int) -> Path | None:
    """That of this machine's rank number `index`, unless the saves go to the cluster's folder."""
    home = _home(cluster)
    return home / f"{socket.gethostname()}-{index}" if home else None


def part_from_linked_copies(cluster: Cluster) -> None:
    """A folder is known by its marker's inode, which a copy made of hard links shares.

    Nothing tells which of the two is the original, so the first that runs becomes the copy.
    """
    marker = Path(cluster.spec, MARKER)
    if marker.stat().st_nlink > 1:
        with draft(marker.parent, marker.read_bytes(), durable=True) as own:
            own.replace(marker)
        sync_folder(marker.parent)


def take_over_saves(cluster: Cluster, data_dir: Path, indices: range) -> None:
    """Bring here the saves of this machine's folders with those `indices`, before a node starts."""
    scratch = os.environ.get(DATA_VARIABLE)
    if not (
        scratch and os.path.isdir(Path(scratch, cluster.identity)) and (home := _home(cluster))
    ):
        return
    is_new, runs = not (data_dir / "state").exists(), set(data_dir.glob("state/*"))
    found = home.parent.glob(f"{cluster.identity}*/*/state/*/*")
    others = set()
    for file in sorted(file for file in found if file.suffix in (".pack", ".receipt")):
        host, _, index = (folder := file.parents[2]).name.rpartition("-")
        if not (host == socket.gethostname() and index.isdigit() and int(index) in indices):
            continue
        target, is_own = data_dir / file.relative_to(folder), folder.parent == home
        # A folder that comes back to an inode that it once had needs the packs made meanwhile.
        if is_own or is_new or target.parent in runs:
            if file.suffix == ".receipt" and not is_own:  # its history is not this one's
                target = target.with_suffix(".hint")
            try:
                if not target.exists():  # either copy may be the only intact one
                    link_or_copy(file, target)
                    if is_own:
                        file.unlink()
                    else:
                        others.add(folder)
            except OSError as error:
                _log.warning(f"note: cannot bring the saved {file} to {data_dir}: {error.strerror}")
    for folder in sorted(others):
        _log.warning(
            f"note: {folder} may keep the saves of another copy of this work folder; delete it "
            "if there is none, as after an upgrade from 0.2.0 or a move to another file system"
        )


def note_machine(cluster: Cluster, data_dir: Path) -> None:
    """The next allocation's nodes take these nodes' places in the roster."""
    with suppress(RegistryUnavailable):
        key = _machines(cluster) + socket.gethostname()
        cluster.registry.swap(key, 0, os.fsencode(data_dir.parent))


def machines(cluster: Cluster) -> list[str]:
    """The hosts that have kept this work folder's saves on their own disks, in any launch."""
    with suppress(RegistryUnavailable, OSError):
        keys = cluster.registry.keys(_machines(cluster)) if cluster.folder else []
        return sorted(key.rpartition("/")[2] for key in keys)
    return []


def left_on_other_machines(cluster: Cluster, run: str, reached: list[Member]) -> list[str]:
    """`HOST:PATTERN` of an ended run's saves, on machines that none of those nodes is on."""
    hosts = set(map(host_of, reached))
    hosts.update([socket.gethostname()] if own_folders(cluster) else [])
    left = []
    with suppress(RegistryUnavailable, OSError):
        for host in machines(cluster):
            if host not in hosts and (at := cluster.registry.get(_machines(cluster) + host)):
                left.append(f"{host}:{os.fsdecode(at.value)}/{host}-*/state/{run}")
    return left


def host_of(node: Member) -> str:
    """As `machines` names it, if the node's data folder is one of these."""
    return Path(node.data_dir).name.rpartition("-")[0]


def _machines(cluster: Cluster) -> str:
    """A copy of the work folder has the original's keys, which name the original's saves."""
    return f"machines/{Path(cluster.spec, MARKER).stat().st_ino}/"


def own_folders(cluster: Cluster) -> list[Path]:
    """Those of all the ranks that this work folder has had on this machine."""
    if not (cluster.folder and (scratch := os.environ.get(DATA_VARIABLE))):
        return []
    with suppress(OSError):
        found = Path(scratch).glob(f"{cluster.identity}*/{socket.gethostname()}-*")
        return [folder for folder in found if not is_a_copys(cluster, folder)]
    return []


def is_a_copys(cluster: Cluster, data_dir: Path) -> bool:
    """Whether it is a rank's folder for another copy of this work folder, such as the original."""
    identity, _, inode = data_dir.parent.name.partition(".")
    if identity != cluster.identity:
        return False
    try:
        owner = inode or (data_dir.parent / "owner").read_text()
        marker = Path(cluster.spec, MARKER).stat()
        return owner != str(marker.st_ino) or marker.st_nlink > 1
    except OSError:
        return True  # it can't be shown to be this one's


def _home(cluster: Cluster) -> Path | None:
    if not (scratch := os.environ.get(DATA_VARIABLE)):
        return None
    home = Path(scratch).resolve() / cluster.identity
    check_recordable(str(home))
    with suppress(OSError):  # the node will say what is wrong with that disk
        inode = b"%d" % Path(cluster.spec, MARKER).stat().st_ino
        make_folder(home)
        ownership.check_folder(home, f"name a folder of your own in {DATA_VARIABLE}")
        claim = _NOBODY if any(home.glob("*/state/*/*.pack")) else inode
        if create_once(home / "owner", claim) != inode:
            return home.with_suffix(f".{inode.decode()}")
    return home
