# Failures

| Entry | Summary | Release | Status |
| --- | --- | --- | --- |
| [checking-0.4.0-from-outside](checking-0.4.0-from-outside.md) | Before 0.4.0, two checks held records of clients and jobs under faults, and another projector's scans, against each promise | 0.4.0 | stands |
| [checking-0.6.0-from-outside](checking-0.6.0-from-outside.md) | Before 0.6.0, an independent check by a model held a record of jobs, users' state and lookups under 254 faults against each promise | 0.6.0 | stands |
| [failures-that-repeat](failures-that-repeat.md) | A node is left out after its second loss, for longer each time, and saves follow the observed rate of failures | 0.4.0 | stands |
| [fault-testing](fault-testing.md) | Record system calls, and hold the job at a gate | 0.1.0 | stands |
| [jobs-that-nobody-watches](jobs-that-nobody-watches.md) | Agents look after jobs that have no worker or command | 0.1.0 | stands |
| [nodes-that-come-and-go](nodes-that-come-and-go.md) | The team stops at a save to take on nodes that repay it, and to let drained ones go | 0.4.0 | stands |
| [parking-a-solved-job](parking-a-solved-job.md) | A solved job that lacks its command saves its last iteration and gives up its nodes, until a command or a collect fetches the volume | 0.6.0 | stands |
| [promises-from-outside](promises-from-outside.md) | Check the promises again with only what a user has | 0.1.0 | stands |
| [quiet-failures](quiet-failures.md) | Any thread's error, or a standstill, ends the epoch | 0.2.0 | stands |
| [recovery-without-a-coordinator](recovery-without-a-coordinator.md) | Any worker may start the next epoch | 0.1.0 | Replaced: Its turns and probes, by [many-peers](../cluster/many-peers.md) |
| [redoing-only-what-was-lost](redoing-only-what-was-lost.md) | Frames outlast an epoch and move between nodes, a later epoch takes over a draft's committed rows, and an absent etcd no longer holds up its callers | 0.6.0 | stands |
| [silence-and-starvation](silence-and-starvation.md) | Count silence only while we could have heard | 0.1.0 | Replaced: Its pulses and probes, by [many-peers](../cluster/many-peers.md) |
| [waiting-for-an-absent-save](waiting-for-an-absent-save.md) | Wait for a save's holders as long as solving again would take, then start again and keep the old packs | 0.4.0 | stands |
| [what-failures-cost-now](what-failures-cost-now.md) | Each failure's cost against its target, what is left of etcd's outages, and a campaign and an hour's soak | 0.6.0 | stands |
