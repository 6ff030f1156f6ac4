"""Jobs and cache clients come and go under faults: `python -m benchmarks.state.soak FOLDER`.

Every volume is checked. Each minute it prints what the agents and cache processes that are never
killed hold: private MB, open files and threads. It exits with 1 if anything failed or stayed.
"""

import argparse
import random
import shutil
import sys
import threading
import time
from collections import Counter
from contextlib import suppress
from itertools import count
from pathlib import Path

import psutil

import nearhit
from benchmarks.state.standing import Standing
from tests.recon.jobs import TILT, command, distance, read, simulate

LASTING, FLAPPING = ("node0", "node1", "node2"), "node3"
SIZES = 32, 64, 96
FAULTS = "workers", "workers", "pause", "node", "drain", "etcd", "command"


class Soak:
    def __init__(self, standing, arguments):
        self._standing, self._folder, self._arguments = standing, standing.folder, arguments
        self.ended, self.counts, self._commands = threading.Event(), Counter(), {}
        for size in SIZES:
            simulate(scan := self._folder / f"{size}.h5", size=size)
            options = {"lamino_angle": TILT, "slices": 16, "no_cache": True}
            nearhit.reconstruct(scan, out=self._folder / f"exact{size}.h5", **options)

    def jobs(self, chance, user):
        for number in count():
            if self.ended.wait(chance.uniform(0, 2 * self._arguments.pause)):
                return
            size, is_exact = chance.choice(SIZES), chance.random() < 0.5
            out = self._folder / f"{user}-{number}.h5"
            line = ["recon", self._folder / f"{size}.h5", "--lamino-angle", TILT, "--slices", 16]
            line += ["--out", out, "--cluster", self._standing.url, "--overwrite"]
            line += ["--cache", "off" if is_exact else "on", "--nodes", chance.randint(2, 4)]
            line += ["--priority", chance.choice(("low", "normal", "high"))]
            status = -1
            while status < 0:  # it was killed
                self._commands[user] = self._standing.spawn(command(*line), user)
                status = self._commands[user].wait()
            off = status or distance(read(out), read(self._folder / f"exact{size}.h5"))
            self.counts["jobs" if off <= (1e-5 if is_exact else 0.01) else "FAILED jobs"] += 1
            out.unlink(missing_ok=True)

    def clients(self, chance, rank):
        while not self.ended.wait(chance.uniform(0, self._arguments.pause)):
            history = self._folder / f"history{rank}"
            options = {"cluster": self._standing.url, "rank": rank, "ranks": 2, "out": history}
            options |= {"seconds": chance.randint(5, 40), "node": LASTING[rank], "lookups": 12}
            options |= {"memory": 2 << 20, "seed": int(time.time() / 60)}
            line = [sys.executable, "-m", "tests.faults.load"]
            line += [f"--{name}={value}" for name, value in options.items()]
            client = self._standing.spawn(line, f"client{rank}")
            if chance.random() < 0.25:
                time.sleep(chance.uniform(2, 10))
                client.kill()
            self.counts["FAILED clients" if client.wait() > 0 else "clients"] += 1
            shutil.rmtree(history, ignore_errors=True)

    def faults(self, chance, _):
        while not self.ended.wait(chance.uniform(0.5, 1.5) * self._arguments.gap):
            self.counts["faults"] += 1
            with suppress(psutil.NoSuchProcess):
                self._strike(chance.choice(FAULTS), chance)

    def _strike(self, fault, chance):
        standing, node = self._standing, chance.choice((*LASTING, FLAPPING))
        if fault == "workers":
            for worker in standing.processes(node, "worker"):
                worker.kill()
        elif fault == "command" and self._commands:
            chance.choice([*self._commands.values()]).kill()
        elif fault in ("node", "drain"):
            agent = standing.agents[FLAPPING]
            agent.kill() if fault == "node" else agent.terminate()
            agent.wait()
            time.sleep(chance.uniform(1, 10))
            standing.start(FLAPPING)
        elif fault in ("pause", "etcd"):
            paused = [standing.agents[node], *standing.agents[node].children()]
            paused = (
                paused if fault == "pause" else [psutil.Process(standing.etcd.processes[0].pid)]
            )
            for action in psutil.Process.suspend, psutil.Process.resume:
                for process in paused:
                    with suppress(psutil.NoSuchProcess):
                        action(process)
                time.sleep(chance.uniform(2, 9))

    def held(self):
        agents = [self._standing.agents[node] for node in LASTING]
        caches = [each for node in LASTING for each in self._standing.processes(node, "cache")]
        keys = len(self._standing.cluster.registry.keys(""))
        return f"agents {_held(agents)}; caches {_held(caches)}; {keys} keys"


def _held(processes):
    def private(process):
        memory = process.memory_info()
        return (memory.rss - memory.shared) / 1e6

    return " ".join(f"{private(p):.1f}/{p.num_fds()}/{p.num_threads()}" for p in processes)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--minutes", type=int, default=60)
    parser.add_argument(
        "--pause", type=float, default=20, help="mean seconds between a user's jobs"
    )
    parser.add_argument("--gap", type=float, default=20, help="mean seconds between faults")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    arguments.folder.mkdir(parents=True)
    with Standing(arguments.folder.resolve(), 4, "350M") as standing:
        soak = Soak(standing, arguments)
        tasks = [(soak.jobs, "ann"), (soak.jobs, "bo"), (soak.jobs, "cy"), (soak.faults, "")]
        threads = [
            threading.Thread(target=task, args=(random.Random(f"{arguments.seed}{who}"), who))
            for task, who in (*tasks, (soak.clients, 0), (soak.clients, 1))
        ]
        for thread in threads:
            thread.start()
        for minute in range(arguments.minutes):
            with suppress(nearhit.NearhitError, psutil.NoSuchProcess):
                print(f"{minute}: {soak.held()}; {dict(soak.counts)}", flush=True)
            time.sleep(60)
        has_died = not all(thread.is_alive() for thread in threads)
        soak.ended.set()
        for thread in threads:
            thread.join()
        time.sleep(30)
        left = len([*arguments.folder.glob("node*/state/*/*.pack")])
        print(f"end: {soak.held()}; {dict(soak.counts)}; {left} packs are left")
    sys.exit(has_died or left > 0 or any("FAILED" in name for name in soak.counts))


if __name__ == "__main__":
    main()
