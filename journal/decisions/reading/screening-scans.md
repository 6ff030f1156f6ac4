---
summary: Find lost frames and a changing beam from a few rows of each frame
status: stands
release: 0.1.0
---

# Screening scans

## The problem

Small scans with faults that users report in other tools ended as a success with a wrong volume.
The faults lie in single frames, so finding them seems to need a look at every frame. But scans are
100 GB, and a sound frame must never be dropped, even if the sample makes it very dark.

## Where the statistics come from

A frame's statistic is the mean of up to 64 patches, from about 32 of its rows. The verdict is a
function of those numbers alone. The command decides once, and the decision (`Mends`) travels in the
job's `ScanSource`, so nodes can't disagree.

The fingerprint already reads plain, virtual and TIFF frames, so the patches are taken in that pass.
Compressed chunks are hashed without being decoded, and decoding them all would be a second pass.
For those, the chunk's stored size is a free hint: a dark frame has less noise and compresses better.
Only frames at a jump in size, 24 spread over the scan, and the neighbours of bad ones are decoded.
That misses a little more than seeing every frame does (8 against 2 scans of 200, for frames at half
the beam), and finds the same with no beam or 1% of it.

## Telling a blocked frame from a dark sample

`python -m experiments.scans.lost_frame_thresholds`. The first four columns count scans of 200 with exactly
the right frames left out. The last counts 36 sound scans of a plate that turns edge-on.

| Rule | Sound | Half the beam | A rig sweeps past | 80% of the beam | Plates that lose frames |
|---|---|---|---|---|---|
| Under 0.3 of the median transmission | 200 | 0 | 3 | 0 | 24 |
| Under 0.6 | 200 | 199 | 200 | 0 | 24 |
| Under 0.8 | 175 | 179 | 187 | 25 | 24 |
| An abrupt jump (chosen) | 200 | 198 | 197 | 189 | 0 |

A threshold of 0.6 is slightly better on two columns, but only because the plates in the varied scans
are mild. No threshold is safe for a thick plate, and none finds a shallow dip.

What failed on the way:

- Jumps were first sought only in the order of angles. In interlaced scans of a plate that missed a
  sweeping rig in 10 of 200. They are now also sought in the order of time.
- A dark run first ended only when most of its depth was gone. Where the sample darkened meanwhile,
  it ran on into sound frames (8 of 200, at 80% of the beam). A step back now ends it too, which
  raised the misses of a sweeping rig from 1 to 3.

## A beam that changes

Flats and monitors can be wrong too, so a correction is used only if the projections don't contradict
it. Data Exchange doesn't say when flats were taken, so there they must confirm it. The first test was
whether the mean attenuation became more even. A plate's own changes swamped that, and only 170 of 200
decays were mended. A sample's changes repeat every half turn, and with those harmonics fitted away
all 200 were. Only a factor for each frame is applied; a change in the beam's shape is not followed.

## Flips

A left-right flip could be undone by negating the angles, with no change to the frames, but that
mirrors the volume. So frames are flipped, while `--rotation-axis` and the rows keep counting in the
stored frames, which are what users look at. Version 2 of the nxtomo package writes a left-right flip
as a turn about z, and version 3 about y, where version 2 meant up-down. Only version 3 names its
coordinate system, which tells them apart.

## Gaps

On a scan of 96 columns whose clean volume has an error of 0.093, interpolated gaps gave 0.102 (two
columns), 0.116 (three), 0.169 (six) and 0.132 (three rows). Interpolating a gap's rim linearly, rather
than by the neighbours' median, helped a little on smooth frames and not at all there (0.115 before).
The detail is missing from that view, but other views saw it. Three remedies were weighed. The opposite
view is no mirror image under a tilt. A mask in the misfit loses the convolution, and a mask on rows
also couples the planes. So only the third was built: the margin's small solve, at up to 96 columns,
leaves the gap out, and its shadow fills it.

| Gap | Clean | Filled |
|---|---|---|
| 25°, full turn: 6 columns, 6 on the axis, 12 | 0.093 | 0.097, 0.103, 0.101 |
| 25°, full turn: 3, 6, 10 rows | 0.093 | 0.098, 0.115, 0.175 |
| 25°, half turn: 6 columns | 0.100 | 0.109 |
| Untilted: 6 columns over a full turn, and over a half | 0.082 (full turn) | 0.086, 0.098 |
| Untilted: 3 rows | 0.082 | 0.508 |

Ten rows, and untilted rows, hide voxels from every view, so those stop. The limits lie between the
cases above, and come from this one sample. The fill helps less as scans outgrow the small solve: 12 of
192 columns gave 0.069 against 0.054.

So above 128 columns the gaps are filled again from a rough solve. With balls at 384 columns, clean 0.037:

| Gap | Small solve | One refill |
|---|---|---|
| 12, 24 columns | 0.053, 0.069 | 0.040, 0.047 |
| 10 columns on the axis | 0.057 | 0.048 |
| 8, 18 rows | 0.061, 0.103 | 0.044, 0.076 |

Eighteen rows now stop, and the job refills twice. A chip and particles, whose clean errors are 0.28
and 0.24, hid the fault: the small solve was within 7%. Masking each plane's columns, as the margin's
refill does, would miss rows and rolled gaps, so the exchange is made in the projections. At 160 columns,
12 columns and 4 rows together went from 1.48 to 1.11 times the clean error.

## A decay that nothing recorded

Air gives each frame's beam, whatever the decay's shape. A featureless plate also changes all patches
alike, so the air must match the flats at one end of the scan. Without air, a full turn closes on
itself, and the jump there gives the whole decay if three quarters of the patches agree. Whether it
was straight or exponential is chosen by the unevenness left; always taking an exponential was 0.10
off in attenuation for a straight fall to 40%. A 20% decay now scores 0.093, as the clean scan does,
and none of the 200 varied scans is changed.

A half turn closes too, in that its last view has the same levels of absorption as its first. Quantiles
of the patches need no axis to mirror about. Of 103 varied half turns none is changed, and with a 20%
decay 100 get their beam to within 0.05. The other three are left as they are.

## A beam of any shape, on any arc

A trial of fresh variants went through the whole command: balls projected in closed form, with and
without air in view, on arcs of 120° to 500°, with each fault at other sizes and places, and in pairs.
Without air, a 20% decay gave 2.8 to 4.2 times the clean error on every arc that didn't close. A decay
that was fast at first gave 3 times even between two groups of flats, and a refilled beam stopped the
run as "blocked". The ends of a turn give only one number, and an error of about 0.02 in a view's level
already costs 30%.

So the level is now read from every view. The light, middling and dark thirds of the patches stay as they
are while structure moves about, and a beam shifts all three alike. So does a plate that turns, so the
two are compared: a beam that is monotone between refills, against the best plate. Harmonics of the
angle stand for the sample only from 200° on. On a shorter arc they fit any decay, which is also why
the later flats of a 120° scan had been left out as dim.

On 150 varied scans cut to arcs of 100°, 150°, 250° and 360° (524 in all), none that is sound is changed.
A straight decay of 20% is followed to 0.02:

| Arc | Without a turning plate | Behind one |
|---|---|---|
| 100° | 95 of 99 | 10 of 33 |
| 150° | 106 of 107 | 13 of 41 |
| 250° | 88 of 89 | 33 of 33 |
| 360° | 87 of 89 | 33 of 33 |

The change has no zero of its own, so it is tied to the end at which the flats were taken. The first
rule chose the last end if the lightest patch would be negative otherwise. Phase fringes and noise
tripped that in 6 of 150 scans, so it now looks at the 15% quantile.

Other findings of that trial:

- An offset scan that lost 13° was solved as a centred one, with 1.7 to 2.4 times the error. The first
  guess, that the missing wedge was to blame, was wrong: a half turn that lost 31° scored 1.12. The limit
  on the gap is now 125°, and a loss of 37° scores at most 1.07. From about 80° on, the outer ring does lack
  too many views (1.2 to 2.2 with the axis at the edge), and nothing stops such a run yet.
- Runs of frames that were swapped left most pairs of views in agreement, so the geometry's checks passed
  volumes with 5 to 11 times the error. A seam stops the run only if the view goes on elsewhere in the
  scan, which a sample that slips does not.
- Light in every dark could be found from the flat's pattern in the darks. That was not built, because
  a detector's gain can put the same pattern into sound darks.
- Two interlaced turns with a sorted list of angles have no seam, and look like a symmetric sample. They
  are now a rival in the geometry's checks. A wrong tilt first won there by explaining 9% against 1%, so
  a weak rival no longer ends the search.

With other samples and noise, 294 of 316 variants then passed. The rest are mostly faults that look like
a sample: scaled counts or the wrong quantity for a sheet, a steady weak beam, and light in every dark.

The freer beam has a cost. Flats among the projections are now sometimes taken for a refill, so 180 of
200 such scans are right, against 185 before. Keeping frames without structure out of the fit helps
only where frames are sampled: 172 against 162, and 174 before.

## Faults that look like a sample

**Scaled counts** keep the pixels' unequal gain, which is the fine pattern that distant views share.
Rings and a noisy flat leave such a pattern in corrected frames too. A limit of 3% stopped 2 of the 200
varied scans when they were given as transmission (3.3% and 3.5%), so it is 4%, or 0.5% if the values are
multiples of one step. Steps and photon noise alone were rejected: a simulation's counts over its even
beam are a sound transmission.

**Light in every dark** had been left because gain can put the flats' fine pattern into sound darks. But
gain and stray light can't put the beam's profile there. With both in the same strength, and the photon
noise to match, the light is taken out: 1.4 and 1.6 times the clean error became 1.00.

**Saturation under a subtracted dark** leaves flats that are all alike, as a scan without noise has. Noise
speckles the border of the clipped area. Counting only lone clipped pixels missed a scan that was 93%
clipped, so lone unclipped ones count too.

**A weak steady beam** can't be found from photon noise: an absorber thins Poisson counts exactly as a
weaker beam does. Air doesn't help, as under a tilt it then reads as a uniform sheet. The same holds for late
flats behind a sheet. Tests build each pair from different samples and find the same frames.

**Transmission and attenuation of a sheet** differ only in how noise grows with the value. Over a sheet's
small range both laws are nearly straight lines, which read noise would shift, so no test was built.

**A decay behind a plate** is now fitted together with the plate. Varied scans with a plate, cut to an arc,
whose straight decay of 20% is followed to 0.02; and sound curves of two plates at random phases, 60 an
arc, that are wrongly changed:

| Design | 100°, of 48 | 150°, of 57 | 180°, of 58 | Two plates changed: 100°, 150°, 180° |
|---|---|---|---|---|
| A beam or a plate | 15 | 17 | 41 | 4, 0, 0 |
| Both at once | 32 | 52 | 58 | 11, 3, 0 |
| Both, if twice as good as any sum of plates | 16 | 18 | 49 | 4, 0, 0 |
| Both, if about as good (chosen) | 29 | 42 | 56 | 7, 0, 0 |

The third row shows that a sum of plates fits most decays on a short arc, so there the choice rests on
which is likelier. No sound scan with one plate is changed. These figures are from the scans that the rule
was chosen on. A curved decay behind a plate is still followed wrongly. The joint fit also mended two of the three
decays between flats that a plate on a half turn had misled.

**Flats among the projections** were missed where the sample was faint or the flats noisy, as the jump was
judged in mean attenuation. Frames that match the flats in every patch are now left out, if all the others
show a wide sample clearly. That took 180 of 200 to 199, and 172 to 195 where frames are sampled.
