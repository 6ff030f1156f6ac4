"""Jobs that 0.3.0 (commit 3bf9bc0) saved go on with what they began with, if that was sound.

For each of `CASES` the archive holds the scan `NAME.h5`, that release's volume `NAME-whole.h5`, and
the work folder of a job that was stopped after saving iteration 20. `refused` ran to its end, where
the checks refused its volume. Never remake the archive with a later version.
"""

import re
import shutil
from pathlib import Path

import h5py
import pytest

import nearhit
from nearhit import DoubtfulVolume, NearhitError
from nearhit.cluster.handle import Cluster
from nearhit.recon.command import new_job
from nearhit.recon.command.same_request import Asked
from nearhit.recon.job.identity import identity_of
from nearhit.recon.job.options import Options
from nearhit.recon.job.spec import FORMAT
from nearhit.recon.upgrade import rescreening
from nearhit.recon.upgrade.formats import read_spec
from nearhit.scans import open_scan
from nearhit.scans import scan as scans
from nearhit.scans.source import ScanSource
from nearhit.scans.volumes.reading import open_volume
from nearhit.state.ledger import Ledger, list_jobs
from tests.recon.jobs import distance, read
from tests.recon.upgrade.archives import unpacked

ARCHIVE = Path(__file__).with_name("saved-by-0.3.0.tar.xz")
FOLDER = Path("/tmp/nearhit-saved-0.3.0")
CASES = {
    "half": {"slices": 6, "tolerance": 0.1},  # a cached half turn, whose axis was found
    "arc": {"slices": 6, "rotation_axis": 15.0},  # off centre, on the detector's width
    "far": {"lamino_angle": 0.0, "rotation_axis": 10.0, "normalised": "attenuation"},  # widened
    "plate": {"slices": 6, "rotation_axis": 16.0, "no_cache": True},  # wide, in a flickering beam
    "large": {"slices": 6},  # counted as a large scan, with a frame left out
}
REFUSED = {"slices": 16, "rotation_axis": 32.0, "normalised": "attenuation", "no_cache": True}
NO_EXAMINATION = """
from nearhit.recon.job import prepared
from nearhit.recon.worker import examination
del examination.settle, prepared._choose_geometry
"""


def refuse(*_, **__):
    raise NearhitError("today's screening refuses it")


@pytest.fixture
def saved(tmp_path, monkeypatch, gate):
    """With a release whose nodes can find no axis and no grid."""
    (tmp_path / "sitecustomize.py").write_text(gate.code + NO_EXAMINATION)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    with unpacked(ARCHIVE, FOLDER):
        yield


def options_of(case):
    usual = {"lamino_angle": 20.0, "iterations": 60, "out": f"{FOLDER}/{case}-out.h5", "nodes": 2}
    return usual | CASES.get(case, REFUSED)


def solve(case, **more):
    return nearhit.reconstruct(FOLDER / f"{case}.h5", **options_of(case) | more)


def is_found(case, **changes):
    given = {"path": f"{FOLDER}/{case}.h5"} | options_of(case) | changes
    source = ScanSource(**{n: given.pop(n) for n in given.keys() & ScanSource.__struct_fields__})
    cluster, options = Cluster.open(FOLDER / f"{case}-out.h5.work"), Options(**given)
    with open_scan(source) as scan:
        asked = Asked(cluster, scan, options, identity_of(scan, options))
        return asked.find(records := list_jobs(cluster.registry)) in records


def was_cached(case):
    with open_volume(FOLDER / f"{case}-whole.h5") as volume:
        return volume.parameters["tolerance"] is not None


def check_volume(case, path):
    whole = FOLDER / f"{case}-whole.h5"
    assert distance(read(path), read(whole)) < (0.01 if case == "half" else 1e-4)
    with open_volume(path) as ours, open_volume(whole) as theirs:
        for name in ("rotation_axis", "rotation_axis_roll", "grid"):
            assert ours.parameters[name] == theirs.parameters[name]


@pytest.mark.parametrize("case", ["half", "arc", "far", "large"])
def test_a_job_gives_the_volume_that_its_own_release_would(saved, monkeypatch, case):
    if case == "large":
        monkeypatch.setattr(scans, "LARGE_SCAN", 0)
    run = solve(case)
    assert (run.resumed_from, run.discarded) == ([20], 20 * was_cached(case))
    assert any("nearhit 0.3.0 began" in notice for notice in run.notices) == was_cached(case)
    check_volume(case, run.volumes[0])
    assert [path.name for path in FOLDER.glob(f"*{case}-out*")] == [f"{case}-out.h5"]


def test_a_job_whose_scan_would_now_be_refused_goes_on_and_is_doubted(saved, monkeypatch):
    monkeypatch.setattr(rescreening, "corrected", refuse)
    with pytest.raises(DoubtfulVolume, match="today's screening refuses it") as raised:
        solve("arc")
    check_volume("arc", raised.value.path)


def test_a_wide_plate_whose_beam_that_release_followed_is_doubted(saved):
    """Today's volume is 3.5% from that one."""
    with pytest.raises(DoubtfulVolume, match="changing beam") as raised:
        solve("plate")
    assert raised.value.report.resumed_from == [20]
    check_volume("plate", raised.value.path)


def test_a_job_is_converted_once_and_then_outlasts_its_registry(saved, gate):
    def interrupt(progress):
        if (progress.saved_iteration or 0) >= 30:
            raise KeyboardInterrupt

    with gate.shut(45), pytest.raises(KeyboardInterrupt):
        solve("arc", save_every=10, progress=interrupt)
    registry = Cluster.open(work := FOLDER / "arc-out.h5.work").registry
    [job] = list_jobs(registry)
    spec = read_spec(Ledger(registry, job).spec())
    assert (spec.format, spec.release, spec.settled.axis) == (FORMAT, "0.3.0", 15)
    shutil.rmtree(work / "registry")
    run = solve("arc")
    assert run.job == job and run.resumed_from[-1] >= 30
    check_volume("arc", run.volumes[0])


def test_a_refused_job_gives_its_volume_as_doubtful(saved):
    with pytest.raises(DoubtfulVolume, match="floor at zero emptied") as raised:
        solve("refused")
    assert raised.value.report.resumed_from == [60]
    check_volume("refused", FOLDER / "refused-out.doubtful.h5")


def test_a_refused_job_takes_its_own_name_under_no_checks(saved):
    assert solve("refused", no_checks=True).resumed_from == [60]
    check_volume("refused", FOLDER / "refused-out.h5")


def test_a_restart_meets_todays_screening_and_keeps_the_save_until_it_passes(saved, monkeypatch):
    with monkeypatch.context() as patch, pytest.raises(NearhitError, match="today's screening"):
        patch.setattr(new_job, "corrected", refuse)
        solve("arc", restart=True)
    assert solve("arc").resumed_from == [20]


@pytest.mark.parametrize("case", ["arc", "large"])
def test_no_other_command_gets_the_job(saved, monkeypatch, case):
    if case == "large":
        monkeypatch.setattr(scans, "LARGE_SCAN", 0)
    others = {
        "lamino_angle": 21.0, "rotation_axis": 16.0, "rotation_axis_roll": 0.5, "slices": 8,
        "iterations": 61, "tv_weight": (2.0,), "weighting": 0.25, "allow_negative": True,
        "no_checks": True, "no_cache": True, "tolerance": 0.05, "reconstruction_type": "fbp",
        "out": f"{FOLDER}/other.h5", "binning": 1, "start_row": 1, "end_proj": 40, "beam": "steady",
        "flip": "up-down", "bright_ratio": 0.9, "remove_stripe_method": "ti", "angle_step": 4.0,
    }  # fmt: skip
    assert not [name for name, value in others.items() if is_found(case, **{name: value})]
    assert is_found(case, path=str(shutil.copy(FOLDER / f"{case}.h5", FOLDER / "copy.h5")))
    for dataset in ("data", "data_white", "data_dark"):
        with h5py.File(path := shutil.copy(FOLDER / f"{case}.h5", FOLDER / "copy.h5"), "a") as file:
            file["exchange"][dataset][1, 5, 5] += 1
        assert not is_found(case, path=str(path))


def test_a_later_format_names_its_release():
    with pytest.raises(NearhitError, match=r"nearhit 9\.0 in format 99"):
        read_spec(b'{"format": 99, "release": "9.0"}')


def test_a_job_goes_on_under_a_limit_that_is_now_a_little_too_low(saved):
    with pytest.raises(NearhitError, match="needs at least") as refusal:
        solve("half", memory="64M")
    least = int(re.search(r"at least (\d+) MiB", str(refusal.value))[1])
    run = solve("half", memory=f"{least - 5}M")
    assert run.resumed_from == [20] and any("5 MiB over its limit" in n for n in run.notices)
    assert distance(read(run.volumes[0]), read(FOLDER / "half-whole.h5")) < 0.01
