"""Helpers for tests that run real nodes."""

import json
import sys
import time
from pathlib import Path

import psutil

from nearhit.cluster.launch import running
from nearhit.cluster.options import Programs

ROOT = Path(__file__).parents[2]
NEARHIT = [sys.executable, "-m", "nearhit"]
STAND_INS = Programs(cache="tests.cluster.stand_ins:serve", worker="tests.cluster.stand_ins:work")


def eventually(condition, timeout=60):
    deadline = time.monotonic() + timeout
    while not (result := condition()):
        assert time.monotonic() < deadline, "the condition never held"
        time.sleep(0.02)
    return result


def member(cluster, name):
    return cluster.roster.refresh().members.get(name)


def up_names(cluster):
    return {member.name for member in cluster.members() if member.up}


def seen(cluster, job, node):
    """What the stand-in worker of this job last reported from this node."""
    return json.loads(cluster.registry.peek(f"seen/{job}/{node}") or "{}")


def family(cluster):
    """Every process of the live nodes."""
    agents = [psutil.Process(member.pids.agent) for member in cluster.members() if member.up]
    return [*agents, *(child for agent in agents for child in agent.children(recursive=True))]


def living(processes):
    return running.wait_for(processes, timeout=0)
