---
summary: No plane of a transform shows a light slice, which ended up to 40% off; searching for it failed, and the user now declares the detail; open only for one under the solver's own rounding
status: fixed
release: 0.5.0
replaced: Its search, by [be-told-the-detail](../../decisions/own-solver/be-told-the-detail.md)
---

# Planes hid a light slice

- **Found by:** an independent test, which a model ran. It was a known issue.
- **How it showed:** a truly declared solver gave the cache the planes of a transform along z. A slice that is 400 to 10,000 times lighter than the rest ended up to 30% off.
- **Cause:** every plane holds some of each slice, so none shows a faint part. Each has its own hits and weights, which carries the dense slices' errors into the light one.
- **Fix:** some mixture of the planes is that slice again, so their singular values fall in one step to its level (`cache/keys/mixtures.py`). It is taken on 512 values of up to 128 slices: along each short axis of an input, and across an operator's locations.

| Drawn FISTAs and ISTAs: cosine or Fourier planes, or two mixed images; whole, as locations, or split | Over 2% off |
|---|---|
| Before | 40 of 420 |
| With the smallest singular value as the level | 5 of 420 |
| With a fifth of it | 0 of 420 fresh ones, all under 0.5%. But smooth volumes lost all hits, since their values fall evenly as far |
| **With a fifth of the value after the last threefold step** | 0 of the same 420, at worst 0.7% |

A spectrum, cosine or Haar transform within each image needed nothing: none of 180 such solves was off course.

- **Cost:** a faint location now caps the errors of all others of its shape, even if the solver never mixes them. A test's floor of 10% of hits for that case is gone, and that of a flat vector whose chunks move fell from 15% to 12%. That of unblended hits over nodes fell from 3% to 1%, and that of the families of FISTA from 5% to 4%.
  With the squares, measuring a volume takes about 1.7 times as long.
- **Tests:** `test_a_light_slice_keeps_its_course_if_the_cache_sees_only_mixtures`, which was an expected failure, and `test_a_light_slice_shows_after_a_transform_across_the_slices`.

## Planes that bypass the cache

Those figures were taken without stepping aside. With it, only a few planes are on trial, and they showed nothing: of 48 FISTAs on 8 to 32 planes, 22 ended over 2% off in the light slice, by up to 24%.

While any location uses the gates, every eighth round now samples all inputs, also those that bypass. The fullest round is kept until a miss measures it.
None of 180 such solves then ended over 0.4% off. Samples without a light slice kept their 6% of hits. The test is `test_so_does_one_while_most_planes_bypass_the_cache`.

## Other ways of passing the planes

A further independent test, which a model ran, spoilt a slice by 3 to 15% although one client saw every plane.

| Case | Cause | Fix |
|---|---|---|
| Half a spectrum, from `rfft` | Nine complex planes hold sixteen real slices | Real and imaginary parts count as planes of their own, unless each plane has one phase |
| Chunks of planes, or pairs of real and imaginary parts | A chunk was one row, and tuples were skipped | Each short axis gives rows, pooled over the calls. A tuple's members count relative to their sizes, as in its key |
| A plain slice of ordinary density | Its mean was a strong mixture | The rows are also taken without their means |
| A density that falls evenly | It has no step | The least value counts, except along the guessed axes of a flat vector |
| An operator for each plane | Each had its own record | Every eighth round, a client's gated operators are sampled together (`keys/planes.py`) |
| A slice a million times lighter, in double precision | It passed for rounding | The singular values are then found without squaring |

| Drawn FISTAs with a slice 1,000 to 10,000 times lighter | Over 2% off before | Now |
|---|---|---|
| Half a spectrum by planes, and whole | 7 and 10 of 12 | none |
| Chunks, and pairs | 10 and 5 of 12 | none |
| An even fall: by planes, whole and in chunks | | 0 of 72, at worst 0.9% |

The same samples without a faint slice kept 10 to 15% of hits, having had 11 to 15%.

**What failed.** Counting an even fall three times higher, for more hits, left 4 of 36 solves up to 3% off. Counting it only along an array's shortest axis left 7 of 18 up to 10% off where z is longer.
Counting it in flat vectors too halved the hits of the families of FISTA, which are single images.

A retest by a model found that the first version held 199 MiB of samples under a `memory` of 16, and made a solve of 64 chunks 10% slower. Each operator had sampled chunks in every round, and the measuring passed for a stall.
Now only a survey does, and both its bytes and its time are charged. One survey for all of a client's operators was too few: a further retest showed another operator crowding the planes out of it, so each also has its own. Without room for the samples there are no near hits.

**Cost.** A volume that is deblurred whole or in chunks has smooth slices along every axis. Its hits fell from 12–28% to 0–3%. Passed slice by slice it keeps them, and so do volumes under a filter like tomography's.
The test of like channels, which is such a volume, now switches this guard off for its floor. An unblended split operator of a test lost its hits, which were 2 to 6% against a floor of 1%. That test now switches this guard off. The least level that `test_parts.py` demands of a sample without a light slice fell from 2% to 1%, since complex planes now measure 1.1 to 1.7% along an axis of the image.

**Tests:** `test_so_does_one_in_half_a_spectrum_however_its_planes_are_passed` and `test_so_does_any_faint_slice`.

## What the search could not do

| Two clients with half of the planes each | Over 2% off, of 48 | Worst | Hits without a light slice |
|---|---|---|---|
| As it is | 48 | 39% | 7% |
| No near hits in a client whose locations don't begin at 0 | 46 | 36% | 3% |

That refusal fails since the first client's few hits are enough, and its locations look complete.

A lower cap for all, so as to need no sight of the other planes, fails too. Two clients, 24 drawn solves, without stepping aside:

| Cap | FISTA: over 2% off | Hits without a light slice | ISTA: over 2% off | Hits |
|---|---|---|---|---|
| As it is | 17 | 14% | 9 | 26% |
| A hundredth, or for ISTA a third | 17 | 12% | 8 | 22% |
| A thousandth, or a tenth | 0 | none | 0 | none |

With no cache, changing last bits once moves 14 of those FISTAs by over 2%, so any hit is too much.

The planes that a client sees in one iteration must outnumber the dense slices. They don't if ranks each wrap a few, or with over 128 dense slices. Two split operators see nothing of each other, and a flat vector shows its planes only if their size is guessed.
A client's own calls are then those of a sample without a light slice, so only an end to all near hits, or an exchange between the clients, could keep it.

## The cure

The search is gone, and near hits need [`detail=`](../../decisions/own-solver/be-told-the-detail.md). The last two tests of `test_light_parts.py` were expected failures, and pass.
The flat vector's test measured the search itself. `test_a_light_slice_keeps_its_contrast_however_the_volume_is_cut` solves that case in its place.
A detail under a single-precision FISTA's own rounding could still change if planes were shared out, until [one gate](../../decisions/own-solver/one-gate.md) capped the residual without its gain: see `test_a_detail_under_the_solvers_own_rounding_keeps_its_contrast`.
