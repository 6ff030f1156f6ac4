"""A run that only the disks know replaces a saved one only if it can't be refused afterwards."""

from contextlib import closing
from functools import partial
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from nearhit import NearhitError
from nearhit.jobs.client import watching
from nearhit.jobs.records import JobRecords, Progress
from nearhit.recon.command import finding
from nearhit.recon.job.findings import Alias, Findings
from nearhit.recon.queue import lost_runs
from nearhit.scans.volumes import staging
from nearhit.state.saves.run_choice import choose_run
from tests.state.rig import JOB, Rig, recall


@pytest.mark.parametrize("is_sound", [False, True])
def test_an_earlier_releases_run_does_not_displace_a_saved_one(tmp_path, monkeypatch, is_sound):
    monkeypatch.setattr(lost_runs, "read_spec", lambda _: SimpleNamespace(is_known_sound=is_sound))
    monkeypatch.setattr(lost_runs, "solving_nodes", Rig.members)
    with closing(Rig(tmp_path, "ab")) as rig:
        Findings(rig.registry, lost := rig.ledger.read().run).alias.keep(Alias(JOB, b""))
        rig.save(rig.new_epoch(), 50)
        rig.ledger.delete()
        assert choose_run(recall(rig), None)[0].run == lost
        rig.ledger.create(b"spec")
        rig.save(rig.new_epoch(), 5)
        disks = recall(rig)
        chosen, _ = choose_run(
            disks, rig.ledger.read(), is_sound=partial(finding.is_known_sound, disks)
        )
    assert (chosen and chosen.run) == (lost if is_sound else None)


@pytest.mark.parametrize("meanwhile", ["has passed it", "has named its volume"])
def test_a_run_is_judged_again_after_its_review(tmp_path, monkeypatch, meanwhile):
    def review(*_):
        reviewed.append(meanwhile)
        if meanwhile == "has passed it":
            JobRecords(rig.registry, JOB).progress.post(Progress(JOB, 80, iteration=60))
        return spec

    reviewed, spec = [], SimpleNamespace(gathered=["v.h5"])
    monkeypatch.setattr(lost_runs, "read_spec", lambda _: spec)
    monkeypatch.setattr(lost_runs, "solving_nodes", Rig.members)
    monkeypatch.setattr(staging, "is_published", lambda *_: "has named its volume" in reviewed)
    with closing(Rig(tmp_path, "ab")) as rig:
        rig.save(rig.new_epoch(), 50)
        rig.ledger.delete()
        own = rig.ledger.create(b"spec").run
        rig.save(rig.new_epoch(), 5)
        lost_runs.go_over(rig, JOB, review)
        assert reviewed and rig.ledger.read().run == own


def test_turns_in_the_queue_do_not_renew_the_wait_for_holders(monkeypatch):
    minute = 0
    monkeypatch.setattr(watching, "awake", lambda: 60.0 * minute)
    watch = watching.Watch(MagicMock(), JOB, *[MagicMock()] * 4)
    with pytest.raises(NearhitError, match="--restart"):
        for minute in range(60):
            watch._queued = minute % 2 == 0
            watch._end_if_holders_stay_away("some tiles")
    assert minute == 21


def test_a_command_says_so_if_a_restored_registry_holds_its_job_back(tmp_path):
    with closing(Rig(tmp_path, "ab")) as rig:
        rig.ledger.interrupt(b"spec", "it waits for its command")
        watch = watching.Watch(rig, JOB, *[MagicMock(progress=None)] * 4)
        with pytest.raises(NearhitError, match=r"registry has gone back.*run the command again"):
            watch._look()
