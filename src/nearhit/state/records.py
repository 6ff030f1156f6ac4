"""What is written down about a save: tiles, the manifest that lists them, and the job's record."""

from collections.abc import Iterable
from typing import Literal, NamedTuple, TypeVar

import msgspec
from msgspec.structs import replace

from nearhit.cluster.registry.base import check_format
from nearhit.errors import NearhitError
from nearhit.state.packs import EXTENT_SIZE, Extent, checksum

FORMAT = 1
LEAST_COPIES = 2

Status = Literal["running", "interrupted", "done", "failed", "cancelled"]


class Tile(msgspec.Struct, frozen=True, array_like=True):
    """Named bytes inside a pack, with a checksum for each `EXTENT_SIZE` of them.

    `holders` are the nodes that the pack was first written to. They are asked first, but only a
    node's own answer says whether it holds a copy now. `seal` is a checksum of this description,
    which travels to the leader by the caller's own means.
    """

    name: str
    size: int
    pack: str
    offset: int
    checksums: tuple[int, ...]
    holders: tuple[str, ...] = ()
    seal: int = 0

    def sealed(self) -> "Tile":
        described = msgspec.msgpack.encode(replace(self, seal=0))
        return replace(self, seal=checksum(memoryview(described)))

    def extents(self) -> list[Extent]:
        starts = range(0, self.size, EXTENT_SIZE)
        return [
            Extent(self.offset + start, min(EXTENT_SIZE, self.size - start), digest)
            for start, digest in zip(starts, self.checksums, strict=True)
        ]


def array_of(tile: Tile) -> str:
    """The name of the declared array that it is a tile of."""
    return tile.name.rpartition("-")[0]


class SavedArray(NamedTuple):
    """A declared array as a save holds it. Its tiles are numbered in C order."""

    name: str
    shape: tuple[int, ...]
    dtype: str
    grid: tuple[int, ...]
    """Into how many even tiles each axis is cut."""


class Manifest(msgspec.Struct, frozen=True):
    """Everything that a job needs in order to go on from `iteration`."""

    iteration: int
    epoch: int
    tiles: list[Tile]
    meta: bytes
    format: int = FORMAT
    findings: dict[str, bytes] = {}
    """Those that the job can't do without, but that are too large for every disk's receipt."""
    arrays: list[SavedArray] = []


class Saved(msgspec.Struct, frozen=True):
    """The last committed generation. Its manifest is stored as a tile of its own."""

    iteration: int
    epoch: int
    manifest: Tile
    copies: int = LEAST_COPIES
    """On how many disks it is to be kept, by whoever looks after it."""
    is_linked: bool | None = None
    """Whether its copies are links to one file, which doesn't count as saved. None if unsaid."""


class Receipt(msgspec.Struct, frozen=True):
    """What each disk keeps of a commit, in case the registry loses it."""

    saved: Saved
    saves: list[int]
    findings: dict[str, bytes]
    format: int = FORMAT

    def is_newer_than(self, other: Saved | None) -> bool:
        mine = self.saved
        return other is None or (mine.epoch, mine.iteration) > (other.epoch, other.iteration)


class JobRecord(msgspec.Struct, frozen=True):
    """A job's entry in the registry.

    `run` names the job's folder on each disk. It changes when a finished job is started afresh, so
    that nothing left over from the earlier run can be taken for, or delete, the new one's state.
    """

    run: str
    epoch: int = 0
    team: bytes = b""
    saved: Saved | None = None
    saves: list[int] = []
    status: Status = "running"
    message: str = ""
    discarded: bool = False
    raised_by: str = ""
    version: int = 0
    format: int = FORMAT
    ended: list[str] = []
    """The job's latest earlier runs, each of which had finished or been discarded."""
    overwrites: list[str] = []
    """The runs whose parts on the nodes the user has asked this one to replace."""
    set_aside: Receipt | None = None
    """The furthest save that an earlier release went on without, as it stayed out of reach."""
    set_aside_epochs: int = 0
    """The saves of epochs up to this are set aside: no disk deletes them before the run ends."""
    former_team: bytes = b""
    """The last team, while the epoch has none. It lists the recoveries so far."""
    copies: int | None = None
    """The number that a command last asked for."""
    follows_a_finish: bool = False
    """Whether the run before this one finished, and so was not given up."""
    is_restarted: bool = False
    """Whether the run began with `--restart`, which also gave up those that only disks know."""
    has_own_spec: bool = False
    """Whether its specification is stored under the run's name, as that of a lost run is."""
    displaced: list[str] = []
    """The unfinished runs whose place it has taken. Their saves stay until it ends."""
    given_up: str = ""
    """The manifest's pack of the latest save that its leader has given up, and may be deleting."""

    def without_team(self, epoch: int) -> "JobRecord":
        former = self.team or self.former_team
        return msgspec.structs.replace(self, epoch=epoch, team=b"", former_team=former)

    def may_go_over_to(self, receipt: Receipt) -> bool:
        """Whether that save is further than the last, or came after it and was not set aside."""
        if not self.saved or receipt.saved.iteration > self.saved.iteration:
            return True
        return self.lags_behind(receipt)

    def lags_behind(self, receipt: Receipt) -> bool:
        """Whether that save was committed after this record was written."""
        is_set_aside = self.set_aside and receipt.saved.epoch <= self.set_aside_epochs
        return receipt.is_newer_than(self.saved) and not is_set_aside

    @property
    def saved_iteration(self) -> int | None:
        """What the user is told."""
        return self.saved.iteration if self.saved and counts_as_saved(self.saved) else None

    @property
    def needs_state(self) -> bool:
        return self.status != "done" and not self.discarded


def copies_to_keep(asked: int | None, record: JobRecord | None) -> int:
    """Unless another number is `asked` for, as many as before."""
    if record:
        asked = asked or record.copies or (record.saved.copies if record.saved else None)
    return asked or LEAST_COPIES


def counts_as_saved(saved: Saved | None) -> bool:
    """Whether the user may be told so. A job goes on from its last commit in any case."""
    return saved is not None and not saved.is_linked


class PackContents(NamedTuple):
    """The tiles of one pack that a manifest needs, in the order in which they lie."""

    pack: str
    tiles: list[Tile]

    def extents(self) -> list[Extent]:
        return [extent for tile in self.tiles for extent in tile.extents()]

    def describe(self) -> str:
        first, last = self.tiles[0], self.tiles[-1]
        what = f"tile {first.name}"
        if last is not first:
            what = f"{len(self.tiles)} tiles from {first.name} to {last.name}"
        return f"{what} (saved on {' and '.join(first.holders)})"


def by_pack(tiles: Iterable[Tile]) -> list[PackContents]:
    packs: dict[str, list[Tile]] = {}
    for tile in sorted(tiles, key=lambda tile: tile.offset):
        packs.setdefault(tile.pack, []).append(tile)
    return [PackContents(*item) for item in packs.items()]


class _Versioned(msgspec.Struct):
    format: int


Document = TypeVar("Document", Manifest, JobRecord, Receipt)


def decode(data: bytes | bytearray, kind: type[Document], what: str) -> Document:
    """Parse a stored JSON document, refusing one in a format that this version doesn't know."""
    try:
        check_format(msgspec.json.decode(data, type=_Versioned).format, FORMAT, what)
        return msgspec.json.decode(data, type=kind, strict=False)  # 0.6.0 could store 3.0 for 3
    except msgspec.DecodeError as error:
        raise NearhitError(f"{what} is damaged: {error}") from None
