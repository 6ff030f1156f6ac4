"""The frames that a node gets from the command, each once and before it needs them."""

import threading
from bisect import bisect_left, bisect_right
from concurrent.futures import Future

import numpy as np

from nearhit import waits
from nearhit.jobs.worker.commands import Commands
from nearhit.recon.job import relay_messages as asked
from nearhit.scans.packing import unpack


@waits.on(waits.PEER)
class FetchedFrames:
    """Keeps `batches` of frames, and fetches them on `threads` of its own. Thread-safe.

    The link then stays busy while the nodes examine the scan and set up. Once `room` bytes are
    taken, other frames are fetched whenever they are read.
    `stamp` is the scan's, at which the command is to vouch for them all. `held` has those
    that have come already, and takes the new ones.
    """

    def __init__(
        self,
        commands: Commands,
        stamp: str,
        batches: list[range],
        room: int,
        threads: int,
        held: dict[int, np.ndarray] | None = None,
    ) -> None:
        self._commands, self.stamp, self._batches, self._room = commands, stamp, batches, room
        self._kept: dict[range, Future[np.ndarray]] = {}
        self._held = {} if held is None else held
        self._lock = threading.Lock()
        for _ in range(threads if room else 0):
            threading.Thread(target=self._read_ahead, name="fetch", daemon=True).start()

    def read_raw(self, start: int, stop: int) -> np.ndarray:
        first = bisect_right(self._batches, start, key=lambda each: each.stop)
        needed = self._batches[
            first : bisect_left(self._batches, stop, key=lambda each: each.start)
        ]
        if needed and needed[0].start <= start and stop <= needed[-1].stop:
            found = [kept for each in needed if (kept := self._keep(each))]
            if len(found) == len(needed):
                parts = [
                    kept.result()[max(start - each.start, 0) : stop - each.start]
                    for each, kept in zip(needed, found, strict=True)
                ]
                return parts[0] if len(parts) == 1 else np.concatenate(parts)
        return self._fetch(start, stop)

    def close(self) -> None:
        with self._lock:
            self._room, self._kept, self._held = 0, {}, {}

    def _read_ahead(self) -> None:
        for batch in self._batches:
            self._keep(batch)

    def _keep(self, batch: range) -> Future[np.ndarray] | None:
        """Fetches the batch, unless another thread has begun to. None if there is no room."""
        with self._lock:
            if batch in self._kept or self._room <= 0:
                return self._kept.get(batch)
            kept = self._kept[batch] = Future()
        try:
            kept.set_result(frames := self._obtain(batch))
        except Exception as error:  # whoever reads the batch raises it
            kept.set_exception(error)
            with self._lock:
                self._room = 0
        else:
            with self._lock:
                self._room -= frames.nbytes
        return kept

    def _obtain(self, batch: range) -> np.ndarray:
        held = self._held
        found = {at: frame for at in batch if (frame := held.get(at)) is not None}
        if not found:
            frames = self._fetch(batch.start, batch.stop)
        else:
            if missing := [at for at in batch if at not in found]:
                found.update(enumerate(self._fetch(missing[0], missing[-1] + 1), missing[0]))
            in_order = [found[at] for at in batch]
            frames = np.stack(in_order) if len(batch) > 1 else in_order[0][None]
        held.update(enumerate(frames, batch.start))
        return frames

    def _fetch(self, start: int, stop: int) -> np.ndarray:
        return unpack(self._commands.ask(asked.Read(start, stop)).content)[0]
