"""Membership as one compare-and-swap record, beside the roster of rows that replaced it.

    python experiments/cluster/membership_record.py [--etcd etcd://HOST:PORT]

N processes join at the same instant. With one record, each reads the whole list, adds itself and
swaps, backing off at random when it loses.
"""

import argparse
import multiprocessing
import os
import random
import statistics
import tempfile
import time

import msgspec

from nearhit.cluster.membership import roster
from nearhit.cluster.membership.member import Member
from nearhit.cluster.registry.etcd import EtcdRegistry
from nearhit.cluster.registry.folder import FolderRegistry


def join_by_record(registry, member):
    for losses in range(10_000):
        version, value = registry.get("members") or (0, b"\x90")
        members = [*msgspec.msgpack.decode(value, type=list[msgspec.Raw]), member]
        if registry.swap("members", version, msgspec.msgpack.encode(members)):
            return
        time.sleep(random.uniform(0, min(0.005 * 2**losses, 1.0)))


def count_record(registry):
    return len(msgspec.msgpack.decode(registry.get("members").value))


def join_by_row(registry, member):
    roster.Roster(registry).refresh()
    registry.publish(roster.joined([member]))


def count_rows(registry):
    return len(roster.Roster(registry).refresh().members)


def measure(join, count, size, etcd):
    def connect():
        if etcd:
            return EtcdRegistry(f"{etcd}/{os.path.basename(folder)}", b"", timeout=120)
        return FolderRegistry(folder)

    def node(index):
        registry = connect()
        registry.operations = 0
        gate.wait()
        join(registry, Member(name=f"node{index}", life=os.urandom(8).hex(), data_dir="d" * 60))
        operations[index] = registry.operations

    forks = multiprocessing.get_context("fork")
    gate, operations = forks.Barrier(size + 1), forks.Array("i", size)
    with tempfile.TemporaryDirectory() as folder:
        processes = [forks.Process(target=node, args=(index,)) for index in range(size)]
        for process in processes:
            process.start()
        gate.wait()
        started = time.monotonic()
        for process in processes:
            process.join()
        seconds = time.monotonic() - started
        assert count(connect()) == size
    mean, most = statistics.mean(operations), max(operations)
    print(f"{join.__name__:15} {size:4} nodes {seconds:6.2f} s, {mean:5.1f} ({most}) calls a node")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--etcd", metavar="URL")
    parser.add_argument("--sizes", type=int, nargs="+", default=[16, 64, 256])
    arguments = parser.parse_args()
    for size in arguments.sizes:
        measure(join_by_record, count_record, size, arguments.etcd)
        measure(join_by_row, count_rows, size, arguments.etcd)
