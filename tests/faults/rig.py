"""A real cluster and a real `recon` command under the recorder, with the means to harm them.

The rig never talks to the cluster. All that it knows comes from the history, logs and disks.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import ExitStack, suppress
from itertools import count

import psutil

from nearhit.cache.policy.gates import DEFAULT_TOLERANCE
from nearhit.engine.payoff import ALWAYS_CACHE_VARIABLE
from nearhit.state.packs import KEPT_FREE
from tests.cluster.network import machines
from tests.faults import check_saves, history, program, recorder
from tests.faults.check import check
from tests.faults.disks import Disks

PATIENCE = 90.0
"""Seconds after which any one wait counts as a hang."""
ITERATIONS = 80
NEARHIT = [sys.executable, "-m", "nearhit"]
_ETCD_PORT = 12379  # below the range from which the kernel picks


class Broken(Exception):
    """The run cannot go on. The arguments are a rule and the evidence."""


class Rig(ExitStack):
    def __init__(self, folder, scenario, scan_options):
        super().__init__()
        self.folder, self.scenario, self._scan_options = folder, scenario, scan_options
        self.names = [f"node{index}" for index in range(scenario.nodes)]
        self.processes = {}
        self.network = None
        self.volume, self.report = folder / "volume.h5", folder / "run.json"
        self.other_jobs = {f"job{n}": folder / f"job{n}.h5" for n in range(1, scenario.jobs)}
        """The volumes of the other jobs, by the names of their commands."""
        self.length = ITERATIONS + scenario.more_iterations
        """The iterations that the first job's volume must have."""
        self._trap_numbers, self._gate = count(), 0
        for part in ("traps", "fired", "logs", "room"):
            (folder / part).mkdir(parents=True)
        names = "seed", "plant", "groups", "offload", "queued", "wide_planes", "planned_disks"
        settings = {name: getattr(scenario, name) for name in names}
        self._write("settings.json", json.dumps(settings))
        self.note = history.Writer(folder / "history")
        self.history = history.Reader(folder / "history")
        self._environment = recorder.environment(folder / "history") | {
            ALWAYS_CACHE_VARIABLE: "1",  # or so small a job would be solved exactly
            recorder.RIG: str(folder),
            "NEARHIT_SECRET": os.urandom(16).hex(),
            "NEARHIT_EXCHANGE_GROUPS": "2" if scenario.relays else "",
            "NEARHIT_SOCKETS_ONLY": "1" if scenario.sockets else "",
            "OPENBLAS_NUM_THREADS": "1",
        }
        self.cluster = str(folder / "cluster")

    def start(self):
        """Returns with the job held at its first iteration."""
        scenario = self.scenario
        if scenario.venue == "machines":  # the last one is the user's
            self.network = self.enter_context(machines(scenario.nodes + 1, self.folder))
        self.callback(lambda: self.kill(*self.processes))
        self.release(1)
        if scenario.planned_disks:
            self.room = self._planned_room()
            self.set_room(self.room + KEPT_FREE, *self.names)  # or the job would be refused
        if scenario.etcd:
            self.cluster = "etcd://" + ",".join(self._etcd_address(i, 0) for i in range(3))
            self.start_etcd(0, 1, 2)
        if scenario.venue != "private":
            self.start_nodes(*self.names, *["cacher"] * scenario.cache_node)
            for rank in range(scenario.clients):
                self._start_client(rank)
        trap = scenario.loss_in_set_up and self.trap("set-up", "kill node")
        self.start_command()
        if trap:
            self.kill(name := self.sprung(trap).node)
            self.start_nodes(name)
        self.advance(0)
        if scenario.planned_disks:
            self.set_room(self.room, *self.names)
        running = 1 if scenario.queued else scenario.jobs
        for name, volume in self.other_jobs.items():
            self.start_recon(name, ["--out", volume])
        self.wait(
            lambda: len({event.job for event in self.history.of("iteration")}) == running,
            "the other jobs to start",
        )
        started = "load started"
        self.wait(lambda: len(self.history.of(started)) == scenario.clients, "the cache clients")

    # Processes

    def spawn(self, name, command, machine=None, **variables):
        prefix = self.network.on(machine) if self.network else []
        if self.scenario.one_core:
            cores = sorted(os.sched_getaffinity(0))
            prefix = [*prefix, "taskset", "-c", str(cores[self.scenario.seed % len(cores)])]
        with open(self.log(name), "ab") as log:
            self.processes[name] = subprocess.Popen(
                ["env", "--default-signal", *prefix, *map(str, command)],
                env=os.environ | self._environment | variables,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def log(self, name):
        return self.folder / "logs" / f"{name}.log"

    def data_dir(self, name):
        """Outside the cluster's folder, where no other node could read it directly."""
        return (
            self.folder
            / ("cluster" if self.scenario.venue == "private" else "disks")
            / "nodes"
            / name
        )

    def start_nodes(self, *names):
        def joins(name):
            return self.log(name).read_text().count(": joined ")

        before = {name: joins(name) if self.log(name).exists() else 0 for name in names}
        for name in names:
            index = self.names.index(name) if name in self.names else len(self.names)
            words = ["node", "--cluster", self.cluster, "--name", name, "--cores", 1]
            words += ["--data-dir", self.data_dir(name), "--cache-memory", "64M"]
            words += ["--listen", "0.0.0.0"] if self.network else []
            words += ["--cache-only"] if name == "cacher" else []
            words += ["--memory", self.scenario.memory] if self.scenario.memory else []
            words += ["--rack", f"rack{index % racks}"] if (racks := self.scenario.racks) else []
            host = {"NEARHIT_MACHINE": f"host{index // 2}"} if self.scenario.paired else {}
            host |= {"NEARHIT_MACHINE": name} if self.scenario.planned_disks else {}
            self.spawn(name, [*NEARHIT, *words], index, **{history.NODE: name}, **host)
        self.wait(lambda: all(joins(name) > before[name] for name in names), f"{names} to join")

    def start_command(self, nodes=None):
        if self.scenario.program:
            words = "-m", program.__name__, self.cluster, self.length, self.volume
            return self.spawn("command", [sys.executable, *words], NEARHIT_MACHINE=self.names[0])
        if self.scenario.venue != "private" and not self.scenario.planned_disks:
            nodes = None
        return self.start_recon("command", ["--out", self.volume, "--report", self.report], nodes)

    def start_recon(self, name, outputs, nodes=None, iterates=True):
        scenario = self.scenario
        words = ["recon", *self._scan_options, *outputs]
        if iterates:
            words += ["--iterations", ITERATIONS + scenario.more_iterations]
            words += ["--tolerance", DEFAULT_TOLERANCE] if scenario.cached else ["--no-cache"]
            words += ["--save-every", scenario.save_every] if scenario.save_every else []
            words += ["--copies", scenario.copies] if scenario.copies else []
        if scenario.venue == "private":
            words += ["--nodes", nodes or scenario.nodes, "--work-dir", self.cluster]
        else:
            words += [
                "--cluster",
                self.cluster,
                "--nodes",
                nodes or scenario.nodes - scenario.spare,
            ]
        self.spawn(name, [*NEARHIT, *words], scenario.nodes)

    def start_etcd(self, *members):
        peers = [f"http://{self._etcd_address(index, 1)}" for index in range(3)]
        for index in members:
            clients = f"http://{self._etcd_address(index, 0)}"
            words = ["etcd", f"--name=m{index}", f"--data-dir={self.folder}/etcd/{index}"]
            words += [f"--{use}-client-urls={clients}" for use in ("listen", "advertise")]
            words += [
                f"--{use}-peer-urls={peers[index]}" for use in ("listen", "initial-advertise")
            ]
            words += ["--initial-cluster=" + ",".join(f"m{n}={p}" for n, p in enumerate(peers))]
            self.spawn(f"etcd{index}", words, index)

    def _etcd_address(self, member, offset):
        """On the nodes' machines, or on a loopback address that is this process's own."""
        pid = os.getpid()
        loopback = f"127.{1 + (pid >> 16)}.{pid >> 8 & 255}.{pid & 255}"
        host = f"10.0.0.{member + 1}" if self.network else loopback
        return f"{host}:{_ETCD_PORT + 2 * member + offset}"

    def _start_client(self, rank):
        options = {"cluster": self.cluster, "rank": rank, "ranks": self.scenario.clients}
        options |= {"out": self.folder / "history", "node": self.names[rank], "locations": 8}
        options |= {"seconds": 3600, "period": 0.2, "lookups": 12, "memory": 2 << 20}
        options |= {"seed": self.scenario.seed}
        words = [f"--{name}={value}" for name, value in options.items()]
        command = ["nice", sys.executable, "-m", "tests.faults.load", *words]  # as workers are
        self.spawn(f"client{rank}", command, rank)

    def family(self, name, role=None):
        """A process that the rig started and its descendants, or those of them with a role."""
        found = []
        with suppress(psutil.NoSuchProcess):
            if self.processes[name].poll() is None:
                parent = psutil.Process(self.processes[name].pid)
                found = [parent, *parent.children(recursive=True)]
        return [process for process in found if role is None or _role(process) == role]

    def alive(self, processes):
        return any(map(_role, processes))

    def signal(self, processes, number):
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.send_signal(number)

    def kill(self, *names):
        doomed = [process for name in names for process in self.family(name)]
        self.signal(doomed, signal.SIGKILL)
        for name in names:
            self.processes[name].wait()
        deadline = time.monotonic() + PATIENCE
        while self.alive(doomed) and time.monotonic() < deadline:
            time.sleep(0.01)

    # Disks

    def packs(self, name):
        return sorted(self.data_dir(name).glob("state/*/*.pack"))

    def set_room(self, size, *names):
        for name in names:
            self._write(f"room/{name}", str(size))

    def _planned_room(self):
        """Less most of a plan's spare bytes, which would hide any fault of so small a job."""
        if self.scenario.program:  # the data and two saves, with their parity
            return int(3.3 * program.ARRAY_BYTES) + KEPT_FREE
        words = ["plan", *self._scan_options, "--nodes", self.scenario.nodes - self.scenario.spare]
        words += ["--cores", 1, "--sample-fits", "--json"]
        plan = json.loads(subprocess.check_output([*NEARHIT, *map(str, words)]))
        return plan["saves_disk"] - 3 * KEPT_FREE // 4

    def replace_disk(self, name, old=None):
        began, path = time.time(), self.data_dir(name)
        removed = path.rename(self.folder / f"removed-{began}")
        moved = time.time()
        if old:
            old.rename(path)
        packs = [pack.name for pack in self.packs(name)] if old else []
        self.note("disk replaced", path=str(path), began=began, packs=packs, wiped=not old)
        self.note("folder moved", path=str(path), to=str(removed), done=moved)
        shutil.rmtree(removed, ignore_errors=True)

    def last_save(self):
        saves = self.saves()
        return saves[-1] if saves else None

    def saves(self, job=None):
        records = [r for r in check_saves.records(self.history) if r.job == (job or self.job())]
        return [save for record in records for save in record.saves]

    def holders(self, pack, disks=None):
        """The nodes that have an undamaged, durable copy now."""
        now = time.time()
        copies = (disks or Disks(self.history)).holders(pack, now)
        return {copy.node for copy in copies if copy.damaged > now}

    def wait_for_two_copies(self, without=()):
        def restored():
            disks, jobs = Disks(self.history), {event.job for event in self.history.of("iteration")}
            return all(
                (saves := self.saves(job))
                and all(len(self.holders(p, disks) - {*without}) > 1 for p in saves[-1].packs)
                for job in jobs
            )

        self.wait(restored, "two copies of the last save", rule="second copies")

    # The job

    def job(self):
        """The id of the first job, at which faults are aimed."""
        return next((event.job for event in self.history.of("epoch")), None)

    def events(self, *kinds):
        """Those of the first job."""
        job = self.job()
        return [event for event in self.history.of(*kinds) if event.job == job]

    def release(self, iterations):
        """Let the job run this many iterations past its gate."""
        self._gate += iterations
        self._write("gate", str(self._gate))

    def advance(self, iterations):
        self.release(iterations)
        assert self._gate <= self.length, "the scenario is longer than its job"
        self.wait(lambda: self.iteration() >= self._gate, f"iteration {self._gate}")

    def iteration(self):
        """The furthest that every job has been."""
        reached = {}
        for event in self.history.of("iteration"):
            reached[event.job] = max(reached.get(event.job, 0), event.iteration)
        return min(reached.values(), default=0)

    def epoch(self):
        return max(event.epoch for event in self.events("epoch"))

    def team(self):
        """The nodes of the latest epoch, its leader first."""
        self.history.refresh()
        return max(self.events("epoch"), key=lambda event: event.epoch).team

    def wait_until_idle(self):
        """Until no save or repair is running, so that the next one starts when it is due."""

        def idle():
            leader = self.team()[0], self.epoch()
            kinds = [e.kind for e in self.events("busy", "idle") if (e.node, e.epoch) == leader]
            return kinds.count("busy") == kinds.count("idle")

        self.wait(idle, "the running save to end")

    def trap(self, step, action, node=None, role=None, times=1):
        name = str(next(self._trap_numbers))
        trap = {"step": step, "action": action, "node": node, "role": role, "times": times}
        self._write(f"traps/{name}", json.dumps(trap))
        return name

    def sprung(self, trap):
        """Wait for a trap to fire, and return that event."""

        def firing():
            return next((event for event in self.history.of("trap") if event.name == trap), None)

        text = (self.folder / "traps" / trap).read_text()
        return self.wait(firing, f"the trap {text}", rule="step reached")

    def clear(self, trap):
        (self.folder / "traps" / trap).unlink()

    def wait(self, condition, what, rule="no hang"):
        began = time.monotonic()
        while True:
            command = self.processes.get("command")
            code = command and command.poll()
            self.history.refresh()
            if result := condition():
                return result
            if code and code > 0:
                raise Broken("job survives", f"waiting for {what}: {self.said()}")
            if (until := self.scenario.until) and until in dict(check(self.history)[0]):
                raise Broken("stopped early", f"{until!r} has been broken")
            if (waited := time.monotonic() - began) > PATIENCE:
                raise Broken(rule, f"waited {PATIENCE:.0f} s for {what}")
            time.sleep(min(0.01 + waited / 20, 0.2))

    def command_ends(self, name="command"):
        """Wait for a command, and return its exit code."""
        command = self.processes[name]
        self.wait(lambda: command.poll() is not None, "the command to end")
        return self.processes.pop(name).returncode

    def said(self, name="command"):
        return " ".join(self.log(name).read_text().split())[-600:]

    def _write(self, name, text):
        (self.folder / "draft").write_text(text)
        (self.folder / "draft").replace(self.folder / name)


def _role(process):
    """None once it is dead."""
    with suppress(psutil.NoSuchProcess, FileNotFoundError):  # the latter while it is being reaped
        if process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1:
            return process.name().removeprefix("nearhit-")
