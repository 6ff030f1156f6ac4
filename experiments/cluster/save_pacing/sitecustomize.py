"""Makes successive saves take turns at the ways of sending that `run` compares."""

import os
import socket

from nearhit.state.disks import peers

EVERY, LINK = int(os.environ["PACING_EVERY"]), float(os.environ["PACING_LINK"])
_MAX_PACING_RATE = 47
WAYS = {
    "as fast as TCP goes": lambda connection: None,
    "with a small window": peers.Connection.trickle,
    "paced to half of the link": lambda connection: connection.socket.setsockopt(
        socket.SOL_SOCKET, _MAX_PACING_RATE, int(LINK / 2 / 4)
    ),
}
_put = peers.Session.put


def put(self, pack, *more):
    way = list(WAYS.values())[int(pack.split("-")[1]) // EVERY % len(WAYS)]
    self._connection.trickle = lambda: way(self._connection)
    _put(self, pack, *more)


peers.Session.put = put
