"""What earlier releases stored, unpacked where it was made."""

import fcntl
import shutil
import subprocess
from contextlib import contextmanager

from tests.recon.jobs import command


@contextmanager
def unpacked(archive, folder):
    """Unpacked files have new inodes, as they have after a restore from a backup."""
    with open(f"{folder}.lock", "ab") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)  # other test runs use the same folder
        try:
            shutil.rmtree(folder, ignore_errors=True)
            folder.mkdir()
            subprocess.run(["tar", "-xf", archive, "-C", folder], check=True)
            yield folder
        finally:
            shutil.rmtree(folder, ignore_errors=True)


def run(folder, line, status=0):
    done = subprocess.run(
        command(*line.split()), cwd=folder, capture_output=True, text=True, timeout=200
    )
    assert done.returncode == status, done.stderr
    return done.stdout
