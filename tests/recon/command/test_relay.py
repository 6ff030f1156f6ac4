"""What travels between a command and the nodes that can't see its files."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis.extra import numpy as arrays
from hypothesis.strategies import sampled_from

from nearhit import NearhitError
from nearhit.jobs.worker.commands import Reply
from nearhit.recon.job.fetched_frames import FetchedFrames
from nearhit.recon.job.packing import pack, pack_voxels, unpack, unpack_voxels
from nearhit.scans import open_scan
from nearhit.scans.source import ScanSource
from tests.recon.jobs import wait_for

DTYPES = sampled_from(["u1", "i1", "u2", "i2", "u4", "i4", "i8", "f2", "f4", "f8"])


@given(arrays.arrays(DTYPES, arrays.array_shapes(min_dims=2, max_dims=3)))
def test_packing_keeps_every_bit(values):
    views = [values, values[..., ::-1], values.swapaxes(0, 1)]
    for found, view in zip(unpack(pack(views)), views, strict=True):
        assert (found.dtype, found.shape, found.tobytes()) == (
            view.dtype,
            view.shape,
            view.tobytes(),
        )


def test_frames_travel_in_fewer_bytes(scan):
    with open_scan(ScanSource(str(scan))) as opened:
        frames = opened.read_raw(0, 64)
    assert len(pack([frames])) < 0.85 * frames.nbytes


@given(arrays.arrays("f4", arrays.array_shapes(min_dims=3, max_dims=3, max_side=5)))
def test_voxels_that_may_not_be_rounded_keep_every_bit(values):
    assert unpack_voxels(pack_voxels(values, may_round=False)).tobytes() == values.tobytes()


@pytest.mark.parametrize("width", [1, 100, 128, 300])
@pytest.mark.parametrize("scale, level", [(1, 0), (1e-20, 0), (1e30, 0), (1e-3, 1), (0, 0.3)])
def test_rounding_keeps_zeros_signs_and_the_detail_of_a_plain_matrix(width, scale, level):
    detail = np.random.default_rng(0).normal(0, scale, (3, 4, width))
    values = np.maximum(level + detail, 0).astype("f4")
    found = unpack_voxels(pack_voxels(values, may_round=True))
    assert found.dtype == "f4" and found.min() >= 0 and not found[values == 0].any()
    assert abs(found - values).max() <= 0.002 * scale


def test_rounding_keeps_a_faint_feature_beside_a_dense_part():
    values = np.random.default_rng(1).normal(1, 0.003, (8, 8, 512)).astype("f4")
    values[..., 100:120], values[..., 60:64] = 3000, values[..., 60:64] + 0.02
    packed = pack_voxels(values, may_round=True)
    assert abs(unpack_voxels(packed) - values).max() < 0.001
    assert len(packed) < 0.4 * values.nbytes


def test_voxels_that_are_not_finite_travel_as_they_are():
    values = np.array([[[np.nan, 1.001, np.inf]]], "f4")
    assert unpack_voxels(pack_voxels(values, may_round=True)).tobytes() == values.tobytes()


class Serving:
    """Stands in for the commands of a job, and notes each frame that it sends."""

    def __init__(self, frames, broken=()):
        self.frames, self.broken, self.sent = frames, broken, []

    def ask(self, request):
        self.sent += (wanted := range(request.start, request.stop))
        if set(wanted) & set(self.broken):
            raise NearhitError("cut short")
        return Reply(pack([self.frames[wanted]]), ("", 0))


FRAMES = np.arange(40 * 6, dtype="u2").reshape(40, 2, 3)
BATCHES = [range(10, 14), range(14, 18), range(18, 21)]


@pytest.mark.parametrize("room", [0, 50, 1000])
def test_any_frames_can_be_read_and_kept_ones_are_sent_once(room):
    fetched = FetchedFrames(command := Serving(FRAMES), "", BATCHES, room, 2)
    for start, stop in [(12, 13), (10, 21), (13, 19), (20, 21)]:
        np.testing.assert_array_equal(fetched.read_raw(start, stop), FRAMES[start:stop])
    assert room < 1000 or sorted(command.sent) == list(range(10, 21))
    for start, stop in [(0, 1), (8, 12), (19, 25)]:
        np.testing.assert_array_equal(fetched.read_raw(start, stop), FRAMES[start:stop])


def test_a_later_epoch_fetches_only_the_frames_that_are_not_held():
    FetchedFrames(Serving(FRAMES), "", BATCHES[:2], 1000, 0, held := {}).read_raw(10, 18)
    later = FetchedFrames(command := Serving(FRAMES), "", [range(12, 21)], 1000, 0, held)
    np.testing.assert_array_equal(later.read_raw(12, 21), FRAMES[12:21])
    assert command.sent == [18, 19, 20]


def test_a_frame_that_failed_ahead_of_time_fails_when_it_is_read():
    fetched = FetchedFrames(command := Serving(FRAMES, broken=[15]), "", BATCHES, 1000, 1)
    wait_for(lambda: 15 in command.sent, "the frame")
    with pytest.raises(NearhitError, match="cut short"):
        fetched.read_raw(15, 16)
