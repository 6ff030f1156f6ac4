"""Telling whether a scan's files are still the ones that a job was made from."""

import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from nearhit import waits
from nearhit.errors import NearhitError
from nearhit.recon.job.spec import digest
from nearhit.recon.job.synthetic import is_recipe, open_any
from nearhit.scans.scan import Scan

_Status = tuple[int, int, int] | None


@waits.on(waits.SCAN)
class ScanStamp:
    """The inode, size and date of every file that an open scan reads, as they are now."""

    def __init__(self, scan: Scan) -> None:
        self._found = {path: file_status(path) for path in scan.paths()}
        # Equal on machines that see the same files. Any copy of a recipe gives the same frames.
        recipe = is_recipe(scan.source) and Path(scan.source.path).read_bytes()
        self.text = digest(recipe or [*self._found.values()])
        self._renewing = threading.Lock()
        self._renewed = ""  # the file whose change was last found to be harmless

    def check(self, since: str | None = None) -> None:
        """Raise if a file has changed, or the stamp has been renewed since its text was `since`."""
        if path := self._changed() or (since not in (None, self.text) and self._renewed):
            raise NearhitError(
                f"{path} has changed since the job was submitted; "
                "run the command again once the scan is complete"
            )

    def renew(self, scan: Scan) -> str:
        """Accept files that were touched or copied again, if they still hold `scan`.

        Returns the text that now stands. Only for use before a read: during one, a file that ends
        up the same may have been half written. A large scan's earlier content is not known.
        """
        with self._renewing:
            if (path := self._changed()) and not scan.is_large:
                with suppress(NearhitError), open_any(scan.source) as reopened:
                    stamp = ScanStamp(reopened)
                    still_open = Scan(scan.source, scan.layout)
                    if reopened.fingerprint() == scan.fingerprint() == still_open.fingerprint():
                        self._renewed, self.text, self._found = path, stamp.text, stamp._found
            self.check()
            return self.text

    def _changed(self) -> str | None:
        """A file that has gone is no change: it is either still open, or fails when it is read."""
        changed = (
            path for path, was in self._found.items() if file_status(path) not in (was, None)
        )
        return next(changed, None)

    @contextmanager
    def unchanged(self) -> Iterator[None]:
        """Raise if what the block read can't be trusted. That also explains its own failure."""
        try:
            yield
        except Exception:
            self.check()
            raise
        self.check()


@waits.on(waits.SCAN)
def change_times(scan: Scan) -> str:
    """A digest of the times that nobody can put back. A `chmod` or a new link changes it too."""
    return digest([found and found.st_ctime_ns for found in map(_stat, scan.paths())])


def file_status(path: str) -> _Status:
    found = _stat(path)
    return (found.st_ino, found.st_size, found.st_mtime_ns) if found else None


def _stat(path: str) -> os.stat_result | None:
    try:
        # Opening a file makes an NFS client ask the server, rather than trust what it remembers.
        file = os.open(path, os.O_RDONLY)
    except OSError:
        return None
    try:
        return os.fstat(file)
    finally:
        os.close(file)
