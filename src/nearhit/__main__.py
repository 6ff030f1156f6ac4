"""The start of the `nearhit` command, before its imports, which can take seconds on NFS."""

import atexit
import os
import sys

from nearhit.cluster.launch import stop_signal
from nearhit.garbage import uncollected


def _start_again_in_utf_8() -> None:
    """An ASCII locale says nothing of other characters, so names and text are taken as UTF-8.

    Python settles that as it starts. The variable passes it on to the command's children.
    """
    command = [sys.executable, "-X", "utf8", *sys.orig_argv[1:]]
    os.execve(sys.executable, command, {**os.environ, "PYTHONUTF8": "1"})


def main() -> None:
    if sys.getfilesystemencoding() == "ascii":
        _start_again_in_utf_8()
    succeeded = False

    def leave_at_once() -> None:
        """Once all threads and other handlers have ended. Freeing the modules takes 0.2 s."""
        if succeeded:
            for stream in filter(None, (sys.stdout, sys.stderr)):
                stream.flush()
            os._exit(0)

    if sys.argv[1:2] == ["recon"]:
        stop_signal.hold()  # the nodes' disks may hold a save that is yet to be handed off
        atexit.register(leave_at_once)
    with uncollected():
        from nearhit.cli import main as cli

    stop_signal.lift()  # reading the arguments looks at the scan, and nothing watches that
    try:
        cli.main()
    except SystemExit as end:
        succeeded = not end.code
        raise


if __name__ == "__main__":
    main()
