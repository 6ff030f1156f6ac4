---
summary: When the floor's check stopped a run after its last iteration, the solve was lost
status: fixed
release: 0.3.0
replaced: The take-over, by [doubtful-volumes](../../decisions/job/doubtful-volumes.md)
---

# When the floor's check stopped a run after its last iteration, the solve was lost

- **Found by:** independent testing by a model.
- **How it showed:** The refused volume could be had only by solving again with `--no-checks`, and the first job's saves and draft stayed.
- **Cause:** A command without checks is another job, and the last iteration was seldom saved.
- **Fix:** The nodes save the last iteration before they record a refusal. A `--no-checks` command that is otherwise the same gets hard links to that save's packs,
  records them as its own job's, and cancels the refused job. It then only writes the volume.
- **Not built:** Letting that command finish the job with checks. A paused command with checks would wake to a finished job, and parts on the nodes would lie under the wrong id.
  Naming the volume before the error, which would replace an earlier volume with one that is known to be wrong.
- **Limits:** One node saves nothing, and neither does a job whose registry is down. Without hard links, or if the job without checks has a record already, the command solves again.
  If the user turns to `--allow-negative`, the refused job stays until `nearhit jobs cancel`, as any stopped job does, and the command says so.
- **Retest:** An independent one, run by a model, found that the refused job's saves on an earlier allocation's machines were named by the new job's id. The pattern now covers both.
- **Open:** On one node, or while the registry is full, the refused solve is still done again: `test_a_refused_solve_on_one_node_is_taken_over_too` is expected to fail.
  Neither can commit a save. We weighed keeping the refused draft in its place, and did not build it: the nodes would have to finish a volume that is known to be wrong, and another job would have to name it.
- **Cost:** One more save before a refusal, and a new request to the nodes' disks.
- **Tests:** `test_the_refused_volume_can_be_had_without_solving_again` and `test_but_never_by_a_command_with_checks`.
