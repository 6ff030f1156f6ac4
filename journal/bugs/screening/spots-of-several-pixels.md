---
summary: Bright spots of several pixels stayed in the projections; a few views now settle a rule that each frame applies by itself
status: fixed
release: 0.6.0
---

# Bright spots of several pixels stayed in

**Found by** a review by a model. With spots of 2×2 pixels in 0.2% of the frame, as in a measured neutron scan, the volume was 39% too dense, with no note.

**Cause.** A hot pixel had to outshine its second brightest neighbour, and the open beam by a quarter. A spot's pixels vouch for one another, and behind a dense sample even a single one stays under the open beam.

**Options.** One frame can't tell a spot from a pore or a fringe's focus, but the next view can.

| Design | Why not, or why |
|---|---|
| Each node compares every frame with its two neighbours | A large frame is a batch of its own, so all is read and decoded three times, also in clean scans. A node's first and last views need another node's frames |
| Screening lists the spots, since it sees every pixel | 16 million entries for an everyday scan, in the job's record |
| A wider ring in every frame, always | It fills pores and foci, and costs every scan time |
| **A few views settle a rule, and each frame applies it** | Chosen. A clean scan is prepared bit for bit as before, and no frame depends on how views are shared out |

**The rule** (`scans/prepare/spots.py`). A pixel is a peak if it outshines the second brightest of a square ring of radius 2, 3, 4 or 6: by a quarter, six deviations of noise and three times the ring's spread. Peaks and their flanks are interpolated.

**Settling it** (`checks/stray_spots.py`). 8 million pixels are searched: 3 to 128 views. Their neighbours are read only if a peak is found. The job stores the lowest of five brightnesses above which
a third of the peaks outshine all larger parts of their frame, and hardly more of them come again in both neighbouring views than chance explains. Holes that line up in a few views don't count.

| | Before | Now |
|---|---|---|
| The volume's error in that scan; 0.071 without spots | 39% too dense | 0.072 |
| Sound scans that are altered, of 800 with few photons, fringes, pores and lone flats | 0 | 0, and neither measured scan |
| Preparing a pixel of 1024×592, in ns of a busy core: a clean scan | 2.4 | 2.3, and 0.06 s of one core for the search |
| With spots in 0.001% of the pixels | 3.0 | 3.9, and 0.7 s |
| In 0.2% | 5.3 | 10, and 0.7 s |

Spots that are dimmer than the open beam cost another 2.4 ns, since every pixel is then compared with four others.

**What failed.**

- Taking any peak as evidence altered 25 of 400 sound scans: among a million pixels of few photons, some reach six deviations. Evidence now needs ten, and a tenth of the beam.
- The smallest clear ring lies on the flank of a blurred spot, and left a halo. A larger ring is now taken if it is darker.
- Mirroring the frame at its edges put a spot on its own ring.

**Limits.** Spots that lie on one another's rings stay: with blurred spots over 1% of the frame, the frames' error is 1.3 to 1.8 times the noise. So do spots in a band of under 8 rows or in scans of under about ten photons a pixel, and spots that are dimmer than the sample's own bright points.

**Tests.** `tests/scans/test_stray_spots.py`.

## Later finds

- **Large spots were taken for outages.** A test's limit had been raised from 1.3 to 1.5 times the noise for spots of 4×5, and that hid a fault. Such a spot is a bright rectangle that comes from nowhere, so screening gave up its pixels in *every* view:
  1,182 of 4,608 pixels, and the air's level moved by 1%. Small, bright and brief outages are now left to the filling, if the search turns that on. The error fell from 1.38 to 1.00 times the noise, and the limit is 1.3 again.
- **The floor of 1.25 was always taken with air in view,** since only brighter peaks can outshine air. It now needs all peaks to be that bright. Blurred spots went from 1.13 to 1.10 and from 1.29 to 1.27.
- **Two flats or darks kept their spots** (an error of 1.2 to 1.5, as an independent tester, a model, found), and so did a pixel that was hit in two of three. Neither has a majority. Where the darkest frame and the median disagree, the ring around the pixel now decides.
  The plain minimum would have taken a dropout for the truth. A pixel that is hit in both of two frames still left 0.35, so their mean is also mended like a lone frame.
- **The search is skipped** if no pixel of the sampled views could outshine its frame, which a maximum and a quantile tell.

## Thin bands, few photons and faint spots

An independent review, which a model ran, took up the limits above.

- **Bands of under 8 rows were not searched,** though a ring needs only its two sides. Now they are. In a single row an edge crosses the ring in one pixel, so a spot must outshine the ring's brightest there.
  In two rows the frames' error fell from 0.103 to 0.019, which is the noise. In four, spots had also cost eight sound views. None of 480 sound bands of 1 to 7 rows is altered, nor any of 48 with pores and foci.
- **Few photons.** The search was off from a noise of 0.3 in one flat, but what makes false spots is the noise of the *mean* flat. With eight flats, spots are now filled down to six photons, though not at four.
  Without any limit, 3 of 60 sound scans with a lone flat were altered, and none of 60 with eight flats.
- **Faint spots in a lone flat stay,** and have an expected failure. A pixel must exceed its ring by 15% and twelve deviations, which is about 35% at 5,000 photons, and the smoothing that removes slopes takes a fifth off a spot of 3×3.
  Six spots of 22% raise the frames' error from 0.021 to 0.030. Searching the means of 3×3 pixels for 5% also found 10 to 26 spots in each of four sound flats, so that was left out.
- **The mass that was 7.5% low at 8 photons** is still untraced; that scan was not kept.

Earlier releases stored no spots for such bands or doses, so their jobs' frames are prepared as before.
