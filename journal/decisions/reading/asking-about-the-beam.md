---
summary: The beam is corrected only from a monitor, flats or plain or named air; otherwise a job asks, and fits it only when told that it changed
status: stands
release: 0.6.0
---

# Asking about the beam

**The problem.** Behind a wide sample, a changing beam, a plate that leans and large parts that turn all add one number to a view. Over a dozen entries added rules on cosines, drifts and leans, and each traded one wrong scan for another.
Densities stayed up to 10% off with status 0. No rule can end that: a lean under a decay has the very frames of a level plate under another beam, which a test now shows.

**The decision.** A correction needs a record: a monitor, flats from several times, air that is plainly seen, or a part that `--air` names. Without one, a job asks if the brightness varies by 2% of the mean attenuation.
[The fit](fitting-the-beam.md) runs only under `--beam changing`, in full, and takes the flats' beam beside the flats. Its rules of evidence and of the level are deleted, as are most rules on air and on ranges.

## Results

60 fresh seeds of four kinds of scan (`benchmarks/changing_beam.py screening 200 260`). A beam is wrong if it is off by 2% of the mean attenuation, over sixths of the scan.
The rules were chosen on seeds 0 to 109.

| Scans | Of | 0.5.0: asked | left to the fit | wrong in screening | Now: asked | wrong |
|---|---|---|---|---|---|---|
| Steady wide plates | 60 | 0 | 60 | 0 | 2 | 0 |
| Steady varied and plain samples, many behind a turning window | 120 | 0 | 78 | 0 | 37 | 0 |
| Steady bars that swing through the view | 60 | 0 | 12 | 0 | 39 | 0 |
| A decay of 1% | 240 | 6 | 147 | 38 | 117 | 5 |
| Decays, sags, refills and flicker of 2 to 15% | 960 | 87 | 576 | 109 | 696 | 34 |

So a third of these awkward steady scans are now asked about. One line in a parameter file answers for a beamtime.

The 76 were later looked at one by one, and the rule was kept. In 26, a turning window dims whole frames evenly by 10 to 50%, as only a beam otherwise does. 39 are bars, nearly all of which cover the frame in some views.
A few air views at the flats' level don't bound the beam between them. In the other 11, every statistic of the views varies by over 2% of the attenuation.

## When to ask

A beam changes every statistic of a view alike, so the steadiest of several bounds it. That needs no model of the sample.

| Statistics | Steady plates asked about, of 60 |
|---|---|
| The patches' mean, and their light, middling and dark thirds | 23 |
| Also the lightest 2% of the pixels, in up to 18 views that are read only before a question | 2 |

The second cost no wrong scan among the changing ones. Between its parts a plate absorbs alike from all sides. A chip with no bare place is still asked about.
A monitor at first excused the question. A model's test then gave a steady ring current and a beam that fell by 10%, as drifting optics do, and 6% stayed in. So what a monitor leaves is asked about too.
The same test found flats 5% apart around steady views, whose mean was taken in silence, 9% off in density. That is now a question as well.

Not tried, on purpose: excusing a change that repeats every half turn. It would spare the windows and bars, but two refills in a turn repeat too.

## What plain air is

Three or more light patches change as one, and match the flats where those were taken. Either the rest of the frame has the same change, or the patches span three columns.

What failed on the way, by the wrong scans among 440 seeds under six beams:

- **Groups as loose as a real beam's wandering** took in a faint sample's patches. Now patches that noise alone sets apart come first.
- **The clearest group first** chose bright fringes (33 wrong plain scans against 21 for the largest group first). The least noisy first chose the sample's rim.
- **Air on both sides** is no proof: a bar's two ends come into view together, and four steady bars lost up to all of their attenuation. The whole frame must darken with such air.
- **A bar that absorbs under 1%** covers the frame and matches the flats. Patches that may hold half of the mean attenuation no longer count, which took wrong bars from 38 to 15.
- **Deleting the rule on the outermost columns** left a sample that nearly fills the view with no answer but `--air`. It stayed, but looks only at the end beside the flats: at either end, a plate had passed for air under a stronger beam.
- **A range that was judged alone** could not date two groups of flats by eight views. It now looks at the others for that.

## The fit

As it no longer runs for every wide scan, it uses the margin's own cells, which are half as large. The median error on 12 boards fell from 0.47 to 0.33% of the attenuation, and that on patchy plates stayed at 0.6%. Twice the iterations gained nothing.
The view of known beam is now the first that no flicker has moved. The one nearest to a line lay up to five views later, which cost a board 0.2% under a quick decay.

## What it costs, and what is left

- A plate that leans under a steady beam is no longer evened out. Under `--beam changing` it gets the thickness that it shows beside the flats, up to 10% off. 0.5.0 often got that right, by guessing.
- The 39 wrong beams above are nearly all corrected in their course, but off in their level by about 0.3%, in very noisy air or beside a faint sample.
- A 3% decay in one narrow column of air is asked about, where it used to be followed.
- An unfinished job of 0.5.0 whose nodes fitted the beam unasked, or had yet to, is written as doubtful.
