"""Which copy of a cluster's folder last used a place outside it, which all the copies name."""

import os
from contextlib import suppress
from pathlib import Path

from nearhit.cluster.disk.files import draft

NAME = "used-by"


def note(place: Path, folder: Path | None) -> None:
    """A full disk must not stop the work, so the note may fail."""
    if folder and read(place) != folder:
        with suppress(OSError), draft(place, os.fsencode(folder), durable=True) as made:
            made.rename(place / NAME)


def read(place: Path) -> Path | None:
    with suppress(OSError):
        return Path(os.fsdecode((place / NAME).read_bytes()))
    return None
