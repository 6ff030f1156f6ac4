"""A job goes on from an earlier release's data term only if this release would make the same.

The archive holds two scans of wide samples, and the work folders that 0.2.0 left when it was
stopped in mid-solve. Never remake it with a later version.
"""

import glob
import shutil
from functools import partial
from pathlib import Path

import pytest

import nearhit
from tests.recon.archives import unpacked
from tests.recon.jobs import distance, read
from tests.recon.killed_commands import at_start

ARCHIVE = Path(__file__).with_name("read-differently-by-0.2.0.tar.xz")
FOLDER = Path("/tmp/nearhit-reread")
OPTIONS = {"slices": 8, "rotation_axis": 16, "iterations": 600, "nodes": 2}
NO_ITERATIONS = """
import time
from nearhit.recon.worker.epoch import Epoch
Epoch._solve = lambda _: time.sleep(3600)
"""


@pytest.mark.parametrize(("case", "tilt", "stops"), [("level", 0, False), ("tilted", 45, True)])
def test_a_wide_sample_whose_margin_is_now_filled_differently_is_solved_again(
    case, tilt, stops, gate
):
    def solve(out, **more):
        given = OPTIONS | {"lamino_angle": tilt, "no_checks": True, "no_cache": True}
        return nearhit.reconstruct(FOLDER / f"{case}.h5", out=FOLDER / out, **given, **more)

    def interrupt(progress):
        if (progress.saved_iteration or 0) >= 200:
            raise KeyboardInterrupt

    with unpacked(ARCHIVE, FOLDER):
        if stops:  # the new saves must not carry the old data term over
            with gate.shut(400), pytest.raises(KeyboardInterrupt):
                solve(f"{case}-out.h5", save_every=10, progress=interrupt)
        run, fresh = solve(f"{case}-out.h5"), solve("fresh.h5")
        assert distance(read(run.volumes[0]), read(fresh.volumes[0])) < 1e-5
        assert run.resumed_from and any("done again" in notice for notice in run.notices)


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
        assert solve(out=out).resumed_from
        assert distance(read(out), read(solve(out=FOLDER / "fresh.h5").volumes[0])) < 1e-5
        assert not work.exists()


@pytest.mark.xfail(
    raises=nearhit.NearhitError, strict=True, reason="nothing on the disks says what it solved"
)
def test_so_does_one_that_no_later_version_has_run():
    given = OPTIONS | {"lamino_angle": 0, "no_checks": True, "no_cache": True}
    with unpacked(ARCHIVE, FOLDER):
        shutil.rmtree(FOLDER / "level-out.h5.work/registry")
        report = nearhit.reconstruct(FOLDER / "level.h5", out=FOLDER / "level-out.h5", **given)
        assert report.resumed_from


@pytest.mark.parametrize("remedy", ["restore", "restart"])
def test_one_that_loses_it_before_the_upgrade_stops_and_keeps_its_save(tmp_path, remedy):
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
        assert bool(solve(restart=remedy == "restart").resumed_from) == (remedy == "restore")
        assert not (work.exists() or [*FOLDER.glob(".level-out*")])
