# The journal

Each entry records one decision: the problem, the options with their figures, and what failed.
A bug's entry says who found it, how it showed, its cause, the fix, its cost and its test. Figures
and names are those of the day. [The manual](../docs/architecture.md) describes today's product, and
[experiments](../experiments/README.md) holds the designs that lost.

**A decision stands unless the last column says otherwise.**

`scripts/index-journal` writes this page from each entry's `topic`, `summary` and `replaced` lines.

## The solver

| Entry | Summary | Replaced |
|---|---|---|
| [baseline](baseline.md) | The plain first version, against which the others are timed |  |
| [fbp-and-previews](fbp-and-previews.md) | Filtered backprojection is a job of no iterations |  |
| [fewer-planes](fewer-planes.md) | A short detector period, so that z is a plain FFT |  |
| [gpu-backend](gpu-backend.md) | A GPU's backend shares the host's side with the CPU's, pages what it has no room for, and is tested through a stand-in for CuPy |  |
| [gpu-not-shipped](gpu-not-shipped.md) | The solver stays on the CPU |  |
| [native-fft](native-fft.md) | Our own FFT and gridding for the planes |  |
| [offset-scans](offset-scans.md) | Solve the whole field of a scan whose axis is off the middle |  |
| [phantoms-from-shapes](phantoms-from-shapes.md) | Simulate scans from exact chords, not with the solver's operator |  |
| [projector](projector.md) | The public projector runs the solver's operators at the shortest periods that keep copies off the detector |  |
| [rival-solvers](rival-solvers.md) | FISTA, after a race with uncached solvers |  |
| [samples-wider-than-the-detector](samples-wider-than-the-detector.md) | A slightly wider grid, with a margin from a coarse solve |  |
| [solving-a-region](solving-a-region.md) | A region is solved inside one job, after a coarse solve whose voxels are at most three fine ones wide |  |
| [starting-from-a-volume](starting-from-a-volume.md) | A warm start keeps FISTA's own schedule and a narrow state, and the initial volume counts by its content |  |
| [step-size](step-size.md) | Estimate the operator's norm, and measure it only when in doubt |  |
| [tv-and-momentum](tv-and-momentum.md) | One dual step of TV an iteration |  |
| [weighting-and-tv-weight](weighting-and-tv-weight.md) | The default weights of the misfit and of TV |  |

## When a result may be reused

| Entry | Summary | Replaced |
|---|---|---|
| [a-fistas-first-hits](a-fistas-first-hits.md) | A lone chunk stores no results until its path is smooth; trying all chunks early did not pay |  |
| [capping-the-results-error](capping-the-results-error.md) | A user's FISTA gets a cap on the error in the result, and seldom two hits in a row |  |
| [closed-loop](closed-loop.md) | Gates that close when the solver's steps wobble | In `recon`, by [one-rule](one-rule.md) |
| [errors-in-plain-parts](errors-in-plain-parts.md) | Nothing tells a risky plain part from an ordinary sample, and no scheme leaves the curve of error against hits by much, so the limit was halved for all |  |
| [key-and-tolerance](key-and-tolerance.md) | A key is a linear sketch, compared by distance |  |
| [one-low-limit](one-low-limit.md) | Every scan now has one low limit, a result is reused once, and the narrow state and late answers are gone, which leaves about a fifth of the planes hitting |  |
| [one-rule-first-try](one-rule-first-try.md) | A first rule gave most scans over half their planes as hits, but spoilt faint contrast in hidden parts | By [one-rule](one-rule.md) |
| [one-rule](one-rule.md) | One rule weighs a hit's lasting error by its gain and age, so that ordinary scans hit and hidden parts keep their contrast | In part, by [bug-features-under-the-noise](bug-features-under-the-noise.md) and [a-width-for-each-piece](a-width-for-each-piece.md) |
| [ringing-at-the-cap](ringing-at-the-cap.md) | A ceiling on the error that a hit leaves in the gradient | In `recon`, by [one-rule](one-rule.md) |
| [solvers-we-know-nothing-about](solvers-we-know-nothing-about.md) | Cautious gates, unless a solver is declared and behaves so | Its cost model, by [cheap-calls](cheap-calls.md) |
| [weak-structure](weak-structure.md) | Measure errors against the structure, not the whole input | Its cap for faint samples, by [ringing-at-the-cap](ringing-at-the-cap.md) |
| [why-hits-stop-near-two-thirds](why-hits-stop-near-two-thirds.md) | The solver's stability limits hits, so don't chase more |  |

## An iteration of `recon`

| Entry | Summary | Replaced |
|---|---|---|
| [a-width-for-each-piece](a-width-for-each-piece.md) | Over sockets each piece of 128 values gets only the bits that its plane's allowed error needs, which saves 30 to 45% of the bytes |  |
| [bands](bands.md) | A state in memory is one band |  |
| [between-two-steps](between-two-steps.md) | Even out the misses among the planes' owners | Its verdict on pipelines, by [deciding-early](deciding-early.md) |
| [bytes-in-memory](bytes-in-memory.md) | Count bytes, not arithmetic | Its 16-bit route, by [one-path](one-path.md) |
| [deciding-before-data-moves](deciding-before-data-moves.md) | Decide on hits from sketches, before any plane is made | Its routes, by [one-path](one-path.md) |
| [deciding-early](deciding-early.md) | Plan misses an iteration early, and let a tenth be late | Its bands, by [bands](bands.md) |
| [exchange](exchange.md) | How planes move in shared memory and over sockets | Its halos, by [halos](halos.md); its routes, by [one-path](one-path.md) |
| [fewer-instructions](fewer-instructions.md) | With a narrow state, instructions count again, so the inner loops have fewer | Its account of the limit, by [the-limit-on-32-cores](the-limit-on-32-cores.md) |
| [final-figures-on-machines](final-figures-on-machines.md) | What 16 and 64 machines say of the finished engine, and the limits that stop its targets |  |
| [halos](halos.md) | Neighbours swap one rounded row | Its detours, by [one-path](one-path.md). Its widths, by [on-many-machines](on-many-machines.md) |
| [hits-left-in-place](hits-left-in-place.md) | Verify a result where it lies, and don't copy it | In `recon`, by [small-state](small-state.md). It stands for users' split operators |
| [near-misses](near-misses.md) | A miss travels as a few bits of difference | Its routes, by [one-path](one-path.md) |
| [on-many-machines](on-many-machines.md) | On 16 to 441 machines, send fewer bytes and drop slow machines together |  |
| [one-path](one-path.md) | Two routes over one table, one codec and one exchange |  |
| [slow-machines](slow-machines.md) | Drop a lasting straggler, and don't move its rows |  |
| [small-state](small-state.md) | A cached solve keeps 7 bytes a voxel | Its guard, by [one-rule](one-rule.md) |
| [squared-counts](squared-counts.md) | A narrow volume holds square roots, and held inputs lie on a grid; that halves the narrow state's error, so regular chips stay narrow |  |
| [the-limit-on-32-cores](the-limit-on-32-cores.md) | Idle threads share the last planes and verify the total; fusing the gradient step with TV gained nothing |  |

## State larger than memory

| Entry | Summary | Replaced |
|---|---|---|
| [band-pipeline](band-pipeline.md) | Iterations use rings of buffers and direct I/O, and replay steps in place of writing them | Its stacks on disk and their exchange, by [offloaded-planes-in-memory](offloaded-planes-in-memory.md); what a damaged total costs, by [bug-damaged-total-on-disk](bug-damaged-total-on-disk.md) |
| [entries-on-disk](entries-on-disk.md) | A separate table for entries on disk | Wholly, by [one-path](one-path.md) |
| [entries-on-other-nodes](entries-on-other-nodes.md) | Cache-only nodes hold copies for an offloaded job | Wholly, by [one-path](one-path.md) |
| [offloaded-planes-in-memory](offloaded-planes-in-memory.md) | An offloaded solve keeps its planes in memory before its state, exchanges them in lanes, and streams them if most of the state fits |  |
| [offloading-the-small-state](offloading-the-small-state.md) | One pass over the state, which also makes the next misses | Its paging, by [band-pipeline](band-pipeline.md) |
| [offloading](offloading.md) | Page the state in bands of rows, by direct I/O | Its routes, by [one-path](one-path.md) |
| [saves-on-one-small-disk](saves-on-one-small-disk.md) | Where one machine's disk lacks the room for two copies of a save, its nodes share the files |  |
| [where-the-disk-idles](where-the-disk-idles.md) | A settled offloaded iteration keeps the disk busy for three quarters of its time; five changes gained 3% or less there, and half of 3bf9bc0's time is out of this design's reach |  |

## The start and the end of a job

| Entry | Summary | Replaced |
|---|---|---|
| [batch](batch.md) | A batch overlaps whole jobs, each on nodes of its own, and keeps no workers or kernels |  |
| [demo](demo.md) | A flat scan, sized to the machine |  |
| [digest-on-the-nodes](digest-on-the-nodes.md) | The nodes digest the scan, and the command doesn't read it all |  |
| [doubtful-volumes](doubtful-volumes.md) | A doubted volume is written under another name, and a misfit near 1 beyond the flats' noise is a doubt |  |
| [fbp-and-try](fbp-and-try.md) | A native ramp filter, only the chosen slices in `fbp`, and one read of each column for all of a trial's axes |  |
| [fencing-the-output](fencing-the-output.md) | Each epoch writes a volume of its own |  |
| [reading-the-scan-once](reading-the-scan-once.md) | The command still screens the whole scan; a pass on the nodes was tried, and is not built | By [screening-with-idle-nodes](screening-with-idle-nodes.md) |
| [refilling-during-one-solve](refilling-during-one-solve.md) | A gap's two refills are made during one rough solve of 20 iterations, after a coarse solve of half the views |  |
| [screening-with-idle-nodes](screening-with-idle-nodes.md) | Workers that stand by measure a large scan for the command's screening, or are sent its frames meanwhile, and the command waits for none of them |  |
| [set-up-between-machines](set-up-between-machines.md) | Overlap the set-up's work with its sending |  |
| [solving-on-a-guess](solving-on-a-guess.md) | Start to solve while the scan is examined, and smaller savings | The guess, by [one-path](one-path.md) |
| [the-checks-own-loops](the-checks-own-loops.md) | Screening's pass and the small solves are native, in place of overlapping them with other work |  |
| [the-commands-link](the-commands-link.md) | Frames and voxels pass the command packed, and are written directly |  |
| [the-ends-of-a-job](the-ends-of-a-job.md) | Where the time outside the iterations goes, the small savings that were made, and the command's link as the limit |  |
| [writing-by-offset](writing-by-offset.md) | Each node writes its rows into one file | Its way of writing large volumes, by [the-commands-link](the-commands-link.md) |
| [zarr-pyramid](zarr-pyramid.md) | Coarse levels that don't depend on the number of nodes |  |

## Reading a scan

| Entry | Summary | Replaced |
|---|---|---|
| [bad-pixels-and-stripes](bad-pixels-and-stripes.md) | Clean frames without harming the sample |  |
| [fitting-the-beam](fitting-the-beam.md) | Behind a wide tilted sample the nodes fit each view's offset together with a coarse volume, in place of rules that told beams from plates |  |
| [screening-scans](screening-scans.md) | Find lost frames and a changing beam from a few rows of each frame |  |
| [what-files-declare](what-files-declare.md) | Read every declaration, and stop if they disagree |  |

## Real instruments

| Entry | Summary | Replaced |
|---|---|---|
| [aligning-meshes-and-noise](aligning-meshes-and-noise.md) | A mesh is aligned by what doesn't repeat, against volumes of other views, and unbinned; views that disagree only by their noise stay where they are |  |
| [aligning-the-views](aligning-the-views.md) | Views are aligned by projection matching on copies of at most 256 columns and views, never at full resolution |  |
| [blur-and-starved-rays](blur-and-starved-rays.md) | The detector's blur is a factor in each plane's kernel, and starved rays are refilled from a rough solve, so both keep the convolution and the cache |  |
| [fringes-or-noise](fringes-or-noise.md) | A volume that fits only the dark half of the detail is doubted, and three checks no longer take noise for a fault |  |
| [one-chain-of-stages](one-chain-of-stages.md) | Every reader passes frames through one chain of stages, in which shifts are Fourier phases and Paganin's filter comes before the logarithm |  |
| [stages-without-scipy](stages-without-scipy.md) | Shifts and Paganin's filter use NumPy's transforms in strips, since importing SciPy was most of their cost in a small job |  |

## Checking the geometry

| Entry | Summary | Replaced |
|---|---|---|
| [asking-about-arcs](asking-about-arcs.md) | On less than a full turn a found axis or roll is named and not used, and the far side of an off-centre arc is always solved |  |
| [asking-for-the-slab](asking-for-the-slab.md) | The user gives the sample's thickness |  |
| [axis-of-a-lattice](axis-of-a-lattice.md) | Play down a lattice's frequencies when looking for the axis | Its search for specks, by [checking-the-tilt](checking-the-tilt.md) |
| [checking-the-tilt](checking-the-tilt.md) | Check the given tilt, and ask for an axis that the scan doesn't show |  |
| [misfit-without-a-solve](misfit-without-a-solve.md) | Compare geometries by how well pairs of views agree | Its slab, by [asking-for-the-slab](asking-for-the-slab.md); its fallback axis, by [checking-the-tilt](checking-the-tilt.md) |
| [settling-the-geometry](settling-the-geometry.md) | The first leader settles the geometry, once | Its slab, by [asking-for-the-slab](asking-for-the-slab.md); its fallback axis, by [checking-the-tilt](checking-the-tilt.md) |
| [sharpness-of-trial-slices](sharpness-of-trial-slices.md) | Rank trial slices by how sparse their gradients are |  |
| [suggesting-the-slab](suggesting-the-slab.md) | The stop for a missing thickness names the outermost shoulders of the fine structure's energy by depth, widened by a short solve |  |
| [tilt-from-two-halves](tilt-from-two-halves.md) | How `try_lamino` finds the tilt of small and faint scans |  |

## The cache in users' solvers

| Entry | Summary | Replaced |
|---|---|---|
| [a-call-with-cold-caches](a-call-with-cold-caches.md) | A call's arithmetic on keys is native, and its digest comes from the key's pass |  |
| [a-common-beat](a-common-beat.md) | Ranks whose hits don't shorten their iterations hit on a common beat, and dear trials need more evidence |  |
| [a-hits-roofline](a-hits-roofline.md) | Memory bounds the gain on 2 ms calls, and over sockets a client spends on sharing only what a fetch could save |  |
| [arena-and-checksum](arena-and-checksum.md) | Each client owns its memory, and verifies as it copies |  |
| [channels-are-declared](channels-are-declared.md) | A FISTA names its channels with `channels=`, and none is detected |  |
| [cheap-calls](cheap-calls.md) | One loss budget and one probe schedule decide which calls use the cache |  |
| [evicting-by-the-cycle](evicting-by-the-cycle.md) | Keep a stable subset, where LRU would keep nothing useful |  |
| [exact-repeats](exact-repeats.md) | Inputs that repeat within an iteration skip the gates and have their own account, and trials go to the longest waiting |  |
| [keywords-by-signature](keywords-by-signature.md) | A function gets `location=` and `scale=` by its signature, and an ambiguous call stops |  |
| [one-pass-for-a-hit](one-pass-for-a-hit.md) | A hit reads its input once and its result once |  |
| [probing-together](probing-together.md) | Clients in lockstep probe in the same rounds | Its budgets, by [cheap-calls](cheap-calls.md) |
| [split-operator-for-users](split-operator-for-users.md) | An adapter for MPI solvers that owns the exchange |  |
| [stepping-aside](stepping-aside.md) | The first rule for when reuse pays | Wholly, by [cheap-calls](cheap-calls.md) |
| [the-last-look-at-the-clock](the-last-look-at-the-clock.md) | Check the deadline last, and undo a late hit |  |
| [the-load-replay](the-load-replay.md) | A workload that is hard to flatter |  |
| [what-the-cache-keeps-in-c](what-the-cache-keeps-in-c.md) | C only where a measurement asks for it | Its limit of 800 lines was dropped |

## The cache across nodes

| Entry | Summary | Replaced |
|---|---|---|
| [boards](boards.md) | Clients on one machine post their keys in shared memory, and a moving chunk keeps its scout |  |
| [chores-on-one-core](chores-on-one-core.md) | Chores stay in threads of low priority; short turns and idle priority help only if a lookup never sleeps |  |
| [hot-shard](hot-shard.md) | Mirror a busy scope's keys in its clients |  |
| [late-misses](late-misses.md) | A lookup brings in no pages of its arena, and what is left of late misses is mostly waiting for a core |  |
| [not-waiting-for-the-network](not-waiting-for-the-network.md) | Measured round trips decide who waits, and requests follow a grid | The grid, by [sharing-in-a-large-cluster](sharing-in-a-large-cluster.md) |
| [partitioning-one-large-scope](partitioning-one-large-scope.md) | A fixed grid spreads keys over the shards |  |
| [sharing-a-node-among-jobs](sharing-a-node-among-jobs.md) | Equal quotas, from a referee that may die |  |
| [sharing-in-a-large-cluster](sharing-in-a-large-cluster.md) | Clients reach nodes directly over a bounded pool, each job's index lies on a tenth of the nodes, and keys travel ahead |  |
| [when-a-fetch-pays](when-a-fetch-pays.md) | Ask another node only if that beats recomputing | Its rules, by [not-waiting-for-the-network](not-waiting-for-the-network.md). Prefetching was retired |

## Saving

| Entry | Summary | Replaced |
|---|---|---|
| [copies-across-failure-domains](copies-across-failure-domains.md) | Space a pack's copies evenly round a ring of racks, hosts and names |  |
| [finding-copies-by-asking](finding-copies-by-asking.md) | Ask the disks what they hold, and don't record it |  |
| [knowing-a-job-by-its-request](knowing-a-job-by-its-request.md) | A job is known by its options and its raw scan, keeps what it began with, and older jobs are migrated in one module |  |
| [less-to-redo](less-to-redo.md) | Save so that a crash costs a bounded share of the job |  |
| [packs-and-direct-io](packs-and-direct-io.md) | A save is one pack, written directly to two disks |  |
| [saves-between-machines](saves-between-machines.md) | Spread a save over partners, and don't compress it | When to save, and giving way, by [less-to-redo](less-to-redo.md). The partners, by [copies-across-failure-domains](copies-across-failure-domains.md) |

## Failures

| Entry | Summary | Replaced |
|---|---|---|
| [checking-0.4.0-from-outside](checking-0.4.0-from-outside.md) | Before 0.4.0, two checks held records of clients and jobs under faults, and another projector's scans, against each promise |  |
| [failures-that-repeat](failures-that-repeat.md) | A node is left out after its second loss, for longer each time, and saves follow the observed rate of failures |  |
| [fault-testing](fault-testing.md) | Record system calls, and hold the job at a gate |  |
| [jobs-that-nobody-watches](jobs-that-nobody-watches.md) | Agents look after jobs that have no worker or command |  |
| [nodes-that-come-and-go](nodes-that-come-and-go.md) | The team stops at a save to take on nodes that repay it, and to let drained ones go |  |
| [promises-from-outside](promises-from-outside.md) | Check the promises again with only what a user has |  |
| [quiet-failures](quiet-failures.md) | Any thread's error, or a standstill, ends the epoch |  |
| [recovery-without-a-coordinator](recovery-without-a-coordinator.md) | Any worker may start the next epoch | Its turns and probes, by [many-peers](many-peers.md) |
| [silence-and-starvation](silence-and-starvation.md) | Count silence only while we could have heard | Its pulses and probes, by [many-peers](many-peers.md) |
| [waiting-for-an-absent-save](waiting-for-an-absent-save.md) | Wait for a save's holders as long as solving again would take, then start again and keep the old packs |  |

## Clusters and their machines

| Entry | Summary | Replaced |
|---|---|---|
| [a-registry-for-a-thousand](a-registry-for-a-thousand.md) | A large roster passes from agent to agent, and workers far back in line seldom read the registry |  |
| [admitting-jobs](admitting-jobs.md) | Jobs queue for memory and disk |  |
| [encrypted-records](encrypted-records.md) | Between machines the whole stream travels as AES-GCM records, cached results too |  |
| [forking-nodes-from-one-launcher](forking-nodes-from-one-launcher.md) | Import once, then fork every node |  |
| [limits-and-names](limits-and-names.md) | Heed `ulimit`, and take names that are not UTF-8 |  |
| [many-peers](many-peers.md) | Workers talk over our own mesh, on epoll | Its reading of the roster, by [a-registry-for-a-thousand](a-registry-for-a-thousand.md); its exchange on large teams, by [two-level-exchange](two-level-exchange.md) |
| [membership-without-heartbeats](membership-without-heartbeats.md) | A row for each node, and neighbours that watch each other |  |
| [nfs-visibility](nfs-visibility.md) | How to see another machine's new files on NFS |  |
| [one-small-transport](one-small-transport.md) | Timeouts in the kernel, and a handshake of one round trip |  |
| [other-pythons-and-compilers](other-pythons-and-compilers.md) | Build with older GCC, clang and conda-forge's Python |  |
| [two-level-exchange](two-level-exchange.md) | A large team exchanges its planes through relays in about √N groups, and a save has a tile for each row |  |
| [which-tasks-work-together](which-tasks-work-together.md) | A roll call finds the tasks that run one command |  |

## The code and its tests

| Entry | Summary | Replaced |
|---|---|---|
| [declared-waits](declared-waits.md) | Code is marked with what it waits for; watchdogs no longer go by modules' names |  |
| [engine](engine.md) | One engine decides, and a backend, a team and a band store do the work, in a worker and in `nearhit.solve` alike |  |

## Bugs

| Entry | Summary | Replaced |
|---|---|---|
| [bug-a-band-of-rows-skipped-the-checks](bug-a-band-of-rows-skipped-the-checks.md) | A tilted band of rows passed with its slices in the air, or with a wrong tilt |  |
| [bug-a-batch-dropped-a-scan-named-like-an-output](bug-a-batch-dropped-a-scan-named-like-an-output.md) | A path is passed over only if its name and its content are those of an output |  |
| [bug-a-batch-skipped-a-volume-that-was-not-the-requests](bug-a-batch-skipped-a-volume-that-was-not-the-requests.md) | One function compares a volume with a request, labels and a large scan's content included |  |
| [bug-a-batch-skipped-an-approximated-region](bug-a-batch-skipped-an-approximated-region.md) | A region that 0.4.0 had approximated passed for the exact one. |  |
| [bug-a-batchs-leftover-changed-its-answer](bug-a-batchs-leftover-changed-its-answer.md) | An input that a batch had no time for was computed, and its repeat then got a near hit |  |
| [bug-a-bounded-fista-drifted-over-a-faint-sample](bug-a-bounded-fista-drifted-over-a-faint-sample.md) | A true FISTA under an upper bound ended 2 to 4% off over a faint sample. |  |
| [bug-a-cached-page-was-not-verified](bug-a-cached-page-was-not-verified.md) | Damage to offloaded state was accepted if another reader had brought its page into the page cache |  |
| [bug-a-cached-property-changed-in-place](bug-a-cached-property-changed-in-place.md) | An argument's cached sparse matrix or plan gave stale results once it was changed in place |  |
| [bug-a-cached-property-refers-back-to-its-record](bug-a-cached-property-refers-back-to-its-record.md) | A cycle through a cached property hangs connect and crashes calls |  |
| [bug-a-cancel-missed-a-job-that-changed-its-run](bug-a-cancel-missed-a-job-that-changed-its-run.md) | A user's cancel ends whichever run the job has at the moment of the swap |  |
| [bug-a-channel-that-is-faint-at-one-location-drifted](bug-a-channel-that-is-faint-at-one-location-drifted.md) | A split operator spoiled a channel that was faint at one location alone | The detection, by [channels-are-declared](channels-are-declared.md) |
| [bug-a-child-forked-beside-a-working-thread-hung](bug-a-child-forked-beside-a-working-thread-hung.md) | A child that was forked during another thread's first `normal` or `solve` hung for ever |  |
| [bug-a-cloned-data-folder-hid-its-twin](bug-a-cloned-data-folder-hid-its-twin.md) | A node on a copy of another's data folder hid its twin's disk, which then filled up |  |
| [bug-a-closed-arena-kept-a-late-page](bug-a-closed-arena-kept-a-late-page.md) | A closed client's arena could keep a huge page that was brought in just after it had been freed |  |
| [bug-a-closed-clients-keys-can-be-lost](bug-a-closed-clients-keys-can-be-lost.md) | A closed client's node keeps its small results whole, and offers its keys again when a shard regains memory |  |
| [bug-a-compiled-module-could-not-be-wrapped](bug-a-compiled-module-could-not-be-wrapped.md) | `wrap(torch.compile(module))` raised |  |
| [bug-a-compiled-step-could-not-call-the-cache](bug-a-compiled-step-could-not-call-the-cache.md) | A step under torch.compile crashed in the cache, whose lookups had patched bytecode |  |
| [bug-a-copied-project-started-afresh](bug-a-copied-project-started-afresh.md) | A job resumes in a copy of its whole project, and moved drafts and parts are found |  |
| [bug-a-copied-work-folder-deleted-the-originals-saves](bug-a-copied-work-folder-deleted-the-originals-saves.md) | Ending a job in a copy of its work folder deleted the original's saves on the local disks |  |
| [bug-a-copy-claims-an-earlier-releases-local-saves](bug-a-copy-claims-an-earlier-releases-local-saves.md) | The first copy of a 0.2.0 work folder to run claimed the saves in `NEARHIT_DATA_DIR`, and could delete the original's |  |
| [bug-a-copy-of-a-folder-used-its-originals-disks](bug-a-copy-of-a-folder-used-its-originals-disks.md) | A copy has none of the original's nodes, local folders or drafts |  |
| [bug-a-crash-just-before-a-load-failed-the-job](bug-a-crash-just-before-a-load-failed-the-job.md) | A call to the disks that the epoch's end cancels never fails the job |  |
| [bug-a-crash-while-writing-repeated-too-much](bug-a-crash-while-writing-repeated-too-much.md) | A crash while the volume was written repeated the last iterations, and the fault test had been changed to hide that |  |
| [bug-a-cropped-start-made-a-sample-too-dense](bug-a-cropped-start-made-a-sample-too-dense.md) | A warm start from a crop of the whole depth was judged by the written slices, not the solved ones. |  |
| [bug-a-cut-off-initial-volume-was-misplaced](bug-a-cut-off-initial-volume-was-misplaced.md) | A volume with fewer slices than it was written with is refused |  |
| [bug-a-damaged-entry-rolled-recon-back](bug-a-damaged-entry-rolled-recon-back.md) | A damaged entry sent `recon` back to its last save, although it is promised to be a miss |  |
| [bug-a-damaged-third-copy-was-never-mended](bug-a-damaged-third-copy-was-never-mended.md) | A damaged third copy of a save was never mended, yet counted as a copy |  |
| [bug-a-decay-behind-a-board](bug-a-decay-behind-a-board.md) | A slow change of beam is weighed against the broad part of the misfit, and the beam goes before stripes | The decay on half turns and the lean on arcs, by [bug-a-false-cosine-in-the-fitted-beam](bug-a-false-cosine-in-the-fitted-beam.md) |
| [bug-a-declared-fista-drifted-beside-bright-parts](bug-a-declared-fista-drifted-beside-bright-parts.md) | A truly declared FISTA drifted by 2 to 4% beside dense markers, and by 15% on a bright background | By [capping-the-results-error](capping-the-results-error.md) |
| [bug-a-declared-tilt-that-changes-was-ignored](bug-a-declared-tilt-that-changes-was-ignored.md) | A second rotation that a NeXus file declares stops the run if it moves the image |  |
| [bug-a-dense-bead-set-the-error-budget](bug-a-dense-bead-set-the-error-budget.md) | One dense bead let the cache change faint features' contrast by up to 130% | In `recon`, by [one-rule](one-rule.md) |
| [bug-a-dense-part-spoils-a-wide-untilted-samples-density](bug-a-dense-part-spoils-a-wide-untilted-samples-density.md) | Around a dense pin or core, a light, wide, untilted sample gets a wrong density |  |
| [bug-a-dense-pin-hid-a-light-samples-reach](bug-a-dense-pin-hid-a-light-samples-reach.md) | Beside a dense pin, an off-centre scan lost the far part of a light sample | Its search for a far part, by [asking-about-arcs](asking-about-arcs.md) |
| [bug-a-drain-took-a-save-without-a-leader-along](bug-a-drain-took-a-save-without-a-leader-along.md) | The agents guard every save that no leader does, and a drain that can't move its copies fails |  |
| [bug-a-drifting-monitor-hid-behind-a-lean](bug-a-drifting-monitor-hid-behind-a-lean.md) | A monitor's own drift was believed over a full turn |  |
| [bug-a-drifting-plates-faces-gave-a-false-roll](bug-a-drifting-plates-faces-gave-a-false-roll.md) | On an untilted full turn, each view's rise is taken out before a roll is judged, and the roll must beat a drift |  |
| [bug-a-failed-job-handed-nothing-off](bug-a-failed-job-handed-nothing-off.md) | A launcher's job that stopped with an error could not resume on other machines, and nothing said which it needed |  |
| [bug-a-failed-last-write-went-unseen](bug-a-failed-last-write-went-unseen.md) | A failed write of offloaded state went unseen for 5 s, and the job saved what it had lost |  |
| [bug-a-failed-trial-deleted-the-earlier-one](bug-a-failed-trial-deleted-the-earlier-one.md) | A trial that failed had already deleted the earlier one, and its error had no cause |  |
| [bug-a-failure-waits-for-a-full-registry](bug-a-failure-waits-for-a-full-registry.md) | With the registry's disk full too, a volume that can't be written ends the command only after two minutes |  |
| [bug-a-faint-channel-drifted](bug-a-faint-channel-drifted.md) | A true FISTA spoiled a faint channel of its unknown, by up to several times its structure. | The detection, by [channels-are-declared](channels-are-declared.md) |
| [bug-a-faint-channel-on-a-long-axis-drifted](bug-a-faint-channel-on-a-long-axis-drifted.md) | A true FISTA spoiled a faint channel along an axis of 17 or more | The detection, by [channels-are-declared](channels-are-declared.md) |
| [bug-a-faint-imaginary-part-drifted](bug-a-faint-imaginary-part-drifted.md) | A true FISTA spoiled the faint imaginary part of a complex unknown | The detection, by [channels-are-declared](channels-are-declared.md) |
| [bug-a-faint-wide-sample-passed-for-air](bug-a-faint-wide-sample-passed-for-air.md) | Air that darkens gradually, one side first, in a frame that shows little else may be a wide sample that swings in, so the run asks |  |
| [bug-a-faked-time-set-the-clock-back](bug-a-faked-time-set-the-clock-back.md) | Six tests of silent peers failed together, now and then |  |
| [bug-a-false-cosine-in-the-fitted-beam](bug-a-false-cosine-in-the-fitted-beam.md) | The views' lightest parts settle the cosine that their overlap leaves open, and a straight drift is taken out as a line | How a lean is told from a beam, by [asking where both fit](bug-a-lean-read-as-a-changing-beam.md) |
| [bug-a-false-monitor-is-believed](bug-a-false-monitor-is-believed.md) | A beam monitor's false flicker was put into the projections, and so was a false step in noisy air |  |
| [bug-a-fista-from-a-random-start-drifts](bug-a-fista-from-a-random-start-drifts.md) | A true L1 FISTA from a random start can end several percent off (open) | By [capping-the-results-error](capping-the-results-error.md) |
| [bug-a-fista-in-legs-amplifies-its-first-hits](bug-a-fista-in-legs-amplifies-its-first-hits.md) | A FISTA that goes on beyond its announced length now gets the closing error. Open if it goes on with a new client |  |
| [bug-a-fista-that-halves-its-step-coasts-to-a-halt](bug-a-fista-that-halves-its-step-coasts-to-a-halt.md) | A FISTA that halves its step but keeps its momentum, falsely declared plain, ends up to 34% off without the closing error. |  |
| [bug-a-fista-with-a-denoiser-drifts](bug-a-fista-with-a-denoiser-drifts.md) | A FISTA whose prior is a denoiser or a hard threshold ends up to 8% off without the closing error. | By [capping-the-results-error](capping-the-results-error.md) |
| [bug-a-flicker-was-missed-beside-passing-air](bug-a-flicker-was-missed-beside-passing-air.md) | A flicker behind a wide sample was left in if a tenth of the views showed air | By [fitting-the-beam](fitting-the-beam.md) |
| [bug-a-floor-on-hits-hung-on-one-seed](bug-a-floor-on-hits-hung-on-one-seed.md) | A test's floor lay at the median over the keys' seeds |  |
| [bug-a-folder-volume-replaced-an-hdf5-volume](bug-a-folder-volume-replaced-an-hdf5-volume.md) | `--save-format tiff` or `zarr` with `--overwrite` deleted an HDF5 volume that had no suffix |  |
| [bug-a-found-roll-raised-the-least-memory](bug-a-found-roll-raised-the-least-memory.md) | A roll that the nodes found could raise the least `--memory` that `plan` gave |  |
| [bug-a-full-disk-destroyed-the-report](bug-a-full-disk-destroyed-the-report.md) | A full disk destroyed the earlier report, and the stump blocked the command |  |
| [bug-a-full-disk-stopped-saves-during-a-drain](bug-a-full-disk-stopped-saves-during-a-drain.md) | A save is committed once two disks hold it, and a draining node waits for it |  |
| [bug-a-full-log-ended-the-job](bug-a-full-log-ended-the-job.md) | A disk that was full for a moment ended the job, if the command's log lay on it |  |
| [bug-a-full-standard-output-gave-a-traceback](bug-a-full-standard-output-gave-a-traceback.md) | Commands ended in a traceback when their standard output was on a full disk |  |
| [bug-a-full-work-folder-stranded-the-ranks](bug-a-full-work-folder-stranded-the-ranks.md) | Under a launcher, a full work folder made a finished job exit 1, and the other ranks never ended |  |
| [bug-a-geometrys-unused-property-was-refused](bug-a-geometrys-unused-property-was-refused.md) | connect worked out a geometry's unused cached_property, and raised if that was no plain data |  |
| [bug-a-guarded-fista-ended-off-course-in-silence](bug-a-guarded-fista-ended-off-course-in-silence.md) | A FISTA that guards its objective, falsely declared plain, ended 11 to 14% off without the closing error. |  |
| [bug-a-half-removed-work-folder-was-unusable](bug-a-half-removed-work-folder-was-unusable.md) | A kill while a private cluster was being removed made its work folder unusable |  |
| [bug-a-half-turn-listed-as-a-full-one](bug-a-half-turn-listed-as-a-full-one.md) | A half turn listed as a full one, or the reverse, passed every check |  |
| [bug-a-halved-step-coasted-in-silence](bug-a-halved-step-coasted-in-silence.md) | A falsely declared FISTA whose path ignores its results gets the closing error, and blends no longer make its objective seem to rise |  |
| [bug-a-hard-threshold-amplifies-a-fixed-steps-errors](bug-a-hard-threshold-amplifies-a-fixed-steps-errors.md) | ISTA with a hard threshold ended up to 9% off; a blend's residual is now also capped at 3e-5 of the input |  |
| [bug-a-harmless-blur-stopped-an-upgrade](bug-a-harmless-blur-stopped-an-upgrade.md) | An earlier release's job with a detector blur stops only if the ends that its blur joined differ |  |
| [bug-a-healthy-node-was-dropped](bug-a-healthy-node-was-dropped.md) | Undisturbed jobs dropped a healthy node |  |
| [bug-a-hit-can-be-late-before-the-first-look](bug-a-hit-can-be-late-before-the-first-look.md) | Hits came after 5 ms by the caller's clock, because of time before the lookup's first look at the clock and after its last |  |
| [bug-a-hit-did-not-resize-a-tensor](bug-a-hit-did-not-resize-a-tensor.md) | A hit broadcast its result into an `out=` that PyTorch would have resized. |  |
| [bug-a-hit-returned-another-inputs-result](bug-a-hit-returned-another-inputs-result.md) | The home-made checksums collided on sparse data, so a hit could return another input's result |  |
| [bug-a-job-chose-the-wrong-nodes](bug-a-job-chose-the-wrong-nodes.md) | A team leaves out nodes that would make it offload, and takes the nodes with the fewest jobs |  |
| [bug-a-job-failed-in-silence-without-rank-0](bug-a-job-failed-in-silence-without-rank-0.md) | After rank 0's machine was lost, a job that failed or had not begun ended with status 0 and no word |  |
| [bug-a-job-forgotten-meanwhile-stopped-other-commands](bug-a-job-forgotten-meanwhile-stopped-other-commands.md) | A job that was forgotten just after it was listed stopped other commands |  |
| [bug-a-job-gave-up-a-save-that-was-out-of-reach](bug-a-job-gave-up-a-save-that-was-out-of-reach.md) | A job never starts again by itself; it waits or stops, and only --restart gives a save up |  |
| [bug-a-job-went-over-to-a-save-on-one-disk](bug-a-job-went-over-to-a-save-on-one-disk.md) | A lost run's save gets its copies before a running job goes over to it |  |
| [bug-a-kept-report-can-name-parts-that-are-gone](bug-a-kept-report-can-name-parts-that-are-gone.md) | A command could succeed and name `--out-on-nodes` parts that the user had moved away |  |
| [bug-a-kill-while-replacing-a-folder-volume](bug-a-kill-while-replacing-a-folder-volume.md) | A kill while `--overwrite` replaced a TIFF or Zarr volume left nothing at `--out` |  |
| [bug-a-killed-take-over-left-a-draft](bug-a-killed-take-over-left-a-draft.md) | A kill while `--no-checks` took over a refused solve left a hidden draft for good | The take-over, by [doubtful-volumes](doubtful-volumes.md) |
| [bug-a-large-dense-part-passed-for-the-bulk](bug-a-large-dense-part-passed-for-the-bulk.md) | A dense part that filled a quarter of the sample passed for its bulk, and spoilt the rest | In `recon`, by [one-rule](one-rule.md) |
| [bug-a-late-answer-could-follow-a-fresh-start](bug-a-late-answer-could-follow-a-fresh-start.md) | A late answer could have been added to a total that had just started afresh |  |
| [bug-a-late-cancel-claimed-to-have-cancelled](bug-a-late-cancel-claimed-to-have-cancelled.md) | `jobs cancel` says so if the job had finished |  |
| [bug-a-later-epoch-deleted-a-further-save](bug-a-later-epoch-deleted-a-further-save.md) | The furthest whole save wins whatever its epoch, and a disk keeps it until it is passed |  |
| [bug-a-launch-made-third-copies](bug-a-launch-made-third-copies.md) | A launch's first ranks copied the saves of those that had yet to join |  |
| [bug-a-lean-read-as-a-changing-beam](bug-a-lean-read-as-a-changing-beam.md) | Where a lean and a beam give the same offsets but densities over 2% apart, the run asks; a small drift counts if each quarter of the frame shows it |  |
| [bug-a-leaning-plate-taken-for-the-beam](bug-a-leaning-plate-taken-for-the-beam.md) | A wide plate that was not level was "corrected" as a changing beam | By [fitting-the-beam](fitting-the-beam.md) |
| [bug-a-light-half-drifted-under-an-l1-prior](bug-a-light-half-drifted-under-an-l1-prior.md) | A long L1 FISTA drifted by up to 5% over a light half beside a dense one |  |
| [bug-a-light-half-drifts-under-a-soft-threshold](bug-a-light-half-drifts-under-a-soft-threshold.md) | Under a soft threshold, a light half beside a far denser one can drift by over 1% | Its open case, by [bug-a-light-half-drifted-under-an-l1-prior](bug-a-light-half-drifted-under-an-l1-prior.md) |
| [bug-a-light-part-beside-a-dense-one](bug-a-light-part-beside-a-dense-one.md) | Faint features in a light part beside a dense one changed by up to 373%, so the views are searched for a level, light shade |  |
| [bug-a-light-part-drifts-in-scans-of-few-views](bug-a-light-part-drifts-in-scans-of-few-views.md) | A bounded FISTA ended up to 10% off over a light part beside a dense one; mended where air surrounds the sample, and open where none does | Its guards and open cases, by [bug-errors-were-capped-by-the-bright-parts](bug-errors-were-capped-by-the-bright-parts.md) |
| [bug-a-light-plate-taken-for-air](bug-a-light-plate-taken-for-air.md) | A light plate was taken for air and erased, if the beam was ever stronger than in the flats |  |
| [bug-a-login-never-rejoined-a-restored-etcd](bug-a-login-never-rejoined-a-restored-etcd.md) | With a login, no node rejoined an etcd that was restored from a backup | Its login after each timeout, by [bug-a-stall-started-a-storm-of-logins](bug-a-stall-started-a-storm-of-logins.md) |
| [bug-a-lone-sweep-started-from-its-result](bug-a-lone-sweep-started-from-its-result.md) | A sweep replaces its initial volume last |  |
| [bug-a-lone-worker-did-not-wait](bug-a-lone-worker-did-not-wait.md) | The first whole fault campaign found a lone worker that went on without a healthy node; a minority now waits for one whose worker answers |  |
| [bug-a-long-batch-lost-every-hit](bug-a-long-batch-lost-every-hit.md) | A lookup_many that could not finish in 5 ms withdrew the hits that it had, too |  |
| [bug-a-long-dict-merged-locations](bug-a-long-dict-merged-locations.md) | Calls that differed in one member of a dict of 20 settings shared a location, and lost all their hits |  |
| [bug-a-long-list-slowed-every-call](bug-a-long-list-slowed-every-call.md) | A list of 3,000 angles as a further argument made calls six times slower, even while they bypassed the cache |  |
| [bug-a-lost-jobs-late-save-was-ignored](bug-a-lost-jobs-late-save-was-ignored.md) | A command takes the further save of a run that the registry lost, though another run has begun |  |
| [bug-a-lost-registry-skipped-the-floors-check](bug-a-lost-registry-skipped-the-floors-check.md) | After a lost registry the floor's check was skipped, and with etcd down its refusal never came |  |
| [bug-a-mark-in-the-flats-overflowed](bug-a-mark-in-the-flats-overflowed.md) | A bad pixel's mark in flats of a wider type than the projections gave a traceback |  |
| [bug-a-mat-of-thin-fibres-is-refused](bug-a-mat-of-thin-fibres-is-refused.md) | A sound mat of thin fibres is refused after its solve, as if it had phase fringes | The refusal, by [doubtful-volumes](doubtful-volumes.md) |
| [bug-a-moved-batch-gave-a-name-to-another-scan](bug-a-moved-batch-gave-a-name-to-another-scan.md) | After a move, a scan's content decides whether it has a name |  |
| [bug-a-moving-plate-or-an-opaque-part-gave-a-false-roll](bug-a-moving-plate-or-an-opaque-part-gave-a-false-roll.md) | A plate that drifts or bobs got a false roll, and an opaque part a false axis |  |
| [bug-a-near-result-hid-an-identical-one](bug-a-near-result-hid-an-identical-one.md) | Where only identical inputs hit, a client's own near entry kept it from finding another node's identical one |  |
| [bug-a-node-never-rejoined-a-restored-registry](bug-a-node-never-rejoined-a-restored-registry.md) | A node never rejoined a registry that was restored from a backup |  |
| [bug-a-node-of-another-release-hung-the-job](bug-a-node-of-another-release-hung-the-job.md) | One node of an earlier release took a job alone, and never delivered the volume |  |
| [bug-a-node-that-doubled-iterations-was-kept](bug-a-node-that-doubled-iterations-was-kept.md) | A node that doubled every iteration stayed in the team, though it is promised to go within a few |  |
| [bug-a-node-that-may-not-write-failed-the-job](bug-a-node-that-may-not-write-failed-the-job.md) | A node that saw the output but could not write there failed the job after its last iteration |  |
| [bug-a-node-without-rows-failed-the-end](bug-a-node-without-rows-failed-the-end.md) | With the registry down, an `--out-on-nodes` job failed at its end if a node had no part |  |
| [bug-a-noisy-band-round-its-sample-was-stopped](bug-a-noisy-band-round-its-sample-was-stopped.md) | A rightly centred band of rows on a noisy plate was stopped |  |
| [bug-a-numpy-integer-crashed-nodes-without-shared-files](bug-a-numpy-integer-crashed-nodes-without-shared-files.md) | Messages take NumPy's scalars |  |
| [bug-a-page-showed-another-runs-volume](bug-a-page-showed-another-runs-volume.md) | `report` showed another run's slices as this run's |  |
| [bug-a-parameter-file-beat-the-call](bug-a-parameter-file-beat-the-call.md) | A file's options give way to a call's arrays, and to every typed option that they can't go with |  |
| [bug-a-pause-for-flats](bug-a-pause-for-flats.md) | A gap in the camera's numbers that holds flats or darks drops no projection, and one frame of zeros is no dark |  |
| [bug-a-paused-command-held-up-its-successor](bug-a-paused-command-held-up-its-successor.md) | A suspended command held its job up for four minutes, though the same command had been run again |  |
| [bug-a-paused-rank-never-ended](bug-a-paused-rank-never-ended.md) | A rank that was paused while its job finished waited for ever, and so held its allocation |  |
| [bug-a-pin-at-the-scans-end-cost-views](bug-a-pin-at-the-scans-end-cost-views.md) | Screening left out sound views in which a dense pin was at the frame's side, and filled a level foil as a gap |  |
| [bug-a-pin-that-crosses-the-view-was-left-out](bug-a-pin-that-crosses-the-view-was-left-out.md) | Views in which a dense pin crossed the detector were left out as blocked |  |
| [bug-a-plate-beyond-the-frame-passed-the-checks](bug-a-plate-beyond-the-frame-passed-the-checks.md) | A plate that met the axis above or below the frame passed the checks, and air was solved as a plate |  |
| [bug-a-positional-location-raised](bug-a-positional-location-raised.md) | A function with a positional-only location raised at the first call that bypassed the cache |  |
| [bug-a-power-loss-forgot-a-finished-job](bug-a-power-loss-forgot-a-finished-job.md) | After a power loss, a job that had finished without its command could not be collected |  |
| [bug-a-private-cluster-forgot-its-jobs-settings](bug-a-private-cluster-forgot-its-jobs-settings.md) | A resume starts a node for each copy, and a collect keeps --memory |  |
| [bug-a-program-did-not-end-after-its-job](bug-a-program-did-not-end-after-its-job.md) | A program that called `reconstruct` once did not end after its volume was written |  |
| [bug-a-range-of-projections-gets-the-wrong-beam](bug-a-range-of-projections-gets-the-wrong-beam.md) | With `--start-proj`, screening allowed for the wrong beam, and a wide plate came out 41% too dense | Where no air is in view, by [fitting-the-beam](fitting-the-beam.md) |
| [bug-a-recovered-job-changed-its-way-of-solving](bug-a-recovered-job-changed-its-way-of-solving.md) | A job whose registry was lost could go on exactly from a state that only the cache can use |  |
| [bug-a-refused-collect-changed-its-job](bug-a-refused-collect-changed-its-job.md) | A command checks its outputs before it stores anything, and an interrupted collect is undone |  |
| [bug-a-refused-limit-blocked-collect](bug-a-refused-limit-blocked-collect.md) | `jobs collect` takes over an earlier `--memory` only if the job fits in it |  |
| [bug-a-refused-restart-deleted-saves-on-a-full-disk](bug-a-refused-restart-deleted-saves-on-a-full-disk.md) | On a full disk, `--restart` deleted the saves although the command was then refused |  |
| [bug-a-refused-run-replaced-its-parameter-file](bug-a-refused-run-replaced-its-parameter-file.md) | The file of --write-config is written only once the job is accepted |  |
| [bug-a-refused-thread-raised-in-the-solver](bug-a-refused-thread-raised-in-the-solver.md) | A client that could start no thread raised `RuntimeError` in the user's solver |  |
| [bug-a-region-differed-from-the-whole-volume](bug-a-region-differed-from-the-whole-volume.md) | A region is cut from the whole solve, unless an approximation is asked for |  |
| [bug-a-rejected-step-goes-unseen-after-stepping-aside](bug-a-rejected-step-goes-unseen-after-stepping-aside.md) | A falsely declared FISTA got no closing error if the cache stepped aside just after the hit that harmed it. |  |
| [bug-a-renewed-certificate-ended-every-node](bug-a-renewed-certificate-ended-every-node.md) | Once a renewed client certificate's predecessor had expired, any new connection to etcd ended the node |  |
| [bug-a-repeat-got-another-streams-result](bug-a-repeat-got-another-streams-result.md) | Each stream of a split operator has its own checksums, and keeps its answer when another takes its array |  |
| [bug-a-repeated-blend-freed-memory-twice](bug-a-repeated-blend-freed-memory-twice.md) | Repeating a blend of a client's own result and a neighbour's freed the own one twice, which crashed solves and changed returned results |  |
| [bug-a-repeated-call-changed-its-answer](bug-a-repeated-call-changed-its-answer.md) | A call that was repeated within an iteration could get another answer, in six ways |  |
| [bug-a-rerun-dropped-its-copies](bug-a-rerun-dropped-its-copies.md) | The number of copies is part of the job's record, and a running job follows a later command's settings |  |
| [bug-a-restore-past-an-upgrade-misled-the-command](bug-a-restore-past-an-upgrade-misled-the-command.md) | A command on a standing cluster ends at once, and truly, if a restored record waits for it |  |
| [bug-a-restored-registry-failed-a-finished-job](bug-a-restored-registry-failed-a-finished-job.md) | A job whose save has gone is done if its volumes bear its run's mark |  |
| [bug-a-restored-registry-named-dead-workers](bug-a-restored-registry-named-dead-workers.md) | A registry that was restored under running nodes named dead workers, and the job stood still |  |
| [bug-a-restored-registry-went-back-to-a-save-that-was-still-held](bug-a-restored-registry-went-back-to-a-save-that-was-still-held.md) | After a restore, a node that had been down sent the job back to the backup's save |  |
| [bug-a-restored-run-left-overlapping-parts](bug-a-restored-run-left-overlapping-parts.md) | After a restore, an `--out-on-nodes` job used an epoch's number again, and left overlapping parts |  |
| [bug-a-restored-work-folder-began-again](bug-a-restored-work-folder-began-again.md) | A work folder from a backup began again although the local disks held a save, or needed two nodes to find it |  |
| [bug-a-resume-deleted-the-save-that-the-receipts-named](bug-a-resume-deleted-the-save-that-the-receipts-named.md) | A disk deletes a save only once it holds the next one's receipt, and keeps room for that |  |
| [bug-a-resume-kept-the-mends-of-older-exposures](bug-a-resume-kept-the-mends-of-older-exposures.md) | A large scan's job kept its mends after its linked exposure times had been corrected |  |
| [bug-a-resume-kept-the-wrong-darks](bug-a-resume-kept-the-wrong-darks.md) | A job resumed after its darks' exposure times had been corrected |  |
| [bug-a-resumed-job-kept-an-earlier-caches-errors](bug-a-resumed-job-kept-an-earlier-caches-errors.md) | A resumed 0.2.0 job kept the errors that its cache had made beside a dense bead |  |
| [bug-a-resumed-job-kept-an-earlier-releases-data-term](bug-a-resumed-job-kept-an-earlier-releases-data-term.md) | A resumed 0.2.0 job kept a data term that this release would make differently |  |
| [bug-a-resumed-job-skipped-the-new-checks](bug-a-resumed-job-skipped-the-new-checks.md) | A job that 0.2.0 had examined skipped every check that came later | The stop, by [knowing-a-job-by-its-request](knowing-a-job-by-its-request.md) |
| [bug-a-resumed-job-went-back-into-the-cache](bug-a-resumed-job-went-back-into-the-cache.md) | A job that had left the cache took one rounded step through it after each resume | Its fix, by [one-rule](one-rule.md) |
| [bug-a-resumed-warm-start-kept-misplaced-densities](bug-a-resumed-warm-start-kept-misplaced-densities.md) | A job that 0.4.0 began from a misplaced initial volume stops for review |  |
| [bug-a-returning-node-undid-a-restart](bug-a-returning-node-undid-a-restart.md) | The record notes `--restart`, so that no run that was out of sight then takes the job back |  |
| [bug-a-roll-invented-the-corners](bug-a-roll-invented-the-corners.md) | Under a roll, pixels that were never measured were invented and fitted as data |  |
| [bug-a-run-was-unsaved-while-its-disks-were-away](bug-a-run-was-unsaved-while-its-disks-were-away.md) | A run is cancelled as unsaved only if every disk has answered |  |
| [bug-a-sagging-beam-taken-for-a-lean](bug-a-sagging-beam-taken-for-a-lean.md) | A beam that sagged, or fell in an S, was taken for a leaning plate | By [fitting-the-beam](fitting-the-beam.md) |
| [bug-a-sample-that-swings-by-taken-for-the-beam](bug-a-sample-that-swings-by-taken-for-the-beam.md) | A large sample far from the axis was "corrected" as a changing beam | Where no air is in view, by [fitting-the-beam](fitting-the-beam.md) |
| [bug-a-second-launch-took-the-first-ones-ranks](bug-a-second-launch-took-the-first-ones-ranks.md) | A second launch with the same work folder gave its ranks to the first, and both failed |  |
| [bug-a-series-of-scans-under-mpirun-stalled](bug-a-series-of-scans-under-mpirun-stalled.md) | A series of scans under mpirun, with one work folder, stalled for 120 s and failed |  |
| [bug-a-settling-beam-passed-for-a-lean](bug-a-settling-beam-passed-for-a-lean.md) | An arc whose brightness runs from one extreme to another asks for the beam, and a full turn fits a lean beside a straight drift |  |
| [bug-a-shifted-band-of-a-large-scan-did-not-resume](bug-a-shifted-band-of-a-large-scan-did-not-resume.md) | A large scan is compared over the same rows that the nodes read |  |
| [bug-a-shifted-bands-outer-rows-were-made-up](bug-a-shifted-bands-outer-rows-were-made-up.md) | A band keeps the rows beside it until its stripes, gaps and shifts have been dealt with |  |
| [bug-a-short-job-was-taken-for-one-that-never-began](bug-a-short-job-was-taken-for-one-that-never-began.md) | Ranks also count a job that began and ended between two looks at the roster |  |
| [bug-a-signalled-collect-kept-its-output](bug-a-signalled-collect-kept-its-output.md) | A collect that fails as a signal comes may not give the job its own output back |  |
| [bug-a-silent-link-to-the-command-or-etcd-hung-the-job](bug-a-silent-link-to-the-command-or-etcd-hung-the-job.md) | One silent link to the command or to etcd hung a job, and a wait that the leader didn't share blocked the queue |  |
| [bug-a-silent-mirror-hid-results](bug-a-silent-mirror-hid-results.md) | After a long network cut, a client's copy of a hot scope hid new results for good |  |
| [bug-a-slight-decay-spoilt-a-faint-sample](bug-a-slight-decay-spoilt-a-faint-sample.md) | A change of the beam is weighed against what the sample absorbs |  |
| [bug-a-slow-command-was-taken-for-a-lost-one](bug-a-slow-command-was-taken-for-a-lost-one.md) | A paused command failed its job, and a slow disk or link to it cost healthy nodes |  |
| [bug-a-slow-disk-deleted-a-restored-copy](bug-a-slow-disk-deleted-a-restored-copy.md) | A disk deletes only the packs that a commit names, so a slow one spares copies that were restored meanwhile |  |
| [bug-a-small-marker-taken-for-a-seam](bug-a-small-marker-taken-for-a-seam.md) | A sound scan with one or two small dense markers was stopped for the order of its frames |  |
| [bug-a-small-obstruction-was-solved-as-sample](bug-a-small-obstruction-was-solved-as-sample.md) | Something that covered a few percent of the frame for some views was solved as sample |  |
| [bug-a-small-sample-got-a-false-roll](bug-a-small-sample-got-a-false-roll.md) | Noise in the air beside a small sample gave a false roll over an untilted half turn | What was still open, by [asking-about-arcs](asking-about-arcs.md) |
| [bug-a-small-spare-failed-the-job](bug-a-small-spare-failed-the-job.md) | A spare with too little memory was elected, which failed the job and then had its resume refused |  |
| [bug-a-smaller-team-waited-for-a-recovery](bug-a-smaller-team-waited-for-a-recovery.md) | A running job follows a smaller --nodes at once, from a new save |  |
| [bug-a-solved-job-kept-an-earlier-commands-outputs](bug-a-solved-job-kept-an-earlier-commands-outputs.md) | A solved job that waits for a command writes what that command asks for |  |
| [bug-a-split-operator-ignored-torch-modes](bug-a-split-operator-ignored-torch-modes.md) | A split operator drops its results when autocast or another mode changes |  |
| [bug-a-staggered-start-failed-the-job](bug-a-staggered-start-failed-the-job.md) | A job waits for the nodes that have its memory while a cluster starts |  |
| [bug-a-stall-started-a-storm-of-logins](bug-a-stall-started-a-storm-of-logins.md) | With an etcd login, one stall started a lasting storm of logins |  |
| [bug-a-stalled-log-held-up-the-election](bug-a-stalled-log-held-up-the-election.md) | With one node's disk stalled, the crash of another node's worker stopped the job |  |
| [bug-a-step-that-turns-was-undone-as-fixed](bug-a-step-that-turns-was-undone-as-fixed.md) | A sideways move that was seen at only one angle is undone only if the other views confirm it |  |
| [bug-a-stopped-job-could-not-resume-elsewhere](bug-a-stopped-job-could-not-resume-elsewhere.md) | After SIGTERM or SIGUSR1 the work folder often lacked the save that the record named |  |
| [bug-a-stranger-got-a-proof](bug-a-stranger-got-a-proof.md) | A stranger got the server's proof before proving anything, and could guess a short secret offline |  |
| [bug-a-suspension-ended-every-rank-but-the-first](bug-a-suspension-ended-every-rank-but-the-first.md) | Suspending a launcher's job for over 10 s ended every rank but the first |  |
| [bug-a-sweep-killed-between-its-renames](bug-a-sweep-killed-between-its-renames.md) | A resumed sweep neither starts from its own result nor keeps an old pixel size |  |
| [bug-a-sweep-split-a-dotted-name](bug-a-sweep-split-a-dotted-name.md) | Weights and rows were put before a name's last dot, even if no format followed it. |  |
| [bug-a-symmetric-outline-passed-on-its-side](bug-a-symmetric-outline-passed-on-its-side.md) | An untilted sample whose top mirrors its bottom passes on its side |  |
| [bug-a-team-of-one-drained-without-a-save](bug-a-team-of-one-drained-without-a-save.md) | SIGTERM to all nodes cost a team of one its iterations since the last save, as its spares left at once |  |
| [bug-a-test-waits-for-a-fetch-that-is-not-repeated](bug-a-test-waits-for-a-fetch-that-is-not-repeated.md) | Under load, a test of fetching ahead could wait for one result until it failed. |  |
| [bug-a-threshold-amplified-early-hits](bug-a-threshold-amplified-early-hits.md) | A FISTA now gets inexact results only in its last 50 iterations, since a prior can amplify earlier ones; this replaces three detectors |  |
| [bug-a-tilted-vector-where-z-is-up](bug-a-tilted-vector-where-z-is-up.md) | A tilted rotation `vector` could reverse the angles of a file whose z is up |  |
| [bug-a-true-fista-coasts-into-the-closing-error](bug-a-true-fista-coasts-into-the-closing-error.md) | A bounded FISTA on undersampled data is taken for one whose step has vanished |  |
| [bug-a-true-fista-was-taken-for-a-denoiser](bug-a-true-fista-was-taken-for-a-denoiser.md) | Swings raise the closing error only beyond those of convex problems; a call after the loop still needs iterations= |  |
| [bug-a-very-wide-untilted-sample-read-too-dense](bug-a-very-wide-untilted-sample-read-too-dense.md) | An untilted sample of over three detector widths read up to three times too dense, and no run called its density an estimate |  |
| [bug-a-virtual-scan-crashed-the-commands-exit](bug-a-virtual-scan-crashed-the-commands-exit.md) | With a virtual dataset, `info` and `recon` did their work and then died of a segmentation fault |  |
| [bug-a-warm-start-took-another-samples-volume](bug-a-warm-start-took-another-samples-volume.md) | An initial volume that fits worse than zeros is dropped, and one of a mistaken slab or tilt gives only its detail |  |
| [bug-a-weak-denoiser-went-unnoticed](bug-a-weak-denoiser-went-unnoticed.md) | A FISTA with a denoiser that made it swing only late ended 1.5% off without the closing error |  |
| [bug-a-weakly-kept-result-changed](bug-a-weakly-kept-result-changed.md) | A result changed afterwards if the wrapped function had kept a weak reference to it. |  |
| [bug-a-worker-paused-at-the-start-cost-15-s](bug-a-worker-paused-at-the-start-cost-15-s.md) | A worker that was paused when its job was submitted held the job up for 15 s, not 5 |  |
| [bug-align-failed-on-pillars](bug-align-failed-on-pillars.md) | The volume that views are aligned to goes on through the frame's top and bottom |  |
| [bug-align-gave-a-steady-mesh-a-wobble](bug-align-gave-a-steady-mesh-a-wobble.md) | --align gave a steady wide mesh a false wobble, because the frame's corners saw sample outside its grid |  |
| [bug-align-left-a-slow-wobble](bug-align-left-a-slow-wobble.md) | A thin mesh is aligned again in a window with less binning; two cures for wide untilted samples failed |  |
| [bug-align-replaced-its-own-shifts-file](bug-align-replaced-its-own-shifts-file.md) | Found shifts never take the place of the run's own --shifts-file |  |
| [bug-an-assigned-cached-property-was-not-seen](bug-an-assigned-cached-property-was-not-seen.md) | Dataclasses that differed only in an assigned cached_property shared results |  |
| [bug-an-earlier-commands-machine-split-the-volume](bug-an-earlier-commands-machine-split-the-volume.md) | A job whose command had once run on another node's machine could never write its volume |  |
| [bug-an-earlier-releases-wrong-work-was-delivered](bug-an-earlier-releases-wrong-work-was-delivered.md) | An earlier release's job stops if its scan now reads materially otherwise |  |
| [bug-an-early-signal-left-ranks-waiting](bug-an-early-signal-left-ranks-waiting.md) | A signal in a launch's first second left the surviving ranks waiting for 30 s, and their roll behind |  |
| [bug-an-edge-or-a-fringe-taken-for-the-beam](bug-an-edge-or-a-fringe-taken-for-the-beam.md) | Screening took a strip's edge for a falling beam, and missed a beam that sagged and recovered |  |
| [bug-an-empty-out-tensor-raised](bug-an-empty-out-tensor-raised.md) | `out=torch.empty(0)` raised under `wrap` |  |
| [bug-an-evicted-result-changed-a-repeat](bug-an-evicted-result-changed-a-repeat.md) | A put could evict the result behind a near hit, whose repeat was then computed |  |
| [bug-an-exact-volume-was-labelled-with-a-tolerance](bug-an-exact-volume-was-labelled-with-a-tolerance.md) | A job that was solved exactly by default labelled its volume with a tolerance of 0.1 |  |
| [bug-an-interlaced-sample-taken-for-the-beam](bug-an-interlaced-sample-taken-for-the-beam.md) | In interlaced or coarse scans, a sample that crossed the air was taken for the beam |  |
| [bug-an-off-centre-half-turn-cut-the-sample-off](bug-an-off-centre-half-turn-cut-the-sample-off.md) | A half turn about an off-centre axis lost the part of a sample that lay far from the axis | Its search for a far part, by [asking-about-arcs](asking-about-arcs.md) |
| [bug-an-offloading-job-queued-beside-idle-nodes](bug-an-offloading-job-queued-beside-idle-nodes.md) | A job that offloads in any case starts on idle nodes |  |
| [bug-an-offset-scan-lost-its-roll](bug-an-offset-scan-lost-its-roll.md) | An untilted scan with its axis near the edge lost its roll, or was said to lie on its side |  |
| [bug-an-offset-scans-foreign-start-was-refused](bug-an-offset-scans-foreign-start-was-refused.md) | Another program's volume had to be as wide as the detector, though the output is wider. |  |
| [bug-an-old-disk-brought-back-a-cancelled-run](bug-an-old-disk-brought-back-a-cancelled-run.md) | A node that returned with an old disk sent a job back to a cancelled run's save |  |
| [bug-an-old-overwrite-replaced-a-later-volume](bug-an-old-overwrite-replaced-a-later-volume.md) | --overwrite is for the volume that was there when it was given |  |
| [bug-an-opaque-edge-taken-for-a-seam](bug-an-opaque-edge-taken-for-a-seam.md) | A sound scan with an opaque stub or pin was stopped for the order of its frames |  |
| [bug-an-opaque-rods-edge-taken-for-a-blocked-beam](bug-an-opaque-rods-edge-taken-for-a-blocked-beam.md) | On a few dozen columns, views in which an opaque rod covered one more column were left out as blocked |  |
| [bug-an-open-volume-was-called-foreign](bug-an-open-volume-was-called-foreign.md) | A volume that a notebook had open in h5py was called another program's file |  |
| [bug-an-ordered-dict-hides-its-members-types](bug-an-ordered-dict-hides-its-members-types.md) | Arguments that differ only by a tuple or a list inside an OrderedDict or defaultdict share results |  |
| [bug-an-uneven-beam-hid-an-offset-axis](bug-an-uneven-beam-hid-an-offset-axis.md) | An axis that texture shows is no longer refused for a lopsided mean view |  |
| [bug-an-unfitted-beam-stayed-in-silence](bug-an-unfitted-beam-stayed-in-silence.md) | The run asks about a beam that changed behind a wide sample with little tilt, and about a light bar that passes for one |  |
| [bug-an-unreachable-node-gave-a-traceback](bug-an-unreachable-node-gave-a-traceback.md) | `recon --cluster` ended in a traceback if the last node's name or network was out of reach |  |
| [bug-an-untilted-span-a-tenth-off-passed](bug-an-untilted-span-a-tenth-off-passed.md) | An untilted scan passed with a span that was a tenth off |  |
| [bug-an-upgrade-refused-a-finished-jobs-report](bug-an-upgrade-refused-a-finished-jobs-report.md) | The command of a job that an earlier release finished alone gets its report |  |
| [bug-an-upgraded-job-needs-its-registry](bug-an-upgraded-job-needs-its-registry.md) | A job that an earlier release began started again if its registry was lost |  |
| [bug-angle-tables](bug-angle-tables.md) | Angle files were read as other numbers |  |
| [bug-another-volumes-shifts-were-replaced](bug-another-volumes-shifts-were-replaced.md) | A list of shifts or a batch's report stays with a volume that stays |  |
| [bug-another-work-folder-deleted-a-draft](bug-another-work-folder-deleted-a-draft.md) | The same command with another `--work-dir` deleted a running job's draft |  |
| [bug-backprojection-mis-weighed-uneven-angles](bug-backprojection-mis-weighed-uneven-angles.md) | A backprojection took the steps of a coarsely sampled sector for holes |  |
| [bug-backprojection-of-a-tilted-arc](bug-backprojection-of-a-tilted-arc.md) | Under any tilt, every view of an arc weighed the same |  |
| [bug-backprojection-of-part-of-a-turn](bug-backprojection-of-part-of-a-turn.md) | A backprojection off centre assumed that every view has its opposite |  |
| [bug-batch-names-of-sweeps](bug-batch-names-of-sweeps.md) | A batch gives no scan a name that ends like a sweep's or a doubtful volume's |  |
| [bug-binning-filled-empty-pixels](bug-binning-filled-empty-pixels.md) | Pixels that counted nothing were given light before they were averaged |  |
| [bug-binning-overran-the-memory](bug-binning-overran-the-memory.md) | `--binning` took up to three times `--memory` |  |
| [bug-blank-darks](bug-blank-darks.md) | Blank darks displaced the real ones |  |
| [bug-blending-an-empty-slice-raises](bug-blending-an-empty-slice-raises.md) | Blending raised `LinAlgError` when a slice of the unknown became zero. |  |
| [bug-blur-lowers-the-tilt](bug-blur-lowers-the-tilt.md) | Behind blurring optics, a small dense sample's true tilt is stopped, and a lower one is named |  |
| [bug-bright-ratio-unhooked-the-monitor](bug-bright-ratio-unhooked-the-monitor.md) | --bright-ratio or separate flats mis-scaled a scan with a beam monitor |  |
| [bug-cache-and-job-together-overran-memory](bug-cache-and-job-together-overran-memory.md) | A standing node's cache and a job could each fill their part of `--memory`, and exceed it together |  |
| [bug-cancel-in-a-copy-harms-the-original](bug-cancel-in-a-copy-harms-the-original.md) | `jobs cancel` in a copy of a work folder deleted the original's draft and saves |  |
| [bug-cancel-in-the-old-folder-harmed-the-copy](bug-cancel-in-the-old-folder-harmed-the-copy.md) | `jobs cancel` in the folder that a job was copied from deleted the saves and draft of the copy |  |
| [bug-cancel-leaves-local-saves](bug-cancel-leaves-local-saves.md) | `jobs cancel` left a launcher job's saves on the local disks |  |
| [bug-changed-scan-blocks-its-command](bug-changed-scan-blocks-its-command.md) | A scan that changed under a job without its command blocked that command |  |
| [bug-checked-command-gets-an-unchecked-job](bug-checked-command-gets-an-unchecked-job.md) | A command with the checks on resumed, joined or collected a `--no-checks` job |  |
| [bug-checksums-past-the-memory-limit](bug-checksums-past-the-memory-limit.md) | Checksums of thin bands took a job 12% past --memory, so they now lie in an array |  |
| [bug-classes-as-arguments-shared-results](bug-classes-as-arguments-shared-results.md) | Every subclass of a number counted as its dtype. |  |
| [bug-client-of-a-dead-node-kept-a-sixteenth](bug-client-of-a-dead-node-kept-a-sixteenth.md) | A client that connected just after its node had died kept a sixteenth of its memory for good |  |
| [bug-closed-clients-results-were-dropped](bug-closed-clients-results-were-dropped.md) | A node dropped closed clients' results although it had the memory, and their heirs exceeded theirs |  |
| [bug-closing-after-mpi-ended-aborted](bug-closing-after-mpi-ended-aborted.md) | Closing a cache with a split operator after `MPI.Finalize()` aborted the program |  |
| [bug-closing-raises-with-mpi4py-3](bug-closing-raises-with-mpi4py-3.md) | With mpi4py 3.1, closing a cache that had a split operator raised `AttributeError`. |  |
| [bug-cluster-down-stopped-nothing-on-a-full-disk](bug-cluster-down-stopped-nothing-on-a-full-disk.md) | On a full disk, `cluster down` stopped nothing |  |
| [bug-cluster-up-mixed-releases](bug-cluster-up-mixed-releases.md) | cluster up checks its nodes as node does |  |
| [bug-collect-could-not-use-a-confirmed-save](bug-collect-could-not-use-a-confirmed-save.md) | Collecting never starts a job again, finds saves that the record lacks, and a warm start's saves hold its initial volume |  |
| [bug-compare-ignored-where-volumes-lie](bug-compare-ignored-where-volumes-lie.md) | Volumes of one shape but of different places are refused by `compare` |  |
| [bug-connect-needs-the-registry](bug-connect-needs-the-registry.md) | `connect` stalled for ten seconds and raised while the registry was down |  |
| [bug-copies-were-closer-than-promised](bug-copies-were-closer-than-promised.md) | Copies span half the ring and all racks, also after nodes join or are left out, and surplus ones go |  |
| [bug-damaged-entries-on-disk-dropped-the-node](bug-damaged-entries-on-disk-dropped-the-node.md) | An entry that its disk had damaged rolled `recon` back and cost the node its place |  |
| [bug-damaged-total-on-disk](bug-damaged-total-on-disk.md) | The offloaded total of the results has a mirror on disk, so its damage costs no iteration and no node |  |
| [bug-darks-in-sub-folders](bug-darks-in-sub-folders.md) | Darks in a TIFF scan's folder were silently taken as zero |  |
| [bug-darks-of-an-odd-name-were-passed-over](bug-darks-of-an-odd-name-were-passed-over.md) | Where a name could be that of darks or of a sample, its frames decide |  |
| [bug-darks-of-another-exposure](bug-darks-of-another-exposure.md) | Darks of another exposure were subtracted in silence | Its short exposures, by [bug-what-the-files-recorded-was-ignored](bug-what-the-files-recorded-was-ignored.md) |
| [bug-darks-read-as-flats](bug-darks-read-as-flats.md) | TIFF darks among or beside the flats were neither used nor named |  |
| [bug-dead-blocks-taken-for-sample](bug-dead-blocks-taken-for-sample.md) | Dead or masked pixels that no flat showed were solved as sample, and gaps that hid the sample passed |  |
| [bug-deadline-grew-with-size](bug-deadline-grew-with-size.md) | A large lookup was given more than the promised 5 ms |  |
| [bug-declared-fringes-passed-in-silence](bug-declared-fringes-passed-in-silence.md) | Phase fringes spoilt a volume in silence, though the file declared the distance that makes them |  |
| [bug-declared-translations-were-dropped](bug-declared-translations-were-dropped.md) | A declared translation is undone, refuted by the frames with a note, or stops the run by name |  |
| [bug-declared-translations-were-ignored](bug-declared-translations-were-ignored.md) | An NXtomo sample's declared translations were ignored, which left the volume 44 to 59% off without a word |  |
| [bug-detector-blur-joined-the-frames-ends](bug-detector-blur-joined-the-frames-ends.md) | An untilted solve with a blur has extra slices at both ends, which are not written |  |
| [bug-dots-after-a-link-named-another-file](bug-dots-after-a-link-named-another-file.md) | LINK/.. in an input's path starts where the link leads |  |
| [bug-down-on-a-copy-killed-the-original](bug-down-on-a-copy-killed-the-original.md) | `cluster down` on a copy of a cluster's folder killed the original's nodes |  |
| [bug-dropped-leader-replaces-report](bug-dropped-leader-replaces-report.md) | A dropped leader replaced a finished job's report with parts that don't exist |  |
| [bug-dropped-listings-made-no-room](bug-dropped-listings-made-no-room.md) | A node dropped closed clients' results to make room for listings that it dropped too |  |
| [bug-dropped-nexus-declarations](bug-dropped-nexus-declarations.md) | Declared exposures, flips, image keys and the sense of rotation were dropped |  |
| [bug-earlier-machines-kept-saves-unnamed](bug-earlier-machines-kept-saves-unnamed.md) | A job that finished on other machines left a save on the earlier ones, and nothing named it |  |
| [bug-earlier-releases-jobs-were-misjudged](bug-earlier-releases-jobs-were-misjudged.md) | The command resumed two kinds of spoilt job, and gave up two others for a false reason | Starting afresh for other corrections, by [knowing-a-job-by-its-request](knowing-a-job-by-its-request.md) |
| [bug-early-batches-of-rows-were-lost](bug-early-batches-of-rows-were-lost.md) | Rows that reached an owner before it had opened its exchange could be lost, and the team then stood still |  |
| [bug-empty-folders-of-drafts-stayed](bug-empty-folders-of-drafts-stayed.md) | An interrupted collect, or a cancel during a submission, left an empty folder of drafts |  |
| [bug-empty-frames-of-a-compact-sample](bug-empty-frames-of-a-compact-sample.md) | Empty projections were kept if the sample covered under a fifth of the frame |  |
| [bug-equal-locations-of-two-types](bug-equal-locations-of-two-types.md) | The locations 2 and 2.0 shared results, although a function can tell them apart |  |
| [bug-errors-were-capped-by-the-bright-parts](bug-errors-were-capped-by-the-bright-parts.md) | One cap, from the faintest part of each input, replaces the detectors of dim parts in users' solvers; it costs a bounded FISTA most of its hits |  |
| [bug-etcd-refused-a-certificate-with-a-login](bug-etcd-refused-a-certificate-with-a-login.md) | An etcd that wanted both a client certificate and a login refused every request |  |
| [bug-every-tensor-result-was-copied](bug-every-tensor-result-was-copied.md) | A wrapped PyTorch function took 1.10 to 1.17 times as long where reuse didn't pay |  |
| [bug-failed-save-not-tried-again](bug-failed-save-not-tried-again.md) | A failed save was not tried again until the next was due, so a crash could repeat twice what the manual promises |  |
| [bug-failures-that-were-never-explained](bug-failures-that-were-never-explained.md) | Four unexplained failures, tried again under load |  |
| [bug-faint-contrast-had-no-room](bug-faint-contrast-had-no-room.md) | Faint features' contrast came close to its limit, and passed it in small scans | Its fix, by [one-rule](one-rule.md) |
| [bug-faint-features-that-no-detector-finds](bug-faint-features-that-no-detector-finds.md) | Reuse changed faint features in plain and light parts by 20 to 90%, and a plain region by 2.7%, so the limit is now low for every scan |  |
| [bug-fault-checks-that-had-gone-slack](bug-fault-checks-that-had-gone-slack.md) | Five checks of the fault tests had been weakened by changes that they had to follow, and are strict again |  |
| [bug-fault-tests-skip-the-gates](bug-fault-tests-skip-the-gates.md) | The fault tests ran only unchecked lookups, and the cost rule's tests had been eased. |  |
| [bug-faults-struck-before-the-first-hit](bug-faults-struck-before-the-first-hit.md) | Faults that damage a solve's entries wait for its first hit |  |
| [bug-faults-that-look-like-a-sample](bug-faults-that-look-like-a-sample.md) | Faults of the beam, the exposure or the references give a wrong volume that no screening can find |  |
| [bug-features-under-the-noise](bug-features-under-the-noise.md) | Features far under the noise changed by over 10%, through ringing, early hits and the narrow state; such scans now get lower limits |  |
| [bug-fewer-nodes-filled-the-disk](bug-fewer-nodes-filled-the-disk.md) | Resuming on fewer nodes kept the others' copies, and could fill a disk that had held the job | The others' copies now go with the first save, by [copies-across-failure-domains](copies-across-failure-domains.md) |
| [bug-fewer-ranks-could-not-reach-their-machines-saves](bug-fewer-ranks-could-not-reach-their-machines-saves.md) | Fewer ranks could not reach the saves on their own machine |  |
| [bug-filtered-noise-passed-for-a-wide-sample](bug-filtered-noise-passed-for-a-wide-sample.md) | Noisy phase-filtered air passes for a wide sample, but mending that left the densities as they were |  |
| [bug-finished-job-begins-again](bug-finished-job-begins-again.md) | A job that finished as its command came back began again from nothing |  |
| [bug-finished-parts-deleted](bug-finished-parts-deleted.md) | A finished `--out-on-nodes` volume was deleted by a rerun, or by restoring the registry |  |
| [bug-fixed-step-refuses-channels-that-it-ignored](bug-fixed-step-refuses-channels-that-it-ignored.md) | A fixed-step program of 0.4.0 raises if its channels don't fit the input |  |
| [bug-flats-amid-the-scan](bug-flats-amid-the-scan.md) | Flats taken amid a scan, or averaged over it, mis-scaled every view |  |
| [bug-flush-true-for-unreadable-results](bug-flush-true-for-unreadable-results.md) | `flush()` was True for results that no other node could read |  |
| [bug-flush-trusted-its-own-view-of-the-shards](bug-flush-trusted-its-own-view-of-the-shards.md) | `flush()` said True after a cache process had restarted, or while only this client avoided one |  |
| [bug-flush-was-true-beside-a-paused-shard](bug-flush-was-true-beside-a-paused-shard.md) | `flush()` said True while a node that indexes the results was paused |  |
| [bug-flushed-results-were-invisible](bug-flushed-results-were-invisible.md) | Results that flush had confirmed could not be found by other clients, in eight ways |  |
| [bug-fork-keeps-the-work-folders-lock](bug-fork-keeps-the-work-folders-lock.md) | A program that forked during `reconstruct` got an error for a finished job |  |
| [bug-fringed-scans-passed-in-silence](bug-fringed-scans-passed-in-silence.md) | Most fringed scans got a poor volume without a word; light above the open beam, chosen in neighbouring views, now shows them without knowing the noise |  |
| [bug-full-disk-blocks-cancel](bug-full-disk-blocks-cancel.md) | On a full disk, `jobs cancel` could not free it |  |
| [bug-full-registry-leaks-saves](bug-full-registry-leaks-saves.md) | A job that finished while etcd was full left its saves on the disks for good |  |
| [bug-futile-recoveries-were-miscounted](bug-futile-recoveries-were-miscounted.md) | After any earlier recovery, 25 recoveries from one save did not stop the job |  |
| [bug-gap-filling-overran-memory](bug-gap-filling-overran-memory.md) | Filling a detector's gaps took memory that `plan` and `--memory` didn't count |  |
| [bug-gaps-were-filled-before-the-beam-was-fitted](bug-gaps-were-filled-before-the-beam-was-fitted.md) | The small solve that fills a detector's gaps fits a wide sample's beam first |  |
| [bug-growable-rows](bug-growable-rows.md) | An HDF5 scan that may grow along its rows or columns was read as garbage |  |
| [bug-harmless-translations-stopped-a-scan](bug-harmless-translations-stopped-a-scan.md) | Copies of a translation count once, and a mesh's periods no longer hide its moves |  |
| [bug-hdf5-tracebacks](bug-hdf5-tracebacks.md) | Odd or damaged HDF5 metadata, or over 1,000 source files, ended in a traceback |  |
| [bug-hits-were-late-again-beside-a-thread](bug-hits-were-late-again-beside-a-thread.md) | Without the patched bytecode, a wait for another thread as a lookup was entered went uncounted |  |
| [bug-holes-shift-angles](bug-holes-shift-angles.md) | A hole in the frames shifted every later angle |  |
| [bug-idle-job-evicts-a-busy-one](bug-idle-job-evicts-a-busy-one.md) | A job that stored nothing evicted another job's needed entries |  |
| [bug-ignored-options](bug-ignored-options.md) | Options that would change the volume were accepted and ignored |  |
| [bug-in-place-calls-spoil-blends](bug-in-place-calls-spoil-blends.md) | A call that overwrote its input made later hits up to 263% wrong, while audits reported no error. |  |
| [bug-index-forgets-a-running-job](bug-index-forgets-a-running-job.md) | The index dropped a running job's keys after ten quiet minutes |  |
| [bug-info-saw-less-than-recon](bug-info-saw-less-than-recon.md) | `info` and `plan` screened a sample of a large scan, and missed what `recon` then mended |  |
| [bug-interlaced-turns-hid-a-wide-sample](bug-interlaced-turns-hid-a-wide-sample.md) | The order in which frames were stored decided whether a sample counted as wide |  |
| [bug-interrupted-arrays-blocked-their-call](bug-interrupted-arrays-blocked-their-call.md) | A job that never read its arrays gives way to the next call with arrays |  |
| [bug-joining-nodes-lose-closed-results](bug-joining-nodes-lose-closed-results.md) | Results of a client that has closed are lost when nodes join |  |
| [bug-kept-result-keeps-the-arena](bug-kept-result-keeps-the-arena.md) | One kept `copy=False` result kept all of its closed client's memory |  |
| [bug-killed-clients-results-are-lost](bug-killed-clients-results-are-lost.md) | A killed client's cheap results were lost, however old they were |  |
| [bug-large-chunks-overran-memory](bug-large-chunks-overran-memory.md) | Large compressed chunks, and the many sources of a virtual scan, took memory that `plan` didn't count |  |
| [bug-large-scan-cancels-a-queued-job](bug-large-scan-cancels-a-queued-job.md) | Submitting a large scan cancelled another scan's queued job |  |
| [bug-large-scan-gets-another-selections-job](bug-large-scan-gets-another-selections-job.md) | A command for other frames of a large scan resumed, joined or changed the first choice's job |  |
| [bug-late-kill-says-already-exists](bug-late-kill-says-already-exists.md) | After a kill just as the volume was named, the same command said that it already exists |  |
| [bug-late-threads-crashed-the-exit](bug-late-threads-crashed-the-exit.md) | The relay's threads could outlive the command, and HDF5 then crashed at exit |  |
| [bug-light-between-narrow-slits-taken-for-gaps](bug-light-between-narrow-slits-taken-for-gaps.md) | Counts between narrow slits were taken for the marks of detector gaps |  |
| [bug-links-between-other-nodes-counted-as-saved](bug-links-between-other-nodes-counted-as-saved.md) | Files are shared only if the whole team has one device, and the leader looks for links in every folder |  |
| [bug-locations-outgrow-memory](bug-locations-outgrow-memory.md) | A client's records of locations were outside `memory` |  |
| [bug-lookup-waits-while-memory-is-freed](bug-lookup-waits-while-memory-is-freed.md) | A lookup stalled for a second while its client gave memory back |  |
| [bug-lost-frames-that-screening-missed](bug-lost-frames-that-screening-missed.md) | Screening missed lost frames in interlaced, faint and compressed scans |  |
| [bug-lost-record-deletes-saves](bug-lost-record-deletes-saves.md) | A restored or missing registry made nodes and commands delete saves |  |
| [bug-markers-showed-too-late](bug-markers-showed-too-late.md) | Beside many dense markers, `recon` changed unresolved features by 12%, and without a tilt by far more | Its fix, by [one-rule](one-rule.md) |
| [bug-measuring-raised-under-strict-numpy](bug-measuring-raised-under-strict-numpy.md) | Under `np.seterr(all="raise")`, the search for an input's faintest part raised on an underflow |  |
| [bug-measuring-the-step-overran-memory](bug-measuring-the-step-overran-memory.md) | Measuring the step size took two volumes that `--memory` didn't count |  |
| [bug-membership-flapped-in-an-even-split](bug-membership-flapped-in-an-even-split.md) | In a partition of two nodes against two, the halves kept convicting each other and returning |  |
| [bug-messages-were-neither-checked-nor-signed](bug-messages-were-neither-checked-nor-signed.md) | Messages between processes had no checksum and no signature, and ranks listened on every interface | Signing between machines, by [encrypted-records](encrypted-records.md) |
| [bug-mirrors-use-up-descriptors](bug-mirrors-use-up-descriptors.md) | Mirrors used up the descriptors of the solver and of the cache process |  |
| [bug-misfit-of-a-few-slices](bug-misfit-of-a-few-slices.md) | An untilted run of a few slices reported a misfit near 1 |  |
| [bug-misread-job-of-first-release-resumes](bug-misread-job-of-first-release-resumes.md) | A job that 0.1.0 began on a misread scan was resumed |  |
| [bug-missed-lookups-kept-their-inputs](bug-missed-lookups-kept-their-inputs.md) | A lookup that no put followed kept its input alive, beyond the client's memory |  |
| [bug-missing-mapped-parts](bug-missing-mapped-parts.md) | Missing parts of virtual and external datasets were read as zeros |  |
| [bug-monitor-counted-the-exposure-twice](bug-monitor-counted-the-exposure-twice.md) | A decaying beam made the exposure count twice, or not at all |  |
| [bug-most-flats-showed-the-sample](bug-most-flats-showed-the-sample.md) | Flats at two levels were averaged if the dim ones were the more |  |
| [bug-moved-work-folder-starts-afresh](bug-moved-work-folder-starts-afresh.md) | A saved job started from nothing if its folder was moved or mounted elsewhere |  |
| [bug-near-hits-for-unknown-solvers](bug-near-hits-for-unknown-solvers.md) | Solvers of which nothing was declared got near hits, and some ended 2 to 6% off. |  |
| [bug-near-misses-after-a-call-without-stages](bug-near-misses-after-a-call-without-stages.md) | After one `apply` without `stages`, near misses added a step twice. |  |
| [bug-near-misses-flush-small-results](bug-near-misses-flush-small-results.md) | Near misses rounded results under about 1e-27 to zero, and a solve ended 33% off. |  |
| [bug-new-checks-refused-sound-files](bug-new-checks-refused-sound-files.md) | The new checks of holes, angle tables and unwritten angles refused some sound files |  |
| [bug-nodes-finished-an-earlier-releases-spoilt-job](bug-nodes-finished-an-earlier-releases-spoilt-job.md) | After an upgrade, the nodes finished an earlier release's spoilt job by themselves |  |
| [bug-nodes-that-returned-one-by-one-failed-the-job](bug-nodes-that-returned-one-by-one-failed-the-job.md) | After `cluster down`, nodes that came back more than 30 s apart failed the unfinished jobs |  |
| [bug-noise-passes-for-a-faint-channel](bug-noise-passes-for-a-faint-channel.md) | A sample in a plain matrix, or a real image with complex noise, gets no hits under `"plain-fista"` | The detection, by [channels-are-declared](channels-are-declared.md) |
| [bug-noise-turns-into-mass](bug-noise-turns-into-mass.md) | A noisy scan's volume has a haze in the air and too high a mean |  |
| [bug-oblong-pixels](bug-oblong-pixels.md) | Pixels that were declared oblong were recorded as cubes |  |
| [bug-odd-tiff-names-were-stopped](bug-odd-tiff-names-were-stopped.md) | Sound TIFF scans, numbered in blocks or named with a temperature or a time, were refused with `--angle-step` |  |
| [bug-offloaded-state-had-no-checksums](bug-offloaded-state-had-no-checksums.md) | A bit that flipped in offloaded state was computed on, and saved with a good checksum |  |
| [bug-old-jobs-at-their-least-memory-were-refused](bug-old-jobs-at-their-least-memory-were-refused.md) | An earlier release's job at its least `--memory` did not resume under its own command |  |
| [bug-one-damaged-dark-displaced-the-others](bug-one-damaged-dark-displaced-the-others.md) | One torn or half-level dark made screening leave out all the sound ones |  |
| [bug-one-dead-disk-stopped-every-recovery](bug-one-dead-disk-stopped-every-recovery.md) | One dead or stalled disk under the cluster's folder stopped every recovery |  |
| [bug-one-disk-and-a-silent-registry-crawled](bug-one-disk-and-a-silent-registry-crawled.md) | With one disk up and etcd down, every iteration took 10 s |  |
| [bug-one-file-was-called-two-copies](bug-one-file-was-called-two-copies.md) | Linked files never replace true copies, and are not reported as saved |  |
| [bug-one-wrong-secret-ruined-a-new-cluster](bug-one-wrong-secret-ruined-a-new-cluster.md) | One wrong secret among nodes that started together ruined a new etcd cluster for good |  |
| [bug-orientation-of-references-ignored](bug-orientation-of-references-ignored.md) | Flats were applied mirrored or transposed, against what they declared |  |
| [bug-other-programs-files-passed-as-ours](bug-other-programs-files-passed-as-ours.md) | Any Matplotlib picture, ImageJ slice or bare float32 volume passed as nearhit's own, and was replaced |  |
| [bug-out-on-nodes-redirects-a-job](bug-out-on-nodes-redirects-a-job.md) | A second command with `--out-on-nodes` redirected a running job |  |
| [bug-out-was-a-link-or-a-mount-point](bug-out-was-a-link-or-a-mount-point.md) | An `--out` that was a link was replaced, and one that was a mount point failed after the whole solve |  |
| [bug-overlapping-solves-left-blas-one-thread](bug-overlapping-solves-left-blas-one-thread.md) | Two overlapping calls of `solve` left the program's BLAS with one thread |  |
| [bug-paganins-filter-drew-on-cropped-rows](bug-paganins-filter-drew-on-cropped-rows.md) | A band's phase filter ends its rows where they leave the least halo |  |
| [bug-paganins-filter-saw-only-the-chosen-rows](bug-paganins-filter-saw-only-the-chosen-rows.md) | A band is read with the rows that its phase filter reaches |  |
| [bug-parts-kept-the-old-pixel-size](bug-parts-kept-the-old-pixel-size.md) | A corrected `--pixel-size` was ignored for a finished `--out-on-nodes` job |  |
| [bug-paused-cache-lifts-the-memory-limit](bug-paused-cache-lifts-the-memory-limit.md) | While a cache process was paused, each new client took all of `--cache-memory` |  |
| [bug-pixel-size-of-the-camera](bug-pixel-size-of-the-camera.md) | A sample's pixel size in an unlisted unit was replaced by the camera's |  |
| [bug-plain-blocks-in-air-get-no-hits](bug-plain-blocks-in-air-get-no-hits.md) | Open. A bounded FISTA on plain blocks in air gets no hits, where it once got 40 to 53% |  |
| [bug-plain-fista-gets-the-closing-error](bug-plain-fista-gets-the-closing-error.md) | A true plain FISTA was told on closing that it had restarted or stopped early. |  |
| [bug-plan-refused-its-own-figure](bug-plan-refused-its-own-figure.md) | `plan` refused a small job for a `--memory` that nobody had given |  |
| [bug-planes-hid-a-light-slice](bug-planes-hid-a-light-slice.md) | The least singular value of an input's slices, or of its locations, shows a light slice after a transform; open where no client sees them together |  |
| [bug-plans-least-memory-was-refused](bug-plans-least-memory-was-refused.md) | `recon` refused the least `--memory` that `plan` had printed |  |
| [bug-positional-only-location-raised](bug-positional-only-location-raised.md) | `location=` raised `TypeError` for a function whose `location` is positional only |  |
| [bug-projections-that-arrived-late-were-never-used](bug-projections-that-arrived-late-were-never-used.md) | The projections that a large scan's job leaves out count in its content |  |
| [bug-put-changes-tuples-and-tensors](bug-put-changes-tuples-and-tensors.md) | `lookup` returned a tuple as one promoted array, and a tensor as an array. |  |
| [bug-put-ignored-pytorchs-settings](bug-put-ignored-pytorchs-settings.md) | A result that was put under autocast was served to a lookup at full precision |  |
| [bug-python-refused-a-list-of-numpy-weights](bug-python-refused-a-list-of-numpy-weights.md) | `reconstruct` refused a list of NumPy numbers, and `find_geometry(out="/")` raised `ValueError` |  |
| [bug-pytorch-settings-returned-stale-results](bug-pytorch-settings-returned-stale-results.md) | After a change of PyTorch's autocast type or default dtype `wrap` returned the old result, and version 2.3 raised |  |
| [bug-recon-missed-a-batchs-save](bug-recon-missed-a-batchs-save.md) | Under --work-dir, each command looks in the other's folder |  |
| [bug-recon-took-a-job-from-its-collect](bug-recon-took-a-job-from-its-collect.md) | The first command is refused while jobs collect waits for its job |  |
| [bug-records-hide-attributes-from-scopes](bug-records-hide-attributes-from-scopes.md) | Two geometries shared results if a dataclass held more than its declared fields. |  |
| [bug-records-of-two-modules-shared-results](bug-records-of-two-modules-shared-results.md) | A record or enum counted by its class's name, without the module. |  |
| [bug-remembered-answers-outgrew-memory](bug-remembered-answers-outgrew-memory.md) | The answers kept for repeated calls took 101 MiB under `memory=` of 16 MiB |  |
| [bug-repeated-calls-differ](bug-repeated-calls-differ.md) | A call that was repeated within an iteration got another answer. |  |
| [bug-repeated-damage-stopped-a-job](bug-repeated-damage-stopped-a-job.md) | Repeated damage to offloaded state stopped some jobs and not others, and named no node |  |
| [bug-report-follows-a-change-of-folder](bug-report-follows-a-change-of-folder.md) | A relative `report` followed the calling program's change of folder |  |
| [bug-residuals-of-wide-samples](bug-residuals-of-wide-samples.md) | Each view's residual counted a wide sample's filled rows, so neighbouring planes now make a window over the measured ones |  |
| [bug-restarting-a-warm-start-on-a-full-disk-crashed](bug-restarting-a-warm-start-on-a-full-disk-crashed.md) | The command that makes room knows the initial volume |  |
| [bug-restored-registry-loses-saves](bug-restored-registry-loses-saves.md) | After a registry was restored, a job that had saved since could not resume |  |
| [bug-rests-outlast-32-iterations](bug-rests-outlast-32-iterations.md) | A location where reuse has not paid can rest for far longer than 32 iterations. |  |
| [bug-retired-nodes-counted-against-a-majority](bug-retired-nodes-counted-against-a-majority.md) | No majority is counted, and a command whose save's holders stay away ends and names them |  |
| [bug-rims-of-starved-shadows](bug-rims-of-starved-shadows.md) | Pixels without light at the rim of a shadow stay dark, and are not repaired from lit neighbours |  |
| [bug-rolls-and-an-axis-hid-in-the-mean-view](bug-rolls-and-an-axis-hid-in-the-mean-view.md) | The roll is also sought in views that keep their mean, which can refute a half turn's false axis too |  |
| [bug-rot-showed-only-at-a-recovery](bug-rot-showed-only-at-a-recovery.md) | Damage at rest showed only at a recovery, so one rotten copy and one crash lost a save |  |
| [bug-rows-beside-a-small-band-did-not-count](bug-rows-beside-a-small-band-did-not-count.md) | A small scan is compared in the rows that a filter or a shift reads beside the chosen ones |  |
| [bug-rows-that-go-dark-are-solved-as-sample](bug-rows-that-go-dark-are-solved-as-sample.md) | Rows, columns or blocks that were dark, bright or frozen in only some frames were solved as part of the sample |  |
| [bug-saturated-air-taken-for-gaps](bug-saturated-air-taken-for-gaps.md) | Saturated air was taken for a detector gap, and one overexposed frame or pixel misled screening |  |
| [bug-saves-assumed-small-pages-and-links-across-folders](bug-saves-assumed-small-pages-and-links-across-folders.md) | Direct I/O and hard links each fall back in one place |  |
| [bug-saves-took-a-third-more-disk](bug-saves-took-a-third-more-disk.md) | A job's saves took a third more disk than `plan` said, and `--memory` leaves some things out |  |
| [bug-scans-without-flats-were-doubted-for-fringes](bug-scans-without-flats-were-doubted-for-fringes.md) | The views' spectrum decides on declared fringes, however few flats there are |  |
| [bug-second-machine-gets-no-volume](bug-second-machine-gets-no-volume.md) | The same command on a second machine said that it wrote a volume that it never got |  |
| [bug-shade-on-the-rims-hid-a-half-turns-axis](bug-shade-on-the-rims-hid-a-half-turns-axis.md) | A half turn of a sample that just reaches the rims was asked for its axis |  |
| [bug-shard-tables-are-not-counted](bug-shard-tables-are-not-counted.md) | A cache process grew by 260 MB under a limit of 64 with 12,000 scopes |  |
| [bug-short-and-slowly-saving-jobs-repeated-too-much](bug-short-and-slowly-saving-jobs-repeated-too-much.md) | On several machines, a crash repeated over two fifths of a short job, or of one whose saves are slow |  |
| [bug-short-and-unannounced-fistas-drifted](bug-short-and-unannounced-fistas-drifted.md) | A true FISTA ended up to 6% off over the sample if it was short, or long and unannounced |  |
| [bug-short-calls-and-solves-are-slower](bug-short-calls-and-solves-are-slower.md) | Open. Calls of 0.05 ms or less, and solves under a second, take over 1.05 times as long through the cache |  |
| [bug-short-end-steps-invent-a-tilt](bug-short-end-steps-invent-a-tilt.md) | A sound untilted half turn with short steps at its ends was told to use a tilt of about 4° |  |
| [bug-short-solves-move-features-under-the-noise](bug-short-solves-move-features-under-the-noise.md) | Short cached solves moved features under the noise by up to 83%, so their default tolerance and their limits fall with the length |  |
| [bug-short-untilted-arcs-were-stopped](bug-short-untilted-arcs-were-stopped.md) | Sound untilted scans over 160° to 175° were stopped as tilted, or as lying on their side |  |
| [bug-sigpipe-ended-the-solver](bug-sigpipe-ended-the-solver.md) | A crash of etcd or of a cache node ended every solver in which SIGPIPE had its default action. |  |
| [bug-sigterm-was-held-while-the-scan-hung](bug-sigterm-was-held-while-the-scan-hung.md) | `recon` ignored SIGTERM if the scan's mount hung as it started |  |
| [bug-slab-rows-under-binning](bug-slab-rows-under-binning.md) | Under binning, `--lamino-start-row` and `--lamino-end-row` chose other slices |  |
| [bug-slight-tilts-moved-faint-features](bug-slight-tilts-moved-faint-features.md) | At tilts of 5 to 9°, or without TV, hits changed features of 300 millionths by up to 29% |  |
| [bug-slightly-bright-air-stayed](bug-slightly-bright-air-stayed.md) | Air that was 1 to 3% brighter than the flats lowered the density |  |
| [bug-small-jobs-paid-for-the-cache](bug-small-jobs-paid-for-the-cache.md) | Small or very noisy jobs took up to 1.14 times as long as with `--no-cache` |  |
| [bug-small-markers-in-a-narrow-state](bug-small-markers-in-a-narrow-state.md) | Small, dense markers passed for an even sample, and a narrow state spoilt faint features in line with them | Its limit of 20, in part, by [squared-counts](squared-counts.md) |
| [bug-small-solves-favoured-steeper-tilts](bug-small-solves-favoured-steeper-tilts.md) | The second look stopped sound scans, and named a tilt that was 1 to 4° too steep |  |
| [bug-solve-copied-its-frames](bug-solve-copied-its-frames.md) | `solve` converts frames as it reads them, and rounds shifts as a job does |  |
| [bug-some-faults-of-0-4-0-passed-the-upgrade](bug-some-faults-of-0-4-0-passed-the-upgrade.md) | `recon` and `jobs collect` share one review of an earlier release's job, with two more known faults |  |
| [bug-sound-scans-are-stopped-for-their-axis-or-slices](bug-sound-scans-are-stopped-for-their-axis-or-slices.md) | Small solves would free a few lattices and plain shapes, but let rolls and thin slabs through |  |
| [bug-sound-tiffs-refused](bug-sound-tiffs-refused.md) | Sound TIFF scans were refused |  |
| [bug-spare-slices-gave-a-steady-beam-false-gains](bug-spare-slices-gave-a-steady-beam-false-gains.md) | The beam's fit lets layers change freely, since tying them together feigned gains whenever the slab was thicker than the plate |  |
| [bug-spread-noise-passed-for-little-noise](bug-spread-noise-passed-for-little-noise.md) | Behind a scintillator, a noisy scan passed for a clean one, and a faint feature changed by 14% | Its cap, by [one-rule](one-rule.md) |
| [bug-steps-that-differ-by-pixel](bug-steps-that-differ-by-pixel.md) | SIRT and FISTA drifted by 6% and more when their fixed step differed by pixel or by frequency |  |
| [bug-streaks-hid-crowded-markers](bug-streaks-hid-crowded-markers.md) | In a short solve, or without the floor at zero, crowded markers never counted as a dense part | Its fix, by [one-rule](one-rule.md) |
| [bug-stripe-removal-enlarges-the-beam-fits-error](bug-stripe-removal-enlarges-the-beam-fits-error.md) | A sorting stripe filter turns a fitted beam's tiny errors into another volume, which is no further from the truth |  |
| [bug-strong-tv-moves-faint-features](bug-strong-tv-moves-faint-features.md) | Under TV weights over 1, a cached solve changed faint features by up to 35%, so such jobs are solved exactly |  |
| [bug-survey-missed-an-outer-part](bug-survey-missed-an-outer-part.md) | An offset scan lost a part that none of 16 views had on the edge |  |
| [bug-tables-of-shifts-were-guessed](bug-tables-of-shifts-were-guessed.md) | Only known headings choose the columns of a table of shifts, or reorder its lines |  |
| [bug-tests-had-been-weakened](bug-tests-had-been-weakened.md) | Some tests had been weakened until the product passed them |  |
| [bug-tests-of-fista-had-no-hits](bug-tests-of-fista-had-no-hits.md) | About 80 tests of FISTA passed without a near hit, since they did not announce a length |  |
| [bug-tests-that-raced-a-clock](bug-tests-that-raced-a-clock.md) | Some tests passed only if they won a race |  |
| [bug-the-blurs-rim-was-added-twice](bug-the-blurs-rim-was-added-twice.md) | A job adds the blur's extra slices once, and its checks don't count them |  |
| [bug-the-checker-blamed-a-needed-recovery](bug-the-checker-blamed-a-needed-recovery.md) | One job's spare can be another job's member, whose recovery the fault rig called needless. |  |
| [bug-the-checker-missed-a-drain-of-all-nodes](bug-the-checker-missed-a-drain-of-all-nodes.md) | The fault tests never checked that a drain of all nodes saves its last iteration |  |
| [bug-the-command-crashed-after-its-summary](bug-the-command-crashed-after-its-summary.md) | The command crashed or hung after its summary, in three runs of one fault campaign |  |
| [bug-the-command-listened-on-loopback](bug-the-command-listened-on-loopback.md) | The command faces a node on another machine, or goes by its own node's name |  |
| [bug-the-examination-overran-the-least-memory](bug-the-examination-overran-the-least-memory.md) | The examination of a small scan took up to 23 MiB more than the least `--memory` |  |
| [bug-the-floor-empties-a-layer-beside-fringes](bug-the-floor-empties-a-layer-beside-fringes.md) | With the true slices, the floor at zero empties a plain layer beside strong phase fringes |  |
| [bug-the-floors-refusal-lost-the-solve](bug-the-floors-refusal-lost-the-solve.md) | When the floor's check stopped a run after its last iteration, the solve was lost | The take-over, by [doubtful-volumes](doubtful-volumes.md) |
| [bug-the-matching-flats-were-left-out](bug-the-matching-flats-were-left-out.md) | The flats that matched the scan were left out, and brighter ones kept |  |
| [bug-the-named-tilt-was-a-degree-off](bug-the-named-tilt-was-a-degree-off.md) | On a full turn, the command measures the tilt that a stop names again, from two half volumes |  |
| [bug-the-next-command-got-a-removed-work-folder](bug-the-next-command-got-a-removed-work-folder.md) | A command that waited for a work folder got it just after it had been removed |  |
| [bug-the-plan-left-out-the-cipher](bug-the-plan-left-out-the-cipher.md) | Between machines a node could exceed `--memory` by the cipher's library |  |
| [bug-the-portable-wheel-aborts-on-python-3-11](bug-the-portable-wheel-aborts-on-python-3-11.md) | Native functions built with Python 3.12's headers returned `True` and `None` without counting the reference. |  |
| [bug-the-projector-aliased-at-steep-tilts](bug-the-projector-aliased-at-steep-tilts.md) | At steep tilts the projector read frequencies beyond the grid's band |  |
| [bug-the-reason-for-stepping-aside-flickered](bug-the-reason-for-stepping-aside-flickered.md) | `stepped_aside` stands until a trial hits |  |
| [bug-the-registry-gave-a-short-secret-away](bug-the-registry-gave-a-short-secret-away.md) | The registry's checksums and the data folders' names use the stretched secret |  |
| [bug-the-rim-was-judged-by-the-wrong-noise-and-peak](bug-the-rim-was-judged-by-the-wrong-noise-and-peak.md) | Air passed for a wide sample behind a scintillator, and a light plate passed for air beside dense grains |  |
| [bug-the-rough-solve-differed-between-jobs](bug-the-rough-solve-differed-between-jobs.md) | The rough solve that refills the data term followed the cache and a sweep's first weight, so it is now exact, at weight 1, with a measured step |  |
| [bug-the-scale-benchmark-counted-numpy](bug-the-scale-benchmark-counted-numpy.md) | An idle cache node seemed to take 67 MB, because the benchmark forked it with NumPy loaded |  |
| [bug-the-scale-in-a-title-of-shifts-was-misread](bug-the-scale-in-a-title-of-shifts-was-misread.md) | A title may give the pixels' size, but one that scales the pixels is refused |  |
| [bug-the-slurm-example-ended-with-a-machine](bug-the-slurm-example-ended-with-a-machine.md) | With `examples/slurm.sh`, Slurm cancelled the whole job when one machine crashed |  |
| [bug-the-step-depended-on-the-cache](bug-the-step-depended-on-the-cache.md) | With angles in sectors, only the cached solve shortened its step |  |
| [bug-the-views-agreement-was-too-blunt](bug-the-views-agreement-was-too-blunt.md) | Wrong tilts and axes passed, and sound plain shapes stopped, where a small solve can tell |  |
| [bug-the-whole-depth-was-solved-unasked](bug-the-whole-depth-was-solved-unasked.md) | By default a tilted sample in full view was solved in the whole depth, and read up to 40% low |  |
| [bug-threads-raise-inside-the-cache](bug-threads-raise-inside-the-cache.md) | Threads that shared an operator got `ZeroDivisionError` and `RuntimeError` from the cache. |  |
| [bug-three-waits-had-no-deadline](bug-three-waits-had-no-deadline.md) | A lock, a team that had stopped for a save, and lost races for the registry could wait for ever |  |
| [bug-tiff-order](bug-tiff-order.md) | TIFF names were sorted into an order that contradicted the angles |  |
| [bug-tiff-orientation](bug-tiff-orientation.md) | TIFF's Orientation tag was ignored |  |
| [bug-tiny-frames-lost-their-tv](bug-tiny-frames-lost-their-tv.md) | Frames of 1e-22 and less were solved without TV, or not at all, and are now refused |  |
| [bug-titles-of-shift-tables-were-misread](bug-titles-of-shift-tables-were-misread.md) | A title's units count whatever its length, and paths, names and pixel sizes stop nothing |  |
| [bug-torch-compile-traced-the-caches-inner-frames](bug-torch-compile-traced-the-caches-inner-frames.md) | Entry points without a tensor, and a split operator's own methods, now keep the compiler out |  |
| [bug-turns-in-the-queue-renewed-the-wait-for-holders](bug-turns-in-the-queue-renewed-the-wait-for-holders.md) | A command's wait for a save's holders pauses in the queue, and no longer starts again |  |
| [bug-two-calls-raised-after-the-fixes](bug-two-calls-raised-after-the-fixes.md) | Two calls that worked in 0.2.0 raised in mid-solve after the fixes to `wrap` |  |
| [bug-two-equal-halves-lost-their-darks](bug-two-equal-halves-lost-their-darks.md) | The usual exposure was one that no frame had |  |
| [bug-two-fixes-to-reading-misread-other-files](bug-two-fixes-to-reading-misread-other-files.md) | Two of the fixes to reading misread files that 0.2.0 had read rightly |  |
| [bug-two-plates-taken-for-a-decay](bug-two-plates-taken-for-a-decay.md) | Two plates on a short arc were "corrected" as a decay, and a curved decay behind a plate was followed wrongly | By [fitting-the-beam](fitting-the-beam.md) |
| [bug-two-ranks-stopped-one-job](bug-two-ranks-stopped-one-job.md) | A rank takes over only once the beat of the one in charge is missed |  |
| [bug-two-scans-merged](bug-two-scans-merged.md) | Two scans in one folder were merged |  |
| [bug-two-trials-shared-one-draft](bug-two-trials-shared-one-draft.md) | A second trial deleted a running one's slices, or mixed its own with them |  |
| [bug-two-waits-that-are-still-open](bug-two-waits-that-are-still-open.md) | With etcd down an `--out-on-nodes` job never ended, and `reconstruct` waited as long as a disk stalled |  |
| [bug-typing-the-default-tolerance](bug-typing-the-default-tolerance.md) | A typed `--tolerance 0.1` lifted a short solve's limits and forced the cache on, yet counted as the default's job |  |
| [bug-unattended-job-keeps-saves](bug-unattended-job-keeps-saves.md) | A job that finished without its command kept its saves for up to a minute |  |
| [bug-unblended-hits-spoilt-a-light-part](bug-unblended-hits-spoilt-a-light-part.md) | A split FISTA ended up to 9% off over a light part, so it now blends by default and has a lower cap where it can't |  |
| [bug-unwritten-angles](bug-unwritten-angles.md) | Angles that were never written were used as 0° |  |
| [bug-up-stopped-an-earlier-releases-running-jobs](bug-up-stopped-an-earlier-releases-running-jobs.md) | `cluster up` stopped the jobs of a 0.2.0 cluster that was still running |  |
| [bug-very-strong-tv-drifted](bug-very-strong-tv-drifted.md) | A very large `--tv-weight` drifted by 2 to 19%, even with no hits |  |
| [bug-virtual-source-read-as-zeros](bug-virtual-source-read-as-zeros.md) | A source of a virtual dataset that went away during the read was read as zeros |  |
| [bug-vo-all-fails-on-sound-scans](bug-vo-all-fails-on-sound-scans.md) | `--remove-stripe-method vo-all` failed on a smooth rod, and made NaN of phase data |  |
| [bug-what-the-files-recorded-was-ignored](bug-what-the-files-recorded-was-ignored.md) | Dropped frames that the camera had numbered, and darks that nothing named, gave wrong volumes with status 0 |  |
| [bug-wide-plates-got-false-layers](bug-wide-plates-got-false-layers.md) | A uniform wide plate with its true slices got false layers at slight tilts, or off centre |  |
| [bug-widening-overran-memory](bug-widening-overran-memory.md) | A job that widened its state took 20% more than `--memory` |  |
| [bug-widening-sent-an-iteration-whole](bug-widening-sent-an-iteration-whole.md) | A solve that widened its state forgot its last step, and so sent one iteration's planes unrounded |  |
| [bug-wrap-drops-the-location](bug-wrap-drops-the-location.md) | `wrap` kept `location=` from functions that take it, so every chunk was computed as location 0. | Its fix, by [keywords-by-signature](keywords-by-signature.md) |
| [bug-wrap-forced-its-scale-on-callees](bug-wrap-forced-its-scale-on-callees.md) | `wrap` gave the cache's `scale=` to callees that had their own | Its fix, by [keywords-by-signature](keywords-by-signature.md) |
| [bug-wrap-has-costs-that-it-does-not-count](bug-wrap-has-costs-that-it-does-not-count.md) | A large array as a further argument, or a result of compiled code, slows `wrap` even after it has stepped aside | The large argument, by [a-call-with-cold-caches](a-call-with-cold-caches.md) |
| [bug-wrap-lost-the-scale-of-a-forward-method](bug-wrap-lost-the-scale-of-a-forward-method.md) | `wrap` kept `scale=` from an object whose `forward` names it | Its fix, by [keywords-by-signature](keywords-by-signature.md) |
| [bug-wrap-misread-compiled-functions-and-lazy-views](bug-wrap-misread-compiled-functions-and-lazy-views.md) | `wrap` kept the location from a TorchScript function, and raised on a conjugated argument |  |
| [bug-wrong-geometries-pass-the-checks](bug-wrong-geometries-pass-the-checks.md) | The checks pass some wrong geometries, and stop some sound plain shapes |  |
| [bug-zingers-in-the-mean-flat](bug-zingers-in-the-mean-flat.md) | A zinger in one flat or dark went into the mean, and made a ring |  |
