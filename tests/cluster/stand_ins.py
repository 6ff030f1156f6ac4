"""A cache process and a worker that do the least that an agent needs of them."""

import asyncio
import os
import sys
import time
from pathlib import Path

import msgspec

from nearhit.cluster.handle import Cluster
from nearhit.cluster.jobs import Assignment


def serve(setup):
    async def main():
        setup.answer_agent(lambda: b"stand_in_cache_memory %d\n" % setup.memory)
        await asyncio.Event().wait()

    asyncio.run(main())


def work():
    assignment = msgspec.json.decode(sys.stdin.readline(), type=Assignment)
    if assignment.job == "crashing":
        sys.exit("this worker always fails")
    seen = {
        "pid": os.getpid(),
        "niceness": os.nice(0),
        "blas": os.environ["OPENBLAS_NUM_THREADS"],
        "has_disk": Path(assignment.node.data_dir).is_dir(),
    }
    key = f"seen/{assignment.job}/{assignment.node.name}"
    Cluster.open(assignment.cluster).registry.post(key, msgspec.json.encode(seen))
    time.sleep(600)
