"""What a batch calls each scan's outputs."""

import json
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from nearhit import NearhitError
from nearhit.recon.batch.folder import OutputFolder


def names(base, *scans, **more):
    found = OutputFolder(base / "out", **more).claim_names([base / scan for scan in scans])
    return [found[base / scan] for scan in scans]


@pytest.mark.parametrize(
    "scans, expected",
    [
        ("a/1.h5 b/2.5mm.nx", "1 2.5mm"),
        ("a/scan.h5 b/SCAN.h5", "a_scan b_SCAN"),
        ("a/raw/s.h5 b/raw/s.h5", "a_raw_s b_raw_s"),
        ("a/s.h5 a/s.nx", "s-1 s-2"),
        ("s.h5 s_tv2.h5 s_tv0.5.h5 s.doubtful.h5", "s s_tv2 s_tv0.5_ s.doubtful_"),
    ],
)
def test_folders_tell_scans_of_one_name_apart(tmp_path, scans, expected):
    assert names(tmp_path, *scans.split()) == expected.split()


def test_a_folder_of_tiffs_has_no_suffix(tmp_path):
    (tmp_path / "at_1.5mm").mkdir()
    assert names(tmp_path, "at_1.5mm") == ["at_1.5mm"]


def test_a_scan_keeps_its_name_as_the_batch_grows_and_moves(tmp_path):
    assert names(tmp_path / "1", "a/s.h5") == ["s"]
    assert names(tmp_path / "1", "b/s.h5") == ["b_s"]
    (tmp_path / "1").rename(tmp_path / "2")
    assert names(tmp_path / "2", "c/s.h5", "b/s.h5", "a/s.h5") == ["c_s", "b_s", "s"]


def test_batches_that_share_a_folder_never_share_a_name(tmp_path):
    with ThreadPoolExecutor(8) as pool:
        assert len(set(pool.map(lambda n: names(tmp_path, f"{n}/s.h5")[0], range(8)))) == 8


def test_damaged_names_are_not_guessed(tmp_path):
    names(tmp_path, "a/s.h5")
    (tmp_path / "out/.nearhit-batch/names.json").write_text("{")
    with pytest.raises(NearhitError, match="is damaged"):
        names(tmp_path, "b/s.h5")


def put(path, content):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(content)
    return path


def as_in_0_4_0(out):
    owners = json.loads((path := out / ".nearhit-batch/names.json").read_text())
    path.write_text(json.dumps({name: each | {"sample": ""} for name, each in owners.items()}))


@pytest.mark.parametrize("moved", [".", "out"])
@pytest.mark.parametrize("file", ["", "frames/1.tif"])
def test_after_a_move_only_the_same_scan_has_its_name(tmp_path, moved, file):
    old, new = tmp_path / "current", tmp_path / "monday"
    put(old / "raw/s" / file, "Monday's")
    assert names(old, "raw/s") == ["s"]
    os.renames(old / moved, new / moved)
    owner, other = (new, old) if moved == "." else (old, new)
    put(other / "raw/s" / file, "Tuesday's")
    assert names(new, other / "raw/s") == ["raw_s"]
    assert names(new, other / "raw/s", owner / "raw/s") == ["raw_s", "s"]


def test_a_name_of_0_4_0_follows_its_scan_but_goes_to_no_other(tmp_path):
    old, new = tmp_path / "current", tmp_path / "monday"
    assert names(old, put(old / "raw/s.h5", "1"), put(old / "raw/t.h5", "2")) == ["s", "t"]
    as_in_0_4_0(old / "out")
    old.rename(new)
    assert names(new, put(old / "raw/s.h5", "3"), "raw/t.h5") == ["raw_s", "t"]


def test_a_scan_that_was_moved_keeps_its_name_and_a_copy_gets_its_own(tmp_path):
    assert names(tmp_path, put(tmp_path / "raw/s.h5", "1"), put(tmp_path / "raw/t.h5", "2")) == [
        "s",
        "t",
    ]
    assert names(tmp_path, put(tmp_path / "copy/t.h5", "2")) == ["copy_t"]
    (tmp_path / "raw").rename(tmp_path / "archive")
    put(tmp_path / "archive/t.h5", "3")
    put(tmp_path / "again/s.h5", "1")
    scans = "archive/s.h5", "archive/t.h5", "again/s.h5"
    assert names(tmp_path, *scans, was_made_from=lambda *_: True) == ["s", "archive_t", "again_s"]


def test_so_does_a_scan_whose_old_folder_is_now_a_link(tmp_path):
    assert names(tmp_path, put(tmp_path / "raw/s.h5", "1")) == ["s"]
    (tmp_path / "raw").rename(tmp_path / "archive")
    (tmp_path / "raw").symlink_to("archive")
    assert names(tmp_path, "archive/s.h5", was_made_from=lambda *_: True) == ["s"]


def test_a_like_file_that_links_to_other_frames_gets_no_archived_scans_name(tmp_path):
    assert names(tmp_path, put(tmp_path / "monday/s.h5", "links")) == ["s"]
    (tmp_path / "monday").rename(tmp_path / "tuesday")
    assert names(tmp_path, "tuesday/s.h5", was_made_from=lambda *_: False) == ["tuesday_s"]
