"""What a batch calls each scan's outputs."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from nearhit import NearhitError
from nearhit.recon.batch.folder import OutputFolder


def names(base, *scans):
    found = OutputFolder(base / "out").claim_names([base / scan for scan in scans])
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
