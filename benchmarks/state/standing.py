"""A standing cluster of one-core nodes on this machine, with one etcd member."""

import os
import subprocess
import time
import urllib.request
from contextlib import ExitStack, suppress

import psutil

from nearhit.cluster.handle import Cluster
from tests.cluster.etcd import running_etcd
from tests.recon.jobs import command


def _end(process):
    with suppress(psutil.NoSuchProcess):
        process.kill()
        process.wait()


class Standing(ExitStack):
    def __init__(self, folder, nodes, memory):
        super().__init__()
        os.environ["NEARHIT_SECRET"] = os.urandom(16).hex()
        self.folder, self._memory, self.agents = folder, memory, {}
        self.etcd = self.enter_context(running_etcd(folder, 1))
        self.url, self.cluster = self.etcd.url, Cluster.open(self.etcd.url)
        for number in range(nodes):
            self.start(f"node{number}")
        while sum(node.up for node in self.cluster.members()) < nodes:
            time.sleep(0.1)

    def start(self, name):
        line = command("node", "--cluster", self.url, "--name", name, "--cores", 1)
        line += ["--data-dir", self.folder / name, "--memory", self._memory]
        self.agents[name] = self.spawn([*line, "--cache-memory", "32M"], name)
        self.callback(_end, self.agents[name])

    def spawn(self, line, log):
        with open(self.folder / f"{log}.log", "ab") as output:
            return psutil.Popen([*map(str, line)], stdout=output, stderr=subprocess.STDOUT)

    def processes(self, node, role):
        """`role` is `cache` or `worker`."""
        children = self.agents[node].children()
        return [child for child in children if child.name() == f"nearhit-{role}"]

    def calls(self):
        """How many requests etcd has served."""
        with urllib.request.urlopen(f"http://127.0.0.1:{self.etcd.ports[0]}/metrics") as page:
            lines = page.read().decode().splitlines()
        served = (line for line in lines if line.startswith("grpc_server_handled_total"))
        return sum(float(line.split()[-1]) for line in served)
