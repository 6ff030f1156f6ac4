# Bugs of reuse in `recon`

| Entry | Summary | Release | Status |
| --- | --- | --- | --- |
| [a-damaged-entry-rolled-recon-back](a-damaged-entry-rolled-recon-back.md) | A damaged entry sent `recon` back to its last save, although it is promised to be a miss | 0.3.0 | fixed |
| [a-dense-bead-set-the-error-budget](a-dense-bead-set-the-error-budget.md) | One dense bead let the cache change faint features' contrast by up to 130% | 0.3.0 | Replaced: In `recon`, by [one-rule](../../decisions/reuse/one-rule.md) |
| [a-large-dense-part-passed-for-the-bulk](a-large-dense-part-passed-for-the-bulk.md) | A dense part that filled a quarter of the sample passed for its bulk, and spoilt the rest | 0.3.0 | Replaced: In `recon`, by [one-rule](../../decisions/reuse/one-rule.md) |
| [a-late-answer-could-follow-a-fresh-start](a-late-answer-could-follow-a-fresh-start.md) | A late answer could have been added to a total that had just started afresh | 0.3.0 | fixed |
| [a-light-part-beside-a-dense-one](a-light-part-beside-a-dense-one.md) | Faint features in a light part beside a dense one changed by up to 373%, so the views are searched for a level, light shade | 0.4.0 | fixed |
| [a-light-part-drifts-in-scans-of-few-views](a-light-part-drifts-in-scans-of-few-views.md) | A bounded FISTA ended up to 10% off over a light part beside a dense one; mended where air surrounds the sample, and open where none does | 0.4.0 | Replaced: Its guards and open cases, by [errors-were-capped-by-the-bright-parts](../own-solver/errors-were-capped-by-the-bright-parts.md) |
| [a-recovered-job-changed-its-way-of-solving](a-recovered-job-changed-its-way-of-solving.md) | A job whose registry was lost could go on exactly from a state that only the cache can use | 0.3.0 | fixed |
| [a-resumed-job-went-back-into-the-cache](a-resumed-job-went-back-into-the-cache.md) | A job that had left the cache took one rounded step through it after each resume | 0.3.0 | Replaced: Its fix, by [one-rule](../../decisions/reuse/one-rule.md) |
| [a-short-incremental-solve-kept-its-errors](a-short-incremental-solve-kept-its-errors.md) | One machine's default changed faint features by up to 24% in a solve of 10 iterations, so a short one now ends with exact steps | 0.6.0 | fixed |
| [a-wiped-out-plane-raised-a-warning](a-wiped-out-plane-raised-a-warning.md) | The planner multiplied a gain of zero by an unknown, infinite roughness, and NumPy printed a warning | 0.7.0 | fixed |
| [dense-parts-overflowed-their-codes](dense-parts-overflowed-their-codes.md) | The codes' width followed the planes' mean size, so pieces beside dense beads were rounded up to 24 times as coarsely as allowed | 0.6.0 | fixed |
| [faint-contrast-had-no-room](faint-contrast-had-no-room.md) | Faint features' contrast came close to its limit, and passed it in small scans | 0.3.0 | Replaced: Its fix, by [one-rule](../../decisions/reuse/one-rule.md) |
| [faint-features-that-no-detector-finds](faint-features-that-no-detector-finds.md) | Reuse changed faint features in plain and light parts by 20 to 90%, and a plain region by 2.7%, so the limit is now low for every scan | 0.5.0 | open |
| [features-under-the-noise](features-under-the-noise.md) | Features far under the noise changed by over 10%, through ringing, early hits and the narrow state; such scans now get lower limits | 0.4.0 | fixed |
| [half-floats-beside-dense-beads](half-floats-beside-dense-beads.md) | The incremental solve moved faint features beside dense beads by up to 25% | 0.6.0 | fixed |
| [long-or-blurred-solves-moved-faint-features](long-or-blurred-solves-moved-faint-features.md) | Cached solves under a blur, of many hundreds of iterations, or of few views changed faint features by up to 43% | 0.7.0 | fixed |
| [markers-showed-too-late](markers-showed-too-late.md) | Beside many dense markers, `recon` changed unresolved features by 12%, and without a tilt by far more | 0.3.0 | Replaced: Its fix, by [one-rule](../../decisions/reuse/one-rule.md) |
| [merged-shadows-passed-for-a-body](merged-shadows-passed-for-a-body.md) | A bundle of wires cast one solid shadow, which hid the light plate around it from the survey, and blocks diluted tiny grains | 0.7.0 | fixed |
| [noise-and-range-together](noise-and-range-together.md) | A noisy metal layer, a light region and a tiny sample all passed the first allow-list, and lost faint features by 13 to 47% | 0.7.0 | fixed |
| [plain-blocks-in-air-get-no-hits](plain-blocks-in-air-get-no-hits.md) | Open. A bounded FISTA on plain blocks in air gets no hits, where it once got 40 to 53% | 0.5.0 | fixed |
| [short-solves-move-features-under-the-noise](short-solves-move-features-under-the-noise.md) | Short cached solves moved features under the noise by up to 83%, so their default tolerance and their limits fall with the length | 0.4.0 | fixed |
| [slight-tilts-moved-faint-features](slight-tilts-moved-faint-features.md) | At tilts of 5 to 9°, or without TV, hits changed features of 300 millionths by up to 29% | 0.5.0 | fixed |
| [small-jobs-paid-for-the-cache](small-jobs-paid-for-the-cache.md) | Small or very noisy jobs took up to 1.14 times as long as with `--no-cache` | 0.3.0 | open |
| [small-markers-in-a-narrow-state](small-markers-in-a-narrow-state.md) | Small, dense markers passed for an even sample, and a narrow state spoilt faint features in line with them | 0.4.0 | Replaced: Its limit of 20, in part, by [squared-counts](../../decisions/iteration/squared-counts.md) |
| [steep-tilts-moved-faint-features](steep-tilts-moved-faint-features.md) | At steep tilts, or beside very dense parts, even the data term's last bit moves faint features by up to 19%, so such jobs are exact even under --cache on | 0.6.0 | Replaced: Its rule, by [an-allow-list](../../decisions/reuse/an-allow-list.md) |
| [stopped-solves-dropped-their-debts](stopped-solves-dropped-their-debts.md) | A resume or a change of length rounded the whole volume and dropped the rounding's debts, which moved faint features by up to 26% | 0.6.0 | Replaced: Its open cases, by [three-more-ways-to-drop-debts](three-more-ways-to-drop-debts.md) |
| [streaks-hid-crowded-markers](streaks-hid-crowded-markers.md) | In a short solve, or without the floor at zero, crowded markers never counted as a dense part | 0.3.0 | Replaced: Its fix, by [one-rule](../../decisions/reuse/one-rule.md) |
| [strong-tv-moves-faint-features](strong-tv-moves-faint-features.md) | Under TV weights over 1, a cached solve changed faint features by up to 35%, so such jobs are solved exactly | 0.5.0 | fixed |
| [the-levels-read-rounded-planes](the-levels-read-rounded-planes.md) | The fit of the levels read planes of 8 bits, and so turned tiny differences between volumes into changes of 38 to 240% in faint features | 0.7.0 | fixed |
| [the-step-depended-on-the-cache](the-step-depended-on-the-cache.md) | With angles in sectors, only the cached solve shortened its step | 0.3.0 | fixed |
| [three-more-ways-to-drop-debts](three-more-ways-to-drop-debts.md) | Debts were dropped under weak TV and on a late lengthening, and a GPU reported no peaks; a damaged entry still drops them, which was measured to be harmless | 0.7.0 | fixed |
| [typing-the-default-tolerance](typing-the-default-tolerance.md) | A typed `--tolerance 0.1` lifted a short solve's limits and forced the cache on, yet counted as the default's job | 0.5.0 | fixed |
| [very-strong-tv-drifted](very-strong-tv-drifted.md) | A very large `--tv-weight` drifted by 2 to 19%, even with no hits | 0.3.0 | fixed |
| [widening-sent-an-iteration-whole](widening-sent-an-iteration-whole.md) | A solve that widened its state forgot its last step, and so sent one iteration's planes unrounded | 0.4.0 | fixed |
