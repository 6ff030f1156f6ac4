"""Messages to and from the state service of a node's agent.

Their lists grow with the state, so they travel in a frame's payload, ahead of any tile bytes. The
frame's header is the message's length and checksum: one wrong bit in an epoch or in a list of packs
to delete would cost a save.
"""

from collections.abc import Sequence
from typing import Annotated, Any

import msgspec
from msgspec.structs import replace

from nearhit.state.disks.store import PACK_NAME, RUN_NAME, SealedReceipt
from nearhit.state.packs import BLOCK_SIZE, Extent, checksum
from nearhit.state.records import Saved
from nearhit.wire.connection import Connection
from nearhit.wire.frames import Address, WireError

_MAX_MESSAGE = 256 << 20

PackName = Annotated[str, msgspec.Meta(pattern=rf"\A{PACK_NAME}\Z")]
RunName = Annotated[str, msgspec.Meta(pattern=rf"\A{RUN_NAME}\Z")]


class Disk(msgspec.Struct, frozen=True, array_like=True):
    """A node's disk, and the agent that serves it."""

    node: str
    id: str
    host: str
    address: Address
    rack: str = ""
    draining: bool = False


class _Message(msgspec.Struct, frozen=True, tag=True):
    pass


class Put(_Message, frozen=True):
    """Answered by `Working`. Then come `Data` messages until one is empty, and then `Done`.

    Each block is answered by `Working` too.
    """

    pack: PackName
    size: int


class Data(_Message, frozen=True):
    """Followed, in the same frame, by the bytes of the block with these extents."""

    extents: list[Extent]


class Link(_Message, frozen=True):
    """Take a pack as a hard link to the durable one in another data folder on this machine."""

    pack: PackName
    data_dir: str


class Read(_Message, frozen=True):
    """Answered by `Done` with the bytes, which the reader verifies."""

    pack: PackName
    offset: int
    size: Annotated[int, msgspec.Meta(gt=0, le=BLOCK_SIZE)]
    trickle: bool = False
    """For reading that goes on beside a solve."""
    mended: bool = False
    """Whether the holder is to mend its copy's bad pages by their parity."""


class Restore(_Message, frozen=True):
    """Put a pack together from whichever copies are intact, here or in the hand-off folder."""

    pack: PackName
    extents: list[Extent]
    sources: list[Disk]
    hand_off: bool = False
    links: bool = False
    """Whether a hard link to a copy on the same device will do, as it takes no room."""


class Shed(_Message, frozen=True):
    """Delete this disk's copy of a pack, if all the `keepers` stay and find theirs intact."""

    pack: PackName
    extents: list[Extent]
    keepers: list[Disk]


class List(_Message, frozen=True):
    """Only list the packs that each disk holds."""

    verify: dict[str, dict[PackName, list[Extent]]] | None = None
    """By disk id. With this, a disk lists only those that it has read through and found intact."""
    if_staying: bool = False
    """With this, a disk that is draining lists none."""


class Collect(_Message, frozen=True):
    """No save from before the request's epoch and this iteration is needed, except the last."""

    iteration: int
    unneeded: dict[str, list[str]]
    """By disk id, the packs that it has listed and that are no part of the last save."""
    receipt: SealedReceipt | None
    spared_epochs: int


class KeepReceipt(_Message, frozen=True):
    """Store the receipt of a commit that the disks have not heard of, and delete no pack."""

    receipt: SealedReceipt


class Sweep(_Message, frozen=True):
    """Delete the run's state if the registry says that it is no longer needed."""

    finished: bool = False
    """The sender's own word that the run has finished, for a registry that takes no writes."""


Broadcast = List | Collect | KeepReceipt | Sweep


def for_disks(operation: Broadcast, disks: Sequence[Disk]) -> Broadcast:
    """Only what concerns these disks, so that the message doesn't grow with all the others."""

    def theirs(by_disk: dict[str, Any]) -> dict[str, Any]:
        return {disk.id: by_disk[disk.id] for disk in disks if disk.id in by_disk}

    if isinstance(operation, Collect):
        return replace(operation, unneeded=theirs(operation.unneeded))
    if isinstance(operation, List) and operation.verify:
        return replace(operation, verify=theirs(operation.verify))
    return operation


class Relay(_Message, frozen=True):
    """Do `operation`, pass it to the disks in `onward`, and list the packs that each one holds."""

    operation: Broadcast
    onward: list[Disk]


class Measure(_Message, frozen=True):
    """Answered by `Done` with the disk's space."""


class Recall(_Message, frozen=True):
    """Answered by `Done` with what the disk holds of all runs of the request's job."""


Operation = Put | Link | Read | Restore | Shed | Relay | Measure | Recall


class Holdings(msgspec.Struct, frozen=True):
    """What a disk holds of one job."""

    receipts: dict[str, list[bytes]]  # by run
    epoch: int
    """The latest that it has heard of."""
    parts: list[str]
    """The paths of the parts of an `--out-on-nodes` volume."""
    part_runs: dict[str, int]
    """The runs that have written such parts, each with the last epoch in which it did."""
    manifests: dict[str, list[Saved]] = {}
    """By run, the saves whose manifests it holds, beyond those that its receipts name."""
    hints: dict[str, list[bytes]] = {}
    """By run, the receipts that came with the packs of another copy of the work folder."""
    other_jobs: list[str] = []
    """Those of which it holds state too."""
    part_notes: list[bytes] = []
    """What each epoch has noted of its parts."""


class Space(msgspec.Struct, frozen=True):
    """A disk's free bytes, and its device, which nodes on one machine may share."""

    device: int
    free: int


class Request(msgspec.Struct, frozen=True):
    """Names the disk, so that another node at a reused address is never counted as that disk."""

    disk: str
    run: RunName
    epoch: int | None
    operation: Operation


class Working(_Message, frozen=True):
    """Sent as a long operation progresses, so that only a stalled one times out."""

    rate: float = 0.0
    """During a `Put` or a `Restore`: the bytes a second at which the disk takes the pack."""
    left: int = 0
    """During a `Restore`: the bytes that are still to be written."""


class Done(_Message, frozen=True):
    """The last reply to a request that succeeded."""

    packs: dict[str, list[str]] = {}  # by disk id
    space: Space | None = None
    holdings: Holdings | None = None
    is_draining: bool = False


class Refused(_Message, frozen=True):
    """The last reply to a request that failed. `fenced` says that its epoch is over."""

    reason: str
    fenced: bool = False


Reply = Working | Done | Refused


def send(connection: Connection, message: msgspec.Struct, *data: memoryview) -> None:
    encoded = msgspec.msgpack.encode(message)
    connection.send((len(encoded), checksum(memoryview(encoded))), encoded, *data)


def receive(connection: Connection, kind: Any) -> Any:
    (size, expected), _ = connection.receive(tuple[int, int])
    if not 0 < size <= _MAX_MESSAGE:
        raise WireError(f"a message of {size} bytes is outside the limit of {_MAX_MESSAGE}")
    encoded = bytearray(size)
    connection.receive_into(encoded)
    if checksum(memoryview(encoded)) != expected:
        raise WireError("a message was damaged on its way")
    try:
        return msgspec.msgpack.decode(encoded, type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise WireError(f"a malformed message: {error}") from None
