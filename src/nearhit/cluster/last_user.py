"""Which copy of a cluster's folder last used a place outside it, which all the copies name."""

import os
from contextlib import suppress
from pathlib import Path

from nearhit.cluster.disk.files import draft
from nearhit.errors import NearhitError

NAME = "used-by"


def note(place: Path, folder: Path | None) -> None:
    """A full disk must not stop the work, so the note may fail."""
    if folder and read(place) != folder:
        with suppress(OSError), draft(place, os.fsencode(folder), durable=True) as made:
            made.rename(place / NAME)


def check_unshared(place: Path, folder: Path | None) -> None:
    """A copy of a cluster's folder may hold a link to the original's data folder."""
    if not (folder and place.is_relative_to(folder) and (user := read(place))):
        return
    with suppress(OSError):
        if not user.samefile(folder) and place.samefile(user / place.relative_to(folder)):
            raise NearhitError(
                f"{place} leads to a folder that {user} uses, whose saves this copy would delete; "
                "copy what the link leads to, as `cp -aL` does"
            )


def read(place: Path) -> Path | None:
    with suppress(OSError):
        return Path(os.fsdecode((place / NAME).read_bytes()))
    return None
