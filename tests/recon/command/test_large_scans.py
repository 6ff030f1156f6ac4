"""The command takes no fingerprint of a large scan. Here every scan counts as large."""

import os
import shutil

import h5py
import numpy as np
import pytest

import nearhit
from nearhit import NearhitError
from nearhit.checks.screening import screen as screening
from nearhit.recon.batch.finished import earlier_outcome
from nearhit.recon.command import new_job
from nearhit.recon.job import read_frames
from nearhit.recon.job.options import Options
from nearhit.scans import frames, open_scan
from nearhit.scans import scan as scans
from nearhit.scans.source import ScanSource
from tests.recon.jobs import TILT, distance, read
from tests.scans.making import write_tiffs


@pytest.fixture(autouse=True)
def all_are_large(monkeypatch):
    monkeypatch.setattr(scans, "LARGE_SCAN", 0)
    monkeypatch.setattr(scans.Scan, "fingerprint", None)


def solve(scan, nodes=2, **options):
    options |= {"slices": 16, "iterations": 400, "save_every": 20, "no_cache": True}
    out = scan.with_name("v.h5")
    return nearhit.reconstruct(scan, lamino_angle=TILT, out=out, nodes=nodes, **options)


@pytest.fixture
def interrupted(scan, tmp_path, gate):
    def interrupt(progress):
        if progress.saved_iteration:
            raise KeyboardInterrupt

    path = shutil.copy(scan, tmp_path / "scan.h5")
    with gate.shut(200), pytest.raises(KeyboardInterrupt):
        solve(path, nodes=3, progress=interrupt)
    return path


def test_an_untouched_scan_resumes_without_being_read(interrupted, monkeypatch):
    monkeypatch.setattr(read_frames, "content", None)
    assert solve(interrupted).resumed_from


def test_a_rewrite_with_the_date_put_back_is_not_resumed(interrupted):
    was = os.stat(interrupted)

    def add(counts):
        with h5py.File(interrupted, "a") as file:
            file["exchange/data"][37, 11, 30] = int(file["exchange/data"][37, 11, 30]) + counts
        os.utime(interrupted, ns=(was.st_atime_ns, was.st_mtime_ns))

    add(1)
    with pytest.raises(NearhitError, match=r"other projections.*--restart"):
        solve(interrupted)
    add(-1)
    assert solve(interrupted).resumed_from


def test_a_batch_does_not_skip_a_finished_scan_after_such_a_rewrite(scan, tmp_path):
    path = shutil.copy(scan, tmp_path / "scan.h5")
    asked = {"lamino_angle": TILT, "out": str(tmp_path / "v.h5"), "slices": 16, "iterations": 2}
    nearhit.reconstruct(path, **asked)
    job, was = (ScanSource(str(path)), Options(**asked)), os.stat(path)
    assert earlier_outcome(*job).state == "skipped"
    os.chmod(path, 0o640)
    assert earlier_outcome(*job).state == "skipped"
    with h5py.File(path, "a") as file:
        file["exchange/data"][37, 11, 30] += 1
    os.utime(path, ns=(was.st_atime_ns, was.st_mtime_ns))
    with pytest.raises(NearhitError, match="has changed"):
        earlier_outcome(*job)


def test_a_resumed_job_keeps_its_corrections_without_screening_again(
    scan, tmp_path, monkeypatch, gate
):
    def interrupt(progress):
        if progress.saved_iteration:
            raise KeyboardInterrupt

    with h5py.File(path := shutil.copy(scan, tmp_path / "scan.h5"), "a") as file:
        file["exchange/data"][21] = file["exchange/data"][20]
        file["exchange/data"][40] = 0
    with gate.shut(200), pytest.raises(KeyboardInterrupt):
        solve(path, progress=interrupt)
    monkeypatch.setattr(new_job, "corrected", None)
    report = solve(path)
    assert report.resumed_from and [frame.index for frame in report.left_out] == [21, 40]


def test_exposures_that_are_corrected_in_a_linked_file_are_screened_again(scan, tmp_path, gate):
    def interrupt(progress):
        if progress.saved_iteration:
            raise KeyboardInterrupt

    with h5py.File(path := shutil.copy(scan, tmp_path / "scan.h5"), "a") as file:
        with h5py.File(tmp_path / "times.h5", "w") as linked:
            linked["frames"], linked["flats"] = 1.0, 1.1
        for name, target in ("exposure_time", "frames"), ("exposure_time_flat", "flats"):
            file[f"measurement/instrument/detector/{name}"] = h5py.ExternalLink("times.h5", target)
    with gate.shut(200), pytest.raises(KeyboardInterrupt):
        solve(path, progress=interrupt, no_checks=True)
    with h5py.File(tmp_path / "times.h5", "a") as linked:
        linked["flats"][()] = 1.0
    assert not solve(path, no_checks=True).resumed_from


@pytest.mark.parametrize("registry", ["kept", "lost"])
def test_a_copy_resumes_the_job(interrupted, tmp_path, registry):
    if registry == "lost":
        shutil.rmtree(tmp_path / "v.h5.work/registry")
    copy = shutil.copy(interrupted, tmp_path / "copy.h5")
    interrupted.unlink()
    assert solve(copy).resumed_from
    assert {path.name for path in tmp_path.iterdir()} == {"copy.h5", "v.h5"}


def test_a_touched_scan_resumes_though_its_band_follows_shifts(scan, tmp_path, gate):
    def interrupt(progress):
        if progress.saved_iteration:
            raise KeyboardInterrupt

    path = shutil.copy(scan, tmp_path / "scan.h5")
    np.savetxt(table := tmp_path / "shifts.txt", [(0, n % 5 - 2) for n in range(len(read(path)))])
    band = {"start_row": 8, "end_row": 30, "shifts_file": table, "no_checks": True}
    with gate.shut(30), pytest.raises(KeyboardInterrupt):
        solve(path, progress=interrupt, **band)
    path.touch()
    assert solve(path, **band).resumed_from


def test_one_changed_pixel_makes_another_job_and_keeps_the_first(interrupted, tmp_path):
    original = shutil.copy(interrupted, tmp_path / "original.h5")
    with h5py.File(interrupted, "a") as file:
        file["exchange/data"][37, 11, 30] += 1
    changed = solve(interrupted)
    assert not changed.resumed_from
    volume = read(tmp_path / "v.h5")
    assert solve(original, overwrite=True).resumed_from
    assert distance(read(tmp_path / "v.h5"), volume) < 1e-3


def test_a_change_before_the_nodes_read_is_refused(scan, tmp_path, monkeypatch):
    path = shutil.copy(scan, tmp_path / "scan.h5")

    def touch(*_):
        os.utime(path, (1, 1))
        return []

    monkeypatch.setattr("nearhit.recon.command.run.check_nodes", touch)
    with pytest.raises(NearhitError, match=r"scan\.h5 has changed"):
        solve(path)


@pytest.mark.parametrize("kind", ["plain", "virtual", "tiff", "big-endian tiff", "packed tiff"])
def test_screening_finds_a_lone_bad_frame_from_a_few_rows(tmp_path, monkeypatch, kind):
    data = np.random.default_rng(0).normal(0.7, 0.01, (100, 800, 16)).astype(np.float32)
    data[41] *= 0.001
    path = tmp_path / "plain.h5"
    with h5py.File(path, "w") as file:
        file["exchange/data"] = data
    if kind == "virtual":
        layout = h5py.VirtualLayout(data.shape, "f4")
        layout[:] = h5py.VirtualSource(str(path), "exchange/data", data.shape)
        with h5py.File(path := tmp_path / "virtual.h5", "w") as file:
            file.create_virtual_dataset("exchange/data", layout)
    elif kind != "plain":
        how = {"big-endian tiff": {"byteorder": ">"}, "packed tiff": {"compression": "zlib"}}
        path = write_tiffs(tmp_path / "frames", data, "p_{}.tif", **how.get(kind, {}))
    whole_frames, read_whole = [], frames.Frames.read

    def counted(self, start, stop):
        whole_frames.extend(range(start, stop))
        return read_whole(self, start, stop)

    monkeypatch.setattr(frames.Frames, "read", counted)
    monkeypatch.setattr(screening, "SMALL_SCAN", 0)
    source = ScanSource(str(path), angle_step=3.6, normalised="transmission", start_row=7)
    with open_scan(source) as scan:
        assert screening.screen(scan).source.corrections.dropped("projection") == [41]
        assert len(whole_frames) < len(data) + 15  # a job looks at every pixel, once
        whole_frames.clear()
        assert screening.screen(scan, fingerprint=False).source.corrections.dropped(
            "projection"
        ) == [41]
        np.testing.assert_array_equal(scan.projections.read_every(25, 3, 6), data[3:6, 7::25])
    assert len(whole_frames) < 10


def test_projections_that_arrive_after_they_were_left_out_make_another_job(scan, tmp_path, gate):
    def interrupt(progress):
        if progress.saved_iteration:
            raise KeyboardInterrupt

    with h5py.File(path := shutil.copy(scan, tmp_path / "scan.h5"), "a") as file:
        late, file["exchange/data"][41] = file["exchange/data"][41], 0
    with gate.shut(200), pytest.raises(KeyboardInterrupt):
        solve(path, progress=interrupt)
    with h5py.File(path, "a") as file:
        file["exchange/data"][41] = late
    report = solve(path)
    assert not (report.resumed_from or report.left_out)
