"""Real nodes that a test starts and stops one by one, each with a disk of its own."""

import glob
import os
import signal
import subprocess
from collections import Counter

from nearhit.cluster.handle import Cluster
from nearhit.jobs.records import JobRecords, Progress
from nearhit.state.ledger import job_of, list_jobs
from tests.cluster.rig import up_names
from tests.recon.jobs import command, start_recon, wait_for

ENDLESS = "--no-cache", "--iterations", 10000


class Nodes:
    usual = ENDLESS

    def __init__(self, folder, stack):
        self.folder, self.stack, self.running = folder, stack, {}
        self.cluster = Cluster.open(folder / "cluster", create=True)

    def start(self, names, *words):
        for name in names:
            own = "--name", name, "--data-dir", self.folder / "disks" / name, "--cores", 1
            line = command("node", "--cluster", self.cluster.spec, *own, *words)
            with open(self.folder / f"{name}.log", "w") as log:
                self.running[name] = self.keep(subprocess.Popen(line, stderr=log))
        for name in names:
            wait_for(lambda name=name: "joined" in self.log(name), name)
        wait_for(lambda: up_names(self.cluster) >= set(names), "the nodes")

    def keep(self, process):
        self.stack.enter_context(process)
        self.stack.callback(process.kill)
        return process

    def recon(self, scan, *words, out="v.h5"):
        out, spec = self.folder / out, self.cluster.spec
        return self.keep(start_recon(scan, out, "--cluster", spec, *self.usual, *words))

    def stop(self, names, how=signal.SIGTERM):
        for name in names:
            self.running[name].send_signal(how)
        return [self.running.pop(name).wait(120) for name in names]

    def log(self, name):
        return (self.folder / f"{name}.log").read_text()

    def record(self):
        return next(iter(list_jobs(self.cluster.registry).values()), None)

    def saved(self):
        return record.saved.iteration if (record := self.record()) and record.saved else 0

    def progress(self):
        posted = JobRecords(self.cluster.registry, job_of(self.record().run)).progress
        return posted.peek() or Progress("", 0)

    def copies(self):
        folders = (self.folder / "disks" / name for name in self.running)
        # Unlike `Path.glob`, this passes over a folder that an agent deletes meanwhile.
        packs = (pack for each in folders for pack in glob.glob("state/*/*.pack", root_dir=each))
        return Counter(map(os.path.basename, packs))
