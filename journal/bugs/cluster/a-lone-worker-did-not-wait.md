---
summary: The first whole fault campaign found a lone worker that went on without a healthy node; a minority now waits for one whose worker answers
status: fixed
release: 0.4.0
---

# What the whole fault campaign found

The 485 seeds had only been run in parts. A first pass over all of them, after [the mirrored total](../saves/damaged-total-on-disk.md), found one more bug.

## A lone worker went on without a healthy node

In seed 337 a muted leader convicts the other two nodes. A convicted node lets the verdicts settle for 6 s before it returns, and these took 9 and 12 s.
But a minority waited only 5 s. So the first to return became a team of one, and the healthy other was reported as lost.

| Option | Verdict |
|---|---|
| Make every minority wait 15 s | Each real loss of most nodes, or of one of two, would cost 10 s more |
| Take a convicted node into the team if its worker answers | The cluster still counts it as dead, and it may never be let back |
| **A minority also probes the team's convicted nodes, and waits up to 15 s only if one answers** | Chosen |

The simulated elections have the case, and one in which the node never returns.

## Failures that came with the machine's load

- **Three seeds timed out** with eight runs on four cores. In the one that we traced, iterations went on steadily. A seed needs 40 to 60 core seconds, so the default of one run for each core is right.
- **Ten runs broke the deadline rule within three minutes**, on a shared virtual machine. In each of these unrelated clusters 1 to 3% of the lookups were overdue in the same seconds, against 0.015% at other times, and two hits were late.
  We take the cause for time stolen by the host, which the recorder can't see. That was not being recorded, so it is not proved.
- **Seed 121 had one hit after 31 ms**, of which 14 were a wait for a core before the cache's first look at the clock. A full garbage collection takes that client 16 ms, and the recorder's clock made new objects before it was read.
  In a loop, 618 of 618 collections began inside that clock. It now makes none, and 2 of 310 do. This fits the record, but is not proved either.

No limit, seed or workload was changed.

## The second pass

With both changes, one command ran all 485 seeds in 27 minutes, ten at a time on 32 shared cores. None failed.

| | |
|---|---|
| Faults, commits, resumes | 1,303; 20,857; 961 |
| `--no-cache` volumes | 226, equal to the undisturbed one |
| Cached volumes | 259, at most 0.022% from it |
| Lookup calls | 932,385. A tenth took over 5 ms by the wall clock, and 139 over 6 ms once waits for a core are taken off |
| Hits that were late because their process lacked a core | 371 |
