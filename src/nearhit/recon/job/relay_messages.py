"""What a worker asks of a `recon` command, and what it gets back.

A connection starts with the job's id, and then carries one request after another.
"""

import msgspec

from nearhit.scans.volumes.spec import VolumeSpec
from nearhit.scans.volumes.staging import Draft


class Ping(msgspec.Struct, tag=True):
    pass


class GetReferences(msgspec.Struct, tag=True):
    pass


class Read(msgspec.Struct, tag=True):
    start: int
    stop: int


class ReadInitial(msgspec.Struct, tag=True):
    content: str
    box: list[tuple[int, int]]
    found: str = ""
    """The digest of what the node has read there itself. If that is right, the answer is empty."""


class RenewStamp(msgspec.Struct, tag=True):
    pass


class CheckScan(msgspec.Struct, tag=True):
    stamp: str


class Announce(msgspec.Struct, tag=True):
    """The payload is the leader's progress, or if `final` its report."""

    final: bool
    epoch: int = 0
    """The one that made the report."""


class Failing(msgspec.Struct, tag=True):
    """One node is about to fail the job in the registry, which may be on the same full disk."""

    why: str
    epoch: int


class Begin(msgspec.Struct, tag=True):
    draft: Draft
    wanted: VolumeSpec


class CheckDraft(msgspec.Struct, tag=True):
    """An error unless that draft has been begun on the command's own disk."""

    draft: Draft


class Write(msgspec.Struct, tag=True):
    """The payload is a block."""

    draft: Draft
    y0: int
    z0: int


class Commit(msgspec.Struct, tag=True):
    draft: Draft
    cuts: list[int]


class Finish(msgspec.Struct, tag=True):
    """The answer is the volume's path."""

    draft: Draft
    is_doubtful: bool


class Answer(msgspec.Struct):
    error: str = ""
    busy: bool = False
    """A beat, which says that the command is still at work on a request. The answer follows."""
    stalled: bool = False
    """Whether the command has been waiting for its disk for long."""
    collects: bool = False
    """Whether it is a `jobs collect`, which writes the volumes to a place of its own."""


Request = (
    Ping | GetReferences | Read | RenewStamp | CheckScan | Announce | Failing
    | Begin | CheckDraft | Write | Commit | Finish | ReadInitial
)  # fmt: skip
