"""The process that starts a machine's nodes: `python -m nearhit.cluster.launch.process`.

It loads the code once and forks the agents, which is many times cheaper than an interpreter for
each, and enters them all in the roster with one write. It reads a `Plan` from standard input and
answers on standard output with null or an error. Then it stays, to reap its descendants and, for a
private cluster, to kill them when its own parent ends.
"""

import encodings.idna  # noqa: F401  (every agent's first connection would load it)
import gc
import os
import pkgutil
import select
import signal
import socket
import sys
from contextlib import suppress
from functools import partial

import msgspec

from nearhit.cluster.agent import children
from nearhit.cluster.agent.main import Agent, log_to_stderr
from nearhit.cluster.agent.presence import Presence
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch.newcomer import check_newcomer
from nearhit.cluster.membership import roster
from nearhit.cluster.membership.member import Member
from nearhit.cluster.options import NodeOptions, Plan
from nearhit.errors import NearhitError
from nearhit.garbage import uncollected

_PATIENCE = 90.0  # seconds without any node becoming ready
_PARENT_CHECK = 0.2
_LARGEST_REPORT = 1 << 16


class _Launcher:
    def __init__(self, plan: Plan, answer: int) -> None:
        self._answer = answer
        self._plan = plan
        self._cluster = Cluster.open(plan.cluster, to_serve=True)
        self._agents: dict[int, str] = {}
        self._members: list[Member] = []
        self._reports, self._report = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._gate, self._gate_keeper = os.pipe()  # closed once the nodes are in the roster

    def start(self) -> None:
        programs = self._plan.nodes[0].programs
        with uncollected(), suppress(ImportError):  # whichever process needs the module will say so
            pkgutil.resolve_name(programs.state)
            pkgutil.resolve_name(programs.cache)
            if self._plan.preload:
                pkgutil.resolve_name(programs.worker)
        gc.freeze()  # or each copy's collector would touch, and so copy, every shared page
        for place, node in enumerate(self._plan.nodes):
            child = children.fork(
                partial(self._be_agent, node, place), tied=self._plan.parent is not None
            )
            self._agents[child.pid] = node.name
        self._gather()
        if self._plan.parent is None:  # a private cluster has struck out all other nodes
            for member in self._members:
                check_newcomer(self._cluster, member)
        self._cluster.registry.publish(roster.joined(self._members))
        os.close(self._gate_keeper)

    def stay(self) -> None:
        if self._plan.parent is None:
            _reap_all()
            return
        while self._parent_lives(wait=_PARENT_CHECK):
            self._reap_some()

    def end(self) -> None:
        for pid in self._agents:
            os.kill(pid, signal.SIGKILL)
        if self._members and self._plan.parent is not None:
            with suppress(NearhitError):
                self._cluster.registry.publish(roster.stopped(self._ours()))
        _reap_all()

    def _ours(self) -> list[Member]:
        """The current rows, since a node that returned from a pause has a new life."""
        launched = {(member.host, member.pids.agent) for member in self._members}
        return [m for m in self._cluster.members() if (m.host, m.pids.agent) in launched]

    def _be_agent(self, node: NodeOptions, place: int) -> None:
        def join(presence: Presence) -> None:
            self._report.send(msgspec.msgpack.encode(presence.introduce()))
            os.read(self._gate, 1)
            presence.start(delay=place / roster.POLLS_A_SECOND)  # or all would read it at once

        os.close(self._gate_keeper)
        os.close(self._answer)
        log_to_stderr(node.name)
        try:
            agent = Agent(self._cluster, node, preloaded=self._plan.preload)
        except NearhitError as error:
            self._report.send(msgspec.msgpack.encode(str(error)))
            raise
        agent.run(join, (signal.SIGTERM,) if self._plan.parent is None else ())

    def _gather(self) -> None:
        silence = 0.0  # counted in waits, so that a suspension doesn't count
        while len(self._members) < len(self._plan.nodes):
            if not self._parent_lives(wait=0):
                raise NearhitError("the start was interrupted")
            if select.select([self._reports], [], [], _PARENT_CHECK)[0]:
                report = msgspec.msgpack.decode(
                    self._reports.recv(_LARGEST_REPORT), type=Member | str
                )
                if isinstance(report, str):
                    raise NearhitError(report)
                self._members.append(report)
                silence = 0.0
            elif dead := self._reap_some():
                raise NearhitError(f"{dead[0]} died while starting")
            elif (silence := silence + _PARENT_CHECK) > _PATIENCE:
                waited_for = set(self._agents.values()) - {member.name for member in self._members}
                raise NearhitError(f"{min(waited_for)} was not ready after {_PATIENCE:g} s")

    def _parent_lives(self, wait: float) -> bool:
        """Anything more on standard input, or its end, is the parent's dismissal."""
        closed = select.select([sys.stdin], [], [], wait)[0]
        return not closed and self._plan.parent in (None, os.getppid())

    def _reap_some(self) -> list[str]:
        dead = []
        with suppress(ChildProcessError):
            while pid := os.waitpid(-1, os.WNOHANG)[0]:
                if pid in self._agents:
                    dead.append(self._agents.pop(pid))
        return dead


def _reap_all() -> None:
    with suppress(ChildProcessError):
        while True:
            os.wait()


def main() -> None:
    plan = msgspec.json.decode(sys.stdin.buffer.readline(), type=Plan)
    answer = os.dup(1)
    os.dup2(2, 1)
    children.adopt_orphans()
    children.name_process("launch")
    if plan.parent is not None:
        children.leave_signals_to_parent()
    launcher = _Launcher(plan, answer)
    failure = None
    try:
        launcher.start()
    except (NearhitError, OSError) as error:
        launcher.end()
        failure = str(error)
    with suppress(BrokenPipeError):
        os.write(answer, msgspec.json.encode(failure) + b"\n")
    if failure is None:
        launcher.stay()
        if plan.parent is not None:
            launcher.end()
    os._exit(0)


if __name__ == "__main__":
    main()
