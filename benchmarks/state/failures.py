"""What each kind of failure costs a job: `python -m benchmarks.state.failures [CASE...]`.

Each case gets fresh imitation machines. Machine 0 has etcd, the command, the scan and the volume,
whose files the nodes don't see. A lost node is not replaced, so compare with `one_fewer` too.
Every volume is checked against the undisturbed one. The cases:
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import msgspec

from benchmarks import imitation
from benchmarks.state.on_machines import distance, options, simulated
from benchmarks.state.timeline import progress_of
from nearhit.cluster.handle import Cluster
from nearhit.errors import NearhitError
from nearhit.jobs.records import Progress
from tests.cluster.network import machines as built

URL, DESK, VICTIM = "etcd://10.0.0.1:2379", 0, 2
CASES = {}


class Run:
    """One job on its own cluster. A case calls `start`, and then strikes."""

    def __init__(self, arguments, folder, scan, stack):
        self.arguments, self._folder, self._stack = arguments, folder, stack
        self.volume, self._report = scan.with_name("volume.h5"), scan.with_name("run.json")
        self._scan, self._log = scan, stack.enter_context(open(folder / "log", "w"))  # noqa: SIM115
        self.progress, self.reached, self.notices = Progress("", 0), {}, {}
        self.saved_at, self._nearhit = {}, [arguments.python, "-m", "nearhit"]
        self._ended, count = None, arguments.nodes + 1
        self.machines = imitation.Machines(count, arguments, stack)
        self.machines.cores = self._cores
        stack.enter_context(built(count, folder, self.machines)).shape()
        urls = ["--listen-client-urls", "http://0.0.0.0:2379", "--advertise-client-urls"]
        urls.append(URL.replace("etcd", "http"))
        self.etcd = self._spawn("etcd", "--data-dir", folder / "etcd", *urls)

    def start(self, nodes=None, slow_disk=None, flags=()):
        arguments = self.arguments
        for machine in range(1, (nodes or arguments.nodes) + 1):
            self.machines.run(machine, f"mount -t tmpfs none {self._scan.parent}")
            line = [*self._nearhit, "node", "--cluster", URL, "--name", f"n{machine:03d}"]
            line += [
                "--listen",
                "0.0.0.0",
                *["--memory", arguments.memory] * bool(arguments.memory),
            ]
            disk = self._folder / f"disk{machine}"
            if machine == slow_disk:
                site = Path(__file__).with_name("slow_disk")
                line = ["env", f"PYTHONPATH={site}", f"SLOW_DISK={disk}", *line]
            self.machines.start(machine, line, disk, self._log)
        self.machines.wait_for_nodes()
        watcher = self._spawn(sys.executable, "-m", __spec__.name, "--watch", out=subprocess.PIPE)
        threading.Thread(target=self._follow, args=[watcher.stdout], daemon=True).start()
        line = ["recon", self._scan, "--lamino-angle", 20, "--slices", arguments.size // 4]
        line += ["--iterations", arguments.iterations, "--report", self._report, *flags]
        self.began = time.monotonic()
        self.command = self.nearhit(*line, "--cluster", URL, "--out", self.volume)

    def pause(self, seconds):
        """Notes when the command ends, which may be meanwhile."""
        with suppress(subprocess.TimeoutExpired):
            self.command.wait(seconds)
            self._ended = self._ended or time.monotonic()

    def note(self, what, since):
        self.notices[f"{what} after {time.monotonic() - since:.1f} s"] = None

    def nearhit(self, *words):
        return self._spawn(*self._nearhit, *words)

    def until(self, state=None, share=0.0, epoch=0):
        """Wait for that state of the job, or share of its iterations."""
        least = share * self.arguments.iterations
        while not (
            state in (None, self.progress.state)
            and self.progress.iteration >= least
            and self.progress.epoch >= epoch
        ):
            if self.command.poll() is not None:
                raise RuntimeError("the job ended before it could be struck")
            time.sleep(0.01)

    def lose(self, machine=VICTIM):
        """Silently, with its disk."""
        self.machines.run(None, f"ip link set port{machine} nomaster")
        self.machines.destroy(machine)

    def limit(self, machine, mbit):
        for place, device in (machine, "eth0"), (None, f"port{machine}"):
            rate = f"rate {mbit}mbit burst 256k limit 1m"
            self.machines.run(place, f"tc qdisc replace dev {device} root tbf {rate}")

    def finish(self):
        """A line of the table."""
        if self.command.wait(self.arguments.patience):
            raise RuntimeError((self._folder / "log").read_text()[-2000:])
        seconds, report = (self._ended or time.monotonic()) - self.began, {}
        with suppress(FileNotFoundError):  # a collect writes none
            report = json.loads(self._report.read_text())
            self._report.unlink()
        ends = enumerate(report.get("recoveries", ()), min(filter(None, self.reached)))
        repeated = sum(max(self.reached.get(n, 0) - end["iteration"], 0) for n, end in ends)
        saved = ", ".join(f"{n} at {at:.0f} s" for n, at in [*self.saved_at.items()][:8])
        said = [*self.notices, *(end["reason"] for end in report.get("recoveries", ()))]
        lines = (self._folder / "log").read_text().splitlines()
        said += [f"the command said: {line}" for line in lines if line.startswith("solving")]
        return (
            f"{seconds:.1f} s on {self.progress.nodes} nodes, {repeated} iterations repeated, "
            f"{self.machines.bytes_sent() / 1e9:.1f} GB sent, saved {saved or 'nothing'}"
        ), said

    def _cores(self, machine):
        cores, count = sorted(os.sched_getaffinity(0)), self.arguments.nodes
        first = (machine - 1) * len(cores) // count
        return cores[first : max(machine * len(cores) // count, first + 1)]

    def _spawn(self, *words, out=None):
        line = [*self.machines.on(DESK), *map(str, words)]
        process = subprocess.Popen(line, stdout=out or self._log, stderr=self._log)
        self._stack.enter_context(process)
        self._stack.callback(process.kill)
        return process

    def _follow(self, lines):
        with suppress(ValueError):  # they have been closed
            for line in lines:
                self.progress = now = msgspec.json.decode(line, type=Progress)
                self.reached[now.epoch] = max(self.reached.get(now.epoch, 0), now.iteration)
                if now.saved_iteration is not None:
                    self.saved_at.setdefault(now.saved_iteration, time.monotonic() - self.began)
                self.notices |= dict.fromkeys(filter(None, [now.notice]))


def watch():
    """On the desk, print the job's progress."""
    cluster = Cluster.open(URL)
    while True:
        with suppress(NearhitError):
            if progress := progress_of(cluster):
                print(msgspec.json.encode(progress).decode(), flush=True)
        time.sleep(0.05)


def case(function):
    CASES[function.__name__] = function
    return function


@case
def undisturbed(run):
    """always runs, and first"""
    run.start()


@case
def one_fewer(run):
    """undisturbed, with one node less"""
    run.start(nodes=run.arguments.nodes - 1)


@case
def save_every(run):
    """undisturbed, with --save-every 1"""
    run.start(flags=["--save-every", 1])


@case
def loss(run):
    """a node is lost at --at of the iterations"""
    run.start()
    run.until(share=run.arguments.at)
    run.lose()


@case
def two_losses(run):
    """and another, once the job has regained its ground and an eighth of the solve"""
    loss(run)
    run.until(share=run.arguments.at + 1 / 8, epoch=run.progress.epoch + 1)
    run.lose(VICTIM + 1)


@case
def loss_in_set_up(run):
    """as the first save begins; the command has 100 Mbit/s"""
    run.limit(DESK, 100)
    run.start()
    run.until("solving")
    run.lose()


@case
def loss_in_output(run):
    """half way through the writing, on the same link"""
    slow_command(run)
    run.until("writing")
    time.sleep(run.arguments.size**3 / 4 * 15 / 100e6 / 2)  # at 15 bits a voxel
    run.lose()


@case
def slow_command(run):
    """that link alone, to compare those two with"""
    run.limit(DESK, 100)
    run.start()


@case
def lost_command(run):
    """it is killed, and `jobs collect` starts once the solve has ended"""
    run.start()
    run.until(share=run.arguments.at)
    run.command.kill()
    while run.progress.iteration < run.arguments.iterations:
        time.sleep(0.1)
    run.command = run.nearhit("jobs", "collect", URL, run.progress.id, "--out", run.volume)


@case
def etcd_away(run, meanwhile=lambda: None):
    """for --away seconds"""
    run.start()
    run.until(share=1 / 4)
    run.etcd.send_signal(signal.SIGSTOP)
    run.note("etcd went", run.began)
    run.pause(run.arguments.away / 20)
    meanwhile()
    run.pause(run.arguments.away * 19 / 20)
    run.etcd.send_signal(signal.SIGCONT)


@case
def etcd_away_and_loss(run):
    """a node is lost early in that time"""
    etcd_away(run, run.lose)
    returned = time.monotonic()
    run.until("solving", epoch=run.progress.epoch + 1)
    run.note("from etcd's return, it iterated again", returned)


@case
def slow_disk(run):
    """one runs at 10 MB/s"""
    run.start(slow_disk=VICTIM)


@case
def slow_link(run):
    """one has 100 Mbit/s"""
    run.limit(VICTIM, 100)
    run.start()


@case
def lossy_link(run):
    """one loses 5% of its packets"""
    run.machines.run(VICTIM, "ip link set eth0 mtu 1500")
    run.machines.run(VICTIM, "nft add rule ip cut in iifname eth0 numgen random mod 20 0 drop")
    run.start()


@case
def drain(run):
    """a node gets SIGTERM"""
    run.start()
    run.until(share=run.arguments.at)
    run.machines.drain(VICTIM)


def main():
    listed = "".join(f"\n    {name:20}{each.__doc__}" for name, each in CASES.items())
    parser = options(__doc__ + listed)
    parser.add_argument("cases", nargs="*", help="default: all")
    parser.add_argument("--at", type=float, default=0.45)
    parser.add_argument("--away", type=float, default=60)
    parser.add_argument("--patience", type=float, default=600, help="seconds for a job to end")
    parser.add_argument("--watch", action="store_true", help=argparse.SUPPRESS)
    parser.set_defaults(size=512, nodes=4, gbit=10.0)
    arguments = parser.parse_args()
    if arguments.watch:
        watch()
    os.environ["NEARHIT_SECRET"] = os.urandom(32).hex()
    with tempfile.TemporaryDirectory() as name:
        scan = Path(name, "desk", "scan.h5")
        scan.parent.mkdir()
        if arguments.scan:
            shutil.copy(simulated(arguments.scan, arguments.size), scan)
        simulated(scan, arguments.size)
        expected = scan.with_name("expected.h5")
        for each in dict.fromkeys(["undisturbed", *(arguments.cases or CASES)]):
            with tempfile.TemporaryDirectory(dir=name) as folder, ExitStack() as stack:
                CASES[each](run := Run(arguments, Path(folder), scan, stack))
                figures, said = run.finish()
            off = distance(run.volume, expected) if expected.exists() else 0
            run.volume.unlink() if expected.exists() else run.volume.rename(expected)
            print(f"{each}: {figures}, off by {off:.4%}", *said, sep="\n    ", flush=True)


if __name__ == "__main__":
    main()
