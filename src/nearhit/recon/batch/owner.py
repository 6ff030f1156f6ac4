"""The scan that a name in a batch's folder belongs to."""

import os
from contextlib import suppress
from pathlib import Path
from typing import Self

import msgspec
import xxhash

_BLOCKS, _BLOCK_BYTES = 16, 1 << 16


class Owner(msgspec.Struct, frozen=True):
    """A scan's path from the output folder still finds it if both are moved together."""

    absolute: str
    relative: str
    sample: str = ""
    """A digest of some of its bytes. 0.4.0 recorded none."""

    @classmethod
    def of(cls, scan: Path, folder: Path) -> Self:
        return cls(str(scan), os.path.relpath(scan, folder), _sample(scan))

    def is_now(self, scan: "Owner", folder: Path) -> bool:
        """Whether this is the `scan`, which has one of its paths.

        Once something has moved, either path may lead to another scan, so the content decides.
        """
        if (self.absolute, self.relative) == (scan.absolute, scan.relative):
            return True
        if self.sample:
            return self.sample == scan.sample
        found = map(_sample, (Path(self.absolute), folder / self.relative))
        return set(found) <= {"", scan.sample}

    def may_have_moved_to(self, scan: "Owner", folder: Path) -> bool:
        """The `scan` has neither path. A copy is another scan, and linked frames may differ."""
        is_alike = Path(self.absolute).name == Path(scan.absolute).name and bool(self.sample)
        if not (is_alike and self.sample == scan.sample):
            return False
        places = {os.path.realpath(path) for path in (self.absolute, folder / self.relative)}
        others = places - {os.path.realpath(scan.absolute)}  # a link may have been left behind
        return self.sample not in map(_sample, map(Path, others))


def _sample(scan: Path) -> str:
    """Empty if the scan can't be read."""
    with suppress(OSError):
        files = [path for path in (sorted(scan.rglob("*")) or [scan]) if path.is_file()]
        found = xxhash.xxh3_64()
        for block in range(_BLOCKS if files else 0):
            with files[len(files) * block // _BLOCKS].open("rb") as file:
                file.seek(os.fstat(file.fileno()).st_size * block // _BLOCKS)
                found.update(file.read(_BLOCK_BYTES))
        return found.hexdigest() if files else ""
    return ""
