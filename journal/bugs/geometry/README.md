# Bugs of finding and checking the geometry

| Entry | Summary | Release | Status |
| --- | --- | --- | --- |
| [a-band-of-rows-skipped-the-checks](a-band-of-rows-skipped-the-checks.md) | A tilted band of rows passed with its slices in the air, or with a wrong tilt | 0.3.0 | fixed |
| [a-drifting-plates-faces-gave-a-false-roll](a-drifting-plates-faces-gave-a-false-roll.md) | On an untilted full turn, each view's rise is taken out before a roll is judged, and the roll must beat a drift | 0.4.0 | fixed |
| [a-found-roll-raised-the-least-memory](a-found-roll-raised-the-least-memory.md) | A roll that the nodes found could raise the least `--memory` that `plan` gave | 0.3.0 | fixed |
| [a-half-turn-listed-as-a-full-one](a-half-turn-listed-as-a-full-one.md) | A half turn listed as a full one, or the reverse, passed every check | 0.3.0 | fixed |
| [a-moving-plate-or-an-opaque-part-gave-a-false-roll](a-moving-plate-or-an-opaque-part-gave-a-false-roll.md) | A plate that drifts or bobs got a false roll, and an opaque part a false axis | 0.3.0 | fixed |
| [a-noisy-band-round-its-sample-was-stopped](a-noisy-band-round-its-sample-was-stopped.md) | A rightly centred band of rows on a noisy plate was stopped | 0.3.0 | fixed |
| [a-placed-thickness-cuts-a-faint-layer](a-placed-thickness-cuts-a-faint-layer.md) | Under --thickness, a strong layer at one face pulls the slab, and a faint layer loses slices at the other | 0.6.0 | open |
| [a-plate-beyond-the-frame-passed-the-checks](a-plate-beyond-the-frame-passed-the-checks.md) | A plate that met the axis above or below the frame passed the checks, and air was solved as a plate | 0.3.0 | fixed |
| [a-roll-invented-the-corners](a-roll-invented-the-corners.md) | Under a roll, pixels that were never measured were invented and fitted as data | 0.3.0 | fixed |
| [a-small-sample-got-a-false-roll](a-small-sample-got-a-false-roll.md) | Noise in the air beside a small sample gave a false roll over an untilted half turn | 0.3.0 | Replaced: What was still open, by [asking-about-arcs](../../decisions/geometry/asking-about-arcs.md) |
| [a-stripe-passed-for-the-axis](a-stripe-passed-for-the-axis.md) | Stuck columns were their own mirror image, and hid the axis or passed for it | 0.6.0 | fixed |
| [a-symmetric-outline-passed-on-its-side](a-symmetric-outline-passed-on-its-side.md) | An untilted sample whose top mirrors its bottom passes on its side | 0.3.0 | fixed |
| [a-tilted-vector-where-z-is-up](a-tilted-vector-where-z-is-up.md) | A tilted rotation `vector` could reverse the angles of a file whose z is up | 0.3.0 | fixed |
| [align-failed-on-pillars](align-failed-on-pillars.md) | The volume that views are aligned to goes on through the frame's top and bottom | 0.5.0 | fixed |
| [align-gave-a-steady-mesh-a-wobble](align-gave-a-steady-mesh-a-wobble.md) | --align gave a steady wide mesh a false wobble, because the frame's corners saw sample outside its grid | 0.4.0 | fixed |
| [align-left-a-slow-wobble](align-left-a-slow-wobble.md) | A thin mesh is aligned again in a window with less binning; two cures for wide untilted samples failed, so each half of the views is aligned again as a check | 0.5.0 | open |
| [an-off-centre-half-turn-cut-the-sample-off](an-off-centre-half-turn-cut-the-sample-off.md) | A half turn about an off-centre axis lost the part of a sample that lay far from the axis | 0.3.0 | Replaced: Its search for a far part, by [asking-about-arcs](../../decisions/geometry/asking-about-arcs.md) |
| [an-offset-scan-lost-its-roll](an-offset-scan-lost-its-roll.md) | An untilted scan with its axis near the edge lost its roll, or was said to lie on its side | 0.3.0 | fixed |
| [an-uneven-beam-hid-an-offset-axis](an-uneven-beam-hid-an-offset-axis.md) | An axis that texture shows is no longer refused for a lopsided mean view | 0.5.0 | fixed |
| [an-untilted-span-a-tenth-off-passed](an-untilted-span-a-tenth-off-passed.md) | An untilted scan passed with a span that was a tenth off | 0.3.0 | fixed |
| [blur-lowers-the-tilt](blur-lowers-the-tilt.md) | Behind blurring optics, a small dense sample's true tilt is stopped, and a lower one is named | 0.3.0 | open |
| [masked-rows-passed-for-depth](masked-rows-passed-for-depth.md) | Masked rows at the frame's top or bottom stopped a sound scan for its slices | 0.6.0 | fixed |
| [rolls-and-an-axis-hid-in-the-mean-view](rolls-and-an-axis-hid-in-the-mean-view.md) | The roll is also sought in views that keep their mean, which can refute a half turn's false axis too | 0.5.0 | open |
| [rows-beside-a-small-band-did-not-count](rows-beside-a-small-band-did-not-count.md) | A small scan is compared in the rows that a filter or a shift reads beside the chosen ones | 0.5.0 | fixed |
| [shade-on-the-rims-hid-a-half-turns-axis](shade-on-the-rims-hid-a-half-turns-axis.md) | A half turn of a sample that just reaches the rims was asked for its axis | 0.3.0 | fixed |
| [short-end-steps-invent-a-tilt](short-end-steps-invent-a-tilt.md) | A sound untilted half turn with short steps at its ends was told to use a tilt of about 4° | 0.3.0 | fixed |
| [short-untilted-arcs-were-stopped](short-untilted-arcs-were-stopped.md) | Sound untilted scans over 160° to 175° were stopped as tilted, or as lying on their side | 0.3.0 | fixed |
| [slab-rows-under-binning](slab-rows-under-binning.md) | Under binning, `--lamino-start-row` and `--lamino-end-row` chose other slices | 0.3.0 | fixed |
| [small-solves-favoured-steeper-tilts](small-solves-favoured-steeper-tilts.md) | The second look stopped sound scans, and named a tilt that was 1 to 4° too steep | 0.3.0 | fixed |
| [sound-scans-are-stopped-for-their-axis-or-slices](sound-scans-are-stopped-for-their-axis-or-slices.md) | Small solves would free a few lattices and plain shapes, but let rolls and thin slabs through | 0.5.0 | fixed |
| [the-examination-overran-the-least-memory](the-examination-overran-the-least-memory.md) | The examination of a small scan took up to 23 MiB more than the least `--memory` | 0.3.0 | fixed |
| [the-named-tilt-was-a-degree-off](the-named-tilt-was-a-degree-off.md) | A stop names only a tilt that two half volumes of a full turn confirm, or the given one in another convention | 0.5.0 | fixed |
| [the-views-agreement-was-too-blunt](the-views-agreement-was-too-blunt.md) | Wrong tilts and axes passed, and sound plain shapes stopped, where a small solve can tell | 0.3.0 | fixed |
| [the-whole-depth-could-be-air](the-whole-depth-could-be-air.md) | Under --slices all, a band of air or a frame that misses its plate was solved; the search beyond the frame now runs without a slab too | 0.7.0 | fixed |
| [the-whole-depth-was-solved-unasked](the-whole-depth-was-solved-unasked.md) | By default a tilted sample in full view was solved in the whole depth, and read up to 40% low | 0.3.0 | fixed |
| [wide-plates-got-false-layers](wide-plates-got-false-layers.md) | A uniform wide plate with its true slices got false layers at slight tilts, or off centre | 0.3.0 | fixed |
| [wrong-geometries-pass-the-checks](wrong-geometries-pass-the-checks.md) | The checks pass some wrong geometries, and stop some sound plain shapes | 0.3.0 | open |
