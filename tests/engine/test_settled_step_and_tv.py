"""The step follows from the geometry, and TV stays within what the solver can hold."""

import numpy as np
import pytest

import nearhit
from benchmarks.reuse.trials import Case, Trial
from nearhit.engine import step_size
from nearhit.errors import NearhitError
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.operators.lipschitz import is_doubtful
from nearhit.lamino.operators.planes import Planes
from nearhit.state.offload.pager import Pager
from tests.engine.team import on_team
from tests.recon.jobs import TILT, simulate

pytestmark = pytest.mark.usefixtures("one_blas_thread")


@pytest.mark.parametrize(("sectors", "views", "apart"), [(7, 20, 0.3), (2, 40, 1), (1, 30, 0.5)])
def test_the_norm_of_angles_in_sectors_is_measured_sign_or_no_sign(sectors, views, apart):
    degrees = np.arange(sectors)[:, None] * 360 / sectors + apart * np.arange(views)
    assert is_doubtful(make_geometry(np.radians(degrees.ravel()), 20, 64, 64, slices=16))


def test_a_false_sign_leaves_a_stable_step_alone():
    assert step_size.shortening(1, 1.28, doubtful=False) == 1
    assert step_size.shortening(1, 1.28, doubtful=True) < 1
    assert step_size.shortening(1, 2, doubtful=False) == 0.6


@pytest.mark.parametrize("way", ["shared", "offloaded"])
@pytest.mark.parametrize("tolerance", [None, 0.1], ids=["exact", "cached"])
def test_measuring_the_step_takes_no_volume_that_the_budget_lacks(way, tolerance, monkeypatch):
    trial = Trial(Case("chip", 24, iterations=15, nonnegative=False))
    monkeypatch.setattr(Planes, "lipschitz", 0.5 * trial.operator.planes.lipschitz)
    names, array = set(), Pager.array
    monkeypatch.setattr(
        Pager, "array", lambda s, name, *a, **k: names.add(name) or array(s, name, *a, **k)
    )
    assert on_team(trial, way, tolerance=tolerance).tally.shortening < 0.8
    names -= {"data", "kernels", "notes", "owed"}  # every solve has these
    assert names <= {"ahead0", "volume0", "dual0", "gradient", "remainders"}


def test_a_tv_weight_that_the_dual_cannot_hold_is_refused_with_one_that_it_can(tmp_path):
    simulate(tmp_path / "scan.h5", size=32, slices=8)
    job = {"lamino_angle": TILT, "slices": 8, "iterations": 2, "nodes": 1, "no_checks": True}
    job |= {"out": tmp_path / "volume.h5"}
    with pytest.raises(NearhitError, match="--tv-weight 10000 is too strong") as refusal:
        nearhit.reconstruct(tmp_path / "scan.h5", tv_weight=[1, 10_000], **job)
    most = int(str(refusal.value).split("at most ")[1].split(";")[0])
    assert most > 30
    assert nearhit.reconstruct(tmp_path / "scan.h5", tv_weight=most, **job).volumes


def test_a_long_solve_under_strong_tv_keeps_its_faint_features():
    trial = Trial(Case("tissue", 32, tv=150, iterations=2000))
    outcome = trial.in_recon()[0]
    assert outcome.on_course and outcome.contrast < 0.07, outcome
