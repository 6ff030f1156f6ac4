"""Placing and blending tiles that are cut from a known volume."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import h5py
import numpy as np
import pytest
from scipy import ndimage

from nearhit import NearhitError
from nearhit.mosaic import blending, placing
from nearhit.mosaic.tiles import Tile, box_of
from nearhit.scans.volumes import staging
from nearhit.scans.volumes.reading import open_volume
from nearhit.scans.volumes.spec import VolumeSpec, format_for
from nearhit.scans.volumes.writing import Writer

WIDTH, PITCH = 96, 60
POOL = ThreadPoolExecutor(2)


def texture(seed=0, depth=24):
    values = np.random.default_rng(seed).normal(size=(depth, 280, 280))
    values = ndimage.gaussian_filter(values, 1.5)
    return (1 + values / values.std()) * np.hanning(depth)[:, None, None] ** 2


def lattice():
    z, y, x = np.ogrid[:24, :280, :280]
    return np.sin(np.pi * z / 23) ** 4 * (np.cos(np.pi * y / 3) + np.cos(np.pi * x / 3))


def motors_of(rows, columns):
    return PITCH * np.array([*np.ndindex(rows, columns)], float)[:, ::-1]


def true_corners(motors, axes="x,y", seed=0):
    corners = motors @ placing.MOTOR_AXES[axes]
    play = np.random.default_rng(seed).uniform(-3, 3, corners.shape) * [0.3, 1, 1]
    return corners - corners.min(0) + [0, 10, 10] + play


def cut(sample, corner):
    whole = np.floor(corner).astype(int) * [0, 1, 1]
    part = sample[:, whole[1] - 4 :, whole[2] - 4 :][:, : WIDTH + 8, : WIDTH + 8]
    return ndimage.shift(part, whole - corner, order=3, mode="nearest")[:, 4:-4, 4:-4]


@pytest.fixture
def as_tiles(tmp_path):
    with ExitStack() as stack:

        def as_tiles(volumes, noise=0.1):
            tiles, rng = [], np.random.default_rng(1)
            for number, values in enumerate(volumes):
                with h5py.File(path := tmp_path / f"t{number}.h5", "w") as file:
                    file["exchange/data"] = rng.normal(values, noise).astype("f4")
                tiles.append(Tile(path.stem, stack.enter_context(open_volume(path))))
            return tiles

        yield as_tiles


def error_of(placement, corners):
    errors = placement.corners - corners
    return np.abs(errors - errors.mean(0)).max()


@pytest.mark.parametrize("axes", placing.MOTOR_AXES)
def test_tiles_are_placed_however_the_motors_lie(as_tiles, axes):
    corners, sample = true_corners(motors := motors_of(2, 3), axes), texture()
    placement = placing.place(
        as_tiles([cut(sample, c) for c in corners]), motors, None, False, POOL
    )
    assert placement.axes == axes and error_of(placement, corners) < 0.15


@pytest.mark.parametrize(("depth", "noise"), [(24, 0.1), (120, 2.0)], ids=["thin", "thick, noisy"])
def test_a_row_of_tiles_is_placed(as_tiles, depth, noise):
    corners, sample = true_corners(motors := motors_of(1, 3), "-x,y"), texture(depth=depth)
    tiles = as_tiles([cut(sample, corner) for corner in corners], noise)
    assert error_of(placing.place(tiles, motors, None, False, POOL), corners) < 0.3


@pytest.mark.parametrize("odd", [lambda: texture(5), lambda: 0 * texture()], ids=["other", "plain"])
def test_a_tile_that_agrees_with_none_is_named_unless_the_motors_are_trusted(as_tiles, odd):
    corners, sample = true_corners(motors := motors_of(2, 3)), texture()
    tiles = as_tiles([cut(odd() if n == 5 else sample, c) for n, c in enumerate(corners)])
    with pytest.raises(NearhitError, match="overlaps of t5 don't agree"):
        placing.place(tiles, motors, None, False, POOL)
    placement = placing.place(tiles, motors, None, True, POOL)
    assert placement.corners[5] == pytest.approx(placement.by_motors[5])


def test_a_tile_that_is_further_off_than_the_search_is_not_placed(as_tiles):
    corners, sample = true_corners(motors := motors_of(1, 3)), texture()
    corners[2, 1] = corners[1, 1] + 10
    with pytest.raises(NearhitError, match="overlaps of t2 don't agree"):
        placing.place(as_tiles([cut(sample, c) for c in corners]), motors, None, False, POOL)


def test_a_lattice_is_asked_for_its_axes_and_then_placed_nearest_to_the_motors(as_tiles):
    motors, sample = motors_of(2, 2), lattice()
    corners = motors @ placing.MOTOR_AXES["x,y"] + [0, 10, 10]
    corners[1] += [0, 1.2, -0.7]
    tiles = as_tiles([cut(sample, corner) for corner in corners])
    with pytest.raises(NearhitError, match="--motor-axes="):
        placing.place(tiles, motors, None, False, POOL)
    assert error_of(placing.place(tiles, motors, "x,y", False, POOL), corners) < 0.15


@pytest.mark.parametrize("side", [2, 3])
def test_a_contradicting_overlap_is_outvoted_or_else_refused(side):
    motors = motors_of(side, side + side // 3)
    corners, names = true_corners(motors), [*map(str, range(len(motors)))]
    pairs = placing.overlapping(names, motors, np.full(len(motors), WIDTH))
    matches = {(a, b): placing.Match(corners[b] - corners[a], 0.9, True) for a, b in pairs}
    wrong = (0, 1) if side == 2 else (5, 6)
    matches[wrong].offset[2] += 6
    by_motors = motors @ placing.MOTOR_AXES["x,y"]
    if side == 2:
        with pytest.raises(NearhitError, match="contradict"):
            placing._fitted(names, by_motors, matches, 1.0)
    else:
        assert np.ptp(placing._fitted(names, by_motors, matches, 1.0) - corners, 0).max() < 1e-6
        assert [pair for pair in pairs if not matches[pair].agrees] == [wrong]


@pytest.mark.parametrize(
    ("name", "storage"),
    [("m.h5", {}), ("m.zarr", {"dtype": "uint16", "compress": True}), ("m.tiff", {})],
)
def test_blocks_join_to_the_sample_also_after_an_interruption(
    as_tiles, tmp_path, monkeypatch, name, storage
):
    corners, sample = true_corners(motors_of(2, 2)), texture(depth=40)
    corners[0] = [0, 10, 10]
    tiles = as_tiles([cut(sample, corner) for corner in corners], noise=0)
    shape, path = (40, 176, 176), str(tmp_path / name)
    spec = VolumeSpec(path, format_for(path), shape, parameters=storage)
    monkeypatch.setattr(blending, "_MOST_ROWS", 4)
    real, begun = Writer.write, []

    def write(self, block):
        begun.append(block.y0)
        if block.y0 == 100 and not failed:
            failed.append(block.y0)
            raise KeyboardInterrupt
        real(self, block)

    failed = []
    monkeypatch.setattr(Writer, "write", write)
    with ThreadPoolExecutor(1) as one, pytest.raises(KeyboardInterrupt):
        blending.blend(tiles, corners, spec, "job.0", one)
    assert not staging.is_published(spec, "job.0")
    begun.clear()
    blending.blend(tiles, corners, spec, "job.0", POOL)
    assert min(begun) == 64
    with open_volume(path) as volume:
        assert np.abs(volume[:, 20:160, 20:160] - sample[:40, 20:160, 20:160]).max() < 0.15
        assert not volume[:, :5].any()


def test_slabs_that_were_found_at_other_heights_of_the_stage_are_joined(as_tiles):
    corners, sample = true_corners(motors := motors_of(1, 3)), texture()
    tiles = as_tiles([cut(sample, corner) for corner in corners])
    for tile, height in zip(tiles, (0, 9, -7), strict=True):
        tile.volume.parameters["z_offset"] = height
    assert error_of(placing.place(tiles, motors, None, False, POOL), corners) < 0.15


@pytest.mark.parametrize("factor", [1.0, 1.06, 1.5])
def test_an_overlap_of_two_densities_is_noted_or_refused(as_tiles, factor):
    corners, sample = true_corners(motors := motors_of(1, 3)), texture()
    tiles = as_tiles([cut(sample, c) * f for c, f in zip(corners, (1, 1, factor), strict=True)])
    if is_refused := factor > 1.1:
        with pytest.raises(NearhitError, match="over 10% where they overlap: t1 with t2"):
            placing.place(tiles, motors, None, False, POOL)
    matches = placing.place(tiles, motors, None, is_refused, POOL).matches
    assert ("t1 with t2" in placing.uneven(tiles, matches, placing.NOTED_STEP)) == (factor > 1)


def test_each_overlap_is_judged_by_its_own_densities(as_tiles):
    corners, sample = true_corners(motors := motors_of(1, 3)), texture()
    sample[..., :115] *= 8
    tiles = as_tiles([cut(sample, c) * f for c, f in zip(corners, (1, 1, 1.3), strict=True)])
    with pytest.raises(NearhitError, match="over 10% where they overlap: t1 with t2"):
        placing.place(tiles, motors, None, False, POOL)


@pytest.mark.parametrize("factor", [1, 1.3])
def test_a_sparse_overlap_is_judged_by_its_matter_and_not_by_its_air(as_tiles, monkeypatch, factor):
    corners, sample = true_corners(motors := motors_of(1, 2)), texture()
    sample[..., 60:] = 2 * (sample[..., 60:] - 2.5).clip(0)
    volumes = [cut(sample, corners[0]) + 0.002, cut(sample, corners[1]) * factor]
    placement = placing.place(as_tiles(volumes, 0.003), motors, "x,y", True, POOL)
    monkeypatch.delattr(Tile, "mean_density")  # the tiles are closed before the notes are given
    assert bool(placement.notices()) == (factor > 1)


def wires(turn):
    """Parallel to the direction (sin, cos) of this angle, in y and x."""
    profile = ndimage.gaussian_filter(np.random.default_rng(0).normal(size=(24, 700)), 1.5)
    z, y, x = np.indices((24, 280, 280))
    values = ndimage.map_coordinates(
        profile, [z, 300 + y * np.cos(turn) - x * np.sin(turn)], order=1
    )
    return (1 + values / values.std()) * np.hanning(24)[:, None, None] ** 2


@pytest.mark.parametrize(("turn", "rows"), [(0, 1), (np.pi / 2, 1), (0.5, 2)])
def test_parallel_wires_correct_the_motors_only_across_themselves(as_tiles, turn, rows):
    corners, sample = true_corners(motors := motors_of(rows, 4 - rows)), wires(turn)
    tiles = as_tiles([cut(sample, corner) for corner in corners], 0.3)
    placement = placing.place(tiles, motors, "x,y", False, POOL)
    along, across = [0, np.sin(turn), np.cos(turn)], [0, np.cos(turn), -np.sin(turn)]
    assert np.ptp((placement.corners - placement.by_motors) @ along) < 0.15
    assert np.ptp((placement.corners - corners) @ across) < 0.15
    assert "only parallel lines" in placement.notices()[0]


@pytest.mark.parametrize("turn", [0, 0.3])
def test_wires_that_cross_at_a_small_angle_place_tiles_along_them(as_tiles, turn):
    corners = true_corners(motors := motors_of(1, 3))
    sample = wires(turn - 0.08) + wires(turn + 0.08)[::-1]
    tiles = as_tiles([cut(sample, corner) for corner in corners], 0.3)
    placement = placing.place(tiles, motors, "x,y", False, POOL)
    assert error_of(placement, corners) < 0.3 and not placement.notices()


def test_clean_wires_that_end_at_the_tiles_sides_dont_move_them(as_tiles):
    corners = (motors := motors_of(1, 2)) @ placing.MOTOR_AXES["x,y"] + [0, 10, 10]
    tiles = as_tiles([cut(wires(np.pi / 4), corner) for corner in corners], 0.01)
    assert error_of(placing.place(tiles, motors, "x,y", False, POOL), corners) < 0.15


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the fall is within the ripples")
def test_wires_that_barely_cross_place_noisy_tiles_along_them(as_tiles):
    corners, sample = true_corners(motors := motors_of(1, 3)), wires(-0.02) + wires(0.02)[::-1]
    tiles = as_tiles([cut(sample, corner) for corner in corners], 0.3)
    assert error_of(placing.place(tiles, motors, "x,y", False, POOL), corners) < 0.7


def test_faint_grains_among_wires_place_tiles_along_them(as_tiles):
    corners, sample = true_corners(motors := motors_of(1, 3)), wires(0) + 0.2 * texture()
    placement = placing.place(
        as_tiles([cut(sample, c) for c in corners]), motors, "x,y", False, POOL
    )
    assert error_of(placement, corners) < 0.2 and not placement.notices()


@pytest.mark.parametrize("wrong", [-8, 8])
def test_motors_may_be_wrong_by_eight_pixels(as_tiles, wrong):
    corners = (motors := motors_of(1, 2)) @ placing.MOTOR_AXES["x,y"] + [
        [0, 20, 20],
        [0, 20 + wrong, 20],
    ]
    tiles = as_tiles([cut(texture(), corner) for corner in corners])
    assert error_of(placing.place(tiles, motors, "x,y", False, POOL), corners) < 0.15


def test_positions_that_only_number_the_tiles_are_refused():
    with pytest.raises(NearhitError, match="not the tiles' numbers"):
        placing.overlapping([*"abcdefgh"], motors_of(2, 4) / PITCH * 1.5, np.full(8, WIDTH))


def test_relative_tiles_are_levelled_on_their_neighbours(as_tiles):
    corners, sample = true_corners(motors := motors_of(2, 2)), texture()
    y, x = np.mgrid[-1 : 1 : WIDTH * 1j, -1 : 1 : WIDTH * 1j]
    planes = [0, 2 + 0.1 * x, -1 + 0.1 * y, 3]
    tiles = as_tiles([cut(sample, c) + plane for c, plane in zip(corners, planes, strict=True)])
    for tile in tiles[1:]:
        tile.volume.parameters["relative_densities"] = True
    whole = box_of(np.zeros(3, int), tiles[0].shape)
    for tile, corner in zip(
        placing.place(tiles, motors, None, False, POOL).tiles, corners, strict=True
    ):
        assert np.abs((tile.read(whole) - cut(sample, corner)).mean(axis=(0, 1))).max() < 0.1


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the overlap is the same")
def test_a_tile_of_another_sample_with_the_same_lattice_is_refused(as_tiles):
    corners = (motors := motors_of(1, 2)) @ placing.MOTOR_AXES["x,y"] + [0, 10, 10]
    volumes = [cut(2 + lattice() + 0.3 * texture(seed), c) for seed, c in enumerate(corners)]
    with pytest.raises(NearhitError):
        placing.place(as_tiles(volumes), motors, "x,y", False, POOL)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing shows which tile is wrong")
def test_a_small_step_in_density_is_taken_out(as_tiles):
    corners, sample = true_corners(motors := motors_of(1, 2)), texture()
    tiles = as_tiles([cut(sample, c) * f for c, f in zip(corners, (1, 1.06), strict=True)])
    tile = placing.place(tiles, motors, "x,y", False, POOL).tiles[1]
    whole = tile.read(box_of(np.zeros(3, int), tile.shape))
    assert whole.mean() == pytest.approx(cut(sample, corners[1]).mean(), rel=0.02)
