---
summary: Each copy's holder reports the time in its writes, and a copy on a disk that is ten times slower than another goes elsewhere
status: stands
release: 0.6.0
---

# Going round a slow disk

## The problem

A disk that failed or stalled for 10 s was passed by, but one that crawled was not. With one disk at 10 MB/s, a model's stress test saved nothing but iteration 0 for 51 s, and no notice said why.

## Options

| Option | Verdict |
|---|---|
| Start a third copy when one is late | A node's own disk is ten times as fast as its link, so every partner looks late |
| A least rate for all disks | On a busy shared file system, every pack would try every disk |
| **Compare the disks' own times** | Each holder times its writes, and a partner says so after every block |

A copy is given up if its disk is ten times slower than the fastest of the same save, takes under 30 MB/s, has over 2 s left, and others can stand in. If they then fail, the slow disk gets its copy after all.
The slow node's own packs go to two partners, so its link carries twice as much. Its disk is tried again in every save, which costs one block.

Two cases take a second save:

- A node that stages on its disk learns the others' rates only afterwards. For five minutes it then sends its tiles straight to others.
- A disk that slows down later already holds some of the data term, which each commit reads through. The next save writes that anew.

## What it gains

`python -m benchmarks.state.failures --nodes 3 slow_disk`: 512²×128 on three one-core imitation machines. Single runs on a busy machine, whose undisturbed jobs took 39 and 47 s:

| | Job, s | The data term was saved at | The state | The job says |
|---|---|---|---|---|
| Before | 44 | 11 s | Never | Nothing |
| Now | 46 | 8 s, as undisturbed | 27 s, for 26 undisturbed | "saves go round the slow disk of node n002" |
