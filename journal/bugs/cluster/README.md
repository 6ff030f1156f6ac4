# Bugs of clusters and their teams

| Entry | Summary | Release | Status |
| --- | --- | --- | --- |
| [a-copy-of-a-folder-used-its-originals-disks](a-copy-of-a-folder-used-its-originals-disks.md) | A copy has none of the original's nodes, local folders or drafts | 0.5.0 | fixed |
| [a-failure-waits-for-a-full-registry](a-failure-waits-for-a-full-registry.md) | With the registry's disk full too, a volume that can't be written ends the command only after two minutes | 0.3.0 | fixed |
| [a-faked-time-set-the-clock-back](a-faked-time-set-the-clock-back.md) | Six tests of silent peers failed together, now and then | 0.3.0 | fixed |
| [a-full-work-folder-stranded-the-ranks](a-full-work-folder-stranded-the-ranks.md) | Under a launcher, a full work folder made a finished job exit 1, and the other ranks never ended | 0.3.0 | fixed |
| [a-healthy-node-was-dropped](a-healthy-node-was-dropped.md) | Undisturbed jobs dropped a healthy node | 0.3.0 | fixed |
| [a-job-chose-the-wrong-nodes](a-job-chose-the-wrong-nodes.md) | A team leaves out nodes that would make it offload, and takes the nodes with the fewest jobs | 0.5.0 | fixed |
| [a-job-failed-in-silence-without-rank-0](a-job-failed-in-silence-without-rank-0.md) | After rank 0's machine was lost, a job that failed or had not begun ended with status 0 and no word | 0.3.0 | fixed |
| [a-job-lost-its-priority](a-job-lost-its-priority.md) | A job that had been sent back or had failed lost its priority, and an aged job blocked high ones | 0.7.0 | fixed |
| [a-login-never-rejoined-a-restored-etcd](a-login-never-rejoined-a-restored-etcd.md) | With a login, no node rejoined an etcd that was restored from a backup | 0.3.0 | Replaced: Its login after each timeout, by [a-stall-started-a-storm-of-logins](a-stall-started-a-storm-of-logins.md) |
| [a-lone-worker-did-not-wait](a-lone-worker-did-not-wait.md) | The first whole fault campaign found a lone worker that went on without a healthy node; a minority now waits for one whose worker answers | 0.4.0 | fixed |
| [a-loss-failed-a-job-at-its-least-memory](a-loss-failed-a-job-at-its-least-memory.md) | A job that a loss left short of memory failed, and now waits for the node | 0.7.0 | fixed |
| [a-lost-registry-skipped-the-floors-check](a-lost-registry-skipped-the-floors-check.md) | After a lost registry the floor's check was skipped, and with etcd down its refusal never came | 0.3.0 | fixed |
| [a-node-never-rejoined-a-restored-registry](a-node-never-rejoined-a-restored-registry.md) | A node never rejoined a registry that was restored from a backup | 0.3.0 | fixed |
| [a-node-that-doubled-iterations-was-kept](a-node-that-doubled-iterations-was-kept.md) | A node that doubled every iteration stayed in the team, though it is promised to go within a few | 0.5.0 | fixed |
| [a-node-that-may-not-write-failed-the-job](a-node-that-may-not-write-failed-the-job.md) | A node that saw the output but could not write there failed the job after its last iteration | 0.3.0 | fixed |
| [a-node-without-rows-failed-the-end](a-node-without-rows-failed-the-end.md) | With the registry down, an `--out-on-nodes` job failed at its end if a node had no part | 0.5.0 | fixed |
| [a-node-without-views-lost-a-race](a-node-without-views-lost-a-race.md) | A node without views could have all its spectra before it looked for them, which failed the job | 0.7.0 | fixed |
| [a-numpy-integer-crashed-nodes-without-shared-files](a-numpy-integer-crashed-nodes-without-shared-files.md) | Messages take NumPy's scalars | 0.5.0 | fixed |
| [a-paused-rank-never-ended](a-paused-rank-never-ended.md) | A rank that was paused while its job finished waited for ever, and so held its allocation | 0.4.0 | fixed |
| [a-renewed-certificate-ended-every-node](a-renewed-certificate-ended-every-node.md) | Once a renewed client certificate's predecessor had expired, any new connection to etcd ended the node | 0.3.0 | fixed |
| [a-restore-undid-what-a-user-had-asked](a-restore-undid-what-a-user-had-asked.md) | Restoring the registry under a running job brought back an earlier length, pixel size or run | 0.7.0 | fixed |
| [a-restored-registry-failed-a-finished-job](a-restored-registry-failed-a-finished-job.md) | A job whose save has gone is done if its volumes bear its run's mark | 0.5.0 | fixed |
| [a-restored-registry-named-dead-workers](a-restored-registry-named-dead-workers.md) | A registry that was restored under running nodes named dead workers, and the job stood still | 0.3.0 | fixed |
| [a-restored-run-left-overlapping-parts](a-restored-run-left-overlapping-parts.md) | After a restore, an `--out-on-nodes` job used an epoch's number again, and left overlapping parts | 0.3.0 | fixed |
| [a-second-launch-took-the-first-ones-ranks](a-second-launch-took-the-first-ones-ranks.md) | A second launch with the same work folder gave its ranks to the first, and both failed | 0.3.0 | fixed |
| [a-series-of-scans-under-mpirun-stalled](a-series-of-scans-under-mpirun-stalled.md) | A series of scans under mpirun, with one work folder, stalled for 120 s and failed | 0.3.0 | fixed |
| [a-shifted-band-of-a-large-scan-did-not-resume](a-shifted-band-of-a-large-scan-did-not-resume.md) | A large scan is compared over the same rows that the nodes read | 0.5.0 | fixed |
| [a-short-job-was-taken-for-one-that-never-began](a-short-job-was-taken-for-one-that-never-began.md) | Ranks also count a job that began and ended between two looks at the roster | 0.5.0 | fixed |
| [a-silent-link-to-the-command-or-etcd-hung-the-job](a-silent-link-to-the-command-or-etcd-hung-the-job.md) | One silent link to the command or to etcd hung a job, and a wait that the leader didn't share blocked the queue | 0.3.0 | fixed |
| [a-small-spare-failed-the-job](a-small-spare-failed-the-job.md) | A spare with too little memory was elected, which failed the job and then had its resume refused | 0.3.0 | fixed |
| [a-smaller-team-waited-for-a-recovery](a-smaller-team-waited-for-a-recovery.md) | A running job follows a smaller --nodes at once, from a new save | 0.5.0 | fixed |
| [a-staggered-start-failed-the-job](a-staggered-start-failed-the-job.md) | A job waits for the nodes that have its memory while a cluster starts | 0.5.0 | fixed |
| [a-stall-started-a-storm-of-logins](a-stall-started-a-storm-of-logins.md) | With an etcd login, one stall started a lasting storm of logins | 0.4.0 | fixed |
| [a-stalled-log-held-up-the-election](a-stalled-log-held-up-the-election.md) | With one node's disk stalled, the crash of another node's worker stopped the job | 0.3.0 | fixed |
| [a-stranger-got-a-proof](a-stranger-got-a-proof.md) | A stranger got the server's proof before proving anything, and could guess a short secret offline | 0.3.0 | fixed |
| [a-suspension-ended-every-rank-but-the-first](a-suspension-ended-every-rank-but-the-first.md) | Suspending a launcher's job for over 10 s ended every rank but the first | 0.3.0 | fixed |
| [a-worker-paused-at-the-start-cost-15-s](a-worker-paused-at-the-start-cost-15-s.md) | A worker that was paused when its job was submitted held the job up for 15 s, not 5 | 0.3.0 | fixed |
| [an-early-signal-left-ranks-waiting](an-early-signal-left-ranks-waiting.md) | A signal in a launch's first second left the surviving ranks waiting for 30 s, and their roll behind | 0.3.0 | fixed |
| [an-etcd-learner-ended-the-nodes](an-etcd-learner-ended-the-nodes.md) | A learner of etcd 3.6 answers with status 400, which ended nodes and jobs though other members served | 0.6.0 | fixed |
| [an-offloading-job-queued-beside-idle-nodes](an-offloading-job-queued-beside-idle-nodes.md) | A job that offloads in any case starts on idle nodes | 0.5.0 | fixed |
| [an-unreachable-node-gave-a-traceback](an-unreachable-node-gave-a-traceback.md) | `recon --cluster` ended in a traceback if the last node's name or network was out of reach | 0.3.0 | fixed |
| [another-users-folder-was-adopted](another-users-folder-was-adopted.md) | A cluster ran in a folder, and on a secret, that another user had made | 0.7.0 | fixed |
| [cluster-down-stopped-nothing-on-a-full-disk](cluster-down-stopped-nothing-on-a-full-disk.md) | On a full disk, `cluster down` stopped nothing | 0.3.0 | fixed |
| [cluster-up-mixed-releases](cluster-up-mixed-releases.md) | cluster up checks its nodes as node does | 0.5.0 | fixed |
| [down-on-a-copy-killed-the-original](down-on-a-copy-killed-the-original.md) | `cluster down` on a copy of a cluster's folder killed the original's nodes | 0.3.0 | fixed |
| [early-batches-of-rows-were-lost](early-batches-of-rows-were-lost.md) | Rows that reached an owner before it had opened its exchange could be lost, and the team then stood still | 0.4.0 | fixed |
| [etcd-refused-a-certificate-with-a-login](etcd-refused-a-certificate-with-a-login.md) | An etcd that wanted both a client certificate and a login refused every request | 0.3.0 | fixed |
| [failures-that-were-never-explained](failures-that-were-never-explained.md) | Four unexplained failures, tried again under load | 0.5.0 | fixed |
| [finished-parts-deleted](finished-parts-deleted.md) | A finished `--out-on-nodes` volume was deleted by a rerun, or by restoring the registry | 0.3.0 | fixed |
| [forgetting-deleted-a-running-jobs-record](forgetting-deleted-a-running-jobs-record.md) | Forgetting an ended job deleted the record of its next run | 0.7.0 | fixed |
| [kernels-moved-to-another-vector-width](kernels-moved-to-another-vector-width.md) | Kernels were sent as they were to nodes whose processors lay them out differently | 0.6.0 | fixed |
| [membership-flapped-in-an-even-split](membership-flapped-in-an-even-split.md) | In a partition of two nodes against two, the halves kept convicting each other and returning | 0.3.0 | fixed |
| [messages-were-neither-checked-nor-signed](messages-were-neither-checked-nor-signed.md) | Messages between processes had no checksum and no signature, and ranks listened on every interface | 0.3.0 | Replaced: Signing between machines, by [encrypted-records](../../decisions/cluster/encrypted-records.md) |
| [nodes-kept-a-token-that-etcd-refused](nodes-kept-a-token-that-etcd-refused.md) | Nodes never worked again once etcd's login was switched off | 0.7.0 | fixed |
| [nodes-that-returned-one-by-one-failed-the-job](nodes-that-returned-one-by-one-failed-the-job.md) | After `cluster down`, nodes that came back more than 30 s apart failed the unfinished jobs | 0.3.0 | fixed |
| [one-jobs-plan-stopped-the-queue](one-jobs-plan-stopped-the-queue.md) | An error in one waiting job's plan stopped the queue for everyone | 0.7.0 | fixed |
| [one-users-umask-stopped-a-shared-cluster](one-users-umask-stopped-a-shared-cluster.md) | On a cluster that several accounts share, one user's umask stopped all jobs, and a closed folder failed one | 0.7.0 | fixed |
| [one-wrong-secret-ruined-a-new-cluster](one-wrong-secret-ruined-a-new-cluster.md) | One wrong secret among nodes that started together ruined a new etcd cluster for good | 0.3.0 | fixed |
| [repeated-damage-stopped-a-job](repeated-damage-stopped-a-job.md) | Repeated damage to offloaded state stopped some jobs and not others, and named no node | 0.4.0 | fixed |
| [stalled-transfers-were-not-named](stalled-transfers-were-not-named.md) | The watch for stalled disks missed the transfers of offloaded state | 0.7.0 | fixed |
| [the-command-listened-on-loopback](the-command-listened-on-loopback.md) | The command faces a node on another machine, or goes by its own node's name | 0.5.0 | fixed |
| [the-portable-wheel-aborts-on-python-3-11](the-portable-wheel-aborts-on-python-3-11.md) | Native functions built with Python 3.12's headers returned `True` and `None` without counting the reference. | 0.5.0 | fixed |
| [the-queue-miscounts-memory-between-jobs](the-queue-miscounts-memory-between-jobs.md) | Waiting workers and recoveries can take memory that another job holds | 0.7.0 | open |
| [the-registry-gave-a-short-secret-away](the-registry-gave-a-short-secret-away.md) | The registry's checksums and the data folders' names use the stretched secret | 0.5.0 | fixed |
| [the-slurm-example-ended-with-a-machine](the-slurm-example-ended-with-a-machine.md) | With `examples/slurm.sh`, Slurm cancelled the whole job when one machine crashed | 0.3.0 | fixed |
| [three-waits-had-no-deadline](three-waits-had-no-deadline.md) | A lock, a team that had stopped for a save, and lost races for the registry could wait for ever | 0.3.0 | fixed |
| [two-ranks-stopped-one-job](two-ranks-stopped-one-job.md) | A rank takes over only once the beat of the one in charge is missed | 0.5.0 | fixed |
| [two-waits-that-are-still-open](two-waits-that-are-still-open.md) | With etcd down an `--out-on-nodes` job never ended, and `reconstruct` waited as long as a disk stalled | 0.3.0 | fixed |
