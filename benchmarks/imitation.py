"""A cluster of imitation machines, each with its own cores and a link of a given rate and delay.

They share this machine's memory bandwidth, disk and file system. Needs `ip`, `tc` and `nft`.
"""

import json
import os
import subprocess
import sys
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path

from tests.cluster.network import Network
from tests.cluster.network import machines as built

_MTU = 60000  # so that the cores that stand in for network cards have little to do
_DELAY_LINE = str(Path(__file__).with_name("delay_line.py"))


def add_arguments(parser):
    group = parser.add_argument_group("imitation machines, one for each node")
    group.add_argument("--gbit", type=float, help="each link's rate, each way; turns them on")
    group.add_argument("--round-trip-ms", type=float, default=0)
    group.add_argument("--slow-links", type=int, default=0, help="at a quarter of the rate")
    group.add_argument("--slow-nodes", type=int, default=0, help="with half of the cores")


class Machines(Network):
    """The slow links are the last machines', and the slow nodes are the ones before those."""

    def __init__(self, count, arguments, stack):
        super().__init__()
        self._count, self._arguments, self._stack = count, arguments, stack

    def cores(self, machine):
        cores, count = sorted(os.sched_getaffinity(0)), self._count
        first = machine * len(cores) // count
        own = cores[first : max((machine + 1) * len(cores) // count, first + 1)]
        from_end = count - machine - self._arguments.slow_links
        return own[: max(len(own) // 2, 1)] if 0 < from_end <= self._arguments.slow_nodes else own

    def bytes_sent(self):
        """By all machines, as their interfaces count them: saves and headers too."""
        ports = subprocess.check_output([*self.on(None), "ip", "-s", "-j", "link"])
        return sum(
            port["stats64"]["rx"]["bytes"]
            for port in json.loads(ports)
            if port["ifname"].startswith("port")
        )

    def shape(self):
        for machine in range(self._count):
            slow = machine >= self._count - self._arguments.slow_links
            rate = round(self._arguments.gbit * 1000 / (4 if slow else 1))
            for place, device in ((machine, "eth0"), (None, f"port{machine}")):
                self.run(
                    place,
                    f"ip link set {device} mtu {_MTU};"
                    f"tc qdisc add dev {device} root tbf rate {rate}mbit burst 256k limit 8m",
                )

    def _cable(self, machine, pid):
        if not self._arguments.round_trip_ms:
            return super()._cable(machine, pid)
        ends = [f"port{machine}", "eth0", str(self._arguments.round_trip_ms / 4000)]
        line = [*self.on(None), sys.executable, _DELAY_LINE, *ends]
        cable = subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self._stack.enter_context(cable).stdout.readline()
        self.run(None, f"ip link set eth0 netns {pid}")


@contextmanager
def cluster(count, arguments, folder, python=sys.executable, node_options=()):
    """Gives the machines, each running a node of the cluster in `folder / "cluster"`."""
    with ExitStack() as stack:
        machines = stack.enter_context(built(count, folder, Machines(count, arguments, stack)))
        machines.shape()
        nearhit, where = [python, "-m", "nearhit"], str(folder / "cluster")
        log = stack.enter_context(open(folder / "nodes.log", "w"))
        for machine in range(count):
            pinned = ["taskset", "-c", ",".join(map(str, machines.cores(machine)))]
            line = [*machines.on(machine), *pinned, *nearhit, "node", "--cluster", where]
            line += ["--name", f"n{machine:03d}", "--listen", "0.0.0.0", *node_options]
            node = stack.enter_context(subprocess.Popen(line, stdout=log, stderr=log))
            stack.callback(node.terminate)
        status = [*machines.on(0), *nearhit, "cluster", "status", where, "--json"]
        deadline = time.monotonic() + 120
        while subprocess.run(status, capture_output=True).stdout.count(b'"metrics"') < count:
            assert time.monotonic() < deadline, (folder / "nodes.log").read_text()
        yield machines
