---
summary: Filtered backprojection is a job of no iterations
status: stands
release: 0.1.0
---

# Filtered backprojection and previews

**Problem.** Users waited for a whole solve to see a volume.

**FBP is a job of no iterations.** The data term is already a backprojection, spread over the nodes, with
the examination, margin filling, offloading and output around it. Filtering the frames first makes it the
volume. The other way, summing trial slices for every z, runs on one machine and costs a factor of the
width more; it was not built. `iterations = 0` marks the job, so no other job's id changes.

The solver's weighting of 1 is a ramp too, but circular on a detector that is barely padded. FBP uses the
trials' sampled ramp at twice the width instead, and a period that folds no rows.

Untilted at 96²×16, FBP's mean was 2.7% above the simulator's voxel truth, which looked like a wrong scale.
The iterative volume had the same slice means to 0.2%: the truth averages layers that the rows sample. So
untilted tests compare with the solve, and tilted ones with the truth less its missing cone (slopes 1.007
and 1.010 at 20° and −35°).

**A preview is read beside the solver.** A collective step in the loop would give one exact iteration, but
every node would wait for the slowest reader, which under `--memory` reads its disk. Reading the last
save would show nothing for half of a short job. So a thread on each node samples the live rows and posts
them to the registry, which a login node can reach even when the workers listen on loopback only.

At 256²×64 with `--memory 230M` on three cores, the command took 1.4 s. The iterations around it took 0.06
to 0.08 s, in a run whose others took 0.05 to 0.17 s.
