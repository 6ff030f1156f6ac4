"""Volumes of 16-bit voxels and compressed ones, as nearhit and other programs read them."""

from itertools import pairwise

import h5py
import numpy as np
import pytest
import tifffile
import zarr
from hypothesis import given
from hypothesis.extra import numpy as arrays
from hypothesis.strategies import floats, sampled_from

from nearhit import NearhitError
from nearhit.scans.volumes import compressing, staging, writing
from nearhit.scans.volumes.coding import Coding
from nearhit.scans.volumes.reading import open_volume
from nearhit.scans.volumes.spec import VolumeSpec
from tests.scans.making import begin, write_rows

VALUES = np.random.default_rng(5).normal(2e-3, 3e-3, (5, 131, 140)).astype("f4")
DTYPES = "float32", "uint16", "float16"
KINDS = [(kind, dtype, False) for kind in ("h5", "tiff", "zarr") for dtype in DTYPES[1:]]
KINDS += [(kind, dtype, True) for kind in ("h5", "zarr") for dtype in DTYPES]


def coding_for(dtype):
    if dtype == "float32":
        return Coding(np.dtype(dtype))
    return Coding.covering(dtype, float(VALUES.min()), float(VALUES.max()))


def drafted(path, dtype, compress, cuts=(0, 37, 131)):
    coding = coding_for(dtype)
    labels = {"dtype": dtype, "compress": compress, "slices": len(VALUES)} | coding.labels
    draft = begin(VolumeSpec(str(path), path.suffix[1:], VALUES.shape, 1.5, labels))
    for start, stop in pairwise(cuts):
        write_rows(draft, start, coding.encode(VALUES[:, start:stop]).swapaxes(0, 1))
    return draft


@given(
    arrays.arrays("f4", 9, elements=floats(-(2.0**60), 2.0**60, width=32)), sampled_from(DTYPES[1:])
)
def test_no_value_is_clipped_and_zero_stays_zero(values, dtype):
    values[0], (low, high) = 0, (min(values.min(), 0), max(values.max(), 2.0**-100))
    coding = Coding.covering(dtype, float(low), float(high))
    found = coding.decode(coding.encode(values))
    limit = (high - low) / 128_000 if dtype == "uint16" else max(high, -low) / 2048
    assert found.dtype == np.float32 and found[0] == 0
    assert np.abs(found - values).max() <= limit


def test_values_that_are_not_finite_are_refused():
    with pytest.raises(NearhitError, match="--dtype uint16 can't hold"):
        Coding.covering("uint16", 0.0, np.nan)


def test_steps_that_dense_grains_make_coarse_are_named():
    assert not Coding.covering("uint16", 0, 10).notice(1.0)
    assert "steps of 0.15%" in Coding.covering("uint16", 0, 100).notice(1.0)


@pytest.mark.parametrize("kind, dtype, compress", KINDS)
def test_every_reader_gets_the_true_values(tmp_path, kind, dtype, compress):
    path = writing.finish(drafted(tmp_path / f"v.{kind}", dtype, compress))
    wanted = coding_for(dtype).decode(coding_for(dtype).encode(VALUES))
    np.testing.assert_allclose(wanted, VALUES, rtol=0, atol=1e-5)
    with open_volume(path) as volume:
        assert volume.is_whole() and volume.pixel_size == 1.5
        np.testing.assert_array_equal(volume.read(), wanted, strict=True)
        np.testing.assert_array_equal(volume[1:3, 40:99, 7:], wanted[1:3, 40:99, 7:])
    if kind == "tiff":
        with tifffile.TiffFile(f"{path}/recon_00002.tiff") as file:
            stored, said = file.asarray(), file.imagej_metadata or {"c0": 0, "c1": 1}
        scale, offset = said["c1"], said["c0"]
    else:
        data = h5py.File(path)["exchange/data"] if kind == "h5" else zarr.open(path)["0"]
        stored, said = data[2], dict(data.attrs)
        scale, offset = said.get("scale_factor", 1), said.get("add_offset", 0)
    assert stored.dtype == dtype
    np.testing.assert_allclose(stored * scale + offset, wanted[2], rtol=0, atol=1e-8)
    assert [each.name for each in tmp_path.iterdir()] == [f"v.{kind}"]


def test_a_lone_tiff_slice_keeps_its_scale(tmp_path):
    path = writing.finish(drafted(tmp_path / "v.tiff", "uint16", False))
    with open_volume(f"{path}/recon_00002.tiff") as volume:
        np.testing.assert_allclose(volume.read()[0], VALUES[2], rtol=0, atol=1e-6)


@pytest.mark.parametrize("dtype", DTYPES[1:])
def test_a_pyramid_of_16_bits_is_the_same_from_any_writers(tmp_path, dtype):
    one = zarr.open(writing.finish(drafted(tmp_path / "a.zarr", dtype, False, (0, 131))))["1"]
    two = zarr.open(writing.finish(drafted(tmp_path / "b.zarr", dtype, True)))["1"]
    np.testing.assert_array_equal(one[:], two[:])
    means = VALUES[:4, :130].reshape(2, 2, 65, 2, 70, 2).mean(axis=(1, 3, 5))
    found = two[:2, :65] * two.attrs["scale_factor"] + two.attrs["add_offset"]
    np.testing.assert_allclose(found, means, rtol=0, atol=1e-5)


@pytest.mark.parametrize("kind", ["h5", "zarr"])
def test_an_epoch_that_is_replaced_as_it_compresses_publishes_nothing(tmp_path, monkeypatch, kind):
    def overtaken(*arguments, compress=compressing.compress):
        compress(*arguments)
        staging.begin(staging.Draft(draft.spec, draft.run, 2), draft.spec)

    draft = drafted(tmp_path / f"v.{kind}", "uint16", True)
    monkeypatch.setattr(compressing, "compress", overtaken)
    with pytest.raises(NearhitError):
        writing.finish(draft)
    assert not (tmp_path / f"v.{kind}").exists()


def test_a_damaged_chunk_is_named(tmp_path):
    path = writing.finish(drafted(tmp_path / "v.zarr", "uint16", True))
    (chunk := tmp_path / "v.zarr/0/3/0/0").write_bytes(chunk.read_bytes()[:-9])
    with open_volume(path) as volume, pytest.raises(NearhitError, match="0/3/0/0 is damaged"):
        volume.read()
