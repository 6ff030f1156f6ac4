"""Real nodes that are drained, replaced and started one by one, each with a disk of its own."""

import os
import re
import shutil
import signal
import subprocess
from functools import partial
from unittest import mock

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

import nearhit
from nearhit.cluster.handle import Cluster
from nearhit.cluster.membership.member import Member
from nearhit.engine.payoff import ALWAYS_CACHE_VARIABLE
from nearhit.jobs.client import watching
from nearhit.jobs.queue import endings
from nearhit.jobs.queue.admission import Queue, Ticket
from nearhit.jobs.queue.team_choice import best_team
from nearhit.jobs.records import JobRecords, Orders, Progress, Settings
from nearhit.jobs.team import Team
from nearhit.lamino.geometry import make_geometry
from nearhit.recon.command import late_disks, same_request
from nearhit.recon.job.prepared import PreparedJob
from nearhit.recon.job.run_report import RunReport
from nearhit.recon.queue import lost_runs
from nearhit.recon.queue.capacity import JobSizing, needs_of, team_for
from nearhit.recon.queue.lost_finish import note_if_finished
from nearhit.recon.upgrade import convert
from nearhit.recon.upgrade.faults import Fault, Remedy
from nearhit.recon.upgrade.formats import read_spec
from nearhit.scans.volumes import staging
from nearhit.state.ledger import Ledger, job_of, list_jobs
from nearhit.state.records import Receipt
from nearhit.state.saves.recall import Recall
from tests.recon.jobs import TILT, command, wait_for

SMALL = "--memory", "128M"


def test_the_save_of_a_job_that_waits_for_memory_outlasts_its_holders(scan, nodes):
    nodes.start("a"), nodes.start("b", *SMALL)
    nodes.recon(scan, "--save-every", 50)
    wait_for(nodes.saved, "a save")
    nodes.start("cd", *SMALL)
    assert nodes.stop("a") + nodes.stop("b") == [0, 0]
    saved = nodes.record().saved
    assert nodes.copies()[saved.manifest.pack] == 2
    assert nodes.stop("c", signal.SIGINT) == [0]
    nodes.start("e")
    wait_for(lambda: nodes.saved() > saved.iteration or "disk" in nodes.progress().notice, "it")
    assert nodes.saved() > saved.iteration


def test_a_drain_that_cannot_move_its_copies_fails_and_names_the_job(
    scan, nodes, tmp_path, monkeypatch, gate
):
    impatient = "from nearhit.jobs.worker import drain\ndrain.LONGEST = 2"
    (tmp_path / "sitecustomize.py").write_text(gate.code + impatient)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    nodes.start("ab")
    nodes.recon(scan, "--save-every", 50)
    wait_for(nodes.saved, "a save")
    job = job_of(nodes.record().run)
    JobRecords(nodes.cluster.registry, job).ledger.set_status(None, "failed")
    nodes.start("c")
    (tmp_path / "disks/c/state").touch()  # so it can take no pack
    assert nodes.stop("a") == [1]
    error = nodes.log("a").splitlines()[-1]
    assert error.startswith("error: the drain failed") and f"saves of job {job}" in error
    assert nodes.stop("c") + nodes.stop("b") == [0, 0]
    assert f"no node stays to take the saves of job {job}" in nodes.log("b")


@pytest.mark.parametrize("disks", ["found", "lost"])
def test_a_command_names_replaced_holders_and_only_restart_gives_up_their_save(
    scan, nodes, gate, monkeypatch, disks
):
    def replace_both_holders(progress):
        if progress.state == "waiting":  # which is no silence, however long it lasts
            patch.setattr(watching, "SILENCE", 20)
        if progress.saved_iteration and "a" in nodes.running:
            for name in "ac":  # or the second would hand its copies on
                nodes.running[name].send_signal(signal.SIGSTOP)
            nodes.stop("ac", signal.SIGKILL)
            nodes.start("ef")

    options = {"lamino_angle": TILT, "slices": 16, "iterations": 20, "save_every": 5}
    options |= {"out": nodes.folder / "v.h5", "cluster": nodes.cluster.spec}
    nodes.start("abcd")
    with gate.shut(8), monkeypatch.context() as patch:
        patch.setattr(watching, "FOR_HOLDERS", 25 if disks == "found" else 2)
        with pytest.raises(nearhit.NearhitError, match=r"on (a and c|c and a).*--restart"):
            nearhit.reconstruct(scan, progress=replace_both_holders, **options)
    assert (nodes.record().status, nodes.saved()) == ("running", 5)
    if disks == "found":
        (nodes.folder / "disks/a").rename(nodes.folder / "disks/g")
        nodes.start("g")
    report = nearhit.reconstruct(scan, restart=disks == "lost", **options)
    assert set(report.resumed_from[:1]) == ({5} if disks == "found" else set())


def test_a_job_waits_if_the_first_nodes_to_start_lack_its_memory(scan, nodes):
    nodes.start("a"), nodes.start("b", *SMALL)
    nodes.recon(scan, "--save-every", 50)
    wait_for(nodes.saved, "a save")
    nodes.stop("b", signal.SIGINT), nodes.stop("a", signal.SIGINT)
    saved = nodes.saved()
    nodes.start("b", *SMALL)
    wait_for(lambda: "memory" in nodes.progress().notice + nodes.record().message, "a verdict")
    assert nodes.record().status == "running"
    nodes.start("a")
    wait_for(lambda: nodes.saved() > saved, "another save")


def test_a_team_that_began_again_goes_over_to_the_save_that_late_nodes_bring(scan, nodes, gate):
    registry, backup = nodes.cluster.folder / "registry", nodes.folder / "backup"
    nodes.start("ab")
    with gate.shut(1):
        recon = nodes.recon(scan, "--save-every", 10, "--nodes", 2)
        wait_for(lambda: nodes.record() and nodes.progress().state == "solving", "an iteration")
        recon.kill()
        shutil.copytree(registry / "records", backup, ignore=shutil.ignore_patterns(".draft-*"))
        with gate.shut(105):
            wait_for(lambda: len([*nodes.folder.glob("disks/*/state/*/*-100.receipt")]) == 2, "100")
            nodes.stop("ab", signal.SIGINT)
    shutil.rmtree(registry / "records")
    backup.rename(registry / "records")
    with gate.shut(15):
        nodes.start("cd")
        wait_for(lambda: nodes.saved() == 10, "the others to begin again")
        nodes.start("ab")
        wait_for(lambda: nodes.progress().iteration == 100, "the further save", 60)


def lose_a_job_that_has_saved_30(scan, nodes, gate):
    """Its holders, a and b, are left down. Returns the command's options."""
    words = "--save-every", 10, "--nodes", 2, "--iterations", 60
    nodes.start("ab")
    with gate.shut(35):
        recon = nodes.recon(scan, *words)
        wait_for(lambda: len([*nodes.folder.glob("disks/*/state/*/*-30.receipt")]) == 2, "30")
        recon.kill()
        nodes.stop("ab", signal.SIGINT)
    shutil.rmtree(records := nodes.cluster.folder / "registry/records")
    records.mkdir()
    return words


def same_as_lost(nodes):
    options = {"lamino_angle": TILT, "slices": 16, "iterations": 60, "save_every": 10, "nodes": 2}
    return options | {"out": nodes.folder / "v.h5", "cluster": nodes.cluster.spec, "no_cache": True}


@pytest.mark.parametrize("then", ["rerun", "wait", "cancel"])
def test_late_nodes_bring_the_save_of_a_job_that_the_registry_lost(scan, nodes, gate, then):
    words = lose_a_job_that_has_saved_30(scan, nodes, gate)
    with gate.shut(15):
        nodes.start("cd")
        recon = nodes.recon(scan, *words)
        wait_for(lambda: nodes.saved() == 10, "the others to begin again")
        nodes.start("ab")
        if then == "rerun":
            recon.kill()
            recon = nodes.recon(scan, *words)
        wait_for(lambda: nodes.saved() >= 30, "the further save")
        if then == "cancel":
            endings.cancel(nodes.cluster, job_of(nodes.record().run))
    said = " ".join(recon.communicate(timeout=120)[0].split())
    assert recon.returncode == (then == "cancel"), said
    assert recon.returncode or re.search(r"resumed from iteration (\d+, )*30\b", said), said
    wait_for(lambda: not nodes.copies(), "both runs' saves to go")
    assert not [*nodes.folder.glob(".*.partial")]


@pytest.mark.parametrize("taker", ["a node", "the command"])
def test_a_late_save_is_taken_though_only_its_run_used_the_cache(
    scan, nodes, gate, monkeypatch, taker
):
    nodes.usual = ()
    monkeypatch.setenv(ALWAYS_CACHE_VARIABLE, "1")
    words = lose_a_job_that_has_saved_30(scan, nodes, gate)
    monkeypatch.delenv(ALWAYS_CACHE_VARIABLE)
    with gate.shut(15):
        nodes.start("cd")
        commands = [nodes.recon(scan, *words)]
        wait_for(lambda: nodes.saved() == 10, "the others to begin again")
        if taker == "a node":
            commands.pop().kill()
        nodes.start("ab")
        wait_for(lambda: nodes.saved() == 30, "the further save", 40)
    for each in commands:
        said = each.communicate(timeout=120)[0]
        assert each.returncode == 0, said
    wait_for(lambda: nodes.record().status == "done", "the end")
    record = nodes.record()
    report = JobRecords(nodes.cluster.registry, job_of(record.run)).report(record, RunReport).peek()
    assert report.cache and 30 in report.resumed_from
    wait_for(lambda: not nodes.copies(), "both runs' saves to go", 40)
    assert not [*nodes.folder.glob(".*.partial")]


def test_a_command_that_finds_a_further_save_does_not_stop_a_waiting_one(
    scan, nodes, gate, monkeypatch
):
    def bring_the_save_and_a_command(progress):
        if progress.saved_iteration == 10 and not second:
            nodes.start("ab")
            second.append(nodes.recon(scan, *words))
            wait_for(lambda: nodes.saved() == 30, "the further save", 40)
            assert nodes.record().status == "running"
            gate.open()

    words, second = lose_a_job_that_has_saved_30(scan, nodes, gate), []
    monkeypatch.setattr(late_disks.LateDisks, "go_over", lambda *_: False)
    with gate.shut(15):
        nodes.start("cd")
        nearhit.reconstruct(scan, progress=bring_the_save_and_a_command, **same_as_lost(nodes))
    said = second[0].communicate(timeout=120)[0]
    assert second[0].returncode == 0, said


def test_a_restart_is_not_undone_once_its_command_has_left(scan, nodes, gate):
    words = lose_a_job_that_has_saved_30(scan, nodes, gate)
    with gate.shut(15):
        nodes.start("cd")
        first = nodes.recon(scan, *words, "--restart")
        wait_for(lambda: nodes.saved() == 10, "the others to begin again")
        first.kill()
        run = nodes.record().run
        nodes.start("ab")
        spec = read_spec(Ledger(nodes.cluster.registry, job := job_of(run)).spec())
        lost_runs.go_over(nodes.cluster, job, partial(lost_runs.review_without_scan, spec))
        assert nodes.record().run == run
        nearhit.reconstruct(scan, progress=lambda _: gate.open(), **same_as_lost(nodes))
    assert nodes.record().run == run
    wait_for(lambda: not nodes.copies(), "both runs' saves to go", 40)


def test_a_job_outlasts_the_lone_holder_of_the_save_that_it_has_gone_over_to(scan, nodes, gate):
    def bring_one_holder(progress):
        if progress.saved_iteration == 10 and not brought:
            brought.append(nodes.start("a"))

    def adopt_and_crash(*words, adopt=Recall.adopt, **more):
        nodes.stop("a", signal.SIGKILL)
        record = adopt(*words, **more)
        assert record.saved.iteration == 30 and lost_runs.is_whole(nodes.cluster, record)
        gate.open()
        return record

    lose_a_job_that_has_saved_30(scan, nodes, gate)
    brought = []
    with gate.shut(15), mock.patch.object(Recall, "adopt", adopt_and_crash):
        nodes.start("cd")
        report = nearhit.reconstruct(scan, progress=bring_one_holder, **same_as_lost(nodes))
    assert 30 in report.resumed_from


def as_if_earlier(spec, stored, *more):
    earlier = msgspec.json.encode(msgspec.json.decode(stored) | {"format": spec.format - 1})
    return convert.converted(spec, earlier, *more)


@pytest.mark.parametrize("fault", ["", "it read the scan wrongly"])
def test_an_earlier_releases_late_save_is_taken_if_sound(scan, nodes, gate, monkeypatch, fault):
    def bring_the_save(progress):
        if progress.saved_iteration == 10 and "a" not in nodes.running:
            nodes.start("ab")
        if progress.iteration >= 30 or "not used" in progress.notice:
            gate.open()

    lose_a_job_that_has_saved_30(scan, nodes, gate)
    row = Fault((9, 9), Remedy.DOUBT, fault, lambda _: fault)
    monkeypatch.setattr(convert, "FAULTS", [row])
    monkeypatch.setattr(same_request, "converted", as_if_earlier)
    with gate.shut(15):
        nodes.start("cd")
        report = nearhit.reconstruct(scan, progress=bring_the_save, **same_as_lost(nodes))
    assert (30 in report.resumed_from) == (not fault)
    assert fault in "".join(report.notices)


@pytest.mark.parametrize("fails", [False, True])
def test_a_cancel_while_the_drafts_folder_is_made_is_named(scan, nodes, monkeypatch, fails):
    def cancel_first(folder, make=staging.make_folder):
        endings.cancel(nodes.cluster, job_of(folder.name))
        return folder.mkdir() if fails else make(folder)

    nodes.start("a")
    monkeypatch.setattr(staging, "make_folder", cancel_first)
    place = {"out": nodes.folder / "v.h5", "cluster": nodes.cluster.spec}
    with pytest.raises(nearhit.NearhitError, match="was cancelled"):
        nearhit.reconstruct(scan, lamino_angle=TILT, slices=16, **place)
    assert not [*nodes.folder.glob(".*.partial")]


def test_a_cancel_ends_a_job_that_changes_its_run_meanwhile(scan, nodes, gate, monkeypatch):
    def go_over(*_):
        receipt = Receipt(seen.saved, seen.saves, {})
        assert ledger.adopt(lost, receipt, 0, seen, goes_on=True).run == lost
        return False

    nodes.start("ab")
    with gate.shut(7):
        nodes.recon(scan, "--save-every", 5)
        wait_for(nodes.saved, "a save")
        job = job_of((seen := nodes.record()).run)
        ledger, lost = Ledger(nodes.cluster.registry, job), f"{job}.{'0' * 12}"
        monkeypatch.setattr(endings, "is_a_copy", go_over)  # asked after the record is read
        endings.cancel(nodes.cluster, job)
        assert (nodes.record().run, nodes.record().status) == (lost, "cancelled")


def restore_a_backup_from_before_the_end(scan, nodes, gate, words):
    """The job's nodes, a and b, are left down."""
    registry, backup = nodes.cluster.folder / "registry", nodes.folder / "backup"
    nodes.start("ab")
    with gate.shut(7):
        recon = nodes.recon(scan, *words)
        wait_for(lambda: nodes.saved() and nodes.progress().saved_iteration, "a save")
        shutil.copytree(registry / "records", backup, ignore=shutil.ignore_patterns(".draft-*"))
    assert recon.wait(120) == 0
    for note in nodes.folder.glob("disks/a/parts/*.json"):
        wait_for(lambda note=note: '"was_done":true' in note.read_text(), "the agent to note that")
    nodes.stop("ab", signal.SIGINT)
    JobRecords(nodes.cluster.registry, job_of(run := nodes.record().run)).delete_report(run)
    shutil.rmtree(registry / "records")
    backup.rename(registry / "records")


def restore_a_backup_from_before_the_first_save(scan, nodes, gate, *words, its_scan="archived"):
    words += "--save-every", 5, "--iterations", 10
    restore_a_backup_from_before_the_end(own := shutil.copy(scan, nodes.folder), nodes, gate, words)
    if its_scan == "archived":
        os.remove(own)
    record = nodes.record()
    JobRecords(nodes.cluster.registry, job := job_of(record.run)).progress.post(Progress(job, 10))
    older = msgspec.json.encode(replace(record, saved=None, saves=[], epoch=0, team=b""))
    assert nodes.cluster.registry.swap(f"ledger/{job_of(record.run)}", record.version, older)


def parts_on(nodes):
    return {part: part.read_bytes() for part in nodes.folder.glob("disks/*/volumes/*/*.h5")}


def test_a_job_that_has_left_all_its_parts_since_the_backup_is_done(scan, nodes, gate):
    words = "--save-every", 5, "--iterations", 10, "--out-on-nodes"
    restore_a_backup_from_before_the_end(scan, nodes, gate, words)
    written = parts_on(nodes)
    nodes.start("a")
    assert note_if_finished(nodes.cluster, nodes.record()).status == "running"
    nodes.start("b")
    wait_for(lambda: nodes.record().status == "done", "the nodes to notice", 60)
    said = (recon := nodes.recon(scan, *words)).communicate(timeout=120)[0]
    assert recon.returncode == 0, said
    assert len(written) == 2 and parts_on(nodes) == written


def test_a_finished_jobs_parts_are_reported_where_their_folder_has_moved(scan, nodes, gate):
    words = "--iterations", 10, "--out-on-nodes"
    nodes.start("a")
    with gate.shut(5):
        recon = nodes.recon(scan, *words)
        wait_for(lambda: nodes.record() and nodes.progress().iteration, "an iteration")
        recon.kill()
    wait_for(lambda: nodes.record().status == "done", "the end")
    nodes.stop("a")
    moved = (nodes.folder / "disks/a").rename(nodes.folder / "moved")
    nodes.start("a", "--data-dir", moved)
    said = (recon := nodes.recon(scan, *words)).communicate(timeout=120)[0]
    assert recon.returncode == 0 and f"a:{moved}/volumes" in said, said
    cancel = command("jobs", "cancel", nodes.cluster.spec, job_of(nodes.record().run))
    assert "had finished" in subprocess.check_output(cancel, text=True)


def test_a_finished_job_is_done_though_the_backup_predates_its_first_save(scan, nodes, gate):
    restore_a_backup_from_before_the_first_save(scan, nodes, gate)
    nodes.start("a")
    wait_for(lambda: nodes.record().status == "done", "the node to notice", 60)


@pytest.mark.parametrize("its_scan", ["archived", "there"])
def test_and_though_it_has_begun_again_before_the_last_of_its_parts_comes(
    scan, nodes, gate, its_scan
):
    restore_a_backup_from_before_the_first_save(
        scan, nodes, gate, "--out-on-nodes", its_scan=its_scan
    )
    written = parts_on(nodes)
    job_records = JobRecords(nodes.cluster.registry, job_of(nodes.record().run))
    job_records.orders.post(Orders(Settings(save_every=5)))
    with gate.shut(7):
        nodes.start("a" if its_scan == "archived" else "ac")
        wait_for(lambda: nodes.record().team if its_scan == "archived" else nodes.saved(), "it")
        nodes.start("b")
        wait_for(lambda: nodes.record().status == "done", "the nodes to notice", 60)
    report = job_records.report(nodes.record(), RunReport).peek()
    assert len(report.volumes) == 2 and parts_on(nodes) == written


@pytest.mark.parametrize("first", ["nodes", "command"])
def test_a_job_that_has_finished_since_the_backup_is_done(scan, nodes, gate, first):
    words = "--save-every", 5, "--iterations", 10
    restore_a_backup_from_before_the_end(scan, nodes, gate, words)
    volume = (nodes.folder / "v.h5").read_bytes()
    if first == "command":  # as if the nodes could not see the volume
        Ledger(nodes.cluster.registry, job_of(nodes.record().run)).set_status(None, "failed")
    nodes.start("ab")
    if first == "nodes":
        wait_for(lambda: nodes.record().status == "done", "the nodes to notice", 60)
    said = (recon := nodes.recon(scan, *words)).communicate(timeout=120)[0]
    assert (recon.returncode, nodes.record().status) == (0, "done"), said
    assert (nodes.folder / "v.h5").read_bytes() == volume


def test_a_run_is_not_cancelled_as_unsaved_while_a_disk_is_away(scan, nodes, gate):
    nodes.start("ab")
    with gate.shut(15):
        recon = nodes.recon(scan, "--save-every", 10)
        wait_for(lambda: len([*nodes.folder.glob("disks/*/state/*/*-10.receipt")]) == 2, "10")
        recon.kill()
        nodes.stop("ab", signal.SIGINT)
    record = nodes.record()
    job, older = job_of(record.run), replace(record, saved=None, saves=[], status="failed")
    assert nodes.cluster.registry.swap(f"ledger/{job}", record.version, msgspec.json.encode(older))
    assert not endings.cancel_if_unsaved(nodes.cluster, job, record.run)
    nodes.start("ab")
    assert not endings.cancel_if_unsaved(nodes.cluster, job, record.run)
    assert nodes.saved() == 10


def test_a_later_command_with_fewer_nodes_frees_the_others(scan, nodes):
    nodes.start("abc")
    nodes.recon(scan)
    wait_for(lambda: nodes.record() and nodes.progress().iteration, "an iteration")
    nodes.recon(scan, "--nodes", 1)
    wait_for(lambda: (nodes.progress().nodes, nodes.progress().state) == (1, "solving"), "one")
    [change] = Team.of(nodes.record()).recoveries
    assert change.planned and change.iteration and "--nodes 1" in change.reason


def test_two_jobs_of_two_nodes_share_four(scan, nodes, gate):
    def teams():
        records = list_jobs(nodes.cluster.registry).values()
        return sorted(node.name for record in records for node in Team.of(record).members)

    nodes.start("abcd")
    with gate.shut(2):
        for count in 2, 4:
            nodes.recon(scan, "--nodes", 2, out=f"{count}.h5")
            wait_for(lambda count=count: len(teams()) == count, "a team")
        assert teams() == [*"abcd"]


@pytest.fixture
def spec(scan, nodes, gate):
    """Of a job that is large enough to gain memory by offloading."""
    nodes.start("a")
    with gate.shut(2):
        nodes.recon(scan)
        job = job_of(wait_for(nodes.record, "the job").run)
    spec = read_spec(JobRecords(nodes.cluster.registry, job).ledger.spec())
    geometry = make_geometry(np.array(spec.problem.geometry.angles), TILT, 512, 512, slices=128)
    return replace(spec, problem=replace(spec.problem, geometry=geometry))


def test_jobs_that_offload_in_any_case_start_on_idle_nodes(spec, tmp_path, monkeypatch):
    four = [Member(name=name, host=name, machine_memory=64 << 30) for name in "abcd"]
    four = [
        replace(node, memory=needs_of(PreparedJob.expected(spec), four[:2]).memory - 1)
        for node in four
    ]
    monkeypatch.setattr("nearhit.jobs.queue.room.solving_nodes", lambda _: four)
    queue = Queue(cluster := Cluster.open(tmp_path / "other", create=True))
    for job in "xyz":
        Ledger(cluster.registry, job).create(msgspec.json.encode(spec))
        queue.advance(Ticket(job, (job,), None, 2))
    assert queue.waiting() == ["z"]


def test_a_node_that_would_make_all_offload_is_left_out(spec):
    large = [Member(name=name, host=name, memory=64 << 30) for name in "ab"]
    least = needs_of(PreparedJob.expected(spec), [*large, large[0]]).least_memory
    small = [Member(name=name, host=name, memory=least) for name in "cde"]
    assert team_for(PreparedJob.expected(spec), large + small[:1], 9) == large + small[:1]
    assert best_team(JobSizing(PreparedJob.expected(spec)), large + small[:1], 9) == large
    assert best_team(JobSizing(PreparedJob.expected(spec)), large + small, 9) == large + small


def test_nodes_that_return_leave_no_third_copies(scan, nodes):
    nodes.start("abc")
    nodes.recon(scan, "--save-every", 20)
    wait_for(nodes.saved, "a save")
    assert nodes.stop("b") == [0]
    nodes.start("b")
    returned = nodes.saved()
    wait_for(lambda: nodes.saved() >= returned + 160, "some saves")
    assert max(nodes.copies().values()) == 2
