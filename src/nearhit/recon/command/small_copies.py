"""Small copies of a scan that the command makes itself, to say more about why a job stops."""

import math
import os
from collections.abc import Iterator
from concurrent.futures import Executor, ThreadPoolExecutor
from contextlib import contextmanager
from functools import cached_property

import numpy as np

from nearhit.checks.geometry.examine import Given, Verdict, examine
from nearhit.checks.geometry.examiner import Examiner
from nearhit.checks.geometry.sampling import Sampling, binned_by
from nearhit.parallel import parallel_map
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.scan import Scan

_MOST_THREADS = 8


class SmallCopies:
    """Binned views of a scan, without the shifts that `--align` would find."""

    def __init__(self, scan: Scan, pool: Executor) -> None:
        self.scan, self.pool = scan, pool
        self.sampling = Sampling(scan.angles, scan.height, scan.width)
        self._preparer = Preparer(scan.source, scan.references())

    @cached_property
    def examined(self) -> np.ndarray:
        """The copy that the nodes examine."""
        return self._read(self.sampling.views, self.sampling.factor, 0, 0)

    def examine(self, given: Given) -> Verdict:
        return examine(self.sampling, given, Examiner(self.sampling, self.examined, self.pool).do)

    def around(self, views: np.ndarray, pivot: complex, factor: int) -> tuple[np.ndarray, complex]:
        """These views in a window of that copy's shape, and the column + i row of `pivot` in it."""
        rows, columns = (factor * count for count in self.sampling.shape)
        top = math.floor(np.clip(pivot.imag - rows / 2, 0, self.scan.height - rows))
        left = math.floor(np.clip(pivot.real - columns / 2, 0, self.scan.width - columns))
        pivot = (pivot - complex(left, top) + 0.5 + 0.5j) / factor - 0.5 - 0.5j
        return self._read(views, factor, top, left), pivot

    def _read(self, views: np.ndarray, factor: int, top: int, left: int) -> np.ndarray:
        rows, columns = (factor * count for count in self.sampling.shape)
        copy = np.empty((len(views), *self.sampling.shape), np.float32)

        def shrink(at: int) -> None:
            frame = self._preparer.view(self.scan, int(views[at]))
            copy[at] = binned_by(frame[top : top + rows, left : left + columns], factor)

        parallel_map(shrink, range(len(views)), self.pool)
        return copy


@contextmanager
def small_copies(scan: Scan) -> Iterator[SmallCopies]:
    with ThreadPoolExecutor(min(len(os.sched_getaffinity(0)), _MOST_THREADS)) as pool:
        yield SmallCopies(scan, pool)
