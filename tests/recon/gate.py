"""Keeps a real job from ending before a test has interrupted it. Small jobs take under a second."""

import math
from contextlib import contextmanager

# Every process runs this first. It imports nothing of nearhit's, so processes start as they would.
_CODE = """
def _install_gate(path):
    import sys, time
    from importlib.machinery import PathFinder

    def is_shut(iteration, since):
        try:
            with open(path) as file:
                first, seconds = map(float, file.read().split())
        except FileNotFoundError:
            return False
        return iteration >= first and time.monotonic() - since < seconds

    def patch(Epoch, solve):
        def gated(self):
            def decide(iteration, urgent, decide=self._saving.decide):
                since = time.monotonic()
                while is_shut(iteration, since) and not self._orders.suspend:
                    self._mesh.check()
                    time.sleep(0.01)
                return decide(iteration, urgent)

            self._saving.decide = decide
            try:
                return solve(self)
            finally:
                del self._saving.decide

        Epoch._solve = gated

    class Finder:
        def find_spec(name, folders, target=None):
            if name == "nearhit.recon.worker.epoch":
                spec = PathFinder.find_spec(name, folders)
                load = spec.loader.exec_module
                spec.loader.exec_module = lambda m: (load(m), patch(m.Epoch, m.Epoch._solve))
                return spec

    sys.meta_path.insert(0, Finder)

_install_gate({path!r})
"""


class Gate:
    """`code` must run at the start of a job's workers."""

    def __init__(self, folder):
        self._path = folder / "shut"
        self.code = _CODE.format(path=str(self._path))

    @contextmanager
    def shut(self, iteration, seconds=math.inf):
        """Meanwhile a leader waits in this iteration, unless it is told to stop or its epoch ends.

        Saves that have begun go on, and so do reports of progress.
        """
        (draft := self._path.with_name("draft")).write_text(f"{iteration} {seconds}")
        draft.rename(self._path)
        try:
            yield
        finally:
            self.open()

    def ajar(self, iteration):
        """Meanwhile a job crawls from this iteration on, so it still answers and gives way."""
        return self.shut(iteration, 0.2)

    def open(self):
        self._path.unlink(missing_ok=True)
