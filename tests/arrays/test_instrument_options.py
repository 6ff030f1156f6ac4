"""The options for real instruments, on arrays."""

import tracemalloc

import h5py
import numpy as np
import pytest

import nearhit
from nearhit.arrays.instrument import Frames
from nearhit.lamino.simulation.scan import Simulation, Simulator
from tests.recon.jobs import distance, read

PHASE = {"energy": 25.0, "propagation_distance": 5.0, "pixel_size": 1.6}
PAGANIN = PHASE | {"retrieve_phase_method": "paganin", "retrieve_phase_delta_beta": 5.0}


@pytest.fixture(scope="module")
def scan():
    faults = {"jitter": 1.0, "detector_blur": 0.6, "delta_beta": 5.0, "attenuation": 1.6} | PHASE
    simulator = Simulator(Simulation(phantom="solder", size=64, sample_width=0.8, **faults))
    frames = simulator.attenuation()
    shape = {"detector": frames.shape[1:], "slices": 16}
    return frames, nearhit.Geometry(angles=simulator.degrees, lamino_angle=20, **shape), simulator


def test_found_shifts_are_what_align_uses(scan):
    frames, geometry, simulator = scan
    shifts = nearhit.find_shifts(frames, geometry)
    assert np.std(shifts - simulator.shifts) < 0.1
    given = nearhit.solve(frames, geometry, 3, shifts=shifts)
    np.testing.assert_array_equal(nearhit.solve(frames, geometry, 3, align=True), given)


def test_all_options_together_give_the_commands_volume(scan, tmp_path):
    frames, geometry, simulator = scan
    before, options = frames.copy(), PAGANIN | {"detector_blur": 0.6, "ray_weights": "counts"}
    options |= {"iterations": 20, "no_cache": True}
    volume = nearhit.solve(frames, geometry, shifts=simulator.shifts, **options)
    np.testing.assert_array_equal(frames, before)
    np.savetxt(table := tmp_path / "shifts.txt", simulator.shifts)
    nearhit.reconstruct(
        np.exp(-frames), angles=simulator.degrees, normalised="transmission", lamino_angle=20,
        slices=16, rotation_axis=32, out=tmp_path / "v.h5", shifts_file=table, **options,
    )  # fmt: skip
    assert distance(volume, read(tmp_path / "v.h5")) < 0.01


@pytest.mark.parametrize(
    ("options", "words"),
    [
        ({"shifts": np.zeros((2, 64))}, r"shifts must be \(64, 2\)"),
        ({"shifts": np.full((64, 2), np.nan)}, "finite"),
        ({"energy": 25}, "energy needs retrieve_phase_method"),
        (PAGANIN | {"pixel_size": None}, "positive pixel_size"),
        ({"detector_blur": -1}, "detector_blur"),
        ({"ray_weights": True}, "ray_weights"),
    ],
)
def test_bad_options_are_named(scan, options, words):
    with pytest.raises(nearhit.NearhitError, match=words):
        nearhit.solve(*scan[:2], **options)


def test_shifts_with_many_decimals_give_the_commands_bits(scan, tmp_path):
    frames, geometry, simulator = scan
    np.savetxt(table := tmp_path / "shifts.txt", simulator.shifts)
    nearhit.reconstruct(
        frames, angles=simulator.degrees, normalised="attenuation", lamino_angle=20, slices=16,
        rotation_axis=32, rotation_axis_roll=0, no_checks=True, beam="steady", no_cache=True,
        iterations=5, nodes=1, out=tmp_path / "v.h5", shifts_file=table,
    )  # fmt: skip
    volume = nearhit.solve(frames, geometry, 5, no_cache=True, shifts=simulator.shifts)
    np.testing.assert_array_equal(volume, read(tmp_path / "v.h5"))


@pytest.mark.parametrize("form", ["f8", ">f4", "sinograms", "dataset"])
def test_frames_of_any_form_are_converted_only_as_they_are_read(scan, tmp_path, form):
    frames, geometry, _ = scan
    with h5py.File(tmp_path / "frames.h5", "w") as file:
        forms = {
            "sinograms": frames.swapaxes(0, 1).copy().swapaxes(0, 1),
            "dataset": file.create_dataset("frames", data=frames),
        }
        stored = forms[form] if form in forms else frames.astype(form)
        tracemalloc.start()
        try:
            Frames(stored, geometry).read(slice(3, 5))
            assert tracemalloc.get_traced_memory()[1] < frames.nbytes / 4
        finally:
            tracemalloc.stop()
        np.testing.assert_array_equal(
            *(nearhit.solve(each, geometry, 2) for each in (stored, frames))
        )
