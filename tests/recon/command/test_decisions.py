"""What a command does about a job's records."""

from types import SimpleNamespace

import pytest

from nearhit.recon.command.decisions import Step, next_step, run_to_adopt
from nearhit.state.records import JobRecord


@pytest.mark.parametrize(
    ("fields", "is_collected", "step"),
    [
        ({"status": "running"}, False, Step.RESUME),
        ({"status": "failed"}, False, Step.RESUME),
        ({"status": "done"}, False, Step.REPORT),
        ({"status": "done"}, True, Step.BEGIN),
        ({"status": "cancelled", "discarded": True}, False, Step.BEGIN),
    ],
)
def test_the_next_step(fields, is_collected, step):
    assert next_step(record := JobRecord("run", **fields), False, is_collected) is step
    assert next_step(record, True, is_collected) is Step.BEGIN


def saved_at(run, iteration):
    return JobRecord(run, saved=SimpleNamespace(iteration=iteration))


def test_the_furthest_whole_save_stands():
    own, behind, ahead = saved_at("own", 20), [saved_at("behind", 10)], [saved_at("ahead", 30)]
    assert run_to_adopt(own, own, behind, behind) is None
    assert run_to_adopt(own, None, behind, behind) == "behind"
    assert run_to_adopt(own, own, ahead, ahead) == "ahead"
    assert run_to_adopt(own, own, ahead, []) is None


def test_a_save_out_of_reach_is_waited_for_if_there_is_no_other():
    assert run_to_adopt(None, None, [saved_at("away", 30)], []) == "away"
