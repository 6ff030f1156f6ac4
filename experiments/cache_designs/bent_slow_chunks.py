"""One entry for a chunk that hardly moves beside the rest, also where its path is not straight.

    python -m experiments.cache_designs.bent_slow_chunks TIMES --beside --quick

It runs `benchmarks.reuse.families` with every limit on straightness so many TIMES as wide.
`journal/decisions/own-solver/cheap-calls.md` has the results.
"""

import sys

from benchmarks.reuse import families
from nearhit.cache.policy import slow_drift
from nearhit.cache.solve import judge

if __name__ == "__main__":
    times = float(sys.argv.pop(1))
    slow_drift._WITHHELD *= times
    slow_drift._UNEVEN *= times
    judge._STRAIGHT *= times
    slow_drift._FEWEST = 8
    families.main()
