"""A command that is slow, paused or far away is waited for, and asked once."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from unittest.mock import MagicMock

import numpy as np
import pytest

from nearhit.cluster.handle import Cluster
from nearhit.errors import NearhitError
from nearhit.jobs import messages
from nearhit.jobs.client import answering
from nearhit.jobs.client.watching import Watch
from nearhit.jobs.records import WAITING, Orders, Settings
from nearhit.jobs.worker import commands, outside
from nearhit.jobs.worker.commands import Commands
from nearhit.recon.command import serving
from nearhit.recon.job import relay_messages as asked
from nearhit.scans.volumes import staging, writing
from nearhit.scans.volumes.spec import VolumeSpec
from nearhit.scans.volumes.staging import Draft
from nearhit.state.ledger import Ledger
from nearhit.team.mesh import Mesh
from nearhit.wire.server import Server
from tests.recon.jobs import read, wait_for

SECRET = b"s" * 32
SILENT = 1.0


@pytest.fixture
def calls(monkeypatch):
    monkeypatch.setattr(commands, "_CONNECT_SECONDS", SILENT / 2)
    monkeypatch.setattr(commands, "_SILENT_SECONDS", SILENT, raising=False)
    monkeypatch.setattr(answering, "_BEAT_SECONDS", SILENT / 20)
    mesh, records = Mesh(0, ["node0"]), MagicMock(job="job")
    with ExitStack() as stack:
        stack.callback(mesh.end, "the test is over")
        calls = Commands(records, SECRET, mesh)

        def serve(handler):
            server = stack.enter_context(Server("127.0.0.1", SECRET, handler))
            records.orders.peek().relays = (server.address,)
            return server

        calls.serve = serve
        yield calls


def notices_during(calls, *request):
    notices = set()
    with ThreadPoolExecutor() as pool:
        reply = pool.submit(calls.ask, *request)
        try:
            wait_for(lambda: notices.add(calls.notice) or reply.done(), "the answer", 30)
        finally:
            calls._mesh.end("the test is over")
        reply.result()
    return notices - {""}


def test_a_slow_disk_is_not_taken_for_a_cut_link(calls, monkeypatch):
    monkeypatch.setattr(commands, "_ANSWER_SECONDS", SILENT, raising=False)
    stamp = MagicMock()
    stamp.check.side_effect = lambda _: time.sleep(3 * SILENT)
    calls.serve(serving.Relay("job", MagicMock(), MagicMock(stamp=stamp)).answer)
    assert not notices_during(calls, asked.CheckScan(""))
    assert stamp.check.call_count == 1


def test_bytes_that_move_show_life_though_no_ping_gets_through(calls):
    requests = []

    def trickle(link):
        link.receive(str)
        request, size = link.receive(asked.Request)
        if request == messages.Ping():
            link.receive(bool)  # until the caller hangs up
        requests.append(request)
        for _ in range(128):
            link.receive_into(bytearray(size // 128))
            time.sleep(0.03)
        link.send(messages.Answer())

    calls.serve(trickle)
    assert not notices_during(calls, asked.CheckScan(""), bytes(2 << 20))
    assert len(requests) == 1


def test_a_paused_command_is_named_but_not_asked_again(calls):
    requests, wakes_at = [], time.monotonic() + 4 * SILENT

    def paused(link):
        link.receive(str)
        if (request := link.receive(asked.Request)[0]) == messages.Ping():
            link.receive(bool)
        requests.append(request)
        time.sleep(max(wakes_at - time.monotonic(), 0))
        link.send(messages.Answer())

    calls.serve(paused)
    assert notices_during(calls, asked.CheckScan("")) == {WAITING}
    assert len(requests) == 1


@pytest.mark.parametrize("size", [0, 64 << 20])
def test_a_silent_connection_is_replaced_if_a_new_one_passes(calls, size):
    requests = []

    def deaf_at_first(link):
        link.receive(str)
        requests.append(link.receive(asked.Request)[0])
        if len(requests) == 1:
            calls._mesh.ended.wait()
        link.receive_bytes()
        link.send(messages.Answer())

    calls.serve(deaf_at_first)
    notices_during(calls, asked.CheckScan(""), bytes(size))
    assert requests.count(asked.CheckScan("")) == 2


def test_the_wait_for_a_silent_command_ends(calls, monkeypatch):
    monkeypatch.setattr(commands, "PATIENCE", 2 * SILENT)
    calls.serve(lambda link: (link.receive(str), link.receive(asked.Request), link.receive(bool)))
    with pytest.raises(NearhitError, match="gave up waiting for the recon command"):
        notices_during(calls, asked.CheckScan(""))


def test_a_neighbour_tries_the_command_that_was_run_again(calls):
    relay = serving.Relay("job", MagicMock(), MagicMock())
    first = calls.serve(relay.answer)
    assert calls.any_answers()
    calls.serve(relay.answer)
    first.close()
    assert calls.any_answers()


@pytest.fixture
def draft(tmp_path):
    spec = VolumeSpec(str(tmp_path / "v.h5"), "h5", (2, 4, 4))
    staging.prepare(spec, "run")
    return Draft(spec, "run", 1)


def overtaken(monkeypatch, owner, name, action):
    """Do `action` while another caller stands just before `name` in it."""
    real, first = getattr(owner, name), threading.Lock()

    def later(*arguments):
        if first.acquire(blocking=False):
            action()
        return real(*arguments)

    monkeypatch.setattr(owner, name, later)
    action()


def test_two_commands_may_begin_and_finish_a_draft_at_once(draft, monkeypatch, tmp_path):
    overtaken(monkeypatch, staging, "create_empty", lambda: staging.begin(draft, draft.spec))
    (writer := writing.Writer(draft)).write(writing.Block(0, 0, np.ones((4, 2, 4), "f4")))
    writer.commit([0, 4])
    overtaken(monkeypatch, staging, "publish", lambda: writing.finish(draft))
    assert read(draft.spec.path).all() and [path.name for path in tmp_path.iterdir()] == ["v.h5"]


@pytest.mark.parametrize("both_stalled", [False, True])
def test_a_command_whose_disk_has_stalled_is_left_for_one_whose_disk_answers(calls, both_stalled):
    stamps = MagicMock(), MagicMock()
    first, second = (serving.Relay("job", MagicMock(), MagicMock(stamp=stamp)) for stamp in stamps)
    first.is_stalled, second.is_stalled = True, both_stalled
    stamps[0].check.side_effect = lambda _: calls._mesh.ended.wait(3 if both_stalled else 60)
    calls.addresses = [calls.serve(relay.answer).address for relay in (first, second)]
    notices_during(calls, asked.CheckScan(""))
    assert [stamp.check.call_count for stamp in stamps] == [1, not both_stalled]


def test_it_is_asked_again_if_the_other_cannot_serve_the_request(calls):
    stamps, wakes_at = (MagicMock(), MagicMock()), time.monotonic() + 4 * SILENT
    first, second = (serving.Relay("job", MagicMock(), MagicMock(stamp=stamp)) for stamp in stamps)
    first.is_stalled = True
    stamps[0].check.side_effect = lambda _: time.sleep(max(wakes_at - time.monotonic(), 0))
    stamps[1].check.side_effect = NearhitError("this machine has no such draft")
    calls.addresses = [calls.serve(relay.answer).address for relay in (first, second)]
    calls._job_records.orders.peek().relays = calls.addresses
    notices_during(calls, asked.CheckScan(""))


@pytest.mark.parametrize("other_is_stalled", [False, True])
def test_a_stalled_command_stops_the_job_only_if_no_other_can_serve_it(
    calls, tmp_path, other_is_stalled
):
    cluster = Cluster.open(tmp_path, create=True)
    (ledger := Ledger(cluster.registry, "job")).create(b"")
    other = serving.Relay("job", MagicMock(), MagicMock())
    other.is_stalled = other_is_stalled
    with Server("127.0.0.1", cluster.secret, other.answer) as server:
        for address in (server.address, ("127.0.0.1", 0)):
            watch = Watch(cluster, "job", None, Orders(Settings(), (address,)), other, print)
            watch.give_orders()
        watch.fail_unless_relieved("stalled")
    assert ledger.read().status == ("failed" if other_is_stalled else "running")


@pytest.mark.parametrize(("neighbours_from", "dropped_at"), [(0, 15), (30, 45)])
def test_a_silent_link_to_the_command_costs_its_node_after_15_s(
    monkeypatch, neighbours_from, dropped_at
):
    """From when the command can be shown to have been there for others."""
    now = 0.0
    for module in (commands, outside):
        monkeypatch.setattr(module, "awake", lambda: now)
    mesh = MagicMock(rank=1, size=2, names=["node0", "node1"])
    calls = Commands(MagicMock(), SECRET, mesh)
    calls._askers = 1
    party = outside.Party("it", lambda: bool(calls.notice), bool, lambda: calls.unheard_for)
    watch = outside.Outside(mesh, [party], must_stay=False)
    while not mesh.end.called and now < 60:
        now += outside.LOOK
        mesh.control.post.reset_mock()
        watch.look()
        asks = [call.args[1] for call in mesh.control.post.call_args_list]
        if now >= neighbours_from and (outside._TRY, 0, 0) in asks:
            watch._note_reached(0, (outside._REACHED, 0, 0), None)
    assert dropped_at <= now <= dropped_at + outside.LOOK


def test_the_successor_of_a_paused_command_is_called_before_it(calls):
    requests = []

    def paused(link):
        link.receive(str)
        requests.append(link.receive(asked.Request)[0])
        if len(requests) == 1:
            calls.serve(serving.Relay("job", MagicMock(), MagicMock()).answer)
        link.receive(bool)

    calls.serve(paused)
    notices_during(calls, asked.CheckScan(""))
    assert requests == [asked.CheckScan("")]
