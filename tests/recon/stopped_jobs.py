"""A long job, and stopping it after a save."""

import pytest

import nearhit
from tests.recon.jobs import TILT

OPTIONS = {"lamino_angle": TILT, "slices": 16, "iterations": 600, "no_cache": True, "nodes": 2}


@pytest.fixture
def solve(scan, tmp_path, gate):
    def solve(**more):
        return nearhit.reconstruct(scan, **OPTIONS | {"out": tmp_path / "v.h5"} | more)

    solve.gate = gate
    return solve


def stop_after(solve, iteration, **more):
    """Returns the iteration that was shown as saved."""

    def interrupt(progress):
        if (progress.saved_iteration or 0) >= iteration:
            raise KeyboardInterrupt(progress.saved_iteration)

    with solve.gate.shut(iteration + 200), pytest.raises(KeyboardInterrupt) as stopped:
        solve(progress=interrupt, save_every=10, **more)
    return stopped.value.args[0]
