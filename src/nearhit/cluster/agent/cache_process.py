"""What an agent hands its cache process, and the private line between the two."""

import pkgutil
import socket
import struct
import sys
from collections.abc import Callable
from dataclasses import dataclass

import msgspec

from nearhit.cluster.agent import children

PING = b"p"
METRICS = b"m"
ANSWER_SIZE = struct.Struct("<I")


@dataclass(frozen=True)
class CacheSetup:
    """All that a node's cache program is given when it starts."""

    name: str
    cluster: str
    secret: bytes
    memory: int
    data_dir: str
    listener: socket.socket  # the agent keeps it open, so the port survives a restart
    agent: socket.socket

    def answer_agent(self, metrics: Callable[[], bytes]) -> None:
        """Answer health checks and scrapes from the running loop, so that a stuck loop shows."""
        import asyncio

        loop = asyncio.get_running_loop()

        def answer() -> None:
            if not (request := self.agent.recv(1)):
                loop.remove_reader(self.agent.fileno())
                return
            text = metrics() if request == METRICS else b""
            self.agent.sendall(ANSWER_SIZE.pack(len(text)) + text)

        loop.add_reader(self.agent.fileno(), answer)


class Settings(msgspec.Struct):
    """What a cache process needs besides its two sockets."""

    program: str
    name: str
    cluster: str
    secret: bytes
    memory: int
    data_dir: str

    def serve(self, listener: socket.socket, agent: socket.socket) -> None:
        children.name_process("cache")
        setup = CacheSetup(
            self.name, self.cluster, self.secret, self.memory, self.data_dir, listener, agent
        )
        pkgutil.resolve_name(self.program)(setup)


def restart() -> None:
    """Serve from a new interpreter: settings on standard input, then the two sockets."""
    settings = msgspec.json.decode(sys.stdin.buffer.read(), type=Settings)
    settings.serve(socket.socket(fileno=3), socket.socket(fileno=4))
