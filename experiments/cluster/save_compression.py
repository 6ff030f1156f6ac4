"""Lossless ways to shrink a save on its way to a partner.

    python -m experiments.cluster.save_compression [PHANTOM [SIZE [WEIGHTING]]]

Prints bytes a voxel, then CPU milliseconds a megabyte to compress and to expand, for the arrays of
a real solve after 27 and 54 iterations. Needs `blosc` and `zstandard`.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import blosc
import numpy as np
import zstandard

from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.operators.spectra import pad
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.solver import serial, survey
from nearhit.state.packs import BLOCK_SIZE


def solver_for(phantom, size, weighting, pool):
    slices = size // 4
    scan = Simulator(Simulation(phantom=phantom, size=size, slices=slices, tilt=20.0, seed=1))
    frames = scan.attenuation(pool)
    found = survey.survey(frames[::16], 20.0)
    shape = scan.height, scan.width
    geometry = make_geometry(scan.angles, 20.0, *shape, slices=slices, weighting=weighting)
    operator = serial.Operator(geometry, pool)
    norm = operator.planes.lipschitz
    weight = survey.tv_threshold(geometry, found, norm, survey.DEFAULT_TV_WEIGHT)
    return serial.Solver(operator, operator.backproject(pad(geometry, frames)), weight)


def zstd_of_lanes(block, level=1):
    lanes = np.ascontiguousarray(block.reshape(-1, 4).T)
    return zstandard.ZstdCompressor(level=level).compress(lanes)


def expand_lanes(coded):
    lanes = np.frombuffer(zstandard.decompress(coded), np.uint8).reshape(4, -1)
    return np.stack(list(lanes), axis=1)


def with_blosc(name, level, shuffle=blosc.SHUFFLE):
    options = {"typesize": 4, "cname": name, "clevel": level, "shuffle": shuffle}
    return partial(blosc.compress, **options), blosc.decompress


CODECS = {
    "lz4, byte shuffle": with_blosc("lz4", 5),
    "lz4, bit shuffle": with_blosc("lz4", 5, blosc.BITSHUFFLE),
    "zstd 1, byte shuffle": with_blosc("zstd", 1),
    "zstd 1, bit shuffle": with_blosc("zstd", 1, blosc.BITSHUFFLE),
    "zstd 1, NumPy shuffle": (zstd_of_lanes, expand_lanes),
    "zstd 1, no shuffle": with_blosc("zstd", 1, blosc.NOSHUFFLE),
}


def measure(array, voxels, compress, expand):
    data = array.reshape(-1).view(np.uint8)
    began = time.process_time()
    coded = [compress(data[at : at + BLOCK_SIZE]) for at in range(0, len(data), BLOCK_SIZE)]
    middle = time.process_time()
    for block in coded:
        expand(block)
    there, back = (1e9 * t / len(data) for t in (middle - began, time.process_time() - middle))
    return f"{sum(map(len, coded)) / voxels:5.2f} {there:3.1f} {back:3.1f}"


def main(phantom="chip", size=384, weighting=survey.DEFAULT_WEIGHTING):
    blosc.set_nthreads(1)
    blosc.set_blocksize(512 << 10)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        solver = solver_for(phantom, int(size), float(weighting), pool)
        last = np.zeros_like(solver.x, np.int32)
        for iteration in (27, 54):
            volume, ahead = solver.run(iteration).view(np.int32), solver.v.view(np.int32)
            step = ahead - volume
            arrays = {
                "data": solver.data_term,
                "volume": volume,
                "^ last save": volume ^ last,
                "dual": solver.dual,
                "ahead": ahead,
                "^ volume": ahead ^ volume,
                "- volume": (step << 1) ^ (step >> 31),
            }
            print(f"iteration {iteration}: {np.mean(volume == 0):.0%} zeros")
            print(" " * 22, *(f"{name:>13}" for name in arrays))
            for name, codec in CODECS.items():
                print(f"{name:22}", *(measure(a, volume.size, *codec) for a in arrays.values()))
            last = volume.copy()


if __name__ == "__main__":
    main(*sys.argv[1:])
