"""Filling a node's arrays from a save, from its own disk and from all other holders at once."""

import logging
import threading
import time
from collections import Counter
from collections.abc import Callable, Collection, Mapping
from itertools import count
from typing import NamedTuple, TypeVar

import numpy as np

from nearhit import waits
from nearhit.clock import awake
from nearhit.parallel import parallel_map
from nearhit.state.disks.protocol import Disk
from nearhit.state.errors import StateLost
from nearhit.state.offload.pager import Pager
from nearhit.state.packs import Block, aligned_buffer, blocks
from nearhit.state.records import PackContents, Saved, Tile, by_pack
from nearhit.state.saves.copies import Copies
from nearhit.state.saves.staging import Arrays

log = logging.getLogger(__name__)

PATIENCE = 60.0
"""How long holders that are up may fail to answer. All nodes call them at once after a failure."""
_BLOCKS_A_TASK = 4
_RETRY_SECONDS = 0.25
_SLOW_SECONDS = 3.0
"""A holder that takes longer over one task counts as late."""
Result = TypeVar("Result")


class _Task(NamedTuple):
    contents: PackContents
    arrays: Arrays
    blocks: list[Block]


@waits.on(waits.PEER)
class Loading:
    """One load. `copies(True)` must give the copies on the nodes that are up by then.

    Each task asks the holder that has fewest tasks under way, so a fast link carries more than a
    slow one. A holder that has been late comes after the others. So does one outside the `team`,
    which may be a lost machine that has yet to be marked down. One on this `host` needs no link.
    """

    def __init__(self, copies: Callable[[bool], Copies], team: Collection[str], host: str) -> None:
        self._fresh_copies, self._copies = copies, copies(False)
        self._team, self._host = team, host
        self._busy, self._late = Counter[str](), Counter[str]()
        self._lock, self._local = threading.Lock(), threading.local()

    def run(
        self, tiles: list[Tile], into: Mapping[str, np.ndarray], pager: Pager | None, readers: int
    ) -> list[str]:
        """Returns what has no intact copy within reach."""
        tasks: list[tuple[float, _Task]] = []
        for contents in by_pack(tiles):
            arrays = Arrays({t.offset: into[t.name] for t in contents.tiles if t.size}, pager)
            parts = list(blocks(contents.extents()))
            for first in range(0, len(parts), _BLOCKS_A_TASK):
                task = _Task(contents, arrays, parts[first : first + _BLOCKS_A_TASK])
                tasks.append((first / len(parts), task))
        # Every pack advances at the same pace, so the links and this disk are busy together.
        tasks.sort(key=lambda task: task[0])
        problems = parallel_map(self._problem_of, [task for _, task in tasks], readers)
        return [*dict.fromkeys(filter(None, problems))]

    def stored_manifest(self, saved: Saved) -> bytes:
        return self._patiently(lambda: self._copies.stored_manifest(saved))

    def _problem_of(self, task: _Task) -> str | None:
        tries = count()
        try:
            while task.blocks:
                self._patiently(lambda: self._read(task, is_first_try=not next(tries)))
        except StateLost as error:
            return f"{task.contents.describe()}: {error}"
        return None

    def _patiently(self, read: Callable[[], Result]) -> Result:
        deadline = awake() + PATIENCE
        while True:
            try:
                return read()
            except TimeoutError:
                if awake() > deadline:
                    raise
            time.sleep(_RETRY_SECONDS)
            self._copies = self._fresh_copies(True)

    def _read(self, task: _Task, is_first_try: bool) -> None:
        """Takes the blocks that it has read out of the task. It leaves a slow holder early.

        A late holder gets a second try before every disk of the cluster is asked.
        """
        asked: list[str] = []
        began = awake()

        def in_order(holders: list[Disk]) -> list[Disk]:
            with self._lock:
                holders = sorted(holders, key=self._rank)
                asked.extend(disk.node for disk in holders[:1])
                self._busy.update(asked)
            return holders

        def may_search() -> bool:
            return not (is_first_try and gatherer.late)

        buffer = self._local.buffer = getattr(self._local, "buffer", None) or aligned_buffer()
        with self._copies.gatherer(task.contents, in_order, may_search) as gatherer:
            try:
                while task.blocks:
                    task.arrays.copy(
                        task.blocks[0], gatherer.read(task.blocks[0], buffer), to_arrays=True
                    )
                    del task.blocks[0]
                    if asked and (seconds := awake() - began) > _SLOW_SECONDS:
                        log.warning("a read from %s took %.0f s", asked[0], seconds)
                        return gatherer.late.update(asked)
            finally:
                with self._lock:
                    self._busy.subtract(asked)
                    self._late.update(gatherer.late)

    def _rank(self, disk: Disk) -> tuple[int, bool, bool, int]:
        node = disk.node
        return self._late[node], node not in self._team, disk.host != self._host, self._busy[node]
