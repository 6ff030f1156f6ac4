---
summary: A paused command failed its job, and a slow disk or link to it cost healthy nodes
status: fixed
release: 0.3.0
---

# A paused command failed its job, and a slow disk or link to it cost healthy nodes

**Found by** an independent retest of earlier fixes, run by a model. All need nodes that can't see the command's files.

**How it showed.**

- A command that was paused past the last iteration failed the job with "Directory not empty": it served two copies of `Begin` at once.
- When the command's disk stalled for 140 s, the leader was dropped as unable to reach it.
- On a working link of 100 kbit/s with a deep queue, three of four nodes were dropped, and writing took 173 s instead of 27 s.
- A command that was run again while the leader's link to it was silent waited for ever.
- A later test, also by a model: a silent link cost a node that was sending rows 52 s, of which 35 s passed without a notice. It is now 26 s and 10 s.

**Cause.** A request was given up after 120 s, or as soon as a ping on another connection failed, and was then sent again. But a ping queues behind
the write that it should check, and says nothing of a disk. The leader's neighbours called only the addresses that they had known before.

**Fix.** `recon/job/commands.py`. While it serves a request, the command beats on that connection. A beat, or bytes that move, count as life.
After 10 s without either, the worker says that it waits, but gives the request up only for a command that answers. Every search for a command ends with
a look at the orders. One command serves `Begin` and `Finish` one at a time, and either bears being overtaken by another command.

**Rejected.** Longer timeouts only move the limit. A ping that passes can't count as life, or a link that loses only large packets would never be left.

**Cost.** A thread for each connection to the command. A paused command is left for its successor after 10 s, not 5 to 10.

**Tests.** `tests/recon/command/test_slow_commands.py`.

**Mended later,** after leads of a retest by a model.

- A silent link to the command cost its node after 25 s, since neighbours were asked only once the user had been told. They are now asked after 2 s, and if they get through at once, the silence counts from its start.
- A command whose disk had stalled went on beating, so a second one with a sound disk was never asked, and after 10 minutes the first stopped the job. Its beats now say when it has waited 30 s for its disk.
  Workers then turn to a command that doesn't say so, and the job is stopped only if there is none. Leaving every slow command would have passed a long request to and fro for ever.
