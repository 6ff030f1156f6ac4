---
summary: A draining node stays for uncommitted packs, closes its disk in one step, and voids older listings by the record's version
status: stands
release: 0.7.0
---

# What binds a disk

## The problem

A commit lists the disks, and then swaps the job's record. A drain reads the record, and then exits. Each could miss the other, and a busy interpreter or a slow etcd stretched that window to seconds.

## Options

| Option | Verdict |
|---|---|
| List again after the swap, or let the guard mend it | No. The save has been confirmed by then, and may have no copy left to mend from |
| Stay while any uncommitted pack is on the disk | Needed, but not enough. A pack can arrive after the last look. And a killed program never gives its save up, so the drain would fail after 10 minutes |
| Raise the epoch to end a silent leader's save | No. It would fence a program that is only paused, or holds the interpreter's lock |
| Name the forsaken packs in the record | No. The record would grow with the nodes that drain |
| **Stay; close the disk in one step; move the record's version** | Chosen |

## How it works

1. A pack of the present epoch that is not older than the last save binds its disk, unless it is part of that save and has moved. The leader frees it by committing or by deleting it.
2. The last look is made under a lock that every answer of the disk passes (`Departure`). If it finds the packs that were judged, the disk never answers again. So nothing that the node hasn't judged is ever counted.
3. If a leader has been silent for 15 s, the node rewrites the record unchanged, under that lock. A commit swaps only at the version that it read before its listing, so it lists again, without this disk. If the commit got in first, the node sees it and stays.

The 15 s decide only whether an unconfirmed save may be lost. No confirmed one depends on a time.

Rule 1 alone would keep a node for ever beside saves that follow each other closely, since workers other than the leader don't read the roster. So the answer to a pack says that its disk is draining, and the sender then reads it.
