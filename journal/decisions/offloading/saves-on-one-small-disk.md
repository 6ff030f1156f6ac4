---
summary: Where one machine's disk lacks the room for two copies of a save, its nodes share the files
status: stands
release: 0.4.0
---

# Saves on one small disk

## The problem

On one machine, a 2048²×512 volume of 8 GiB was refused with under 80 GiB free, and the error named no way out. That is the volume, and two
copies of the data term (8 GiB) and of two generations of the state (14 GiB each). Both copies lay on the same device.

## Options

| Way | GiB | |
|---|---|---|
| As it was | 80 | |
| Replace one copy of the old generation at a time | 66 | The last save has one holder meanwhile, which breaks promise 4 |
| Don't save the data term | 64 | A recovery would need the scan, and a refilled data term would not have the same bits |
| Keep one generation | 52 | The state could be saved only once, so a signal could not save |
| Compress | Unknown | What a state will compress to can't be planned. LZ4 left 98% of the dual ([offloading](offloading.md)) |
| Always share files | 44 | Every job on one machine would lose the second copy that mends a flipped bit |
| **Share files if two copies don't fit** | 44 | |

## What was chosen

A node syncs its pack, and its partner's agent takes a hard link to it in place of a copy. Each node's folder still holds the save by itself. So it
survives what two folders on one device did: a crash of either node, the loss of its folder, and a power cut. A flipped bit is still found, but has no
other copy to be mended from, so the job says that it shares files. A job that has the room is unchanged, and so is any team on several machines.
If a link is refused, the pack is copied as before.

The leader decides at the start of each epoch. A refusal now counts one copy, gives the shortfall, and names `--out` elsewhere and `--nodes 1` only where they would fit.

Tests: `tests/recon/room/test_small_disk.py`.
