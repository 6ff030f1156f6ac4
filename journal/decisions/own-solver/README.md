# The cache in users' solvers

| Entry | Summary | Release | Status |
| --- | --- | --- | --- |
| [a-call-with-cold-caches](a-call-with-cold-caches.md) | A call's arithmetic on keys is native, and its digest comes from the key's pass | 0.4.0 | stands |
| [a-common-beat](a-common-beat.md) | Ranks whose hits don't shorten their iterations hit on a common beat, and dear trials need more evidence | 0.4.0 | stands |
| [a-hits-roofline](a-hits-roofline.md) | Memory bounds the gain on 2 ms calls, and over sockets a client spends on sharing only what a fetch could save | 0.4.0 | stands |
| [a-solve-is-not-its-job](a-solve-is-not-its-job.md) | Clients claim their locations every 16 calls to show that one solve has the job's name, and no life begins on a path fast enough to be taken for swinging | 0.7.0 | stands |
| [arena-and-checksum](arena-and-checksum.md) | Each client owns its memory, and verifies as it copies | 0.1.0 | stands |
| [be-told-the-detail](be-told-the-detail.md) | Near hits need `detail=`, which caps the norm of each error; the search for an input's faintest part is gone | 0.6.0 | stands |
| [channels-are-declared](channels-are-declared.md) | A FISTA names its channels with `channels=`, and none is detected | 0.4.0 | Replaced: By [be-told-the-detail](be-told-the-detail.md) |
| [cheap-calls](cheap-calls.md) | One loss budget and one probe schedule decide which calls use the cache | 0.2.0 | stands |
| [earlier-figures](earlier-figures.md) | The manual's figures for users' solvers before they were measured again, most of them from 0.5.0 or earlier | 0.6.0 | stands |
| [evicting-by-the-cycle](evicting-by-the-cycle.md) | Keep a stable subset, where LRU would keep nothing useful | 0.1.0 | stands |
| [exact-repeats](exact-repeats.md) | Inputs that repeat within an iteration skip the gates and have their own account, and trials go to the longest waiting | 0.4.0 | stands |
| [keywords-by-signature](keywords-by-signature.md) | A function gets `location=` and `scale=` by its signature, and an ambiguous call stops | 0.4.0 | stands |
| [lives-under-momentum](lives-under-momentum.md) | A solver with momentum gets lives near its end while its path is smooth, and must end settled; errors count as under the longest stable step | 0.6.0 | stands |
| [measuring-the-norm](measuring-the-norm.md) | Each location's norm is bounded by a few Lanczos probes before its first life, which costs the FISTA example its gain | 0.7.0 | stands |
| [one-gate](one-gate.md) | Solvers that are declared by their kind get one cap on a blend's residual, in place of two sets of gates and the watch for false declarations | 0.6.0 | stands |
| [one-pass-for-a-hit](one-pass-for-a-hit.md) | A hit reads its input once and its result once | 0.1.0 | stands |
| [planned-lives](planned-lives.md) | A solver that declares its step gets results that serve up to four calls, under limits on the largest change of any one value | 0.6.0 | stands |
| [probing-together](probing-together.md) | Clients in lockstep probe in the same rounds | 0.1.0 | Replaced: Its budgets, by [cheap-calls](cheap-calls.md) |
| [split-operator-for-users](split-operator-for-users.md) | An adapter for MPI solvers that owns the exchange | 0.1.0 | stands |
| [state-for-any-solver](state-for-any-solver.md) | A user's ranks form a mesh of their own and run the jobs' saves, as a job that is never queued | 0.6.0 | stands |
| [stepping-aside](stepping-aside.md) | The first rule for when reuse pays | 0.1.0 | Replaced: Wholly, by [cheap-calls](cheap-calls.md) |
| [the-gain-row-by-row](the-gain-row-by-row.md) | What a user's own solver gains against each target, and what limits the rows that miss | 0.6.0 | stands |
| [the-last-look-at-the-clock](the-last-look-at-the-clock.md) | Check the deadline last, and undo a late hit | 0.1.0 | stands |
| [the-load-replay](the-load-replay.md) | A workload that is hard to flatter | 0.1.0 | stands |
| [what-the-cache-keeps-in-c](what-the-cache-keeps-in-c.md) | C only where a measurement asks for it | 0.1.0 | Replaced: Its limit of 800 lines was dropped |
