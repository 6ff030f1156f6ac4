"""The data folders of a launcher's ranks on their machine's own disk.

    $NEARHIT_DATA_DIR/CLUSTER/HOST-INDEX

A machine finds them again whichever ranks it gets. If it gets fewer than before, those that remain
take over the saves of the others.
"""

import errno
import logging
import os
import shutil
import socket
from pathlib import Path

from nearhit.cluster.disk.files import draft, make_folder, sync_folder
from nearhit.cluster.handle import Cluster
from nearhit.errors import check_recordable

DATA_VARIABLE = "NEARHIT_DATA_DIR"
_log = logging.getLogger(__name__)


def folder_for(cluster: Cluster, index: int) -> Path | None:
    """That of this machine's rank number `index`, unless the saves go to the cluster's folder."""
    if not (scratch := os.environ.get(DATA_VARIABLE)):
        return None
    folder = Path(scratch).resolve() / cluster.identity / f"{socket.gethostname()}-{index}"
    check_recordable(str(folder))
    return folder


def take_over_saves(cluster: Cluster, data_dir: Path, indices: range) -> None:
    """Move here the packs of this machine's folders with those `indices`, which no node has now."""
    if not (first := folder_for(cluster, 0)):
        return
    for pack in sorted(first.parent.glob("*/state/*/*.pack")):
        host, _, index = (folder := pack.parents[2]).name.rpartition("-")
        if host == socket.gethostname() and index.isdigit() and int(index) in indices:
            try:
                _move(pack, data_dir / pack.relative_to(folder))
            except OSError as error:
                _log.warning(f"note: cannot move the saved {pack} to {data_dir}: {error.strerror}")


def _move(pack: Path, target: Path) -> None:
    """Either of two copies may be the only intact one, so neither replaces the other."""
    if target.exists():
        return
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
    pack.unlink()
