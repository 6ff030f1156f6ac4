"""Each row of the table of faults, on a stored job that shows it and on a like one that doesn't."""

import math
import os
import shutil

import h5py
import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from nearhit.cluster.handle import Cluster
from nearhit.jobs.records import JobRecords
from nearhit.lamino.solver.shades import Shades
from nearhit.recon.command.make_job import make_job
from nearhit.recon.job.options import Options
from nearhit.recon.job.spec import FORMAT
from nearhit.recon.upgrade.convert import converted
from nearhit.recon.upgrade.formats import read_spec
from nearhit.recon.upgrade.rescreening import Rescreened, rescreened_from_its_files
from nearhit.recon.worker.kind import Reconstruction
from nearhit.scans import open_scan
from nearhit.scans.source import ScanSource
from nearhit.scans.volumes import staging, writing
from nearhit.state.ledger import finding_key
from nearhit.state.records import JobRecord
from tests.recon.jobs import TILT


def arc(degrees):
    return {"problem.geometry.angles": np.radians(np.arange(0, degrees, 2.0)).tolist()}


WIDE = {"survey.cut_at": ["left", "right"], "survey.is_barely_cut": False}
LEVEL = {"problem.geometry.tilt": math.radians(2)}
FBP = {"problem.iterations": 0}
BAND = {"cropped": True}
BLUR = {"problem.geometry.blur": 1.0, "problem.geometry.rim": 0}
SWEEP = {"request.weighs_rays": True}
DOUBTS = {  # words of the doubt: the last release, what both jobs have, the faulty one, the sound
    "turned TV off": ("0.2.0", {"survey.peak": 0.0}, {"survey.noise": 0.0}, {}),
    "false layers": ("0.2.0", {}, {"problem.geometry.wide": True}, {}),
    "axis that it found": ("0.2.0", arc(180), {}, {"request.axis": 32.0}),
    "changing beam": ("0.4.0", {"source.mends": {"beam": [0.9]}}, WIDE, {}),
    "left to guess": (
        "0.5.0", {"source.mends": {"level_views": [0]}, "problem.geometry.wide": True}, {},
        {"source.beam": "changing"},
    ),
    "sample's width": ("0.5.0", WIDE, LEVEL, {}),
    "without photons": ("0.4.0", {"source.binning": 1}, {"survey.noise": 0.25}, {}),
    "logarithm": ("0.5.0", {"survey.peak": 1.0}, {"survey.noise": 0.2}, {"survey.noise": 0.1}),
    "phase filter": ("0.4.0", {"source.mends": {"phase_length": 3.0}}, BAND, {}),
    "vertical shifts": ("0.4.0", {"source.mends": {"shifts": [[0.0, 2.0]]}}, BAND, {}),
    "--align": ("0.4.0", {"request.aligns": True, "request.axis": 32.0}, LEVEL, {}),
    "joins the top": ("0.4.0", BLUR, LEVEL, {}),
    "some directions twice": ("0.4.0", FBP, arc(270), arc(170)),
    "later weights": (
        "0.4.0", SWEEP, {"problem.tv_weights": [10.0, 1.0]}, {"problem.tv_weights": [1.0, 10.0]}
    ),
}  # fmt: skip


def no_fault(spec):
    return Rescreened("")


def unscreened_job(scan):
    options = Options(lamino_angle=TILT, out=f"{scan}.v.h5", slices=16, no_cache=True)
    with open_scan(source := ScanSource(str(scan))) as opened:
        return msgspec.json.encode(make_job(source, opened, options)[1])


@pytest.fixture(scope="module")
def sound(scan):
    return unscreened_job(scan)


@pytest.fixture
def convert(sound, tmp_path):
    def convert(release, changes, status="running", has_files=True):
        fields = msgspec.json.decode(sound) | {"format": FORMAT - 1, "release": release}
        for path, value in changes.items():
            *above, name = path.split(".")
            table = fields
            for each in above:
                table = table[each]
            table[name] = value
        stored, record = msgspec.json.encode(fields), JobRecord("job.run", status=status)
        return converted(read_spec(stored), stored, convert.registry, record, no_fault, has_files)

    convert.registry = Cluster.open(tmp_path, create=True).registry
    return convert


@pytest.mark.parametrize("words", DOUBTS)
def test_a_fault_is_doubted_only_in_the_jobs_and_releases_that_have_it(convert, words):
    release, both, faulty, sound = DOUBTS[words]
    assert words in convert(release, both | faulty).doubt
    assert words not in convert(release, both | sound).doubt
    assert words not in convert(f"0.{int(release[2]) + 1}.0", both | faulty).doubt


@pytest.mark.parametrize(
    "release", ["0.1.0", "0.2.0 or earlier", "0.3.0", "0.4.0", "0.5.0", "0.6.0"]
)
def test_a_plain_exact_job_goes_on_and_a_cached_one_iterates_again(convert, release):
    exact, cached = convert(release, {}), convert(release, {"problem.tolerance": 0.1})
    assert exact.is_known_sound and exact.format == FORMAT
    assert cached.iterates_again and cached.problem == exact.problem and not cached.doubt


@pytest.mark.parametrize(
    ("release", "shades", "length", "is_redone"),
    [
        ("0.6.0", Shades(1, 2), 80, False),
        ("0.5.0", Shades(1, 2), 80, True),
        ("0.6.0", Shades(1, 2, sharpest=100), 80, True),
        ("0.6.0", Shades(1, 2), 800, True),
    ],
)
def test_a_cached_job_of_0_6_0_keeps_its_iterations_if_it_would_be_cached_today(
    sound, convert, release, shades, length, is_redone
):
    fields = msgspec.json.decode(sound) | {"format": FORMAT - 1, "release": release}
    fields["problem"]["tolerance"] = 0.1
    stored, record = msgspec.json.encode(fields), JobRecord("job.run")
    JobRecords(convert.registry, "job").length(record).post(length)
    seen = Rescreened("", shades)
    spec = converted(read_spec(stored), stored, convert.registry, record, lambda _: seen)
    assert spec.iterates_again == is_redone and spec.survey.shades == shades


def test_a_short_region_of_0_6_0_cannot_be_lengthened_and_is_doubted_if_it_was(convert):
    region = {"request.region": [8, 24, 8, 24], "request.may_zoom": True}
    short = convert("0.6.0", region | {"problem.iterations": 10})
    assert not short.doubt and Reconstruction(short).most_iterations == 10
    assert Reconstruction(replace(short, release="0.7.0")).most_iterations > 80
    JobRecords(convert.registry, "job").length(JobRecord("job.run")).post(90)
    assert "was lengthened" in convert("0.6.0", region | {"problem.iterations": 10}).doubt
    assert not convert("0.6.0", region).doubt


def test_a_volume_that_a_cached_sweep_had_named_is_replaced_once(convert, tmp_path):
    def write(job, epoch, value):
        volume = replace(job.volumes[0], path=str(tmp_path / "v.h5"), shape=(1, 2, 2), slab=None)
        staging.prepare(volume, "job.run")
        if staging.begin(draft := staging.Draft(volume, "job.run", epoch), volume):
            staging.check(volume)
            (writer := writing.Writer(draft)).write(writing.Block(0, 0, np.full((2, 1, 2), value)))
            writer.commit([0, 2])
        with writing.open_volume(writing.finish(draft)) as written:
            return written.read().mean()

    assert write(convert("0.5.0", {}), 1, 1.0) == 1
    iterating_again = convert("0.5.0", {"problem.tolerance": 0.1})
    assert [write(iterating_again, epoch, float(epoch)) for epoch in (2, 3)] == [2, 2]


def without_beam(frames):
    frames["data"][3] = frames["data_dark"][0]


def with_a_weaker_beam(frames):
    frames["data"][40:] = frames["data"][40:] * 0.9


@pytest.mark.parametrize(
    ("spoil", "why"),
    [(without_beam, "uses projection 3"), (with_a_weaker_beam, "frames differ"), (len, "")],
)
def test_a_job_is_doubted_for_what_only_its_frames_show(scan, tmp_path, spoil, why):
    with h5py.File(path := shutil.copy(scan, tmp_path), "a") as file:
        spoil(file["exchange"])
    fields = msgspec.json.decode(unscreened_job(path)) | {"format": 4, "release": "0.3.0"}
    stored = msgspec.json.encode(fields)
    registry = Cluster.open(tmp_path / "cluster", create=True).registry
    spec = converted(
        read_spec(stored), stored, registry, JobRecord("job.run"), rescreened_from_its_files
    )
    assert why in spec.doubt and bool(spec.doubt) == bool(why) and not spec.notices
    os.remove(path)
    spec = converted(
        read_spec(stored), stored, registry, JobRecord("job.run"), rescreened_from_its_files
    )
    assert not spec.doubt and "without its scan" in spec.notices[0]


def test_a_job_that_0_6_0_converted_keeps_the_iterations_that_it_did_again(convert):
    earlier = {"is_converted": True, "iterates_again": True}
    spec = convert("0.4.0", BLUR | LEVEL | earlier)
    assert spec.sound_format == 5 and not (spec.doubt or spec.notices)
    assert convert("0.6.0", {"problem.tolerance": 0.1}).sound_format == FORMAT


def test_a_job_is_converted_only_once(convert):
    stored = msgspec.json.encode(spec := convert("0.4.0", BLUR | LEVEL))
    assert (
        converted(read_spec(stored), stored, convert.registry, JobRecord("job.run"), no_fault)
        == spec
    )


def test_a_finished_jobs_faults_are_only_told(convert):
    spec = convert("0.4.0", BLUR | LEVEL | {"problem.tolerance": 0.1}, status="done")
    assert spec.is_known_sound and spec.problem.tolerance
    assert "joins the top" in spec.notices[0] and "faint features" in spec.notices[0]


def test_a_beam_that_the_nodes_fitted_is_doubted(convert):
    convert.registry.swap(finding_key("job.run", "beam"), 0, msgspec.msgpack.encode("fitted"))
    assert "changing beam" in convert("0.4.0", {}).doubt


def test_a_refusal_by_a_release_in_between_is_a_doubt_until_the_user_accepts_it(convert):
    convert.registry.swap(finding_key("job.run", "misread"), 0, msgspec.msgpack.encode("it erred"))
    assert "it erred" in convert("0.4.0", {}).doubt
    accepted = convert("0.4.0", {"identity.options.no_checks": True})
    assert not accepted.doubt and "it erred" in " ".join(accepted.notices)
