"""Runs the cache process and the client's chores only while the solver leaves the core idle.

PYTHONPATH=experiments/cache_designs/idle_chores \
    python -m benchmarks.cache.large --clients 20 --gbit 10
"""

import os

os.SCHED_BATCH = os.SCHED_IDLE
