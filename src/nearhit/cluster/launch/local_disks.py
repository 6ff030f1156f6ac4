"""The data folders of a launcher's ranks on their machine's own disk.

    $NEARHIT_DATA_DIR/CLUSTER/HOST-INDEX

A machine finds them again whichever ranks it gets. If it gets fewer than before, those that remain
take over the saves of the others. A copy of the work folder has the same secret but a history of
its own. So it gets `CLUSTER.INODE`, which starts with links to the saves that are there.
"""

import errno
import logging
import os
import shutil
import socket
from contextlib import suppress
from pathlib import Path

from nearhit.cluster.cluster_folder import MARKER
from nearhit.cluster.disk.files import create_once, draft, make_folder, sync_folder
from nearhit.cluster.handle import Cluster
from nearhit.errors import check_recordable

DATA_VARIABLE = "NEARHIT_DATA_DIR"
_log = logging.getLogger(__name__)


def folder_for(cluster: Cluster, index: int) -> Path | None:
    """That of this machine's rank number `index`, unless the saves go to the cluster's folder."""
    home = _home(cluster)
    return home / f"{socket.gethostname()}-{index}" if home else None


def take_over_saves(cluster: Cluster, data_dir: Path, indices: range) -> None:
    """Bring here the packs of this machine's folders with those `indices`, before a node starts."""
    scratch = os.environ.get(DATA_VARIABLE)
    if not (
        scratch and os.path.isdir(Path(scratch, cluster.identity)) and (home := _home(cluster))
    ):
        return
    is_new = not (data_dir / "state").exists()
    homes = home.parent.glob(f"{cluster.identity}*") if is_new else [home]
    for pack in sorted(pack for each in homes for pack in each.glob("*/state/*/*.pack")):
        host, _, index = (folder := pack.parents[2]).name.rpartition("-")
        if host == socket.gethostname() and index.isdigit() and int(index) in indices:
            target = data_dir / pack.relative_to(folder)
            try:
                if not target.exists():  # either copy may be the only intact one
                    _copy(pack, target)
                    if folder.parent == home:
                        pack.unlink()
            except OSError as error:
                _log.warning(f"note: cannot bring the saved {pack} to {data_dir}: {error.strerror}")


def _home(cluster: Cluster) -> Path | None:
    if not (scratch := os.environ.get(DATA_VARIABLE)):
        return None
    home = Path(scratch).resolve() / cluster.identity
    check_recordable(str(home))
    with suppress(OSError):  # the node will say what is wrong with that disk
        inode = b"%d" % Path(cluster.spec, MARKER).stat().st_ino
        make_folder(home)
        if create_once(home / "owner", inode) != inode:
            return home.with_suffix(f".{inode.decode()}")
    return home


def _copy(pack: Path, target: Path) -> None:
    make_folder(target.parent)
    try:
        os.link(pack, target)
    except OSError as error:
        if error.errno != errno.EXDEV:
            raise
        with draft(target.parent, b"", durable=False, mode=0o600) as copy:
            shutil.copyfile(pack, copy)
            with open(copy, "r+b") as file:
                os.fsync(file.fileno())
            copy.rename(target)
    sync_folder(target.parent)
