---
summary: Wait for a save's holders as long as solving again would take, then start again and keep the old packs
status: stands
release: 0.4.0
---

# When every copy is out of reach

This rule [has been withdrawn](../../bugs/saves/a-job-gave-up-a-save-that-was-out-of-reach.md).

## The problem

Three of twelve nodes rebooted. The job stopped after 31 s and waited for a person, though its command was attached and its scan readable.

## The rule

Wait for as long as the save took to reach, scaled up for the smaller team, and at least 30 s. Then start again. Whenever the nodes return, that costs at most twice the better choice.
Each save records the job's working time. For an earlier release's save, an hour is assumed.

## One failure must not lead there

| Case | What tells it | What the job does |
|---|---|---|
| This worker is cut off, or the cluster is cut in halves | No more than half of the last team's machines answer or refuse a connection | Waits. A private cluster stops |
| All nodes stopped, and few are back | No node of the last team has lived through it | Waits until most are back and a command is attached |
| A private cluster was launched on other machines | The same | Stops, and names the machines |
| A holder's worker is gone, but its agent is up | Every node that is up is asked | Goes on from the save |
| Both copies are damaged | No disk is away | Stops |

Counting only the nodes that answer was considered first. But then a job that has lost three of four nodes would never go on, though their machines refuse connections and so are plainly not cut off.

## Keeping the old packs

A new run would have kept them for free, but the command, the drafts and the findings all go by the run. So the swap that raises the epoch moves the save to `set_aside`, and
collection spares its epochs. The disks' receipts still name it, so `Recall` ignores those. If it is whole again at a later election or command, and is further than the job has
got, the job takes it back. That also covers a job whose scan has gone meanwhile. Nothing watches for it in between.

In a trial on 4 nodes, two holders of iteration 1,150 were killed. The job started again after 87 s, took the save back once they had returned, and ended with the undisturbed volume, bit for bit.

A first version posted the same progress throughout the wait, so the command would have taken the workers for dead after 120 s. The progress now counts the wait.

## Tests

`tests/state/test_set_aside.py`, `tests/jobs/test_absent_save.py`, and `lose_every_holder` in the fault campaign. The checker lets a record drop its save only 30 s after the rig has destroyed that very save.
