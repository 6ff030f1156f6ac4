"""Ways to get halos across a network whose pairs of machines differ in speed.

    python -m experiments.iteration.halo_routes --nodes 16 --gbit 0.125 --slowest-pair 0.16

One process on each imitation machine swaps rows of 1 MiB over the workers' own mesh. With a
sixteenth of the rate, that takes as long as a row of 2048² at 2 Gbit/s. A step is the longer of
the swap and `--work` seconds of sleep, which stands for the gradient step and TV.

It runs at commit a86eac3, as `experiments/halo_routes.py`.
"""

import argparse
import json
import math
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

from benchmarks import imitation
from nearhit.cache.local.rows import code_bytes
from nearhit.recon.comm.detours import Detours
from nearhit.recon.comm.mesh import Mesh
from nearhit.recon.job.records import Endpoint
from nearhit.recon.worker.listener import Listener

SIDE, REPEATS = 512, 5
ROW = np.zeros(4 * SIDE * SIDE, np.uint8)
ROUNDED = code_bytes(SIDE, 8) / (4 * SIDE)
LOSSLESS = 0.69  # see halo_costs.py


def straight(mesh, peers, share):
    tag = ("halo", mesh.next_call(), 0)
    for peer in peers:
        mesh.post(peer, tag, ROW[: round(share * len(ROW))])
    for peer in peers:
        mesh.receive(peer, tag)


def around(mesh, detours, peers, slow, share=1):
    detours.slow, call = slow, mesh.next_call()
    for peer in peers:
        detours.post(peer, call, ROW[: round(share * len(ROW))])
    for peer in peers:
        detours.receive(peer, call)


def beside(order, rank):
    place = order.index(rank)
    return [order[i] for i in (place - 1, place + 1) if 0 <= i < len(order)]


def fast_order(mesh):
    """Times every pair on a quarter of a row, then walks to the fastest node not yet visited."""
    seconds = np.zeros((mesh.size, mesh.size))
    for turn in range(mesh.size):
        peer = (turn - mesh.rank) % mesh.size
        mesh.barrier()
        began = time.perf_counter()
        straight(mesh, [peer] * (peer != mesh.rank), 0.25)
        seconds[mesh.rank, peer] = time.perf_counter() - began
    seconds, orders = mesh.allreduce(seconds + seconds.T), []
    for first in range(mesh.size):
        orders.append(order := [first])
        while left := sorted(set(range(mesh.size)) - set(order)):
            order.append(min(left, key=seconds[order[-1]].__getitem__))
    return min(orders, key=lambda order: seconds[order[:-1], order[1:]].max())


def node(rank, options):
    door = Listener("0.0.0.0", f"10.0.0.{rank + 1}", b"the secret of this experiment")
    print(msgspec.json.encode(door.endpoint).decode(), flush=True)
    mesh = Mesh(rank, [f"node{n}" for n in range(options.nodes)])
    door.open_mesh(1, mesh, msgspec.json.decode(input(), type=list[Endpoint]))
    detours, every = Detours(mesh, ThreadPoolExecutor(4)), list(range(mesh.size))

    def report(name, call, repeats=REPEATS):
        times, before = [], mesh.bytes_sent
        for _ in range(repeats):
            mesh.barrier()
            began = time.perf_counter()
            result = call()
            mesh.barrier()
            times.append(time.perf_counter() - began)
        rows = mesh.allreduce(np.array([mesh.bytes_sent - before]))[0] / len(ROW) / repeats
        seconds = float(np.median(times))
        if rank == 0:
            step = f"step {max(seconds, options.work):.3f} s" * (repeats > 1)
            print(
                f"{name:34}{seconds:6.3f} s {rows / mesh.size:5.2f} rows a node  {step}", flush=True
            )
        return result

    chain, width = beside(every, rank), math.isqrt(mesh.size)
    grid = np.reshape(every, (width, width))
    lines = grid[rank // width].tolist(), grid[:, rank % width].tolist()
    blocks = [peer for line in lines for peer in beside(line, rank)]
    report("whole rows", partial(straight, mesh, chain, 1))
    report("8 bits", partial(straight, mesh, chain, ROUNDED))
    report("losslessly smaller", partial(straight, mesh, chain, LOSSLESS))
    report("  choosing detours", partial(detours.choose, len(ROW)), 1)
    slow = detours.slow
    report(f"detours for {len(slow)} slow pairs", partial(around, mesh, detours, chain, slow))
    report("detours for all", partial(around, mesh, detours, chain, set(every)))
    order = report("  choosing an order", partial(fast_order, mesh), 1)
    report("ranks in a fast order", partial(straight, mesh, beside(order, rank), 1))
    report("blocks", partial(straight, mesh, blocks, 1 / width))
    report("blocks, 8 bits", partial(straight, mesh, blocks, ROUNDED / width))
    time.sleep(1)  # so that the last sum reaches every node
    mesh.end("done")


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--nodes", type=int, default=16, help="a square")
    parser.add_argument("--work", type=float, default=0.22)
    parser.add_argument("--rank", type=int, help=argparse.SUPPRESS)
    imitation.add_arguments(parser)
    options = parser.parse_args()
    if options.rank is not None:
        return node(options.rank, options)
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        machines = imitation.Machines(options.nodes, options, stack)
        stack.enter_context(imitation.built(options.nodes, folder, machines)).shape()
        line = [sys.executable, "-m", __spec__.name, *sys.argv[1:], "--rank"]
        start = partial(subprocess.Popen, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        nodes = [
            stack.enter_context(start([*machines.on(rank), *line, str(rank)]))
            for rank in range(options.nodes)
        ]
        endpoints = json.dumps([json.loads(each.stdout.readline()) for each in nodes])
        for each in nodes:
            print(endpoints, file=each.stdin, flush=True)
        sys.stdout.writelines(nodes[0].stdout)


if __name__ == "__main__":
    main()
