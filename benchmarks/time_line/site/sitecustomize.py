"""Makes each worker write when its phases began and ended, if NEARHIT_TIME_LINE names a folder.

It needs only `PhaseTimer.timed` and `Engine.iterate`, so it can record other commits too.
"""

import os
import sys
import time
from contextlib import contextmanager
from functools import cache
from importlib.machinery import PathFinder


@cache
def spans_file(process):
    return open(f"{os.environ['NEARHIT_TIME_LINE']}/spans-{process}.txt", "w", buffering=1)


def record(engine_class):
    from nearhit.engine.phases import PhaseTimer

    timed, iterate = PhaseTimer.timed, engine_class.iterate

    @contextmanager
    def span(name):
        began = time.time()
        try:
            yield
        finally:
            spans_file(os.getpid()).write(f"{began:.4f} {time.time():.4f} {name}\n")

    @contextmanager
    def timed_and_recorded(self, phase):
        with span(phase), timed(self, phase):
            yield

    def recorded_iteration(self, *arguments, **keywords):
        with span("iteration"):
            return iterate(self, *arguments, **keywords)

    PhaseTimer.timed, engine_class.iterate = timed_and_recorded, recorded_iteration


class OnImport:
    """Importing the engine any earlier would change how a node starts."""

    def find_spec(self, name, path, _):
        if name != "nearhit.engine.iteration":
            return None
        spec = PathFinder.find_spec(name, path)
        execute = spec.loader.exec_module
        spec.loader.exec_module = lambda module: (execute(module), record(module.Engine))
        return spec


if "NEARHIT_TIME_LINE" in os.environ:
    sys.meta_path.insert(0, OnImport())
