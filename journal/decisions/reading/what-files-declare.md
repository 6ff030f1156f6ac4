---
summary: Read every declaration, and stop if they disagree
status: stands
release: 0.2.0
---

# What a file declares, and when to believe it

## The problem

Five kinds of file were misread with exit 0, by 27% to 70% of the volume: a log whose frame counter was
taken for angles, APS files whose flats had another exposure or whose dark was one number, a monitor that
read 15% low, a flip flag beside a `transformations` group, and a TIFF stack with one page. Each reader had
an order of preference, and took the first thing that parsed.

The rule now is to read every place that can speak, use them if they agree, and otherwise stop with the
values and an option that settles it. That needed two options, `--bright-ratio` (tomocupy's) and `--flip`.

## What the other tools do

| Tool | Exposure | Levels |
|---|---|---|
| tomocupy, `read_bright_ratio` | `different_flat_exposure` under the detector, else under `flat_fields`. `Same` means 1. Otherwise the first of three flat times. Any failure means 1. Text is a row of character codes | |
| dxchange, `read_aps_tomoscan_hdf5` | | `dark_field_value` and `flat_field_value`, if the dataset is absent or one frame of zeros |

We differ in three ways. A flat time with no switch is used, as before. `Different` with no usable time stops
instead of meaning 1. Angles are not made from `rotation_start` and `rotation_step`, since a lost frame would shift them.

## Checking a declaration against air

The first idea was one test for exposures and monitors alike: if the clearest patches match the flats without
the declared scale, drop it. For exposures that is dangerous. People lengthen the exposure of a dark sample until
its counts look like the flats', which is exactly that coincidence. So exposures are believed.

`python -m experiments.scans.monitor_against_air` gives 200 varied scans a true or a false monitor. 89 have air in view,
and 111 are wide or behind a plate. Counts of wrong scans, with stops in brackets:

| Rule | False −15%, air | False +15%, air | False +5%, air | True −15%, all | True +15%, no air |
|---|---|---|---|---|---|
| Only unevenness in time (before) | 89 | 89 | 89 | 0 | 0 |
| Ignore a step that the three clearest patches lack | 0 | 16 | 38 | 1 | 9 |
| The same, but ask about a rise | 0 | 14 (75) | 35 (54) | 1 | 0 (11) |
| Ask, and use the clearest 15% (chosen) | 0 | 1 (88) | 10 (79) | 0 | 0 (15) |

A fall that would make air brighter than the beam is settled by the data. A rise is not: a sheet that absorbs what
the beam gained gives the same counts, and ignoring the monitor made nine sound scans wrong. The three clearest
patches failed on phase fringes, which made them up to 5% brighter than air. Only the step is removed, because
dropping the whole monitor also lost a true dip in mid-scan.

Still wrong: a false step with no air in view (100 to 108 of 111), which equals a sound scan of another sheet, and a
false flicker of 2% (78 of 200), where the sample's own changes hide it.

## Angles

Choosing "the only numeric column besides a counter" also picks times and ring currents when the angles are in file
names. A list of headings to refuse would never be complete, so a column without an angle's heading must now make a half
or a full turn. Units after a number (`tilt 20 deg`) or over another column no longer count. A limit of two turns on
declared steps of 1° was tried and dropped: it overruled a file that said `degrees`.

The 40 s for 60 kB was `[0-9]+[.,]?[0-9]*`, which splits a run of digits in every way. Of 84 files of 4 MB that repeat
one troublesome character or word, the slowest now takes 5 s of CPU time, and a list of 900,000 angles 9 s.

## Signed counts

Wrapped counts and counts shifted down by 32,768 (ImageJ's signed type) both look very negative, and the second kind was
read rightly before. The darks tell them apart, so wrapped counts are read as unsigned where there are darks or where
both halves of the range are in use. Otherwise the run stops. If only the beam's middle had wrapped, those pixels used to be
repaired as dead.
