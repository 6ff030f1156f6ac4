"""One node that joins a cluster by itself, as `nearhit node` does."""

import logging
import os
import random
import signal
import socket
import sys
import threading
import time
from pathlib import Path
from typing import TYPE_CHECKING, NoReturn, cast

import msgspec

from nearhit.cluster.agent import children
from nearhit.cluster.agent.main import Agent, log_to_stderr
from nearhit.cluster.agent.presence import Presence
from nearhit.cluster.disk.files import make_folder
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch.newcomer import check_newcomer
from nearhit.cluster.membership import roster
from nearhit.cluster.options import NodeOptions, Plan
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.errors import NearhitError

if TYPE_CHECKING:
    from nearhit.cluster.registry.etcd import EtcdRegistry

_JOIN_PATIENCE = 180.0  # etcd may be starting too, or busy with a thousand other joins
_log = logging.getLogger(__name__)


def default_name() -> str:
    return socket.gethostname().partition(".")[0]


def default_data_dir(cluster: Cluster, name: str) -> Path:
    if cluster.folder:
        return cluster.folder / "nodes" / name
    home = Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local" / "state")
    own, former = (home / "nearhit" / each for each in (cluster.public_identity, cluster.identity))
    if own != former and (former / name).is_dir() and not (own / name).exists():
        make_folder(own)  # 0.4.0 named it so, and the roster shows its path
        (former / name).symlink_to((former / name).rename(own / name))
    return own / name


def default_advertise(listen: str) -> str:
    return socket.gethostname() if listen in ("0.0.0.0", "::") else listen


def become(cluster: Cluster, options: NodeOptions) -> NoReturn:
    """Replace this process with a node. A new interpreter sheds the command line's modules."""
    plan = msgspec.json.encode(Plan(cluster.spec, [options], parent=None)).decode()
    command = [*children.python(__name__), plan]
    os.execve(command[0], command, os.environ | children.ONE_BLAS_THREAD)


def run(cluster: Cluster, options: NodeOptions) -> None:
    """Serve until SIGTERM, Ctrl-C or `cluster down`."""

    def join(presence: Presence) -> None:
        deadline = time.monotonic() + _JOIN_PATIENCE
        while True:
            try:
                check_newcomer(cluster, member := presence.introduce())
                _hide_short_secret(cluster)
                cluster.registry.publish(roster.joined([member]))
                break
            except RegistryUnavailable as error:
                if time.monotonic() > deadline:
                    raise
                _log.warning("waiting for the registry: %s", error)
                time.sleep(random.uniform(1, 10))
        presence.greet()
        presence.start(delay=random.uniform(0, cluster.poll_interval - 1))
        _log.info("joined %s at %s:%d, data in %s", cluster.spec, *member.control, member.data_dir)

    log_to_stderr(options.name)
    Agent(cluster, options).run(join, (signal.SIGTERM, signal.SIGINT))


def _hide_short_secret(cluster: Cluster) -> None:
    """From what 0.4.0 and earlier stored in etcd, its readers could guess such a secret quickly."""
    former, own = cluster.identity.encode(), cluster.public_identity.encode()
    done = f"resealed/{cluster.public_identity}"  # a node with a wrong secret has its own
    if not cluster.folder and former != own and not cluster.registry.peek(done):
        cast("EtcdRegistry", cluster.registry).reseal(lambda value: value.replace(former, own))
        cluster.registry.post(done, b"yes")


def _main() -> None:
    plan = msgspec.json.decode(sys.argv[1], type=Plan)
    try:
        run(Cluster.open(plan.cluster, to_serve=True), plan.nodes[0])
    except NearhitError as error:
        sys.exit(f"error: {error}")
    except KeyboardInterrupt:
        sys.exit(128 + signal.SIGINT)
    finally:  # the interpreter's end makes the agent's threads fail, which would bury the error
        threading.excepthook = lambda _: None
        logging.disable()


if __name__ == "__main__":
    _main()
