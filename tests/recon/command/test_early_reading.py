"""Idle nodes help to screen a large scan, or are sent its frames meanwhile."""

import os
import shutil
import subprocess
import threading
from contextlib import ExitStack, closing

import h5py
import numpy as np
import pytest
from msgspec.structs import replace

import nearhit
from nearhit.checks.screening import screen as screening
from nearhit.checks.screening.line_sums import LineSums
from nearhit.checks.screening.ordered_sweeps import sweep_for
from nearhit.checks.screening.sweep import joined, read_here
from nearhit.cluster.handle import Cluster
from nearhit.cluster.jobs import Invitation
from nearhit.cluster.membership.member import Member
from nearhit.recon import driver
from nearhit.recon.command import early_reading, new_job, serving
from nearhit.recon.job import relay_messages
from nearhit.recon.job.early_frames import Offer
from nearhit.recon.job.held_frames import HeldFrames
from nearhit.recon.job.scan_stamp import ScanStamp
from nearhit.recon.worker import early_reading as helping
from nearhit.scans import frames, open_scan
from nearhit.scans import scan as scans
from nearhit.scans.corrections import Corrections, LeftOut
from nearhit.scans.source import ScanSource
from tests.recon.jobs import TILT, command, read, wait_for
from tests.scans.making import write_exchange
from tests.scans.screened import DARK, WIDTH, corrections_of, scan_with

NODES = [Member(name=name, host=name, agent=("127.0.0.1", 1), cores=2) for name in "abc"]
BLIND = """
from nearhit.recon.job import scan_stamp
scan_stamp.file_status = lambda path: (0, 0, 0)

import os
from nearhit.recon.job.held_frames import HeldFrames

def noting(self, first, frames, add=HeldFrames.add_early):
    add(self, first, frames)
    with open(f"{os.path.dirname(__file__)}/frames-{os.getpid()}", "ab") as file:
        file.write(bytes(len(frames)))

HeldFrames.add_early = noting
"""


@pytest.fixture(autouse=True)
def all_are_large(monkeypatch):
    monkeypatch.setattr(scans, "LARGE_SCAN", 0)
    monkeypatch.setattr(screening, "SMALL_SCAN", 0)
    monkeypatch.setattr(frames, "BATCH_BYTES", 10_000)
    monkeypatch.setattr(early_reading, "_ANSWER_SECONDS", 120)


def faulty_scan(folder, **storage):
    """With a lost frame, a block that goes dark and one that freezes."""
    made = scan_with()
    made.frames[12] = DARK
    made.frames[33:36, 13:21, 36:44] = DARK
    made.frames[60:66, 2:10, 4:12] = made.frames[59, 2:10, 4:12]
    return write_exchange(folder / "s.h5", made, **storage)


@pytest.fixture
def with_helpers(tmp_path, monkeypatch):
    """Opens a scan whose nodes are threads of this process."""
    cluster, helpers = Cluster.open(tmp_path / "cluster", create=True), []

    def invite(nodes, address, _):
        helpers.extend(helping.EarlyReading(Invitation(cluster.spec, n, address)) for n in nodes)

    def opened(path, **options):
        scan = stack.enter_context(open_scan(ScanSource(str(path), **options)))
        reading = early_reading.EarlyReading(cluster, scan, ScanStamp(scan).text, None)
        stack.enter_context(closing(reading))
        return scan, reading, stack.enter_context(reading.screening())

    monkeypatch.setattr(early_reading, "solving_nodes", lambda _: NODES)
    monkeypatch.setattr(early_reading, "_invite", invite)
    monkeypatch.setattr(helping, "limit_heaps", lambda _: None)
    with ExitStack() as stack:
        yield opened
    assert all(helper.end() for helper in helpers)


@pytest.mark.parametrize("options", [{}, {"start_proj": 5, "end_proj": 84, "start_row": 1}])
@pytest.mark.parametrize("storage", [{}, {"chunks": (2, 2, WIDTH), "compression": "gzip"}])
def test_the_nodes_figures_have_the_commands_bits(tmp_path, with_helpers, storage, options):
    scan, reading, readers = with_helpers(path := faulty_scan(tmp_path, **storage), **options)
    kinds = set()

    def only_the_nodes(sweep, order):
        def answer(piece):
            return wait_for(lambda: reading._round.figures.get(piece), "a node's figures")

        found = readers(sweep._replace(measure=answer), order)
        for theirs, own in zip(joined(found), joined(read_here(sweep, order)), strict=True):
            np.testing.assert_array_equal(theirs, own, strict=True)
        kinds.add(order().kind)
        return found

    corrections = screening.screen(scan, readers=only_the_nodes).source.corrections
    assert corrections == corrections_of(path, **options) and 12 in corrections.dropped(
        "projection"
    )
    assert kinds == {"repeats", *(["sums"] if storage else ["levels and sums", "steps"])}


@pytest.mark.parametrize("trouble", ["hangs", "fails", "differs"])
def test_the_command_waits_for_no_node(tmp_path, with_helpers, monkeypatch, trouble):
    asked, released = threading.Event(), threading.Event()

    def in_trouble(*_):
        asked.set()
        if trouble == "fails":
            raise nearhit.NearhitError("cannot read")
        if trouble == "hangs":
            released.wait()

    def once_asked(sweep, order):
        own = sweep._replace(measure=lambda piece: asked.wait(60) and sweep.measure(piece))
        return readers(own, order)

    monkeypatch.setattr(helping, "sweep_for", in_trouble)
    scan, _, readers = with_helpers(path := faulty_scan(tmp_path))
    try:
        assert screening.screen(scan, readers=once_asked).source.corrections == corrections_of(path)
    finally:
        released.set()


def test_a_node_whose_sums_differ_measures_nothing(tmp_path):
    with open_scan(ScanSource(str(faulty_scan(tmp_path)))) as scan:
        sums = LineSums(scan, np.ones(scan.projections.frame_shape, bool))
        assert sweep_for(sums.order("sums"), scan)
        del sums.proof
        sums._gain[3] *= 1.00001
        assert not sweep_for(sums.order("sums"), scan)


@pytest.mark.parametrize(
    "changes, stamp, expected",
    [
        ({}, "stamp", {2: 6, 3: 7, 4: 8}),
        ({"corrections": Corrections((LeftOut("projection", 7, ""),))}, "stamp", {2: 6, 3: 8}),
        ({}, "touched", {}),
        ({"start_row": 1}, "stamp", {}),
    ],
)
def test_only_the_same_scan_takes_early_frames(changes, stamp, expected):
    early, source = HeldFrames(), ScanSource("s.h5", start_proj=4)
    early.offer = Offer(source, "stamp", (4, 20))
    early.add_early(6, np.arange(6, 9))
    assert early.of(replace(source, **changes), stamp) == expected
    early.drop()
    early.add_early(6, np.arange(6, 9))
    assert not early.of(source, "stamp")


@pytest.mark.parametrize("is_touched", [False, True])
def test_the_sender_serves_only_the_offered_files_and_ends_when_closed(tmp_path, is_touched):
    with open_scan(ScanSource(str(path := faulty_scan(tmp_path)))) as scan:
        offer = Offer(scan.source, ScanStamp(scan).text, (0, len(scan.angles)))
    if is_touched:
        os.utime(path, (0, 0))
    with closing(sender := early_reading.FrameSender(offer, NODES, b"secret")):
        assert bool(sender.address()) != is_touched
    wait_for(lambda: sender._process.returncode is not None, "its end")


@pytest.fixture(params=["sees the scan", "blind"])
def machines(request, tmp_path):
    """A cluster's folder, and whether its three nodes are blind."""
    folder, is_blind = tmp_path / "cluster", request.param == "blind"
    (tmp_path / "sitecustomize.py").write_text(BLIND * is_blind)
    cluster = Cluster.open(folder, create=True)
    paths = os.pathsep.join(filter(None, [str(tmp_path), os.environ.get("PYTHONPATH")]))
    with ExitStack() as stack:
        for name in "abc":
            line = command("node", "--cluster", folder, "--name", name, "--cores", 1)
            own = os.environ | {"NEARHIT_MACHINE": name, "PYTHONPATH": paths}
            node = subprocess.Popen([*line, "--data-dir", tmp_path / name], env=own)
            stack.enter_context(node)
            stack.callback(node.terminate)
        wait_for(lambda: sum(node.up for node in cluster.members()) == 3, "three nodes")
        yield folder, is_blind


def test_a_large_recipes_nodes_are_invited_only_to_touch_memory(tmp_path, machines, monkeypatch):
    (recipe := tmp_path / "scan.json").write_text('{"phantom": "chip", "size": 64}')
    monkeypatch.setattr(driver, "LARGE_JOB_BYTES", 0)
    monkeypatch.setattr(early_reading, "_SOLVE_VOXEL_BYTES", 2000)
    monkeypatch.setattr(early_reading.FrameSender, "address", lambda *_: invited.clear())
    serve, make, invited = early_reading.EarlyReading._serve, new_job.make_job, []
    monkeypatch.setattr(
        early_reading.EarlyReading, "_serve", lambda *given: (invited.append(1), serve(*given))
    )
    monkeypatch.setattr(
        new_job, "make_job", lambda *given: wait_for(lambda: invited[2:], "all") and make(*given)
    )
    options = {"lamino_angle": TILT, "slices": 16, "iterations": 5, "no_cache": True}
    nearhit.reconstruct(recipe, out=tmp_path / "helped.h5", cluster=machines[0], **options)
    assert len(invited) == 3
    nearhit.reconstruct(recipe, out=tmp_path / "alone.h5", nodes=1, **options)
    np.testing.assert_array_equal(read(tmp_path / "helped.h5"), read(tmp_path / "alone.h5"))


def test_a_job_gets_the_same_volume_from_early_frames_or_figures(
    scan, tmp_path, machines, monkeypatch
):
    (cluster, is_blind), early, fetched = machines, [], []
    with h5py.File(path := shutil.copy(scan, tmp_path / "scan.h5"), "a") as file:
        file["exchange/data"][30] = 0

    def solve(name, **options):
        options |= {"slices": 16, "iterations": 5, "no_cache": True}
        nearhit.reconstruct(path, lamino_angle=TILT, out=tmp_path / name, **options)
        return read(tmp_path / name)

    def have_all():
        return sum(path.stat().st_size for path in tmp_path.glob("frames-*")) == 64

    def after(owner, name, then):
        call = getattr(owner, name)
        monkeypatch.setattr(owner, name, lambda *given: (call(*given), then(*given))[0])

    alone = solve("alone.h5", nodes=1)
    after(serving.Relay, "_serve", lambda _, request, __: fetched.append(request))
    if is_blind:
        after(new_job, "make_job", lambda *_: early.append(wait_for(have_all, "the frames")))
    else:
        after(early_reading, "_receive_figures", early.append)
        after(screening._Screening, "_keep_if_last", lambda *_: wait_for(early.copy, "figures"))
    np.testing.assert_array_equal(solve("helped.h5", cluster=cluster), alone)
    reads = [each for each in fetched if isinstance(each, relay_messages.Read)]
    assert early and not reads  # though the lost frame has moved the shares
