"""Failure detection in which one watcher's timeout is a verdict, beside the one with witnesses.

    python -m experiments.cluster.no_witnesses

One of five nodes is cut off for 30 s, but still reaches the registry. Then one of two is paused.
"""

import os
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path

from nearhit.cluster.agent import watch
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import node
from nearhit.cluster.options import NodeOptions
from tests.cluster.network import machines
from tests.cluster.rig import eventually, member, up_names


def serve(place, design):
    if design == "alone":
        watch._WITNESSES, watch._LONE_ROUNDS = 0, 1
    name = node.default_name()
    options = NodeOptions(
        name=name,
        data_dir=f"{place}/nodes/{name}",
        cores=1,
        cache_memory=0,
        cache_only=True,
        listen="0.0.0.0",
        advertise=name,
    )
    node.run(Cluster.open(place), options)


@contextmanager
def running(count, design):
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        network = stack.enter_context(machines(count, folder))
        cluster = Cluster.open(folder / "cluster", create=True)
        command = [sys.executable, "-m", __spec__.name, cluster.spec, design]
        for index in range(count):
            agent = subprocess.Popen(network.on(index) + command, stderr=subprocess.DEVNULL)
            stack.callback(agent.wait)
            stack.callback(agent.kill)
        eventually(lambda: len(up_names(cluster)) == count)
        time.sleep(2)
        yield cluster, network


def measure(design):
    with running(5, design) as (cluster, network):
        lives = set()
        network.partition([0], [1, 2, 3, 4])
        for _ in range(1500):
            lives |= {(m.name, m.life) for m in cluster.members()}
            time.sleep(0.02)
        returns = [name for name, _ in lives]
        cut_off = returns.count("machine0") - 1
        healthy = len(returns) - 5 - cut_off
    with running(2, design) as (cluster, network):
        os.kill(member(cluster, "machine0").pids.agent, signal.SIGSTOP)
        started = time.monotonic()
        eventually(lambda: len(up_names(cluster)) == 1)
        seconds = time.monotonic() - started
    print(
        f"{design}: healthy nodes found dead {healthy} times, the cut-off node came back "
        f"{cut_off} times; a paused node of two found in {seconds:.1f} s"
    )


if __name__ == "__main__":
    if sys.argv[1:]:
        serve(*sys.argv[1:])
    else:
        measure("alone")
        measure("witnesses")
