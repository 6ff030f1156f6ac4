"""A job stops after so many recoveries from one save, whatever came before that save."""

import msgspec
import pytest

from nearhit.cluster.membership.member import Member
from nearhit.jobs.records import Endpoint
from nearhit.jobs.team import Recovery, Team
from nearhit.jobs.worker import election
from nearhit.jobs.worker.election import FUTILE, Election, State, Worker
from nearhit.state.records import JobRecord, Saved, Tile


@pytest.mark.parametrize("earlier", [0, 1, FUTILE + 3])
@pytest.mark.parametrize("count", [FUTILE - 1, FUTILE, FUTILE + 1])
def test_only_those_from_the_last_save_count(earlier, count):
    node, seat = Member(name="a", life="a"), Endpoint(("a", 0), "a")
    recoveries = [Recovery(3, "")] * earlier + [Recovery(7, "")] * (count - 1)
    team = Team([node], [seat], recoveries)
    saved = Saved(7, 1, Tile("manifest", 0, "", 0, ()))
    record = JobRecord("job.0", epoch=1, team=msgspec.msgpack.encode(team), saved=saved)
    machine = Election("a", seat, 1, election.Join(record, team), 0)
    machine.handle(election.RegistryRead(record, None, ["a"]), 0)
    machine.handle(election.Probed([Worker(node, State.FREE, seat)]), 0)
    assert bool(machine.handle(election.SaveChecked([]), 0).futile) == (count == FUTILE)
