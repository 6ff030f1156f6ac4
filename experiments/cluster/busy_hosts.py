"""A model of jobs on 16 virtual machines whose hosts are busy in spells, under three rules.

`python -m experiments.cluster.busy_hosts`. In a spell a machine loses 15 to 60% of its time. Spells
last from 3 s to 5 minutes, with a uniform logarithm, and fill a twentieth of the time.
"""

from unittest.mock import patch

import numpy as np

from nearhit.recon.worker import stragglers

NODES, JOBS, SECONDS = 16, 100, 4000
WORK, WAITS, REGROUPING = 0.5, 0.2, 20.0
RULES = {"never drop": None, "slowness lasts to the end": 0.0, "today's": stragglers._FAULTY}


def slowness(random):
    """By second and machine."""
    factors = np.ones((SECONDS, NODES))
    for _ in range(random.poisson(SECONDS * NODES / 20 / 65)):
        start, length = random.integers(SECONDS), round(3 * 100 ** random.random())
        factors[start : start + length, random.integers(NODES)] = 1 / random.uniform(0.4, 0.85)
    return factors[300:]


def job(seed, iterations, drops):
    """Its seconds, and whether it dropped a machine."""
    factors = slowness(random := np.random.default_rng(seed))
    team, judge, now = np.arange(NODES), stragglers.Stragglers(0), 0.0
    for left in reversed(range(iterations)):
        work = WORK * NODES / len(team) * factors[int(now), team]
        work *= random.uniform(0.95, 1.05, len(team))
        now += (seconds := WAITS + work.max())
        late = (work - np.median(work)).clip(0)
        if drops and (found := judge.judge(seconds, late, work / 2, left)):
            team = np.delete(team, [found.rank, *found.others])
            judge, now = stragglers.Stragglers(NODES - len(team)), now + REGROUPING
    return now, len(team) < NODES


if __name__ == "__main__":
    for iterations in 80, 240, 1000:
        borne = np.array([job(seed, iterations, False)[0] for seed in range(JOBS)])
        for name, faulty in RULES.items():
            with patch.object(stragglers, "_FAULTY", faulty):
                runs = [job(seed, iterations, faulty is not None) for seed in range(JOBS)]
            seconds, dropped = np.array(runs).T
            print(
                f"{iterations} iterations, {name}: {seconds.mean():.1f} s, {dropped.sum():.0f} "
                f"jobs dropped a machine, and {(seconds > borne).sum()} lost by it"
            )
