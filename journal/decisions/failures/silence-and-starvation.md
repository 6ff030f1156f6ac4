---
summary: Count silence only while we could have heard
status: stands
release: 0.1.0
replaced: Its pulses and probes, by [many-peers](../cluster/many-peers.md)
---

# Silence: whose time counts, and who can vouch for a peer

Turns, pulses and probes have since changed: see [a worker with 255 peers](../cluster/many-peers.md).

## The problem

A worker ended its epoch after 5 s of silence by the ordinary clock. That rolled back two kinds of
job in which nothing had failed: one whose processes were all suspended for 7 s, and one with 64
nodes on 4 cores ("node48 was silent for 5 s"). Real failures still had to be found in 5 s.

## Options

| Option | Verdict |
|---|---|
| A longer limit | Not built. It slows every real recovery, and some pause is always longer |
| A clock that stops while the judge doesn't run | Kept. It settles a pause of everything. It can't help a judge that runs while its peer doesn't |
| Slow that clock by the machine's load | Not built. The judge's machine says nothing of the peer's, and a busy job would find real failures late |
| Ask the peer's agent | Kept. The agent has a higher priority and little to do, and `/proc` tells it whether the worker is runnable, as opposed to stopped or deadlocked |

The agent is asked in the second half of the 5 s, so a verdict on a dead or cut-off node is no later
than before. Its word holds for 120 s at most, since a worker that spins for ever is runnable too. If
a whole node gets no core for 5 s, agent included, nothing tells it from a hung one.

Connections needed no clock: a timeout is waited out in eight slices, and a pause uses up one.

## What went wrong first

256² × 32, 64 nodes on 4 cores of a busy machine, one run each:

| Version | Cluster | Seconds | Rollbacks |
|---|---|---|---|
| 0.1.0 | private | 42.8 | 1 |
| The clock and the agent's word | private | 103.4 | 0 |
| The same | standing | no iteration after 30 | 0 |
| The same, with fewer pulses and inquiries | standing | 34.9 | 0 |
| The same, on a later commit | private | 40.0 | 0 |

The guess had been that patience was enough. But the watching was itself the load: 4,032 pulses a
second, each through two threads, and then an inquiry from every worker about every peer that had yet
to connect. The iterations took 12 s of the 103. Links within one machine can't be cut, so there only
neighbours in rank now exchange pulses. Of the peers that have yet to connect, one is judged at a time.

Starvation had one more way to stop a job. Two timeouts in a row while loading a save counted as proof
that both copies were damaged. A timeout now only ends the epoch.

## A worker that can't leave

A thread that is stuck in a library or on a disk can't be interrupted, and each wait that might cause
it can't be known in advance. So a worker exits if it is still in an epoch 10 s after its end. That is
safe wherever a crash is. It could hide a deadlock as a slow recovery, so the fault test of the exchange
fails if a survivor is replaced; the old parallel map, planted again, is caught by that rule.

## Second copies

A spare's death ends no epoch, so nothing looked at the copies until the next save. Ending the epoch
would have restored them, at the price of a rollback. Instead the leader reads the roster four times a
second, and asks the disks what they hold when it changes, and every 30 s in any case. If both copies
of something are gone while the team still has it in memory, it saves everything again.

## The election as a state machine

`Election` takes events and the time, and returns instructions. `tests/jobs/test_election.py` runs it
in a made-up cluster: 5,020 seeded schedules in 16 s on one core of a busy machine. They all passed at
the first try, which proved little. Of seven rules that were then deleted one at a time, the schedules
missed three: the wait for a worker that is about to start, the minority's delay, and a spare's respect
for a team that still works. Each now has a test that fails without it.

## Fault runs

On 4 cores, seven at a time: seeds 200 to 242 but 239, and the even seeds from 0 to 26. All 56 passed,
before the campaign was cut short. They cover every new fault and every hardship, but not every
pair of the two. Without the agent's word, the run that starves the leader rolls back and fails.

## One silent link

On 64 machines, TCP backed off on one congested link for 5 s during a large save. Both ends were healthy,
and the job went back to iteration 0.

| Option | Verdict |
|---|---|
| Ask the peer's agent whether the worker is alive | Not built. A worker that is stopped or deadlocked is alive too |
| Ask three other workers when they last heard the peer | Kept, for 15 s. It needs no new connection, and a peer that is lost to all gains no time |
| Ask the peer on a new connection | Kept, for 60 s. It shows that the link isn't cut, and serves a team of two |
| Reconnect and send again | Not built. Every message would need a number and a copy |

Witnesses can't tell a slow link from a cut one, so a single cut link is found after 15 s. But their word
also shows that the link is to blame, which used to take a second epoch of 6 s after the first 5. The limit of 15 s covers TCP's sixth retry, at
about 13 s. A word counts only if the witness heard the peer well after the asker did: the last pulses
of a paused peer are up to a second apart, and would delay every verdict by that much.
On imitation machines, 7 s of loss on one link no longer ends the epoch. It was not tried again on 64.
