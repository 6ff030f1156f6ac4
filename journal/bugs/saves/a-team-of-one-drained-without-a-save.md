---
summary: SIGTERM to all nodes cost a team of one its iterations since the last save, as its spares left at once
status: fixed
release: 0.4.0
---
# A team of one drained without a save

**Seen.** On a busy machine, the fault test's rolling restart left a team of one, since the other workers were still starting.
The drain of all nodes that followed went back from iteration 18 to 7.

**Cause.** A draining node waited only for jobs in whose team it was, or whose copies it held. The spares were neither, so they left, and the
last save had no second disk.

**Fix.** A node also waits for a team of one that is draining. Signals don't arrive at one instant, so for its first 2 s it waits for any team of one.
Waiting for good was rejected: a spare that is stopped alone must be able to go.

Test: "a team of one drains with its spare", in `tests/faults/test_faults.py`.

**Also seen,** in seed 7305 of `tests/promises`: the save beside the writing of the volume was committed after the report had been made, and was announced
although the report lacked it. Progress now keeps its save from the state `finishing` on, which precedes the report.
