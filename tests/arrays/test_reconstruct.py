"""`nearhit.reconstruct` on arrays."""

import tempfile

import h5py
import numpy as np
import pytest

import nearhit
from tests.recon.jobs import TILT, read, simulate


@pytest.fixture
def given(tmp_path, monkeypatch):
    """The arguments for the arrays of `scan.h5`. No copy of them may be left afterwards."""
    simulate(tmp_path / "scan.h5")
    names = {"scan": "data", "flats": "data_white", "darks": "data_dark", "angles": "theta"}
    with h5py.File(tmp_path / "scan.h5") as file:
        arrays = {name: file["exchange"][dataset][()] for name, dataset in names.items()}
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    yield arrays | {"lamino_angle": TILT, "out": tmp_path / "arrays.h5", "slices": 16}
    assert not list(tmp_path.glob("nearhit-arrays-*"))


def test_arrays_give_the_volume_of_their_file(given, tmp_path):
    options = {"iterations": 5, "no_cache": True}
    run = nearhit.reconstruct(**given | {"scan": np.asfortranarray(given["scan"])}, **options)
    options |= {"lamino_angle": TILT, "slices": 16}
    nearhit.reconstruct(tmp_path / "scan.h5", out=tmp_path / "file.h5", **options)
    np.testing.assert_array_equal(read(given["out"]), read(tmp_path / "file.h5"))
    assert run.scan == "the given arrays"


def test_the_same_arrays_resume_an_interrupted_job(given):
    def interrupt(progress):
        if progress.saved_iteration:
            raise KeyboardInterrupt

    options = {"iterations": 1500, "no_cache": True, "nodes": 2, "save_every": 5}
    with pytest.raises(KeyboardInterrupt):
        nearhit.reconstruct(**given, **options, progress=interrupt)
    assert max(nearhit.reconstruct(**given, **options | {"save_every": 1000}).resumed_from) >= 5


@pytest.mark.parametrize(
    ("wrong", "words"),
    [
        ({"scan": np.zeros((4, 5))}, r"frames as \[angle, row, col\], not of the shape \(4, 5\)"),
        ({"scan": np.zeros((3, 4, 5), str)}, "scan must hold real numbers"),
        ({"scan": np.ones((64, 38, 64), complex)}, "need --normalised complex"),
        ({"angles": [0, 1]}, "angles must have one value for each of the 64 frames"),
        ({"angles": None}, "needs angles, or angle_step"),
        ({"flats": None}, "needs flats, or normalised"),
        ({"darks": np.zeros((2, 3))}, "darks must be one or more frames of the shape"),
        ({"scan": "scan.h5"}, "`angles` goes with a scan that is an array"),
        ({"data_path": "/elsewhere"}, "leave out data_path"),
        ({"darks": None, "dark_path": "/elsewhere"}, "the given arrays"),
    ],
)
def test_a_wrong_argument_is_named(given, wrong, words):
    with pytest.raises(nearhit.NearhitError, match=words):
        nearhit.reconstruct(**given | wrong)


def test_frames_that_no_disk_holds_are_refused_at_once(given):
    huge = {"scan": np.broadcast_to(0.0, (64, 10**7, 10**7)), "flats": None, "darks": None}
    with pytest.raises(nearhit.NearhitError, match=r"no room .* TMPDIR"):
        nearhit.reconstruct(**given | huge, normalised="attenuation")


def test_a_launchers_task_is_refused_unless_it_works_alone(given, monkeypatch):
    monkeypatch.setenv("SLURM_PROCID", "1")
    monkeypatch.setenv("SLURM_STEP_NUM_TASKS", "2")
    monkeypatch.delenv("OMPI_MCA_ess", raising=False)
    with pytest.raises(nearhit.NearhitError, match=r"srun or mpirun .* NEARHIT_RANKS=none"):
        nearhit.reconstruct(**given, iterations=2)
    monkeypatch.setenv("NEARHIT_RANKS", "none")
    nearhit.reconstruct(**given, iterations=2)
    assert read(given["out"]).any()
