"""A cluster of `nearhit node` commands on imitation machines, and the processes around it."""

import json
import os
import signal
import subprocess
import time
from contextlib import suppress

import psutil

from nearhit.engine.payoff import ALWAYS_CACHE_VARIABLE
from tests.promises.checks import PATIENCE, Broken

_READ_METRICS = """
import sys, urllib.request as web
for address in sys.argv[1:]:
    page = web.build_opener(web.ProxyHandler({})).open(f"http://{address}/metrics", timeout=30)
    print(page.read().decode())
"""


def send(processes, number):
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def family(root, role=None):
    """A process and its descendants, or those that `top` shows as `nearhit-ROLE`."""
    found = []
    with suppress(psutil.NoSuchProcess):
        for process in [root, *root.children(recursive=True)]:
            with suppress(psutil.NoSuchProcess):
                if role is None or process.name() == f"nearhit-{role}":
                    found.append(process)
    return found


def alive(process):
    with suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def until(condition, promise, what):
    end = time.monotonic() + PATIENCE
    while not condition():
        if time.monotonic() > end:
            raise Broken(promise, f"waited {PATIENCE} s for {what}")
        time.sleep(0.05)


class Nodes:
    """Machine 0 is the users' desk, and holds etcd. `memory` limits each full node."""

    def __init__(self, plan, folder, network, python, memory):
        self.plan, self.folder, self.network = plan, folder, network
        self.python, self.memory = python, memory
        standing = plan.layout != "private"
        self.full = [f"node{i}" for i in range(plan.nodes * standing)]
        self.cache_only = [f"cache{i}" for i in range(plan.cache_nodes)]
        self.names = self.full + self.cache_only
        self.cluster = "etcd://10.0.0.1:2379" if plan.etcd else str(folder / "cluster")
        self.agents, self._started = {}, []

    def machine(self, name):
        index = self.names.index(name)
        return {"apart": 1 + index, "pairs": 1 + index // 2, "together": 0}[self.plan.layout]

    def _port(self, name):
        return 7000 + 4 * self.names.index(name)

    def spawn(self, machine, words, log, stdout=None):
        cores = sorted(os.sched_getaffinity(0))
        pin = ["taskset", "-c", cores[self.plan.seed % len(cores)]] * self.plan.one_core
        secret = {"NEARHIT_SECRET": "5" * 64} if self.plan.etcd else {}
        with open(self.folder / f"{log}.log", "a") as errors:
            process = psutil.Popen(
                [str(word) for word in (*self.network.on(machine), *pin, *words)],
                stdin=subprocess.DEVNULL,
                stdout=stdout or errors,
                stderr=errors,
                env=os.environ | secret | {ALWAYS_CACHE_VARIABLE: "1"},
                text=True,
            )
        self._started.append(process)
        return process

    def _ask(self, *words):
        return self.spawn(0, [self.python, *words], "asking", subprocess.PIPE).communicate()[0]

    def open(self):
        if self.plan.slow_network:
            shape = "tc qdisc add dev eth0 root tbf rate 100mbit burst 128kb latency 200ms"
            for name in self.names:
                self.network.run(self.machine(name), shape)
        if self.plan.etcd:
            url = self.cluster.replace("etcd", "http")
            urls = ["--listen-client-urls", url, "--advertise-client-urls", url]
            self.spawn(0, ["etcd", "--data-dir", self.folder / "etcd", *urls], "etcd")
        self.start(*self.names)

    def start(self, *names):
        for name in names:
            words = [self.python, "-m", "nearhit", "node", "--cluster", self.cluster]
            words += ["--name", name, "--data-dir", self.disk(name), "--port", self._port(name)]
            words += ["--listen", f"10.0.0.{self.machine(name) + 1}", "--cores", self.plan.threads]
            if name in self.cache_only:
                words += ["--cache-only"]
            elif self.memory:
                words += ["--memory", f"{self.memory >> 20}M"]
            self.agents[name] = self.spawn(self.machine(name), words, name)
        self.wait_until_all_are_up()

    def wait_until_all_are_up(self):
        def all_up():
            status = self._ask("-m", "nearhit", "cluster", "status", self.cluster, "--json")
            nodes = json.loads(status)["nodes"] if status else []
            return {node["name"] for node in nodes if node["up"]} == {*self.names}

        if self.names:
            until(all_up, "nodes rejoin", "`cluster status` to show every node as up")

    def disk(self, name):
        return self.folder / "disks" / name

    def processes(self, names, role=None):
        return [process for name in names for process in family(self.agents[name], role)]

    def kill(self, *names):
        processes = self.processes(names)
        send(processes, signal.SIGSTOP)  # so that none outlives another
        send(processes, signal.SIGKILL)
        until(lambda: not any(map(alive, processes)), "harness", "killed processes to end")

    def worker_restarts(self, names):
        addresses = [f"10.0.0.{self.machine(name) + 1}:{self._port(name) + 3}" for name in names]
        lines = self._ask("-c", _READ_METRICS, *addresses).splitlines()
        metric = "nearhit_agent_worker_restarts_total"
        counts = [float(line.split()[-1]) for line in lines if line.startswith(metric)]
        if len(counts) != len(names):
            raise Broken("metrics", f"not all of {names} gave {metric}")
        return sum(counts)

    def close(self):
        send([process for root in self._started for process in family(root)], signal.SIGKILL)
        for process in self._started:
            process.wait()
