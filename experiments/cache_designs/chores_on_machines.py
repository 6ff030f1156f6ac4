"""`benchmarks.cache.large`, with other priorities for the chores on half of the machines.

    python -m experiments.cache_designs.chores_on_machines OPTIONS OF THAT BENCHMARK

While lookups are recorded, a quarter of the machines do their chores in short turns, and a quarter
at idle priority. On both, a lookup keeps its core while it waits. The counts are printed for each.
"""

import os
from contextlib import suppress
from unittest.mock import patch

from benchmarks.cache import large
from experiments.cache_designs.chore_priorities import give_way
from nearhit.cache.remote import background
from nearhit.cache.remote.transport import link

_record = large.record


def set_process(pid, way):
    with suppress(OSError):  # it has been killed
        for thread in os.listdir(f"/proc/{pid}/task"):
            give_way(int(thread), way)


def record(team, options, stack):
    way = ("nice", "short turns", "nice", "idle")[team.rank % 4]
    if way == "nice":  # as in the product
        recorded = _record(team, options, stack)
    else:
        set_process(pid := team.cluster.local_member().pids.cache, way)
        with (
            patch.object(background, "give_way_on_one_core", lambda: give_way(0, way)),
            patch.object(link, "_SPIN", 1.0),
        ):
            recorded = _record(team, options, stack)
        set_process(pid, "nice")
    figures = recorded["figures"]
    for name in ("lookup calls", "calls over 5 ms by the wall clock", "hits from other clients"):
        figures[f"{name}, {way}"] = figures[name]
    return recorded


if __name__ == "__main__":
    with patch.object(large, "record", record):
        large.main()
