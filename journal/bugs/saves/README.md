# Bugs of saves and offloaded state

| Entry | Summary | Release | Status |
| --- | --- | --- | --- |
| [a-cached-page-was-not-verified](a-cached-page-was-not-verified.md) | Damage to offloaded state was accepted if another reader had brought its page into the page cache | 0.4.0 | fixed |
| [a-callback-kept-closed-states-arrays](a-callback-kept-closed-states-arrays.md) | A callback kept a closed state's arrays until the collector ran | 0.7.0 | fixed |
| [a-cloned-data-folder-hid-its-twin](a-cloned-data-folder-hid-its-twin.md) | A node on a copy of another's data folder hid its twin's disk, which then filled up | 0.3.0 | fixed |
| [a-copied-work-folder-deleted-the-originals-saves](a-copied-work-folder-deleted-the-originals-saves.md) | Ending a job in a copy of its work folder deleted the original's saves on the local disks | 0.3.0 | fixed |
| [a-crash-just-before-a-load-failed-the-job](a-crash-just-before-a-load-failed-the-job.md) | A call to the disks that the epoch's end cancels never fails the job | 0.5.0 | fixed |
| [a-crash-while-writing-repeated-too-much](a-crash-while-writing-repeated-too-much.md) | A crash while the volume was written repeated the last iterations, and the fault test had been changed to hide that | 0.3.0 | fixed |
| [a-damaged-third-copy-was-never-mended](a-damaged-third-copy-was-never-mended.md) | A damaged third copy of a save was never mended, yet counted as a copy | 0.3.0 | fixed |
| [a-drain-kept-quiet-about-what-stayed](a-drain-kept-quiet-about-what-stayed.md) | A drained node names the parts of volumes and the only second copies that stay on its disk | 0.7.0 | fixed |
| [a-drain-took-a-save-without-a-leader-along](a-drain-took-a-save-without-a-leader-along.md) | The agents guard every save that no leader does, and a drain that can't move its copies fails | 0.5.0 | fixed |
| [a-failed-job-handed-nothing-off](a-failed-job-handed-nothing-off.md) | A launcher's job that stopped with an error could not resume on other machines, and nothing said which it needed | 0.3.0 | fixed |
| [a-failed-last-write-went-unseen](a-failed-last-write-went-unseen.md) | A failed write of offloaded state went unseen for 5 s, and the job saved what it had lost | 0.3.0 | fixed |
| [a-finished-solve-waited-for-a-save](a-finished-solve-waited-for-a-save.md) | A solve that had done its iterations stood still for a save that it then deleted | 0.6.0 | fixed |
| [a-forked-writer-saw-offloaded-arrays-change](a-forked-writer-saw-offloaded-arrays-change.md) | A forked writer's snapshot of an offloaded array mixed several iterations | 0.7.0 | fixed |
| [a-full-disk-stopped-saves-during-a-drain](a-full-disk-stopped-saves-during-a-drain.md) | A save is committed once two disks hold it, and a draining node waits for it | 0.5.0 | fixed |
| [a-job-gave-up-a-save-that-was-out-of-reach](a-job-gave-up-a-save-that-was-out-of-reach.md) | A job never starts again by itself; it waits or stops, and only --restart gives a save up | 0.5.0 | fixed |
| [a-job-went-over-to-a-save-on-one-disk](a-job-went-over-to-a-save-on-one-disk.md) | A lost run's save gets its copies before a running job goes over to it | 0.5.0 | fixed |
| [a-later-epoch-deleted-a-further-save](a-later-epoch-deleted-a-further-save.md) | The furthest whole save wins whatever its epoch, and a disk keeps it until it is passed | 0.5.0 | fixed |
| [a-launch-made-third-copies](a-launch-made-third-copies.md) | A launch's first ranks copied the saves of those that had yet to join | 0.3.0 | fixed |
| [a-lost-jobs-late-save-was-ignored](a-lost-jobs-late-save-was-ignored.md) | A command takes the further save of a run that the registry lost, though another run has begun | 0.5.0 | fixed |
| [a-program-wrote-to-a-retired-folder](a-program-wrote-to-a-retired-folder.md) | A program writes its node's folder only while a node that stays serves that folder | 0.7.0 | fixed |
| [a-refused-restart-deleted-saves-on-a-full-disk](a-refused-restart-deleted-saves-on-a-full-disk.md) | On a full disk, `--restart` deleted the saves although the command was then refused | 0.3.0 | fixed |
| [a-rerun-dropped-its-copies](a-rerun-dropped-its-copies.md) | The number of copies is part of the job's record, and a running job follows a later command's settings | 0.5.0 | fixed |
| [a-restored-registry-went-back-to-a-save-that-was-still-held](a-restored-registry-went-back-to-a-save-that-was-still-held.md) | After a restore, a node that had been down sent the job back to the backup's save | 0.3.0 | fixed |
| [a-restored-work-folder-began-again](a-restored-work-folder-began-again.md) | A work folder from a backup began again although the local disks held a save, or needed two nodes to find it | 0.3.0 | fixed |
| [a-resume-deleted-the-save-that-the-receipts-named](a-resume-deleted-the-save-that-the-receipts-named.md) | A disk deletes a save only once it holds the next one's receipt, and keeps room for that | 0.4.0 | fixed |
| [a-run-was-unsaved-while-its-disks-were-away](a-run-was-unsaved-while-its-disks-were-away.md) | A run is cancelled as unsaved only if every disk has answered | 0.5.0 | fixed |
| [a-slow-disk-deleted-a-restored-copy](a-slow-disk-deleted-a-restored-copy.md) | A disk deletes only the packs that a commit names, so a slow one spares copies that were restored meanwhile | 0.4.0 | fixed |
| [a-solved-volume-was-left-in-memory](a-solved-volume-was-left-in-memory.md) | A solved job tries to park until it can, and saves before it lets a draining node go | 0.7.0 | fixed |
| [a-stale-or-broken-run-displaced-the-job](a-stale-or-broken-run-displaced-the-job.md) | A user's solver went over to a finished, cancelled or broken run's save, and lost its own | 0.7.0 | fixed |
| [a-stopped-job-could-not-resume-elsewhere](a-stopped-job-could-not-resume-elsewhere.md) | After SIGTERM or SIGUSR1 the work folder often lacked the save that the record named | 0.3.0 | fixed |
| [a-team-of-one-drained-without-a-save](a-team-of-one-drained-without-a-save.md) | SIGTERM to all nodes cost a team of one its iterations since the last save, as its spares left at once | 0.4.0 | fixed |
| [an-old-disk-brought-back-a-cancelled-run](an-old-disk-brought-back-a-cancelled-run.md) | A node that returned with an old disk sent a job back to a cancelled run's save | 0.3.0 | fixed |
| [cancel-leaves-local-saves](cancel-leaves-local-saves.md) | `jobs cancel` left a launcher job's saves on the local disks | 0.3.0 | fixed |
| [checksums-past-the-memory-limit](checksums-past-the-memory-limit.md) | Checksums of thin bands took a job 12% past --memory, so they now lie in an array | 0.4.0 | fixed |
| [collect-could-not-use-a-confirmed-save](collect-could-not-use-a-confirmed-save.md) | Collecting never starts a job again, finds saves that the record lacks, and a warm start's saves hold its initial volume | 0.5.0 | fixed |
| [copies-were-closer-than-promised](copies-were-closer-than-promised.md) | Copies span half the ring and all racks, also after nodes join or are left out, and surplus ones go | 0.5.0 | fixed |
| [damaged-entries-on-disk-dropped-the-node](damaged-entries-on-disk-dropped-the-node.md) | An entry that its disk had damaged rolled `recon` back and cost the node its place | 0.3.0 | fixed |
| [damaged-scratch-got-into-saves](damaged-scratch-got-into-saves.md) | Damage in an offloaded array that is never saved got into confirmed saves | 0.7.0 | fixed |
| [damaged-total-on-disk](damaged-total-on-disk.md) | The offloaded total of the results has a mirror on disk, so its damage costs no iteration and no node | 0.4.0 | fixed |
| [drained-holders-left-during-a-commit](drained-holders-left-during-a-commit.md) | A disk is bound by a save from its first pack, and leaves in one step that no commit can miss | 0.7.0 | fixed |
| [earlier-machines-kept-saves-unnamed](earlier-machines-kept-saves-unnamed.md) | A job that finished on other machines left a save on the earlier ones, and nothing named it | 0.3.0 | fixed |
| [failed-save-not-tried-again](failed-save-not-tried-again.md) | A failed save was not tried again until the next was due, so a crash could repeat twice what the manual promises | 0.3.0 | fixed |
| [fewer-nodes-filled-the-disk](fewer-nodes-filled-the-disk.md) | Resuming on fewer nodes kept the others' copies, and could fill a disk that had held the job | 0.3.0 | Replaced: The others' copies now go with the first save, by [copies-across-failure-domains](../../decisions/saving/copies-across-failure-domains.md) |
| [fewer-ranks-could-not-reach-their-machines-saves](fewer-ranks-could-not-reach-their-machines-saves.md) | Fewer ranks could not reach the saves on their own machine | 0.3.0 | fixed |
| [full-registry-leaks-saves](full-registry-leaks-saves.md) | A job that finished while etcd was full left its saves on the disks for good | 0.3.0 | fixed |
| [futile-recoveries-were-miscounted](futile-recoveries-were-miscounted.md) | After any earlier recovery, 25 recoveries from one save did not stop the job | 0.3.0 | fixed |
| [links-between-other-nodes-counted-as-saved](links-between-other-nodes-counted-as-saved.md) | Files are shared only if the whole team has one device, and the leader looks for links in every folder | 0.5.0 | fixed |
| [loading-passed-the-memory-limit](loading-passed-the-memory-limit.md) | Readers of a save took an offloaded job past --memory, so they now follow its budget | 0.7.0 | fixed |
| [lost-copies-are-restored-onto-a-slow-disk](lost-copies-are-restored-onto-a-slow-disk.md) | After a node is lost, its copies can be restored onto a disk that the job has found slow, and saves wait for that | 0.6.0 | fixed |
| [lost-record-deletes-saves](lost-record-deletes-saves.md) | A restored or missing registry made nodes and commands delete saves | 0.3.0 | fixed |
| [offloaded-state-had-no-checksums](offloaded-state-had-no-checksums.md) | A bit that flipped in offloaded state was computed on, and saved with a good checksum | 0.3.0 | fixed |
| [one-dead-disk-stopped-every-recovery](one-dead-disk-stopped-every-recovery.md) | One dead or stalled disk under the cluster's folder stopped every recovery | 0.3.0 | fixed |
| [one-disk-and-a-silent-registry-crawled](one-disk-and-a-silent-registry-crawled.md) | With one disk up and etcd down, every iteration took 10 s | 0.3.0 | fixed |
| [one-file-was-called-two-copies](one-file-was-called-two-copies.md) | Linked files never replace true copies, and are not reported as saved | 0.5.0 | fixed |
| [only-a-commit-freed-room](only-a-commit-freed-room.md) | Failed saves and surplus copies go without a commit, and the plan has room for a lost node | 0.7.0 | fixed |
| [own-arrays-changed-unnoticed](own-arrays-changed-unnoticed.md) | A look at an offloaded array hid its damage, and an earlier view changed an array that is saved once | 0.7.0 | fixed |
| [own-state-failed-in-silence-or-for-everyone](own-state-failed-in-silence-or-for-everyone.md) | A user's solver left its block after a failed save, hung its other ranks, or spoilt the cluster's registry | 0.7.0 | fixed |
| [own-state-resumed-another-class](own-state-resumed-another-class.md) | A user's solver resumed the save of a geometry that differed in its class, and ended 45% off | 0.7.0 | fixed |
| [restarting-a-warm-start-on-a-full-disk-crashed](restarting-a-warm-start-on-a-full-disk-crashed.md) | The command that makes room knows the initial volume | 0.5.0 | fixed |
| [restored-registry-loses-saves](restored-registry-loses-saves.md) | After a registry was restored, a job that had saved since could not resume | 0.3.0 | fixed |
| [retired-nodes-counted-against-a-majority](retired-nodes-counted-against-a-majority.md) | No majority is counted, and a command whose save's holders stay away ends and names them | 0.5.0 | fixed |
| [rot-showed-only-at-a-recovery](rot-showed-only-at-a-recovery.md) | Damage at rest showed only at a recovery, so one rotten copy and one crash lost a save | 0.3.0 | fixed |
| [save-every-skipped-the-data-term](save-every-skipped-the-data-term.md) | Iteration 0 is saved under `--save-every` too | 0.7.0 | fixed |
| [saves-assumed-small-pages-and-links-across-folders](saves-assumed-small-pages-and-links-across-folders.md) | Direct I/O and hard links each fall back in one place | 0.4.0 | fixed |
| [saves-took-a-third-more-disk](saves-took-a-third-more-disk.md) | A job's saves took a third more disk than `plan` said, and `--memory` leaves some things out | 0.3.0 | fixed |
| [short-and-slowly-saving-jobs-repeated-too-much](short-and-slowly-saving-jobs-repeated-too-much.md) | On several machines, a crash repeated over two fifths of a short job, or of one whose saves are slow | 0.3.0 | fixed |
| [turns-in-the-queue-renewed-the-wait-for-holders](turns-in-the-queue-renewed-the-wait-for-holders.md) | A command's wait for a save's holders pauses in the queue, and no longer starts again | 0.5.0 | fixed |
| [unattended-job-keeps-saves](unattended-job-keeps-saves.md) | A job that finished without its command kept its saves for up to a minute | 0.3.0 | fixed |
