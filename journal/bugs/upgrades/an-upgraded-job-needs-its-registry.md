---
summary: A job that an earlier release began started again if its registry was lost
status: fixed
release: 0.3.0
---

# A job that an earlier release began started again if its registry was lost

- **Found by:** an independent retest, run by a model. The volume was right, and the old saves stayed.
- **Cause:** Such a job keeps its old id, and the command asked the disks only for today's. So does a job whose folder has moved, or whose large scan was copied.
- **Fix:** A command that runs a job under another id stores an alias: its own id, and the whole specification. Receipts carry it, and one is written as soon as the save has been loaded.
  A command that finds neither a record nor a save looks at the receipts of the jobs that only the disks know, and records again the one with its id. That job is then compared with the command as any other is.
- **Not built:** Working out the old id. It leaves out the checks, `--out-on-nodes` and a large scan's chosen frames.
- **No resume is safe** with a registry that is lost before this release has run the job once. Earlier releases wrote no receipts. The data term could prove the frames and the geometry,
  but only the lost specification held the noise that set the strength of TV, which this release measures differently. Going on could give a volume that neither release would.
  So the command stops, names the save, and asks for the registry or `--restart`. It knows that the save is for its output by the work folder, or by the run's folder of drafts.
  At first `--restart` left that save, so it stopped every later job too, as a model's retest found. It now deletes it.
  To see whether the specification could be made again, we compared today's with 0.3.0's for five scans. Two agreed, and two had other corrections. One, with solder, had the same geometry and corrections but 6.7% stronger TV, which the job's id doesn't cover.
- **Cost:** Such a job's receipts grow by its specification, about 35 bytes for each angle.
- **Tests:** `test_an_upgraded_job_resumes_without_its_registry`, `test_one_that_loses_it_before_the_upgrade_stops_and_keeps_its_save` and `test_so_it_does_if_it_then_loses_its_registry`.

A retest, by a model, found that a command which joined a running job left its alias off the disks until the next epoch. Each commit now reads that key, which costs one more read of the registry.
The test is `test_an_alias_that_a_command_adds_during_an_epoch_reaches_the_disks`.
