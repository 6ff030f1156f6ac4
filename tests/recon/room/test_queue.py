"""Jobs on one standing cluster take turns, and leave nothing behind."""

import json
import os
import shutil
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

import nearhit
from nearhit import NearhitError
from nearhit.cluster import jobs
from nearhit.cluster.launch import local
from nearhit.cluster.membership import control
from nearhit.cluster.membership.member import Member
from nearhit.cluster.options import Programs
from nearhit.jobs.queue import endings, room
from nearhit.jobs.queue.admission import Queue
from nearhit.jobs.queue.room import Reservation
from nearhit.jobs.team import gave_way
from nearhit.state.disks.peers import Peers
from nearhit.state.disks.protocol import Space
from nearhit.state.disks.store import PackStore
from nearhit.state.ledger import Ledger, list_jobs
from nearhit.state.saves.copies import Copies
from nearhit.state.saves.placement import Placement, live_disks
from nearhit.state.saves.upkeep import available
from tests.recon.jobs import TILT, command, distance, read, simulate, start_recon, wait_for

ONE_JOB = 320 << 20
"""A `--memory` that holds one small job at a time."""
ENDLESS = ("--iterations", 10_000, "--no-cache")
IMPATIENT = """
from nearhit.recon.agent import caretaker
from nearhit.jobs.agent import stuck_jobs
stuck_jobs.SILENCE = 8
start = caretaker.start
"""
SMALL_DISK = """
from pathlib import Path
from nearhit.recon.agent.caretaker import start
from nearhit.jobs.queue import room
from nearhit.state.disks.protocol import Space
free = Path(__file__).with_name("free")
room.free_space = lambda _, nodes: [(node, Space(-1, int(free.read_text()))) for node in nodes]
"""


@pytest.fixture
def up(tmp_path, gate):
    """Nodes get one core each, so that their needs are the same on any machine. Long jobs crawl."""

    def up(memory=None, nodes=2, **more):
        cores = os.sched_getaffinity(0)
        os.sched_setaffinity(0, sorted(cores)[:2])
        try:
            return local.up(tmp_path / "cluster", nodes, memory=memory, **more)
        finally:
            os.sched_setaffinity(0, cores)

    with gate.ajar(60):
        yield up
    local.down(tmp_path / "cluster")


def solve(cluster, scan, out, **options):
    options = {"slices": 16, "iterations": 10, "no_cache": True} | options
    return nearhit.reconstruct(scan, lamino_angle=TILT, out=out, cluster=cluster.spec, **options)


def submit_and_leave(cluster, scan, out, *words):
    """Kills the command once its job is in the queue, and returns the job's id."""

    def queued():
        return [t.job for t in Queue(cluster).tickets() if str(out) in t.outputs]

    process = start_recon(scan, out, "--cluster", cluster.spec, *words)
    try:
        return wait_for(queued, "the job's ticket")[0]
    finally:
        process.kill()
        process.communicate()


def after(job, order):
    return order[order.index(job) + 1 :] if job in order else []


def test_eight_jobs_of_mixed_sizes_all_finish_within_the_memory(up, tmp_path):
    limit = 600 << 20
    cluster, most = up(limit), []
    sizes = [32, 160, 48, 96, 160, 32, 64, 128]
    for size in set(sizes):
        simulate(tmp_path / f"{size}.h5", size=size, angles=24)

    def run(number):
        def progress(now):
            states.add(now.state)
            held = [holding.reservation.memory for holding in Queue(cluster).holdings(but="")]
            most.append((len(held), sum(held)))
            orders.append([ticket.job for ticket in Queue(cluster).tickets()])

        scan = tmp_path / f"{sizes[number]}.h5"
        together.wait()
        out = tmp_path / f"v{number}.h5"
        return solve(cluster, scan, out, slices=sizes[number] // 2, progress=progress)

    states, orders, together = set(), [], threading.Barrier(8)
    with ThreadPoolExecutor(8) as pool:
        reports = list(pool.map(run, range(8)))
    for report in reports:  # nothing fails, but a guest gives way to a job that came before it
        later = {job for order in orders for job in after(report.job, order)}
        earlier = {other.job for other in reports} - later - {report.job}
        assert all(each.planned for each in report.recoveries)
        of_a_guest = {*map(gave_way, earlier), *["the job is no longer a guest"] * bool(earlier)}
        assert {each.reason for each in report.recoveries} <= of_a_guest
    assert "queued" in states
    assert max(count for count, _ in most) > 1
    assert max(memory for _, memory in most) <= limit
    assert distance(read(tmp_path / "v1.h5"), read(tmp_path / "v4.h5")) < 1e-4
    assert Queue(cluster).tickets() == jobs.active(cluster) == []


def test_nodes_without_a_limit_share_their_machine():
    a, b, c = (Member(name=name, host="one", machine_memory=10 << 30) for name in "abc")
    far = Member(name="far", host="two", machine_memory=2 << 30)
    nodes, running = [a, b, c, far], [Reservation(("a", "b"), 2 << 30, 0)]
    assert room.memory_left([a, b], nodes)[0] == 9 << 29
    assert room.memory_left([c], nodes, running)[0] == (5 << 30) - (64 << 20)
    assert room.memory_left([a, far], nodes, running)[1] == far


def test_of_racing_jobs_only_one_gets_the_output(up, scan, tmp_path):
    cluster, together = up(), threading.Barrier(4)

    class Admitted(Exception):
        pass

    def leave(progress):
        if progress.iteration:
            raise Admitted

    def run(weight):
        together.wait()
        options = {"iterations": 10_000, "tv_weight": weight, "progress": leave}
        with pytest.raises((Admitted, NearhitError)) as outcome:
            solve(cluster, scan, tmp_path / "v.h5", overwrite=True, **options)
        return str(outcome.value)

    with ThreadPoolExecutor(4) as pool:
        said = list(pool.map(run, (1, 2, 3, 4)))
    assert sum("is still making" in text for text in said) == 3, said
    assert len(list(tmp_path.glob(".*.partial"))) == len(jobs.active(cluster)) == 1


def test_queued_jobs_are_listed_and_run_without_their_commands(up, scan, tmp_path):
    cluster = up(ONE_JOB)
    first = submit_and_leave(cluster, scan, tmp_path / "first.h5", *ENDLESS)
    later = [submit_and_leave(cluster, scan, tmp_path / f"{n}.h5", "--iterations", 3) for n in "ab"]
    rows = subprocess.check_output(command("jobs", "list", cluster.spec), text=True).splitlines()
    listed = dict(row.split()[:2] for row in rows[1:])
    assert listed == {first: "running"} | dict.fromkeys(later, "queued")
    status = json.loads(
        subprocess.check_output(command("cluster", "status", cluster.spec, "--json"))
    )
    assert {job["id"] for job in status["jobs"] if job["state"] == "queued"} == set(later)
    endings.cancel(cluster, first)
    wait_for((tmp_path / "b.h5").exists, "the last job")
    assert (tmp_path / "a.h5").exists()


def test_a_job_whose_workers_are_stuck_gives_way_and_keeps_its_save(
    up, scan, tmp_path, monkeypatch
):
    """With no command waiting. The agents wait 8 s instead of 120."""
    (tmp_path / "impatient.py").write_text(IMPATIENT)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    cluster = up(ONE_JOB, programs=Programs(caretaker="impatient:start"))
    stuck = submit_and_leave(cluster, scan, tmp_path / "stuck.h5", *ENDLESS, "--save-every", 50)
    saved = wait_for(lambda: list_jobs(cluster.registry)[stuck].saved_iteration, "a save")
    for node in cluster.members():
        subprocess.run(
            ["kill", "-STOP", str(control.probe(node, cluster.secret).workers[stuck].pid)]
        )

    submit_and_leave(cluster, scan, tmp_path / "v.h5", "--iterations", 10, "--no-cache")
    wait_for((tmp_path / "v.h5").exists, "the job behind it")
    wait_for(lambda: list_jobs(cluster.registry)[stuck].epoch > 1, "its next turn")
    assert list_jobs(cluster.registry)[stuck].saved.iteration >= saved


def test_a_job_starts_although_its_command_ended_before_telling_the_nodes(
    up, scan, tmp_path, monkeypatch
):
    def interrupt(*_, on, off):
        if on:
            raise KeyboardInterrupt

    cluster = up()
    monkeypatch.setattr(jobs, "switch", interrupt)
    with pytest.raises(KeyboardInterrupt):
        solve(cluster, scan, tmp_path / "v.h5")
    wait_for((tmp_path / "v.h5").exists, "the volume")


def test_a_job_waits_for_disk_that_another_has_reserved(up, scan, tmp_path, monkeypatch):
    """A node's caretaker moves the queue too, so it must see the same disk as the command."""
    (tmp_path / "small_disk.py").write_text(SMALL_DISK)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    cluster, notices = up(programs=Programs(caretaker="small_disk:start")), []
    first = submit_and_leave(cluster, scan, tmp_path / "first.h5", *ENDLESS)
    [held] = Queue(cluster).holdings(but="")
    space = Space(-1, 3 * held.reservation.disk)  # for one job on two nodes, but not for two
    (tmp_path / "free").write_text(str(space.free))
    monkeypatch.setattr(room, "free_space", lambda _, nodes: [(node, space) for node in nodes])

    def make_room(progress):
        if progress.state == "queued":
            notices.append(progress.notice)
            endings.cancel(cluster, first)

    solve(cluster, scan, tmp_path / "v.h5", progress=make_room)
    assert "on the disk of" in notices[0]


def test_the_registry_does_not_grow_with_finished_jobs(up, scan, tmp_path, monkeypatch):
    monkeypatch.setattr(endings, "KEPT", 2)
    cluster, ids = up(), []
    with suppress(NearhitError):
        solve(cluster, scan, tmp_path / "c.h5", iterations=10_000, progress=cancelling(cluster))
    for number in range(5):
        ids.append(solve(cluster, scan, tmp_path / f"{number}.h5", iterations=2).job)
    keys = [key for key in cluster.registry.keys("") if not key.startswith("queue/")]
    keys.remove("forgotten-epoch")
    keys.remove(forgotten := "forgotten-runs/000000000001")
    assert len(cluster.registry.get(forgotten).value) == 8 * 4  # bytes for each forgotten run
    assert {key.split("/")[1] for key in keys} == set(ids[-2:])
    assert solve(cluster, scan, tmp_path / "0.h5", iterations=2, overwrite=True).job == ids[0]


def cancelling(cluster):
    return lambda progress: endings.cancel(cluster, progress.id)


def test_a_failed_job_keeps_two_copies_as_its_holders_are_lost(up, scan, tmp_path):
    cluster = up(nodes=4)
    words = ("--iterations", 10_000, "--no-cache", "--nodes", 2, "--save-every", 50)
    job = submit_and_leave(cluster, scan, tmp_path / "v.h5", *words)
    ledger = Ledger(cluster.registry, job)
    wait_for(lambda: ledger.read().saved_iteration, "a save")
    record = ledger.set_status(None, "failed", "by the test")
    Queue(cluster).advance()
    nodes = cluster.members()
    wait_for(lambda: not any(control.probe(n, cluster.secret).workers for n in nodes), "the end")

    def holders(pack):
        return [n for n in nodes if pack in PackStore(Path(n.data_dir), record.run).packs()]

    manifest = record.saved.manifest.pack
    copies = Copies(Peers(cluster.secret, record.run, None), Placement(live_disks(nodes)), None)
    packs = {manifest, *(tile.pack for tile in copies.manifest(record.saved).tiles)}
    for lost in holders(manifest)[:2]:
        os.kill(lost.pids.agent, signal.SIGKILL)
        shutil.rmtree(Path(lost.data_dir, "state"))
        nodes.remove(lost)
        wait_for(lambda: all(len(holders(pack)) >= 2 for pack in packs), "second copies")
    assert available(cluster, job, record, nodes) == []


def test_a_high_preview_suspends_a_job_whose_volume_stays_the_same(up, scan, tmp_path, gate):
    cluster, previews = up(ONE_JOB), []
    (config := tmp_path / "urgent.toml").write_text('priority = "high"\n')

    def preview(progress):
        if progress.iteration and not previews:
            options = {"config": config, "lamino_angle": TILT, "cluster": cluster.spec}
            out = tmp_path / "preview.h5"
            previews.append(
                nearhit.reconstruct(scan, out=out, reconstruction_type="fbp", **options)
            )
            gate.open()

    report = solve(cluster, scan, tmp_path / "v.h5", iterations=400, progress=preview)
    assert [each.reason for each in report.recoveries] == [
        f"the job gave way to job {previews[0].job}"
    ]
    solved = read(tmp_path / "v.h5")
    again = solve(cluster, scan, tmp_path / "v.h5", iterations=400, priority="low", overwrite=True)
    assert again.job == report.job and distance(solved, read(tmp_path / "v.h5")) < 1e-5
