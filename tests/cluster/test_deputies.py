"""When a rank that was told to stop takes over from rank 0, on a clock that its polls move."""

from itertools import count
from unittest.mock import Mock

import pytest

from nearhit.cluster.launch import ranks
from nearhit.cluster.launch.tasks import Ranks
from nearhit.cluster.membership.roster import View


@pytest.mark.parametrize("beats", [True, False])
def test_a_rank_that_beats_stays_in_charge_though_its_node_seems_down(tmp_path, monkeypatch, beats):
    polls = count()
    monkeypatch.setattr(ranks, "awake", lambda: clock.now)
    monkeypatch.setattr(ranks, "time", clock := Mock(now=0.0))
    clock.sleep = lambda _: setattr(clock, "now", next(polls) / 10)
    view = View({"node0": Mock(up=False), "node1": Mock(up=True)})

    def peek(key):
        if key == "ranks/beat":
            return str(beats and int(clock.now)).encode()
        return b"call" if key == "ranks/call" or clock.now > 30 else None

    meeting = ranks._Meeting(tmp_path, Mock(Ranks, rank=1), "", 1, Mock(received=True))
    meeting._cluster = Mock(poll_interval=1.0, roster=Mock(view=view, refresh=lambda **_: view))
    meeting._cluster.registry.peek = peek
    assert meeting.await_end(b"call") == beats
    assert beats or clock.now < ranks._SILENT
