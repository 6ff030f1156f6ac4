---
summary: A job resumes in a copy of its whole project, and moved drafts and parts are found
status: fixed
release: 0.5.0
---

# A copied project started afresh

- **Found by:** an independent test of the operator's tools, which a model ran.
- **How it showed:** After `cp -a` of the folder with a scan and its work folder, the same command in the copy began at iteration 0, in silence.
- **Cause:** [An output that had moved with its work folder](moved-work-folder-starts-afresh.md) was recognised only if the original no longer needed the job. But a resumed job takes the command's own paths, so it can't harm the original.
- **Fix:** That condition is gone.
- **A retest**, which a model ran, copied a project while its job ran. The copy's record listed the original's workers, which answered that they served, so its own never began. A copy now forgets them, and then ends that epoch.
- **Elsewhere:** Two more places went by stored paths. `jobs cancel` and `jobs collect` left a moved project's folder of drafts, and now look beside the work folder too. A finished `--out-on-nodes` job whose data folders had moved said that its parts "already exist". They are now known by their names, and reported where they lie.
- **Tests:** `test_a_job_resumes_in_a_copy_of_its_whole_project_and_in_the_original`, `test_so_it_does_in_a_copy_of_a_project_that_still_runs`, `test_ending_a_job_in_a_moved_project_leaves_no_draft`, `test_a_finished_jobs_parts_are_reported_where_their_folder_has_moved`.
