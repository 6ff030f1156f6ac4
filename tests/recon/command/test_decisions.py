"""What a command does about a job's records."""

import pytest

from nearhit.recon.command.decisions import Step, next_step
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
