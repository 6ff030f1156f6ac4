"""When to send TV's boundary rows, and whether to leave out their zeros.

    python experiments/iteration/halo_designs.py

Two nodes, each one thread with 32 rows, take the solver's own step over a link that is only a
delay. The link's rate is set so that a whole row takes so many times as long as a step with no
link. A tenth of each row is zero. Each cell is the step's time, in the same unit.

It runs at commit a86eac3, as `experiments/halo_designs.py`.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from queue import SimpleQueue
from threading import Barrier

import numpy as np

from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.solver.fista import AFTER, BEFORE, Fista
from nearhit.lamino.solver.serial import Operator

ROWS, STEPS, ZEROS = 32, 15, 0.1
GEOMETRY = make_geometry(np.arange(8) * np.pi / 4, 20, 256, 512, slices=512)


class InteriorFirst:
    """The product's design: send at once, and do the other rows while the neighbour's is late."""

    def __init__(self, side, outbox, inbox, rate):
        self.sides, self.outbox, self.inbox, self.rate = [side], outbox, inbox, rate
        self.message = None

    def send(self, side, row):
        self.post(row, row.nbytes)
        return row

    def post(self, content, size):
        self.outbox.put((time.perf_counter() + size / self.rate, content))

    def is_late(self, side):
        return side in self.sides and self.remaining() > 0

    def remaining(self):
        self.message = self.message or self.inbox.get()
        return self.message[0] - time.perf_counter()

    def receive(self, side):
        time.sleep(max(self.remaining(), 0))
        return self.message[1]


class Waiting(InteriorFirst):
    """Send at once, and wait before TV."""

    def is_late(self, side):
        return False


class AfterDescent(Waiting):
    """Send when TV is about to start."""

    def send(self, side, row):
        self.row = row
        return row

    def receive(self, side):
        super().send(side, self.row)
        return super().receive(side)


class WithoutZeros(InteriorFirst):
    """The values that aren't zero, and a bit for each place."""

    present = np.random.default_rng(0).random((1, GEOMETRY.nz, GEOMETRY.n)) > ZEROS

    def send(self, side, row):
        present = (row != 0) & self.present
        values, bits = row.ravel()[np.flatnonzero(present)], np.packbits(present)
        self.post((values, bits), values.nbytes + bits.nbytes)
        return row

    def receive(self, side):
        values, bits = super().receive(side)
        row = np.zeros(self.present.shape, np.float32)
        row.ravel()[np.flatnonzero(np.unpackbits(bits).view(bool))] = values
        return row


def seconds(design, rate):
    queues, barrier = [SimpleQueue(), SimpleQueue()], Barrier(2, timeout=60)

    def node(rank):
        domain = Operator(GEOMETRY)
        domain.rows = slice(0, ROWS)
        solve, planes, times = Fista(domain, 1, 0.01, True), domain.work[:, :ROWS].copy(), []
        solve.dual_before = np.zeros_like(solve.dual[:1]) if rank else None
        data_term = np.ones_like(solve.ahead)
        for step in range(STEPS):
            halos = design((AFTER, BEFORE)[rank], queues[rank], queues[1 - rank], rate)
            barrier.wait()
            began = time.perf_counter()
            solve.step(step, planes, data_term, halos=halos)
            barrier.wait()
            times.append(time.perf_counter() - began)
        return np.median(times)

    with ThreadPoolExecutor(2) as nodes:
        return max(nodes.map(node, range(2)))


if __name__ == "__main__":
    unit, shares = seconds(Waiting, np.inf), (0.1, 0.5, 1, 2)
    print(f"a step takes {1e3 * unit:.0f} ms; a row takes", *shares)
    for design in AfterDescent, Waiting, InteriorFirst, WithoutZeros:
        rates = (4 * GEOMETRY.nz * GEOMETRY.n / (share * unit) for share in shares)
        print(f"{design.__name__:15}", *(f"{seconds(design, rate) / unit:.2f}" for rate in rates))
