"""A cache process whose answers are delayed, as by a slow network."""

import asyncio
import os

from nearhit.cache import server
from nearhit.cluster.cache_process import CacheSetup

SETTING = "SLOW_NODES"  # how many nodes, seconds of delay, bytes a second


def serve(setup: CacheSetup) -> None:
    count, delay, rate = map(float, os.environ[SETTING].split())

    class SlowSession(server.Session):
        def send(self, header: object, *buffers: memoryview) -> None:
            seconds = delay + sum(map(len, buffers)) / rate
            asyncio.get_running_loop().call_later(seconds, super().send, header, *buffers)

    if int(setup.name.removeprefix("node")) < count:
        server.Session = SlowSession
    server.serve(setup)
