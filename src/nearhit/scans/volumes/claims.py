"""Letting only one of several publishers rename its volume to a name, on any file system.

A publisher first renames its volume to a claim, within its draft. It then withdraws all other
claims to that name, by renaming them back. Only then does it look at what has the name, and move
its claim there. Of two publishers, the later therefore either sees the earlier one's volume, or has
made its last rename fail. Nobody holds a lock, so one that hangs or dies holds no other up.
"""

import errno
import glob
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import xxhash

from nearhit import libc
from nearhit.cluster.disk import nfs
from nearhit.errors import NearhitError

_CLAIM = ".claim-"


class Overtaken(Exception):
    """Another publisher came between, so this one must look again."""


@contextmanager
def claimed(volume: Path, target: Path) -> Iterator[Path]:
    """The name that a draft's `volume` has while it alone may become the `target`."""
    mark = _CLAIM + xxhash.xxh3_64_hexdigest(os.fsencode(target.name.casefold()))
    claim = volume.rename(volume.with_name(f"{volume.name}{mark}-{os.urandom(4).hex()}"))
    try:
        nfs.announce(claim.parent)
        for name in glob.glob(f".*.partial/*/*/*{mark}-*", root_dir=target.parent):
            if (rival := target.parent / name) != claim:
                _withdraw_rival(rival, target)
        yield claim
    except BaseException as error:
        has_lost = isinstance(error, FileExistsError) or not os.path.lexists(claim)
        with suppress(OSError):
            _withdraw(claim)
        if has_lost and isinstance(error, OSError | NearhitError):
            raise Overtaken from None
        raise


def withdraw_all(folder: Path) -> None:
    """Those in a draft's folder, whose publisher may have been paused or killed."""
    for name in glob.glob(f"*{_CLAIM}*", root_dir=folder):
        with suppress(OSError):
            _withdraw(folder / name)


def _withdraw(claim: Path) -> None:
    claim.rename(claim.with_name(claim.name.partition(_CLAIM)[0]))


def _withdraw_rival(rival: Path, target: Path) -> None:
    try:
        _withdraw(rival)
    except OSError:
        if os.path.lexists(rival):
            raise NearhitError(
                f"another user's job is about to write {target}, from {rival.parent}; choose "
                "another --out, or have that job resumed or cancelled"
            ) from None


def move(claim: Path, target: Path, is_taken: bool) -> None:
    """Afterwards `claim` may still be a name, of either volume.

    A name that was free is never taken from another program that came meanwhile.
    """
    if is_taken and claim.is_dir():
        _swap(claim, target)
    elif is_taken or not (libc.rename_to_free_name(claim, target) or _link(claim, target)):
        claim.rename(target)  # a folder replaces only an empty one


def _link(claim: Path, target: Path) -> bool:
    """False for a folder, and where links don't exist or can't cross folders."""
    try:
        os.link(claim, target, follow_symlinks=False)
    except OSError as error:
        if error.errno != errno.EEXIST:
            return False
        if not claim.samefile(target):  # NFS reports a repeated request as a failure
            raise
    return True


def _swap(new: Path, target: Path) -> None:
    """Where that takes several renames, a kill leaves the old volume beside the target."""
    if libc.exchange(new, target):
        return
    aside = target.with_name(f"{target.name[:200]}.replaced-{os.urandom(3).hex()}")
    target.rename(aside)
    try:
        new.rename(target)
    except OSError:
        aside.rename(target)
        raise
    with suppress(OSError):
        aside.rename(new)
