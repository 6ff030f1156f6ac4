"""What a worker asks of a `recon` command, beyond what those of any job do."""

import msgspec

from nearhit.jobs import messages
from nearhit.scans.volumes.spec import VolumeSpec
from nearhit.scans.volumes.staging import Draft

Committed = list[tuple[int, int]] | None
"""The ranges of a draft's rows that need not be written. None if the volume has its name."""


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


class Begin(msgspec.Struct, tag=True):
    """The answer is what is `Committed` of it."""

    draft: Draft
    wanted: VolumeSpec
    solve: str = ""


class CheckDraft(msgspec.Struct, tag=True):
    """An error unless that draft has been begun on the command's own disk."""

    draft: Draft


class Write(msgspec.Struct, tag=True):
    """The payload is a block as `[z, y, x]`, which can be written as it is."""

    draft: Draft
    y0: int
    z0: int


class Commit(msgspec.Struct, tag=True):
    """Only the command that has written these blocks heeds it. Another can't vouch for them."""

    draft: Draft
    cuts: list[int]
    blocks: list[tuple[int, int]]
    """Their `y0` and `z0`."""


class Finish(msgspec.Struct, tag=True):
    """The answer is the volume's path."""

    draft: Draft
    is_doubtful: bool


OfInputs = GetReferences | Read | RenewStamp | CheckScan | ReadInitial
Request = messages.Request | OfInputs | Begin | CheckDraft | Write | Commit | Finish
