# Bugs of the cache in users' solvers

| Entry | Summary | Release | Status |
| --- | --- | --- | --- |
| [a-batchs-leftover-changed-its-answer](a-batchs-leftover-changed-its-answer.md) | An input that a batch had no time for was computed, and its repeat then got a near hit | 0.5.0 | fixed |
| [a-bounded-fista-drifted-over-a-faint-sample](a-bounded-fista-drifted-over-a-faint-sample.md) | A true FISTA under an upper bound ended 2 to 4% off over a faint sample. | 0.3.0 | fixed |
| [a-cached-property-changed-in-place](a-cached-property-changed-in-place.md) | An argument's cached sparse matrix or plan gave stale results once it was changed in place | 0.5.0 | fixed |
| [a-cached-property-refers-back-to-its-record](a-cached-property-refers-back-to-its-record.md) | A cycle through a cached property hangs connect and crashes calls | 0.5.0 | fixed |
| [a-channel-that-is-faint-at-one-location-drifted](a-channel-that-is-faint-at-one-location-drifted.md) | A split operator spoiled a channel that was faint at one location alone | 0.3.0 | Replaced: The detection, by [channels-are-declared](../../decisions/own-solver/channels-are-declared.md) |
| [a-child-forked-beside-a-working-thread-hung](a-child-forked-beside-a-working-thread-hung.md) | A child that was forked during another thread's first `normal` or `solve` hung for ever | 0.5.0 | fixed |
| [a-compiled-module-could-not-be-wrapped](a-compiled-module-could-not-be-wrapped.md) | `wrap(torch.compile(module))` raised | 0.3.0 | fixed |
| [a-compiled-step-could-not-call-the-cache](a-compiled-step-could-not-call-the-cache.md) | A step under torch.compile crashed in the cache, whose lookups had patched bytecode | 0.5.0 | fixed |
| [a-declared-fista-drifted-beside-bright-parts](a-declared-fista-drifted-beside-bright-parts.md) | A truly declared FISTA drifted by 2 to 4% beside dense markers, and by 15% on a bright background | 0.3.0 | Replaced: By [capping-the-results-error](../../decisions/reuse/capping-the-results-error.md) |
| [a-faint-channel-drifted](a-faint-channel-drifted.md) | A true FISTA spoiled a faint channel of its unknown, by up to several times its structure. | 0.3.0 | Replaced: The detection, by [channels-are-declared](../../decisions/own-solver/channels-are-declared.md) |
| [a-faint-channel-on-a-long-axis-drifted](a-faint-channel-on-a-long-axis-drifted.md) | A true FISTA spoiled a faint channel along an axis of 17 or more | 0.3.0 | Replaced: The detection, by [channels-are-declared](../../decisions/own-solver/channels-are-declared.md) |
| [a-faint-imaginary-part-drifted](a-faint-imaginary-part-drifted.md) | A true FISTA spoiled the faint imaginary part of a complex unknown | 0.3.0 | Replaced: The detection, by [channels-are-declared](../../decisions/own-solver/channels-are-declared.md) |
| [a-fista-from-a-random-start-drifts](a-fista-from-a-random-start-drifts.md) | A true L1 FISTA from a random start can end several percent off (open) | 0.3.0 | Replaced: By [capping-the-results-error](../../decisions/reuse/capping-the-results-error.md) |
| [a-fista-in-legs-amplifies-its-first-hits](a-fista-in-legs-amplifies-its-first-hits.md) | A FISTA that goes on beyond its announced length now gets the closing error. Open if it goes on with a new client | 0.5.0 | fixed |
| [a-fista-that-halves-its-step-coasts-to-a-halt](a-fista-that-halves-its-step-coasts-to-a-halt.md) | A FISTA that halves its step but keeps its momentum, falsely declared plain, ends up to 34% off without the closing error. | 0.3.0 | fixed |
| [a-fista-with-a-denoiser-drifts](a-fista-with-a-denoiser-drifts.md) | A FISTA whose prior is a denoiser or a hard threshold ends up to 8% off without the closing error. | 0.3.0 | Replaced: By [capping-the-results-error](../../decisions/reuse/capping-the-results-error.md) |
| [a-geometrys-unused-property-was-refused](a-geometrys-unused-property-was-refused.md) | connect worked out a geometry's unused cached_property, and raised if that was no plain data | 0.5.0 | fixed |
| [a-guarded-fista-ended-off-course-in-silence](a-guarded-fista-ended-off-course-in-silence.md) | A FISTA that guards its objective, falsely declared plain, ended 11 to 14% off without the closing error. | 0.3.0 | fixed |
| [a-halved-step-coasted-in-silence](a-halved-step-coasted-in-silence.md) | A falsely declared FISTA whose path ignores its results gets the closing error, and blends no longer make its objective seem to rise | 0.5.0 | fixed |
| [a-hard-threshold-amplifies-a-fixed-steps-errors](a-hard-threshold-amplifies-a-fixed-steps-errors.md) | ISTA with a hard threshold ended up to 9% off; a blend's residual is now also capped at 3e-5 of the input | 0.5.0 | fixed |
| [a-heavy-ball-swung-smoothly](a-heavy-ball-swung-smoothly.md) | A heavy ball with a momentum of 0.97 or more swung against a bound without ringing, and amplified its hits' errors | 0.6.0 | fixed |
| [a-hit-can-be-late-before-the-first-look](a-hit-can-be-late-before-the-first-look.md) | Hits came after 5 ms by the caller's clock, because of time before the lookup's first look at the clock and after its last | 0.3.0 | fixed |
| [a-hit-did-not-resize-a-tensor](a-hit-did-not-resize-a-tensor.md) | A hit broadcast its result into an `out=` that PyTorch would have resized. | 0.5.0 | fixed |
| [a-hit-returned-another-inputs-result](a-hit-returned-another-inputs-result.md) | The home-made checksums collided on sparse data, so a hit could return another input's result | 0.5.0 | fixed |
| [a-hit-stored-its-input-late](a-hit-stored-its-input-late.md) | A life's last hit on 12 MB took up to 8.7 ms | 0.7.0 | fixed |
| [a-light-half-drifted-under-an-l1-prior](a-light-half-drifted-under-an-l1-prior.md) | A long L1 FISTA drifted by up to 5% over a light half beside a dense one | 0.4.0 | fixed |
| [a-light-half-drifts-under-a-soft-threshold](a-light-half-drifts-under-a-soft-threshold.md) | Under a soft threshold, a light half beside a far denser one can drift by over 1% | 0.4.0 | Replaced: Its open case, by [a-light-half-drifted-under-an-l1-prior](a-light-half-drifted-under-an-l1-prior.md) |
| [a-long-batch-lost-every-hit](a-long-batch-lost-every-hit.md) | A lookup_many that could not finish in 5 ms withdrew the hits that it had, too | 0.5.0 | fixed |
| [a-long-dict-merged-locations](a-long-dict-merged-locations.md) | Calls that differed in one member of a dict of 20 settings shared a location, and lost all their hits | 0.5.0 | fixed |
| [a-long-list-slowed-every-call](a-long-list-slowed-every-call.md) | A list of 3,000 angles as a further argument made calls six times slower, even while they bypassed the cache | 0.5.0 | fixed |
| [a-part-of-a-call-set-its-tolerance](a-part-of-a-call-set-its-tolerance.md) | Hits of `linear` lay outside the tolerance by up to 1.3 times where chunks moved | 0.7.0 | fixed |
| [a-positional-location-raised](a-positional-location-raised.md) | A function with a positional-only location raised at the first call that bypassed the cache | 0.5.0 | fixed |
| [a-refused-thread-raised-in-the-solver](a-refused-thread-raised-in-the-solver.md) | A client that could start no thread raised `RuntimeError` in the user's solver | 0.3.0 | fixed |
| [a-rejected-step-goes-unseen-after-stepping-aside](a-rejected-step-goes-unseen-after-stepping-aside.md) | A falsely declared FISTA got no closing error if the cache stepped aside just after the hit that harmed it. | 0.3.0 | fixed |
| [a-repeat-got-another-streams-result](a-repeat-got-another-streams-result.md) | Each stream of a split operator has its own checksums, and keeps its answer when another takes its array | 0.5.0 | fixed |
| [a-repeated-blend-freed-memory-twice](a-repeated-blend-freed-memory-twice.md) | Repeating a blend of a client's own result and a neighbour's freed the own one twice, which crashed solves and changed returned results | 0.5.0 | fixed |
| [a-repeated-call-changed-its-answer](a-repeated-call-changed-its-answer.md) | A call that was repeated within an iteration could get another answer, in six ways | 0.5.0 | fixed |
| [a-restart-stopped-a-supposed-fixed-step-solver](a-restart-stopped-a-supposed-fixed-step-solver.md) | A hit made a FISTA that was declared "fixed-step" restart, and the short step met its stopping rule | 0.6.0 | open |
| [a-resumed-solve-forgot-its-hits](a-resumed-solve-forgot-its-hits.md) | A solve that hits had spoilt was resumed from its save, and ended 1.6% off without an error | 0.7.0 | fixed |
| [a-split-operator-ignored-torch-modes](a-split-operator-ignored-torch-modes.md) | A split operator drops its results when autocast or another mode changes | 0.5.0 | fixed |
| [a-sum-of-operators-burst](a-sum-of-operators-burst.md) | A solver that adds up several `linear`s for one chunk ended 1.7% off, since each judged its lives by its own norm | 0.7.0 | open |
| [a-threshold-amplified-early-hits](a-threshold-amplified-early-hits.md) | A FISTA now gets inexact results only in its last 50 iterations, since a prior can amplify earlier ones; this replaces three detectors | 0.5.0 | fixed |
| [a-trace-recorded-a-hit](a-trace-recorded-a-hit.md) | `torch.jit.trace` took a hit of a wrapped function for a constant | 0.7.0 | fixed |
| [a-true-fista-coasts-into-the-closing-error](a-true-fista-coasts-into-the-closing-error.md) | A bounded FISTA on undersampled data is taken for one whose step has vanished | 0.5.0 | fixed |
| [a-true-fista-was-taken-for-a-denoiser](a-true-fista-was-taken-for-a-denoiser.md) | Swings raise the closing error only beyond those of convex problems; a call after the loop still needs iterations= | 0.5.0 | fixed |
| [a-weak-denoiser-went-unnoticed](a-weak-denoiser-went-unnoticed.md) | A FISTA with a denoiser that made it swing only late ended 1.5% off without the closing error | 0.4.0 | fixed |
| [a-weakly-kept-result-changed](a-weakly-kept-result-changed.md) | A result changed afterwards if the wrapped function had kept a weak reference to it. | 0.3.0 | fixed |
| [admm-was-taken-for-a-restart](admm-was-taken-for-a-restart.md) | ADMM that was declared `fixed-step` ended in the error for a restart | 0.7.0 | fixed |
| [an-assigned-cached-property-was-not-seen](an-assigned-cached-property-was-not-seen.md) | Dataclasses that differed only in an assigned cached_property shared results | 0.5.0 | fixed |
| [an-empty-out-tensor-raised](an-empty-out-tensor-raised.md) | `out=torch.empty(0)` raised under `wrap` | 0.3.0 | fixed |
| [an-evicted-result-changed-a-repeat](an-evicted-result-changed-a-repeat.md) | A put could evict the result behind a near hit, whose repeat was then computed | 0.5.0 | fixed |
| [an-ordered-dict-hides-its-members-types](an-ordered-dict-hides-its-members-types.md) | Arguments that differ only by a tuple or a list inside an OrderedDict or defaultdict share results | 0.5.0 | fixed |
| [blending-an-empty-slice-raises](blending-an-empty-slice-raises.md) | Blending raised `LinAlgError` when a slice of the unknown became zero. | 0.3.0 | fixed |
| [classes-as-arguments-shared-results](classes-as-arguments-shared-results.md) | Every subclass of a number counted as its dtype. | 0.5.0 | fixed |
| [closing-after-mpi-ended-aborted](closing-after-mpi-ended-aborted.md) | Closing a cache with a split operator after `MPI.Finalize()` aborted the program | 0.3.0 | fixed |
| [closing-raises-with-mpi4py-3](closing-raises-with-mpi4py-3.md) | With mpi4py 3.1, closing a cache that had a split operator raised `AttributeError`. | 0.3.0 | fixed |
| [deadline-grew-with-size](deadline-grew-with-size.md) | A large lookup was given more than the promised 5 ms | 0.3.0 | fixed |
| [equal-locations-of-two-types](equal-locations-of-two-types.md) | The locations 2 and 2.0 shared results, although a function can tell them apart | 0.5.0 | fixed |
| [errors-added-up-while-a-first-guess-faded](errors-added-up-while-a-first-guess-faded.md) | Gradient descent from a guess 100 times too large drifted by 1 to 3%, since each life's error was limited by a norm that kept falling | 0.6.0 | fixed |
| [errors-were-capped-by-the-bright-parts](errors-were-capped-by-the-bright-parts.md) | One cap, from the faintest part of each input, replaces the detectors of dim parts in users' solvers; it costs a bounded FISTA most of its hits | 0.5.0 | Replaced: Its search for the faintest part, by [be-told-the-detail](../../decisions/own-solver/be-told-the-detail.md) |
| [every-tensor-result-was-copied](every-tensor-result-was-copied.md) | A wrapped PyTorch function took 1.10 to 1.17 times as long where reuse didn't pay | 0.3.0 | fixed |
| [fixed-step-refuses-channels-that-it-ignored](fixed-step-refuses-channels-that-it-ignored.md) | A fixed-step program of 0.4.0 raises if its channels don't fit the input | 0.5.0 | fixed |
| [hidden-modes-burst-under-lives](hidden-modes-burst-under-lives.md) | Truly declared gradient descent ended up to 3% off, since lives rested on the gain that the inputs had shown | 0.7.0 | fixed |
| [hits-changed-in-a-forked-child](hits-changed-in-a-forked-child.md) | Results that a forked process was saving changed by up to 43% | 0.7.0 | fixed |
| [hits-were-late-again-beside-a-thread](hits-were-late-again-beside-a-thread.md) | Without the patched bytecode, a wait for another thread as a lookup was entered went uncounted | 0.5.0 | fixed |
| [in-place-calls-spoil-blends](in-place-calls-spoil-blends.md) | A call that overwrote its input made later hits up to 263% wrong, while audits reported no error. | 0.3.0 | fixed |
| [large-chunks-overran-memory](large-chunks-overran-memory.md) | Large compressed chunks, and the many sources of a virtual scan, took memory that `plan` didn't count | 0.3.0 | fixed |
| [linear-changed-the-layout](linear-changed-the-layout.md) | `linear` gave a function C-ordered arrays, whatever the solver's were | 0.7.0 | fixed |
| [locations-outgrow-memory](locations-outgrow-memory.md) | A client's records of locations were outside `memory` | 0.3.0 | fixed |
| [lookup-waits-while-memory-is-freed](lookup-waits-while-memory-is-freed.md) | A lookup stalled for a second while its client gave memory back | 0.3.0 | fixed |
| [many-read-a-refilled-buffer-late](many-read-a-refilled-buffer-late.md) | `many` gave every location the last chunk's values if a generator refilled one buffer | 0.7.0 | fixed |
| [measuring-raised-under-strict-numpy](measuring-raised-under-strict-numpy.md) | Under `np.seterr(all="raise")`, the search for an input's faintest part raised on an underflow | 0.5.0 | fixed |
| [missed-lookups-kept-their-inputs](missed-lookups-kept-their-inputs.md) | A lookup that no put followed kept its input alive, beyond the client's memory | 0.5.0 | fixed |
| [near-hits-for-unknown-solvers](near-hits-for-unknown-solvers.md) | Solvers of which nothing was declared got near hits, and some ended 2 to 6% off. | 0.3.0 | fixed |
| [near-misses-after-a-call-without-stages](near-misses-after-a-call-without-stages.md) | After one `apply` without `stages`, near misses added a step twice. | 0.3.0 | fixed |
| [near-misses-flush-small-results](near-misses-flush-small-results.md) | Near misses rounded results under about 1e-27 to zero, and a solve ended 33% off. | 0.3.0 | fixed |
| [noise-passes-for-a-faint-channel](noise-passes-for-a-faint-channel.md) | A sample in a plain matrix, or a real image with complex noise, gets no hits under `"plain-fista"` | 0.3.0 | Replaced: The detection, by [channels-are-declared](../../decisions/own-solver/channels-are-declared.md) |
| [other-threads-ended-a-solves-steps](other-threads-ended-a-solves-steps.md) | Solves in threads on one client raised `IndexError`, and a second solve's operator began at the first one's end | 0.7.0 | fixed |
| [plain-fista-gets-the-closing-error](plain-fista-gets-the-closing-error.md) | A true plain FISTA was told on closing that it had restarted or stopped early. | 0.3.0 | fixed |
| [planes-hid-a-light-slice](planes-hid-a-light-slice.md) | No plane of a transform shows a light slice, which ended up to 40% off; searching for it failed, and the user now declares the detail; open only for one under the solver's own rounding | 0.5.0 | Replaced: Its search, by [be-told-the-detail](../../decisions/own-solver/be-told-the-detail.md) |
| [positional-only-location-raised](positional-only-location-raised.md) | `location=` raised `TypeError` for a function whose `location` is positional only | 0.3.0 | fixed |
| [put-changes-tuples-and-tensors](put-changes-tuples-and-tensors.md) | `lookup` returned a tuple as one promoted array, and a tensor as an array. | 0.3.0 | fixed |
| [put-ignored-pytorchs-settings](put-ignored-pytorchs-settings.md) | A result that was put under autocast was served to a lookup at full precision | 0.5.0 | fixed |
| [pytorch-settings-returned-stale-results](pytorch-settings-returned-stale-results.md) | After a change of PyTorch's autocast type or default dtype `wrap` returned the old result, and version 2.3 raised | 0.4.0 | fixed |
| [ranks-disagreed-on-omitted-options](ranks-disagreed-on-omitted-options.md) | A split operator crashed in mid-solve if one rank gave `spread=` and another did not | 0.7.0 | fixed |
| [records-hide-attributes-from-scopes](records-hide-attributes-from-scopes.md) | Two geometries shared results if a dataclass held more than its declared fields. | 0.3.0 | fixed |
| [records-of-two-modules-shared-results](records-of-two-modules-shared-results.md) | A record or enum counted by its class's name, without the module. | 0.5.0 | fixed |
| [remembered-answers-outgrew-memory](remembered-answers-outgrew-memory.md) | The answers kept for repeated calls took 101 MiB under `memory=` of 16 MiB | 0.3.0 | fixed |
| [repeated-calls-differ](repeated-calls-differ.md) | A call that was repeated within an iteration got another answer. | 0.3.0 | fixed |
| [rests-outlast-32-iterations](rests-outlast-32-iterations.md) | A location where reuse has not paid can rest for far longer than 32 iterations. | 0.3.0 | fixed |
| [short-and-unannounced-fistas-drifted](short-and-unannounced-fistas-drifted.md) | A true FISTA ended up to 6% off over the sample if it was short, or long and unannounced | 0.3.0 | fixed |
| [short-calls-and-solves-are-slower](short-calls-and-solves-are-slower.md) | Open. Calls of 0.05 ms or less, and solves under a second, take over 1.05 times as long through the cache | 0.5.0 | fixed |
| [sigpipe-ended-the-solver](sigpipe-ended-the-solver.md) | A crash of etcd or of a cache node ended every solver in which SIGPIPE had its default action. | 0.3.0 | fixed |
| [solves-under-one-job-mixed-results](solves-under-one-job-mixed-results.md) | Two like solves under one job took each other's results where chunks moved, and changed a feature by 28% | 0.7.0 | fixed |
| [sound-solvers-were-said-to-swing](sound-solvers-were-said-to-swing.md) | A second FISTA, a large first guess or a heavy ball ended in the error for swinging, although on course | 0.7.0 | open |
| [steps-that-differ-by-pixel](steps-that-differ-by-pixel.md) | SIRT and FISTA drifted by 6% and more when their fixed step differed by pixel or by frequency | 0.3.0 | fixed |
| [the-reason-for-stepping-aside-flickered](the-reason-for-stepping-aside-flickered.md) | `stepped_aside` stands until a trial hits | 0.5.0 | fixed |
| [threads-raise-inside-the-cache](threads-raise-inside-the-cache.md) | Threads that shared an operator got `ZeroDivisionError` and `RuntimeError` from the cache. | 0.3.0 | fixed |
| [torch-compile-traced-the-caches-inner-frames](torch-compile-traced-the-caches-inner-frames.md) | Entry points without a tensor, and a split operator's own methods, now keep the compiler out | 0.5.0 | fixed |
| [two-calls-raised-after-the-fixes](two-calls-raised-after-the-fixes.md) | Two calls that worked in 0.2.0 raised in mid-solve after the fixes to `wrap` | 0.3.0 | fixed |
| [unblended-hits-spoilt-a-light-part](unblended-hits-spoilt-a-light-part.md) | A split FISTA ended up to 9% off over a light part, so it now blends by default and has a lower cap where it can't | 0.4.0 | fixed |
| [wrap-drops-the-location](wrap-drops-the-location.md) | `wrap` kept `location=` from functions that take it, so every chunk was computed as location 0. | 0.3.0 | Replaced: Its fix, by [keywords-by-signature](../../decisions/own-solver/keywords-by-signature.md) |
| [wrap-forced-its-scale-on-callees](wrap-forced-its-scale-on-callees.md) | `wrap` gave the cache's `scale=` to callees that had their own | 0.3.0 | Replaced: Its fix, by [keywords-by-signature](../../decisions/own-solver/keywords-by-signature.md) |
| [wrap-has-costs-that-it-does-not-count](wrap-has-costs-that-it-does-not-count.md) | A large array as a further argument, or a result of compiled code, slows `wrap` even after it has stepped aside | 0.3.0 | Replaced: The large argument, by [a-call-with-cold-caches](../../decisions/own-solver/a-call-with-cold-caches.md) |
| [wrap-lost-the-scale-of-a-forward-method](wrap-lost-the-scale-of-a-forward-method.md) | `wrap` kept `scale=` from an object whose `forward` names it | 0.3.0 | Replaced: Its fix, by [keywords-by-signature](../../decisions/own-solver/keywords-by-signature.md) |
| [wrap-misread-compiled-functions-and-lazy-views](wrap-misread-compiled-functions-and-lazy-views.md) | `wrap` kept the location from a TorchScript function, and raised on a conjugated argument | 0.3.0 | fixed |
