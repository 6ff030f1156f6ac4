"""The solver's all-to-all over four transports: `python -m experiments.cluster.transports`.

Each node is a process on loopback. In every iteration one thread alternates between native work
without the interpreter's lock and posting one message of eight views to each peer. Messages arrive
in fresh arrays. The figures are a node's processor time for an iteration, less that native work;
the time of a small message to the next rank and back meanwhile; and a node's threads.

    mesh      the product's: sockets that never block, and one thread for each of two lanes
    threads   the product's earlier one: a blocking reader and a writer thread for each peer
    uvloop    one event loop, with a buffered protocol that reads straight into the arrays
    zeromq    PUSH and PULL sockets, with frames that are not copied. Needs pyzmq
"""

import argparse
import asyncio
import multiprocessing
import os
import resource
import socket
import struct
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil
import uvloop

from nearhit.recon.worker.listener import Listener
from nearhit.team.mesh import Mesh
from nearhit.wire.connection import Connection
from nearhit.wire.server import Server

HOST, SECRET, VIEWS = "127.0.0.1", b"the secret of an experiment", 8
BULK, PING, PONG = range(3)


class OwnMesh:
    def __init__(self, rank, size, deliver):
        self.rank, self.listener = rank, Listener(HOST, HOST, SECRET)
        self.address = self.listener.endpoint
        self.mesh = Mesh(rank, [str(n) for n in range(size)], lambda *_: True)
        for lane in self.mesh.lanes:
            lane.on_message("test", lambda peer, tag, payload: deliver(peer, tag[1], payload))

    def connect(self, addresses):
        self.listener.open_mesh(1, self.mesh, addresses)

    def post(self, peer, kind, views):
        self.mesh.lanes[kind != BULK].post(peer, ("test", kind, 0), *views)


class Threads:
    def __init__(self, rank, size, deliver):
        self.rank, self.deliver, self.links = rank, deliver, {}
        self.outboxes = [ThreadPoolExecutor(1) for _ in range(size)]
        self.address = Server(HOST, SECRET, self.read).address

    def connect(self, addresses):
        for peer in range(self.rank):
            (link := Connection.open(addresses[peer], SECRET, 600)).send(self.rank)
            threading.Thread(target=self.read, args=(link, peer), daemon=True).start()
        while len(self.links) < len(addresses) - 1:
            time.sleep(0.05)

    def read(self, link, peer=None):
        self.links[peer := link.receive(int)[0] if peer is None else peer] = link
        while True:
            kind, size = link.receive(int)
            link.receive_into(payload := np.empty(size, np.uint8))
            self.deliver(peer, kind, payload)

    def post(self, peer, kind, views):
        self.outboxes[peer].submit(self.links[peer].send, kind, *views)


class Uvloop:
    HEAD = struct.Struct("<IIQ")

    def __init__(self, rank, size, deliver):
        head, self.rank, self.loop, self.out = self.HEAD, rank, uvloop.new_event_loop(), {}

        class Reader(asyncio.BufferedProtocol):
            def connection_made(self, _):
                self.head, self.payload = bytearray(head.size), None
                self.left = memoryview(self.head)

            def get_buffer(self, _):
                return self.left

            def buffer_updated(self, count):
                self.left = self.left[count:]
                if not self.left and self.payload is None:
                    self.payload = np.empty(head.unpack(self.head)[2], np.uint8)
                    self.left = self.payload.data
                if not self.left:
                    deliver(*head.unpack(self.head)[:2], self.payload)
                    self.payload, self.left = None, memoryview(self.head)

        port = socket.create_server((HOST, 0), backlog=4096)
        self.address = port.getsockname()
        self.loop.run_until_complete(self.loop.create_server(Reader, sock=port, backlog=4096))
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def connect(self, addresses):
        for peer, address in enumerate(addresses):
            calling = self.loop.create_connection(asyncio.Protocol, *address)
            self.out[peer] = asyncio.run_coroutine_threadsafe(calling, self.loop).result()[0]

    def post(self, peer, kind, views):
        head = self.HEAD.pack(self.rank, kind, sum(view.nbytes for view in views))
        self.loop.call_soon_threadsafe(self.out[peer].writelines, [head, *map(memoryview, views)])


class ZeroMQ:
    """A message arrives as one frame for each view. They are not joined, which favours it."""

    def __init__(self, rank, size, deliver):
        import zmq

        self.zmq, self.rank, self.context, self.out = zmq, rank, zmq.Context(), {}
        self.context.setsockopt(zmq.SNDHWM, 0)
        self.context.setsockopt(zmq.RCVHWM, 0)
        self.context.setsockopt(zmq.BACKLOG, 4096)
        pull = self.context.socket(zmq.PULL)
        self.address = f"tcp://{HOST}:{pull.bind_to_random_port(f'tcp://{HOST}')}"

        def read():
            while True:
                head, *frames = pull.recv_multipart(copy=False)
                deliver(*struct.unpack("<II", head), *(np.frombuffer(f, np.uint8) for f in frames))

        threading.Thread(target=read, daemon=True).start()

    def connect(self, addresses):
        for peer, address in enumerate(addresses):
            self.out[peer] = self.context.socket(self.zmq.PUSH), threading.Lock()
            self.out[peer][0].connect(address)

    def post(self, peer, kind, views):
        push, lock = self.out[peer]
        with lock:
            push.send_multipart([struct.pack("<II", self.rank, kind), *views], copy=False)


TRANSPORTS = {"mesh": OwnMesh, "threads": Threads, "uvloop": Uvloop, "zeromq": ZeroMQ}


def node(transport, rank, size, messages, message_bytes, iterations, pipe):
    sys.setswitchinterval(0.0005)
    threading.excepthook = lambda _: None  # peers go at the end
    source = np.full((size, VIEWS, message_bytes // VIEWS), rank % 256, np.uint8)
    arrived, answered, trips, wrong = threading.Semaphore(0), threading.Semaphore(0), [], []

    def deliver(peer, kind, *parts):
        if kind == PING:
            return link.post(peer, PONG, parts)
        if kind == BULK and (sum(map(len, parts)), parts[-1][-1]) != (source[0].size, peer % 256):
            wrong.append(peer)
        (arrived if kind == BULK else answered).release()

    def ping():
        while True:
            began = time.perf_counter()
            link.post((rank + 1) % size, PING, [source[0, 0, :1000]])
            answered.acquire()
            trips.append(time.perf_counter() - began)
            time.sleep(0.1)

    link = TRANSPORTS[transport](rank, size, deliver)
    pipe.send(link.address)
    link.connect(pipe.recv())
    peers, work = [(rank + step) % size for step in range(1, size)], np.ones(1 << 18)
    for iteration in range(iterations + 1):
        if iteration == 1:  # the first has made the connections and warmed the allocator
            threading.Thread(target=ping, daemon=True).start()
            began = time.process_time()
        for _ in range(messages):
            before = time.thread_time()
            while time.thread_time() < before + 0.1 / messages:
                np.sin(work)
            if iteration:
                began += time.thread_time() - before
            for peer in peers:
                link.post(peer, BULK, source[peer])
        for _ in range(messages * len(peers)):
            arrived.acquire()
    assert not wrong
    pipe.send(((time.process_time() - began) / iterations, trips, psutil.Process().num_threads()))
    pipe.recv()


def run(transport, size, messages, kilobytes, iterations):
    pipes, nodes = [], []
    for rank in range(size):
        ours, theirs = multiprocessing.Pipe()
        arguments = transport, rank, size, messages, 1000 * kilobytes, iterations, theirs
        nodes.append(multiprocessing.Process(target=node, args=arguments, daemon=True))
        nodes[-1].start()
        pipes.append(ours)
    addresses = [pipe.recv() for pipe in pipes]
    for pipe in pipes:
        pipe.send(addresses)
    seconds, trips, threads = zip(*(pipe.recv() for pipe in pipes), strict=True)
    for process in nodes:
        process.kill()
    for process in nodes:
        process.join()
    median, tail = 1e3 * np.quantile(np.concatenate(trips), [0.5, 0.95])
    print(
        f"{size}x{messages}x{kilobytes}K {transport:8} {1e3 * np.mean(seconds):4.0f} ms, "
        f"trip {median:.1f} / {tail:.0f} ms, {max(threads)} threads",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    add = parser.add_argument
    add(
        "--loads", nargs="+", default=["16x4x800", "16x16x160", "64x8x80"], help="NODESxMESSAGESxKB"
    )
    add("--transports", nargs="+", choices=TRANSPORTS, default=list(TRANSPORTS))
    add("--iterations", type=int, default=8)
    add("--cores", type=int, help="for all nodes together")
    options = parser.parse_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: options.cores])
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    for load in options.loads:
        for transport in options.transports:
            run(transport, *map(int, load.split("x")), options.iterations)


if __name__ == "__main__":
    main()
