"""A process's way into a cluster: its registry, its secret and its members."""

import hmac
import os
from contextlib import suppress
from pathlib import Path
from typing import Self

from nearhit import ownership
from nearhit.cluster import cluster_folder
from nearhit.cluster.disk import nfs
from nearhit.cluster.membership.member import Member
from nearhit.cluster.membership.roster import Roster
from nearhit.cluster.registry import etcd_url
from nearhit.cluster.registry.base import Registry
from nearhit.cluster.registry.folder import FolderRegistry
from nearhit.cluster.resources import machine_identity
from nearhit.errors import NearhitError
from nearhit.wire import handshake

__all__ = ["Cluster", "Member"]

SECRET_VARIABLE = "NEARHIT_SECRET"
SECRET_FILE_VARIABLE = "NEARHIT_SECRET_FILE"
NODE_VARIABLE = "NEARHIT_NODE"
_SHORTEST_SECRET = 16
_LONGEST_SECRET = 4096
_IF_ANOTHERS = (
    "use a folder of your own. To add a node to another user's cluster, which lets that user run "
    "code as you, name its secret with `nearhit node --secret-file`"
)


class Cluster:
    """An opened cluster. Thread-safe, and holds nothing that needs closing.

    `spec` is its folder or its URL. It never holds a password, so it may be printed and passed on.
    """

    def __init__(self, spec: str, registry: Registry, secret: bytes, folder: Path | None) -> None:
        self.spec = spec
        self.registry = registry
        self.secret = secret
        handshake.stretched(secret)  # now, and not within the deadline of a lookup
        self.folder = folder
        self.roster = Roster(registry, secret, self.identity, self.is_anothers)

    @classmethod
    def open(
        cls,
        place: str | os.PathLike[str],
        *,
        create: bool = False,
        as_it_is: bool = False,
        to_serve: bool = False,
    ) -> Self:
        """Open a folder or an etcd URL. With `create`, a folder need not hold a cluster yet.

        A missing registry is made anew, unless the folder is to be left `as_it_is`. A process that
        is `to_serve` the cluster, or may `create` it, runs what the secret's holders ask for. So
        the folder and the secret must be this user's own, unless the user has named that secret.
        """
        spec = os.fspath(place)
        if etcd_url.is_url(spec):
            from nearhit.cluster.registry.etcd_large_values import LargeValueRegistry

            url = etcd_url.parse(spec)
            secret = _given_secret()
            return cls(url.text, LargeValueRegistry(spec, secret), secret, None)
        folder = (given := Path(spec).expanduser()).resolve()
        nfs.refresh_way_to(folder / cluster_folder.MARKER)
        if must_be_own := (create or to_serve) and not _is_named(folder / "secret"):
            ownership.check_folder(given, _IF_ANOTHERS)
        cluster_folder.prepare(folder, create=create)
        secret = _secret_from(folder / "secret", must_be_own)
        registry = FolderRegistry(folder / "registry", secret, create=not as_it_is)
        return cls(str(folder), registry, secret, folder)

    @property
    def identity(self) -> str:
        """Tells clusters apart, wherever the folder is mounted and however etcd is reached."""
        return self._named_by(self.secret)

    @property
    def public_identity(self) -> str:
        """The same for others' eyes, since a short secret can't be guessed quickly from it."""
        return self._named_by(handshake.stretched(self.secret))

    def _named_by(self, key: bytes) -> str:
        name = "" if self.folder else etcd_url.parse(self.spec).name
        return hmac.digest(key, f"identity {name}".encode(), "sha256").hex()[:12]

    def is_anothers(self, member: Member) -> bool:
        """A copy of a cluster's folder lists the original's nodes, which serve only that."""
        if not self.folder or member.cluster in ("", self.spec):
            return False
        with suppress(OSError):
            if cluster_folder.holds_cluster(served := Path(member.cluster)):
                return _whichever_mount(served) != _whichever_mount(self.folder)
        return False

    def members(self, max_age: float = 0.0) -> list[Member]:
        """Every node that has joined, up or not, in order of name."""
        return list(self.roster.refresh(max_age).in_order)

    @property
    def poll_interval(self) -> float:
        """Seconds between calls to `members` for something that runs on every node."""
        return self.roster.view.poll_interval

    def local_member(self) -> Member | None:
        return local_among(self.members())


def _whichever_mount(folder: Path) -> tuple[int, int]:
    """Unlike the device's number, this is the same for two mounts of one shared folder."""
    return folder.stat().st_ino, os.statvfs(folder).f_fsid


def local_among(members: list[Member]) -> Member | None:
    """A live node on this machine: the one that started this process, if any did."""
    here = machine_identity()
    local = [member for member in members if member.up and member.host == here]
    parent = os.environ.get(NODE_VARIABLE)
    return min(local, key=lambda m: (m.name != parent, m.cache is None), default=None)


def _given_secret() -> bytes:
    if path := os.environ.get(SECRET_FILE_VARIABLE):
        return _secret_from(Path(path))
    if text := os.environ.get(SECRET_VARIABLE):
        return _checked_secret(os.fsencode(text), SECRET_VARIABLE)
    raise NearhitError(
        f"a cluster in etcd needs its secret: set {SECRET_FILE_VARIABLE} to a file that holds it, "
        f"or {SECRET_VARIABLE} to the secret itself (`openssl rand -hex 32` makes one)"
    )


def _is_named(secret: Path) -> bool:
    named = os.environ.get(SECRET_FILE_VARIABLE)
    return bool(named and Path(named).resolve() == secret.resolve())


def _secret_from(path: Path, must_be_own: bool = False) -> bytes:
    try:
        with open(path, "rb") as file:
            if must_be_own:
                for found in path.lstat(), os.fstat(file.fileno()):
                    ownership.check_owner(path, found, _IF_ANOTHERS)
            ownership.check_unexposed(path, os.fstat(file.fileno()))
            return _checked_secret(file.read(_LONGEST_SECRET + 1), str(path))
    except OSError as error:
        raise NearhitError(f"cannot read the cluster secret {path}: {error.strerror}") from None


def _checked_secret(secret: bytes, source: str) -> bytes:
    if len(secret) > _LONGEST_SECRET or len(secret.strip()) < _SHORTEST_SECRET:
        raise NearhitError(
            f"the secret in {source} must have {_SHORTEST_SECRET} to {_LONGEST_SECRET} characters"
        )
    return secret.strip()
