---
summary: Frames outlast an epoch and move between nodes, a later epoch takes over a draft's committed rows, and an absent etcd no longer holds up its callers
status: stands
release: 0.6.0
---
# Redoing only what was lost

A stress test by an independent model found three failures that cost far more than they must, on machines that share no files with the command.
`python -m benchmarks.state.failures` has them. These are single runs on four imitation machines of one busy core, with 100 Mbit/s at the command in the first three rows:

| Case | Before | Now |
|---|---|---|
| 512²×128 and 30 iterations, undisturbed: seconds to the first save | 15 | 14 |
| The same, with a node lost just before it. 5 s go on noticing that | 30 | 23, so 30% of the set-up is repeated |
| A node lost in the output of that cached job, which had not saved its last iteration: seconds more | 27 | 26. **No gain:** it solves again from its last save, and writes every row |
| 256²×64, etcd paused from iteration 20 on: seconds until the volume has its name, and until the command ends | | 16 and 17, of which the solve took 4 |
| The same with a node lost: seconds from etcd's return to the next iteration | | 2.1 |

## A node that is lost in the set-up

The survivors fetched the whole scan again. A worker now holds its frames until the job has its first save.

Holding them is not enough, since every share moves when the team shrinks: a survivor would keep half to three quarters of its new one. Giving the lost node's views to the others, in pieces,
would need spectra in several spans for each node. So the shares stay ranges, and **the nodes hand frames to each other** over their own links. Only the lost node's cross the command's again.
The same step mends the shares that screening moves, when it leaves frames out.

The transforms and the backprojection are still repeated. Each row of the data term needs every plane, and each plane every view, so a lost node's rows cost a whole backprojection.
Only a save spares that.

## A node that is lost in the output

Every epoch began a draft of its own, which is [how a hung one is fenced](../job/fencing-the-output.md). Now a draft says which **solve** its voxels are of.
An epoch with the same one renames the draft to be its own, and skips the committed rows. The rename fences as the deletion did, and a write that was under way has the right bits anyway.

| Question | Answer |
|---|---|
| Which epochs have the same voxels? | All of an exact job's. Of a cached job's, those that load the save of the last iteration, and the one that made it. Mixing two cached solves would stay within the drift, but no check would have seen that volume |
| What was committed in mid-write? | Nothing: each node committed once, and all finish together. Rows through a command now go in four bands, with a commit at most every second |
| What if the command changes between a band's blocks and its commit? | The commit lists its blocks, and a command that has not written them all ignores it. Before, the node just wrote them again, which a later epoch can't know to do |
| Drafts that the nodes write themselves? | They are begun anew. An NFS client can go on using a folder's old name, and such writing is quick |

A cached job kept nothing at first, since it saved its last iteration only if the writing dragged on. But while a command takes the rows, the nodes' cores and links are idle.
So that save now begins as soon as the misfit is measured, and nothing waits for it. A loss before it is committed still repeats the iterations since the last save, and every row.
So does one in a job whose nodes lack the memory to stage that save, or are still busy with the one before.

We also tried to write while the levels are still being fitted, and again if they turn out to be needed. That would gain about a second on the slab.
It was dropped before it was built: a request that a node has given up may be served later, which is harmless only while every write of a block has the same values.

## etcd is away

Progress and the report already had a way round the registry. But each call first waited 10 s for etcd, in the leader and in the command, and the end of a job makes several.
Once etcd has been silent for a whole timeout, one request now waits for its return, and the others fail within half a second without being sent. An overloaded etcd gets fewer requests that way too.
The first 10 s of an outage still show no progress.
