"""Whether a command and a cluster's nodes can talk."""

import socket

from nearhit.cluster.handle import Cluster
from nearhit.cluster.membership.member import Member
from nearhit.errors import NearhitError
from nearhit.parallel import parallel_map
from nearhit.wire import handshake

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


def facing(nodes: list[Member]) -> str:
    """This machine's address on the route to the nodes. No packet is sent."""
    for node in reversed(nodes):
        try:
            family, *_, address = socket.getaddrinfo(*node.agent, type=socket.SOCK_DGRAM)[0]
            with socket.socket(family, socket.SOCK_DGRAM) as probe:
                probe.connect(address)
                return str(probe.getsockname()[0])
        except OSError as error:
            failure = f"node {node.name} is at {node.agent[0]}: {error.strerror}"
    raise NearhitError(
        f"this machine can reach none of the cluster's nodes ({failure}); run the command on one "
        "that can, or start the nodes with another --advertise"
    )
