---
summary: Ranks also count a job that began and ended between two looks at the roster
status: fixed
release: 0.5.0
---

# A short job was taken for one that never began

**Found by.** A failure of `test_one_rank_says_why_there_is_no_volume_once_rank_0_is_lost`, once.

**How it showed.** Rank 0 was killed during a small job. Another rank exited with 1, and said that rank 0 was lost before the job began.

**Cause.** The ranks knew only jobs that they had seen active, and they read the roster once a second.

**Fix.** If a rank saw none, it takes the jobs whose rows have changed since the ranks met.

**Test.** `test_a_job_that_began_and_ended_between_two_looks_is_no_failure`.

## The same cause left replaced parts on the nodes

- **How it showed:** `test_the_parts_of_an_ended_epoch_go_from_every_node` failed in two of four runs on a quick machine, and in none of four on busy cores.
- **Cause:** An agent judges an ended job's parts once, and again only when jobs come or go. It compared the set of active jobs at looks a second apart. A rerun of the same job that took less fell between two looks.
- **Fix:** It follows the roster's changes by their cursor, as the launcher does. Reading every job's record at every look would have cost the registry a read a second for each node and kept volume.
- **Test:** `test_replaced_parts_go_though_the_later_run_came_and_went_between_two_looks`, which has no clock and failed before.

## A rank's view of the roster was older than rank 0's node

On a loaded machine, a rank ended with a `KeyError` as it began to wait for the job's end. It may use a view that is a second old, which lacked rank 0's node.
A node that the view lacks now counts as up, since all have joined by then. `test_the_others_outlast_rank_0_only_while_its_job_runs` showed it once.
