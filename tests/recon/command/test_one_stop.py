"""All of a scan's questions come in one stop, alike in the command, in Python and in a batch."""

import subprocess

import h5py
import numpy as np
import pytest

import nearhit
from tests.recon.arcs import write
from tests.recon.jobs import command

GIVEN = {"lamino_angle": 25, "iterations": 2, "nodes": 1}


@pytest.fixture
def scan(tmp_path):
    """A half turn, whose file declares that the stage tips meanwhile."""
    with h5py.File(path := write(tmp_path, 180), "a") as file:
        file[field := "sample/transformations/chi"] = np.linspace(0, 5, 100)
        file[field].attrs.update(transformation_type="rotation", vector=[1, 0, 0], units="degree")
    return path


def first_options(questions):
    return [next(iter(question.answers[0].options)) for question in questions]


def test_the_files_the_axis_and_the_thickness_are_asked_about_together(scan):
    out = scan.with_name("v.h5")
    with pytest.raises(nearhit.OpenQuestions) as stop:
        nearhit.reconstruct(scan, out=out, **GIVEN)
    assert first_options(stop.value.questions) == ["start_proj", "rotation_axis", "slices"]

    line = command("recon", scan, "--out", out, "--lamino-angle", 25, "--nodes", 1)
    typed = subprocess.run(line, capture_output=True, text=True)
    assert typed.returncode == 1 and f"error: {stop.value}" in typed.stderr

    (outcome,) = nearhit.reconstruct_batch([scan], out_dir=scan.with_name("all"), **GIVEN)
    assert (outcome.state, outcome.questions) == ("failed", stop.value.questions)


def test_the_nodes_questions_reach_the_caller_as_values_that_answer_them(tmp_path):
    scan, given = write(tmp_path, 180, roll=3), GIVEN | {"slices": 16, "out": tmp_path / "v.h5"}
    with pytest.raises(nearhit.OpenQuestions) as stop:
        nearhit.reconstruct(scan, **given)
    assert first_options(stop.value.questions) == ["rotation_axis", "rotation_axis_roll"]
    for question in stop.value.questions:
        given |= question.answers[0].options
    used = nearhit.reconstruct(scan, **given).parameters
    assert used["rotation_axis_roll"] == given["rotation_axis_roll"] > 2
