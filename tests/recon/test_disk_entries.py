"""The cache's entries on disk: their rounding, and damage to them in a real job."""

import os

import h5py
import numpy as np
import pytest

from nearhit.cache.keys.key import Sketch
from nearhit.cache.local.packed import PackedEntries, Packing
from nearhit.errors import NearhitError
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.operators.rounded import pays, view
from nearhit.lamino.operators.ztransform import ZTransform
from nearhit.recon.solve.entries.entry_formats import PackedRows, RoundedRows
from tests.recon.jobs import distance, read, simulate
from tests.recon.test_memory import SLICES, needs_of, one_core_a_node, solve  # noqa: F401

DAMAGE = """
import os, random
from nearhit.recon.solve.entries.disk_entries import DiskEntries
from nearhit.state.packs import PAGE, aligned_buffer

passes, verified, load = [], DiskEntries._verified, DiskEntries.groups


def damage(entries, chance, count):
    junk, file = aligned_buffer(PAGE), entries._array._file
    junk[:] = b"\\x7f" * PAGE  # as a unit this is 3e38
    pages = os.fstat(file).st_size // PAGE
    for page in chance.sample(range(pages), count or pages):
        os.pwrite(file, junk, page * PAGE)


def now_and_then(self):
    passes.append(None)
    rank = self._workspace.mesh.rank
    if len(passes) % (4 + rank) == 0:
        damage(self, random.Random(len(passes) + rank), None if len(passes) == 25 else 3)
    return verified(self)


def always(self, *arguments, **options):
    yield from load(self, *arguments, **options)
    damage(self, random.Random(0), None)


if os.environ["DAMAGE"] == "always":
    DiskEntries.groups = always
else:
    DiskEntries._verified = now_and_then
"""


def rounded(values, places, damped=True):
    packing = Packing(values.shape[2], damped)
    codes = np.zeros((*values.shape[:2], packing.row_bytes), np.uint8)
    packing.pack(values, codes, places)
    packing.unpack(codes, back := np.empty_like(values))
    return back


def test_nothing_is_rounded_for_a_solve_without_damping():
    values = np.random.default_rng(0).standard_normal((2, 5, 66), np.float32)
    back = rounded(values, np.array([1]), damped=False)
    assert not back[0].any() and (back[1] == values[1]).all()


def test_the_chosen_rows_are_each_rounded_to_their_own_size():
    scales = np.float32([0, 1e-20, 1e-3, 1, -1e30])[:, None]
    values = scales * np.random.default_rng(0).standard_normal((2, 5, 66), np.float32)
    back = rounded(values, np.array([1]))
    assert not back[0].any()
    assert (abs(back - values)[1].max(1) <= 1.02 * 2.0**-16 * abs(values[1]).max(1)).all()


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf])
def test_a_value_that_is_not_finite_is_not_hidden(value):
    values = np.ones((1, 2, 10), np.float32)
    values[0, 0, 3] = value
    assert np.isfinite(rounded(values, np.array([0]))[0]).all(1).tolist() == [False, True]


def test_a_changed_misplaced_or_unsealed_piece_is_damaged():
    entries = PackedEntries(4, Sketch(1, 1))
    stored = np.random.default_rng(0).integers(256, size=(4, 4, 20), dtype=np.uint8)
    for place in range(3):
        entries.seal(place, np.ones((4, 10), np.float32), np.split(stored[place], 2))
    stored[0, 3, 4] ^= 1
    stored[1, :2] = stored[2, :2]
    assert entries.damaged(0, stored[:, :2]).tolist() == [False, True, False, True]
    assert entries.damaged(1, stored[:, 2:]).tolist() == [True, False, False, True]


@pytest.fixture
def damaged_job(tmp_path, one_core_a_node, monkeypatch):  # noqa: F811
    least = needs_of(simulate(tmp_path / "scan.h5", size=128, slices=SLICES)).least_memory
    (tmp_path / "sitecustomize.py").write_text(DAMAGE)

    def run(when):
        monkeypatch.setenv("DAMAGE", when)
        monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
        return solve(tmp_path, "damaged.h5", memory=least, iterations=40)

    return run


def test_damaged_entries_become_misses_in_the_middle_of_a_step(tmp_path, damaged_job):
    solve(tmp_path, "exact.h5", no_cache=True, iterations=40)
    report = damaged_job("now and then")
    assert not report.recoveries
    assert "1" in report.hits[24] and "1" not in report.hits[25]  # one node lost all its pieces
    assert report.hits_local == "".join(report.hits).count("1")
    assert distance(read(tmp_path / "damaged.h5"), read(tmp_path / "exact.h5")) < 0.005


def test_a_disk_that_damages_everything_stops_the_job(damaged_job):
    with pytest.raises(NearhitError, match="keeps changing what is written"):
        damaged_job("always")


def test_a_very_faint_sample_is_solved_without_rounding(tmp_path, one_core_a_node):  # noqa: F811
    simulator = simulate(tmp_path / "scan.h5", size=96, slices=SLICES, sample_width=3.0, dose=1e4)
    with h5py.File(tmp_path / "scan.h5", "r+") as file:
        scan = file["exchange"]
        bright = scan["data_white"][...].mean(0) - (dark := scan["data_dark"][...].mean(0))
        attenuation = -np.log((scan["data"][...] - dark) / bright)
        del scan["data"]
        scan["data"] = (dark + bright * np.exp(-1 - 0.002 * attenuation)).astype(np.float32)
    job = {"iterations": 12, "no_checks": True, "rotation_axis": 48}
    solve(tmp_path, "exact.h5", no_cache=True, **job)
    least = needs_of(simulator, wide=True).least_memory
    assert not solve(tmp_path, "limited.h5", memory=least, **job).lookups
    assert distance(read(tmp_path / "limited.h5"), read(tmp_path / "exact.h5")) < 1e-6


@pytest.mark.skipif(not pays(258), reason="this processor doesn't round planes")
def test_rounded_rows_hold_the_same_planes_as_packed_ones():
    geometry = make_geometry(np.linspace(0, 6, 8), 20, 40, 258, slices=12)
    z, n, chosen = ZTransform(geometry), geometry.n, np.arange(1, geometry.planes)
    rows = np.random.default_rng(0).standard_normal((3, geometry.nz, n), np.float32)
    formats, results = (PackedRows(z, True), RoundedRows(z)), []
    for each in formats:
        codes = np.zeros((geometry.planes, 3, 2 * formats[0].row_bytes), np.uint8)
        each.forward(rows, chosen, codes)
        assert not codes[0].any() and not codes[..., each.row_bytes :].any()
        room = np.zeros((1, 3, 2, n), np.float32)
        each.unpack(codes[1], plane := (room if each is formats[0] else view(room))[0])
        values = each.pack(plane, codes[1]).copy()
        z.adjoint(each.planes(codes)[:, 0:3], back := np.empty_like(rows))
        results.append((values, back))
    for packed, native in zip(*results, strict=True):
        assert np.linalg.norm(native - packed) < 2e-4 * np.linalg.norm(packed)
