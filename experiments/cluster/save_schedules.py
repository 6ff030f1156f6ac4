"""A model of what a crash costs under each schedule.

    python -m experiments.cluster.save_schedules

A job sets up for 15 s, iterates 80 times in 45 s and writes for 15 s. A crash costs a restart of
6 s, and all since the start of the last save that has been committed. Before the first, it costs
all that has been done. The data term's save starts after iteration 1, and has 4/7 of the bytes.
"""

import numpy as np

from nearhit.recon.worker import save_schedule

SET_UP, ITERATIONS, PACE, WRITING, RESTART = 15.0, 80, 45 / 80, 15.0, 6.0
WHOLE = SET_UP + ITERATIONS * PACE + WRITING


def scheduled(cost, redone):
    """The iterations at which the product's schedule starts saves."""
    save_schedule.MOST_REDONE = redone
    schedule, started = save_schedule.Schedule(0, 64, True, -SET_UP), [1]
    schedule.cost = cost
    for iteration in range(1, ITERATIONS):
        schedule.note_iteration(iteration * PACE)
        gap, first = (iteration - started[-1]) * PACE, len(started) == 1
        if gap >= cost and schedule.is_due(iteration, ITERATIONS, gap, first):
            started.append(iteration)
    return started[1:]


def ratio(at, starts, cost):
    committed = [(SET_UP + PACE + cost * 4 / 7, SET_UP)]
    committed += [(SET_UP + start * PACE + cost, SET_UP + start * PACE) for start in starts]
    kept = [state for when, state in committed if when <= at]
    return 1 + (at - max(kept) + RESTART if kept else at) / WHOLE


for cost in (5, 8):
    plans = {"half way": [32]}
    for redone in (0.4, 0.25):
        plans[f"redo {redone}"] = scheduled(cost, redone)
        plans[f"redo {redone}, and last"] = [*scheduled(cost, redone), ITERATIONS]
    plans["back to back"] = list(range(1, ITERATIONS + 1, int(np.ceil(cost / PACE))))[1:]
    for name, starts in plans.items():
        ratios = [ratio(at, starts, cost) for at in np.linspace(0, WHOLE, 1000)]
        points = [ratio(share * WHOLE, starts, cost) for share in (0.25, 0.5, 0.8, 0.97)]
        print(
            f"a save of {cost} s, {name:19} {len(starts):2} saves, mean {np.mean(ratios):.2f}, "
            f"worst {max(ratios):.2f}, at 25, 50, 80 and 97%:",
            *(f"{point:.2f}" for point in points),
        )
