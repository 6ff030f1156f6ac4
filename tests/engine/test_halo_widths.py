"""The bits that whole solves give their boundary rows."""

import numpy as np
import pytest

from benchmarks.reuse.trials import Case, Trial
from nearhit.team.mesh import Mesh
from tests.engine.team import on_team

pytestmark = pytest.mark.usefixtures("one_blas_thread")


@pytest.mark.parametrize("phantom", ["chip", "tissue"])
def test_boundary_rows_take_few_bits_and_leave_no_seam(phantom, monkeypatch):
    trial, post, widths = Trial(Case(phantom, 64)), Mesh.post, []

    def noting(mesh, peer, tag, *parts):
        if tag[0] == "halo":
            widths.append(8 * parts[0].nbytes / trial.data_term[0].size)
        return post(mesh, peer, tag, *parts)

    exact = on_team(trial, "stacked", 1, tolerance=None).volumes[0]
    monkeypatch.setattr(Mesh, "post", noting)
    errors = np.square(on_team(trial, "streamed", 4).volumes[0] - exact).mean((1, 2))
    cuts = len(errors) * np.arange(1, 4) // 4
    beside, further = errors[np.r_[cuts - 1, cuts]], errors[np.r_[cuts - 4, cuts + 3]]
    assert np.sqrt(beside.mean() / further.mean()) < 1.2
    assert np.mean(widths) < 20
