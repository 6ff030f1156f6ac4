"""Users who submit one job after another, and the record of what they are told."""

import json
import subprocess
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path

from tests.promises.checks import PATIENCE, Broken

_CLIENT = Path(__file__).with_name("job_client.py")
_LONGEST_RUN = 900


@dataclass
class Job:
    name: str
    options: dict
    began: float = field(default_factory=time.monotonic)
    told: list = field(default_factory=list)
    """Every progress report, from all of the job's commands."""
    error: str = ""
    ended: float | None = None
    interrupted: bool = False
    """The harness has ended its present command."""

    def since(self, moment):
        return [each for each in self.told if each["time"] > moment]

    def highest(self, name):
        return max((each[name] or 0 for each in self.told), default=0)

    @property
    def queued(self):
        return bool(self.told) and self.told[-1]["state"] == "queued"


class User(threading.Thread):
    def __init__(self, name, nodes, options):
        super().__init__(name=name, daemon=True)
        self.nodes, self.options = nodes, options
        self.jobs, self.command = [], None
        self.may_start = threading.Lock()
        """Held to keep the user from starting a command."""
        self.enough = False

    def run(self):
        while not self.enough:
            name = f"{self.name}-{len(self.jobs)}"
            stem = self.nodes.folder / name
            job = Job(name, self.options | {"out": f"{stem}.h5", "report": f"{stem}.json"})
            self._follow(job)
            while job.interrupted and not Path(job.options["out"]).exists():
                self._follow(job)
            job.ended = time.monotonic()
            if job.error:
                return

    def _follow(self, job):
        with self.may_start:
            job.interrupted, job.error = False, ""
            words = [self.nodes.python, _CLIENT, json.dumps(job.options)]
            self.command = command = self.nodes.spawn(0, words, job.name, subprocess.PIPE)
            if job not in self.jobs:
                self.jobs.append(job)
        with command.stdout, open(self.nodes.folder / f"{job.name}.jsonl", "a") as record:
            for line in command.stdout:
                print(line, end="", file=record, flush=True)
                if (event := json.loads(line))["kind"] == "error":
                    job.error = event["message"]
                else:
                    job.told.append(event)
        code = command.wait()
        if job.interrupted:
            job.error = ""
        elif code != 0:  # None if the end of the run has killed and reaped it
            job.error = job.error or f"exit status {code}; see {job.name}.log"


class Users(list):
    """Every wait also watches that no job has failed or come to a stand."""

    def __init__(self, users):
        super().__init__(users)
        self._end = time.monotonic() + _LONGEST_RUN

    def jobs(self):
        return [job for user in self for job in user.jobs]

    def running(self):
        return [job for job in self.jobs() if not job.ended]

    def wait(self, condition, what):
        while True:
            now, jobs = time.monotonic(), self.jobs()
            for job in jobs:
                if job.ended and job.error:
                    raise Broken("job survives", f"{job.name}: {job.error}")
                heeded = jobs if job.queued else [job]
                if not job.ended and now - max(map(_last_step, heeded)) > PATIENCE:
                    raise Broken("no hang", f"{job.name} stands at {job.told[-1:]}, before {what}")
            if condition():
                return
            if now > self._end:
                raise Broken("no hang", f"{_LONGEST_RUN} s have passed, before {what}")
            time.sleep(0.005)

    def go_on(self):
        """Wait until each job has come further than it was, in reports too late to be stale."""
        moment = time.monotonic() + 1
        marks = [(job, job.highest("iteration")) for job in self.running()]

        def further(job, mark):
            return len({e["iteration"] for e in job.since(moment) if e["iteration"] > mark}) > 1

        self.wait(
            lambda: (
                all(job.ended or job.queued or further(job, mark) for job, mark in marks)
                and any(further(job, 0) for job in self.jobs())
            ),
            "the jobs went on",
        )

    def are_safe_again(self):
        """Two failures at once are not promised, so wait for a save that was begun after now."""
        moment, jobs = time.monotonic(), self.running()

        def safe(job):
            saves = {each["saved_iteration"] or 0 for each in job.since(moment)}
            return job.ended or (job.queued and not job.highest("iteration")) or len(saves) > 3

        self.wait(lambda: all(map(safe, jobs)), "the jobs saved again")


def _last_step(job):
    """When the job last began a new phase or iteration. Repeating an old one doesn't count."""
    first = {}
    for each in job.told:
        if each["state"] == "queued":  # it starts once more when its turn comes
            first.pop(("starting", 0), None)
        first.setdefault((each["state"], each["iteration"]), each["time"])
    return max(first.values(), default=job.began)
