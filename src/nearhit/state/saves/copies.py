"""Finding, checking and restoring the copies of a run's packs.

A disk counts as a copy only for the packs that it reports at the time of asking. So a node that
comes back with an empty or an old disk counts for nothing that it has lost.
"""

from collections import Counter
from collections.abc import Callable, Collection, Iterator, Set
from contextlib import suppress
from functools import cache
from pathlib import Path

from nearhit import waits
from nearhit.errors import NearhitError
from nearhit.parallel import parallel_map
from nearhit.state.disks import protocol
from nearhit.state.disks.gather import Gatherer, Source
from nearhit.state.disks.peers import FAN_OUT, STALL_SECONDS, Peers, cause
from nearhit.state.disks.protocol import Disk
from nearhit.state.disks.store import PackStore, handoff_store, node_stores, shared_stores
from nearhit.state.errors import FewerCopies, SaveDelayed, StateLost
from nearhit.state.packs import EXTENT_SIZE, Advancing, Extent, aligned_buffer, blocks, checksum
from nearhit.state.records import Manifest, PackContents, Saved, decode
from nearhit.state.saves.disk_rates import DiskRates
from nearhit.state.saves.placement import Placement
from nearhit.state.steps import reached
from nearhit.wire import WireError


class _TooSlow(OSError):
    """Ends the restoring of a copy that had better go to another disk."""


def lost(iteration: int, what: list[str]) -> StateLost:
    more = f"\n  and {len(what) - 10} more" if len(what) > 10 else ""
    return StateLost(
        f"The save of iteration {iteration} can't be read, and the job won't fall back to an "
        "earlier one. No intact copy can be reached of:\n  "
        + "\n  ".join(what[:10])
        + f"{more}\nBring one of those nodes back with its disk and run the command again, or "
        "discard the job to start from the beginning."
    )


@waits.on(waits.PEER)
class Copies:
    """The copies on the disks of one `placement`, which are listed once, when first needed.

    New copies go round the disks that are known to be `slow`, and those that prove so.
    With `links` they share the file of another copy, if that is on the same device.
    """

    def __init__(
        self,
        peers: Peers,
        placement: Placement,
        folder: Path | None,
        local: PackStore | None = None,
        slow: Collection[str] = (),
        links: bool = False,
    ) -> None:
        self._links = links
        self._slow, self._rates = set(slow), DiskRates()
        self._peers = peers
        self._placement = placement
        self._folder = folder
        self._local = local
        self._listing = cache(self._list)
        self._refusing: set[str] = set()
        """The nodes that would not take a copy, such as for lack of room."""

    def holders(self, pack: str) -> list[Disk]:
        return list(self._listing()[1].get(pack, ()))

    def other_packs(self, than: Set[str]) -> dict[str, list[str]]:
        """By the id of each disk that holds any."""
        others: dict[str, list[str]] = {}
        for pack in self._listing()[1].keys() - than:
            for disk in self.holders(pack):
                others.setdefault(disk.id, []).append(pack)
        return others

    def missing(self, packs: list[PackContents]) -> list[str]:
        if not (unheld := [contents for contents in packs if not self.holders(contents.pack)]):
            return []
        stores = shared_stores(self._folder, self._peers.run)
        shared = {pack for store in stores for pack in store.packs()}
        return [contents.describe() for contents in unheld if contents.pack not in shared]

    def gatherer(
        self,
        contents: PackContents,
        in_order: Callable[[list[Disk]], list[Disk]] = list,
        may_search: Callable[[], bool] = lambda: True,
    ) -> Gatherer:
        """This disk, the first holders, shared folders, and only then a search of every disk."""

        def sources() -> Iterator[Source]:
            if self._local:
                yield self._local
            first = [d for d in self._placement.disks if d.node in contents.tiles[0].holders]
            yield from in_order(first)
            yield from shared_stores(self._folder, self._peers.run)
            yield from self.holders(contents.pack) if may_search() else ()

        return Gatherer(self._peers, contents.pack, sources())

    def manifest(self, saved: Saved, stored: bytes = b"") -> Manifest:
        """It is read from a disk unless `stored` is an intact copy."""
        starts = range(0, len(stored), EXTENT_SIZE)
        sums = tuple(checksum(memoryview(stored)[start:][:EXTENT_SIZE]) for start in starts)
        if sums != saved.manifest.checksums:
            stored = self.stored_manifest(saved)
        return decode(stored, Manifest, f"The manifest of iteration {saved.iteration}")

    def stored_manifest(self, saved: Saved) -> bytes:
        contents = PackContents(saved.manifest.pack, [saved.manifest])
        encoded, buffer = bytearray(), aligned_buffer()
        try:
            with self.gatherer(contents) as gatherer:
                for block in blocks(contents.extents()):
                    data = gatherer.read(block, buffer)
                    encoded += b"".join(block.part(data, extent) for extent in block.extents)
        except StateLost as error:
            raise lost(saved.iteration, [f"{contents.describe()}: {error}"]) from None
        return bytes(encoded)

    def ensure(self, packs: list[PackContents], *, verify: bool) -> None:
        """Give each pack the copies that the placement wants, as far as can be.

        Raises `FewerCopies` unless they are then enough, `SaveDelayed` unless they count, and
        `StateLost` if some pack has no copy left at all. With `verify`, a copy counts only once its
        holder has read it through.
        """
        if not self._listing()[0]:
            self._peers.silent.clear()
            raise SaveDelayed("no node's agent answers")

        asked, good = self._verify(packs) if verify else self._listing()

        def rotten(pack: str) -> list[Disk]:
            return [d for d in self.holders(pack) if d.id in asked and d not in good.get(pack, ())]

        lacking = [
            c for c in packs if rotten(c.pack) or not self._placement.apart(good.get(c.pack, ()))
        ]
        problems = parallel_map(
            lambda c: self._complete(c, good.get(c.pack, []), rotten(c.pack)), lacking, FAN_OUT
        )
        for kind in (StateLost, SaveDelayed, FewerCopies):
            if error := next((p for p in problems if type(p) is kind), None):
                self._peers.silent.clear()  # they are needed, so next time they are worth the wait
                raise error

    def damaged(self, packs: list[PackContents]) -> list[PackContents]:
        """Those of which some disk holds a copy that is not intact. Every copy is read through."""
        answered, good = self._verify(packs)
        held = self._list()[1]  # afterwards, since a later save may have replaced them meanwhile
        return [
            contents
            for contents in packs
            if any(
                disk.id in answered and disk not in good.get(contents.pack, ())
                for disk in held.get(contents.pack, ())
                if disk in self.holders(contents.pack)
            )
        ]

    def surplus(self, contents: PackContents) -> list[Disk]:
        """The holders that the pack can do without. Its first holders were spread most evenly."""
        placement, first = self._placement, contents.tiles[0].holders
        keepers = holders = self.holders(contents.pack)
        suffice = placement.apart if placement.apart(holders) else placement.enough
        for disk in sorted(holders, key=lambda disk: (not disk.draining, disk.node in first)):
            if suffice(others := [each for each in keepers if each != disk]):
                keepers = others
        return [disk for disk in holders if disk not in keepers]

    def shed(self, packs: list[PackContents]) -> None:
        """Have the `surplus` copies deleted. Each holder first makes sure of the others."""

        def shed(contents: PackContents) -> None:
            surplus = self.surplus(contents)
            keepers = [disk for disk in self.holders(contents.pack) if disk not in surplus]
            for disk in surplus:
                with suppress(OSError):
                    order = protocol.Shed(contents.pack, contents.extents(), keepers)
                    self._peers.call(disk, order, STALL_SECONDS)

        self._listing()
        parallel_map(shed, packs, FAN_OUT)

    def with_enough_intact(self, packs: list[PackContents]) -> set[str]:
        """The names of those that have all their copies, each of which is read through."""
        good = self._verify(packs)[1]
        return {c.pack for c in packs if self._placement.enough(good.get(c.pack, ()))}

    def hand_off(self, packs: list[PackContents]) -> None:
        """See to it that the cluster's folder holds the packs.

        It does if two nodes keep them there. Otherwise a holder checks or makes a copy in the
        hand-off folder, and if none can, this process does.
        """
        folder, run = self._folder, self._peers.run
        assert folder
        kept = Counter(pack for store in node_stores(folder, run) for pack in store.packs())

        def copy(contents: PackContents) -> None:
            first, holders = contents.tiles[0].holders[:1], self.holders(contents.pack)
            disks = self._placement.disks
            others = [disks[hash(contents.pack) % len(disks)]] if disks else []
            for disk in sorted(holders, key=lambda d: d.node not in first) or others:
                with suppress(OSError):
                    return self._restore(contents, disk, hand_off=True)
            with self.gatherer(contents) as gatherer:
                gatherer.copy_to(handoff_store(folder, run), contents.extents(), unless_intact=True)

        if lacking := [contents for contents in packs if kept[contents.pack] < 2]:
            self._listing()
            parallel_map(copy, lacking, FAN_OUT)

    def _verify(self, packs: list[PackContents]) -> tuple[set[str], dict[str, list[Disk]]]:
        """Like `_list`, with only the listed copies of these packs that prove intact."""
        to_read: dict[str, dict[str, list[Extent]]] = {}
        for contents in packs:
            for disk in self.holders(contents.pack):
                to_read.setdefault(disk.id, {})[contents.pack] = contents.extents()
        return self._list(to_read)

    def _list(
        self, verify: dict[str, dict[str, list[Extent]]] | None = None
    ) -> tuple[set[str], dict[str, list[Disk]]]:
        """The ids of the disks that answered, and the holders of each pack."""
        held = self._peers.broadcast(protocol.List(verify), self._placement.disks)
        holders: dict[str, list[Disk]] = {}
        for disk in self._placement.disks:
            for pack in held.get(disk.id, ()):
                holders.setdefault(pack, []).append(disk)
        return set(held), holders

    def _complete(
        self, contents: PackContents, good: list[Disk], rotten: list[Disk]
    ) -> NearhitError | None:
        placement, good, answered = self._placement, list(good), self._listing()[0]
        silent = {d.node: "it doesn't answer" for d in placement.disks if d.id not in answered}
        problems: dict[str, str] = {}

        def choose(but: Collection[str]) -> list[Disk]:
            refusing = self._refusing.copy() if placement.enough(good) else ()
            return placement.choose(origin, good, {*problems, *silent, *refusing, *but})

        def stand_ins(slow: Collection[str]) -> list[Disk]:
            return more if placement.enough(good + (more := choose(slow))) else []

        def copy_to(disk: Disk, goes_round: bool = False) -> bool:
            """False if the disk has not answered."""

            def advancing(rate: float, left: int) -> None:
                self._rates.note(node := disk.node, rate)
                is_slow = self._rates.is_slow(node, left) or self._rates.is_suspect(node, left)
                if goes_round and is_slow and stand_ins({*self._slow, node}):
                    raise _TooSlow

            try:
                self._restore(contents, disk, good, advancing=advancing)
            except _TooSlow:
                self._slow.add(disk.node)
                return True
            except OSError as error:
                problems[disk.node] = cause(error)
                self._refusing.add(disk.node)
                return not isinstance(error, WireError)
            good.append(disk)
            reached("repair.copied", run=self._peers.run, pack=contents.pack, node=disk.node)
            return True

        for disk in rotten:  # needed or not, since a count that doesn't read them trusts them
            copy_to(disk)
        makers = [disk for disk in good if disk.node in contents.tiles[0].holders[:1]]
        origin = [*makers, *good, placement.disks[hash(contents.pack) % len(placement.disks)]][0]
        while True:
            fast = stand_ins(self._slow.copy())
            if not (more := fast or ([] if placement.enough(good) else choose(()))):
                break
            if not copy_to(more[0], goes_round=bool(fast)) and placement.enough(good):
                break  # a silent rack is worth one wait each time, not one for each of its disks
        if placement.enough(good):
            return None
        if placement.counts(good):
            why = placement.shortfall(problems | silent)
            return FewerCopies(f"saves go on, but with fewer copies than they should have: {why}")
        kind, holders = (
            (SaveDelayed, "only one disk holds") if good else (StateLost, "no disk holds")
        )
        if len(good) > 1:
            is_one_host = placement.spans_hosts and len({disk.host for disk in good}) == 1
            holders = "only one host holds" if is_one_host else "too few disks hold"
        return kind(f"{holders} {contents.describe()}: {placement.shortfall(problems | silent)}")

    def _restore(
        self,
        contents: PackContents,
        disk: Disk,
        good: list[Disk] | None = None,
        hand_off: bool = False,
        advancing: Advancing = lambda *_: None,
    ) -> None:
        sources = [
            d for d in dict.fromkeys((good or []) + self.holders(contents.pack)) if d != disk
        ]
        sources.sort(key=lambda source: source.node in self._slow)
        restore = protocol.Restore(
            contents.pack, contents.extents(), sources, hand_off, self._links
        )
        with self._peers.session(disk) as session:
            session.restore(restore, advancing)
