"""Two designs for an offloaded job's entries that were not kept, patched into its workers.

    DESIGN=remote-only PYTHONPATH=experiments/iteration/entry_places \
        python -m benchmarks.state.cache_nodes

remote-only: a piece that has a copy is not written to the disk. This is its best case: it waits for
    every copy, and has no way to recover a lost one.
late-is-a-miss: if the solver waits over 5 ms for each 4 MB of a band of entries, the hits
    are computed after all. The benchmark then finds the volumes to differ.

It runs at commit a86eac3, as `experiments/entry_places/designs.py`.
"""

import os
import time

import numpy as np

from nearhit.cache.local.entry import DEADLINE, PIECE
from nearhit.cache.remote.deposits import Deposits
from nearhit.recon.solve.entries.borrowed_memory import ShareTrials
from nearhit.recon.solve.entries.disk_entries import DiskEntries
from nearhit.recon.solve.normal import Normal
from nearhit.state.offload.banded import Banded

start, verified, through_disk = Banded._start, DiskEntries._verified, Normal._through_disk


def start_without_the_disk(self, buffer, transfers, write):
    if write and self.copies.covers(0):
        return [self.copies.put(buffer, [p for each in transfers for p in self._pieces(*each)])]
    return start(self, buffer, transfers, write)


def noting_hits(self, rows, keys, solve):
    entries = through_disk(self, rows, keys, solve)
    entries.hits = self._split._streams[solve].hits[-1].copy()
    return entries


def verified_in_time(self):
    array, entries, late = self._array, self._entries, False

    def bands(**options):
        nonlocal late
        began = time.monotonic()
        for band in type(array).bands(array, **options):
            late = time.monotonic() - began > DEADLINE * np.ceil(band.nbytes / PIECE)
            yield band
            began = time.monotonic()

    def damaged(number, band):
        missed = self.hits & late
        self.hits &= ~missed
        return missed | type(entries).damaged(entries, number, band)

    array.bands, entries.damaged = bands, damaged
    return verified(self)


if os.environ["DESIGN"] == "remote-only":
    Banded._start, Deposits.deadline = start_without_the_disk, 10.0
    ShareTrials.next_share = lambda self: 1.0
else:
    Normal._through_disk, DiskEntries._verified = noting_hits, verified_in_time
