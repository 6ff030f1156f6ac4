"""The programs in the manual of 0.5.0 still run. The archive holds its pages and examples."""

import re
import shutil
import subprocess
import sys
from glob import glob
from pathlib import Path
from types import SimpleNamespace

import h5py
import numpy as np
import pytest

import nearhit
from nearhit.cluster.launch import local
from tests.examples.running import number, run
from tests.recon.jobs import command

SMALLER = {"(160, 256)": "(32, 48)", "slices=64": "slices=12", "arange(360)": "arange(0, 360, 6)"}
MPIRUN = ["mpirun", "-n", "2", sys.executable, "-m", "mpi4py"]


@pytest.fixture(scope="module")
def manual(tmp_path_factory):
    folder = tmp_path_factory.mktemp("manual")
    shutil.unpack_archive(Path(__file__).with_name("manual-of-0.5.0.tar.xz"), folder, filter="data")
    return folder


def programs(manual, page):
    text = (manual / "docs" / page).read_text()
    for large, small in SMALLER.items():
        text = text.replace(large, small)
    return re.findall(r"```python\n(.*?)```", text, re.S)


def test_its_wrapped_function_gives_exact_results_and_is_told_of_the_detail(manual, caplog):
    chunks, results = np.random.default_rng(0).random((3, 8, 8)), {}
    names = {"angles": [0, 1], "chunks": chunks, "results": results, "my_transform": np.fft.fft2}
    exec(programs(manual, "own-solver.md")[0], names)
    np.testing.assert_array_equal([*results.values()], np.fft.fft2(chunks))
    assert "need `detail=`" in caplog.text


@pytest.mark.parametrize("program", [1, 2])
def test_its_declarations_with_channels_give_a_working_operator(manual, program):
    pylops, x = pytest.importorskip("pylops"), np.arange(5.0)
    names = {"pylops": pylops, "A": pylops.Diagonal(x), "my_normal": lambda v: x * x * v}
    with nearhit.connect(None, job="j", geometry={}, tolerance=0.1, iterations=80) as cache:
        exec(programs(manual, "own-solver.md")[program], names := names | {"cache": cache})
        np.testing.assert_array_equal(getattr(names["normal"], "matvec", names["normal"])(x), x**3)


def test_its_split_operator_gives_exact_results(manual):
    (program,) = programs(manual, "mpi-solver.md")
    ahead = np.random.default_rng(0).random((3, 8, 8), np.float32)
    names = {"nearhit": nearhit, "MPI": SimpleNamespace(COMM_WORLD=None), "ahead": ahead}
    exec(program.replace("    ...", "    return 2 * image", 1), names := names | {"data_term": 0})
    np.testing.assert_array_equal(names["gradient"], 2 * ahead)


def test_its_projector_and_solver_on_arrays_give_volumes(manual):
    exec("".join(programs(manual, "arrays.md")[:2]), names := {})
    assert names["smoother"].shape == names["volume"].shape == (12, 48, 48)


@pytest.mark.parametrize("page", ["arrays.md", "first-reconstruction.md", "batches.md"])
def test_its_reconstructions_write_a_volume(manual, page, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    subprocess.run(command("simulate", "scan.h5", "--size", "48"), check=True)
    shutil.copytree(".", "scans", ignore=shutil.ignore_patterns("scans"))
    Path("run.toml").write_text("lamino-angle = 20\nslices = 12\n")
    datasets = {"counts": "data", "flats": "data_white", "darks": "data_dark", "degrees": "theta"}
    with h5py.File("scan.h5") as scan:
        names = {name: scan["exchange"][dataset][...] for name, dataset in datasets.items()}
    exec(programs(manual, page)[-1], names | {"nearhit": nearhit, "glob": glob})
    assert glob("volume.h5") + glob("notebook.h5") + glob("volumes/*.h5")


def test_its_trial_suggests_an_axis(tmp_path, monkeypatch):
    """The two lines of its page on finding the geometry."""
    monkeypatch.chdir(tmp_path)
    subprocess.run(command("simulate", "scan.h5", "--size", "48"), check=True)
    result = nearhit.find_geometry("scan.h5", "try", lamino_angle=20, out="rock.h5")
    suggestion, _, trials = result.suggestion, result.doubt, result.trials
    assert trials and suggestion == pytest.approx(24, abs=1)


@pytest.mark.parametrize("example", ["laminography_fista", "pyproximal_fista", "scipy_lsqr"])
def test_its_examples_end_at_the_exact_answer(manual, example):
    pytest.importorskip("pyproximal")
    assert number("drift #%", run(manual / f"examples/{example}.py", 32)) == 0


@pytest.mark.skipif(not shutil.which("mpirun"), reason="mpirun is not installed")
def test_its_mpi_examples_end_at_the_exact_answer(manual, tmp_path):
    pytest.importorskip("mpi4py")
    assert number("drift #%", run(manual / "examples/mpi_split.py", 16, launcher=MPIRUN)) == 0
    with local.private(tmp_path, 2):
        said = run(manual / "examples/mpi_ranks.py", tmp_path, 16, launcher=MPIRUN)
    assert number("drift #%", said) == 0
