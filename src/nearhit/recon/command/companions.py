"""Where a file goes that is named after a volume: its list of shifts, or a batch's report.

Volumes in several formats, a sweep's and a doubtful one all lead to the same `NAME.ENDING`. If that
describes a volume that stays, the new file takes its own volume's whole name: `NAME.zarr.ENDING`.
"""

import os
import re
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from nearhit import waits
from nearhit.recon.job.options import Options
from nearhit.scans.volumes.spec import bare_name
from nearhit.scans.volumes.target import is_doubtful_name


@waits.on(waits.VOLUME)
class Companion:
    """That of the `volumes` that a run has written.

    `described_in` gives the volumes that an existing file is about, or None if it doesn't say.
    """

    def __init__(
        self,
        options: Options,
        volumes: list[str],
        ending: str,
        described_in: Callable[[Path], list[str] | None],
    ) -> None:
        paths = options.outputs if options.out_on_nodes else map(Path, volumes)
        self.volumes = [path.name for path in paths]
        self._folder, self._name = options.outputs[0].parent, bare_name(Path(options.out))
        self._ending, self._described_in = ending, described_in

    def path(self) -> Path:
        own = self._named(self.volumes[0])
        is_taken = not all(map(is_doubtful_name, self._other_owners()))
        return own if is_taken or os.path.exists(own) else self._named(self._name)

    def claim(self) -> Path:
        """Its path, from which a doubtful volume's file is first moved to that volume's name."""
        if (path := self.path()) == self._named(self._name) and (doubted := self._other_owners()):
            with suppress(OSError):  # writing the new file fails too, and says why
                path.rename(self._named(doubted[0]))
        return path

    def _named(self, name: str) -> Path:
        return self._folder / f"{name}{self._ending}"

    def _other_owners(self) -> list[str]:
        if not os.path.isfile(usual := self._named(self._name)):
            return []
        present = set(os.listdir(self._folder)) - set(self.volumes)
        if (described := self._described_in(usual)) is None:
            alike = re.compile(rf"{re.escape(self._name)}(_tv[\d.e+-]+)?")
            named = sorted(name for name in present if alike.fullmatch(bare_name(Path(name))))
            return [name for name in named if not self._named(name).exists()]
        return [name for name in map(os.path.basename, described) if name in present]
