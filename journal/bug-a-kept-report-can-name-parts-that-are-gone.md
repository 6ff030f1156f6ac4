# A command can succeed and name `--out-on-nodes` parts that the user has moved away (open)

- **Found by:** an independent retest, run by a model, of finishing while the registry is down.
- **How it shows:** A job finishes while etcd is down, its parts are moved away, and the cluster restarts. The same command, if it comes before the job's end is recorded, exits 0 and
  names them. That was 2 runs of 3. Nothing is lost.
- **Cause:** A later team records the kept report without looking for its files, and a command that attaches to a running job trusts the report.
- **No fix has been tried.** Solving again would replace the parts that were not moved, so the check belongs in the command, as in `finished_unseen`.
- **Test:** `test_a_kept_report_whose_parts_have_been_moved_away_does_not_count`, expected to fail.
