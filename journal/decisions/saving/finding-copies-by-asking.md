---
summary: Ask the disks what they hold, and don't record it
status: stands
release: 0.1.0
---

# Where a saved tile is: ask the disks, don't record it

## The problem

After a node dies, its tiles need a new second copy while the job goes on. The data term is saved
once and carried from one generation to the next, so its copies can move many times. The first plan
had the manifest name each tile's two holders, and `repair` return a new manifest. Walking that plan
through the faults that it had to survive showed three holes, before any code was written:

- A disk restored from a backup keeps its identity and lacks the newer packs. A manifest that names
  it claims two copies where there is one.
- A repair runs beside the next save. If that commits first, it carries the old holders forward.
- A crash between copying and committing the new manifest leaves copies that nobody knows about.

## Options

| Option | Cost of a save | What goes wrong |
|---|---|---|
| Holders in the manifest, rewritten by repair | nothing extra | the three holes; a second kind of commit |
| Holders in the registry, a key for each pack | operations grow with the nodes | the backup hole stays |
| **Ask the disks which packs they hold** | one listing of every disk | the leader would call every node |

The third was built, with the listing and the collection passed down a tree of 16 branches. With 40
nodes no node makes more than 32 such calls a save, and the registry sees the same number of
operations as with 3 (`tests/state/test_saves.py`). Manifests never change. The holders in them are
only a hint for readers, and words for the refusal.

Each commit lists the disks before its swap and restores whatever lacks two copies. So "a returning
node catches up before it counts" needed no code of its own: it counts for the files that it has.
Repair after a failure is the same routine, with every copy read through first.

## Two things found on the way

**Job ids come back.** An id is a digest of the command, so running a finished job again reuses it.
If its record were deleted, epochs would restart at 1, and a late collection from the old run at
epoch 3 would delete the new run's packs as "older". Records are therefore kept, epochs only grow,
and each run has a random suffix in its folder's name. The first version let a fresh run keep the old
run's last epoch; a worker of the old run could then have marked the new one done. A fresh run now
skips an epoch.

**Ports come back too.** A restarted node can get the port that a dead partner had, and would then
acknowledge its own second copy. Every request names the disk that it is meant for.

## What it still costs

The manifest, and the list of packs to keep, grow with the number of nodes, and the leader makes
both. After a failure the leader also sends one verification request for each copy.
