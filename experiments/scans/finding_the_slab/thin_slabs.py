"""Whether half the slices that a sample needs are noticed, and its true slices are left alone.

    python -m benchmarks.thin_slabs FIRST STOP [KIND]

It takes the tilted ones of these varied scans, or those of one kind, such as tissue.
"""

import sys
from functools import partial

from threadpoolctl import threadpool_limits

from benchmarks import varied_scans
from benchmarks.geometry_checks import right_geometry, tabulate, verdict


def measure(seed: int, kind: str | None = None) -> dict[str, bool]:
    scan = varied_scans.make(seed)
    if not scan.tilt or (kind and kind not in scan.kinds):
        return {}
    frames, right = scan.attenuation(), right_geometry(scan)
    nz, z_offset = right.slab
    whole, half = (
        verdict(frames, scan.degrees, right._replace(slab=(count, z_offset)))
        for count in (nz, nz // 2)
    )
    width = "wide" if "wide" in scan.kinds else "contained"
    return {
        "the true slices are solved as given": not (whole.finding or whole.slab),
        f"half are noticed: {width}": bool(half.finding or half.slab),
    }


if __name__ == "__main__":
    threadpool_limits(1)
    first, stop, *kind = sys.argv[1:]
    tabulate(partial(measure, kind=kind[0] if kind else None), range(int(first), int(stop)))
