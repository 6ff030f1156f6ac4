---
summary: Filling a detector's gaps took memory that `plan` and `--memory` didn't count
status: fixed
release: 0.3.0
---

# Filling a detector's gaps took memory that `plan` and `--memory` didn't count

An independent review of the manual, by a model, listed it. A 256-pixel scan with a gap of 20 columns took 205 MiB on a node with `plan`'s least figure of 188, and 240 with its 222 for the iterations.

Only the workers knew of gaps. The small solve that fills them takes up to 124 MB, and the sharper fill keeps the projections' spectra and the former fill beside the state.

The command and `plan SCAN` now look at the first view, and `MemoryNeeds` counts all three. The former fill is an array of the pager, so it goes to disk with the rest. The share is renewed by each command, so stored jobs get it too, and no id changes.

**Cost.** `plan SCAN` screens the scan. A scan with wide gaps needs at least 320 MiB a node. An opaque part that looks like a gap in the first view is planned for as one.

Tests: `test_filling_gaps_keeps_within_the_memory_that_plan_gives`, on real processes and also for a wide sample's grid (a case that the fix had dropped, and that passes), and `test_gaps_are_filled_alike_in_memory_and_on_disk`.
