"""Every option and range that may be approximated is covered here by the volume of a real job.

Each job is judged at all plain spots, by what its errors would do to a feature of 0.03% there.
"""

import math
import os
from typing import Any, NamedTuple

import numpy as np
import pytest
from msgspec.structs import replace

import nearhit
from benchmarks.reuse.samples import Case, simulator_of
from benchmarks.reuse.worst_spots import risks_in
from nearhit.cache.remote.fetch import SOCKETS_ONLY_VARIABLE
from nearhit.engine import payoff
from nearhit.engine.coverage import ANY_VALUE, HALF_FLOATS, ROUNDING, first_outside, values_of
from nearhit.engine.form import Form
from nearhit.engine.problem import Problem
from nearhit.lamino.geometry import Geometry, make_geometry
from nearhit.lamino.simulation.scan_file import write_scan
from nearhit.lamino.solver.shades import Shades
from nearhit.lamino.solver.survey import Survey
from nearhit.recon.job.options import Options
from nearhit.recon.queue import capacity
from nearhit.scans.volumes.drift import CONTRAST_LIMIT
from tests.recon.jobs import read

pytestmark = pytest.mark.usefixtures("one_blas_thread")


@pytest.fixture(autouse=True)
def as_for_users(monkeypatch):
    monkeypatch.delenv(payoff.ALWAYS_CACHE_VARIABLE)


class Job(NamedTuple):
    case: Case
    reaches: dict[str, Any]
    """Its values that no other job need have. Measured ones may be a fifth off."""
    options: dict[str, Any] = {}  # noqa: RUF012


def scan(phantom, size=128, **fields):
    return Case(phantom, size, **{"slices": 32, "angles": 96, "dose": 1e5} | fields)


PINS = {"markers": 4, "marker_radius": 0.006}
ROUNDED = {
    "fitted levels": Job(scan("pins", tilt=12, bright=400, dose=1e4, **PINS), {"range": 28}),
    "steep": Job(
        scan("beads", tilt=45, bright=17, contrast=0, slices=24),
        {"tilt": 45, "range_if_steep": 12},
    ),
    "nearly level, wide": Job(
        scan("matrix", 64, tilt=5, width=1.5, arc=180),
        {"tilt": 5, "wide": True, "outline": 96},
        {"sample_width": 96, "beam": "steady"},
    ),
    "noisy": Job(scan("chip", dose=3000), {"noise_times_range": 0.2}),
    "fewest views, noise and no floor": Job(
        scan("matrix", dose=5e3, angles=40),
        {"tv_strength_without_floor": 0.02},
        {"allow_negative": True},
    ),
    "weak TV, no floor": Job(
        scan("well", contrast=0.05, blur=1),
        {"tv_weights": 0.3, "nonnegative": False},
        {"tv_weight": 0.3, "allow_negative": True},
    ),
    "grains in air": Job(scan("grains", dose=3e4), {"hidden": 0.002, "filled": 0.015}),
    "offset": Job(scan("tissue", 64, axis=0.28, width=1.2), {"offset_scan": True}),
    "part of a turn": Job(scan("matrix", 96, axis=0.35, width=0.6, arc=180), {"far_side": True}),
    "short, rolled, off the middle": Job(
        scan("matrix", 96),
        {"iterations": 2, "roll": math.radians(0.2), "z_offset": -17},
        {"iterations": 2, "rotation_axis_roll": 0.2, "lamino_start_row": 4, "lamino_end_row": 32},
    ),
    "long": Job(scan("beads", 64, bright=8, contrast=0), {"iterations": 200}, {"iterations": 200}),
    "settling, strict": Job(
        scan("cells", 96),
        {"settles": True, "tolerance": 0},
        {"iterations": "auto", "tolerance": 0},
    ),
    "warm": Job(scan("matrix", 96), {}, {"initial": True, "iterations": 20}),
    "weighed and aligned": Job(scan("chip", 96), {}, {"ray_weights": "counts", "align": True}),
}
IN_HALF_FLOATS = {
    "pins": Job(
        scan("pins", tilt=10, slices=40, bright=100, angles=64, **PINS),
        {"tilt": 10, "range": 12, "views_per_column": 0.5},
    ),
    "steep": Job(
        scan("beads", tilt=35, slices=40, bright=10, contrast=0),
        {"tilt": 35, "iterations": 60},
        {"iterations": 60},
    ),
    "wide": Job(scan("chip", 96, slices=40, width=2), {"wide": True}, {"beam": "steady"}),
    "long": Job(scan("matrix", 64, slices=40), {"iterations": 120}, {"iterations": 120}),
}


def risk(job, form, folder, monkeypatch):
    """The job's options choose its kind of solve, but for the size that it needs to pay."""
    case, chosen = job.case, []

    def choose(problem, survey, *others):
        chosen.append(values_of(problem, survey))
        return payoff.choose_form(problem, survey, *others)

    def solve(name, **options):
        given = {"lamino_angle": case.tilt, "slices": case.slices, "no_checks": True}
        given |= {"rotation_axis": simulator.axis, "out": folder / name, "nodes": 1}
        return nearhit.reconstruct(folder / "scan.h5", **given | options)

    write_scan(simulator := simulator_of(case), folder / "scan.h5")
    options = dict(job.options)
    if "lamino_start_row" in options:
        options["slices"] = None
    if "initial" in options:
        options["initial"] = solve("first.h5", iterations=10, no_cache=True).volumes[0]
    exact = read(solve("exact.h5", no_cache=True, **options).volumes[0])
    monkeypatch.setattr(capacity, "choose_form", choose)
    if form is Form.LEDGERS:
        monkeypatch.setenv(SOCKETS_ONLY_VARIABLE, "1")
        options |= {"nodes": 2, "cache": "on", "save_every": 30}
    else:
        monkeypatch.setattr(payoff, "_LEAST_WIDTH", 0)
        code = "from nearhit.engine import payoff\npayoff._LEAST_WIDTH = 0\n"
        (folder / "sitecustomize.py").write_text(code)
        monkeypatch.setenv("PYTHONPATH", str(folder), prepend=os.pathsep)
    run = solve("cached.h5", **options)
    for name, value in job.reaches.items():
        assert np.max(chosen[-1][name]) == pytest.approx(value, rel=0.2)
    volume = read(run.volumes[0])
    assert run.lookups and not np.array_equal(volume, exact)
    truth = simulator.truth_rows(n=exact.shape[1]).swapaxes(0, 1) + 1e-12  # air is plain too
    known = truth if truth.shape == exact.shape else np.ones_like(exact)
    return risks_in(volume, exact, known).max()


@pytest.mark.parametrize("name", ROUNDED)
def test_rounding_between_machines_keeps_faint_features(name, tmp_path, monkeypatch):
    assert 0 < risk(ROUNDED[name], Form.LEDGERS, tmp_path, monkeypatch) < CONTRAST_LIMIT


@pytest.mark.parametrize("name", IN_HALF_FLOATS)
def test_half_floats_keep_faint_features(name, tmp_path, monkeypatch):
    assert 0 < risk(IN_HALF_FLOATS[name], Form.INCREMENTS, tmp_path, monkeypatch) < CONTRAST_LIMIT


def usual(tilt=20, **changes):
    angles = np.arange(300) * np.pi / 150
    geometry = make_geometry(angles, tilt, 200, 320, None, 64, 0.5)
    own = {name: changes.pop(name) for name in changes.keys() & Geometry.__struct_fields__}
    return replace(Problem(replace(geometry, **own), (1.0,), 80, True, 0.1, True), **changes)


EVEN = Survey(None, 0.01, 1.0, shades=Shades(0.2, 1.0, mean=0.3))


@pytest.mark.parametrize(("spans", "jobs"), [(ROUNDING, ROUNDED), (HALF_FLOATS, IN_HALF_FLOATS)])
def test_no_span_reaches_further_from_the_usual_job_than_a_tested_one(spans, jobs):
    at_home = values_of(usual(), EVEN)
    for name, (least, most, _) in spans.items():
        if (spans is HALF_FLOATS and ROUNDING[name] == spans[name]) or name == "lightest_part":
            continue
        reached = [
            np.max(at_home[name]),
            *(j.reaches[name] for j in jobs.values() if name in j.reaches),
        ]
        assert most <= 1.02 * max(reached) or name in ("views_per_column", "filled"), name
        is_least_harmless = name.startswith(("range", "tv_strength", "noise")) or least in (0, 1)
        assert least >= 0.95 * min(reached) or is_least_harmless, name


def test_every_field_of_a_problem_is_either_limited_or_covered_at_any_value():
    fields = {*Problem.__struct_fields__, *Geometry.__struct_fields__} - {"geometry"}
    assert ROUNDING.keys() == HALF_FLOATS.keys() and not ANY_VALUE & ROUNDING.keys()
    assert fields <= ANY_VALUE | ROUNDING.keys() == values_of(usual(), EVEN).keys()
    sizes = {
        "angles",
        "height",
        "width",
        "axis",
        "n",
        "nz",
        "padded_height",
        "padded_width",
        "period",
    }
    tested = {name for job in ROUNDED.values() for name in job.reaches}
    assert tested | sizes | {"cache_must_pay"} >= ANY_VALUE


def test_a_value_on_neither_side_is_not_covered():
    assert not first_outside(ROUNDING, values_of(usual(), EVEN))
    assert first_outside(ROUNDING, values_of(usual(), EVEN) | {"new_option": 0})


def test_every_option_of_recon_is_known_to_the_rule_or_leaves_the_iterations_alone():
    seen_in_the_problem = """
        lamino_angle reconstruction_type rotation_axis rotation_axis_roll slices thickness
        sample_width lamino_start_row lamino_end_row region approximate_region iterations
        tv_weight weighting allow_negative detector_blur cache no_cache tolerance
    """
    elsewhere = """
        out no_checks save_format dtype compress out_on_nodes overwrite device nodes cluster
        priority memory cache_memory save_every copies work_dir interface report restart
    """
    tested = {name for job in ROUNDED.values() for name in job.options}
    assert {*Options.__struct_fields__} <= {*(seen_in_the_problem + elsewhere).split(), *tested}


@pytest.mark.parametrize("must_pay", [False, True], ids=["on", "auto"])
@pytest.mark.parametrize(
    ("problem", "shades"),
    [
        ({"blur": 0.5}, {}),
        ({"weighting": 1.0}, {}),
        ({"weighting": 0.25}, {}),
        ({"tv_weights": (0.2, 1.0)}, {}),
        ({"tv_weights": (1.0, 1.5)}, {}),
        ({"tilt": -50}, {}),
        ({"tilt": 4}, {}),
        ({"nonnegative": False, "noise": 0.03}, {}),
        ({"iterations": 201}, {}),
        ({"angles": tuple(np.arange(40) * np.pi / 20)}, {}),
        ({"angles": tuple(np.arange(200) * np.pi / 300)}, {}),
        ({}, {"sharpest": 6.0}),
        ({}, {"hidden": 0.001}),
        ({"noise": 0.02}, {"faintest": 0.08}),
        ({}, {"hidden": 1e-6, "mean": 0.02}),
        ({}, {"hidden": 1e-9, "mean": 0.0}),
        ({}, {"faintest": 0.0, "densest": 0.0}),
    ],
    ids=str,
)
def test_all_else_is_solved_exactly(problem, shades, must_pay):
    problem = dict(problem)
    survey = replace(EVEN, noise=problem.pop("noise", 0.01), shades=replace(EVEN.shades, **shades))
    for fastest in Form.INCREMENTS, Form.LEDGERS:
        assert payoff.choose_form(usual(), EVEN, fastest) is fastest
        asked = usual(cache_must_pay=must_pay, **problem)
        assert payoff.choose_form(asked, survey, fastest) is Form.EXACT


@pytest.mark.parametrize(
    "changes",
    [
        {"tv_weights": (0.5,)},
        {"iterations": 40},
        {"tilt": 7},
        {"nonnegative": False},
        {"width": 700},
    ],
    ids=str,
)
def test_a_job_that_moves_to_one_machine_gets_no_half_floats_beyond_their_spans(changes):
    assert payoff.choose_form(usual(**changes), EVEN, Form.LEDGERS) is Form.LEDGERS
    assert payoff.choose_form(usual(**changes), EVEN, Form.INCREMENTS) is Form.EXACT


def test_a_region_is_exact_and_so_is_a_gpu_on_one_machine():
    assert payoff.choose_form(usual(), EVEN, Form.LEDGERS, is_region=True) is Form.EXACT
    assert payoff.choose_form(usual(), EVEN, Form.INCREMENTS, "cuda") is Form.EXACT
    assert payoff.choose_form(usual(), EVEN, Form.LEDGERS, "cuda") is Form.LEDGERS
