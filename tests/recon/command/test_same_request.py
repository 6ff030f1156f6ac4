"""A command gets a stored job only if it asks for the same thing, for small and large scans."""

# ruff: noqa: F811

import os
import shutil
from contextlib import nullcontext
from unittest.mock import Mock

import h5py
import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from nearhit.engine.problem import Problem
from nearhit.errors import NearhitError
from nearhit.lamino import geometry
from nearhit.recon.command import decisions
from nearhit.recon.command.make_job import make_job
from nearhit.recon.command.new_job import Laps, NewJob
from nearhit.recon.command.same_request import is_volume_of, named
from nearhit.recon.job import identity
from nearhit.recon.job.options import Options
from nearhit.recon.job.prepared import PreparedJob
from nearhit.recon.job.scan_stamp import ScanStamp
from nearhit.recon.job.spec import Settled
from nearhit.scans.corrections import Corrections, LeftOut
from nearhit.scans.source import ScanSource
from nearhit.state.ledger import Ledger, list_jobs
from tests.recon.command.asking import TURN, Command, cluster, command, files  # noqa: F401
from tests.recon.jobs import TILT
from tests.scans.screened import scan_with, write_keyed

RAW = {"normalised": "transmission", "data_path": "/more/level", "angles_path": "/exchange/theta"}
KEYED = {"data_path": "/more/keyed", "angles_path": "/exchange/theta"}
LISTED = {"angles_file": "angles.txt", "angles_column": 1}
PHASE = {"retrieve_phase_method": "paganin", "retrieve_phase_delta_beta": 9.0, "pixel_size": 1.0}
PHASE |= {"energy": 20.0, "propagation_distance": 5.0}
OTHER_JOB = {
    "air": ({}, {"air": "0:4"}),
    "phase_sign": tuple(
        RAW | {"normalised": "phase", "phase_sign": sign} for sign in ("positive", "negative")
    ),
    "path": ({}, {"path": "other.h5"}),
    "flat_file_name": ({}, {"flat_file_name": "references.h5"}),
    "dark_file_name": ({}, {"dark_file_name": "references.h5"}),
    "data_path": ({}, {"data_path": "/more/data"}),
    "flat_path": ({}, {"flat_path": "/more/data_white"}),
    "dark_path": ({}, {"dark_path": "/more/data_dark"}),
    "angles_path": ({}, {"angles_path": "/more/theta"}),
    "image_key_path": tuple(KEYED | {"image_key_path": f"/more/key{n}"} for n in (1, 2)),
    "angles_file": ({}, LISTED | {"angles_column": 2}),
    "angles_column": (LISTED, LISTED | {"angles_column": 2}),
    "angle_units": tuple({"angle_step": 0.13, "angle_units": u} for u in ("degrees", "radians")),
    "angle_step": ({}, {"angle_step": 7.4}),
    "skip_angles": tuple(LISTED | {"angles_file": "long.txt", "skip_angles": n} for n in (0, 1)),
    "normalised": (RAW, RAW | {"normalised": "attenuation"}),
    "binning": ({}, {"binning": 1}),
    "start_row": (RAW | {"end_row": 12}, RAW | {"start_row": 4, "end_row": 16}),
    "end_row": ({}, {"end_row": 16}),
    "start_proj": ({"end_proj": TURN}, {"start_proj": TURN}),
    "end_proj": ({}, {"end_proj": TURN}),
    "remove_stripe_method": ({}, {"remove_stripe_method": "ti"}),
    "bright_ratio": ({}, {"bright_ratio": 0.9}),
    "flip": ({}, {"flip": "up-down"}),
    "beam": ({}, {"beam": "steady"}),
    "shifts_file": ({"shifts_file": "left.txt"}, {"shifts_file": "right.txt"}),
    "mask": ({"mask": "left.npy"}, {"mask": "right.npy"}),
    "dead_blocks": ({}, {"dead_blocks": "none"}),
    "skip_proj": ({"skip_proj": "3"}, {"skip_proj": "4"}),
    "retrieve_phase_method": ({}, PHASE),
    "retrieve_phase_delta_beta": (PHASE, PHASE | {"retrieve_phase_delta_beta": 10.0}),
    "energy": (PHASE, PHASE | {"energy": 21.0}),
    "propagation_distance": (PHASE, PHASE | {"propagation_distance": 6.0}),
    "align": ({}, {"align": True}),
    "sample_width": ({"sample_width": 400}, {"sample_width": "400x90"}),
    "detector_blur": ({}, {"detector_blur": 0.5}),
    "ray_weights": ({}, {"ray_weights": "counts"}),
    "initial": ({"initial": "zeros.h5"}, {"initial": "ones.h5"}),
    "region": ({"region": "0:8,4:12"}, {"region": "4:12,0:8"}),
    "approximate_region": tuple(
        {"region": "0:8,0:8", "approximate_region": a} for a in (False, True)
    ),
    "lamino_angle": ({}, {"lamino_angle": TILT + 1}),
    "out": ({}, {"out": "../v"}),
    "reconstruction_type": ({}, {"reconstruction_type": "fbp"}),
    "rotation_axis": ({}, {"rotation_axis": 16.0}),
    "rotation_axis_roll": ({}, {"rotation_axis_roll": 0.0}),
    "slices": ({}, {"slices": 10}),
    "thickness": tuple({"slices": None, "thickness": n} for n in (8, 10)),
    "lamino_start_row": ({"slices": "all"}, {"slices": "all", "lamino_start_row": 2}),
    "lamino_end_row": ({"slices": "all"}, {"slices": "all", "lamino_end_row": 9}),
    "iterations": ({}, {"iterations": 7}),
    "tv_weight": ({}, {"tv_weight": (2.0,)}),
    "weighting": ({}, {"weighting": 0.25}),
    "allow_negative": ({}, {"allow_negative": True}),
    "no_checks": ({"no_checks": True}, {}),
    "no_cache": ({}, {"no_cache": True}),
    "tolerance": ({}, {"tolerance": 0.0123}),
    "save_format": ({}, {"save_format": "zarr"}),
    "out_on_nodes": ({"cluster": "c"}, {"cluster": "c", "out_on_nodes": True}),
}
"""For each option, those of two commands that must not share a job."""
SAME_JOB = {
    "dtype": "uint16",
    "compress": True,
    "pixel_size": 2.0, "overwrite": True, "nodes": 3, "cluster": "c", "memory": 1 << 30,
    "cache_memory": 1 << 20, "save_every": 3, "work_dir": "work", "interface": "lo",
    "report": "run.json", "restart": True, "copies": 3, "device": "cuda", "cache": "on",
    "dark_current": "none", "priority": "high",
}  # fmt: skip


def test_every_option_is_in_the_identity_or_declared_irrelevant():
    options = {*Options.__struct_fields__, *ScanSource.__struct_fields__} - {"corrections"}
    counted = [*identity.IN_IDENTITY, *identity.IN_SCAN_OR_OUTPUTS]
    assert sorted([*counted, *identity.IRRELEVANT]) == sorted(options), "see recon/job/identity.py"
    assert sorted(OTHER_JOB) == sorted(counted) and sorted(SAME_JOB) == sorted(identity.IRRELEVANT)


def test_ids_stay_as_format_3_first_made_them(cluster, command, tmp_path):
    """If this fails, stored jobs would be orphaned. Mend the identity, and not these values."""
    counts = np.arange(24 * 6 * 16, dtype="u2").reshape(24, 6, 16) % 7
    with h5py.File(path := tmp_path / "pinned.h5", "w") as file:
        file["exchange/data"], file["exchange/theta"] = 900 + counts, 15.0 * np.arange(24)
        file["exchange/data_white"], file["exchange/data_dark"] = 1000 + counts[:3], counts[:3]
    given = command(path=str(path), out="/v.h5", iterations=7, tv_weight=(2,), slices=4)
    found = replace(given.spec.identity, files="")
    assert found.options == {"lamino_angle": 20, "slices": 4, "iterations": 7, "tv_weight": [2]}
    pinned = "8ec8428a83057b79" if given.opened.is_large else "c11cac30b8480333"
    assert identity.job_id(found, given.options) == pinned


def test_shifts_count_by_their_values_and_the_pixel_size_once_it_changes_the_filter(command):
    job = command(shifts_file="left.txt").store()
    assert command(shifts_file="copy.txt").find() == job != command().find()
    assert command(**PHASE).store() != command(**PHASE | {"pixel_size": 2.0}).find()


def test_an_initial_volume_counts_by_its_content(command):
    job = command(initial="ones.h5").store()
    assert command(initial="more ones.h5").find() == job != command().find()


def test_a_job_is_found_though_its_result_has_replaced_its_initial_volume(cluster, command):
    job, later = command(initial="ones.h5").store(), command(initial="zeros.h5")
    assert later.find() != job
    later.initial = replace(later.initial, run=list_jobs(cluster.registry)[job].run)
    assert later.find() != job  # a copy of the result is a new start
    later.initial = replace(later.initial, path=later.spec.volumes[0].path)
    assert later.find() == job


def with_a_new_field(kind):
    fields = [("prior", str | None, None)]
    return msgspec.defstruct(kind.__name__, fields, bases=(kind,), kw_only=True)


def test_new_fields_and_options_at_their_defaults_keep_the_id(command, monkeypatch):
    job = command().store()
    monkeypatch.setitem(make_job.__globals__, "Problem", with_a_new_field(Problem))
    monkeypatch.setattr(geometry, "Geometry", with_a_new_field(geometry.Geometry))
    monkeypatch.setitem(Command.__init__.__globals__, "Options", with_a_new_field(Options))
    monkeypatch.setitem(identity.IN_IDENTITY, "prior", None)
    later = command()
    assert later.spec.problem.prior is later.spec.problem.geometry.prior is None
    assert later.job == later.find() == job != command(prior="disc").find()


def test_a_job_is_found_by_a_release_that_reads_more_from_the_files(command, monkeypatch):
    job, digests = command().store(), identity.scan_digests
    monkeypatch.setattr(identity, "scan_digests", lambda scan: digests(scan) | {"motors": "1f"})
    assert command().find() == job


@pytest.mark.parametrize("option", OTHER_JOB)
def test_an_option_that_matters_makes_another_job(cluster, command, option):
    first, second = (command(**given) for given in OTHER_JOB[option])
    for read in (False, True):
        job = first.store(read)
        assert second.find() != job
        assert first.find() == job
        Ledger(cluster.registry, job).delete()


def test_the_other_options_and_a_copy_leave_the_job_alone(command, tmp_path):
    job = command().store()
    assert command(**SAME_JOB | {"cluster": None}).find() == job
    assert command(cluster=SAME_JOB["cluster"]).find() == job
    assert command(path=str(shutil.copy("scan.h5", tmp_path))).find() == job
    assert command(data_path="/exchange/data", end_proj=2 * TURN).find() == job


def test_corrected_exposures_of_darks_make_another_job(cluster, command, tmp_path):
    made = scan_with()
    made.darks[3:] += 300

    def with_darks_of(*seconds):
        times = np.r_[np.repeat(seconds, 3), np.ones(6 + len(made.frames))]
        path = write_keyed(tmp_path / "new.nx", made, instrument__detector__count_time=times)
        return command(path=str(path.replace(tmp_path / "s.nx")))

    first = with_darks_of(4, 1)
    job = first.store()
    assert first.find() == job != with_darks_of(1, 4).find()


def test_flats_that_were_dated_since_stop_the_resume(cluster, command, tmp_path):
    first = command()
    first.spec = first.asked.placed(first.spec, first.job)
    record = Ledger(cluster.registry, first.store()).read()
    with h5py.File(path := shutil.copy("scan.h5", tmp_path), "a") as file:
        file["exchange/theta_white"] = np.linspace(0, 700, len(file["exchange/data_white"]))
        file["exchange/theta"][TURN:] += 360
    volume = Mock(parameters=first.spec.volumes[0].parameters, pixel_size=None)
    for later, is_same in (command(), True), (command(path=path), False):
        with nullcontext() if is_same else pytest.raises(NearhitError, match="lie elsewhere"):
            later.asked.resuming(first.job, record)
        assert (
            is_volume_of(volume, later.opened, first.options, first.spec.identity, None) == is_same
        )


def test_a_finished_volume_whose_flats_were_never_dated_is_still_asked_for(cluster, command):
    first = command()
    first.spec = named(first.spec, first.job)
    (ledger := Ledger(cluster.registry, first.store())).set_status(None, "done")
    wanted = command().asked.resuming(first.job, ledger.read())
    assert not decisions.superseded(first.spec.volumes, wanted.volumes)


@pytest.mark.parametrize("cluster", ["small"], indirect=True)
@pytest.mark.parametrize("kind", ["data", "data_white"])
def test_rows_that_only_the_phase_filter_reads_count(cluster, command, tmp_path, kind):
    first = command(**(band := PHASE | {"start_row": 8, "end_row": 16}))
    new = NewJob(first.opened, ScanStamp(first.opened), first.options, Laps(0), None)
    first.spec = first.asked.placed(new.spec_for([]), first.job)
    record = Ledger(cluster.registry, first.store()).read()
    with h5py.File(path := shutil.copy("scan.h5", tmp_path), "a") as file:
        file["exchange"][kind][:, 7] //= 2
    volume = Mock(parameters=first.spec.volumes[0].parameters, pixel_size=first.opened.pixel_size)
    for later, is_same in (command(**band), True), (command(**band, path=path), False):
        found = is_volume_of(volume, later.opened, first.options, first.spec.identity, None)
        assert found == is_same
        with nullcontext() if is_same else pytest.raises(NearhitError, match="rows beside"):
            later.asked.resuming(first.job, record)


def test_a_resumed_run_keeps_its_survey_and_its_corrections(cluster, command):
    first = command()
    corrections = Corrections((LeftOut("projection", 3, "dark"),), (0.99,) * (2 * TURN - 1))
    first.scan = first.opened.with_corrections(corrections)
    first.job, first.spec = make_job(first.scan.source, first.scan, first.options)
    job, later = first.store(), command(pixel_size=3.0)
    assert later.find() == job and later.spec.survey != first.spec.survey
    resumed = later.asked.resuming(job, Ledger(cluster.registry, job).read())
    assert (resumed.survey, resumed.problem) == (first.spec.survey, first.spec.problem)
    assert (resumed.source.corrections, resumed.volumes[0].pixel_size) == (corrections, 3.0)


def test_a_settled_grid_outlasts_another_choice(command, monkeypatch):
    spec = command().spec
    solved = PreparedJob.of(spec, Settled(15.5, 0.0, (8, 0)))
    stored = msgspec.msgpack.decode(msgspec.msgpack.encode(solved.settled), type=Settled)
    monkeypatch.setattr("nearhit.recon.job.prepared._choose_geometry", None)
    assert PreparedJob.of(spec, stored) == solved


def test_a_rewritten_part_of_a_numbered_series_makes_another_job(command, tmp_path):
    with h5py.File("scan.h5") as file:
        data = file["exchange/data"][...]
    for block in range(2):
        with h5py.File(tmp_path / f"part{block}.h5", "w") as file:
            file["data"] = data[block * TURN :][:TURN]
    block, frame = (TURN, *data.shape[1:]), data.shape[1:]
    space = h5py.h5s.create_simple((0, *frame), (h5py.h5s.UNLIMITED, *frame))
    space.select_hyperslab((0, 0, 0), (h5py.h5s.UNLIMITED, 1, 1), (TURN, 1, 1), block)
    properties = h5py.h5p.create(h5py.h5p.DATASET_CREATE)
    properties.set_virtual(space, b"part%b.h5", b"data", h5py.h5s.create_simple(block))
    with h5py.File(shutil.copy("scan.h5", tmp_path), "a") as file:
        del file["exchange/data"]
        kind = h5py.h5t.py_create(data.dtype)
        h5py.h5d.create(file["exchange"].id, b"data", kind, space, dcpl=properties)
    first = command(path=str(tmp_path / "scan.h5"))
    job = first.store()
    assert first.find() == job
    data[1, 5, 5] += 1  # in a frame that the survey doesn't read
    with h5py.File(tmp_path / "new.h5", "w") as file:
        file["data"] = data[:TURN]
    first.opened.close()
    os.replace(tmp_path / "new.h5", tmp_path / "part0.h5")
    assert command(path=str(tmp_path / "scan.h5")).find() != job


def test_a_job_never_takes_its_own_result_for_its_start(command):
    first, later = command(initial="ones.h5"), command(initial="zeros.h5")
    stored = first.asked.placed(first.spec, first.job)
    assert later.asked.placed(stored, first.job).initial == first.initial


def test_a_sweep_keeps_a_dotted_name_whole_and_finds_a_job_that_split_it(cluster, command):
    first, later = (command(out="cell_3.2V", tv_weight=(0.5, 1.0)) for _ in range(2))
    assert [path.name for path in later.options.outputs] == ["cell_3.2V_tv0.5", "cell_3.2V_tv1.0"]
    split = (replace(v, path=v.path.replace(".2V", "") + ".2V") for v in first.spec.volumes)
    first.job, first.spec = "0" * 16, replace(first.spec, volumes=tuple(split))
    assert first.store() == later.find()


def test_a_region_that_was_approximated_in_silence_is_not_the_exact_one(command):
    asked = command(region="0:8,0:8")
    for coarse_voxel, is_same in (None, True), (4, False):
        volume = Mock(parameters={"job": asked.job, "coarse_voxel": coarse_voxel}, pixel_size=None)
        found = is_volume_of(volume, asked.opened, asked.options, asked.spec.identity, None)
        assert found == is_same
