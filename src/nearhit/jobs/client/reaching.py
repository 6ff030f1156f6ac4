"""Whether a command and a cluster's nodes can talk."""

import ipaddress
import socket
from collections.abc import Callable

from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch.newcomer import on_loopback
from nearhit.cluster.membership.member import Member
from nearhit.errors import NearhitError
from nearhit.parallel import parallel_map
from nearhit.wire import handshake
from nearhit.wire.connection import Connection
from nearhit.wire.server import Server

_ANSWER_SECONDS = 1.0
_AT_ONCE = 64


def check_releases(cluster: Cluster) -> None:
    """Refuse a cluster in which nodes of another release are running.

    They are asked, since their rows outlive them, and their neighbours mark them down.
    """

    def is_running(node: Member) -> bool:
        return handshake.speaks(node.control, node.protocol, _ANSWER_SECONDS)

    others = [node for node in cluster.members() if node.protocol != handshake.VERSION]
    running = parallel_map(is_running, others, _AT_ONCE) if others else []
    if names := [node.name for node, found in zip(others, running, strict=True) if found]:
        raise NearhitError(
            f"these nodes of {cluster.spec} run another release of nearhit than this command: "
            f"{', '.join(names)}. Stop them, install the same release everywhere, and start them "
            "again; saved jobs go on"
        )


def serve(nodes: list[Member], secret: bytes, handler: Callable[[Connection], None]) -> Server:
    """A server on this machine that the nodes can reach, as can those that join them."""
    if not _is_loopback(host := facing(nodes)):
        return Server(host, secret, handler)
    # A machine's own name may lead to loopback only on that machine.
    for node in (node for node in nodes if not on_loopback(node)):
        server = Server("::" if ":" in host else "0.0.0.0", secret, handler)
        server.address = node.agent[0], server.address[1]
        return server
    return Server(host, secret, handler)


def facing(nodes: list[Member]) -> str:
    """This machine's address on the route to the nodes, which is loopback only if all are here.

    No packet is sent.
    """
    found = ""
    for node in reversed(nodes):
        try:
            family, *_, address = socket.getaddrinfo(*node.agent, type=socket.SOCK_DGRAM)[0]
            with socket.socket(family, socket.SOCK_DGRAM) as probe:
                probe.connect(address)
                if not _is_loopback(found := probe.getsockname()[0]):
                    break
        except OSError as error:
            failure = f"node {node.name} is at {node.agent[0]}: {error.strerror}"
    if not found:
        raise NearhitError(
            f"this machine can reach none of the cluster's nodes ({failure}); run the command on "
            "one that can, or start the nodes with another --advertise"
        )
    return found


def _is_loopback(address: str) -> bool:
    return ipaddress.ip_address(address).is_loopback
