"""A run that only the disks know replaces a saved one only if it can't be refused afterwards."""

from contextlib import closing
from importlib.metadata import version
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from nearhit import NearhitError
from nearhit.recon.command import finding, watching
from nearhit.recon.job.findings import Alias, Findings
from nearhit.recon.queue import lost_runs
from tests.state.rig import JOB, Rig, recall


@pytest.mark.parametrize("read_by", ["", version("nearhit")])
def test_an_earlier_releases_run_does_not_displace_a_saved_one(tmp_path, monkeypatch, read_by):
    monkeypatch.setattr(lost_runs, "read_spec", lambda _: SimpleNamespace(read_by=read_by))
    monkeypatch.setattr(lost_runs, "solving_nodes", Rig.members)
    with closing(Rig(tmp_path, "ab")) as rig:
        Findings(rig.registry, lost := rig.ledger.read().run).alias.keep(Alias(JOB, b""))
        rig.save(rig.new_epoch(), 50)
        rig.ledger.delete()
        assert finding.choose_run(rig, recall(rig), None)[0].run == lost
        rig.ledger.create(b"spec")
        rig.save(rig.new_epoch(), 5)
        chosen, _ = finding.choose_run(rig, recall(rig), rig.ledger.read())
    assert (chosen and chosen.run) == (lost if read_by else None)


def test_turns_in_the_queue_do_not_renew_the_wait_for_holders(monkeypatch):
    minute = 0
    monkeypatch.setattr(watching, "awake", lambda: 60.0 * minute)
    watch = watching.Watch(MagicMock(), JOB, *[MagicMock()] * 4)
    with pytest.raises(NearhitError, match="--restart"):
        for minute in range(60):
            watch._queued = minute % 2 == 0
            watch._end_if_holders_stay_away(watching.AWAITING_HOLDERS)
    assert minute == 21
