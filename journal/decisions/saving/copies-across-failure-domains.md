---
summary: Space a pack's copies evenly round a ring of racks, hosts and names
status: stands
release: 0.4.0
---

# Copies go across the ring

## The problem

Second copies went two and three places along the sorted hosts. Any three neighbours held both copies of something, so a lost chassis or rack always stopped the job.

## Options

The counts are for 64 nodes and large saves.

| Second copy on | Fatal pairs, of 2,016 | Longest row that can be lost | Disks that serve a lost node's packs |
|---|---|---|---|
| Two on each side, as before | 128 (6.3%) | 2 | 4 |
| The opposite node | 32 (1.6%) | 32 | 1 |
| **The opposite node and its neighbour** | 64 (3.2%) | 31 | 2 |
| Four opposite nodes | 128 (6.3%) | 29 | 4 |

One partner is the safest. But one pair of real machines [carried only 40 to 215 MB/s](less-to-redo.md), and that partner would serve twice its share in a recovery. Two partners,
with two connections each, halve the old risk and keep four connections. **Its speed on real links has not been measured.** With three copies a node has two partners anyway, so all its packs go the same way.

## One policy

`Placement.choose` serves first writes, writes after a failure, and repairs. It adds whichever disk lowers the number of missing disks, hosts or racks, nearest to the place that is furthest from any copy.

- **Racks are tried, and hosts required.** If the only other rack is full or silent, a save in one rack is better than none. Each commit and each recount tries again, once for each pack.
- **A rack with over 8 times the disks of all others counts as none.** Slurm may hand out 63 nodes under one switch and 1 under another, which would then take 63 copies.
- **Copies within a quarter of the hosts get one more,** if no racks are known. Otherwise the data term of a job that began on two nodes, or under an earlier release, would stay on neighbours to the end.
- **The ideal disk is tried before any search.** Searching 1,000 disks took about 15 ms a pack, which the leader would pay for thousands of packs after a rack's loss.
- **Draining** is two more counts: disks and hosts that stay. So no special case is needed when all but one node drain.
- **The number of copies is in the save's record and receipts,** so agents keep it for a job without workers. Readers never needed the policy: they ask the disks, so earlier saves load as they are.

## Departed nodes' copies

The leader now collects in the folders that nodes have left inside the cluster's folder. That leaves their copies of the data term, which every save carries over.
Deleting those as surplus was rejected: a leader that was paused could delete a copy that a later epoch counts. Instead, a private cluster that resumes on fewer nodes saves the data term once more.
So "no copy of the last save is ever deleted" still holds, and the checker's rule for it is unchanged. Until that save, the disk holds more than before.
