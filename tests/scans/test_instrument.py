"""Shifts and phase retrieval, from the options and from what the files declare."""

import h5py
import numpy as np
import pytest

from nearhit import NearhitError
from nearhit.checks.instrument import as_listed, corrected
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.simulation.scan_file import write_scan
from nearhit.scans import open_scan
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.source import ScanSource
from nearhit.stages.phase import paganin_length
from tests.scans.staged import PAGANIN, VIEWS, corrections_of, made, nxtomo


@pytest.mark.parametrize(("across", "down", "signs"), [("x", "y", (1, -1)), ("y", "z", (-1, 1))])
def test_the_frames_show_which_way_declared_translations_go(tmp_path, across, down, signs):
    shifts = made(1.5)[1]
    names = f"{across}_translation", f"{down}_translation"
    fields = dict(zip(names, (2e-3 * shifts * signs).T, strict=True))
    corrections = corrections_of(nxtomo(tmp_path, units="mm", **fields))
    np.testing.assert_allclose(corrections.shifts, shifts, atol=1e-3)


def test_a_stage_that_moves_only_for_the_flats_or_along_the_beam_shifts_nothing(tmp_path):
    noise = np.random.default_rng(0).normal(size=VIEWS)
    scan = nxtomo(tmp_path, 0, x_translation=800 + 0.05 * noise, z_translation=20 * noise)
    assert not corrections_of(scan).shifts


@pytest.mark.parametrize(
    ("declared", "words"),
    [
        ({"units": "steps"}, "no known units"),
        ({"pixel_size": None}, "without --pixel-size"),
        ({"pixel_size": 4.0}, r"move (1\.9|2\.0)\d times as far"),
        ({"x_translation": np.linspace(0, 9, VIEWS)}, "don't show which way"),
        ({"x_translation": np.r_[np.nan, 1:VIEWS]}, "lacks a value"),
    ],
)
def test_translations_that_cannot_be_used_stop_the_run_by_name(tmp_path, declared, words):
    x, y = 2 * made(1.5)[1].T
    scan = nxtomo(tmp_path, **{"x_translation": x, "y_translation": y} | declared)
    with pytest.raises(NearhitError, match=f"x_translation.*{words}.*--shifts-file"):
        corrections_of(scan)
    ignored = corrections_of(scan, checks=False)
    assert not ignored.shifts and "ignored a translation" in ignored.notes[-1]


@pytest.mark.parametrize("listed", [slice(None), slice(10, 90)])
def test_a_file_lists_stored_frames_whatever_is_chosen_left_out_or_flipped(tmp_path, listed):
    path, shifts = nxtomo(tmp_path), made(1.5)[1]
    with h5py.File(path, "a") as file:
        file["entry/instrument/detector/data"][3 + 40] = made(1.5)[0][0]
    np.savetxt(table := tmp_path / "shifts.txt", shifts[listed])
    options = {"start_proj": 10, "end_proj": 90, "flip": "up-down"}
    with open_scan(ScanSource(str(path), shifts_file=str(table), **options)) as opened:
        scan = corrected(opened)
    used, expected = np.array(scan.source.corrections.shifts), shifts[np.r_[10:40, 41:90]]
    np.testing.assert_allclose(used, expected * [1, -1], atol=1e-4)
    np.testing.assert_allclose(
        as_listed(scan.source, scan.layout.flips, used), np.insert(expected, 30, 0, 0), atol=1e-4
    )


@pytest.mark.parametrize(
    ("table", "words"), [([[0, 1]] * 99, "99 shifts.*96 proj"), ([[0, 17]] * 96, "17 of the 64")]
)
def test_shifts_that_do_not_suit_the_scan_are_refused(tmp_path, table, words):
    np.savetxt(path := tmp_path / "shifts.txt", table)
    with pytest.raises(NearhitError, match=words):
        corrections_of(nxtomo(tmp_path), shifts_file=str(path))


def test_energy_and_distance_come_from_the_file_unless_they_are_given(tmp_path):
    scan = nxtomo(tmp_path)
    for options, energy in ({}, 25), ({"energy": 30.0}, 30):
        length = corrections_of(scan, **PAGANIN, **options).phase_length
        assert length == pytest.approx(paganin_length(energy, 50, 2, 300), rel=1e-5)
    with h5py.File(scan, "a") as file:
        del file["entry/instrument/detector/distance"].attrs["units"]
    with pytest.raises(NearhitError, match=r"--propagation-distance in mm.*no known units"):
        corrections_of(scan, **PAGANIN)
    with pytest.raises(NearhitError, match="--energy needs --retrieve-phase-method"):
        corrections_of(scan, energy=30.0)


def test_fringes_are_not_repaired_but_a_hot_pixel_is(tmp_path):
    fringes = {"attenuation": 0.03, "propagation_distance": 200.0, "delta_beta": 300.0}
    write_scan(
        Simulator(Simulation(phantom="board", size=64, **fringes)), path := tmp_path / "s.h5"
    )

    def repaired(**options):
        with open_scan(ScanSource(str(path), **options)) as opened:
            scan = corrected(opened, checks=False)
            raw = scan.read_raw(0, 64).astype(np.float32)
            raw[0, 5, 5] *= 6
            return Preparer(scan.source, scan.references()).prepare(raw, 0)[1]

    assert repaired() > 20 and repaired(**PAGANIN) == 1
