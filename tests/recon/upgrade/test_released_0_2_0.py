"""A wide sample's job of 0.2.0 goes on from its save, and is doubted for that release's margin.

The archive holds two scans of wide samples, and the work folders that 0.2.0 left when it was
stopped in mid-solve. Never remake it with a later version.
"""

import glob
import shutil
from functools import partial
from pathlib import Path

import pytest

import nearhit
from tests.recon.killed_commands import at_start
from tests.recon.upgrade.archives import unpacked

ARCHIVE = Path(__file__).with_name("read-differently-by-0.2.0.tar.xz")
FOLDER = Path("/tmp/nearhit-reread")
OPTIONS = {"slices": 8, "rotation_axis": 16, "iterations": 600, "nodes": 2}
NO_ITERATIONS = """
import time
from nearhit.recon.worker.epoch import Epoch
Epoch._solve = lambda _: time.sleep(3600)
"""


def doubted(solve, **options):
    with pytest.raises(nearhit.DoubtfulVolume, match="wide sample's margin") as raised:
        solve(**options)
    return raised.value.report


@pytest.mark.parametrize(("case", "tilt"), [("level", 0), ("tilted", 45)])
def test_a_wide_sample_whose_margin_is_now_filled_differently_is_doubted(case, tilt):
    given = OPTIONS | {"lamino_angle": tilt, "no_checks": True, "no_cache": True}
    solve = partial(nearhit.reconstruct, FOLDER / f"{case}.h5", out=FOLDER / f"{case}-out.h5")
    with unpacked(ARCHIVE, FOLDER):
        assert doubted(solve, **given).resumed_from


@pytest.mark.parametrize("until", ["a save", "the load"])
def test_an_upgraded_job_resumes_without_its_registry(tmp_path, monkeypatch, until, gate):
    given = OPTIONS | {"lamino_angle": 0, "no_checks": True, "no_cache": True}
    solve = partial(nearhit.reconstruct, FOLDER / "level.h5", **given)
    out, work = FOLDER / "level-out.h5", FOLDER / "level-out.h5.work"

    def interrupt(progress):
        if (progress.saved_iteration or 0) >= 200:
            raise KeyboardInterrupt
        if until == "the load" and glob.glob(f"{work}/**/*.receipt", recursive=True):
            raise KeyboardInterrupt

    with unpacked(ARCHIVE, FOLDER):
        with gate.shut(400), monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            if until == "the load":
                at_start(tmp_path, patch, NO_ITERATIONS)
            solve(out=out, save_every=10, progress=interrupt)
        shutil.rmtree(work / "registry")
        assert doubted(solve, out=out).resumed_from
        assert not work.exists()


@pytest.mark.xfail(
    raises=nearhit.NearhitError, strict=True, reason="nothing on the disks says what it solved"
)
def test_a_job_that_no_later_version_has_run_resumes_without_its_registry():
    given = OPTIONS | {"lamino_angle": 0, "no_checks": True, "no_cache": True}
    with unpacked(ARCHIVE, FOLDER):
        shutil.rmtree(FOLDER / "level-out.h5.work/registry")
        report = nearhit.reconstruct(FOLDER / "level.h5", out=FOLDER / "level-out.h5", **given)
        assert report.resumed_from


@pytest.mark.parametrize("remedy", ["restore", "restart"])
def test_a_job_whose_registry_was_lost_first_stops_and_keeps_its_save(tmp_path, remedy):
    given = OPTIONS | {"lamino_angle": 0, "no_checks": True, "no_cache": True}
    solve = partial(nearhit.reconstruct, FOLDER / "level.h5", out=FOLDER / "level-out.h5", **given)
    work = FOLDER / "level-out.h5.work"
    with unpacked(ARCHIVE, FOLDER):
        shutil.move(work / "registry", tmp_path)
        for work_dir in None, work:
            with pytest.raises(nearhit.NearhitError, match=r"saved iteration \d+ .*--restart"):
                solve(work_dir=work_dir)
        if remedy == "restore":
            shutil.rmtree(work / "registry")
            shutil.move(tmp_path / "registry", work)
        report = doubted(solve) if remedy == "restore" else solve(restart=True)
        assert bool(report.resumed_from) == (remedy == "restore")
        assert not (work.exists() or [*FOLDER.glob(".level-out*")])
