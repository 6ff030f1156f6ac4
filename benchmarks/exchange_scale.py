"""What one iteration's exchange costs a worker of a large team, as processes on one machine.

    python -m benchmarks.exchange_scale --nodes 64 256 --groups 1      directly
    python -m benchmarks.exchange_scale --nodes 64 256 1000            in two levels

By default the load is the misses of a cached 2048³ job. Owners only turn their planes upside down,
and every answer is checked. Counts are a worker's: the mean, and in brackets the largest.
"""

import argparse
import gc
import math
import multiprocessing
import os
import time
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import numpy as np

from nearhit import clock
from nearhit.jobs.worker.listener import Listener
from nearhit.parallel import split
from nearhit.team import tree
from nearhit.team import trip as trips
from nearhit.team.mesh import Mesh
from nearhit.team.socket_exchange import SocketExchange
from nearhit.team.trip import Layout

SECRET = os.urandom(64)
COUNTS = "connections", "messages", "MB", "ms of CPU"


def flip(_, source, target):
    target[...] = source[::-1].copy()


def exchange_once(mesh, exchange, arguments):
    layout = Layout(split(arguments.rows, mesh.size), (arguments.row_bytes // 4,), np.int32)
    layers, rows = np.arange(arguments.misses), np.arange(arguments.rows)
    mine = layout.spans[mesh.rank]
    sent = np.empty((len(layers), len(rows[mine]), *layout.tail), layout.dtype)
    sent[...] = (layers[:, None] * len(rows) + rows[mine])[..., None]
    answers, owners = np.zeros_like(sent), layers * mesh.size // len(layers)
    trip = exchange.start(owners, layout, flip, None, list(answers))
    trip.send([(slice(0, sent.shape[1]), sent)])
    exchange.finish(trip)
    assert (answers == (layers[:, None] * len(rows) + rows[::-1][mine])[..., None]).all()
    mesh.barrier()


def work(rank, size, arguments, parent):
    listener = Listener("127.0.0.1", "127.0.0.1", SECRET)
    parent.send(listener.endpoint)
    groups = arguments.groups or math.isqrt(size)
    mesh = Mesh(rank, list(map(str, range(size))), groups=groups)
    # The pulses of so many would fill a few cores, so only their connections are made.
    with mock.patch.object(mesh.silence, "start"):
        listener.open_mesh(1, mesh, parent.recv())
    for peer in tree.neighbours(rank, size):
        mesh.control.open_outbox(peer)
    exchange, post, messages = SocketExchange(mesh, ThreadPoolExecutor(1), None), mesh.post, []
    with mock.patch.object(mesh.groups, "should_relay", lambda _: groups > 1):
        exchange_once(mesh, exchange, arguments)
        mesh.post = lambda *message: messages.append(None) or post(*message)
        before = np.array([0, mesh.bytes_sent / 1e6, 1e3 * time.process_time()])
        for _ in range(arguments.iterations):
            exchange_once(mesh, exchange, arguments)
    after = np.array([len(messages), mesh.bytes_sent / 1e6, 1e3 * time.process_time()])
    boxes = [
        box for lane in mesh.lanes for box in (*lane.inboxes.values(), *lane.outboxes.values())
    ]
    parent.send([len({box._socket for box in boxes}), *(after - before) / arguments.iterations])
    parent.recv()


def measure(size, arguments):
    context, pipes, workers = multiprocessing.get_context("fork"), [], []
    for rank in range(size):
        ours, theirs = context.Pipe()
        workers.append(context.Process(target=work, args=(rank, size, arguments, theirs)))
        workers[-1].start()
        theirs.close()
        pipes.append(ours)
    try:
        endpoints = [pipe.recv() for pipe in pipes]
        for pipe in pipes:
            pipe.send(endpoints)
        return np.array([pipe.recv() for pipe in pipes])
    finally:
        for worker in workers:
            worker.kill()
        for worker in workers:
            worker.join()


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--nodes", type=int, nargs="+", default=[64, 256])
    parser.add_argument("--groups", type=int, help="by default the root of the nodes")
    parser.add_argument("--misses", type=int, default=380)
    parser.add_argument("--rows", type=int, default=2048)
    parser.add_argument("--row-bytes", type=int, default=2304)
    parser.add_argument("--iterations", type=int, default=3)
    arguments = parser.parse_args()
    gc.freeze()
    trips._LOOK = clock._TICK = 5.0  # or the workers' short naps would fill the cores
    for size in arguments.nodes:
        counts = zip(COUNTS, measure(size, arguments).T, strict=True)
        figures = (f"{each.mean():.1f} ({each.max():.1f}) {name}" for name, each in counts)
        print(f"{size} nodes:", ", ".join(figures), flush=True)


if __name__ == "__main__":
    main()
