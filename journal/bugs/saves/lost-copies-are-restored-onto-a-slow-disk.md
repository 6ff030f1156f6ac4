---
summary: After a node is lost, its copies can be restored onto a disk that the job has found slow, and saves wait for that
status: open
release: 0.6.0
---

# Lost copies are restored onto a slow disk

An independent tester, a model, ran four nodes with one disk at 1 MB/s, and lost another node in iteration 21. In two of two runs the job restored 74 MB onto the slow disk, though two sound ones were up, and saved nothing in the other 59 iterations. The volumes were right.

A new epoch begins with fresh `DiskRates`, and `Copies.ensure` never asks them. Not yet tried: watching the rate there too, as a save's own writes do.
