---
summary: Where a lean and a beam give the same offsets but densities over 2% apart, the run asks; a small drift counts if each quarter of the frame shows it
status: fixed
release: 0.4.0
---

# A lean was read as a changing beam

A steady plate that leans read 5% light for each degree if the scan began where it looked thinnest, and a leaning board's density was off on any arc.
A decay of 5% behind a board often stayed in.

## What the data settles

The fit gives the views' offsets but for a constant. A beam puts their zero beside the flats, and a lean in the middle of its cosine. Only the density depends on it.

| Offsets | Reading |
|---|---|
| No cosine, within their errors | A beam |
| A cosine on a full turn, with the flats over 26° from its least | A lean |
| A cosine that leaves 1.5 times less than a parabola, on an arc | A lean |
| A cosine that differs between views of the same known beam | A lean |
| A parabola that leaves 1.5 times less, or a cosine that needs over 5° of lean | A beam |
| Anything else | Either. The run asks if the densities differ by over 2% |

The last row used to be read as a beam. A cosine was also judged only against its own size, so that a board's traces hid it; now it is judged against the offsets' errors too.
Reading that row as a lean would have put half of every sag into the density. Leaving the views alone would have spoilt the structure under a real beam.

Of 45 rock plates and boards from a second projector that truly lean by 1° or 2°, 7 are asked about (1 of 18 full turns), 10 are left alone and 28 are fitted.
Those 28 have their density within 1.5%, and an error from the truth at most 2.8% above that without the fit.
The price is in questions. Of 40 boards on half turns, a decay of 5% is asked about in 12 and one of 15% in 5. On 120° it is 27 and 23. No decay on a full turn is, but most sags that are exactly a cosine are.
Of 790 level plates under a steady beam, 2 are: patchy ones on arcs, whose false drift used to be taken out.

The middle comes from a cosine of the path's inverse, which is exact for a lean. A cosine of the path itself was 2% off for 3° of lean on an arc of 70°.
Under half a turn it is noisy all the same: one of 20 further true leans, a board on 100°, read 5% light unasked. So there the run also asks if the offsets' mean is over 2% from the flats' level.

## Small drifts

A drift needed three times its error, because large patches on an arc feign up to 4.3 times. Boards feign at most 0.9 on a half turn and 2.0 on 120°, and a decay of 3% gives about 2.
Lowering the limit alone would have altered steady patchy plates, and the lightest pixels of unbinned views were no better than the coarse ones.
But a patch turns from one quarter of the frame into the next, whereas a beam dims all four. If each quarter's lightest parts follow the drift, 1.2 to 1.5 errors now suffice.

| Boards whose decay is found (fitted or asked about) | Before | Now |
|---|---|---|
| 3%, 39 full turns | 8 | 31 |
| 5%, 39 full turns | 21 | 39 |
| 3%, 40 half turns | 5 | 29 |
| 5%, 40 half turns | 22 | 39 |

One more of the 790 steady plates is fitted. The same test admits a cosine of three errors, since a sag of that shape stayed in behind 37 of 39 boards.
The limits were chosen on these scans, except the 45.
