"""Blocks in y and x against rows: one node's step of the 2048³ job on about 1,000 nodes.

    python -m experiments.iteration.blocks

A block is a narrow volume with ghost columns, which are copied from its neighbours after the
gradient step. The solver's own TV then runs over all of it. This first checks that such blocks
give the whole volume's bits. It then times the solver's step, its coded halos and the transforms
along z on each shape, with the node as its own neighbour. No plane is convolved or coded.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from queue import SimpleQueue
from types import SimpleNamespace

import numpy as np

from nearhit.backends.cpu.fista import AFTER, BEFORE
from nearhit.backends.cpu.halos import Halos
from nearhit.backends.cpu.tv import Prox
from nearhit.backends.host.state import State, in_memory
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.operators.ztransform import ZTransform
from nearhit.lamino.scratch import scratch

SIDE, GHOSTS, NEEDED = 2048, 16, 2  # a vector of ghosts keeps lines aligned
SHAPES = (2, 2048), (3, 2048), (8, 512), (9, 512), (16, 256), (17, 256)
RANDOM = np.random.default_rng(0)


def noise(shape):
    state = State(shape, in_memory)
    state.ahead[...] = state.volume[...] = 1 + RANDOM.standard_normal(shape, np.float32) / 20
    return state


def take_tv_step(state, front=None, known=None):
    Prox(state, 0.01, 0.9, True).step(slice(0, state.shape[0]), front, known or {})


def check_bits(width=64, blocks=4):
    whole = noise((6, 20, width * blocks))
    for _ in range(5):
        stepped = []
        for start in range(0, width * blocks, width):
            first, stop = max(start - NEEDED, 0), min(start + width + NEEDED, width * blocks)
            parts = (array[..., first:stop].copy() for array in whole.arrays.values())
            take_tv_step(block := State((6, 20, stop - first), lambda *_, a=parts: next(a)))
            stepped.append([a[..., start - first :][..., :width] for a in block.arrays.values()])
        take_tv_step(whole)
        for array, *parts in zip(whole.arrays.values(), *stepped, strict=True):
            assert np.array_equal(array, np.concatenate(parts, -1))


class Ring:
    """What a node sends to one side comes back from the other."""

    rank, size = 1, 3

    def __init__(self):
        self.sent, self.next_call = 0, count().__next__
        self._queues = {0: SimpleQueue(), 2: SimpleQueue()}

    def post(self, peer, _, message):
        self.sent += message.nbytes
        self._queues[2 - peer].put(message.copy().reshape(-1).view(np.uint8))
        return SimpleNamespace(result=bool)

    def receive(self, peer, _):
        return self._queues[peer].get()


def time_step(rows, width, z):
    ghosts = GHOSTS * (width < SIDE)
    state, ring = noise((rows, SIDE, width + 2 * ghosts)), Ring()
    own = tuple(array[..., ghosts : ghosts + width] for array in (state.ahead, state.volume))
    planes = np.zeros((z.geometry.convolved_planes, rows, 2, width), np.float32)
    pager = SimpleNamespace(using=lambda _: memoryview(b""))
    solve = SimpleNamespace(state=state, domain=SimpleNamespace(store=SimpleNamespace(pager=pager)))
    halos = Halos(ring, ThreadPoolExecutor(2), solve)
    spent = []
    for _ in range(8):
        marks, ring.sent = [time.process_time()], 0
        z.descend(planes, None, own[0], 1e-9)
        z.forward(own[0], np.arange(len(planes)), planes)
        marks.append(time.process_time())
        for array in state.arrays.values() if ghosts else ():
            for source, target in (ghosts, ghosts + width), (width + ghosts - 2, ghosts - 2):
                ring.sent += (columns := array[..., source : source + NEEDED].copy()).nbytes
                array[..., target : target + NEEDED] = columns
        prox, row = Prox(state, 0.01, 0.9, True), (1, *state.shape[1:])
        known = {
            y: prox.trial(y, solve.before, scratch(f"edge{y > 0}", row)) for y in (0, rows - 1)
        }
        halos.begin(2e-4)
        halos.send(BEFORE, known[0])
        halos.send(AFTER, known[rows - 1])
        known[rows] = halos.receive(AFTER)
        front = prox.front(halos.receive(BEFORE), known[0], scratch("dual", row), solve.before)
        marks.append(time.process_time())
        take_tv_step(state, front, known)
        spent.append(np.diff([*marks, time.process_time()]))
    transforms, edges, tv = 1e3 * np.min(spent[2:], 0)
    print(
        f"{rows:2} rows of {width:4}: transforms {transforms:.0f}, halos {edges:.0f}, TV {tv:.0f}, "
        f"in all {transforms + edges + tv:.0f} ms; {ring.sent / 1e6:.1f} MB of halos"
    )


if __name__ == "__main__":
    check_bits()
    geometry = make_geometry(np.arange(SIDE) * 2 * np.pi / SIDE, 20, 2626, SIDE, slices=SIDE)
    print(geometry.convolved_planes, "planes")
    for shape in SHAPES:
        time_step(*shape, ZTransform(geometry, convolved=True))
