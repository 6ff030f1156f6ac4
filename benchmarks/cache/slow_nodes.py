"""A cache process whose answers are delayed, as by a slow network."""

import asyncio
import os

from nearhit.cache.server import service
from nearhit.cluster.agent.cache_process import CacheSetup

SETTING = "SLOW_NODES"  # how many nodes, seconds of delay, bytes a second


def serve(setup: CacheSetup) -> None:
    count, delay, rate = map(float, os.environ[SETTING].split())

    class SlowSession(service.ClientSession):
        def send(self, header: object, *buffers: memoryview) -> None:
            seconds = delay + sum(map(len, buffers)) / rate
            asyncio.get_running_loop().call_later(seconds, super().send, header, *buffers)

    if int(setup.name.removeprefix("node")) < count:
        service.ClientSession = SlowSession
    service.serve(setup)
