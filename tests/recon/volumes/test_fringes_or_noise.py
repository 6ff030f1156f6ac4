"""Fringes and noise both need negative values. Only fringes are a reason to doubt or to stop."""

import h5py
import numpy as np
import pytest

import nearhit
from nearhit.lamino.simulation import projector
from nearhit.lamino.simulation.phantoms import volume_phantom
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.simulation.scan_file import write_scan
from tests.recon.fringes import DENSITY, plate, spots

FRINGES = {"attenuation": 0.3, "propagation_distance": 50.0, "dose": 3e4}
NOISE = {"phantom": "tissue", "attenuation": 0.001, "dose": 25}
PLATE = FRINGES | {"phantom": "particles", "sample_width": 3, "attenuation": 0.8}


def undeclared(file):
    del file["measurement/instrument/detector/distance"]


def said_to_be_in_contact(file):
    return {"propagation_distance": 0}


def declared(file):
    values = {"detector/distance": (50, "mm"), "monochromator/energy": (25, "keV")}
    for name, (value, units) in values.items():
        file.create_dataset(f"measurement/instrument/{name}", data=value).attrs["units"] = units


def one_flat(file):
    file["exchange/data_white"] = file.pop("exchange/data_white")[:1]


def normalised(file):
    flat, dark = (file.pop(f"exchange/data_{kind}")[()].mean(axis=0) for kind in ("white", "dark"))
    file["exchange/data"] = ((file.pop("exchange/data")[()] - dark) / (flat - dark)).astype("f4")
    return {"normalised": "transmission"}


@pytest.fixture
def solve(tmp_path):
    def solve(sample=None, edit=lambda file: None, **fields):
        simulation = Simulation(size=64, **fields)
        write_scan(Simulator(simulation, sample), scan := tmp_path / "scan.h5")
        with h5py.File(scan, "r+") as file:
            options = edit(file) or {}
        given = {"lamino_angle": simulation.tilt, "rotation_axis": 32, "out": tmp_path / "v.h5"}
        given |= {"pixel_size": simulation.pixel_size, "sample_width": "unknown"} | options
        given.setdefault("beam", "steady")
        try:
            return nearhit.reconstruct(scan, **given, slices=simulation.height or 16, nodes=1)
        except nearhit.DoubtfulVolume as doubted:
            return doubted.report

    return solve


@pytest.mark.parametrize("phantom", ["chip", "particles", "tissue"])
def test_fringes_are_doubted_where_the_volume_fits_only_their_dark_half(solve, phantom):
    [why] = solve(edit=said_to_be_in_contact, phantom=phantom, tilt=0.0, **FRINGES).doubts.values()
    assert "but not the bright" in why and "paganin" in why


def test_fringes_in_a_wide_plate_of_unknown_distance_are_asked_about(solve):
    with pytest.raises(nearhit.OpenQuestions) as stop:
        solve(edit=undeclared, **PLATE)
    [question] = stop.value.questions
    contact, retrieval, edges = (answer.options for answer in question.answers)
    values = {"RATIO": 100, "MM": 50, "KEV": 25, "MICRONS": 1.6}
    for answer in contact, edges, {name: values.get(v, v) for name, v in retrieval.items()}:
        assert not solve(edit=answering(answer), **PLATE).doubts


def answering(options):
    return lambda file: undeclared(file) or options | {"overwrite": True}


@pytest.mark.parametrize("phantom", ["chip", "particles", "board"])
def test_a_scan_in_contact_is_not_asked_for_its_distance(solve, phantom):
    assert not solve(**PLATE | {"propagation_distance": 0.0, "phantom": phantom}).doubts


@pytest.mark.parametrize(
    "fields",
    [
        {},
        {"edit": one_flat},
        {"detector_blur": 0.7, "propagation_distance": 150.0, "delta_beta": 30.0},
        {"phantom": "chip", "propagation_distance": 20.0},
        {"phantom": "board", "tilt": 0.0, "delta_beta": 10.0, "dose": 1e4, "seed": 1222},
    ],
    ids=["a wide plate", "one flat", "a scintillator", "a short distance", "deep dark fringes"],
)
def test_fringes_are_doubted_where_the_file_declares_their_distance(solve, fields):
    [why] = solve(**PLATE | fields).doubts.values()
    assert "declared energy" in why and "paganin" in why


@pytest.mark.parametrize(
    "fields",
    [{}, {"detector_blur": 0.7}, {"phantom": "chip", "tilt": 0.0}, NOISE],
    ids=["a wide plate", "a scintillator", "level layers", "noise"],
)
def test_a_declared_distance_alone_is_no_reason_to_doubt(solve, fields):
    assert not solve(edit=declared, **PLATE | {"propagation_distance": 0.0} | fields).doubts


@pytest.mark.parametrize("flats", [one_flat, normalised])
@pytest.mark.parametrize("fields", [{}, NOISE], ids=["a wide plate", "noise"])
def test_nor_is_a_lack_of_flats(solve, flats, fields):
    def edit(file):
        declared(file)
        return flats(file)

    assert not solve(edit=edit, **PLATE | {"propagation_distance": 0.0} | fields).doubts


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="without a flat they pass for noise")
def test_declared_fringes_are_doubted_in_normalised_frames(solve):
    assert solve(edit=normalised, **PLATE).doubts


def test_but_plain_parts_of_those_show_the_noise(solve):
    fields = FRINGES | {"phantom": "particles", "tilt": 0.0, "delta_beta": 10.0, "seed": 1295}
    [why] = solve(edit=normalised, sample_width=0.8, **fields).doubts.values()
    assert "declared energy" in why


def test_fine_grains_at_a_declared_distance_are_not_doubted(solve):
    centres = np.random.default_rng(0).uniform(-1, 1, (200, 3)) * (18, 18, 6)
    grains = projector.shapes(projector.Kind.ELLIPSOID, centres, 1, 1.0)
    assert not solve(volume_phantom(grains), declared, attenuation=0.3, dose=3e4).doubts


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they are as fine, and as bright")
def test_fine_pores_are_not_taken_for_fringes(solve):
    centres = np.random.default_rng(0).uniform(-1, 1, (2000, 3)) * (70, 70, 6)
    sample = np.r_[plate(), projector.shapes(projector.Kind.ELLIPSOID, centres, 1, -DENSITY)]
    assert not solve(volume_phantom(sample), declared, dose=1e6).doubts


@pytest.mark.parametrize(
    ("tilt", "width", "blur", "seed"), [(20.0, 3, 0.7, 0), (20.0, 3, 1.5, 0), (0.0, 0.8, 1.5, 1)]
)
def test_blurred_noise_is_neither_a_negative_sample_nor_jitter(solve, tilt, width, blur, seed):
    report = solve(**NOISE, tilt=tilt, sample_width=width, detector_blur=blur, seed=seed)
    assert not report.doubts and "--align" not in " ".join(report.notices)


@pytest.mark.parametrize(("attenuation", "blur"), [(0.03, 1.5), (2.0, 0.0)])
def test_a_wide_layer_of_grains_at_25_photons_is_not_doubted(solve, attenuation, blur):
    layer = volume_phantom(spots([1.0]))
    assert not solve(layer, tilt=10.0, dose=25, attenuation=attenuation, detector_blur=blur).doubts


@pytest.mark.parametrize(("rows", "is_named"), [(2, False), (16, True)])
def test_align_is_named_only_if_the_scan_has_enough_rows_for_it(solve, rows, is_named):
    report = solve(phantom="tissue", tilt=0.0, height=rows, jitter=0.7)
    assert ("--align" in " ".join(report.notices)) == is_named
