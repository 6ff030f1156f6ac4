---
summary: Record system calls, and hold the job at a gate
status: stands
release: 0.1.0
---

# Fault testing: record system calls, hold the job at a gate

## The problem

The unit tests crash each step of a save inside one process. They can't show that a whole cluster
keeps the promises, and they share the system's idea of what "saved" means. The checker had to be
independent of that idea, quick enough for 200 runs, and steady on a machine with ten times more
runnable processes than cores. [tests/faults/PROMISES.md](../../../tests/faults/PROMISES.md) lists its rules.

## Decisions

**What to record.** The system announces its steps, `pack.durable` among them, and the easy checker
would count those. But a bug that skips an fsync still announces the step: the planted
`unsynced_folder` does exactly that. So the steps only trigger faults. The evidence is `os.fsync`,
renames, deletions, the registry's reads and swaps, and the recorder's own checksums of tiles. The
checker imports nothing of nearhit. The recorder does wrap `Saver` and `Saving` to learn which tiles
and iterations are meant, and a change to those needs a change to it. `strace` would have avoided
that, but knows nothing of tiles; it was not tried.

**How a short job outlasts three faults.** A 64²×16 job takes 2 s, and detecting a pause takes 5.
A longer job with timed faults would cost minutes a run and be flaky under load. Instead the leader
waits at a gate. A fault opens the gate by 8 iterations, strikes within 80 ms, and stays in force
until the job has gone 6 further. So a fault never heals before the system has coped with it. The
rig has one time limit, 90 s, for a hang. The price is that a seed doesn't fix the interleaving.

**How to judge 5 ms on a busy machine.** In the campaign 47% of lookup calls took over 5 ms by the
wall clock, because their process had no core. A limit on that clock would test the machine. The
recorder takes off the time that the client's threads spent in the run queue, which is lenient when
several wait at once. What is left was over 6 ms in 160 of 786,991 calls, and 4 of those returned a
hit. The record can't tell whether those four were slow inside the promised span or around it. In
three runs with 7 cores to themselves (seeds 26, 27, 32), 64 of 4,605 calls were over 5 ms by the
wall clock, and none over 6 ms after the deduction.

**The cost rule is off.** At this size it stepped aside and left 6% hits, so cached runs would have
tested nothing. Half of them reuse planes in place, and half blend them from the arena.

## What it found

| Seeds | Fault | What happened | Fix |
|---|---|---|---|
| 38, 39, 82 | One link cut, between two nodes that both reach a third | The third proposed everyone, the mesh failed, and so on every 6.5 s | One end of a broken link is left out |
| 86 | The leader dies just after publishing the volume | The next epoch found nothing staged, and failed a job whose volume was complete | That epoch finishes the job |
| 25, 92, 93 | A node's own disk stalls | Under default saving, no save and no notice for as long as it lasted, with other disks free | The write is bounded and goes elsewhere; the notice names the node |
| 31 | An agent is paused and its worker is not | It passed, but in 131 s, since every commit waited for that agent | Silent agents are passed by |
| 90, 185 | A bit flips in a request's epoch | A disk was fenced at epoch 65, and the job failed | Messages have checksums |
| 91 | A bit flips in the list of packs to keep | A disk deleted its copy of the data term | The same |
| 43, 55, 79 | Nodes known by host name, on a busy machine | A client's first lookup took up to 78 ms, starting a thread to resolve the name | Names are resolved outside lookups |

No run gave a wrong hit, a rollback or a wrong volume, before or after the fixes. The crashes at each
step of saving, committing, collecting and recovering found nothing; the failures lay in faults that
are only partial, and in the last moments of a job. Random flips in messages found nothing either.
Seeds 90 and 91 aim at the two fields where reading the code said that a flip would do harm.

## Wrong guesses, and mistakes in the tests

- The slow first lookups were first blamed on a blocking name lookup. That was already in a thread;
  the wait was in `Thread.start`.
- Nine of the first 17 failures were the rig's. In seven, a shell had left SIGINT ignored in a
  background command. In one, a trap was set while an earlier save was still stuck, so no save came
  to spring it. In one, the checker wasn't told that damaged packs had been mended.
- Seeds 205 and 224 reported an acknowledgement without the folder's fsync. The history showed that
  the fsync had begun before a wipe and ended after it, so it was recorded under the name that the rig
  had moved the folder to. The checker now follows that move, and passes those same two histories.
- A run meant to test the hand-off folder wiped a private cluster's disks, which are themselves in
  the shared folder and so need no hand-off. It was dropped.
- The first planted "skipped checksum" was caught by the JSON parser, on the manifest, and so showed
  nothing about the checker. It now spares the manifest.

## Results

`python -m tests.faults.campaign --runs 200`, on some cores of a shared 32-core AMD EPYC machine.

| Commit | Seeds | Cores, runs at a time | Seconds | Failed |
|---|---|---|---|---|
| before any fix | 0 to 89 | 6, 10 | 684 | 8, and the rig's 9 |
| `a7f45f2` | 0 to 199 | 15, 20 | 624 | 3: seeds 90, 91, 185 |
| `1020dc2` | 0 to 199 | 19, 22 | 402 | none |
| `174df90` | 200 to 399 | 19, 22 | 336 | none, and the checker's 2: seeds 205, 224 |

The clean run of seeds 0 to 199 had 590 faults of 95 kinds, 7,671 commits, 179,329 fsyncs, 370
resumes, 1,284,876 lookups with 446,819 hits, and 350,601 reused planes. 67 runs were on imitation
machines, 55 on etcd, and 56 exchanged planes through shared memory. All 74 `--no-cache` volumes
equalled the uninterrupted one exactly, and the 126 cached ones were within 0.057% of it.

All 12 planted bugs are caught, each under the expected rule. With them, the short set takes 74 s
(`pytest -n 8 tests/faults` on 12 cores).

## Independent review, and a last campaign

This is a model's review, not a person's. The model wrote neither the system nor these tests.

**Campaign.** `python -m tests.faults.campaign --runs 200 --parallel 24`, run once on `6a56f7e`, on the
shared 32-core AMD EPYC machine: **200 runs in 221 s, none failed.** It had 590 faults, 7,637 commits,
181,082 fsyncs, 368 resumes, 691,908 lookups with 306,903 hits, and 360,431 reused planes. All 74
`--no-cache` volumes were exact, and the 126 cached ones were within 0.059%. Of 424,055 lookup calls,
136,776 took over 5 ms by the wall clock, and 87 over 6 ms after the deduction. **11 of those returned
a hit**, after 6.1 to 15.6 ms. The rule allows that, and the record can't say where the time went.

**The corrections are justified, and none hides a failure that the review could find.** Two are not
quite as strict as what they replaced.

- The SIGINT, idle-before-trap, mended-pack and planted-checksum corrections are as strict or stricter.
- Following a wiped folder is right: on hand-made histories, a missing or early fsync is still refused.
  But an fsync of the old `state/` or data folder that begins just after a wipe is now credited to the
  new disk too. It should count only for packs named before the wipe. In this campaign's 99 disk
  replacements the checker followed two fsyncs, and neither was of those folders. Seed 190 passes only
  with the correction, and rightly: its pack was named before the wipe, and then synced. The histories
  of seeds 205 and 224 were not available to the review.
- The hand-off run was wrong, but nothing as strict replaced it. `tests/state/test_saves.py` calls
  `hand_off` directly, so no test takes a real job from SIGTERM to a resume from that folder alone.

The history has three changes that the list above omits. `bad_disk` now accepts a save or a notice on
any number of nodes, which is as strict, since the two-disks rule judges that save. `flip_arenas` went
from 8 rounds to 6, and starts once hits have begun. Private clusters are drawn only for the first 95
seeds, so seeds 0 to 199 have four such runs, and 200 to 399 have none.

**`PROMISES.md` covers all five promises and every row of the table of failures**, or says why not,
with these gaps:

- The deadline rule is weaker than promise 3, since a late hit is counted and fails nothing. The
  clients' results are at most 256 KB, so the deadline for each 4 MB piece is left to `tests/cache`.
- No test was found for "a save starts at least every ten minutes".
- It doesn't mention some guarantees that only other tests check: one disk saves nothing, a run has at
  least two saves, non-finite inputs never hit, the secret, later formats are refused, and `jobs cancel`.
- `pause_at_the_end` and `stop_at_the_end` are in the short set only, and not in the campaign.

## The seeds with hardships

Seeds 239 and 243 to 318 ran once on `ac2899b`, seven at a time on seven cores of a busy machine. All 77
passed, in 656 s, with 231 faults, 4,661 commits and 181 resumes. The 53 `--no-cache` volumes equalled the
uninterrupted one, and the 24 cached ones were at most 0.00059 from it.

## A second independent check

This too is a model's work, by one that wrote neither the system nor its tests. It followed near misses,
spread saves, the save of iteration 0, solving on a guess, entries on disk and relayed lookups. Each seed
ran once on each commit listed, on 26 cores of the shared machine, at a load of up to 184.

| Commit | Suite | Seeds | Failed |
|---|---|---|---|
| `351aded` | `tests.promises` | 0 to 59 | 1 of 60: seed 10 |
| `e004e5e` | campaign | 0 to 318 | 4 of 319: seeds 52, 141, 145, 207 |
| `d08c827` | `tests.promises` | The ten with the least `--memory`: 5, 10, 17, 22, 29, 34, 41, 46, 53, 58 | none |
| `d08c827` | campaign | 37, 52, 141, 145, 207 | 1 of 5: seed 37 |

The 60 runs had 185 faults, 246 volumes and 192 recoveries. The 319 took 604 s. Without seed 141, they had
944 faults, 15,050 commits, 649 resumes and 1,153,092 lookups with 469,689 hits. All 153 `--no-cache`
volumes were exact, and the 165 cached ones were within 0.06%. No hit was wrong and no save was lost.

| Seed | Rule | What happened | State |
|---|---|---|---|
| 10 | memory | A leader took 188 MiB of 183. Its examination was outside the budget: with no fault it took 161 MiB on one core and 222 on eight. The cache was blamed first, since the exact job's first leader had been killed and so reported no peak | Changed in `23eec55` |
| 207 | honest progress | A save committed 97 ms before the epoch was raised. The job resumed from iteration 6 and reported 3 | Changed in `469b964` |
| 145 | deadline | A hit came after 6,045 µs that no wait explains. Hits were accepted until 5.7 ms | `f9aa928` makes that 5.2 ms |
| 52 | deadline | After the last look at the clock the caller was idle for 16.0 ms, and the run queue explains 8.5. A background thread may have held the interpreter | Nothing follows that look now (`the-last-look-at-the-clock.md`) |
| 37 | second copies | The leader of a team of two was muted, and 10 s later began an epoch alone. It kept the job through the folder registry and could save nothing, while two healthy nodes idled. The last save stayed on two disks. The other two had been marked down, and could not return | [Fixed](recovery-without-a-coordinator.md#a-muted-leader-that-kept-the-job) |
| 141 | the rig | Cleaning up tripped over a process that was being reaped. The history breaks no promise; the verdict on the volume was lost | Changed in `793645d` |

A seed doesn't fix the timing, so one later pass proves little: seed 37 passed on `e004e5e`.

**A pause before the cache's first look at the clock.** The rule for late hits excused only a wait after
the last look. But the cache can't tell a pause before its first statement from a later call, so no code
could pass. Excusing all time before the first look was rejected: work done there would be hidden whenever
any thread waited for a core during the call. The rule now excuses that span less its CPU time, and only
as far as the run queue shows a wait by then. Of 706,443 calls, 754 were late hits that the old rule
excused, 26 more needed the new one, and 2 failed.

**Tests that had become weaker.**

- The stuck job's first save had become iteration 0, which any later save matches. It now saves a real one.
- The rig switches off solving on a guess. A test now kills each worker while the job runs on one.
- Jobs that assert a hit rate switch off the cost rule. A test on a made-up clock now shows that the rule
  keeps every hit while reuse pays.
- An undeclared solver's near misses were tested only without the default watch. Both are tested now.

The recorder takes a near miss's result as computed, so only the drift rule judges it. A sheet's slab may
now be two slices short. That applies to three of the 17 good scans, and one of them is cut, by 1.6 slices.

## Two more campaigns

Both are a model's work, by models that wrote none of the code under test.

**The first** ran seeds 0 to 346 once each: 309 on `263d4d9` and 38 on `1d10035`. 343 passed.

| Seeds | Rule | What happened | State |
|---|---|---|---|
| 165, 204, 338 | job survives, no hang | On `263d4d9`, the command crashed or hung after its summary | The cause is unproven. `sys._current_frames` was suspected, and `1d10035` changed its use. It has not come back in the 527 runs below |
| 236 | no hang | A thread held the pager's lock while a pool's new thread started, and a collection in that thread waited for the lock | Fixed in `70d1dbf` |

In a partition of two nodes against two, the membership flapped for about 8 s. One job did not iterate
during a cut of 35 s, possibly because neither half held the whole save. Neither is explained.

A model later repeated that cut for 20 s, four times. Each node spreads its second copies over all the others, so in the two runs
that listed them, each half lacked both copies of some packs. The job waited, named those tiles, and went on about 2 s after the cut healed.
The other two runs watched the membership, which didn't flap: one half was marked down after about 13 s, and all were up within 2 s of the healing.
Pausing two of the four nodes went the same way. The flapping was later [reproduced and mended](../../bugs/cluster/membership-flapped-in-an-even-split.md).

**The second** followed rounded halos, detours, 16-bit planes and uneven rows. It ran on the shared
32-core machine, at a load of up to 255. Each seed ran once on each commit listed.

| Commit | Suite | Seeds | Failed |
|---|---|---|---|
| `aa2fb88` | campaign | 0 to 370 | 1 of 371: seed 58 |
| `aa2fb88` | `tests.promises` | 0 to 27 | 1 of 28: seed 5 |
| `a8b1418` | `tests.promises` | 28 to 59, and 5 | none of 33 |
| `a8b1418` | campaign | All that use etcd or offload | none of 95 |
| `ec2bc92` | campaign | Those with the cache, among every third seed | none of 61 |

The 371 took 702 s. They had 1,075 faults, 17,196 commits, 747 resumes, 1,131,996 lookups with 486,663 hits,
and 635,885 reused planes. All 169 `--no-cache` volumes were exact, and the 202 cached ones were within 0.068%.

**Seed 5: a worker that answered probes and never joined.** After a node's loss, an offloaded worker logged
the end of its epoch and nothing more. The others took it into four more epochs, and waited for it in each.
There is no stack trace from that run. But an ended epoch leaves `Pager.stream` generators to the collector,
and their clean-up submitted writes. The collector can run inside any pool's `submit`, which holds a lock
that all pools share, and an election submits its probes just then. A loop of abandoned streams and submits
deadlocked in that way, and ran 1,500 rounds after the fix in `a8b1418`. Seed 236 was of the same kind:
whatever the collector may run must take no lock. One gap remains. The watchdog covers a worker only inside
an epoch, so one that is stuck between two, for another reason, would still hold up its job.

**Seed 58: the recorder's fault.** A leader was killed after etcd had taken its commit, and before it noted
that. The checker first saw the save in the next epoch's record, and called it a commit from an old epoch.
It should have seen another worker read it. But the recorder hooked a base class whose reads the cluster's
registry bypasses, so no read on etcd was recorded, and the rule on stale reads judged only swaps there.
`c6bf183` moves the hook. The rules are unchanged, and the 95 runs checked 12,798 reads.

**Paths that no run took.** These jobs are too small for 16-bit planes, detours or uneven rows, so seeds 347
to 370 force them. The short tests assert that each path was taken, and that found a fault: rounded halos
never were. A job reserved 2.1 times its planes for near misses, and the held halos had taken the need to
2.11 at 32 rows a node, and 2.17 at 16. Nodes of one core have no other slack, so they sent every plane
whole, in silence. Since `18a7131` the reservation and the solver share one formula.

**Changes to tests, reviewed.** None of those that came with the new paths loosens a limit.

- The barrier in `test_detours_change_no_bit` is right: the product has one at the same place.
- `2033081` had moved `test_a_false_declaration_is_noticed` to an easier problem. `2899221` restores the old
  one. For restarted FISTA it now asks for an error on closing, where it had asked for a warning.
- A test of cache-only nodes with too little room was dropped. `tests/cache/test_deposits.py` covers that
  for the cache alone, and nothing does for a whole job.
- Two tests were wrong. One expected 4 bits where near misses now take 2 or 3. The other showed a small disk
  to the command alone, so a node's caretaker sometimes admitted the job that was to wait.
