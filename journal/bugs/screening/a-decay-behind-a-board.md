---
summary: A slow change of beam is weighed against the broad part of the misfit, and the beam goes before stripes
status: fixed
release: 0.4.0
replaced: The decay on half turns and the lean on arcs, by [a-false-cosine-in-the-fitted-beam](a-false-cosine-in-the-fitted-beam.md)
---

# Three faults of the fitted beam

A second projector and other samples showed them, through the command.

**A decay behind a board stayed in.** Behind two layers of dense traces, a decay of 15% left the volume 9% off and 7% too dense, where version 0.3.0 was within 0.4%.
The offsets were right, but they were weighed against the misfit of single pixels. Traces make that large, and it averages out of an offset.

| Weigh | Against | Outcome |
|---|---|---|
| All beside a cosine | each pixel's misfit | 24 steady boards give at most 0.13, so 6 decays and 14 sags of 24 fall short of 0.4 |
| All beside a cosine | the misfit's eight broadest waves | Also fits flicker. Left in, 2% of that costs 0.4%, and the fit's false cosine can cost 3% |
| Second differences | the same | Misses every sag |
| **The second and third harmonics** | **the same** | 181 steady scans give at most 1.9, unless already fitted. Every full turn's decay and 22 sags pass 2.5 |

The last now counts beside the first, from 2 to 2.5. Those limits were chosen on these scans. Over half a turn a decay is nearly a cosine, and mostly stays in.
With `--slices all`, 34 of 40 steady plates are now fitted, against 23. In five that were solved, the error from the truth did not rise.

**A leaning plate loses density.** A cosine that was least at the flats counted as a sag. So steady plates whose full turn began within about 25° of their thinnest view read too light:
by 3% at a lean of 1°, and 10% at 2°. The offsets don't tell the two apart. Keeping the mean of any cosine that a lean of 3° explains mended those plates,
but left the volume under a sag of 10% and of that shape off by 24% of its contrast. That only swaps one wrong density for another, so it was taken back, and the bug stays open.

**Stripes were removed first.** `vo-all` sorts each column's views, so refills of 20% left the structure 12% off. The beam is now taken out before the filter, which leaves 4.5%.
Fitting on twice as many views was tried later, and took 4.1% only to 3.8%.
