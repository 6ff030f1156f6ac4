---
summary: Damage at rest showed only at a recovery, so one rotten copy and one crash lost a save
status: fixed
release: 0.3.0
---

# Damage at rest showed only at a recovery, so one rotten copy and one crash lost a save

**Found by** the independent review of the journal and the manual, run by a model. The data term is written once, so its copies had the whole job to rot in.

**Cause.** Commits and guards took a disk's word for the packs that it listed.

**Fix.** A commit reads both copies of what it carries over. The leader, or for a job without one the first holder, also reads every copy through for a
fiftieth of the time. Both look without the commit's lock, and take it only to mend. A copy counts as damaged only if its disk still lists it afterwards,
since a later save may have replaced it meanwhile. The reading has its own thread, or it would delay restoring a lost holder's copies by minutes.

**Rot and the loss of the other holder between two readings** leave one damaged copy, so that copy must mend itself. The unused half of a pack's first page now holds the XOR of all its 2 KiB stripes.
If an extent verifies nowhere, the reader reads a copy through, which gives the flipped bits, and tries them on each stripe of the extent until its checksum matches. So any damage within one stripe of a pack is mended.
No file grows, and earlier packs open as before. The XOR is native, since agents have no NumPy, and takes as long as the checksum.

**A later independent test**, which a model ran, zeroed one 4 KiB sector, which spans two stripes, and flipped a bit in a pack's first 16 bytes. Each lost the save. The parity is now a whole page after the tiles,
so each pack grows by 4 KiB. A pack is refused for its first page only if that plainly names another format, since the checksums vouch for the tiles. Packs with the half-page parity open whole, but can't mend themselves.

**What that could not mend.** Damage to two pages of the only copy, or a sector that can't be read. Any code has such a limit, short of a third copy: `--copies 3`.

**Cost.** Each commit reads 8 bytes a voxel in the background, beside the 14 to 28 that the save writes.

**Test.** `tests/state/test_rot.py`.

**A third independent test**, run by a model, lost a save to garbage in a pack's format number, and to two rotten bytes, each with the other disk gone. The pack was one of the data term, which the scan could have given again. Three changes in 0.6.0:

| Cause | Fix |
|---|---|
| A pack vouched for itself, and garbage can't be told from a later format | No reader looks at the first page. The manifest has its own format number and the tiles' checksums |
| One page of XOR served a whole pack, and an unreadable sector ruled out its copy | [Reed-Solomon parity](../../decisions/saving/reed-solomon-parity.md) for each block, with which the holder mends any four pages. A pack of 0.5.0 still mends one, by its XOR |
| One lost extent of the data term failed the load | The data term is loaded first and by itself. If any rank lacks some, the team makes all of it again, and then loads the state |

**Making the data term again.** It comes before the state's load, since the set-up and the state together may not fit in memory. The volume has the same bits as an undisturbed job's.

- It is done only while a command attends. Otherwise a holder that is merely away would leave the job waiting for a command, where it now waits for the holder.
- Another release may make another data term, so such a job repeats its iterations. Comparing the new rows with those that survived was rejected, since none need survive.
- A warm start's lost volume is read from its file again.
- A job under `--approximate-region` still stops: its data term needs a coarse solve, which comes before the save is opened.

The tests are in `tests/recon/recovery/test_lost_data_term.py`.

**Rot in the parity itself.** An independent tester, a model, spoilt all four parity shards of a block, and 100 s of scrubs left them. One more bad page and the other disk's loss then lost the save.
Every reading of a copy now checks its parity too, which is 3.5% more bytes, and the holder renews a rotten one in place from the tiles that it has just verified.

| Option | Verdict |
|---|---|
| Count such a copy as damaged, so that the leader replaces it | No: on a full disk, two copies with sound tiles would then count as none |
| Append a fresh parity | No: a disk that keeps spoiling it would grow the file without end |
| **Write it in place** | It takes no room and no epoch. It is done only if the file's size is exactly that of these tiles and their parity, so it can touch no tile, even if the first page is rotten |

Our first test of it could never have passed: it spoilt the tile with a helper that also erases the parity.
A file of another size is left as it is. That is a pack of an earlier release, or a copy that was made while its manifest was out of reach, which holds the original's parity inside a second one.
