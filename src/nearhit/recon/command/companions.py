"""Where a file goes that is named after a volume: its list of shifts, or a batch's report.

Volumes in several formats, a sweep's and a doubtful one all lead to the same `NAME.ENDING`. If that
describes a volume that stays, the new file takes its own volume's whole name: `NAME.zarr.ENDING`.
That of a volume in parts is `NAME.h5@JOB`.
"""

import os
import re
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from itertools import chain, count
from pathlib import Path

from nearhit import waits
from nearhit.recon.job.options import Options
from nearhit.scans.volumes.spec import bare_name, is_doubtful_name

_ON_NODES = re.compile(r"@[0-9a-f]{16}$")


@waits.on(waits.VOLUME)
class Companion:
    """That of the `volumes` that a run has written.

    `described_in` gives the volumes that an existing file is about, or None if it doesn't say.
    It never takes the place of the file that the run was `given`.
    """

    def __init__(
        self,
        options: Options,
        volumes: list[str],
        ending: str,
        described_in: Callable[[Path], list[str] | None],
        given: str | None = None,
    ) -> None:
        self.volumes = [Path(volume).name for volume in volumes]
        if options.out_on_nodes:  # each job's parts lie in a folder that has its id
            self.volumes = [f"{out.name}@{Path(volumes[0]).parent.name}" for out in options.outputs]
        self._folder, self._name = options.outputs[0].parent, bare_name(Path(options.out))
        self._ending, self._described_in = ending, described_in
        self._given = given and os.path.realpath(given)

    def path(self) -> Path:
        """The file that describes these very volumes, or else the first that no other needs."""
        names = [self._name, *self.volumes]
        for path in self._places(names):
            if self._described(path) == self.volumes:
                return path
        numbered = (f"{self.volumes[0]}-{number}" for number in count(2))
        paths = self._places(chain(names, numbered))
        return next(path for path in paths if all(map(is_doubtful_name, self._other_owners(path))))

    def claim(self) -> Path:
        """Its path, from which a doubtful volume's file is first moved to that volume's name."""
        if doubted := self._other_owners(path := self.path()):
            with suppress(OSError):  # writing the new file fails too, and says why
                path.rename(self._named(doubted[0]))
        return path

    def _places(self, names: Iterable[str]) -> Iterator[Path]:
        return (path for path in map(self._named, names) if os.path.realpath(path) != self._given)

    def _named(self, name: str) -> Path:
        return self._folder / f"{name}{self._ending}"

    def _other_owners(self, path: Path) -> list[str]:
        others = (name for name in self._described(path) if name not in self.volumes)
        return [name for name in others if self._may_exist(name)]

    def _may_exist(self, name: str) -> bool:
        return bool(_ON_NODES.search(name)) or os.path.lexists(self._folder / name)

    def _described(self, path: Path) -> list[str]:
        if not os.path.isfile(path):
            return []
        if (described := self._described_in(path)) is not None:
            return [os.path.basename(volume) for volume in described]
        alike = re.compile(rf"{re.escape(self._name)}(_tv[\d.e+-]+)?")
        named = (each.name for each in self._folder.iterdir() if alike.fullmatch(bare_name(each)))
        return sorted(name for name in named if not self._named(name).exists())
