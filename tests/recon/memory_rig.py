"""Measuring a node's peak memory."""

import os
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, suppress
from functools import partial
from unittest import mock

import numpy as np
import psutil

import nearhit
from nearhit.cluster.launch import local
from nearhit.state.ledger import list_jobs
from tests.recon.jobs import TILT


def peak_of_a_node(scan, limit, tmp_path, slices, axis, encrypts=True, **more):
    """In a job on two nodes of one core each. `plan --nodes` assumes that they encrypt."""
    job = {"lamino_angle": TILT, "slices": slices, "rotation_axis": axis, "no_checks": True}
    job |= {"iterations": 4, "save_every": 2, "out": tmp_path / "volume.h5"} | more
    cores = os.sched_getaffinity(0)
    with ExitStack() as stack, ThreadPoolExecutor(1) as pool:
        os.sched_setaffinity(0, np.roll(sorted(cores), os.getpid())[:2].tolist())
        stack.callback(os.sched_setaffinity, 0, cores)
        if encrypts:  # their callers then have another address
            elsewhere = partial(local.NodeOptions, listen="127.0.0.2", advertise="127.0.0.2")
            stack.enter_context(mock.patch.object(local, "NodeOptions", elsewhere))
        cluster = stack.enter_context(local.private(tmp_path / "cluster", 2, limit))
        run = pool.submit(nearhit.reconstruct, scan, cluster=cluster.spec, **job)
        agents, others = [psutil.Process(node.pids.agent) for node in cluster.members()], 0
        while not wait([run], 0.2).done:
            for agent in agents:
                with suppress(psutil.Error):
                    sizes = [each.memory_info().rss for each in (agent, *agent.children(True))]
                    # Afterwards the next worker starts while this one dies, long after its peak.
                    if all(job.status != "done" for job in list_jobs(cluster.registry).values()):
                        others = max(others, sum(sizes) - max(sizes))
    return run.result().peak_memory + others
