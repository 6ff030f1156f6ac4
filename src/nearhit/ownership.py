"""Whether a folder or a secret that is already there can be trusted as this user's own.

Names such as `OUT.work` are predictable, so in a shared folder another user can make them first.
Root is trusted, and so is a group to which the owner has opened the folder.
"""

import os
import shlex
import stat
import tempfile
from contextlib import suppress
from pathlib import Path

from nearhit import waits
from nearhit.errors import NearhitError

FOLDER_MODE = 0o775
"""For new folders, so that they pass under any umask."""


class NotOwned(NearhitError):
    """Another user has made it, or could have changed it."""


@waits.on(waits.FILE)
def check_folder(folder: Path, remedy: str, is_for_outputs: bool = False) -> None:
    """Refuse another user's folder or link, and a folder that all can write. It may be missing.

    One that `is_for_outputs` passes on a disk without permissions, where all can change those too.
    """
    with suppress(OSError):  # whoever uses the folder will say what is wrong with it
        check_owner(folder, folder.lstat(), remedy)
        check_owner(folder, found := folder.stat(), remedy)
        if found.st_mode & stat.S_IWOTH and _all_can_reach(folder):
            if not ((new := _new_file_in(folder)) and new.st_mode & stat.S_IWOTH):
                remedy = f"run {_chmod('w', folder)}, or {remedy}"
            elif is_for_outputs:
                return
            raise NotOwned(f"all users can write to {folder}; {remedy}")


@waits.on(waits.FILE)
def check_owner(path: Path, found: os.stat_result, remedy: str) -> None:
    """`found` is the status of what has been opened under that name."""
    if found.st_uid not in (0, os.geteuid()) and found.st_uid != _owner_of_new_files(path, found):
        raise NotOwned(f"{path} belongs to another user (uid {found.st_uid}); {remedy}")


@waits.on(waits.FILE)
def check_unexposed(secret: Path, found: os.stat_result) -> None:
    if found.st_mode & (stat.S_IROTH | stat.S_IWOTH) and _all_can_reach(secret):
        raise NotOwned(
            f"all users can open the secret {secret}, and with it run code as the nodes' user; "
            f"run {_chmod('rw', secret)}"
        )


def _owner_of_new_files(path: Path, found: os.stat_result) -> int | None:
    """A file server may show this user under another number, as NFS does root."""
    new = _new_file_in(path if stat.S_ISDIR(found.st_mode) else path.parent)
    return new.st_uid if new else None


def _new_file_in(folder: Path) -> os.stat_result | None:
    """How a file shows there that was made for this user alone."""
    with suppress(OSError), tempfile.TemporaryFile(dir=folder) as new:
        return os.fstat(new.fileno())
    return None


def _all_can_reach(path: Path) -> bool:
    return all(folder.stat().st_mode & stat.S_IXOTH for folder in path.resolve().parents)


def _chmod(rights: str, path: Path) -> str:
    return f"`chmod o-{rights} {shlex.quote(str(path))}`"
