"""Whatever `--out` is, and whenever a run is killed, no finished volume is lost."""

import os
import subprocess
from pathlib import Path

import pytest
from msgspec.structs import replace

from nearhit import NearhitError, libc
from nearhit.scans.volumes import staging, writing
from tests.scans.making import begin, write_rows, write_volume
from tests.scans.small_volumes import FORMATS, ROWS, Killed, spec_at, value


@pytest.mark.parametrize("kind", ["tiff", "zarr"])
@pytest.mark.parametrize("can_exchange", [True, False])
@pytest.mark.parametrize("renames", [1, 2, 3, 4, 9])
def test_a_kill_after_any_rename_leaves_a_volume_that_cancelling_spares(
    tmp_path, monkeypatch, kind, can_exchange, renames
):
    spec = spec_at(tmp_path / "v", kind, overwrite=True)
    write_volume(spec, ROWS)
    write_rows(draft := begin(spec), 0, 2 * ROWS)
    rename, done = Path.rename, []

    def rename_until_killed(path, name):
        done.append(rename(path, name))
        if len(done) == renames:
            raise Killed
        return done[-1]

    with monkeypatch.context() as patch:
        patch.setattr(Path, "rename", rename_until_killed)
        if not can_exchange:
            patch.setattr(libc, "exchange", lambda *_: False, raising=False)
        try:
            writing.finish(draft)
            assert os.listdir(tmp_path) == ["v"] and value(spec.path) == 2
        except Killed:
            pass
    staging.abandon(spec, draft.run)
    found = {path.name: value(path) for path in tmp_path.iterdir()}
    assert found and ("v" in found or not can_exchange)


@pytest.mark.parametrize("kind", FORMATS)
def test_another_clusters_run_leaves_a_draft_alone(tmp_path, kind):
    spec = spec_at(tmp_path / "v", kind)
    write_rows(first := begin(spec, run="first"), 0, ROWS)
    begin(spec, run="second")
    staging.abandon(spec, "second")
    writing.finish(first)
    assert value(spec.path) == 1 and os.listdir(tmp_path) == ["v"]


@pytest.mark.parametrize("kind", FORMATS)
def test_a_link_stays_and_the_volume_goes_where_it_leads(tmp_path, kind):
    (disk := tmp_path / "large disk").mkdir()
    if kind != "h5":
        (disk / "v").mkdir()
    (link := tmp_path / "link").symlink_to(disk / "v")
    write_volume(spec := spec_at(link, kind), ROWS)
    with pytest.raises(NearhitError, match="already exists"):
        staging.check(spec)
    write_volume(replace(spec, overwrite=True), 2 * ROWS)
    assert link.is_symlink() and value(disk / "v") == 2 and os.listdir(disk) == ["v"]


@pytest.mark.parametrize(("old", "new"), [(a, b) for a in FORMATS for b in FORMATS if a != b])
def test_a_volume_never_replaces_one_of_another_format(tmp_path, old, new):
    write_volume(spec_at(tmp_path / "v", old), ROWS)
    with pytest.raises(NearhitError, match="choose another --out"):
        write_volume(spec_at(tmp_path / "v", new, overwrite=True), 2 * ROWS)
    assert value(tmp_path / "v") == 1


def test_a_mount_point_is_refused_before_the_solve(tmp_path):
    for name in ("disk", "mounted here"):
        (tmp_path / name).mkdir()
    if subprocess.call(["mount", "--bind", tmp_path / "disk", out := tmp_path / "mounted here"]):
        pytest.skip("this user can't mount")
    try:
        with pytest.raises(NearhitError, match="is a mount point"):
            staging.check(spec_at(out, "tiff"))
        staging.check(spec_at(out / "v", "tiff"))
    finally:
        subprocess.check_call(["umount", out])
