"""Keeps a node's own row of the roster true, and its view of the others fresh."""

import logging
import os
import random
import threading
from collections.abc import Callable

import msgspec

from nearhit.clock import awake
from nearhit.cluster import cluster_folder
from nearhit.cluster.agent import watch
from nearhit.cluster.handle import Cluster
from nearhit.cluster.membership import control, roster
from nearhit.cluster.membership.member import Member
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.errors import NearhitError

_log = logging.getLogger(__name__)


class Presence:
    """A node's membership: it publishes the node's row, and rejoins if wrongly found dead.

    It runs in a thread of its own, so that a slow registry holds up neither pings nor restarts.
    `describe` gives the node as it is now. `changed` is called when the view has changed, or when
    `ended` says that the node must exit.
    """

    def __init__(
        self,
        cluster: Cluster,
        name: str,
        describe: Callable[[], Member],
        changed: Callable[[], None],
    ) -> None:
        self.ended = False
        self.error: Exception | None = None
        self.watch = watch.Watch(cluster, name, self.refresh_soon)
        self._cluster = cluster
        self._describe = describe
        self._changed = changed
        self._lives = [os.urandom(8).hex()]
        self._due = threading.Event()
        self._restores = 0
        self._found_dead = "", 0.0
        """The last life that was, and when this node learnt of it."""
        self._view: roster.View | None = None

    @property
    def member(self) -> Member:
        return msgspec.structs.replace(self._describe(), life=self._lives[-1])

    def introduce(self) -> Member:
        """The node's first row, for the caller to publish before `start`."""
        self._due.clear()
        return self.member

    def start(self, delay: float = 0.0) -> None:
        """Read the roster for the first time after `delay`, or when woken."""
        threading.Thread(target=self._run, args=(delay,), name="presence", daemon=True).start()

    def refresh_soon(self) -> None:
        self._due.set()

    def greet(self) -> None:
        """Tell the nodes that should watch this one that it is there."""
        view = self._cluster.roster.view
        control.wake(watch.neighbours(view, self.member.name, -1), self._cluster.secret)

    def _run(self, delay: float) -> None:
        self._due.wait(delay)
        reachable = True
        try:
            while not self.ended:
                self._due.clear()
                try:
                    self._step()
                    reachable = True
                except RegistryUnavailable as error:
                    folder = self._cluster.folder
                    if folder and not cluster_folder.holds_cluster(folder):
                        raise NearhitError(f"the cluster's folder {folder} is gone") from None
                    if reachable:
                        _log.warning("%s", error)
                    reachable = False
                if not self.ended:
                    self._due.wait(self._cluster.poll_interval * random.uniform(0.9, 1.1))
        except Exception as error:
            self.error = error
        self.ended = True
        self._changed()

    def _step(self) -> None:
        view = self._cluster.roster.refresh()
        me = self.member
        listed = view.members.get(me.name)
        if me.life in view.stopped:
            self.ended = True
            return
        if (restores := self._cluster.roster.restores) != self._restores:
            _log.warning("the registry has gone back to an earlier state; joining again")
            self._cluster.registry.publish(roster.joined([me]))  # it may list an earlier life
            self._restores = restores
            return self.refresh_soon()
        if listed and listed.life not in self._lives:
            raise NearhitError(f"another node, on {listed.host}, has taken the name {me.name}")
        if view is not self._view:
            self._view = view
            self.watch.follow(view)
            self._changed()
        if listed and not listed.up and listed.life == me.life:
            if self._found_dead[0] != me.life:
                self._found_dead = me.life, awake()
            dead_for = awake() - self._found_dead[1]
            if watch.may_return(self.watch.poll_witnesses(me), dead_for):
                _log.warning("this node was found dead, and returns")
                self._lives.append(os.urandom(8).hex())
                self._cluster.registry.publish(roster.joined([self.member]))
                self.greet()
        elif listed != me:
            self._cluster.registry.publish(roster.joined([me]))
