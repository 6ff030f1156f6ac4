"""Holds a real job in one phase, so that a test can signal it there. No hold depends on timing."""

import os
import sys
import time
from pathlib import Path

from nearhit.cluster import jobs
from nearhit.jobs.client import stopping
from nearhit.jobs.worker import elector, saving
from nearhit.recon.command import new_job
from nearhit.recon.worker import epoch, finishing
from nearhit.state.saves.saver import Saver
from tests.faults.recorder import around
from tests.recon.jobs import wait_for

SAVE_EVERY, HELD_AT, ITERATIONS = 5, 12, 22


def install(folder):
    """The file `phase` names the phase. The file `held` appears once the job is in it."""
    phase, epochs = Path(folder, "phase").read_text(), []

    def hold(until=lambda: False):
        Path(folder, "held").touch()
        while not until():
            time.sleep(0.01)

    def hold_at(owner, name):
        around(owner, name)(lambda *_, **__: hold())

    def told():
        return epochs[-1]._orders.suspend

    around(epoch.Epoch, "run")(lambda run, self: epochs.append(self) or run(self))

    @around(saving.Saving, "decide")
    def _(decide, self, iteration, urgent):
        self.wait_until_idle()
        if iteration == HELD_AT and phase in ("solving", "slow save", "stuck"):
            hold(lambda: phase != "stuck" and told())
        if iteration == HELD_AT and phase == "stuck once" and not Path(folder, "held").exists():
            hold()
        if iteration == HELD_AT and phase == "until released":
            hold(Path(folder, "released").exists)
        if iteration == ITERATIONS - 1 and phase == "last iteration":
            hold(told)
        return decide(self, iteration, urgent)

    if phase in ("solving", "last iteration", "writing"):
        stopping.ANSWER_SECONDS = 100.0  # however busy this machine is
    if phase in ("slow save", "stuck"):
        around(epoch.Epoch, "_post")(_without_patience)
    if phase == "slow save":
        _commit_late(Path(folder))
    if phase == "importing":

        @sys.addaudithook
        def _(event, arguments):
            if event == "import" and arguments[0] == "nearhit.cli.recon":
                Path(folder, f"importing-{os.getpid()}").touch()
                hold(Path(folder, "signalled").exists)

    if phase == "opening":
        hold_at(new_job, "identity_of")
    if phase == "electing":
        hold_at(elector.Elector, "next_epoch")
    if phase == "loading":
        hold_at(Saver, "load")
    if phase in ("writing", "last iteration"):

        @around(finishing.Finishing, "run")
        def _(_run, self, *__):
            self.saving.wait_until_idle()
            hold() if self.mesh.rank == 0 else time.sleep(3600)


def _commit_late(folder):
    """The last save comes once the job has given up on it, and before its workers are ended."""
    waiting, ending, tried = (folder / name for name in ("waiting", "ending", "tried"))

    @around(Saver, "commit")
    def _(commit, self, iteration, *arguments):
        if iteration <= HELD_AT:
            return commit(self, iteration, *arguments)
        waiting.touch()
        wait_for(ending.exists, "the end of the job")
        try:
            return commit(self, iteration, *arguments)
        finally:
            tried.touch()

    @around(jobs, "deactivate")
    def _(deactivate, *arguments):
        if waiting.exists():
            ending.touch()
            wait_for(tried.exists, "the late commit")
        return deactivate(*arguments)


def _without_patience(post, self, *arguments):
    if self._started:
        self._saving.patience = 0.5
    return post(self, *arguments)
