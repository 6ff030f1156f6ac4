"""Which new epochs the loss of one job's spare excuses, on hand-made histories."""

from contextlib import nullcontext
from types import SimpleNamespace

import pytest

from tests.faults.pacing import no_rollback
from tests.faults.rig import Broken
from tests.faults.scenarios import Scenario


def epoch(job, number, team):
    return SimpleNamespace(job=job, epoch=number, team=[*team])


@pytest.mark.parametrize(
    ("later", "needless"),
    [
        ([epoch("member", 2, "ab")], False),
        ([epoch("member", 2, "ab"), epoch("member", 3, "ab")], True),
        ([epoch("first", 2, "ab")], True),
        ([epoch("bystander", 2, "ab")], True),
        ([epoch("newcomer", 4, "ab")], False),
        ([epoch("newcomer", 4, "ab"), epoch("newcomer", 5, "ab")], True),
    ],
)
def test_only_a_job_that_lost_a_member_may_recover_and_only_once(later, needless):
    events = [epoch("first", 1, "ab"), epoch("member", 1, "ac"), epoch("bystander", 1, "ab")]
    history = SimpleNamespace(of=lambda kind: events if kind == "epoch" else [])
    verdict = pytest.raises(Broken, match="needless") if needless else nullcontext()
    rig = SimpleNamespace(history=history, scenario=Scenario((), jobs=3))
    with verdict, no_rollback(rig, "a loss", spare="c"):
        events += later
