"""An examination that ends only once the job has iterated on its guess and waits for it."""

import os
import signal
import threading
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

from nearhit import NearhitError
from nearhit.cluster.launch import local
from nearhit.cluster.options import Programs
from nearhit.recon.start.guess import Known
from nearhit.recon.worker import examination, main, settling
from tests.recon.jobs import distance, read
from tests.recon.test_geometry import balls, solve, write


def worker_with_a_late_verdict():
    awaited, check, settle = threading.Event(), examination.Examination.check, settling.settle

    def checking(self, wait_for):
        if wait_for == Known.EVERYTHING:
            with suppress(FileNotFoundError):
                Path(self.spec.source.path).with_name(f"kill-{self._mesh.rank}").unlink()
                os.kill(os.getpid(), signal.SIGKILL)
            awaited.set()
        check(self, wait_for)

    examination.Examination.check = checking
    settling.settle = lambda *arguments: awaited.wait() and settle(*arguments)
    main.main()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    programs = Programs(worker=f"{__name__}:worker_with_a_late_verdict")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=":")
        with local.private(tmp_path_factory.mktemp("cluster"), 2, programs=programs) as cluster:
            yield cluster.spec


@pytest.mark.parametrize("axis", [48.0, 50.3])
def test_iterations_on_a_guess_count_only_if_it_was_right(cluster, tmp_path, axis):
    scan = write(tmp_path / "scan.h5", balls(), axis=axis)
    late = solve(scan, slices=24, cluster=cluster)
    prompt = solve(scan, name="prompt.h5", slices=24, memory="1G")
    assert distance(read(late.volumes[0]), read(prompt.volumes[0])) < 1e-5
    assert late.misfit == pytest.approx(prompt.misfit, rel=1e-4)
    assert late.change == pytest.approx(prompt.change, rel=1e-3)
    assert len(late.saved) >= 2


@pytest.mark.parametrize("rank", [0, 1])
@pytest.mark.parametrize("axis", [48.0, 50.3])
def test_a_worker_may_die_while_the_job_runs_on_a_guess(cluster, tmp_path, axis, rank):
    scan, order = write(tmp_path / "scan.h5", balls(), axis=axis), tmp_path / f"kill-{rank}"
    order.touch()
    late = solve(scan, slices=24, cluster=cluster)
    prompt = solve(scan, name="prompt.h5", slices=24, memory="1G")
    assert not order.exists()
    assert distance(read(late.volumes[0]), read(prompt.volumes[0])) < 1e-5
    assert late.change == pytest.approx(prompt.change, rel=1e-3)


@pytest.mark.parametrize("iterations", [1, 80])
def test_a_late_stop_leaves_no_volume_and_no_save(cluster, tmp_path, iterations):
    scan, seen = write(tmp_path / "scan.h5", balls()), []
    with pytest.raises(NearhitError, match="--rotation-axis"):
        options = {"iterations": iterations, "cluster": cluster, "progress": seen.append}
        solve(scan, rotation_axis=44, slices=24, **options)
    assert list(tmp_path.iterdir()) == [scan]
    assert {progress.saved_iteration for progress in seen} == {None}


def test_a_geometry_that_is_given_and_unchecked_is_not_examined(tmp_path):
    scan = write(tmp_path / "scan.h5", balls())
    given = {"slices": 24, "rotation_axis": 48.0, "rotation_axis_roll": 0.0, "iterations": 6}
    checked = solve(scan, **given)
    programs = Programs(worker=f"{__name__}:worker_that_cannot_examine")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=":")
        with local.private(tmp_path / "cluster", 2, programs=programs) as cluster:
            unchecked = solve(scan, name="u.h5", no_checks=True, cluster=cluster.spec, **given)
    assert np.array_equal(read(unchecked.volumes[0]), read(checked.volumes[0]))


def worker_that_cannot_examine():
    del settling.settle
    main.main()
