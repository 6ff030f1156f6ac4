"""When each step of a job begins and ends, in the command, the launcher and the leading worker.

    experiments/job_ends/timeline/run.sh nearhit recon ...

Each line has the seconds since the command started, the seconds taken, the process and the step.
"""

import functools
import importlib.machinery
import os
import threading
import time
import types

LEAST = float(os.environ.get("LEAST", 0.02))
UNTIMED = ("nearhit.cli", "nearhit.parallel", "nearhit.waits", "nearhit.wire", "nearhit.cache")
NOT_INSIDE = ("Epoch._solve", "Engine.sharpen", "Watch._wait", "Agent._loop")
state = types.SimpleNamespace(depth=0, hidden=0)


def note(began, name):
    with open(os.environ["TIMELINE"], "a") as file:
        indent = "." * state.depth
        file.write(f"{began:.3f} {time.time() - began:.3f} {os.getpid()} {indent}{name}\n")


def timed(call, name):
    @functools.wraps(call)
    def wrapper(*arguments, **more):
        if name == "Epoch.run":
            state.hidden, state.depth = arguments[0]._mesh.rank, 0
        if state.hidden or threading.current_thread() is not threading.main_thread():
            return call(*arguments, **more)
        began, hides = time.time(), name in NOT_INSIDE
        state.depth, state.hidden = state.depth + 1, hides
        try:
            return call(*arguments, **more)
        finally:
            state.depth, state.hidden = state.depth - 1, state.hidden - hides
            if time.time() - began >= LEAST:
                note(began, name)

    return wrapper


def run_module(self, module, run=importlib.machinery.SourceFileLoader.exec_module):
    began, name = time.time(), module.__name__
    run(self, module)
    if time.time() - began > 3 * LEAST and not state.hidden:
        note(began, f"import:{name}")
    if not name.startswith("nearhit.") or name.startswith(UNTIMED):
        return
    own = [each for each in vars(module).values() if getattr(each, "__module__", "") == name]
    for owner in [module, *(each for each in own if isinstance(each, type))]:
        for key, call in list(vars(owner).items()):
            if isinstance(call, types.FunctionType) and call.__module__ == name:
                setattr(owner, key, timed(call, call.__qualname__))


if "TIMELINE" in os.environ:
    importlib.machinery.SourceFileLoader.exec_module = run_module
    note(time.time(), "start")
