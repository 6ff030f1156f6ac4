"""The faults. Each is made from outside, held while the jobs go on, and then undone."""

import shutil
import time
from contextlib import ExitStack, contextmanager
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

from tests.promises.checks import Broken
from tests.promises.nodes import alive, family, send, until

_LONG_SILENCE = 8
"""Seconds: longer than any node waits before it gives another up."""


class Failures:
    def __init__(self, nodes, users):
        self.nodes, self.users = nodes, users
        self.fault = None

    def inflict(self, fault):
        self.fault = fault
        getattr(self, fault.name)()
        self.users.go_on()
        self.users.are_safe_again()

    def _moment(self, any_phase=True):
        """Wait for the fault's moment, and return the user at whose job it is aimed."""
        fault, user, now = self.fault, self.users[0], time.monotonic()

        def just_saved():
            job = user.jobs[-1]
            saves = [each["saved_iteration"] for each in job.told[-2:]]
            fresh = job.since(now) and len({*saves}) == 2 and saves[-1]
            return fresh and job.highest("iteration") < 0.75 * job.options["iterations"]

        if fault.moment == "any" and any_phase:
            time.sleep(4 * fault.delay)
        else:
            self.users.wait(just_saved, "a save was announced")
            time.sleep(0 if fault.moment == "save" else 0.3 * fault.delay)
        with open(self.nodes.folder / "faults.log", "a") as log:
            print(time.monotonic(), fault, file=log)
        return user

    def _victim(self, names=None):
        names = names or self.nodes.full
        return names[self.fault.choice % len(names)]

    def _others(self, name):
        return [other for other in self.nodes.names if other != name]

    @contextmanager
    def _paused(self, processes):
        send(processes, SIGSTOP)
        yield
        send(processes, SIGCONT)
        self.nodes.wait_until_all_are_up()

    @contextmanager
    def _harmless(self):
        """No job may go back to a save."""
        self._moment(any_phase=False)
        epochs = [(job, job.highest("epoch")) for job in self.users.running()]
        epochs = [(job, epoch) for job, epoch in epochs if job.highest("iteration")]
        yield
        self.users.go_on()
        for job, epoch in epochs:
            if job.highest("epoch") > epoch:
                raise Broken("nothing lost", f"{job.name} left epoch {epoch}")

    def _hold(self, seconds=3):
        time.sleep(seconds)
        self.users.go_on()

    @contextmanager
    def _survivors_go_on(self, name):
        """All of them: a job that leaves a stuck worker out, or has it replaced, hides a hang."""
        survivors = [other for other in self.nodes.full if other != name]
        restarts = self.nodes.worker_restarts(survivors)
        self._moment()
        epochs = [(job, job.highest("epoch")) for job in self.users.running()]
        yield
        self.users.go_on()
        if self.nodes.worker_restarts(survivors) > restarts:
            raise Broken("no hang", f"after {name} failed, another node counts a dead worker")
        for job, epoch in epochs:
            later = [e for e in job.told if e["epoch"] > epoch and e["state"] == "solving"]
            if later and later[-1]["nodes"] < len(survivors):
                raise Broken("no hang", f"{survivors} live, but {job.name} has {later[-1]}")

    def kill_node(self, wipe=False):
        with self._survivors_go_on(name := self._victim()):
            self.nodes.kill(name)
            if wipe:
                shutil.rmtree(self.nodes.disk(name))
        self.nodes.start(name)

    def wipe_node(self):
        self.kill_node(wipe=True)

    def kill_worker(self):
        if self.nodes.names:
            with self._survivors_go_on(name := self._victim()):
                send(self.nodes.processes([name], "worker"), SIGKILL)
        elif workers := family(self._moment(any_phase=False).command, "worker"):
            send([self._victim(workers)], SIGKILL)

    def kill_workers_in_turn(self):
        """Many kills, so that some fall in the short time when planes are under way."""
        first = self.fault
        for turn in range(10):
            self.fault = first._replace(choice=first.choice + turn, delay=turn / 40)
            self.kill_worker()

    def blackout(self):
        """Every node dies, and one disk with them: what was called saved must be on another."""
        with ExitStack() as held:
            for user in self.users[1:]:
                held.enter_context(user.may_start)
            self.users.wait(lambda: all(u.jobs[-1].told for u in self.users[1:]), "jobs began")
            held.enter_context(self._moment(any_phase=False).may_start)
            self.nodes.kill(*self.nodes.names)
            for user in self.users:
                self._interrupt(user, SIGKILL)
            shutil.rmtree(self.nodes.disk(self._victim()))
            self.nodes.start(*self.nodes.names)

    def pause_node(self, role=None):
        self._moment()
        with self._paused(self.nodes.processes([self._victim()], role)):
            self.users.go_on()

    def pause_worker(self):
        self.pause_node("worker")

    def pause_all(self):
        with self._harmless():
            commands = [user.command for user in self.users]
            with self._paused(self.nodes.processes(self.nodes.names) + commands):
                time.sleep(_LONG_SILENCE)

    @contextmanager
    def _cut(self, name, others, one_way=False):
        sides = [[self.nodes.machine(name)], others]
        if self.fault.choice >= 30:
            sides.reverse()
        self.nodes.network.partition(*sides, one_way=one_way)
        yield
        self.nodes.network.heal()
        self.nodes.wait_until_all_are_up()

    def _rest(self, name):
        return [0, *map(self.nodes.machine, self._others(name))]

    def cut_node(self, one_way=False):
        self._moment()
        with self._cut(name := self._victim(), self._rest(name), one_way):
            self.users.go_on()

    def cut_one_way(self):
        self.cut_node(one_way=True)

    def cut_link(self):
        self._moment()
        name = self._victim()
        with self._cut(name, [self.nodes.machine(self._others(name)[0])]):
            self.users.go_on()

    def kill_caches(self):
        with self._harmless():
            send(self.nodes.processes(self.nodes.names, "cache"), SIGKILL)
            self._hold(1)

    def pause_caches(self):
        names = self.nodes.names if self.fault.choice % 2 else [self._victim()]
        with self._harmless(), self._paused(self.nodes.processes(names, "cache")):
            self._hold()

    def kill_cache_node(self):
        with self._harmless():
            self.nodes.kill(name := self._victim(self.nodes.cache_only))
            self._hold(1)
            self.nodes.start(name)

    def pause_cache_node(self):
        name = self._victim(self.nodes.cache_only)
        with self._harmless(), self._paused(self.nodes.processes([name])):
            self._hold(_LONG_SILENCE)

    def cut_cache_node(self):
        name = self._victim(self.nodes.cache_only)
        with self._harmless(), self._cut(name, self._rest(name)):
            self._hold(_LONG_SILENCE)

    def _interrupt(self, user, number):
        """End a command and see its processes go. Its user then runs it again."""
        processes = family(user.command)
        user.jobs[-1].interrupted = True
        send([user.command], number)
        until(lambda: not any(map(alive, processes)), "no strays", "a command's processes to end")

    def kill_command(self, number=SIGKILL):
        with self._moment(any_phase=False).may_start:
            self._interrupt(self.users[0], number)

    def end_command(self):
        self.kill_command(SIGTERM)

    def pause_command(self):
        with self._harmless(), self._paused([self.users[0].command]):
            time.sleep(_LONG_SILENCE)
