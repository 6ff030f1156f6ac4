---
summary: The views' lightest parts settle the cosine that their overlap leaves open, and a straight drift is taken out as a line
status: fixed
release: 0.4.0
replaced: How a lean is told from a beam, by [asking where both fit](a-lean-read-as-a-changing-beam.md)
---

# A false cosine in the fitted beam

Behind a circuit board, a decay of 15% left the volume about 4% off on a full turn and 9% on a half turn. Version 0.3.0 was within 0.4%.

**The cause.** The overlap of views doesn't settle the offsets' cosine of the angle, since layers that slope against each other give one too. On 24 steady boards
that cosine was up to 0.032, and the rest at most 0.007. A full turn's correction brought the false cosine with it. On a half turn a decay is nearly a cosine, so it was not believed.

**The mend.** A beam also dims a view's lightest parts, which the traces don't cover. Their cosine and the fit's now each count by their precision.
If a straight line explains the offsets within their errors, only that line is taken out.

The error of the views' means, in thousandths of attenuation, as the mean over 18 full and 6 half turns of boards:

| Option | Decay: full | half | Curved decay: full | half | Decay and lean: full | half |
|---|---|---|---|---|---|---|
| Before | 11.9 | 72.0 | 11.9 | 53.1 | 12.1 | 53.0 |
| Only a line, from the offsets and the lightest parts | 0.6 | 1.6 | 20.4 | 25.2 | 22.6 | 19.5 |
| Only the better cosine | 4.6 | 8.0 | 4.6 | 8.0 | 4.6 | 7.4 |
| **The better cosine, and a line where it is enough** | **1.3** | **3.5** | **4.4** | **7.0** | **4.4** | **8.6** |

The lightest 3% did better than the lightest tenth or third. None of 122 steady boards, patchy plates and strips is fitted. The limits were chosen on these scans.
Patchy plates on half turns gain on average, but the worst of 47 went from 68 to 78.
Through the command, six new boards from a second projector were 0.2, 0.2 and 1.0% off on full turns, and 0.3, 0.7 and 1.0% on half turns.
A decay of 5% still often stays in behind a board, mostly on a half turn.

**A lean on an arc.** The view beside the flats always set the density there. Now offsets that fit a cosine clearly better than a parabola keep that cosine's middle.
Two plates that lean by 2° kept their density within 0.2% on half turns. The price is that a beam of that very shape reads as a lean, with half its fall left in the density.
Dense traces or a short arc hide the difference. On a full turn that starts at the thinnest view, a lean and a sag give the same offsets, so that case stays open.
