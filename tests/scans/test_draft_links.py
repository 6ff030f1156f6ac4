"""Drafts are written and deleted without harm to whatever a link leads to."""

import os
import shutil
import subprocess

import pytest
from msgspec.structs import replace

from nearhit import NearhitError, outputs
from nearhit.scans.volumes import staging, writing
from nearhit.scans.volumes.formats import slice_file
from tests.scans.making import begin, write_rows, write_volume
from tests.scans.small_volumes import FORMATS, ROWS, spec_at, value

as_root = pytest.mark.skipif(os.geteuid(), reason="only root can make another user's files")


@pytest.fixture(params=FORMATS)
def spec(request, tmp_path):
    (tmp_path / "out").mkdir()
    return spec_at(tmp_path / "out/v", request.param)


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


@pytest.mark.parametrize("solve", ["", "the same"])
def test_a_snapshot_of_hard_links_outlasts_a_resume_and_a_cancel(spec, tmp_path, solve):
    staging.prepare(spec, "run")
    staging.begin(old := staging.Draft(spec, "run", 1), spec, solve=solve)
    write_rows(old, 0, ROWS[:3])
    subprocess.check_call(["cp", "-al", tmp_path / "out", snapshot := tmp_path / "snapshot"])
    before = contents(snapshot)
    with pytest.raises(NearhitError, match="another name"):
        write_rows(old, 3, ROWS[3:])
    staging.begin(new := replace(old, epoch=2), spec, solve=solve)
    write_rows(new, 0, 2 * ROWS)
    subprocess.check_call(["cp", "-al", new.volume, tmp_path / "mine"])
    staging.abandon(spec, "run")
    assert contents(snapshot) == before and value(tmp_path / "mine") == 2
    assert not os.listdir(tmp_path / "out")


@pytest.mark.parametrize("level", ["stage", "run", "epoch", "volume", "file"])
def test_a_link_in_place_of_any_part_of_a_draft_is_not_followed(spec, tmp_path, level):
    write_rows(draft := begin(spec), 0, ROWS)
    file = draft.volume if spec.format == "h5" else slice_file(draft.volume, spec.format, 1)
    paths = *draft.folder.parents[1::-1], draft.folder, draft.volume, file
    place = paths[["stage", "run", "epoch", "volume", "file"].index(level)]
    (victim := tmp_path / "victim").mkdir()
    place.symlink_to(shutil.move(place, victim))
    before = contents(victim)
    with pytest.raises(NearhitError):
        write_rows(draft, 0, 2 * ROWS)
    staging.empty(spec, draft.run)
    staging.abandon(spec, draft.run)
    assert contents(victim) == before


def test_links_on_the_way_to_the_outputs_folder_are_the_users_own(spec, tmp_path):
    (tmp_path / "link").symlink_to("out")
    write_volume(replace(spec, path=str(tmp_path / "link/v")), ROWS)
    assert value(spec.path) == 1


def test_the_room_of_a_draft_that_a_hung_writer_has_open_is_freed(tmp_path):
    draft = begin(spec := spec_at(tmp_path / "v", "h5"))
    with draft.volume.open("r+b") as hung:
        staging.abandon(spec, draft.run)
        assert not os.fstat(hung.fileno()).st_blocks


@as_root
def test_another_users_folder_for_the_drafts_is_refused(spec):
    staging.prepare(spec, "run")
    os.chown(staging.folder_of(spec, "run").parent, 12345, 12345)
    for step in staging.check, lambda spec: staging.prepare(spec, "later"):
        with pytest.raises(NearhitError, match="another user"):
            step(spec)


@as_root
def test_no_output_goes_where_another_users_link_leads(spec, tmp_path):
    write_volume(replace(spec, path=str(mine := tmp_path / "mine")), ROWS)
    (empty := tmp_path / "empty").touch()
    for link, target in (spec.path, mine), (report := tmp_path / "out/run.json", empty):
        os.symlink(target, link)
        os.lchown(link, 12345, 12345)
    with pytest.raises(NearhitError, match="another user"):
        write_volume(replace(spec, overwrite=True), 2 * ROWS)
    with pytest.raises(NearhitError, match="another user"):
        outputs.write(report, b"{}", "report", "--report")
    assert value(mine) == 1 and not empty.read_bytes()


def test_a_report_is_not_written_into_an_empty_file_that_has_another_name(tmp_path):
    (mine := tmp_path / "mine").touch()
    os.link(mine, report := tmp_path / "run.json")
    outputs.write(report, b"{}", "report", "--report")
    assert (mine.read_bytes(), report.read_bytes()) == (b"", b"{}")


def test_a_link_in_the_place_of_a_whole_draft_is_not_published(tmp_path):
    write_rows(draft := begin(spec := spec_at(tmp_path / "v", "h5")), 0, ROWS)
    draft.volume.symlink_to(shutil.move(draft.volume, tmp_path / "elsewhere"))
    with pytest.raises(NearhitError, match="no longer this job's"):
        writing.finish(draft)
    assert not os.path.lexists(spec.path)
