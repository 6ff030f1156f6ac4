"""Faults of the stand-in card in the workers of a real job."""

import os
from pathlib import Path

from nearhit.errors import NearhitError
from nearhit.recon.worker.epoch import Epoch
from tests.faults.recorder import around


def use(monkeypatch, folder, fault):
    """For the jobs that a test then starts. `fault` names a function here."""
    call = f"from tests.cuda.faults import {fault}\n{fault}({str(folder)!r})\n"
    (folder / "sitecustomize.py").write_text(call)
    paths = os.pathsep.join([str(folder), str(Path(__file__).parents[2])])
    monkeypatch.setenv("PYTHONPATH", paths, prepend=os.pathsep)


def _break_card():
    """As on a real card, the error lasts as long as the process."""
    import cupy

    def fail(*_, **__):
        raise cupy.CUDARuntimeError("cudaErrorECCUncorrectable")

    cupy.RawKernel.__call__ = fail


def breaks_once(folder):
    """The last node's card, in iteration 8, once the saves so far are committed."""

    @around(Epoch, "_vote")
    def _(vote, self, pace):
        if self._engine.iteration == 7:
            self._saving.wait_together()
            if self._mesh.rank == self._mesh.size - 1 and not Path(folder, "struck").exists():
                Path(folder, "struck").touch()
                _break_card()
        return vote(self, pace)


def is_missing_on_one_node(folder):
    @around(Epoch, "run")
    def _(run, self):
        os.environ["STAND_IN_CARDS"] = "0" if self._node.name == "node1" else "1"
        run(self)


def is_broken(folder):
    _break_card()


def always_breaks(folder):
    """In every worker, once it has passed its check."""
    for step in "_read", "_load":
        around(Epoch, step)(lambda start, *arguments: _break_card() or start(*arguments))


def stops_the_job(folder):
    """For good, after iteration 7 and the saves so far."""

    @around(Epoch, "_vote")
    def _(vote, self, pace):
        if self._engine.iteration == 7:
            self._saving.wait_together()
            raise NearhitError("stopped by a test")
        return vote(self, pace)
