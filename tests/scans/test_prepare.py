import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from nearhit.errors import NearhitError
from nearhit.scans import open_scan
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.prepare.references import References
from nearhit.scans.prepare.stripes import remove_stripes
from nearhit.scans.slab import choose_slab
from nearhit.scans.source import ScanSource
from tests.scans.making import Made, make, read, write_exchange


def smooth_scan(count=6, height=20, width=30):
    y, x = np.mgrid[:height, :width]
    attenuation = 0.3 + 0.002 * (x + y) + 0.01 * np.arange(count)[:, None, None]
    flat = np.full((2, height, width), 30_100, np.float32)
    frames = (100 + 30_000 * np.exp(-attenuation)).astype(np.float32)
    return Made(frames, flat, flat * 0 + 100, np.arange(count) * 30.0, attenuation)


@pytest.mark.parametrize("value", [0, 40, 100, 103, 65_535, -5, np.nan, np.inf, -np.inf])
@pytest.mark.parametrize("always", [False, True], ids=["in one frame", "stuck"])
def test_bad_pixels_are_repaired_and_counted(tmp_path, value, always):
    made = smooth_scan()
    places = ([0, 5, 5, 12, 19], [0, 7, 8, 29, 3])
    for stack in (made.frames, made.flats, made.darks) if always else (made.frames[2:3],):
        stack[:, *places] = value
    attenuation, _, repaired = read(write_exchange(tmp_path / "scan.h5", made))
    np.testing.assert_allclose(attenuation, made.attenuation, atol=0.005)
    assert repaired == (30 if always else 5)


def test_dead_columns_and_module_gaps_are_bridged(tmp_path):
    made = smooth_scan()
    for stack in (made.frames, made.flats, made.darks):
        stack[:, :, 10:15] = stack[:, 4] = 0
    attenuation, _, repaired = read(write_exchange(tmp_path / "scan.h5", made))
    np.testing.assert_allclose(attenuation, made.attenuation, atol=0.005)
    assert repaired == 6 * (20 * 5 + 25)


def test_an_opaque_region_stays_the_darkest(tmp_path):
    made = smooth_scan()
    made.frames[:, 4:14, 4:14] = 300
    made.frames[:, 6:12, 6:12] = 97
    attenuation, _, repaired = read(write_exchange(tmp_path / "scan.h5", made))
    np.testing.assert_allclose(attenuation[:, 4:14, 4:14], np.log(150), rtol=1e-5)
    assert repaired == 6 * 36


def test_bright_fringes_and_photon_noise_are_left_alone(tmp_path):
    made = smooth_scan()
    made.frames[:, :, 9] = 55_000
    assert read(write_exchange(tmp_path / "fringe.h5", made))[2] <= 2 * 6  # the line's two ends
    counts = np.random.default_rng(0).poisson(50, (3, 20, 64, 64)).astype("u2")
    noisy = Made(counts[0], counts[1], counts[2] * 0, np.arange(20.0) * 9, None)
    assert read(write_exchange(tmp_path / "noisy.h5", noisy))[2] == 0


def test_a_thin_opaque_wire_is_left_alone(tmp_path):
    made = smooth_scan()
    made.frames[:, :, 9] = 130
    attenuation, _, _ = read(write_exchange(tmp_path / "scan.h5", made))
    np.testing.assert_allclose(attenuation[:, 1:-1, 9], np.log(1000), rtol=1e-5)


def test_a_blank_frame_is_named(tmp_path):
    made = smooth_scan()
    made.frames[4] = 0
    with pytest.raises(NearhitError, match=r"projection 4 of .* is blank"):
        read(write_exchange(tmp_path / "scan.h5", made), start_proj=1)


@given(
    arrays(np.float32, (3, 6, 7)),
    st.sampled_from(["transmission", "attenuation"]),
    st.integers(0, 1),
)
def test_any_values_come_out_finite_in_any_batches(raw, kind, binning):
    raw[:, 2, 2] = 0.5
    preparer = Preparer(ScanSource("scan", normalised=kind, binning=binning), References())
    whole, repaired = preparer.prepare(raw)
    singly = [preparer.prepare(frame[None]) for frame in raw]
    assert np.isfinite(whole).all()
    np.testing.assert_array_equal(whole, np.concatenate([frame for frame, _ in singly]))
    assert repaired == sum(count for _, count in singly)


@pytest.mark.parametrize("binning", [0, 1, 2])
def test_every_node_prepares_alike_from_references_that_were_sent(tmp_path, binning):
    made = make(40, 67, 131)
    made.frames.flat[::97] = 0
    made.flats[:, 5, 5] = 0
    path = write_exchange(tmp_path / "scan.h5", made)
    whole, _, repaired = read(path, binning=binning, start_row=2)
    with open_scan(ScanSource(str(path), binning=binning, start_row=2)) as scan:
        sent = msgspec.msgpack.encode((scan.source, scan.references()))
        shares = [scan.read_raw(start, stop) for start, stop in [(0, 1), (1, 18), (18, 40)]]
    preparer = Preparer(*msgspec.msgpack.decode(sent, type=tuple[ScanSource, References]))
    parts = [preparer.prepare(share) for share in shares]
    np.testing.assert_array_equal(whole, np.concatenate([part for part, _ in parts]))
    assert repaired == sum(count for _, count in parts) > 0


@pytest.mark.parametrize("binning", [1, 2])
def test_binning_averages_transmission_and_moves_the_axis_with_it(tmp_path, binning):
    made, factor = make(height=11, width=19), 2**binning
    path = write_exchange(tmp_path / "scan.h5", made)
    binned, _, _ = read(path, binning=binning, start_row=1)
    _, height, width = binned.shape
    assert (height, width) == (10 // factor, 19 // factor)
    kept = np.exp(-made.attenuation)[:, 1 : 1 + height * factor, : width * factor]
    expected = -np.log(kept.reshape(12, height, factor, width, factor).mean(axis=(2, 4)))
    np.testing.assert_allclose(binned, expected, atol=1e-5)
    with open_scan(ScanSource(str(path), binning=binning, pixel_size=0.5)) as scan:
        assert scan.axis(np.arange(2 * factor, 3 * factor).mean()) == 2
        assert (scan.axis(), scan.pixel_size) == (scan.axis(9.5), 0.5 * factor)
        with pytest.raises(NearhitError, match="outside the detector's 19 columns"):
            scan.axis(40)


@pytest.mark.parametrize("whole, factor", [(40, 1), (42, 1), (20, 2), (10, 4)])
@pytest.mark.parametrize("start, end", [(0, 9), (5, 18), (8, 40), (13, -1)])
def test_a_slab_holds_the_slices_that_were_asked_for(whole, factor, start, end):
    nz, z_offset = choose_slab(whole, factor, None, start, end)
    wanted = sorted({row // factor for row in range(start, whole * factor if end == -1 else end)})
    assert [iz - nz // 2 + z_offset for iz in range(nz)] == [iz - whole // 2 for iz in wanted]


def test_bad_slabs():
    assert choose_slab(40, 1, 7, 0, -1) == (7, 0)
    assert choose_slab(40, 2, 3, 6, 12) == choose_slab(40, 2, None, 6, 12)
    with pytest.raises(NearhitError, match="hold 6 slices, not --slices 7"):
        choose_slab(40, 1, 7, 3, 9)
    with pytest.raises(NearhitError, match=r"--lamino-end-row 41 .* 40 slices"):
        choose_slab(40, 1, None, 3, 41)


@pytest.mark.parametrize("method", ["fw", "ti", "vo-all"])
def test_stripes_are_removed_whatever_the_order_of_the_angles(method):
    rng = np.random.default_rng(0)
    angles, columns = np.linspace(0, 2 * np.pi, 180, endpoint=False), np.arange(256) - 128
    clean = 0.1 + sum(
        0.4 * np.exp(-(((columns - reach * np.cos(angles + phase)[:, None]) / 14) ** 2))
        for reach, phase in [(80, 0), (55, 2), (30, 4)]
    )
    clean = np.stack([clean + rng.normal(0, 0.002, clean.shape), clean * 0], 1).astype("f4")
    striped = clean.copy()
    striped[:, 0, 20:240:23] += 0.15
    order = rng.permutation(180)
    cleaned, shuffled = striped.copy(), striped[order]
    remove_stripes(method, cleaned)
    remove_stripes(method, shuffled, angles[order])
    np.testing.assert_array_equal(shuffled, cleaned[order])

    def stripiness(block):
        return np.linalg.norm(np.diff((block - clean).mean(axis=0)))

    assert stripiness(cleaned) < (0.23 if method == "ti" else 0.2) * stripiness(striped)
    assert np.linalg.norm(cleaned - clean) < np.linalg.norm(striped - clean)
