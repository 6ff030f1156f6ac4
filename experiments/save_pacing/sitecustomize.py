"""Makes successive saves take turns at the ways of sending that `run` compares."""

import os
import socket

from nearhit.state.disks import peers

EVERY, LINK = int(os.environ["PACING_EVERY"]), float(os.environ["PACING_LINK"])
_MAX_PACING_RATE = 47
WAYS = {
    "as fast as TCP goes": None,
    "send buffers of 128 KB": (socket.SO_SNDBUF, 64 << 10),
    "paced to half of the link": (_MAX_PACING_RATE, int(LINK / 2 / 4)),
}
_put = peers.Session.put


def put(self, pack, *more):
    turn = int(pack.split("-")[1]) // EVERY % len(WAYS)
    if option := list(WAYS.values())[turn]:
        self._connection.socket.setsockopt(socket.SOL_SOCKET, *option)
    _put(self, pack, *more)


peers.Session.put = put
