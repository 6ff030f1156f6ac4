"""One node that joins a cluster by itself, as `nearhit node` does."""

import logging
import os
import signal
import socket
from pathlib import Path

from nearhit.cluster import control, resources, roster
from nearhit.cluster.agent import Agent, log_to_stderr
from nearhit.cluster.handle import Cluster
from nearhit.cluster.member import Member
from nearhit.cluster.options import NodeOptions
from nearhit.cluster.presence import Presence
from nearhit.errors import NearhitError

_log = logging.getLogger(__name__)


def default_name() -> str:
    return socket.gethostname().partition(".")[0]


def default_data_dir(cluster: Cluster, name: str) -> Path:
    if cluster.folder:
        return cluster.folder / "nodes" / name
    home = Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local" / "state")
    return home / "nearhit" / cluster.identity / name


def default_advertise(listen: str) -> str:
    return socket.gethostname() if listen in ("0.0.0.0", "::") else listen


def run(cluster: Cluster, options: NodeOptions) -> None:
    """Serve until SIGTERM, Ctrl-C or `cluster down`."""

    def join(presence: Presence) -> None:
        member = presence.member
        _check_newcomer(cluster, member)
        cluster.registry.publish(roster.joined([member]))
        presence.greet()
        _log.info("joined %s at %s:%d, data in %s", cluster.spec, *member.control, member.data_dir)

    log_to_stderr(options.name)
    Agent(cluster, options).run(join, (signal.SIGTERM, signal.SIGINT))


def _check_newcomer(cluster: Cluster, me: Member) -> None:
    for other in cluster.members():
        if not other.up:
            continue
        if other.name == me.name:
            if other.control != me.control and control.probe(other, cluster.secret):
                raise NearhitError(f"a node named {me.name} is up on {other.host}; pass --name")
        elif not resources.may_share_loopback(me.host, other.host):
            for member in filter(_on_loopback, (me, other)):
                raise NearhitError(
                    f"{other.name} is on another machine ({other.host}), and {member.name} listens "
                    "only on loopback; start every node with --listen 0.0.0.0 "
                    f"(if {other.name} no longer runs, `nearhit cluster down` clears it)"
                )


def _on_loopback(member: Member) -> bool:
    host = member.control[0]
    return host in ("localhost", "::1") or host.startswith("127.")
