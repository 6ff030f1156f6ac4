# Bugs of commands, batches and outputs

| Entry | Summary | Release | Status |
| --- | --- | --- | --- |
| [a-batch-dropped-a-scan-named-like-an-output](a-batch-dropped-a-scan-named-like-an-output.md) | A path is passed over only if its name and its content are those of an output | 0.5.0 | fixed |
| [a-batch-forgot-scans-that-were-moved](a-batch-forgot-scans-that-were-moved.md) | After the scans' folder was moved, a batch gave every scan a new name and solved it again | 0.7.0 | fixed |
| [a-batch-skipped-a-volume-that-was-not-the-requests](a-batch-skipped-a-volume-that-was-not-the-requests.md) | One function compares a volume with a request, labels and a large scan's content included | 0.5.0 | fixed |
| [a-cancel-missed-a-job-that-changed-its-run](a-cancel-missed-a-job-that-changed-its-run.md) | A user's cancel ends whichever run the job has at the moment of the swap | 0.5.0 | fixed |
| [a-copied-project-started-afresh](a-copied-project-started-afresh.md) | A job resumes in a copy of its whole project, and moved drafts and parts are found | 0.5.0 | fixed |
| [a-damaged-mosaic-was-called-written](a-damaged-mosaic-was-called-written.md) | A mosaic that had lost slices was reported as written, even under --overwrite | 0.7.0 | fixed |
| [a-dense-overlap-hid-steps-elsewhere](a-dense-overlap-hid-steps-elsewhere.md) | Steps between tiles were measured against the densest overlap, so those of 90% passed. | 0.7.0 | fixed |
| [a-draft-was-made-by-a-user-who-could-not-publish-it](a-draft-was-made-by-a-user-who-could-not-publish-it.md) | Nodes of another account made a draft that nobody could publish, and --overwrite accepted a folder that could not be moved | 0.7.0 | fixed |
| [a-failed-trial-deleted-the-earlier-one](a-failed-trial-deleted-the-earlier-one.md) | A trial that failed had already deleted the earlier one, and its error had no cause | 0.3.0 | fixed |
| [a-folder-volume-replaced-an-hdf5-volume](a-folder-volume-replaced-an-hdf5-volume.md) | `--save-format tiff` or `zarr` with `--overwrite` deleted an HDF5 volume that had no suffix | 0.3.0 | fixed |
| [a-full-disk-destroyed-the-report](a-full-disk-destroyed-the-report.md) | A full disk destroyed the earlier report, and the stump blocked the command | 0.3.0 | fixed |
| [a-full-log-ended-the-job](a-full-log-ended-the-job.md) | A disk that was full for a moment ended the job, if the command's log lay on it | 0.3.0 | fixed |
| [a-full-standard-output-gave-a-traceback](a-full-standard-output-gave-a-traceback.md) | Commands ended in a traceback when their standard output was on a full disk | 0.3.0 | fixed |
| [a-half-removed-work-folder-was-unusable](a-half-removed-work-folder-was-unusable.md) | A kill while a private cluster was being removed made its work folder unusable | 0.3.0 | fixed |
| [a-job-forgotten-meanwhile-stopped-other-commands](a-job-forgotten-meanwhile-stopped-other-commands.md) | A job that was forgotten just after it was listed stopped other commands | 0.3.0 | fixed |
| [a-kept-report-can-name-parts-that-are-gone](a-kept-report-can-name-parts-that-are-gone.md) | A command could succeed and name `--out-on-nodes` parts that the user had moved away | 0.3.0 | fixed |
| [a-kill-while-replacing-a-folder-volume](a-kill-while-replacing-a-folder-volume.md) | A kill while `--overwrite` replaced a TIFF or Zarr volume left nothing at `--out` | 0.3.0 | fixed |
| [a-killed-take-over-left-a-draft](a-killed-take-over-left-a-draft.md) | A kill while `--no-checks` took over a refused solve left a hidden draft for good | 0.3.0 | Replaced: The take-over, by [doubtful-volumes](../../decisions/job/doubtful-volumes.md) |
| [a-late-cancel-claimed-to-have-cancelled](a-late-cancel-claimed-to-have-cancelled.md) | `jobs cancel` says so if the job had finished | 0.5.0 | fixed |
| [a-lost-node-left-half-of-the-earlier-parts](a-lost-node-left-half-of-the-earlier-parts.md) | Under --out-on-nodes --overwrite, a cancel after a lost node left neither volume whole | 0.7.0 | fixed |
| [a-mosaic-forgot-what-its-tiles-knew](a-mosaic-forgot-what-its-tiles-knew.md) | Mosaics refused slabs at other stage heights, and were silent on relative or unequal densities. | 0.6.0 | fixed |
| [a-moved-batch-gave-a-name-to-another-scan](a-moved-batch-gave-a-name-to-another-scan.md) | After a move, a scan's content decides whether it has a name | 0.5.0 | fixed |
| [a-named-volume-passed-for-another-length](a-named-volume-passed-for-another-length.md) | A job that was lengthened after it had named its volume reported the old volume as the new | 0.6.0 | fixed |
| [a-page-showed-another-runs-volume](a-page-showed-another-runs-volume.md) | `report` showed another run's slices as this run's | 0.3.0 | fixed |
| [a-parameter-file-beat-the-call](a-parameter-file-beat-the-call.md) | A file's options give way to a call's arrays, and to every typed option that they can't go with | 0.5.0 | fixed |
| [a-paused-command-held-up-its-successor](a-paused-command-held-up-its-successor.md) | A suspended command held its job up for four minutes, though the same command had been run again | 0.3.0 | fixed |
| [a-power-loss-forgot-a-finished-job](a-power-loss-forgot-a-finished-job.md) | After a power loss, a job that had finished without its command could not be collected | 0.3.0 | fixed |
| [a-private-cluster-forgot-its-jobs-settings](a-private-cluster-forgot-its-jobs-settings.md) | A resume starts a node for each copy, and a collect keeps --memory | 0.5.0 | fixed |
| [a-program-did-not-end-after-its-job](a-program-did-not-end-after-its-job.md) | A program that called `reconstruct` once did not end after its volume was written | 0.3.0 | fixed |
| [a-queued-warm-start-waited-for-its-command](a-queued-warm-start-waited-for-its-command.md) | A job with --initial never began once its command had ended, though its nodes saw the volume | 0.7.0 | fixed |
| [a-refused-collect-changed-its-job](a-refused-collect-changed-its-job.md) | A command checks its outputs before it stores anything, and an interrupted collect is undone | 0.5.0 | fixed |
| [a-refused-limit-blocked-collect](a-refused-limit-blocked-collect.md) | `jobs collect` takes over an earlier `--memory` only if the job fits in it | 0.5.0 | fixed |
| [a-refused-run-replaced-its-parameter-file](a-refused-run-replaced-its-parameter-file.md) | The file of --write-config is written only once the job is accepted | 0.5.0 | fixed |
| [a-rerun-during-the-writing-was-ignored-or-failed-the-job](a-rerun-during-the-writing-was-ignored-or-failed-the-job.md) | A command that asked for another type or pixel size while the volume was written got the old parts, or failed the job | 0.7.0 | fixed |
| [a-returning-node-undid-a-restart](a-returning-node-undid-a-restart.md) | The record notes `--restart`, so that no run that was out of sight then takes the job back | 0.5.0 | fixed |
| [a-signalled-collect-kept-its-output](a-signalled-collect-kept-its-output.md) | A collect that was killed left the job writing to the collect's output, and over a volume there | 0.6.0 | fixed |
| [a-slow-command-was-taken-for-a-lost-one](a-slow-command-was-taken-for-a-lost-one.md) | A paused command failed its job, and a slow disk or link to it cost healthy nodes | 0.3.0 | fixed |
| [a-solved-job-kept-an-earlier-commands-outputs](a-solved-job-kept-an-earlier-commands-outputs.md) | A solved job that waits for a command writes what that command asks for | 0.5.0 | fixed |
| [a-sweep-killed-between-its-renames](a-sweep-killed-between-its-renames.md) | A resumed sweep neither starts from its own result nor keeps an old pixel size | 0.5.0 | fixed |
| [a-sweep-split-a-dotted-name](a-sweep-split-a-dotted-name.md) | Weights and rows were put before a name's last dot, even if no format followed it. | 0.5.0 | fixed |
| [a-virtual-scan-crashed-the-commands-exit](a-virtual-scan-crashed-the-commands-exit.md) | With a virtual dataset, `info` and `recon` did their work and then died of a segmentation fault | 0.3.0 | fixed |
| [accents-in-an-ascii-locale](accents-in-an-ascii-locale.md) | An accented path in a parameter file gave a traceback in an ASCII locale | 0.6.0 | fixed |
| [align-replaced-its-own-shifts-file](align-replaced-its-own-shifts-file.md) | Found shifts never take the place of the run's own --shifts-file | 0.5.0 | fixed |
| [an-answer-discarded-finished-tiles](an-answer-discarded-finished-tiles.md) | Answering one tile's question failed all finished tiles as made with other options | 0.7.0 | fixed |
| [an-earlier-commands-machine-split-the-volume](an-earlier-commands-machine-split-the-volume.md) | A job whose command had once run on another node's machine could never write its volume | 0.3.0 | fixed |
| [an-exact-volume-was-labelled-with-a-tolerance](an-exact-volume-was-labelled-with-a-tolerance.md) | A job that was solved exactly by default labelled its volume with a tolerance of 0.1 | 0.3.0 | fixed |
| [an-old-overwrite-replaced-a-later-volume](an-old-overwrite-replaced-a-later-volume.md) | --overwrite is for the volume that was there when it was given | 0.5.0 | fixed |
| [an-open-volume-was-called-foreign](an-open-volume-was-called-foreign.md) | A volume that a notebook had open in h5py was called another program's file | 0.3.0 | fixed |
| [another-volumes-shifts-were-replaced](another-volumes-shifts-were-replaced.md) | A list of shifts or a batch's report stays with a volume that stays | 0.5.0 | fixed |
| [another-work-folder-deleted-a-draft](another-work-folder-deleted-a-draft.md) | The same command with another `--work-dir` deleted a running job's draft | 0.3.0 | fixed |
| [batch-names-of-sweeps](batch-names-of-sweeps.md) | A batch gives no scan a name that ends like a sweep's or a doubtful volume's | 0.4.0 | fixed |
| [cancel-in-a-copy-harms-the-original](cancel-in-a-copy-harms-the-original.md) | `jobs cancel` in a copy of a work folder deleted the original's draft and saves | 0.3.0 | fixed |
| [cancel-in-the-old-folder-harmed-the-copy](cancel-in-the-old-folder-harmed-the-copy.md) | `jobs cancel` in the folder that a job was copied from deleted the saves and draft of the copy | 0.3.0 | fixed |
| [changed-scan-blocks-its-command](changed-scan-blocks-its-command.md) | A scan that changed under a job without its command blocked that command | 0.3.0 | fixed |
| [checked-command-gets-an-unchecked-job](checked-command-gets-an-unchecked-job.md) | A command with the checks on resumed, joined or collected a `--no-checks` job | 0.3.0 | fixed |
| [compare-ignored-where-volumes-lie](compare-ignored-where-volumes-lie.md) | Volumes of one shape but of different places are refused by `compare` | 0.5.0 | fixed |
| [ctrl-c-could-freeze-the-calling-program](ctrl-c-could-freeze-the-calling-program.md) | Interrupting `nearhit.reconstruct` could deadlock Python 3.11, if garbage was collected just then | 0.6.0 | fixed |
| [deleting-a-draft-emptied-linked-files](deleting-a-draft-emptied-linked-files.md) | A cancel or a resume emptied files that shared a draft's inode, or that a planted link led to | 0.7.0 | fixed |
| [dots-after-a-link-named-another-file](dots-after-a-link-named-another-file.md) | LINK/.. in an input's path starts where the link leads | 0.5.0 | fixed |
| [doubtful-volumes-replaced-others](doubtful-volumes-replaced-others.md) | With --overwrite, a doubtful volume replaced another job's, and doubtful parts deleted sound ones | 0.7.0 | fixed |
| [dropped-leader-replaces-report](dropped-leader-replaces-report.md) | A dropped leader replaced a finished job's report with parts that don't exist | 0.3.0 | fixed |
| [empty-folders-of-drafts-stayed](empty-folders-of-drafts-stayed.md) | An interrupted collect, or a cancel during a submission, left an empty folder of drafts | 0.5.0 | fixed |
| [finished-job-begins-again](finished-job-begins-again.md) | A job that finished as its command came back began again from nothing | 0.3.0 | fixed |
| [finishing-lengthened-a-settled-job](finishing-lengthened-a-settled-job.md) | Finishing a stopped job that had chosen its own end made it 12 iterations longer | 0.7.0 | fixed |
| [fork-keeps-the-work-folders-lock](fork-keeps-the-work-folders-lock.md) | A program that forked during `reconstruct` got an error for a finished job | 0.3.0 | fixed |
| [full-disk-blocks-cancel](full-disk-blocks-cancel.md) | On a full disk, `jobs cancel` could not free it | 0.3.0 | fixed |
| [ignored-options](ignored-options.md) | Options that would change the volume were accepted and ignored | 0.3.0 | fixed |
| [interrupted-arrays-blocked-their-call](interrupted-arrays-blocked-their-call.md) | A job that never read its arrays gives way to the next call with arrays | 0.5.0 | fixed |
| [large-mosaics-could-not-be-joined-or-read](large-mosaics-could-not-be-joined-or-read.md) | A mosaic failed with more tiles than open files, and one of over 16,384² pixels a slice could not be opened | 0.7.0 | fixed |
| [large-scan-cancels-a-queued-job](large-scan-cancels-a-queued-job.md) | Submitting a large scan cancelled another scan's queued job | 0.3.0 | fixed |
| [large-scan-gets-another-selections-job](large-scan-gets-another-selections-job.md) | A command for other frames of a large scan resumed, joined or changed the first choice's job | 0.3.0 | fixed |
| [late-kill-says-already-exists](late-kill-says-already-exists.md) | After a kill just as the volume was named, the same command said that it already exists | 0.3.0 | fixed |
| [late-threads-crashed-the-exit](late-threads-crashed-the-exit.md) | The relay's threads could outlive the command, and HDF5 then crashed at exit | 0.4.0 | fixed |
| [moved-work-folder-starts-afresh](moved-work-folder-starts-afresh.md) | A saved job started from nothing if its folder was moved or mounted elsewhere | 0.3.0 | fixed |
| [other-programs-files-passed-as-ours](other-programs-files-passed-as-ours.md) | Any Matplotlib picture, ImageJ slice or bare float32 volume passed as nearhit's own, and was replaced | 0.3.0 | fixed |
| [out-on-nodes-redirects-a-job](out-on-nodes-redirects-a-job.md) | A second command with `--out-on-nodes` redirected a running job | 0.3.0 | fixed |
| [out-was-a-link-or-a-mount-point](out-was-a-link-or-a-mount-point.md) | An `--out` that was a link was replaced, and one that was a mount point failed after the whole solve | 0.3.0 | fixed |
| [overwrite-held-for-other-volumes](overwrite-held-for-other-volumes.md) | --overwrite replaced later volumes in a mosaic, in a batch, from the same command, and while they were open | 0.7.0 | fixed |
| [parts-kept-the-old-pixel-size](parts-kept-the-old-pixel-size.md) | A corrected `--pixel-size` was ignored for a finished `--out-on-nodes` job | 0.3.0 | fixed |
| [parts-on-a-retired-node-were-called-written](parts-on-a-retired-node-were-called-written.md) | The command reported parts whose node had gone, and a restored report had the wrong length | 0.7.0 | fixed |
| [positions-of-tiles-were-misread](positions-of-tiles-were-misread.md) | A lone y motor was taken for x, and ambiguous tables were read in one way without a word. | 0.7.0 | fixed |
| [python-refused-a-list-of-numpy-weights](python-refused-a-list-of-numpy-weights.md) | `reconstruct` refused a list of NumPy numbers, and `find_geometry(out="/")` raised `ValueError` | 0.3.0 | fixed |
| [recon-missed-a-batchs-save](recon-missed-a-batchs-save.md) | Under --work-dir, each command looks in the other's folder | 0.5.0 | fixed |
| [recon-took-a-job-from-its-collect](recon-took-a-job-from-its-collect.md) | The first command is refused while jobs collect waits for its job | 0.5.0 | fixed |
| [report-follows-a-change-of-folder](report-follows-a-change-of-folder.md) | A relative `report` followed the calling program's change of folder | 0.3.0 | fixed |
| [reports-and-lists-of-shifts-were-replaced](reports-and-lists-of-shifts-were-replaced.md) | A report without figures replaced the full one, and two jobs with parts shared one list of shifts | 0.7.0 | fixed |
| [second-machine-gets-no-volume](second-machine-gets-no-volume.md) | The same command on a second machine said that it wrote a volume that it never got | 0.3.0 | fixed |
| [sigterm-was-held-while-the-scan-hung](sigterm-was-held-while-the-scan-hung.md) | `recon` ignored SIGTERM if the scan's mount hung as it started | 0.3.0 | fixed |
| [steering-confirmed-a-length-to-an-ended-job](steering-confirmed-a-length-to-an-ended-job.md) | Steering confirmed a new length for a job that had just finished | 0.7.0 | fixed |
| [the-command-crashed-after-its-summary](the-command-crashed-after-its-summary.md) | The command crashed or hung after its summary, in three runs of one fault campaign | 0.3.0 | fixed |
| [the-files-mask-and-a-changed-length-were-not-compared](the-files-mask-and-a-changed-length-were-not-compared.md) | A job resumed, and a batch skipped, after the file's pixel mask or the job's length had changed | 0.7.0 | fixed |
| [the-next-command-got-a-removed-work-folder](the-next-command-got-a-removed-work-folder.md) | A command that waited for a work folder got it just after it had been removed | 0.3.0 | fixed |
| [tiles-slid-along-parallel-wires](tiles-slid-along-parallel-wires.md) | Noise on a ridge of scores passed for a peak, and moved tiles by up to 6 pixels from exact motors. | 0.7.0 | fixed |
| [two-mends-of-outputs-went-too-far](two-mends-of-outputs-went-too-far.md) | A batch took another scan for a moved one, and no volume could be written on a disk without permissions | 0.7.0 | fixed |
| [two-publishers-both-won](two-publishers-both-won.md) | Two jobs with one output could both succeed, and one volume was lost | 0.7.0 | fixed |
| [two-trials-shared-one-draft](two-trials-shared-one-draft.md) | A second trial deleted a running one's slices, or mixed its own with them | 0.3.0 | fixed |
