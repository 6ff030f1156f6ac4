---
summary: One rule weighs a hit's lasting error by its gain and age, so that ordinary scans hit and hidden parts keep their contrast
status: stands
release: 0.4.0
replaced: In part, by [features-under-the-noise](../../bugs/reuse/features-under-the-noise.md) and [a-width-for-each-piece](../iteration/a-width-for-each-piece.md). Its limit on hits, by [turns](turns.md)
---

# One rule for hits and rounding

## The problem

The gates on the volume's histogram refused most ordinary samples, and a job that left the cache stopped rounding. [A first rule](one-rule-first-try.md) gave them
their hits, but changed faint contrast by 17 to 45% in a plain layer beside a textured one, and inside a dense shell. No projection shows such a part, so no better
guess at the sample could help. The errors had to become smaller for the same hits.

About 290 scans from two projectors, mostly of 128 and 256 pixels, were kept with their exact volumes. A change of contrast is judged as in the drift benchmark.
Changing the exact solve's data term by one float32 step moved it by at most 0.2%, so those failures were ours, and not chaos.

## Where the errors come from

Fixed schedules, without rounding, on a tilted slab and shell of 256²×84:

| Hits | Share | Change of contrast: slab, shell |
|---|---|---|
| The first rule's | 62% | 25%, 10% |
| Every other iteration, but not on the stiffest fifth of the planes | 39% | 1.1%, 2.1% |
| The same, with neighbouring planes taking turns | 39% | 0.8%, 1.6% |
| Lives of one or two at random, on those planes | 30% | 0.8%, 1.6% |
| Every other iteration, on all planes | About half | 85%, 180% |
| Two in three, on the softer planes | 55% | Unstable |

I had guessed that irregular lives, or planes that hit at different times, spread errors along z. Neither matters. **A held result is harmless while its plane
is stable, and an adaptive rule lets every plane ring up to its limit.** With a full lead, a mode of gain `g` is stable for a life of 2 if `g` is under 0.45,
for 3 under 0.27, and for 4 under 0.19. The lead cancels a steady lag, so what lasts goes with the gain squared and a high power of the age.

| Weight on the distance, in the limit from detail | Hits | Slab, shell |
|---|---|---|
| `gain × (age + 2) / 3`, at a third of the first rule's limit | 57, 55% | 6.4%, 2.1% |
| The same at a tenth | 41, 34% | 0.9%, 0.6% |
| Times `age²`, at half | 54, 51% | 2.3%, 2.9% |

Squaring the gain then cut the error on six hard untilted scans fivefold, for no hits. Allowing more in planes with more waves across the slab cut that on
tilted ones by 30%, likewise. The rule uses `gain² × age³`. The first rule's figures for plainness, texture and unevenness could then go.

## What the limit follows

The failures that were left nearly all had over 200,000 photons, while ordinary scans had a hundredfold margin. So the limit follows the noise, between two bounds
that follow the faintest shade. The lower bound is 0.15 of the upper, since halving it costs a clean scan about 6 points of hits.

- **Texture passed for noise** in wide, clean scans, by up to 57 times. Second differences along both axes cut that to 7. Crowded markers also needed the quietest twentieth of the detector.
- **A body that the scan can't show is now taken not to be there.** That gives grains their hits at low doses. The faintest shade also counts as at least the noise, as light grains can pass for such a body.
- **The narrow state is not innocent.** With no hits and 16-bit codes it changed the shell's contrast by 27%. So clean scans start wide. An independent test then found
  10 to 24% inside untilted tubes from 1,500 views or more, which is why that choice counts the views.

Fresh seeds and that test then added these:

| Failure | Contrast | Remedy |
|---|---|---|
| Markers of 1,000 to 10,000 times, with 10 to 30% of hits | 10 to 20% | The hits' limit falls with the square of the faintest shade. Rounding alone changed the one that was traced by under 1% |
| Untilted markers of 300 times, without the floor at zero | 14% | They count as streaked, and a marker counts for more without a tilt |
| Crowded markers, which left no ray clear of their blur | 15% | The median of the light rays between them |
| Untilted tubes under `--weighting 0` | 11 to 40% | A 25th of the detail, for hits and rounding: 3% over sockets, with 17% of hits and 36% of the bytes. There a quarter for hits alone left 31%, and an eighth for both 11% |
| Untilted markers whose shadows merge into one body, from 32 views | 64% | On such scans a light shade around a body counts too. A blurred edge then takes their hits as well |
| Grains under a beam that faded by 0.5% | No hits | What both sides of a view gain alike is taken off |

The first remedy also takes the hits of grains in a wide halo, and of some scans under a strong phase filter. Their soft edges look like a light body.

## Rounding

Once hits were this small, rounding was as large an error. Eight bits throughout, with no hits, changed the shell by 12%. The floor at zero keeps early errors,
so the limit is the same in every iteration, and the first misses get 10 to 16 bits. Inputs' errors matter as much as answers'. A tilted scan gets one bit more, for its missing cone.
Where no link or disk carries them, codes get two more, which also wins up to 2 points of hits.

## What failed

- **A lead that is exact for the coming life, or repays the last one exactly,** was no better than assuming that lives repeat.
- **Judging the bend in the keys,** in place of the distance: a third to a half of the hits for the same error.
- **Limiting each plane by its own step:** no better than a lower limit.
- **An exact start or end.** Ten exact iterations cut the untilted shell's error tenfold, but so does squaring the gain. On tilted scans they cost 5 points and did nothing reliable.
- **All planes hitting together** is far less stable for lives of three than planes that take turns.

## What is left

- **Features that the scan doesn't show.** Contrast still moves by up to about 1/10,000 of the main body's density. That was 10 to 100% of some features under far larger
  noise or streaks, where those happened to cancel. In one such scan the other features measured −28, −8 and 9 times their true contrast, with or without being there.
  Only giving up the hits of every plain or clean scan would end that.
- **Clean scans** get 40 to 50% of hits and send over 12% of the bytes, since they can't be told from those with hidden parts.
- **Bits for each plane.** The lowest tenth of the planes has most of the rounding's error, so more bits there and fewer elsewhere should be several times as good. A plan has one layout for all.
- **Beside markers of 10,000 times, contrast is at the edge of single precision.** A job that resumed twice drifted by 2e-6 in every run, while its contrasts changed by 1.0 to 2.8%.
  Sending planes whole wherever 16 bits fall short of the allowance left 0.3 to 2.2%, so that was not kept. Its test holds the drift to 1e-5, and contrast only to the promised 10%.
