"""Reading a pack from wherever its extents are intact."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack
from functools import partial
from typing import Self

from nearhit.state import xor_page
from nearhit.state.disks.peers import Peers, cause
from nearhit.state.disks.protocol import Disk
from nearhit.state.disks.store import PackStore
from nearhit.state.errors import StateLost
from nearhit.state.packs import PAGE, Advancing, Block, Extent, aligned_buffer, blocks
from nearhit.state.scrubbing import scrub
from nearhit.wire import NotListening, Unauthenticated, WireError

Source = PackStore | Disk
Read = Callable[[int, memoryview], None]
"""Fills an aligned buffer of whole pages from that offset of one copy of a pack."""


class Gatherer:
    """Reads blocks of one pack, taking each extent from the first source where it verifies.

    If it verifies nowhere, a copy's parity may mend it.
    `sources` is consumed only as far as needed, so its later items may be costly to find.
    """

    def __init__(
        self, peers: Peers, pack: str, sources: Iterable[Source], trickle: bool = False
    ) -> None:
        self._trickle = trickle
        self._peers = peers
        self._pack = pack
        self._untried = iter(sources)
        self._readers: dict[str, Read] = {}
        self._menders: dict[str, Read] = {}
        """Also of the copies that have failed a read, since that may be one bad sector."""
        self._problems: dict[str, str] = {}
        self.late: set[str] = set()
        """The nodes that did not answer in time, or whose connection broke."""
        self._stack = ExitStack()

    def read(self, block: Block, buffer: memoryview) -> memoryview:
        """The block's verified bytes, at the start of an aligned `buffer`.

        A holder that is only slow may have an intact copy, so that is a `TimeoutError`, not a loss.
        """
        self._peers.check_open()
        data = buffer[: block.size]
        wanted = [block]
        for name, read in self._sources():
            damaged: list[Extent] = []
            for part in wanted:
                into = data[part.offset - block.offset :][: part.size]
                try:
                    read(part.offset, into)
                except OSError as error:
                    self._failed(name, error)
                    self._readers.pop(name, None)
                    break
                damaged += part.damaged(into)
            else:
                if not damaged:
                    return data
                self._problems[name] = "its copy fails the checksum"
                wanted = [Block([extent]) for extent in damaged]
        extents = [extent for part in wanted for extent in part.extents]
        if all(self._mend(extent, data[extent.offset - block.offset :]) for extent in extents):
            return data
        self._peers.check_open()
        problems = "; ".join(f"{name}: {why}" for name, why in self._problems.items())
        if self.late:
            raise TimeoutError(f"a holder of {self._pack} is too slow to answer: {problems}")
        raise StateLost(problems or "no node that is up holds it")

    def copy_to(
        self,
        target: PackStore,
        extents: list[Extent],
        advancing: Advancing = lambda *_: None,
        unless_intact: bool = False,
    ) -> None:
        """Write the pack there, durably."""
        if unless_intact and is_intact(target, self._pack, extents, partial(advancing, 0.0, 0)):
            return
        parts, buffer = list(blocks(extents)), aligned_buffer()
        size = parts[-1].offset + parts[-1].size if parts else PAGE
        with target.writer(self._pack, size, self._peers.epoch_to_write) as writer:
            for block in parts:
                writer.write(block.offset, self.read(block, buffer))
                advancing(writer.rate, size - block.offset - block.size)
            writer.finish()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._stack.close()

    def _mend(self, extent: Extent, into: memoryview) -> bool:
        block = Block([extent])
        for name in [name for name in self._menders if name not in self.late]:
            try:
                self._menders[name](extent.offset, pages := into[: block.size])
                if not block.damaged(pages):
                    return True
                if name in self._readers and xor_page.mend(self._readers[name], extent, pages):
                    return True
            except OSError as error:
                self._failed(name, error)
        return False

    def _failed(self, name: str, error: OSError) -> None:
        self._problems[name] = cause(error)
        if isinstance(error, WireError) and not isinstance(error, NotListening | Unauthenticated):
            self.late.add(name)

    def _sources(self) -> Iterator[tuple[str, Read]]:
        yield from list(self._readers.items())
        for source in self._untried:
            name = str(source.data_dir) if isinstance(source, PackStore) else source.node
            if name in self._readers or name in self._problems:
                continue
            try:
                self._readers[name], self._menders[name] = self._open(source)
            except FileNotFoundError:
                continue
            except OSError as error:
                self._failed(name, error)
                continue
            yield name, self._readers[name]

    def _open(self, source: Source) -> tuple[Read, Read]:
        """What reads that copy as it is, and what reads it mended."""
        if isinstance(source, PackStore):
            reader = self._stack.enter_context(source.reader(self._pack))
            return reader.read, reader.read_mended
        session = self._stack.enter_context(self._peers.session(source))
        read = partial(session.read, self._pack, trickle=self._trickle)
        return read, partial(read, mended=True)


def is_intact(
    store: PackStore, pack: str, extents: list[Extent], working: Callable[[], None]
) -> bool:
    try:
        with store.reader(pack) as reader:
            return scrub(reader, list(blocks(extents)), working)
    except WireError:
        raise
    except OSError:
        return False
