import os
from itertools import pairwise

import numpy as np
import pytest
import zarr
from msgspec.structs import replace

from nearhit.scans.volumes import writing
from nearhit.scans.volumes.writing import VolumeSpec
from tests.scans.making import begin, write_rows

VOLUME = np.random.default_rng(0).normal(size=(11, 301, 530)).astype("f4")


def write(spec, cuts, volume=VOLUME):
    draft = begin(spec, run=os.urandom(4).hex())
    for start, stop in pairwise([0, *cuts, volume.shape[1]]):
        write_rows(draft, start, volume[:, start:stop].swapaxes(0, 1))
    return draft


def levels(draft):
    writing.finish(draft)
    spec = draft.spec
    group = zarr.open_group(spec.path, mode="r")
    return [group[level["path"]][:] for level in group.attrs["multiscales"][0]["datasets"]]


def check_means(found, volume):
    assert [level.shape for level in found[1:]] == [(6, 151, 265), (3, 76, 133), (2, 38, 67)]
    np.testing.assert_array_equal(found[0], volume)
    for fine, coarse in pairwise(found):
        even = np.pad(fine, [(0, side % 2) for side in fine.shape], constant_values=np.nan)
        blocks = even.reshape([count for side in coarse.shape for count in (side, 2)])
        np.testing.assert_allclose(coarse, np.nanmean(blocks, (1, 3, 5)), atol=1e-6)


@pytest.fixture
def spec(tmp_path):
    return VolumeSpec(str(tmp_path / "v.zarr"), "zarr", VOLUME.shape, 0.5, overwrite=True)


def test_levels_are_means_and_do_not_depend_on_who_wrote_which_rows(spec):
    whole = levels(write(spec, []))
    check_means(whole, VOLUME)
    for cuts in ([150], [1, 2, 7, 100, 299, 300], range(3, 301, 3)):
        for found, expected in zip(levels(write(spec, cuts)), whole, strict=True):
            np.testing.assert_array_equal(found, expected)
    last = zarr.open_group(spec.path, mode="r").attrs["multiscales"][0]["datasets"][-1]
    scale, shift = last["coordinateTransformations"]
    assert (scale["scale"], shift["translation"]) == ([4.0] * 3, [1.75] * 3)


def test_rows_that_are_written_again_after_a_crash_leave_nothing_old(spec):
    draft = write(spec, [], -VOLUME)
    for start, stop in pairwise([0, 101, 203, 301]):
        write_rows(draft, start, VOLUME[:, start:stop].swapaxes(0, 1))
    check_means(levels(draft), VOLUME)


@pytest.mark.parametrize("slab", [(3, 7), (2, 11), (5, 6)])
def test_slices_outside_the_slab_count_as_zero(spec, slab):
    spec = replace(spec, slab=slab)
    draft = write(spec, [77], VOLUME[slice(*slab)])
    padded = np.zeros_like(VOLUME)
    padded[slice(*slab)] = VOLUME[slice(*slab)]
    check_means(levels(draft), padded)
