"""The start of the `nearhit` command, before its imports, which can take seconds on NFS."""

import gc
import sys

from nearhit.cluster.launch import stop_signal

_YOUNG_OBJECTS = 20_000  # at the usual 700, the collector takes a seventh of the imports' time


def main() -> None:
    if sys.argv[1:2] == ["recon"]:
        stop_signal.hold()  # the nodes' disks may hold a save that is yet to be handed off
        gc.set_threshold(_YOUNG_OBJECTS)
    from nearhit.cli import main as cli

    stop_signal.lift()  # reading the arguments looks at the scan, and nothing watches that
    cli.main()


if __name__ == "__main__":
    main()
