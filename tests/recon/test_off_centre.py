"""An axis a little off the middle keeps the fast convolution, and a sharp rim."""

import numpy as np
import pytest

from nearhit.lamino.simulation import projector
from nearhit.lamino.solver.survey import Survey, choose_grid
from tests.recon.jobs import distance, read
from tests.recon.test_geometry import balls, solve, write


@pytest.mark.parametrize(("offset", "slow"), [(0.04, False), (-0.07, False), (0.1, True)])
def test_only_an_axis_far_off_the_middle_takes_the_slow_solve(offset, slow):
    wide, turn = Survey(1280, 0.01, 1, ("left", "right")), np.radians(np.arange(360))
    assert choose_grid(wide, turn, 25, 1024, 511.5 + 1024 * offset)[1] == slow


def test_the_rim_is_sharp_on_any_number_of_nodes(tmp_path):
    sample = balls(80, count=160)
    truth = projector.sample_rows(sample, 96, 20).swapaxes(0, 1)
    radius = np.hypot(*np.mgrid[-48:48, -48:48])
    rim, volumes = (radius > 35) & (radius < 47), []
    for number, (axis, nodes) in enumerate([(48, 1), (40.2, 1), (40.2, 3)]):
        scan = write(tmp_path / f"{number}.h5", sample, height=72, axis=axis)
        report = solve(scan, name=f"v{number}.h5", rotation_axis=axis, slices=20, nodes=nodes)
        volumes.append(read(report.volumes[0]))
    centred, off = (distance(volume[:, rim], truth[:, rim]) for volume in volumes[:2])
    assert off < 1.2 * centred
    assert distance(volumes[2], volumes[1]) < 1e-4
