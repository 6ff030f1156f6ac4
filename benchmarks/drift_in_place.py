"""The drift between two `--out-on-nodes` volumes that no one machine can hold.

    python benchmarks/drift_in_place.py sketch A.npy PART.h5...     on each machine, for each job
    python benchmarks/drift_in_place.py compare 'a/*.npy' 'b/*.npy'  anywhere; b is the reference

Each y row is folded, with fixed random signs, into 256 sums. The nodes need not have held the same
rows in both jobs. With R rows, the estimate's relative standard error is at best 1 / sqrt(512 R).
"""

import glob
import re
import sys

import h5py
import numpy as np

SUMS = 256


def sketch(path, parts):
    found = []
    for part in parts:
        first = int(re.search(r"_y(\d+)\.h5$", part)[1])
        with h5py.File(part) as file:
            data = file["/exchange/data"]
            depth, rows, width = data.shape
            sums = np.zeros((rows, SUMS))
            for z in range(depth):
                random = np.random.default_rng(z)
                signed = data[z] * random.choice(np.float32([-1, 1]), width)
                signed = np.pad(signed, ((0, 0), (0, -width % SUMS))).reshape(rows, -1, SUMS)
                sums += np.roll(signed.sum(1), random.integers(SUMS), 1)
        found.append(np.column_stack([first + np.arange(rows), sums]))
    np.save(path, np.concatenate(found))


def load(pattern):
    table = np.concatenate([np.load(path) for path in glob.glob(pattern)])
    table = table[table[:, 0].argsort()]
    if not np.array_equal(table[:, 0], np.arange(len(table))):
        sys.exit(f"{pattern} doesn't hold each row exactly once")
    return table[:, 1:]


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["sketch", path, *parts]:
            sketch(path, parts)
        case ["compare", a, b]:
            volume, reference = load(a), load(b)
            drift = np.linalg.norm(volume - reference) / np.linalg.norm(reference)
            print(f"drift {drift:.4%} over {len(reference)} rows")
        case _:
            sys.exit(__doc__)
