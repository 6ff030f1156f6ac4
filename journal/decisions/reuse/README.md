# When a result may be reused

| Entry | Summary | Release | Status |
| --- | --- | --- | --- |
| [a-budget-for-hits](a-budget-for-hits.md) | Hits are limited by how much the resting results change, against the volume's density. That keeps faint features at the worst spots, and leaves at most a fifth of hits | 0.6.0 | stands |
| [a-fistas-first-hits](a-fistas-first-hits.md) | A lone chunk stores no results until its path is smooth; trying all chunks early did not pay | 0.4.0 | stands |
| [an-allow-list](an-allow-list.md) | A solve is approximated only within listed ranges, each reached by a real job's test and searched at its edges; all else is exact | 0.7.0 | stands |
| [an-independent-search-for-wrong-volumes](an-independent-search-for-wrong-volumes.md) | An independent check by a model, with its own samples, found faint features moved by up to 68% under the defaults; after the fixes its worst was 6.4% | 0.6.0 | stands |
| [capping-the-results-error](capping-the-results-error.md) | A user's FISTA gets a cap on the error in the result, and seldom two hits in a row | 0.4.0 | stands |
| [clearing-debts-before-a-save](clearing-debts-before-a-save.md) | A cached solve gets two iterations' notice of a save or a row move, and repays its debts in the second, so a save holds a state that owes next to nothing | 0.6.0 | stands |
| [closed-loop](closed-loop.md) | Gates that close when the solver's steps wobble | 0.1.0 | Replaced: In `recon`, by [one-rule](one-rule.md) |
| [errors-in-plain-parts](errors-in-plain-parts.md) | Nothing tells a risky plain part from an ordinary sample, and no scheme leaves the curve of error against hits by much, so the limit was halved for all | 0.4.0 | stands |
| [key-and-tolerance](key-and-tolerance.md) | A key is a linear sketch, compared by distance | 0.1.0 | stands |
| [one-form-for-each-epoch](one-form-for-each-epoch.md) | The leader chooses the kind of solve once for each epoch, the budget carries it, and no timed probe picks the codes | 0.7.0 | stands |
| [one-low-limit](one-low-limit.md) | Every scan now has one low limit, a result is reused once, and the narrow state and late answers are gone, which leaves about a fifth of the planes hitting | 0.5.0 | Replaced: Its limit on hits, by [turns](turns.md). That on rounding stands |
| [one-rule-first-try](one-rule-first-try.md) | A first rule gave most scans over half their planes as hits, but spoilt faint contrast in hidden parts | 0.4.0 | Replaced: By [one-rule](one-rule.md) |
| [one-rule](one-rule.md) | One rule weighs a hit's lasting error by its gain and age, so that ordinary scans hit and hidden parts keep their contrast | 0.4.0 | Replaced: In part, by [features-under-the-noise](../../bugs/reuse/features-under-the-noise.md) and [a-width-for-each-piece](../iteration/a-width-for-each-piece.md). Its limit on hits, by [turns](turns.md) |
| [ringing-at-the-cap](ringing-at-the-cap.md) | A ceiling on the error that a hit leaves in the gradient | 0.2.0 | Replaced: In `recon`, by [one-rule](one-rule.md) |
| [solvers-we-know-nothing-about](solvers-we-know-nothing-about.md) | Cautious gates, unless a solver is declared and behaves so | 0.1.0 | Replaced: Its cost model, by [cheap-calls](../own-solver/cheap-calls.md) |
| [the-goals-and-their-limits](the-goals-and-their-limits.md) | Faint features are kept on fresh seeds, at a tenth of 0.5.0's local change. 35% of hits and 6% of the bytes are missed, since either would spend that accuracy | 0.6.0 | stands |
| [turns](turns.md) | Even and odd planes take turns to hit, and a ledger for each plane repays the errors of its hits, which keeps faint features beside beads | 0.6.0 | stands |
| [weak-structure](weak-structure.md) | Measure errors against the structure, not the whole input | 0.1.0 | Replaced: Its cap for faint samples, by [ringing-at-the-cap](ringing-at-the-cap.md) |
| [why-hits-stop-near-two-thirds](why-hits-stop-near-two-thirds.md) | The solver's stability limits hits, so don't chase more | 0.1.0 | stands |
