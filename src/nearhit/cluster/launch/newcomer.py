"""Whether a node may join those that are running."""

from nearhit.cluster import resources
from nearhit.cluster.handle import Cluster
from nearhit.cluster.membership import control
from nearhit.cluster.membership.member import Member
from nearhit.errors import NearhitError
from nearhit.wire import handshake


def check_newcomer(cluster: Cluster, me: Member) -> None:
    for other in cluster.roster.refresh().members.values():
        if not other.up:
            continue
        if other.protocol != me.protocol and handshake.speaks(other.control, other.protocol, 1.0):
            raise NearhitError(
                f"node {other.name} of {cluster.spec} runs another release of nearhit. Stop all "
                "nodes, install the same release everywhere, and start them again; saved jobs go on"
            )
        if other.name == me.name:
            if other.control != me.control and control.probe(other, cluster.secret):
                raise NearhitError(f"a node named {me.name} is up on {other.host}; pass --name")
        elif not resources.may_share_loopback(me.host, other.host):
            for member in filter(on_loopback, (me, other)):
                raise NearhitError(
                    f"{other.name} is on another machine ({other.host}), and {member.name} listens "
                    "only on loopback; start every node with --listen 0.0.0.0 "
                    f"(if {other.name} no longer runs, `nearhit cluster down` clears it)"
                )


def on_loopback(member: Member) -> bool:
    host = member.control[0]
    return host in ("localhost", "::1") or host.startswith("127.")
