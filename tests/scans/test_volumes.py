import errno
import json
import multiprocessing
import os
import shutil
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from itertools import count, pairwise

import h5py
import numpy as np
import pytest
import tensorstore
import zarr
from msgspec.structs import replace
from PIL import Image

from nearhit.errors import NearhitError
from nearhit.scans.volumes import staging, writing
from nearhit.scans.volumes.formats import slice_file
from nearhit.scans.volumes.writing import VolumeSpec
from tests.scans.making import begin, write_rows, write_volume

VOLUME = np.random.default_rng(0).normal(size=(35, 22, 22)).astype("f4")
ROWS = VOLUME.transpose(1, 0, 2)
PARAMETERS = {"lamino_angle": 20.0, "scan": "µ <chip>.h5"}


@pytest.fixture(params=["h5", "tiff", "zarr"])
def spec(request, tmp_path):
    path = str(tmp_path / f"out.{request.param}")
    return VolumeSpec(path, request.param, VOLUME.shape, 0.65, PARAMETERS)


def write(spec, rows=ROWS):
    write_volume(spec, rows)


def read_independently(spec):
    """Voxels, pixel size and parameters, through libraries that had no part in the writing."""
    if spec.format == "h5":
        with h5py.File(spec.path) as file:
            data, parameters = file["exchange/data"], json.loads(file["process/parameters"][()])
            return data[()], data.attrs["element_size_um"][0], parameters
    if spec.format == "tiff":
        slices = []
        for name in sorted(name for name in os.listdir(spec.path) if name.endswith(".tiff")):
            with Image.open(f"{spec.path}/{name}") as image:
                slices.append(np.array(image))
                size, description = 1 / float(image.tag_v2[282]), image.tag_v2[270]
        assert "unit=micron" in description
        with open(f"{spec.path}/parameters.json") as file:
            return np.array(slices), size, json.load(file)["parameters"]
    group = zarr.open_group(spec.path, mode="r")
    [image] = group.attrs["multiscales"]
    assert [(axis["name"], axis["unit"]) for axis in image["axes"]] == [
        (name, "micrometer") for name in "zyx"
    ]
    [level] = image["datasets"]
    store = {"driver": "zarr", "kvstore": f"file://{spec.path}/{level['path']}"}
    voxels = tensorstore.open(store).result().read().result()
    np.testing.assert_array_equal(voxels, group[level["path"]][:])
    size = level["coordinateTransformations"][0]["scale"][0]
    return voxels, size, group.attrs["nearhit"]["parameters"]


@pytest.fixture(scope="module")
def processes():
    with ProcessPoolExecutor(3, multiprocessing.get_context("spawn")) as pool:
        yield pool


def test_processes_write_any_rows_at_once(spec, tmp_path, processes):
    staging.check(spec)
    draft = begin(spec)
    ranges = list(pairwise([0, 1, 4, 11, 12, 19, 22]))[::-1]
    for task in [processes.submit(write_rows, draft, a, ROWS[a:b]) for a, b in ranges]:
        task.result()
    assert not os.path.exists(spec.path)
    writing.finish(draft)
    writing.finish(draft)
    voxels, size, parameters = read_independently(spec)
    np.testing.assert_array_equal(voxels, VOLUME, strict=True)
    assert (size, parameters) == (pytest.approx(0.65), PARAMETERS)
    assert os.listdir(tmp_path) == [os.path.basename(spec.path)]
    with writing.open_volume(spec.path) as volume:
        assert (volume.shape, volume.pixel_size, volume.parameters) == (
            VOLUME.shape,
            0.65,
            PARAMETERS,
        )
        np.testing.assert_array_equal(volume.read(), VOLUME)
        np.testing.assert_array_equal(volume[3:9:2, 5:12:3, 4:], VOLUME[3:9:2, 5:12:3, 4:])


def test_beginning_again_keeps_the_rows_and_a_partial_volume_is_never_published(spec):
    draft = begin(spec)
    write_rows(draft, 0, ROWS[:9])
    with pytest.raises(NearhitError, match=r"13 rows .* never written, from y = 9"):
        writing.finish(draft)
    assert not os.path.exists(spec.path)
    assert not staging.is_prepared(replace(spec, parameters={"lamino_angle": 21.0}), "run")
    draft = begin(spec)
    write_rows(draft, 9, ROWS[9:])
    writing.finish(draft)
    np.testing.assert_array_equal(read_independently(spec)[0], VOLUME)


def test_a_published_volume_never_passes_for_one_of_another_length(spec):
    write_rows(first := begin(spec), 0, ROWS)
    writing.finish(first)
    draft = staging.Draft(spec, "run", 2)
    assert not staging.begin(draft, spec)
    with pytest.raises(NearhitError, match="To get that of 121, move it away"):
        staging.begin(draft, replace(spec, parameters=spec.parameters | {"iterations": 121}))


def test_a_volume_is_replaced_only_when_asked_and_only_by_a_whole_one(spec):
    write(spec)
    with pytest.raises(NearhitError, match="already exists; pass --overwrite"):
        staging.check(spec)
    thinner = replace(spec, shape=(4, 22, 22), overwrite=True)
    draft = begin(thinner)
    write_rows(draft, 0, ROWS[:5, :4])
    staging.abandon(thinner)
    np.testing.assert_array_equal(read_independently(spec)[0], VOLUME)
    write(thinner, 2 * ROWS[:, :4])
    np.testing.assert_array_equal(read_independently(spec)[0], 2 * VOLUME[:4])


def test_a_volume_that_appears_during_the_run_is_kept_and_so_is_the_new_one(spec):
    draft = begin(spec)
    write_rows(draft, 0, 2 * ROWS)
    write(replace(spec, parameters={}))
    with pytest.raises(NearhitError, match=r"already exists.*new volume is kept"):
        writing.finish(draft)
    np.testing.assert_array_equal(read_independently(spec)[0], VOLUME)
    writing.finish(replace(draft, spec=replace(spec, overwrite=True)))
    np.testing.assert_array_equal(read_independently(spec)[0], 2 * VOLUME)


def test_overwrite_spares_other_folders_and_the_inputs(spec, tmp_path):
    spec = replace(spec, overwrite=True)
    write(spec)
    with pytest.raises(NearhitError, match="would replace the input"):
        staging.check(spec, [f"{tmp_path}/../{tmp_path.name}/out.{spec.format}"])
    with pytest.raises(NearhitError, match="holds something other than"):
        staging.check(replace(spec, path=str(tmp_path)))
    if spec.format != "h5":
        (tmp_path / spec.path / "recon_notes.txt").write_text("mine")
        with pytest.raises(NearhitError, match="holds something other than"):
            staging.check(spec)


def test_what_would_stop_the_writing_is_found_before_solving(spec, tmp_path):
    (tmp_path / "file").touch()
    os.mkfifo(tmp_path / "pipe")
    too_deep = shutil.disk_usage(tmp_path).total // (4 * 2048**2) + 1
    for change, message in [
        ({"path": f"{tmp_path}/missing/out"}, "missing does not exist"),
        ({"path": f"{tmp_path}/file/out"}, "file does not exist"),
        ({"path": f"{tmp_path}/{'n' * 300}"}, "too long"),
        ({"path": f"{tmp_path}/pipe", "overwrite": True}, "not a plain file"),
        ({"shape": (too_deep, 2048, 2048)}, "GB free"),
    ]:
        with pytest.raises(NearhitError, match=message):
            staging.check(replace(spec, **change))
    assert sorted(os.listdir(tmp_path)) == ["file", "pipe"]


def failing(code):
    def fail(*_, **__):
        raise OSError(code, os.strerror(code))

    return fail


def test_a_folder_that_cannot_be_written_is_found_before_solving(spec, monkeypatch):
    monkeypatch.setattr(os, "open", failing(errno.EROFS))
    with pytest.raises(NearhitError, match="Read-only file system"):
        staging.check(spec)


@pytest.mark.parametrize("call", ["pwrite", "fdatasync"])
def test_a_disk_that_fills_is_reported_and_the_rows_can_be_written_later(spec, monkeypatch, call):
    draft = begin(spec)
    with monkeypatch.context() as patch:
        patch.setattr(os, call, failing(errno.ENOSPC))
        with pytest.raises(NearhitError, match="No space left"):
            write_rows(draft, 0, ROWS)
    with pytest.raises(NearhitError, match="never written"):
        writing.finish(draft)
    write(spec)
    np.testing.assert_array_equal(read_independently(spec)[0], VOLUME)


def test_a_full_disk_is_named_without_the_details_that_hdf5_adds(spec):
    told = "Unable to create file (time = Wed\n, errno = 28, buf = 0x55cc0200ea08)"
    plain = pytest.raises(NearhitError, match=r": No space left on device$")
    with plain, staging.explained(spec):
        raise OSError(errno.ENOSPC, told)


def test_rows_past_two_to_the_31_voxels(tmp_path, monkeypatch):
    monkeypatch.setattr("nearhit.libc.allocate", lambda *_: None)
    spec = VolumeSpec(str(tmp_path / "huge.h5"), "h5", (9, 16384, 16384))
    draft = begin(spec)
    row = np.arange(9 * 16384, dtype="f4").reshape(1, 9, 16384)
    write_rows(draft, 16383, row)
    [staged] = tmp_path.glob(".*/*/*/volume")
    with h5py.File(staged) as file:
        np.testing.assert_array_equal(file["exchange/data"][:, -1], row[0])
    staging.abandon(spec)


def test_format_follows_the_name():
    names = ["a.h5", "a.ome.zarr/", "a.TIFF", "a"]
    assert [writing.format_for(name) for name in names] == ["h5", "zarr", "tiff", "h5"]
    assert writing.format_for("a", "tiff") == "tiff"
    with pytest.raises(NearhitError, match="doesn't fit"):
        writing.format_for("a.h5", "zarr")


@pytest.mark.parametrize("call", ["mkdir", "pwrite", "fdatasync", "rename"])
@pytest.mark.parametrize("earlier", [False, True])
@pytest.mark.parametrize("solve", ["", "the same"])
def test_an_epoch_that_wakes_cannot_touch_the_volume(
    spec, tmp_path, monkeypatch, call, earlier, solve
):
    """It hangs before each of its calls in turn, and the next epoch finishes meanwhile."""
    spec, real = replace(spec, shape=(2, 22, 22), overwrite=True), getattr(os, call)
    monkeypatch.setattr(staging, "in_threads", lambda task, items: list(map(task, items)))
    monkeypatch.setattr(writing, "in_threads", lambda task, items: list(map(task, items)))

    def run_epoch(epoch):
        draft = staging.Draft(spec, run, epoch)
        if staging.begin(draft, spec, solve=solve) and not draft.committed():
            write_rows(draft, 0, (2 if solve else epoch) * ROWS[:, :2])
        writing.finish(draft)

    def hang(*arguments, **named):
        if next(calls) == hangs_at:
            run_epoch(2)
            handed_over.append(read_independently(spec)[0])
        return real(*arguments, **named)

    for hangs_at in count():
        if earlier:
            write(spec, ROWS[:, :2])
        staging.prepare(spec, run := f"run{hangs_at}")
        calls, handed_over = count(), []
        with monkeypatch.context() as patch, suppress(NearhitError):
            patch.setattr(os, call, hang)
            run_epoch(1)
        if not handed_over:
            break
        np.testing.assert_array_equal(handed_over[0], 2 * VOLUME[:2])
        np.testing.assert_array_equal(read_independently(spec)[0], handed_over[0])
        assert os.listdir(tmp_path) == [os.path.basename(spec.path)]
        os.remove(spec.path) if spec.format == "h5" else shutil.rmtree(spec.path)
    assert hangs_at


@pytest.mark.parametrize("solve, kept", [("first", [(0, 7)]), ("second", []), ("", [])])
def test_a_later_epoch_keeps_the_committed_rows_only_of_the_same_solve(spec, solve, kept):
    staging.prepare(spec, "run")
    staging.begin(old := staging.Draft(spec, "run", 1), spec, solve=solve and "first")
    write_rows(old, 0, ROWS[:7])
    staging.begin(new := replace(old, epoch=2), spec, solve=solve)
    assert new.committed() == kept
    with pytest.raises(NearhitError):
        write_rows(old, 7, 0 * ROWS[7:])
    write_rows(new, 7 * len(kept), ROWS[7 * len(kept) :])
    writing.finish(new)
    np.testing.assert_array_equal(read_independently(spec)[0], VOLUME)


@pytest.mark.parametrize("harm", [os.remove, lambda file: os.truncate(file, 100)])
def test_it_keeps_none_of_a_draft_that_has_lost_a_file_or_its_end(spec, harm):
    staging.prepare(spec, "run")
    staging.begin(old := staging.Draft(spec, "run", 1), spec, solve="first")
    write_rows(old, 0, ROWS[:7])
    harm(old.volume if spec.format == "h5" else slice_file(old.volume, spec.format, 1))
    staging.begin(new := replace(old, epoch=2), spec, solve="first")
    assert not new.committed()
    write_rows(new, 0, ROWS)
    writing.finish(new)
    np.testing.assert_array_equal(read_independently(spec)[0], VOLUME)


def test_only_the_latest_epoch_publishes_and_only_once(spec):
    write_rows(old := begin(spec), 0, ROWS)
    new = begin(spec, epoch=2)
    with pytest.raises(NearhitError):
        writing.finish(old)
    with pytest.raises(NearhitError, match="a later epoch"):
        staging.begin(old, spec)
    write_rows(new, 0, 2 * ROWS)
    staging.publish(new)
    assert not staging.begin(replace(new, epoch=3), spec)
    np.testing.assert_array_equal(read_independently(spec)[0], 2 * VOLUME)


@pytest.mark.parametrize("refused", [False, True])
def test_whole_pages_go_past_the_page_cache_where_they_can(spec, monkeypatch, refused):
    volume, real, direct = np.random.default_rng(2).random((3, 384, 128), "f4"), os.open, []

    def opening(path, flags, *more, **named):
        if flags & os.O_DIRECT:
            direct.append(path)
            if refused:
                failing(errno.EINVAL)()
        return real(path, flags, *more, **named)

    monkeypatch.setattr(writing, "_DIRECT_FROM", 0)
    monkeypatch.setattr(os, "open", opening)
    draft = begin(spec := replace(spec, shape=volume.shape))
    for start, stop in pairwise([0, 128, 131, 384]):
        write_rows(draft, start, volume[:, start:stop].swapaxes(0, 1))
    writing.finish(draft)
    assert 0 < len(direct) <= (1 if refused else 3)
    with writing.open_volume(spec.path) as written:
        np.testing.assert_array_equal(written.read(), volume)
