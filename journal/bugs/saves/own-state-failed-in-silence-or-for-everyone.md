---
summary: A user's solver left its block after a failed save, hung its other ranks, or spoilt the cluster's registry
status: fixed
release: 0.7.0
---

# A user's solver left its block after a failed save, hung its other ranks, or spoilt the cluster's registry

**Found by** an independent test of `open_state`, which a model ran.

| How it showed | Cause | Fix |
|---|---|---|
| `copies=3.0` made every command on the cluster fail | No argument's type was checked, the ledger stored what it couldn't decode, and listing the jobs failed on any one record | Whole numbers of any type are converted at the door. The ledger decodes a record before it stores it. Listing and the queue skip an unreadable record, and a stored 3.0 reads as 3 |
| The block was left with status 0 after its last save had failed | The check was skipped once the mesh had ended, and it compared iterations, so a failed save of the loaded iteration passed | It always runs, and counts commits |
| One rank raised `TypeError`, and the others hung | Only three kinds of error were spread | All are |
| A loop of solves held 1.3 GiB under `memory="400M"` | An abandoned write's exception kept its frames, and so the save's copy, in a cycle | The frames are cleared |
| `bands(x[:, 0])` took the whole array into memory | Bands were cut by the view's bytes, but all between its bounds is read | They are cut by what they span. A row over a quarter of `memory` is refused |

**Left.** A row of between a twentieth and a quarter of `memory` is taken without reading ahead, but the one before it may still be on its way out. Loading a save of many ranks on few holds whole tiles.

**Test.** `tests/jobs/test_own_state_faults.py`.
