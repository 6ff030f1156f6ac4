"""What earlier releases stored, unpacked where it was made."""

import fcntl
import os
import shutil
import subprocess
from contextlib import contextmanager

from tests.recon.jobs import command


@contextmanager
def unpacked(archive, folder):
    """Unpacked files have new inodes, as they have after a restore from a backup."""
    lock = os.open(folder.parent, os.O_RDONLY)
    try:
        fcntl.flock(lock, fcntl.LOCK_EX)  # other test runs use the same folder
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir()
        subprocess.run(["tar", "-xf", archive, "-C", folder], check=True)
        yield folder
    finally:
        shutil.rmtree(folder, ignore_errors=True)
        os.close(lock)


def run(folder, line):
    done = subprocess.run(
        command(*line.split()), cwd=folder, capture_output=True, text=True, timeout=200
    )
    assert done.returncode == 0, done.stderr
    return done.stdout
