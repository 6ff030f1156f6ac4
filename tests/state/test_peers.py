import pytest

from nearhit.cluster.membership.member import Member
from nearhit.state.disks import protocol
from nearhit.state.disks.peers import Peers
from nearhit.state.errors import SaveDelayed
from nearhit.state.saves.placement import disk_of


def test_a_disk_is_not_silent_because_a_regrouping_cancelled_the_call_to_it():
    def cancelled(*_):
        peers.close()
        peers.reopen()
        raise OSError("the connection was closed")

    peers = Peers(b"secret", "job.0", 1)
    peers.call = cancelled
    with pytest.raises(SaveDelayed):
        peers.broadcast(protocol.List({}), [disk_of(Member(name="a"))])
    assert not peers.silent
