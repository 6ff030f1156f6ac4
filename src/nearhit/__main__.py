"""The start of the `nearhit` command, before its imports, which can take seconds on NFS."""

import sys

from nearhit.cluster.launch import stop_signal


def main() -> None:
    if sys.argv[1:2] == ["recon"]:
        stop_signal.hold()  # the nodes' disks may hold a save that is yet to be handed off
    from nearhit.cli import main as cli

    stop_signal.lift()  # reading the arguments looks at the scan, and nothing watches that
    cli.main()


if __name__ == "__main__":
    main()
