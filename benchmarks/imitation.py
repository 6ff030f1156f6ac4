"""A cluster of imitation machines, each with its own cores and a link of a given rate and delay.

They share this machine's memory bandwidth, disk and file system. Needs `ip`, `tc` and `nft`.
"""

import json
import os
import random
import shutil
import subprocess
import sys
import threading
import time
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import psutil

from tests.cluster.network import Network
from tests.cluster.network import machines as built

_MTU = 60000  # so that the cores that stand in for network cards have little to do
_STOLEN_SECONDS = 0.004  # at a time
_DELAY_LINE = str(Path(__file__).with_name("delay_line.py"))


def add_arguments(parser):
    group = parser.add_argument_group("imitation machines, one for each node")
    group.add_argument("--gbit", type=float, help="each link's rate, each way; turns them on")
    group.add_argument("--round-trip-ms", type=float, default=0)
    group.add_argument("--slow-links", type=int, default=0, help="at a quarter of the rate")
    group.add_argument(
        "--slowest-pair",
        type=float,
        help="also cap each pair of machines, at random from this share of the rate up",
    )
    group.add_argument("--slow-nodes", type=int, default=0, help="with half of the cores")
    group.add_argument("--busy-nodes", type=int, default=0, help="at half speed")
    group.add_argument("--loss-percent", type=float, default=0, help="of the last link's packets")
    group.add_argument(
        "--lose-at", type=float, help="also time runs that lose a machine at this share of the run"
    )
    group.add_argument("--silently", action="store_true", help="its connections just go quiet")


class Machines(Network):
    """The slow links are the last machines', and the slow nodes are the ones before those."""

    def __init__(self, count, arguments, stack):
        super().__init__()
        self._count, self._arguments, self._stack = count, arguments, stack
        self._nodes = {}

    def start(self, machine, line, disk, log):
        """Run a node with this command line, and keep its data in the folder `disk`."""
        self.run(None, f"ip link set port{machine} master switch")
        pinned = ["taskset", "-c", ",".join(map(str, self.cores(machine)))]
        words = [*self.on(machine), *pinned, *line, "--data-dir", disk]
        node = self._stack.enter_context(subprocess.Popen(words, stdout=log, stderr=log))
        self._stack.callback(node.terminate)
        self._nodes[machine] = node, (line, disk, log)

    def destroy(self, machine):
        """It loses its processes and its disk, and with `--silently` its link before them."""
        node, (_, disk, _) = self._nodes[machine]
        processes = [root := psutil.Process(node.pid), *root.children(recursive=True)]
        if self._arguments.silently:
            self.run(None, f"ip link set port{machine} nomaster")
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.kill()
        node.wait()
        shutil.rmtree(disk, ignore_errors=True)

    def kill_worker(self, machine):
        for process in psutil.Process(self._nodes[machine][0].pid).children(recursive=True):
            if process.name() == "nearhit-worker":
                process.kill()

    def drain(self, machine):
        node, _ = self._nodes[machine]
        node.terminate()
        node.wait()

    def replace(self, machine):
        self.start(machine, *self._nodes[machine][1])

    def wait_for_nodes(self):
        line, _, log = self._nodes[min(self._nodes)][1]
        where = line[line.index("--cluster") + 1]
        status = [*self.on(0), *line[: line.index("node")], "cluster", "status", where, "--json"]
        deadline = time.monotonic() + 120
        count = len(self._nodes)
        while subprocess.run(status, capture_output=True).stdout.count(b'"metrics"') < count:
            assert time.monotonic() < deadline, Path(log.name).read_text()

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

    def rate(self, machine):
        """Of its link, in Mbit/s."""
        slow = machine >= self._count - self._arguments.slow_links
        return round(self._arguments.gbit * 1000 / (4 if slow else 1))

    def shape(self):
        for machine in range(self._count):
            rate = self.rate(machine)
            for place, device in ((machine, "eth0"), (None, f"port{machine}")):
                self.run(
                    place,
                    f"ip link set {device} mtu {_MTU};"
                    f"tc qdisc add dev {device} root tbf rate {rate}mbit burst 256k limit 8m",
                )
            if self._arguments.slowest_pair:
                self._cap_pairs(machine, rate)
        if loss := round(100 * self._arguments.loss_percent):
            lost = f"iifname eth0 numgen random mod 10000 < {loss} drop"
            self.run(self._count - 1, f"nft 'add rule ip cut in {lost}'")
            for machine in range(self._count - 1):
                self.run(machine, f"nft 'add rule ip cut in ip saddr 10.0.0.{self._count} {lost}'")

    def keep_busy(self):
        """The workers of the second machine and those after it stand still for half of the time."""
        busy = range(1, 1 + self._arguments.busy_nodes)
        nodes, ended = [psutil.Process(self._nodes[n][0].pid) for n in busy], threading.Event()

        def steal():
            while nodes and not ended.is_set():
                with suppress(psutil.NoSuchProcess):
                    family = [each for node in nodes for each in node.children(recursive=True)]
                    workers = [each for each in family if each.name() == "nearhit-worker"]
                    for act in [psutil.Process.suspend, psutil.Process.resume] * 200:
                        for worker in workers:
                            with suppress(psutil.NoSuchProcess):
                                act(worker)
                        time.sleep(_STOLEN_SECONDS)

        (thief := threading.Thread(target=steal)).start()
        self._stack.callback(thief.join)
        self._stack.callback(ended.set)

    def pair_share(self, one, other):
        """Of the rate. Its logarithm is uniform, and it is the same in every run."""
        return self._arguments.slowest_pair ** random.Random(str(sorted((one, other)))).random()

    def _cap_pairs(self, machine, rate):
        """What a machine sends to each other one has its own queue, under the link's cap."""
        add, sizes = "class add dev eth0 parent 1:", f"burst 64k cburst 64k quantum {_MTU}"
        lines = ["qdisc replace dev eth0 root handle 1: htb"]
        lines.append(f"{add} classid 1:1 htb rate {rate}mbit {sizes}")
        for other in range(self._count):
            cap = round(1e6 * self._arguments.gbit * self.pair_share(machine, other))
            name, to = f"1:{other + 2:x}", f"match ip dst 10.0.0.{other + 1}"
            lines.append(f"{add}1 classid {name} htb rate 8kbit ceil {cap}kbit {sizes}")
            lines.append(f"filter add dev eth0 parent 1: protocol ip u32 {to} flowid {name}")
        self.run(machine, "tc -batch - <<END\n" + "\n".join(lines) + "\nEND")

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
        log = stack.enter_context(open(folder / "nodes.log", "w"))
        for machine in range(count):
            name = f"n{machine:03d}"
            line = [python, "-m", "nearhit", "node", "--cluster", folder / "cluster"]
            line += ["--name", name, "--listen", "0.0.0.0", *node_options]
            # Outside the cluster's folder, or other machines would read saves without a link.
            machines.start(machine, line, folder / "disks" / name, log)
        machines.wait_for_nodes()
        machines.keep_busy()
        yield machines
