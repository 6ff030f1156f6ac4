"""Data folders that act as disks of a given size, without the right to mount any."""

import errno
import os
import shutil
from contextlib import suppress
from pathlib import Path

from nearhit.cluster.disk import space


def limit(patch, parent, size):
    """Each folder in `parent` has `size(folder)` bytes for its saves. `patch` is like `setattr`."""
    check_room, disk_usage = space._check_room, shutil.disk_usage

    def free(path):
        if not Path(path).is_relative_to(parent):
            return None
        folder = parent / Path(path).relative_to(parent).parts[0]
        return size(folder) - used(folder)

    def check(descriptor, wanted):
        room = free(os.readlink(f"/proc/self/fd/{descriptor}"))
        if room is not None and room < wanted:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        check_room(descriptor, wanted)

    def usage(path):
        found, room = disk_usage(path), free(path)
        return found if room is None else found._replace(free=max(room, 0))

    patch(space, "_check_room", check)
    patch(shutil, "disk_usage", usage)


def used(folder):
    files = {}
    for within, _, names in os.walk(folder / "state"):
        for name in names:
            with suppress(FileNotFoundError):
                found = os.stat(os.path.join(within, name))
                files[found.st_ino] = found.st_size
    return sum(files.values())
