"""When each step of a job begins and ends, in the command, the launcher and the first worker.

    experiments/job_ends/timeline/run.sh nearhit recon ...

Each line has the seconds since the command started, the seconds taken, and the step.
"""

import atexit
import functools
import importlib.machinery
import os
import time

STEPS = {
    "cli.main": "main",
    "cluster.launch.local": "Launch.__init__ Launch.wait_until_ready Launch.dismiss remove",
    "cluster.launch.process": "_Launcher.start",
    "recon.driver": "drive screen make_job _Run.check_room _Run.submit _Run.clean_up",
    "recon.command.watching": "Watch.until_done",
    "recon.queue.endings": "discard release forget_old_jobs",
    "recon.worker.elector": "Elector.next_epoch",
    "recon.worker.listener": "Listener.open_mesh",
    "recon.worker.examination": "Examination.run",
    "recon.worker.epoch": "connect agree_on_budget Workspace Saver Solver Normal Epoch.run "
    "Epoch._start Epoch._solve Epoch._save Epoch._finish",
    "recon.worker.main": "serve",
    "recon.worker.finishing": "write_and_measure Finishing._record_done",
    "recon.start.data_term": "_spectra",
    "recon.solve.output": "measure_misfit _Rows.write",
    "recon.job.relay": "Files.preparer Files.latest_spec Files.begin Files.finish",
}
ROLE = {"rank": ""}


def note(began, name):
    if not ROLE["rank"]:
        with open(os.environ["TIMELINE"], "a") as file:
            file.write(f"{began % 1000:.3f} {time.time() - began:6.3f} {os.getpid()} {name}\n")


def timed(call, name):
    @functools.wraps(call, updated=())
    def wrapper(*arguments, **more):
        if name == "Elector.next_epoch":
            ROLE["rank"] = not arguments[0]._name.endswith("0")
        began = time.time()
        try:
            return call(*arguments, **more)
        finally:
            note(began, name)

    return wrapper


def run_module(self, module, run=importlib.machinery.SourceFileLoader.exec_module):
    began = time.time()
    run(self, module)
    name = module.__name__
    if time.time() - began > 0.04 and name.endswith(
        ("main", "driver", "api", "opening", "service")
    ):
        note(began, f"import {name}")
    for step in STEPS.get(name.removeprefix("nearhit."), "").split():
        *path, last = step.split(".")
        owner = functools.reduce(getattr, path, module)
        if hasattr(owner, last):
            setattr(owner, last, timed(getattr(owner, last), step))


if "TIMELINE" in os.environ:
    importlib.machinery.SourceFileLoader.exec_module = run_module
    note(time.time(), "start")
    atexit.register(lambda: note(time.time(), "exit"))
