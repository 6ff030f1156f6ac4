"""Which volume `--overwrite` replaces, and that of two publishers only one wins."""

import errno
import os
import shutil
from pathlib import Path

import h5py
import pytest
from msgspec.structs import replace

from nearhit import NearhitError, libc
from nearhit.scans.volumes import claims, staging, writing
from nearhit.scans.volumes.target import present_at
from tests.scans.making import begin, write_rows, write_volume
from tests.scans.small_volumes import FORMATS, ROWS, Killed, spec_at, value


@pytest.fixture(params=FORMATS)
def spec(request, tmp_path):
    return replace(spec_at(tmp_path / "v", request.param), parameters={"job": "a"})


@pytest.fixture(params=["local", "NFS", "no links"])
def file_system(request, monkeypatch):
    def refuse(*_, **__):
        raise OSError(errno.EPERM, "no links")

    if request.param != "local":
        monkeypatch.setattr(libc, "_rename", lambda *_: False)
    if request.param == "no links":
        monkeypatch.setattr(os, "link", refuse)
    return request.param


def overwriting(spec):
    return spec.in_place_of(present_at(spec.path))


def solved(spec, run, level):
    write_rows(draft := begin(spec, run=run), 0, level * ROWS)
    return draft


def before_the_last_rename(monkeypatch, action):
    move, actions = claims.move, [action]
    monkeypatch.setattr(claims, "move", lambda *its: (actions and actions.pop()(), move(*its)))


@pytest.mark.parametrize("later_run", ["b.1", "a.2", ""])
def test_overwrite_spares_a_later_volume_of_any_job(spec, later_run):
    writing.finish(solved(spec, "a.0", 1))
    old = solved(overwriting(spec), "a.1", 2)
    later = replace(spec, path=f"{spec.path}-later")
    staging.publish(solved(later, "a.9", 3))
    if spec.format == "h5":
        with h5py.File(later.path, "r+") as file:
            file["process"].attrs["run"] = later_run
    else:
        labels = Path(later.path, "parameters.json" if spec.format == "tiff" else ".zattrs")
        labels.write_text(labels.read_text().replace("a.9", later_run))
        shutil.rmtree(spec.path)
    os.replace(later.path, spec.path)
    with pytest.raises(NearhitError, match=r"another job has written.*is kept at"):
        writing.finish(old)
    assert value(spec.path) == 3
    writing.finish(replace(old, spec=overwriting(spec)))
    assert value(spec.path) == 2


def test_a_later_volume_that_is_open_for_writing_stays_and_is_still_known(tmp_path):
    draft = solved(overwriting(spec := spec_at(tmp_path / "v", "h5")), "a.1", 2)
    writing.finish(solved(spec, "b.1", 1))
    with h5py.File(spec.path, "r+"):
        assert staging.is_published(spec, "b.1")
        with pytest.raises(NearhitError, match="another job has written"):
            writing.finish(draft)
    assert value(spec.path) == 1


@pytest.mark.parametrize("is_taken", [False, True])
def test_a_publisher_whose_rename_is_late_loses_to_another(
    spec, file_system, monkeypatch, tmp_path, is_taken
):
    if is_taken:
        write_volume(spec, ROWS)
        spec = overwriting(spec)
    slow, quick = solved(spec, "a.1", 2), solved(replace(spec, parameters={}), "b.1", 3)
    before_the_last_rename(monkeypatch, lambda: writing.finish(quick))
    with pytest.raises(NearhitError, match="is kept at"):
        writing.finish(slow)
    assert (value(spec.path), value(slow.volume)) == (3, 2)
    assert [path.name for path in tmp_path.glob("v*")] == ["v"]


@pytest.mark.parametrize("file_system", ["local", "NFS"], indirect=True)
def test_a_file_that_another_program_writes_at_the_last_moment_stays(
    spec, file_system, monkeypatch
):
    before_the_last_rename(monkeypatch, lambda: Path(spec.path).write_text("notes"))
    with pytest.raises(NearhitError):
        writing.finish(solved(spec, "a.1", 2))
    assert Path(spec.path).read_text() == "notes"


def test_two_doubtful_volumes_that_come_at_once_are_both_kept(spec, file_system, monkeypatch):
    slow, quick = solved(spec, "a.1", 2), solved(replace(spec, parameters={}), "b.1", 3)
    before_the_last_rename(monkeypatch, lambda: writing.finish(quick, is_doubtful=True))
    assert writing.finish(slow, is_doubtful=True) == f"{spec.path}.doubtful-2"
    assert [value(f"{spec.path}.{mark}") for mark in ("doubtful", "doubtful-2")] == [3, 2]


def test_a_killed_publisher_holds_no_other_up_and_can_go_on(spec, monkeypatch):
    def kill():
        monkeypatch.setattr(claims, "_withdraw", lambda _: None)
        raise Killed

    first = solved(spec, "a.1", 2)
    with monkeypatch.context() as monkeypatch, pytest.raises(Killed):
        before_the_last_rename(monkeypatch, kill)
        writing.finish(first)
    assert not first.volume.exists()
    writing.finish(solved(spec, "a.2", 3))
    writing.finish(replace(first, spec=overwriting(spec)))
    assert value(spec.path) == 2


def test_a_doubtful_volume_replaces_only_its_own_jobs_that_was_there(spec):
    other = replace(spec, parameters={"job": "b"})
    writing.finish(solved(other, "b.1", 1), is_doubtful=True)
    early = solved(overwriting(spec), "a.1", 2)
    writing.finish(solved(overwriting(spec), "a.2", 3), is_doubtful=True)
    writing.finish(early, is_doubtful=True)
    writing.finish(solved(overwriting(spec), "a.3", 4), is_doubtful=True)
    assert [value(f"{spec.path}.doubtful{end}") for end in ("", "-2", "-3")] == [1, 4, 2]


@pytest.mark.parametrize("closed", ["folder", "volume"])
def test_a_user_who_could_not_rename_the_volume_is_told_before_the_solve(
    spec, monkeypatch, tmp_path, closed
):
    write_volume(spec, ROWS)
    shut = tmp_path if closed == "folder" else Path(spec.path)
    monkeypatch.setattr(os, "access", lambda path, _: path != shut)
    with pytest.raises(staging.WriteForbidden, match="this user may not"):
        staging.check(overwriting(spec))
