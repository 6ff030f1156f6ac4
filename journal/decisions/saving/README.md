# Saving

| Entry | Summary | Release | Status |
| --- | --- | --- | --- |
| [copies-across-failure-domains](copies-across-failure-domains.md) | Space a pack's copies evenly round a ring of racks, hosts and names | 0.4.0 | stands |
| [deleting-saves](deleting-saves.md) | A finished job's large packs lose their names at once, and another process waits for the disk to free them | 0.6.0 | stands |
| [finding-copies-by-asking](finding-copies-by-asking.md) | Ask the disks what they hold, and don't record it | 0.1.0 | stands |
| [freeing-room-without-a-commit](freeing-room-without-a-commit.md) | The leader clears failed saves away, each holder checks before it sheds a copy, and the plan has room for one lost node | 0.7.0 | stands |
| [going-round-a-slow-disk](going-round-a-slow-disk.md) | Each copy's holder reports the time in its writes, and a copy on a disk that is ten times slower than another goes elsewhere | 0.6.0 | stands |
| [knowing-a-job-by-its-request](knowing-a-job-by-its-request.md) | A job is known by its options and its raw scan, keeps what it began with, and older jobs are migrated in one module | 0.4.0 | stands |
| [less-to-redo](less-to-redo.md) | Save so that a crash costs a bounded share of the job | 0.2.0 | Replaced: When to save, by [saves-by-their-cost](saves-by-their-cost.md) |
| [packs-and-direct-io](packs-and-direct-io.md) | A save is one pack, written directly to two disks | 0.1.0 | stands |
| [real-power-loss-and-bad-links](real-power-loss-and-bad-links.md) | Power loss during saves, and delay and loss on links, on separate machines | 0.6.0 | stands |
| [reed-solomon-parity](reed-solomon-parity.md) | Each block of a pack has Reed-Solomon parity from ISA-L and PyECLib, which mends any four bad pages | 0.6.0 | stands |
| [saves-between-machines](saves-between-machines.md) | Spread a save over partners, and don't compress it | 0.1.0 | Replaced: When to save, and giving way, by [less-to-redo](less-to-redo.md). The partners, by [copies-across-failure-domains](copies-across-failure-domains.md) |
| [saves-by-their-cost](saves-by-their-cost.md) | A job measures what its saves cost the solve, spends a twentieth on them unless a crash would repeat two fifths, and sends its last iteration only if the writing drags on | 0.6.0 | stands |
| [what-a-save-costs](what-a-save-costs.md) | A save takes 2 core-seconds a GB beside the link's 7; packing would gain a tenth of that, and sending the parity or waiting for gaps nothing | 0.6.0 | stands |
| [what-binds-a-disk](what-binds-a-disk.md) | A draining node stays for uncommitted packs, closes its disk in one step, and voids older listings by the record's version | 0.7.0 | stands |
