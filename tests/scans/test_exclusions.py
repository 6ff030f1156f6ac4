"""Masks of bad pixels, dead blocks and lists of projections to skip."""

import os

import h5py
import msgspec
import numpy as np
import pytest
import tifffile
from typer.testing import CliRunner

import nearhit
from nearhit import NearhitError
from nearhit.cli.main import app
from nearhit.recon.job import config
from nearhit.recon.job.early_frames import Offer
from nearhit.recon.job.held_frames import HeldFrames
from nearhit.scans import open_scan
from nearhit.scans.corrections import Corrections, LeftOut
from nearhit.scans.source import ScanSource
from tests.recon.jobs import TILT, distance, read, simulate
from tests.scans import pixels
from tests.scans.making import write_exchange, write_tiffs
from tests.scans.screened import COUNT, DEGREES, TRUTH, prepared, scan_with, write_keyed

BAD = np.zeros(TRUTH.shape[1:], bool)
BAD[3, 5] = BAD[10:12, 20:23] = BAD[:, 33] = True


def spoilt():
    """Its bad pixels read anything, so that no rule on their values finds them."""
    made = scan_with()
    made.frames[:, BAD] = np.random.default_rng(0).integers(5000, 20_000, (COUNT, BAD.sum()))
    return made


def assert_mended(path, truth=TRUTH, **options):
    frames, _, corrections = prepared(path, **options)
    assert np.abs(frames - truth).max() < 0.1
    assert not corrections.left_out and f"the {BAD.sum()} pixels" in corrections.notes[-1]


def _in_hdf5(path, values):
    with h5py.File(path, "w") as file:
        file["picture"], file["detector/bad_pixel_mask"] = ~BAD, values


WRITERS = {"m.tif": tifffile.imwrite, "m.npy": np.save, "m.h5": _in_hdf5}


@pytest.mark.parametrize("name", WRITERS)
@pytest.mark.parametrize(
    "values",
    [BAD, 255 * BAD.astype("u1"), np.where(BAD, np.nan, 0)[None]],
    ids=["bool", "u1", "nan"],
)
def test_the_pixels_that_a_mask_marks_are_filled(tmp_path, name, values):
    WRITERS[name](tmp_path / name, values)
    assert_mended(write_exchange(tmp_path / "s.h5", spoilt()), mask=tmp_path / name)


def test_a_mask_counts_in_the_frames_as_they_are_stored(tmp_path):
    np.save(mask := tmp_path / "m.npy", BAD)
    path, truth = write_exchange(tmp_path / "s.h5", spoilt()), TRUTH[:, :1:-1, ::-1]
    assert_mended(path, truth, mask=mask, flip="both", start_row=2)


@pytest.mark.parametrize(("orientation", "flip"), [(4, "none"), (4, "left-right"), (6, "none")])
def test_a_mask_that_declares_another_orientation_is_refused(tmp_path, orientation, flip):
    mask, path = tmp_path / "m.tif", write_exchange(tmp_path / "s.h5", spoilt())
    tifffile.imwrite(mask, BAD, extratags=[(274, "H", 1, orientation, True)])
    with pytest.raises(NearhitError, match=f"Orientation {orientation}, unlike the projections"):
        prepared(path, mask=mask, flip=flip)
    if orientation == 4:
        assert_mended(path, TRUTH[:, ::-1], mask=mask, flip="up-down")


def test_a_mask_in_a_tiff_folder_is_no_projection(tmp_path):
    made = spoilt()
    for frames, name in (made.frames, "p"), (made.flats, "flat"), (made.darks, "dark"):
        write_tiffs(tmp_path, frames, name + "_{}.tif")
    tifffile.imwrite(tmp_path / "bad.tif", BAD)
    assert_mended(tmp_path, mask=tmp_path / "bad.tif", angle_step=4.0)


def test_a_detectors_own_masks_are_joined_and_their_tags_ignored(tmp_path):
    column = BAD.all(axis=0) & BAD
    masks = {
        "instrument__detector__pixel_mask": np.where(column, 1, 1 << 31).astype("u4"),
        "instrument__detector__pixel_mask_2": 256 * (BAD & ~column),
    }
    assert_mended(write_keyed(tmp_path / "s.nx", spoilt(), **masks))


def test_the_option_replaces_a_detectors_mask_and_dead_blocks_add_to_either(tmp_path):
    path = write_keyed(tmp_path / "s.nx", spoilt(), instrument__detector__pixel_mask=np.eye(5))
    with pytest.raises(NearhitError, match=r"pixel_mask is 5×5, but the frames are 24×48.*--mask"):
        prepared(path)
    np.save(tmp_path / "m.npy", BAD.all(axis=0) & BAD)
    assert_mended(path, mask=tmp_path / "m.npy", dead_blocks="5:6,3:4 20:23,10:12")


def test_a_parameter_file_can_switch_a_detectors_mask_off(tmp_path):
    path = write_keyed(tmp_path / "s.nx", scan_with(), instrument__detector__pixel_mask=np.eye(5))
    (tmp_path / "run.toml").write_text('mask = "none"\n')
    assert prepared(path, **config.read(tmp_path / "run.toml"))[2] is None


def test_a_pipe_is_refused_as_a_mask_rather_than_waited_for(tmp_path):
    os.mkfifo(tmp_path / "m.npy")
    with pytest.raises(NearhitError, match="is no TIFF, NumPy"):
        prepared(write_exchange(tmp_path / "s.h5", spoilt()), mask=tmp_path / "m.npy")


@pytest.mark.parametrize("holds", ["counts", "transmission", "attenuation"])
def test_whatever_a_large_masked_part_holds_changes_nothing(tmp_path, holds):
    rows, columns = np.ogrid[-1:1:24j, -1:1:48j]
    np.save(mask := tmp_path / "m.npy", outside := np.hypot(rows, columns) > 1)
    made, options, found = scan_with(), {"mask": mask}, []
    if holds != "counts":
        made.frames, options["normalised"] = pixels.corrected(made, holds), holds
    for noise in 0, 1:
        wild = np.random.default_rng(0).integers(0, 65_536, (COUNT, outside.sum()))
        made.frames[:, outside] = wild if noise else made.frames[:, outside]
        found.append(prepared(write_exchange(tmp_path / "s.h5", made), **options)[0])
    np.testing.assert_array_equal(*found)


def test_a_stored_job_that_knew_no_mask_reads_without_the_files(tmp_path):
    path = write_keyed(tmp_path / "s.nx", spoilt(), instrument__detector__pixel_mask=np.eye(5))
    with open_scan(ScanSource(str(path), corrections=Corrections(notes=("old",)))) as scan:
        assert scan.references().frame(scan.references().response).all()


def test_a_mask_settles_whether_dark_rows_are_a_foil(tmp_path):
    rows = np.broadcast_to(np.isin(np.arange(24), (10, 11))[:, None], BAD.shape)
    np.save(tmp_path / "m.npy", rows)
    path = write_exchange(tmp_path / "s.h5", scan_with(~rows * np.ones(TRUTH.shape)))
    assert np.abs(prepared(path, mask=tmp_path / "m.npy")[0] - TRUTH).max() < 0.1


@pytest.mark.parametrize(
    ("content", "words"),
    [
        (~BAD, "A mask is 0 for good pixels"),
        (BAD.T, "is 48×24"),
        (np.array([["a"]]), "not numbers"),
    ],
)
def test_a_wrong_mask_is_refused(tmp_path, content, words):
    np.save(tmp_path / "m.npy", content)
    with pytest.raises(NearhitError, match=words):
        prepared(write_exchange(tmp_path / "s.h5", spoilt()), mask=tmp_path / "m.npy")


@pytest.mark.parametrize("name", WRITERS)
def test_a_damaged_mask_is_refused(tmp_path, name):
    WRITERS[name](mask := tmp_path / name, BAD)
    mask.write_bytes(mask.read_bytes()[:-100])
    with pytest.raises(NearhitError, match=f"cannot read .*{name}"):
        prepared(write_exchange(tmp_path / "s.h5", spoilt()), mask=mask)


@pytest.mark.parametrize("skip", ["7,30-32", " 30:33, 7 7", [32, 31, 30, 7], np.r_[7, 30:33]])
def test_skipped_projections_are_left_out_with_their_angles(tmp_path, skip):
    made, kept = scan_with(), np.setdiff1d(np.arange(5, COUNT), [7, 30, 31, 32, 60])
    made.frames[[7, 30, 31, 32], :, :9] //= 2
    made.frames[60] = made.darks[0]
    path = write_exchange(tmp_path / "s.h5", made)
    frames, degrees, corrections = prepared(path, skip_proj=skip, start_proj=5)
    np.testing.assert_allclose(degrees, DEGREES[kept])
    assert np.abs(frames - TRUTH[kept]).max() < 0.1
    assert corrections.describe() == [
        "left out projections 7, 30 to 32: named by --skip-proj",
        "left out projection 60: no beam",
    ]


@pytest.mark.parametrize(
    ("options", "words"),
    [
        ({"skip_proj": "9-3"}, "rising ranges"),
        ({"skip_proj": "-1"}, "rising ranges"),
        ({"skip_proj": [1.5]}, "whole numbers"),
        ({"skip_proj": [True, False]}, "whole numbers"),
        ({"skip_proj": "3,90"}, "numbered from 0 to 89"),
        ({"skip_proj": "0-9", "end_proj": 10}, "leaves none"),
        ({"dead_blocks": "3:4"}, "columns and then rows"),
        ({"dead_blocks": "0:24,0:48"}, "give columns first"),
    ],
)
def test_a_wrong_list_is_refused(tmp_path, options, words):
    with pytest.raises(NearhitError, match=words):
        prepared(write_exchange(tmp_path / "s.h5", scan_with()), **options)


def test_frames_that_were_sent_early_are_numbered_past_the_skipped_ones():
    source, early = ScanSource("s.h5", skip_proj="3"), HeldFrames()
    early.offer = Offer(source, "stamp", (2, 7))
    early.add_early(2, np.array([2, 4, 5, 6]))
    corrections = Corrections(tuple(LeftOut("projection", number, "") for number in (3, 5)))
    job = msgspec.structs.replace(source, corrections=corrections)
    assert early.of(job, "stamp") == {0: 2, 1: 4, 2: 6}


def test_a_job_takes_a_mask_and_a_list_from_a_parameter_file(tmp_path):
    simulate(scan := tmp_path / "scan.h5", size=64)
    options = {"lamino_angle": TILT, "slices": 16, "iterations": 20, "nodes": 2}
    sound = read(nearhit.reconstruct(scan, out=tmp_path / "a.h5", **options).volumes[0])
    with h5py.File(scan, "a") as file:
        frames = file["exchange/data"][...]
        bad = np.random.default_rng(0).random(frames.shape[1:]) < 0.01
        frames[:, bad] //= 2
        frames[[9, 40]] = frames[[9, 40], :, ::-1]
        file["exchange/data"][...] = frames
    np.save(tmp_path / "m.npy", bad)
    (file := tmp_path / "run.toml").write_text('mask = "m.npy"\nskip-proj = [9, 40]\n')
    report = nearhit.reconstruct(scan, out=tmp_path / "b.h5", config=file, **options)
    assert [frame.index for frame in report.left_out] == [9, 40]
    assert distance(read(report.volumes[0]), sound) < 0.1


@pytest.mark.parametrize("view", [0, 7, COUNT - 1])
def test_a_skipped_view_needs_no_angle(tmp_path, view):
    made = scan_with()
    made.degrees = np.where(np.arange(COUNT) == view, np.nan, DEGREES)
    with pytest.raises(NearhitError, match=f"is nan; leave it out with --skip-proj {view},"):
        prepared(path := write_exchange(tmp_path / "s.h5", made))
    frames, degrees, _ = prepared(path, skip_proj=view)
    np.testing.assert_allclose(degrees, np.delete(DEGREES, view))
    assert np.abs(frames - np.delete(TRUTH, view, 0)).max() < 0.1


def test_repeated_lists_add_up(tmp_path):
    path = write_exchange(tmp_path / "s.h5", scan_with())
    lists = "--skip-proj 3 --skip-proj=9-10 --dead-blocks 0:2,0:2 --dead-blocks 4:7,0:2"
    shown = CliRunner().invoke(app, ["info", str(path), *lists.split()]).output
    assert "3, 9 to 10" in shown and "the 10 pixels" in shown, shown


@pytest.mark.parametrize("flag", ["--mask", "--air", "--flat-file-name"])
def test_a_second_value_that_would_replace_the_first_is_refused(flag):
    result = CliRunner().invoke(app, ["info", "s.h5", flag, "a", flag, "b"])
    assert result.exit_code == 2 and "takes one value" in result.output
